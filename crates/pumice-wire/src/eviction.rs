//! An operator's declaration that processes are dead, and how gateways pass it on.

use core::net::SocketAddr;

use crate::codec::Field;
use crate::{EndpointId, ParseError, ZoneId, wire_struct};

/// The processes that an [`Eviction`] names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum EvictionTarget {
    /// The incarnations of one identifier.
    Endpoint(EndpointId),
    /// The gateway with this data or control address.
    Gateway(SocketAddr),
    /// Every gateway and inside endpoint of a zone.
    Zone(ZoneId),
}

impl Field<'_> for EvictionTarget {
    fn get_length(&self) -> usize {
        1 + match self {
            Self::Endpoint(endpoint_id) => endpoint_id.get_length(),
            Self::Gateway(address) => address.get_length(),
            Self::Zone(zone) => zone.get_length(),
        }
    }

    fn write(&self, output: &mut &mut [u8]) {
        match *self {
            Self::Endpoint(endpoint_id) => (0u8, endpoint_id).write(output),
            Self::Gateway(address) => (1u8, address).write(output),
            Self::Zone(zone) => (2u8, zone).write(output),
        }
    }

    fn read(input: &mut &[u8]) -> Result<Self, ParseError> {
        match u8::read(input)? {
            0 => Field::read(input).map(Self::Endpoint),
            1 => Field::read(input).map(Self::Gateway),
            2 => Field::read(input).map(Self::Zone),
            _ => Err(ParseError::InvalidField),
        }
    }
}

wire_struct! {
    /// Declares the processes of `target` that had started by some time dead.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Eviction {
        /// The processes.
        pub target: EvictionTarget,
        /// The cluster time of the order. It ends the processes that had started over 1 s before.
        pub ordered_at_millis: u64,
        /// It also ends the incarnations with a lower epoch, which include all that the ordering gateway knew.
        pub min_epoch: u64,
    }
}

wire_struct! {
    /// A position in the log of one gateway process, which numbers its evictions from 1 as it learns them.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct LogPosition {
        /// A random identifier of the process.
        pub process_id: u64,
        /// The number of an eviction, or 0.
        pub sequence: u64,
    }
}

wire_struct! {
    /// What precedes the entries of a [`Frame::Evictions`](crate::Frame::Evictions).
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct EvictionHeader {
        /// The sender's control address.
        pub sender: SocketAddr,
        /// The sender's zone.
        pub zone: ZoneId,
        /// The sender's reading of the cluster time.
        pub cluster_time_millis: u64,
        /// A hash of all evictions that the sender has, in any order.
        pub digest: u64,
        /// The end of the sender's log.
        pub log_end: LogPosition,
        /// How much of the receiver's log the sender has.
        pub received: LogPosition,
        /// The number of the last entry, or 0. The entries follow what the process of `received` has.
        pub page_end: u64,
    }
}
