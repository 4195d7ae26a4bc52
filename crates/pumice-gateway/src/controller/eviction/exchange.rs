//! Passes an [`EvictionLog`] to the other gateways.
//!
//! Each frame acknowledges the receiver's log, and has the next page of the sender's. One goes with every
//! status, which repeats a lost page, and one answers each frame that has made progress.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_wire::codec::encode;
use pumice_wire::{EvictionHeader, GatewayInfo, GatewayState, Instant, LogPosition, ZoneId};

use super::log::EvictionLog;
use crate::controller::membership::{MAX_REPORT_COUNT, Peers};

/// With IPv6 addresses, these and the header fit the smallest datagram.
const MAX_PAGE_COUNT: usize = 28;

/// What is known of the latest process at one control address. It outlasts that process.
#[derive(Default)]
pub(super) struct PeerState {
    /// Present once it has sent a status.
    pub data_address: Option<SocketAddr>,
    pub zone: ZoneId,
    pub heard_at: Instant,
    /// This gateway has the peer's log up to here.
    received: LogPosition,
    /// The peer has this gateway's log up to here.
    acknowledged_sequence: u64,
    /// Whether it has sent a header, which version 0.3 does not.
    has_log: bool,
}

pub(crate) struct EvictionExchange {
    process_id: u64,
    /// By control address.
    peers: BTreeMap<SocketAddr, PeerState>,
}

impl EvictionExchange {
    pub fn new(process_id: u64) -> Self {
        Self {
            process_id,
            peers: BTreeMap::new(),
        }
    }

    /// Each peer after its control address.
    pub(super) fn iter_peers(&self) -> impl Iterator<Item = (SocketAddr, &PeerState)> {
        self.peers.iter().map(|(&address, peer)| (address, peer))
    }

    /// The zone of each of `peers` that reports that it is ready.
    pub fn iter_ready_zones(&self, peers: &Peers) -> impl Iterator<Item = ZoneId> {
        (peers.iter_reports())
            .filter(|report| report.gateway.state == GatewayState::Ready)
            .filter_map(|report| Some(self.peers.get(&report.gateway.control_address)?.zone))
    }

    /// The zone that the peer at `control_address` has reported.
    pub fn get_zone(&self, control_address: SocketAddr) -> ZoneId {
        (self.peers.get(&control_address)).map_or(ZoneId::NONE, |peer| peer.zone)
    }

    /// Whether the peer at `control_address` has the log up to `sequence`.
    pub(crate) fn is_acknowledged(&self, control_address: SocketAddr, sequence: u64) -> bool {
        (self.peers.get(&control_address))
            .is_some_and(|peer| peer.acknowledged_sequence >= sequence)
    }

    /// Records a `PeerStatus`.
    pub fn record_status(&mut self, now: Instant, gateway: GatewayInfo) {
        let peer = self.get_or_insert_peer(gateway.control_address);
        (peer.data_address, peer.heard_at) = (Some(gateway.data_address), now);
    }

    /// A full table forgets the peer that was heard least recently.
    fn get_or_insert_peer(&mut self, control_address: SocketAddr) -> &mut PeerState {
        if self.peers.len() >= MAX_REPORT_COUNT && !self.peers.contains_key(&control_address) {
            let oldest = self.iter_peers().min_by_key(|(_, peer)| peer.heard_at);
            oldest
                .map(|(address, _)| address)
                .map(|address| self.peers.remove(&address));
        }
        self.peers.entry(control_address).or_default()
    }

    /// Handles a frame whose entries `log` already has. Returns whether its sender needs an answer.
    pub(crate) fn handle_header(&mut self, log: &EvictionLog, header: &EvictionHeader) -> bool {
        let (process_id, last_sequence) = (self.process_id, log.get_last_sequence());
        let peer = self.get_or_insert_peer(header.sender);
        if peer.received.process_id != header.log_end.process_id {
            peer.received.process_id = header.log_end.process_id;
            (peer.received.sequence, peer.acknowledged_sequence) = (0, 0);
        }
        (peer.zone, peer.has_log) = (header.zone, true);
        let (old_received, old_acknowledged) = (peer.received.sequence, peer.acknowledged_sequence);
        // Otherwise the page follows what an earlier process at this address has acknowledged.
        if header.received.process_id == process_id {
            peer.received.sequence = old_received.max(header.page_end);
            peer.acknowledged_sequence = old_acknowledged.max(header.received.sequence);
        }
        if header.digest == log.get_digest() {
            peer.received.sequence = peer.received.sequence.max(header.log_end.sequence);
            peer.acknowledged_sequence = last_sequence;
        }
        let (received, acknowledged) = (peer.received.sequence, peer.acknowledged_sequence);
        old_received < header.page_end && header.page_end <= received
            || old_acknowledged < acknowledged && acknowledged < last_sequence
    }

    /// The header and the entries for the peer at `control_address`.
    pub(super) fn build_page(
        &self,
        log: &EvictionLog,
        (sender, zone): (SocketAddr, ZoneId),
        cluster_time_millis: u64,
        control_address: SocketAddr,
    ) -> (EvictionHeader, Vec<u8>) {
        let unknown_peer = PeerState::default();
        let peer = self.peers.get(&control_address).unwrap_or(&unknown_peer);
        let (mut entries, mut page_end) = (Vec::new(), 0);
        let count = MAX_PAGE_COUNT * usize::from(peer.has_log);
        for (sequence, eviction) in log.iter_after(peer.acknowledged_sequence).take(count) {
            entries.extend(encode(&eviction));
            page_end = sequence;
        }
        let header = EvictionHeader {
            sender,
            zone,
            cluster_time_millis,
            digest: log.get_digest(),
            log_end: LogPosition {
                process_id: self.process_id,
                sequence: log.get_last_sequence(),
            },
            received: peer.received,
            page_end,
        };
        (header, entries)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use pumice_wire::{
        DEFAULT_PATH_MTU, Eviction, EvictionTarget, FRAME_HEADER_LENGTH, Frame, HEADER_LENGTH,
        TRAILER_LENGTH, get_datagram_limit,
    };

    use super::super::log::iter_evictions;
    use super::super::log::tests::{create_eviction, create_log};
    use super::*;

    struct Side {
        address: SocketAddr,
        log: EvictionLog,
        exchange: EvictionExchange,
    }

    impl Side {
        fn new(port: u16, process_id: u64, endpoint_ids: std::ops::Range<u32>) -> Self {
            Self {
                address: (Ipv6Addr::LOCALHOST, port).into(),
                log: create_log(endpoint_ids.map(|id| create_eviction(id, 1))),
                exchange: EvictionExchange::new(process_id),
            }
        }

        fn build_page(&self, receiver: &Self) -> (EvictionHeader, Vec<u8>) {
            (self.exchange).build_page(&self.log, (self.address, ZoneId::NONE), 0, receiver.address)
        }

        /// Sends a status, and then each side's answers up to `max_count` frames. Returns their number.
        fn send_status(&mut self, receiver: &mut Self, max_count: usize) -> usize {
            let (header, entries) = self.build_page(receiver);
            iter_evictions(&entries).for_each(|eviction| _ = receiver.log.insert(eviction));
            match receiver.exchange.handle_header(&receiver.log, &header) && max_count > 1 {
                true => 1 + receiver.send_status(self, max_count - 1),
                false => 1,
            }
        }
    }

    #[test]
    fn logs_converge_although_every_third_frame_is_lost() {
        let (mut first, mut second) = (Side::new(1, 1, 1..500), Side::new(2, 2, 400..1000));
        // Each round delivers at least one new page in each direction.
        for _ in 0..1000 / MAX_PAGE_COUNT {
            first.send_status(&mut second, 2);
            second.send_status(&mut first, 2);
        }
        assert_eq!(first.log.iter_after(0).count(), 999);
        assert_eq!(first.log.get_digest(), second.log.get_digest());
    }

    #[test]
    fn new_eviction_costs_one_entry_and_one_acknowledgment() {
        let (mut first, mut second) = (Side::new(1, 1, 1..5000), Side::new(2, 2, 1..5000));
        assert_eq!(second.send_status(&mut first, usize::MAX), 1);
        first.log.insert(create_eviction(5000, 2));
        assert_eq!(iter_evictions(&first.build_page(&second).1).count(), 1);
        assert!(!first.exchange.is_acknowledged(second.address, 5000));
        assert_eq!(first.send_status(&mut second, usize::MAX), 2);
        assert!(first.exchange.is_acknowledged(second.address, 5000));
    }

    #[test]
    fn restarted_peer_gets_the_whole_log_without_waiting_for_a_status() {
        let (mut first, mut second) = (Side::new(1, 1, 1..500), Side::new(2, 2, 1..500));
        second.send_status(&mut first, usize::MAX);
        let mut successor = Side::new(2, 3, 0..0);
        successor.send_status(&mut first, usize::MAX);
        assert!(!first.exchange.is_acknowledged(successor.address, 1));
        assert!(first.send_status(&mut successor, usize::MAX) <= 2 * (500 / MAX_PAGE_COUNT + 1));
        assert_eq!(successor.log.get_digest(), first.log.get_digest());
    }

    #[test]
    fn header_with_the_highest_sequence_numbers_is_answered_once() {
        let (first, mut second) = (Side::new(1, 1, 1..5), Side::new(2, 2, 0..0));
        let (mut header, _) = first.build_page(&second);
        (header.received.process_id, header.received.sequence) = (2, u64::MAX);
        header.page_end = u64::MAX;
        assert!(second.exchange.handle_header(&second.log, &header));
        assert!(!second.exchange.handle_header(&second.log, &header));
    }

    #[test]
    fn longest_page_fits_the_smallest_datagram() {
        let (mut first, mut second) = (Side::new(1, 1, 0..0), Side::new(2, 2, 0..0));
        second.send_status(&mut first, 1);
        first.log = create_log((0..100).map(|port| Eviction {
            target: EvictionTarget::Gateway((Ipv6Addr::LOCALHOST, port).into()),
            ..create_eviction(0, 1)
        }));
        let (header, entries) = &first.build_page(&second);
        assert_eq!(iter_evictions(entries).count(), MAX_PAGE_COUNT);
        let length = Frame::Evictions {
            header: *header,
            entries,
        }
        .get_body_length();
        let overhead = HEADER_LENGTH + FRAME_HEADER_LENGTH + TRAILER_LENGTH;
        assert!(overhead + length <= get_datagram_limit(DEFAULT_PATH_MTU));
    }
}
