//! Decides what waits in the backlog, and handles it when its turn comes.

use std::net::SocketAddr;

use pumice_wire::{Datagram, DatagramFlags, Frame};

use super::Turn;
use crate::backlog::Content;
use crate::record::PacketKey;
use crate::recovery::Source;
use crate::{Admission, DropReason, Event};

impl Turn<'_> {
    /// Whether a packet that has missed must wait in the backlog. One that joins a recovery costs
    /// little and would be overtaken there. Ids of ended sessions would let a flood fill it.
    pub(super) fn should_defer_miss(&mut self, key: &PacketKey) -> bool {
        let recoveries = &self.state.recoveries;
        recoveries.find(key.session_id).is_empty()
            && !recoveries.was_denied(key.peer_id, key.session_id)
            && !self.state.backlog.try_bypass()
    }

    pub(super) fn defer_miss(&mut self, source: &Source, packet: &[u8]) -> Result<(), DropReason> {
        if !self
            .state
            .backlog
            .push(self.now, Content::Miss(*source), packet)
        {
            return Err(DropReason::HoldFull);
        }
        self.count_event(Event::MissDeferred);
        Ok(())
    }

    /// Queues `datagram` behind the backlog if it is an outside endpoint's single request, and
    /// returns whether it did. Each would cost a send that a recovery needs more, and the delay of a
    /// probe's reply is how its sender learns of the backlog.
    #[inline]
    pub(super) fn try_defer_request(&mut self, address: SocketAddr, datagram: &[u8]) -> bool {
        let state = &mut *self.state;
        let is_shedding = state.overload.admission != Admission::Accept;
        let is_deferred = state.backlog.len() > 0
            && match find_single_outside_frame(datagram) {
                Some(Frame::Open { .. }) => !is_shedding,
                Some(Frame::Probe { .. } | Frame::ListRequest { .. }) => true,
                _ => false,
            }
            && state
                .backlog
                .push(self.now, Content::Request(address), datagram);
        if is_deferred {
            self.count_event(Event::RequestDeferred);
        }
        is_deferred
    }

    /// Handles as much of the backlog as this turn's budget allows.
    pub(super) fn serve_backlog(&mut self) {
        let mut bytes = std::mem::take(&mut self.state.backlog_buffer);
        while let Some(entry) = self.state.backlog.pop(self.now, &mut bytes) {
            match entry.content {
                Content::Request(address) => self.handle_datagram(address, &bytes, false),
                Content::Miss(source) => {
                    if let Err(reason) = self.handle_packet(&source, &bytes, Some(entry.arrived_at))
                    {
                        self.state.counters.count_drop(reason);
                    }
                }
            }
        }
        self.state.backlog_buffer = bytes;
        self.state.backlog.finish_turn(self.now);
    }
}

fn find_single_outside_frame(datagram: &[u8]) -> Option<Frame<'_>> {
    let datagram = Datagram::parse(datagram).ok()?;
    let inside_flags = DatagramFlags::PRIORITY | DatagramFlags::AUTHENTICATED;
    let mut frames = datagram.iter_frames();
    let frame = frames.next()?.ok()?;
    (!datagram.header.flags.intersects(inside_flags) && frames.as_bytes().is_empty())
        .then_some(frame)
}
