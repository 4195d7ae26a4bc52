//! Passes received datagrams to a worker, at once or through the [`MissBuffer`].

use std::net::SocketAddr;
use std::time::Duration;

use pumice_gateway::{DropReason, Event, Worker};
use pumice_io::{ReceiveBatch, read_clock};
use pumice_wire::Instant;

use super::miss_buffer::MissBuffer;
use super::socket_io::BYTES_PER_WORK_UNIT;
use super::xdp::ProgramRecoveries;

/// A busy worker has at most this many recoveries, whose state fits its second-level cache.
const MAX_BUSY_RECOVERY_COUNT: usize = 2048;
/// A worker that waits for input has slow holders, and may start one more for each such period.
const IDLE_TIME_PER_RECOVERY: Duration = Duration::from_micros(5);
/// The longest such wait while misses are buffered.
const MAX_IDLE_TIME: Duration = Duration::from_millis(1);
/// Twice the datagrams that a turn can read. It binds when they are overdue or start no recovery.
const MAX_CHUNKS_PER_TURN: usize = 768;

pub(super) struct WorkerInput {
    pub misses: MissBuffer,
    program: Option<ProgramRecoveries>,
    /// The worker's recoveries at which this turn starts no more.
    recovery_limit: usize,
    turn_end: Instant,
}

impl WorkerInput {
    pub fn new(program: Option<ProgramRecoveries>) -> Self {
        Self {
            misses: MissBuffer::default(),
            program,
            recovery_limit: MAX_BUSY_RECOVERY_COUNT,
            turn_end: Instant::ZERO,
        }
    }

    /// When [`Self::finish_turn`] next has work.
    pub fn get_deadline(&self) -> Option<Instant> {
        match self.misses.get_datagram_count() {
            0 => self.program.as_ref()?.get_deadline(),
            _ => Some(self.turn_end + MAX_IDLE_TIME),
        }
    }

    /// Starts a turn for which the worker has waited `idle_time`.
    pub fn start_turn(&mut self, worker: &Worker, idle_time: Duration) {
        let extra_count = idle_time
            .min(MAX_IDLE_TIME)
            .div_duration_f32(IDLE_TIME_PER_RECOVERY) as usize;
        // Without idle time, the excess decays.
        self.recovery_limit = (worker.get_recovery_count() + extra_count)
            .saturating_sub(16)
            .max(MAX_BUSY_RECOVERY_COUNT);
    }

    /// Returns the units of work of the datagrams that only joined a queue, or repeated one in it.
    pub fn handle_batch(
        &mut self,
        worker: &mut Worker,
        mut plain_queue: Option<&mut super::plain_device::PlainQueue>,
        now: Instant,
        batch: &ReceiveBatch,
    ) -> usize {
        let count_deferred = |worker: &Worker| {
            let counters = worker.get_counters();
            counters.get_event(Event::QueryQueued)
                + counters.get_event(Event::RequestDeferred)
                + counters.get_drop(DropReason::SpuriousRetransmission)
        };
        let (old_count, mut buffered_work) = (count_deferred(worker), 0);
        let is_busy = worker.get_recovery_count() >= self.recovery_limit
            || self.misses.get_datagram_count() > 0;
        worker.prefetch_sessions(batch.iter().map(|(_, payload)| payload));
        for (source, payload) in batch.iter() {
            if let Some(queue) = &mut plain_queue
                && source.port() == 0
            {
                queue.handle_packet(worker, payload);
                continue;
            }
            let is_cached = |session_id| worker.find_session(session_id).is_some();
            if is_busy && self.misses.try_push(now, source, payload, is_cached) {
                buffered_work += 1 + payload.len() / BYTES_PER_WORK_UNIT;
            } else {
                self.handle_datagram(worker, now, source, payload);
            }
        }
        buffered_work + (count_deferred(worker) - old_count) as usize
    }

    /// Gives `worker` this turn's share of the buffered misses, and what the XDP program has left to
    /// it. Returns whether misses remain.
    pub fn finish_turn(&mut self, worker: &mut Worker) -> bool {
        let mut now = read_clock();
        for _ in 0..MAX_CHUNKS_PER_TURN {
            let Some(chunk) = self
                .misses
                .pop_chunk(now, worker.get_recovery_count() < self.recovery_limit)
            else {
                break;
            };
            worker.prefetch_sessions(chunk.iter().map(|(_, payload)| payload));
            for (source, payload) in chunk.iter() {
                self.handle_datagram(worker, now, source, payload);
            }
            now = read_clock();
        }
        self.turn_end = now;
        let buffered_count = self.misses.get_datagram_count();
        if let Some(program) = &mut self.program {
            program.poll_table(worker, now, buffered_count);
        }
        buffered_count > 0
    }

    #[inline]
    fn handle_datagram(
        &mut self,
        worker: &mut Worker,
        now: Instant,
        source: SocketAddr,
        payload: &[u8],
    ) {
        match &mut self.program {
            Some(program) => program.handle_datagram(worker, now, source, payload),
            None => worker.handle_datagram(now, source, payload),
        }
    }
}
