//! Waking a device from the address of its dead gateway, which is the only source that its NAT admits.

use std::net::SocketAddr;

use pumice_wire::codec::encode;
use pumice_wire::{Frame, Route, SessionId};

/// The former gateways that a gateway remembers. Their addresses fit one datagram.
const MAX_FORMER_COUNT: usize = 56;

/// A UDP datagram whose source is another gateway's data address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WakeDatagram {
    /// The data address of a present or former member.
    pub source: SocketAddr,
    /// The device's address.
    pub destination: SocketAddr,
    /// An `Unreachable`, which makes the device probe through another gateway.
    pub payload: Vec<u8>,
}

impl WakeDatagram {
    pub(crate) fn new(source: SocketAddr, route: &Route<'_>, session_id: SessionId) -> Self {
        let frame = Frame::Unreachable { session_id };
        let frame_header = (frame.get_type(), frame.get_body_length() as u16);
        Self {
            source,
            destination: route.address,
            payload: encode(&(route.header.to_bytes(), (frame_header, session_id))),
        }
    }
}

/// The data addresses of the gateways that have left the cluster, the latest one last. Beside those of the
/// members, they are the only sources that a holder can ask for.
#[derive(Debug, Default)]
pub(crate) struct FormerGateways(Vec<SocketAddr>);

impl FormerGateways {
    pub fn get_addresses(&self) -> &[SocketAddr] {
        &self.0
    }

    /// Adds a gateway that has just left, in place of the oldest if the list is full.
    pub fn record_departure(&mut self, address: SocketAddr) {
        self.0.retain(|other| *other != address);
        self.0.push(address);
        self.0
            .drain(..self.0.len().saturating_sub(MAX_FORMER_COUNT));
    }

    /// Adds a peer's `addresses` as older than the known ones, as far as there is room.
    pub fn merge_addresses(&mut self, addresses: &[SocketAddr]) {
        for address in addresses.iter().rev() {
            if self.0.len() < MAX_FORMER_COUNT && !self.0.contains(address) {
                self.0.insert(0, *address);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_list_keeps_the_latest_departures() {
        let addresses =
            Vec::from_iter((0..100).map(|port| SocketAddr::from(([10, 0, 0, 1], port))));
        let mut former = FormerGateways::default();
        former.record_departure(addresses[98]);
        former.merge_addresses(&addresses[..99]);
        former.record_departure(addresses[99]);
        assert_eq!(former.get_addresses(), &addresses[100 - MAX_FORMER_COUNT..]);
    }
}
