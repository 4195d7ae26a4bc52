//! The settings and tables behind UDP and ping. `docs/udp.md` describes the design.
//!
//! The inside endpoint translates each packet, and a gateway finds that endpoint from the packet alone.

mod fragments;
mod policy;

pub(crate) use fragments::Fragments;
pub use policy::{Affinity, DatagramService};
pub(crate) use policy::{DatagramPolicy, validate_datagram_services};
