//! The tables behind UDP and ping. `docs/development/protocol.md` has the rules.
//!
//! The inside endpoint translates each packet, so that any gateway can forward it without state.

mod absence;
mod affinity;
mod closed_ports;
mod connection_ids;
mod flow_records;
mod gateway_probes;
mod grants;
mod listing;
mod mappings;
mod reply_batches;
mod reply_records;
mod reservations;
mod table;

pub use connection_ids::SavedConnectionId;
pub use flow_records::SavedRecord;
pub use mappings::SavedMapping;
pub use reply_batches::SavedReplyBatch;
pub use reply_records::SavedReply;
pub(crate) use table::{DatagramTable, Uplink};

use pumice_wire::{ConnectionId, FlowKey, ServiceId, Tuple};

/// Something that the transport of UDP and ping must act on before the next [`flush`](crate::Agent::flush).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DatagramNotice {
    /// An IP packet for the host.
    Deliver(Vec<u8>),
    /// A successor needs this entry, which replaces any other with its key. Its packet leaves with the next flush.
    Save(SavedEntry),
    /// The saved entry with this key has ended.
    Remove(EntryKey),
}

/// What a successor needs to continue one flow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SavedEntry {
    /// An outbound flow.
    Mapping(SavedMapping),
    /// A client's flow with tuple affinity.
    Record(SavedRecord),
    /// The replies to a client that gateways have not placed by a lookup of its tuple.
    Reply(SavedReply),
    /// Several such flows, after their first replies.
    ReplyBatch(SavedReplyBatch),
    /// A connection of DTLS or QUIC.
    ConnectionId(SavedConnectionId),
}

/// The identity of a [`SavedEntry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum EntryKey {
    /// The inner flow.
    Mapping(FlowKey),
    /// The tuple from the client to the service.
    Record(Tuple),
    /// The tuple from the server to the client.
    Reply(Tuple),
    /// The id of the batch.
    ReplyBatch(u64),
    /// The service and the id.
    ConnectionId(ServiceId, ConnectionId),
}

impl SavedEntry {
    /// Its identity.
    pub fn get_key(&self) -> EntryKey {
        match self {
            Self::Mapping(mapping) => EntryKey::Mapping(mapping.flow),
            Self::Record(record) => EntryKey::Record(record.tuple),
            Self::Reply(reply) => EntryKey::Reply(reply.inner_tuple),
            Self::ReplyBatch(batch) => EntryKey::ReplyBatch(batch.id),
            Self::ConnectionId(saved) => EntryKey::ConnectionId(saved.service_id, saved.id),
        }
    }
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
