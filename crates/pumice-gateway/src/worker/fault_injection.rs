//! The faults that tests, benchmarks and the simulator inject, and the state that only they read.

use std::net::SocketAddr;

use pumice_wire::{Datagram, EndpointId, Frame, Instant};

use super::Worker;
use super::forwarding::parse_packet;
use super::input::Sender;
use super::outcomes::PACKET_OFFSET;
use crate::Session;
use crate::recovery::Source;

impl Worker {
    /// Makes the worker refuse every new connection.
    pub fn set_refusing(&mut self, is_refusing: bool) {
        self.state.is_refusing = is_refusing;
    }

    /// The address to which this worker would now forward packets for `endpoint_id`.
    pub fn lookup_endpoint(&self, now: Instant, endpoint_id: EndpointId) -> Option<SocketAddr> {
        let snapshot = self.subscriber.load_shared();
        Some(snapshot.directory.get_leased(now, endpoint_id)?.address)
    }

    /// The cached sessions.
    pub fn iter_sessions(&self) -> impl Iterator<Item = Session> {
        self.state.cache.iter()
    }

    /// Does what the XDP program does with an inside endpoint's `answer` to the `copy` of a miss, each with its source.
    /// Returns the session and whether the copy was forwarded, unless `answer` is invalid. It changes no table.
    pub fn forward_copy(
        &mut self,
        now: Instant,
        answer: (SocketAddr, &[u8]),
        copy: (SocketAddr, &[u8]),
    ) -> Option<(Session, bool)> {
        let (mut turn, datagram) = (self.start_turn(now), Datagram::parse(answer.1).ok()?);
        let (Sender::Inside(holder), Frame::Backup { backup }) = (
            turn.authenticate(answer.0, &datagram),
            datagram.iter_frames().next()?.ok()?,
        ) else {
            return None;
        };
        let session = turn
            .snapshot
            .open_backup(&backup.parse().ok()?)
            .ok()?
            .session;
        session.find_side(holder.get_locator())?;
        let source = Source::new(copy.0, Datagram::parse(copy.1).ok()?.header, false);
        let (packet, key) = parse_packet(&copy.1[PACKET_OFFSET..]).ok()?;
        let translation = (session.find_sender(&key))
            .filter(|_| !session.is_outdated_by(&key))
            .and_then(|sender| turn.find_translation(&session, sender, &source).ok());
        if let Some(translation) = &translation {
            turn.forward_packet(translation, packet.as_bytes());
        }
        Some((session, translation.is_some()))
    }

    /// Empties the cache, which is always safe.
    pub fn clear_cache(&mut self) {
        self.state.cache.clear();
        self.state.plain.holders.clear();
    }
}
