//! A model of the XDP program's part in the recoveries that a worker's scheduler starts.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_gateway::{QueriedMiss, RecoveredSession, Worker};
use pumice_wire::{Frame, Instant, SessionId};

use crate::Datagram;

/// Smaller than the storms of seeds, so that the scheduler's bound applies.
const CAPACITY: u32 = 96;
/// These two are the runtime's.
const POLL_INTERVAL: Duration = Duration::from_millis(3);
const ANSWER_TIMEOUT: Duration = Duration::from_millis(100);

/// Keeps the copies of one worker's misses, forwards each at its answer, and reports that at the next poll.
#[derive(Default)]
pub(super) struct Forwarder {
    /// Each with the time of its query and its source.
    copies: BTreeMap<SessionId, (Instant, SocketAddr, Vec<u8>)>,
    recovered: Vec<RecoveredSession>,
    pub poll_at: Option<Instant>,
    pub forwarded_count: usize,
}

impl Forwarder {
    pub fn new(worker: &mut Worker) -> Self {
        worker.enable_offload(CAPACITY);
        Self::default()
    }

    pub fn park_copy(&mut self, now: Instant, miss: QueriedMiss, datagram: &[u8]) {
        (self.copies).retain(|_, (queried_at, ..)| now - *queried_at < ANSWER_TIMEOUT);
        // The others stand for those whose bucket is full.
        if !miss.session_id.0.is_multiple_of(8) {
            (self.copies).insert(miss.session_id, (now, miss.source, datagram.to_vec()));
        }
    }

    /// Forwards the copy that `datagram` answers, or else passes `datagram` to `worker`.
    pub fn handle_datagram(&mut self, worker: &mut Worker, now: Instant, datagram: &Datagram) {
        let frames = Vec::from_iter(datagram.iter_frames());
        for session_id in frames.iter().filter_map(Frame::peek_session_id) {
            if let Some((_, source, copy)) = self.copies.remove(&session_id)
                && let [Frame::Backup { .. }] = frames[..]
                && let Some((session, is_forwarded)) =
                    worker.forward_copy(now, (datagram.source, &datagram.bytes), (source, &copy))
            {
                self.recovered.push(RecoveredSession {
                    session,
                    latency: None,
                });
                self.poll_at.get_or_insert(now + POLL_INTERVAL);
                self.forwarded_count += usize::from(is_forwarded);
                if !is_forwarded {
                    self.handle_datagram(
                        worker,
                        now,
                        &Datagram::new(source, datagram.destination, &copy),
                    );
                }
                return;
            }
            if (self.recovered.iter()).any(|item| item.session.session_id == session_id) {
                self.report_sessions(worker, now);
            }
        }
        worker.handle_datagram(now, datagram.source, &datagram.bytes);
    }

    pub fn report_sessions(&mut self, worker: &mut Worker, now: Instant) {
        worker.adopt_sessions(now, &std::mem::take(&mut self.recovered));
        self.poll_at = None;
    }
}
