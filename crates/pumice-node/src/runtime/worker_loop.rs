//! The thread of one worker.

use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::time::Duration;

use pumice_gateway::{DropReason, Event, Worker};
use pumice_io::{
    BusyPoll, ReceiveBatch, SendDeadline, UdpSocket, Waker, WorkerSockets, read_clock,
    wait_readable,
};
use pumice_wire::Instant;

use super::event_loop::EventLoop;
use super::moderation::Moderator;
use super::plain_device::{MAX_PAUSE, PlainQueue, handle_plain_packet};
use super::socket_io::{SocketCounters, SocketIo};
use super::xdp::{ProgramRecoveries, ReceiveRing};
use super::{DATA_BUFFER_BYTES, RawPaths};
use crate::config::NodeConfig;
use crate::flow_log::FlowLogWriter;

/// The work of one turn on an outside socket, in small packets: about 10 ms of cache hits. It is
/// many times the exchanges that a turn starts, so that their replies never queue in the socket.
const OUTSIDE_WORK_BUDGET: usize = 3072;
/// Each outside packet causes at most a few from inside, so with this ratio the priority queue
/// empties first and a flood of either socket leaves the other a share.
const PRIORITY_WORK_BUDGET: usize = 4 * OUTSIDE_WORK_BUDGET;
/// An outside SYN is padded to three units, and its connection brings about four more packets. With this
/// budget they fit that of the next turns.
const OPENING_WORK_BUDGET: usize = OUTSIDE_WORK_BUDGET / 4;
/// Replies to probes take at most about a quarter of a busy turn, and the kernel drops the other probes.
const PROBING_WORK_BUDGET: usize = OUTSIDE_WORK_BUDGET / 12;
/// More work than a full socket holds: the kernel doubles a buffer's size, and a unit takes at
/// least 64 bytes of it.
const DISCARD_WORK_BUDGET: usize = 2 * DATA_BUFFER_BYTES / 64;

/// A ring of established flows gets this fraction of its class's budget. A worker may have only a quarter of its
/// core beside the receive threads, and in a long turn its output would wait and its rings would overflow.
const RING_BUDGET_DIVISOR: usize = 8;
/// The sessions of this many bundles fit the first-level cache. GRO makes a batch far longer.
const PREFETCH_DATAGRAM_COUNT: usize = 32;

/// The minimum turn length while new misses can only be queued, since waking for each batch of them would
/// start no work.
const QUEUEING_TURN_TIME: Duration = Duration::from_millis(1);
/// With this many misses in such a turn, the receive thread needs the whole core, and the unread input waits in
/// the interface. A miss that is dropped there returns after up to 1 s.
const MIN_BURST_MISS_COUNT: u64 = 512;

/// Those of the data address and of the anycast address.
const SOCKET_COUNT: usize = 10;
/// The classes of input in the order of service: the indexes of their sockets, and their work budgets.
const CLASSES: [(Range<usize>, usize); 3] = [
    (0..2, PRIORITY_WORK_BUDGET),
    (2..6, OUTSIDE_WORK_BUDGET),
    (6..8, OPENING_WORK_BUDGET),
];
/// The indexes of the sockets for probes, which are served last and have no ring.
const PROBING_SOCKETS: Range<usize> = 8..10;
/// The sockets, the rings and the queue of the plain device.
const SOURCE_COUNT: usize = SOCKET_COUNT + CLASSES.len() + 1;
const OPENING_CLASS: usize = 2;

pub(crate) struct WorkerLoop {
    pub(crate) worker: Worker,
    pub(crate) flow_log: Option<FlowLogWriter>,
    pub(super) plain_queue: Option<PlainQueue>,
    pub(super) wake_socket: Option<super::wake_socket::WakeSocket>,
    sockets: Sockets,
    io: SocketIo,
    /// The XDP program's rings, in the order of [`CLASSES`].
    rings: Option<[ReceiveRing; CLASSES.len()]>,
    recoveries: Option<ProgramRecoveries>,
    /// Expires in a pause, after which nothing of the interrupted turn leaves the process. Its receivers'
    /// leases may have ended.
    send_deadline: SendDeadline,
    moderator: Moderator,
    busy_poll: BusyPoll,
}

struct Sockets {
    data: WorkerSockets,
    /// Only receives: endpoints must see the data address as the source.
    anycast: Option<WorkerSockets>,
}

impl Sockets {
    /// The sockets in the order of service.
    fn get_service_order(&self) -> [Option<&UdpSocket>; SOCKET_COUNT] {
        let (data, anycast) = (&self.data, self.anycast.as_ref());
        [
            Some(&data.priority),
            anycast.map(|group| &group.priority),
            Some(&data.outside),
            anycast.map(|group| &group.outside),
            Some(&data.unbundled),
            anycast.map(|group| &group.unbundled),
            Some(&data.opening),
            anycast.map(|group| &group.opening),
            Some(&data.probing),
            anycast.map(|group| &group.probing),
        ]
    }

    fn iter(&self) -> impl Iterator<Item = &UdpSocket> {
        self.get_service_order().into_iter().flatten()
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
            plain_queue: None,
            wake_socket: None,
            sockets: Sockets { data, anycast },
            io: SocketIo::new(raw_paths.sender),
            rings: raw_paths.rings,
            recoveries: raw_paths.recoveries,
            send_deadline: SendDeadline::new(MAX_PAUSE),
            moderator: Moderator::new(config.max_batch_delay.0),
            busy_poll: BusyPoll::new(config.busy_poll.0),
        }
    }

    pub(crate) fn get_socket_counters(&self) -> SocketCounters {
        self.io.get_counters(self.sockets.iter())
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.worker.is_overloaded(read_clock())
    }

    pub(crate) fn is_flow_log_blocked(&self) -> bool {
        self.get_flow_log_retry_time().is_some()
    }

    fn get_flow_log_retry_time(&self) -> Option<Instant> {
        self.flow_log.as_ref()?.get_retry_time()
    }

    /// Returns which sockets are readable, in the order of service, and then which other sources are.
    fn wait_for_input(&self, waker: &Waker) -> io::Result<[bool; SOURCE_COUNT]> {
        let deadlines = [
            self.worker.get_deadline(),
            self.flow_log.as_ref().and_then(FlowLogWriter::get_deadline),
            self.plain_queue.as_ref().map(PlainQueue::get_deadline),
            self.recoveries
                .as_ref()
                .and_then(ProgramRecoveries::get_deadline),
        ];
        let now = read_clock();
        let rings = self.rings.iter().flatten();
        let has_records = rings.clone().any(ReceiveRing::has_records);
        let timeout = match self.busy_poll.begin_poll(now) || has_records {
            true => Some(Duration::ZERO),
            false => (deadlines.into_iter().flatten().min()).map(|deadline| deadline - now),
        };
        let sockets = (self.sockets.get_service_order()).map(|socket| socket.map(AsFd::as_fd));
        // Each turn reads the rings, so their descriptors only end a wait.
        let may_block = timeout != Some(Duration::ZERO);
        let rings = rings.map(|ring| may_block.then(|| ring.enable_wakeups()));
        let mut sources = [Some(waker.as_fd())]
            .into_iter()
            .chain(sockets)
            .chain(rings)
            .chain([self.plain_queue.as_ref().map(AsFd::as_fd)]);
        let sources: [_; 1 + SOURCE_COUNT] = std::array::from_fn(|_| sources.next().flatten());
        let [is_woken, readable @ ..] = wait_readable(sources, timeout)?;
        if is_woken {
            waker.reset();
        }
        Ok(readable)
    }

    /// Renews the deadline. After a pause, a gateway with plain peers discards the queued input of established
    /// flows, since either end of a plain flow without timestamps could take it for current.
    fn begin_turn(&mut self) -> io::Result<()> {
        if SendDeadline::is_expired() {
            // Cancels the frames that other workers have left in a shared transmit queue.
            let now = read_clock();
            (self.io).send(
                (&self.sockets.data.priority, None),
                self.worker.flush(now),
                now,
                drop,
            );
        }
        let was_paused = self.send_deadline.renew()?;
        let Some(queue) = self.plain_queue.as_mut().filter(|_| was_paused) else {
            return Ok(());
        };
        queue.discard_packets()?;
        (self.rings.iter_mut().flatten()).for_each(ReceiveRing::discard_records);
        let sockets = self.sockets.get_service_order();
        for &socket in sockets[..CLASSES[OPENING_CLASS].0.start].iter().flatten() {
            self.io.receive(socket, DISCARD_WORK_BUDGET, |_, _| {})?;
        }
        Ok(())
    }

    /// Serves the rings and the `readable` sockets, and returns for each class whether more may be queued.
    fn receive_input(
        &mut self,
        now: Instant,
        readable: &[bool],
    ) -> io::Result<[bool; CLASSES.len()]> {
        let has_backlog = self.worker.has_backlog();
        let is_shedding = self.worker.is_shedding(now);
        let should_drain_syns = self.worker.should_drain_syns(now);
        let (sockets, mut has_input) = (self.sockets.get_service_order(), [false; CLASSES.len()]);
        let has_plain_peers = self.plain_queue.is_some();
        let mut handle = |has_plain_packets, now, batch: &ReceiveBatch| {
            let (worker, recoveries) = (&mut self.worker, &mut self.recoveries);
            handle_batch(worker, recoveries, has_plain_packets, now, batch)
        };
        for (class, (indexes, mut work_budget)) in CLASSES.into_iter().enumerate() {
            if class == OPENING_CLASS && should_drain_syns {
                // The opener of a dropped SYN sends about 15 more datagrams, and a refused one none.
                work_budget = OUTSIDE_WORK_BUDGET;
            } else if class == OPENING_CLASS && has_backlog {
                // While established flows wait, new connections get one batch.
                work_budget = 1;
            }
            if let Some(rings) = &mut self.rings {
                if class != OPENING_CLASS {
                    work_budget /= RING_BUDGET_DIVISOR;
                }
                has_input[class] |=
                    self.io
                        .receive_and_queue(&mut rings[class], work_budget, |now, batch| {
                            handle(has_plain_peers, now, batch)
                        })?;
            }
            for socket in indexes.filter_map(|index| sockets[index].filter(|_| readable[index])) {
                has_input[class] |= self.io.receive(socket, work_budget, |now, batch| {
                    _ = handle(false, now, batch)
                })?;
            }
        }
        // Unread probes are no reason to admit fewer connections. Their socket stays readable.
        // A reply costs as much as a refusal, and draws a resend, so a worker that sheds or queues reads one batch.
        let work_budget = if is_shedding || has_backlog {
            1
        } else {
            PROBING_WORK_BUDGET
        };
        for socket in PROBING_SOCKETS.filter_map(|index| sockets[index].filter(|_| readable[index]))
        {
            (self.io).receive(socket, work_budget, |now, batch| {
                _ = handle(false, now, batch)
            })?;
        }
        Ok(has_input)
    }
}

/// The packets that `worker` has queued, or dropped as repeats of queued ones.
fn count_deferred_packets(worker: &Worker) -> u64 {
    let counters = worker.get_counters();
    counters.get_event(Event::QueryQueued) + counters.get_drop(DropReason::SpuriousRetransmission)
}

/// `has_plain_packets` is set for a ring's batch, in which source port 0 marks a plain peer's packet.
///
/// Returns the number of packets that need no pacing by the turn's work budget. Those include the misses whose
/// queries have started. They would otherwise end each turn before any is queued, so a storm would wait in the ring,
/// where no retransmission is dropped.
fn handle_batch(
    worker: &mut Worker,
    recoveries: &mut Option<ProgramRecoveries>,
    has_plain_packets: bool,
    now: Instant,
    batch: &ReceiveBatch,
) -> usize {
    if SendDeadline::is_expired() {
        return 0;
    }
    let count_misses =
        |worker: &Worker| count_deferred_packets(worker) as usize + worker.count_admitted_misses();
    let (old_count, mut plain_miss_count) = (count_misses(worker), 0);
    let (mut upcoming, mut prefetched_count) = (batch.iter(), 0);
    for (index, (source, payload)) in batch.iter().enumerate() {
        if index == prefetched_count {
            let group = upcoming.by_ref().take(PREFETCH_DATAGRAM_COUNT);
            worker.prefetch_sessions(group.filter_map(|(source, payload)| {
                let is_plain = has_plain_packets && source.port() == 0;
                if is_plain {
                    worker.prefetch_plain_packet(payload);
                }
                (!is_plain).then_some(payload)
            }));
            prefetched_count += PREFETCH_DATAGRAM_COUNT;
        }
        match recoveries {
            Some(recoveries) if has_plain_packets && source.port() == 0 => {
                plain_miss_count += usize::from(recoveries.record_plain_packet(payload));
                handle_plain_packet(worker, payload);
            }
            Some(recoveries) => recoveries.handle_datagram(worker, now, source, payload),
            None => worker.handle_datagram(now, source, payload),
        }
    }
    plain_miss_count.max(count_misses(worker) - old_count)
}

impl EventLoop for WorkerLoop {
    fn run_turn(&mut self, waker: &Waker) -> io::Result<()> {
        let readable = self.wait_for_input(waker)?;
        self.begin_turn()?;
        let turn_start = read_clock();
        let old_count = count_deferred_packets(&self.worker);
        let unread_classes = self.receive_input(turn_start, &readable)?;
        let mut has_input = unread_classes.contains(&true);
        if let Some(queue) = &mut self.plain_queue {
            has_input |= queue.receive_packets(&mut self.worker)?;
        }
        let now = read_clock();
        let is_burst = self.rings.is_some()
            && count_deferred_packets(&self.worker) - old_count >= MIN_BURST_MISS_COUNT;
        let has_packets = is_burst || unread_classes[..OPENING_CLASS].contains(&true);
        self.worker.set_unread_input(has_input, has_packets);
        if let Some(recoveries) = &mut self.recoveries {
            recoveries.poll_table(&mut self.worker, now);
        }
        // With rings, exchanges bypass the worker, and polling would only take the receive threads' time.
        if readable.contains(&true) && self.moderator.has_few_peers() && self.rings.is_none() {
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
            self.worker.drain_plain_packets(read_clock, |_| {});
        }
        if let Some(queue) = &self.plain_queue {
            (self.worker).drain_plain_packets(read_clock, |packet| {
                self.io.send_plain_packet(queue.as_fd(), packet)
            });
        }
        if let Some(socket) = &self.wake_socket {
            for datagram in self.worker.drain_wake_datagrams() {
                // The holder asks again with its next resend.
                if let Err(error) = socket.send_datagram(&datagram) {
                    tracing::debug!(%error, device = %datagram.destination, "cannot wake a device");
                }
            }
        }
        let outbox = (self.worker).flush_with_forwarder(now, self.recoveries.as_mut());
        let anycast_socket = self.sockets.anycast.as_ref().map(|group| &group.priority);
        self.io.send(
            (&self.sockets.data.priority, anycast_socket),
            outbox,
            now,
            |destination| self.moderator.record_bundle(destination),
        );
        let mut min_turn_time = self.moderator.finish_turn(now);
        if self.rings.is_some() && self.worker.has_backlog() {
            min_turn_time = min_turn_time.max(QUEUEING_TURN_TIME);
        }
        let has_backlog = has_input || self.worker.get_deadline() == Some(Instant::ZERO);
        if !has_backlog && !min_turn_time.is_zero() {
            std::thread::sleep((turn_start + min_turn_time) - read_clock());
        }
        Ok(())
    }
}
