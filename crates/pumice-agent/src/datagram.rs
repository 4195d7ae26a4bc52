//! The tables behind UDP and ping. `docs/udp.md` describes the design.
//!
//! The inside endpoint translates each packet, so that any gateway can forward it without state.

mod affinity;
mod closed_ports;
mod flow_records;
mod gateway_probes;
mod grants;
mod mappings;
mod reply_records;
mod reservations;
mod table;

pub use flow_records::SavedRecord;
pub use mappings::SavedMapping;
pub(crate) use table::{DatagramTable, Uplink};

use pumice_wire::{FlowKey, Tuple};

/// Something that the transport of UDP and ping must act on before the next [`flush`](crate::Agent::flush).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DatagramNotice {
    /// An IP packet for the host.
    Deliver(Vec<u8>),
    /// A successor needs this mapping. Its flow's first packet leaves with the next flush.
    Save(SavedMapping),
    /// The saved mapping of this inner flow has ended.
    Remove(FlowKey),
    /// A successor needs this record, which replaces any other of its tuple.
    SaveRecord(SavedRecord),
    /// The saved record of this tuple has ended.
    RemoveRecord(Tuple),
}

/// The totals of UDP and ping since the agent started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DatagramCounters {
    /// Packets sent to a gateway.
    pub sent_count: u64,
    /// Packets delivered to the host.
    pub delivered_count: u64,
    /// Received packets that no mapping or service admits.
    pub filtered_count: u64,
    /// Packets of the host that belong to no flow and may open none.
    pub unmapped_count: u64,
    /// New flows that a gateway has refused or has not answered.
    pub refused_count: u64,
    /// New flows that found no free public port, or a full table.
    pub exhausted_count: u64,
    /// Clients' flows that have got a record.
    pub opened_count: u64,
    /// Provisional records that have ended because another backend has the confirmed one.
    pub yielded_count: u64,
    /// Packets of which a fragment or a part did not arrive.
    pub incomplete_count: u64,
}
