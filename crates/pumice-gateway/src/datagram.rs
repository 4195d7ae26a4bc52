//! The settings and tables behind UDP and ping. `docs/development/protocol.md` has the rules.
//!
//! The inside endpoint translates each packet, and a gateway finds that endpoint from the packet alone, or by
//! asking the backends that may hold its flow.

mod fragments;
mod holders;
mod lookups;
mod offload;
mod policy;

pub(crate) use fragments::Fragments;
pub(crate) use holders::{DatagramHolders, PeerSurplus, ServiceGaps};
pub(crate) use lookups::{FlowLookup, FlowLookups, HeldPacket, PacketOrigin, Step};
pub use offload::DatagramOffload;
pub use policy::{Affinity, DatagramService, IdLayout, ServerIdField};
pub(crate) use policy::{DatagramPolicy, DatagramServicePolicy, validate_datagram_services};
