//! A model of the XDP program's part in the recoveries that a worker's scheduler starts.

use std::collections::BTreeMap;
use std::time::Duration;

use pumice_gateway::{QueriedMiss, RecoveredSession, RecoveryOrigin, Worker};
use pumice_wire::{Frame, Instant, SessionId};

use crate::Datagram;

/// Smaller than the storms of seeds, so that the scheduler's bound applies.
const CAPACITY: u32 = 96;
/// These two are the runtime's.
const POLL_INTERVAL: Duration = Duration::from_millis(3);
const ANSWER_TIMEOUT: Duration = Duration::from_millis(100);

/// Keeps one worker's admitted misses, forwards each at its answer, and reports that at the next poll.
#[derive(Default)]
pub(super) struct Forwarder {
    parked: BTreeMap<SessionId, (QueriedMiss, Vec<u8>)>,
    recovered: Vec<RecoveredSession>,
    pub poll_at: Option<Instant>,
    pub forwarded_count: usize,
}

impl Forwarder {
    pub fn new(worker: &mut Worker) -> Self {
        worker.enable_offload(CAPACITY);
        Self::default()
    }

    /// Forwards the packet that `datagram` answers, or else passes `datagram` to `worker`.
    pub fn handle_datagram(&mut self, worker: &mut Worker, now: Instant, datagram: &Datagram) {
        let frames = Vec::from_iter(datagram.iter_frames());
        for session_id in frames.iter().filter_map(Frame::peek_session_id) {
            if let [Frame::Backup { .. }] = frames[..]
                && let Some((miss, bytes)) = self.parked.get(&session_id)
                && let Some((session, is_forwarded)) = worker.forward_copy(
                    now,
                    (datagram.source, &datagram.bytes),
                    (miss.source, bytes),
                )
                && let Some((miss, bytes)) = self.parked.remove(&session_id)
            {
                let origin = RecoveryOrigin::Scheduler(miss.query);
                self.recovered.push(RecoveredSession { session, origin });
                self.forwarded_count += usize::from(is_forwarded);
                if !is_forwarded {
                    let rebuilt = Datagram::new(miss.source, datagram.destination, &bytes);
                    self.handle_datagram(worker, now, &rebuilt);
                }
                return;
            }
            self.take_session(worker, now, session_id);
        }
        worker.handle_datagram(now, datagram.source, &datagram.bytes);
    }

    /// Gives `worker` the packet or the entry of `session_id`. Returns whether there was one.
    fn take_session(&mut self, worker: &mut Worker, now: Instant, session_id: SessionId) -> bool {
        if let Some((miss, bytes)) = self.parked.remove(&session_id) {
            worker.resume_miss(now, miss.query, miss.source, &bytes);
            return true;
        }
        let index = (self.recovered.iter()).position(|item| item.session.session_id == session_id);
        (index.map(|index| worker.adopt_sessions(now, &[self.recovered.remove(index)]))).is_some()
    }

    /// Gives `worker` the recovered sessions, and the packets that have timed out.
    pub fn report_sessions(&mut self, worker: &mut Worker, now: Instant) {
        worker.adopt_sessions(now, &std::mem::take(&mut self.recovered));
        let is_expired =
            |_: &_, (miss, _): &mut (QueriedMiss, _)| now - miss.query.sent_at >= ANSWER_TIMEOUT;
        for (_, (miss, bytes)) in self.parked.extract_if(.., is_expired) {
            worker.resume_miss(now, miss.query, miss.source, &bytes);
        }
        self.poll_at = (!self.parked.is_empty()).then_some(now + POLL_INTERVAL);
    }
}

impl pumice_gateway::Forwarder for Forwarder {
    fn park_miss(
        &mut self,
        worker: &mut Worker,
        now: Instant,
        &miss: &QueriedMiss,
        datagram: &[u8],
    ) -> bool {
        // One session in eight stands for those whose bucket is full.
        let is_parked = !self.take_session(worker, now, miss.session_id)
            && !miss.is_closing
            && !miss.session_id.0.is_multiple_of(8);
        if is_parked {
            (self.parked).insert(miss.session_id, (miss, datagram.to_vec()));
            self.poll_at.get_or_insert(now + POLL_INTERVAL);
        }
        is_parked
    }
}
