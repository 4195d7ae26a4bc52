//! The thread of one worker.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use pumice_gateway::{Admission, DropReason, Event, Worker};
use pumice_io::{
    BusyPoll, ReceiveBatch, UdpSocket, Waker, WorkerSockets, read_clock, wait_readable,
};
use pumice_wire::Instant;

use super::RawPaths;
use super::event_loop::EventLoop;
use super::moderation::Moderator;
use super::socket_io::{SocketCounters, SocketIo};
use super::xdp::HandshakeRing;
use crate::config::NodeConfig;
use crate::flow_log::FlowLogWriter;

/// The work of one turn on an outside socket, in small packets: about 20 ms of cache hits. It is
/// three times the recoveries that a turn starts, so that their ACKs never queue in the socket.
const OUTSIDE_WORK_BUDGET: usize = 3072;
/// Each outside packet causes at most a few from inside, so with this ratio the priority queue
/// empties first and a flood of either socket leaves the other a share.
const PRIORITY_WORK_BUDGET: usize = 4 * OUTSIDE_WORK_BUDGET;
/// An outside SYN is padded to three units, and its connection brings about four more packets. With this
/// budget they fit that of the next turns.
const OPENING_WORK_BUDGET: usize = OUTSIDE_WORK_BUDGET / 4;
/// The handshakes of one turn from the XDP program's ring, which is read after the sockets.
const HANDSHAKE_BUDGET: usize = 512;

/// Those of the data address and of the anycast address.
const SOCKET_COUNT: usize = 8;
/// The index, in the order of service, from which the sockets hold only SYNs.
const FIRST_OPENING_INDEX: usize = 6;

pub(crate) struct WorkerLoop {
    pub(crate) worker: Worker,
    pub(crate) flow_log: Option<FlowLogWriter>,
    sockets: Sockets,
    io: SocketIo,
    handshake_ring: Option<HandshakeRing>,
    moderator: Moderator,
    busy_poll: BusyPoll,
}

struct Sockets {
    data: WorkerSockets,
    /// Only receives: endpoints must see the data address as the source.
    anycast: Option<WorkerSockets>,
}

impl Sockets {
    /// The sockets in the order of service, each with its work budget.
    fn get_service_order(&self) -> [(Option<&UdpSocket>, usize); SOCKET_COUNT] {
        let (data, anycast) = (&self.data, self.anycast.as_ref());
        [
            (Some(&data.priority), PRIORITY_WORK_BUDGET),
            (anycast.map(|group| &group.priority), PRIORITY_WORK_BUDGET),
            (Some(&data.outside), OUTSIDE_WORK_BUDGET),
            (anycast.map(|group| &group.outside), OUTSIDE_WORK_BUDGET),
            (Some(&data.unbundled), OUTSIDE_WORK_BUDGET),
            (anycast.map(|group| &group.unbundled), OUTSIDE_WORK_BUDGET),
            (Some(&data.opening), OPENING_WORK_BUDGET),
            (anycast.map(|group| &group.opening), OPENING_WORK_BUDGET),
        ]
    }

    fn iter(&self) -> impl Iterator<Item = &UdpSocket> {
        self.get_service_order()
            .into_iter()
            .flat_map(|(socket, _)| socket)
    }

    fn is_queue_half_full(&self) -> bool {
        let mut statuses = self.iter().flat_map(UdpSocket::get_receive_queue_status);
        statuses.any(|status| status.queued_bytes >= status.capacity_bytes / 2)
    }
}

impl WorkerLoop {
    pub(super) fn new(
        worker: Worker,
        data: WorkerSockets,
        anycast: Option<WorkerSockets>,
        raw_paths: RawPaths,
        config: &NodeConfig,
    ) -> Self {
        Self {
            worker,
            flow_log: None,
            sockets: Sockets { data, anycast },
            io: SocketIo::new(raw_paths.sender),
            handshake_ring: raw_paths.handshake_ring,
            moderator: Moderator::new(config.max_batch_delay.0),
            busy_poll: BusyPoll::new(config.busy_poll.0),
        }
    }

    pub(crate) fn get_socket_counters(&self) -> SocketCounters {
        self.io.get_counters(self.sockets.iter())
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.worker.get_admission() != Admission::Accept
    }

    pub(crate) fn is_flow_log_blocked(&self) -> bool {
        self.get_flow_log_retry_time().is_some()
    }

    fn get_flow_log_retry_time(&self) -> Option<Instant> {
        self.flow_log.as_ref()?.get_retry_time()
    }

    /// Returns which sockets are readable, in the order of service, and then whether the ring is.
    fn wait_for_input(&self, waker: &Waker) -> io::Result<[bool; SOCKET_COUNT + 1]> {
        let deadlines = [self.worker.get_deadline(), self.get_flow_log_retry_time()];
        let now = read_clock();
        let timeout = match self.busy_poll.begin_poll(now) {
            true => Some(Duration::ZERO),
            false => (deadlines.into_iter().flatten().min()).map(|deadline| deadline - now),
        };
        let mut sources = [None; SOCKET_COUNT + 2];
        let [waker_source, socket_sources @ .., ring_source] = &mut sources;
        *waker_source = Some(waker.as_fd());
        *socket_sources =
            (self.sockets.get_service_order()).map(|(socket, _)| socket.map(AsFd::as_fd));
        *ring_source = self.handshake_ring.as_ref().map(AsFd::as_fd);
        let [is_woken, readable @ ..] = wait_readable(sources, timeout)?;
        if is_woken {
            waker.reset();
        }
        Ok(readable)
    }

    /// Returns whether more handshakes may be queued.
    fn receive_handshakes(&mut self) -> bool {
        let Some(ring) = &mut self.handshake_ring else {
            return false;
        };
        // The clock is read for each, so that a pause of the process cannot leave a lease looking valid.
        (0..HANDSHAKE_BUDGET).all(|_| {
            ring.receive(|source, payload| {
                self.worker.handle_datagram(read_clock(), source, payload)
            })
        })
    }
}

/// Returns the number of frames that only joined the backlog, or repeated one in it.
fn handle_batch(worker: &mut Worker, now: Instant, batch: &ReceiveBatch) -> usize {
    let count_deferred = |worker: &Worker| {
        let counters = worker.get_counters();
        counters.get_event(Event::MissDeferred)
            + counters.get_event(Event::RequestDeferred)
            + counters.get_drop(DropReason::SpuriousRetransmission)
    };
    let old_count = count_deferred(worker);
    worker.prefetch_sessions(batch.iter().map(|(_, payload)| payload));
    for (source, payload) in batch.iter() {
        worker.handle_datagram(now, source, payload);
    }
    (count_deferred(worker) - old_count) as usize
}

impl EventLoop for WorkerLoop {
    fn run_turn(&mut self, waker: &Waker) -> io::Result<()> {
        let readable = self.wait_for_input(waker)?;
        let turn_start = read_clock();
        let mut has_input = false;
        for (index, entry) in self.sockets.get_service_order().into_iter().enumerate() {
            if let ((Some(socket), mut work_budget), true) = (entry, readable[index]) {
                // While established flows wait, new connections get one batch.
                if index >= FIRST_OPENING_INDEX && has_input {
                    work_budget = 1;
                }
                has_input |= self.io.receive(socket, work_budget, |now, batch| {
                    handle_batch(&mut self.worker, now, batch)
                })?;
            }
        }
        has_input |= self.receive_handshakes();
        let now = read_clock();
        if readable.contains(&true) {
            self.busy_poll.record_activity(now);
        }
        if self
            .worker
            .get_deadline()
            .is_some_and(|deadline| deadline <= now)
        {
            self.worker.handle_timeout(now);
        }
        // No SYN-ACK leaves before its record is written. The rest of the turn is sent again by TCP.
        if let Some(flow_log) = &mut self.flow_log
            && !flow_log.write_events(&mut self.worker, now)
        {
            self.worker.flush(now).clear();
        }
        let outbox = self.worker.flush(now);
        self.io
            .send(&self.sockets.data.priority, outbox, now, |destination| {
                self.moderator.record_bundle(destination)
            });
        let min_turn_time = self.moderator.finish_turn(now);
        let has_backlog =
            (self.worker).record_turn(now, has_input, || self.sockets.is_queue_half_full());
        if !has_backlog && !min_turn_time.is_zero() {
            std::thread::sleep((turn_start + min_turn_time) - read_clock());
        }
        Ok(())
    }
}
