//! The data path of one thread.

mod answers;
mod connection_rechecks;
mod datagram_affinity;
mod datagram_inbound;
mod datagram_offload;
mod datagram_outbound;
mod dispatch;
mod enrollment;
#[cfg(feature = "fault-injection")]
mod fault_injection;
mod forwarding;
mod handshake;
mod input;
mod inspection;
mod migration;
mod offer;
mod offload;
mod outcomes;
mod output;
mod placement;
mod plain_forwarding;
mod plain_handshake;
mod plain_lookups;
mod plain_offload;
mod queries;
mod rejection;
mod scheduling;
mod steering;
mod tracing;
mod waiting;

use std::net::SocketAddr;

use hdrhistogram::Histogram;
use pumice_memory::prefetch::visit_sessions;
use pumice_wire::{DEFAULT_PATH_MTU, DatagramFlags, Instant, Outbox, get_datagram_limit};

pub use self::inspection::Prediction;
use self::offload::AdmittedMisses;
pub use self::offload::{Forwarder, QueriedMiss, RecoveredSession, RecoveryOrigin, ScheduledQuery};
use self::plain_forwarding::PlainState;
pub use self::plain_offload::OffloadedQuery;
use self::scheduling::Request;
use crate::admission::AdmissionController;
use crate::digests::DigestSet;
use crate::flow_events::FlowEvents;
use crate::list_watches::ListWatches;
use crate::plain::{HolderCache, LookupTable};
use crate::pool_use::PoolUse;
use crate::recovery::RecoveryTable;
use crate::recovery_rate::RateMeter;
use crate::scheduler::{Entry, Scheduler};
use crate::session_cache::SessionCache;
use crate::snapshot::{Snapshot, Subscriber};
use crate::statistics::TrafficStatistics;
use crate::token_bucket::TokenBucket;
use crate::{Counters, Event, FinSource, FlowEventKind, GatewayConfig, Session, SessionStore};

/// The most timers of one [`Worker::handle_timeout`]. The deadline stays due for the rest.
const MAX_TIMERS_PER_TURN: usize = 1024;
/// Above a gateway's 300,000 flows at the design size, for all its workers.
const MAX_LIST_WATCH_COUNT: usize = 1 << 19;
const MAX_LATENCY_MICROS: u64 = 10_000_000;
/// Routers deliver an ICMP error about the anycast address to any gateway (RFC 7690), so the sender of
/// a datagram from that address cannot discover a path's MTU.
const ANYCAST_PATH_MTU: u16 = DEFAULT_PATH_MTU;

/// Forwards, opens and recovers flows. [`Controller::create_worker`](crate::Controller::create_worker) makes one.
///
/// In each turn, pass a bounded batch of datagrams to [`Self::handle_datagram`], call
/// [`Self::handle_timeout`] if [`Self::get_deadline`] is due, and then send what [`Self::flush`]
/// returns from the data address. `now` is on the controller's clock and never decreases.
pub struct Worker {
    subscriber: Subscriber,
    state: WorkerState,
}

/// The current size of a worker's tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WorkerGauges {
    /// The cached sessions.
    pub cached_flow_count: usize,
    /// The memory of the cache.
    pub cache_bytes: usize,
    /// The recoveries in progress.
    pub recovery_count: usize,
    /// The packets that wait for them.
    pub held_packet_count: usize,
    /// The memory of those packets, and of incomplete ones.
    pub held_bytes: usize,
    /// The flows whose last segment is remembered until their silent holder returns or ends.
    pub waiting_flow_count: usize,
}

struct WorkerState {
    config: GatewayConfig,
    lane: u8,
    cache: SessionCache,
    scheduler: Scheduler<Request>,
    /// Reused for the requests on their way out of the scheduler.
    run: Vec<Entry<Request>>,
    queued_packet_buffer: Vec<u8>,
    digests: DigestSet,
    rate_meter: RateMeter,
    admission: AdmissionController,
    recoveries: RecoveryTable,
    /// `None` without a forwarder outside the worker.
    admitted_misses: Option<AdmittedMisses>,
    plain: PlainState,
    datagrams: datagram_inbound::DatagramState,
    waiting: waiting::WaitingSegments,
    list_watches: ListWatches,
    outbox: Outbox,
    wake_datagrams: Vec<crate::WakeDatagram>,
    /// Reused for a packet on its way out of a recovery.
    packet_buffer: Vec<u8>,
    counters: Counters,
    recovery_latency: Histogram<u64>,
    flow_events: FlowEvents,
    tracer: crate::trace::Tracer,
    pool_use: PoolUse,
    statistics: TrafficStatistics,
    /// Limits the retries of SYNs that many backends have rejected.
    backend_retry_budget: TokenBucket,
    recent_searches: rejection::RecentSearches,
    /// Limits the key exchanges with the hosts of groups.
    enrollment_budget: TokenBucket,
    is_refusing: bool,
}

/// One call into a worker, with one reading of the clock and one snapshot.
struct Turn<'a> {
    now: Instant,
    snapshot: &'a Snapshot,
    state: &'a mut WorkerState,
}

impl Worker {
    pub(crate) fn new(
        config: &GatewayConfig,
        lane: u8,
        subscriber: Subscriber,
        rate_meter: RateMeter,
        seed: u64,
        holders: HolderCache,
    ) -> Self {
        let cache_capacity = config.get_worker_share(config.cache_capacity);
        let state = WorkerState {
            config: config.clone(),
            lane,
            cache: SessionCache::new(cache_capacity, config.cache_idle_timeout, seed),
            scheduler: Scheduler::new(config.initial_query_window, 2 * config.max_endpoint_count),
            run: Vec::new(),
            queued_packet_buffer: Vec::new(),
            digests: DigestSet::new(seed),
            rate_meter,
            admission: AdmissionController::new(
                config.initial_query_window / 4,
                config.shedding_syn_count,
            ),
            recoveries: RecoveryTable::new(
                config.get_worker_share(config.max_recovery_count),
                config.get_worker_share(config.max_held_bytes),
                seed,
            ),
            admitted_misses: None,
            plain: PlainState::new(
                holders,
                LookupTable::new(config.get_worker_share(config.max_held_bytes), seed),
                config.zone,
            ),
            datagrams: datagram_inbound::DatagramState::new(
                config.get_worker_share(config.max_held_bytes),
                seed,
            ),
            waiting: waiting::WaitingSegments::new(
                config.get_worker_share(config.max_recovery_count),
            ),
            list_watches: ListWatches::new(config.get_worker_share(MAX_LIST_WATCH_COUNT)),
            wake_datagrams: Vec::new(),
            outbox: Outbox::new(get_datagram_limit(config.path_mtu))
                .with_anycast_limit(get_datagram_limit(ANYCAST_PATH_MTU)),
            packet_buffer: Vec::new(),
            counters: Counters::default(),
            recovery_latency: Histogram::new_with_max(MAX_LATENCY_MICROS, 2)
                .expect("the bounds are valid constants"),
            flow_events: FlowEvents::default(),
            tracer: Default::default(),
            pool_use: PoolUse::new(seed),
            statistics: TrafficStatistics::default(),
            backend_retry_budget: TokenBucket::default(),
            recent_searches: Default::default(),
            enrollment_budget: TokenBucket::default(),
            is_refusing: false,
        };
        Self { subscriber, state }
    }

    #[inline]
    fn start_turn(&mut self, now: Instant) -> Turn<'_> {
        Turn {
            now,
            snapshot: self.subscriber.load(),
            state: &mut self.state,
        }
    }

    /// Starts to load the cache entries for `datagrams`, which are about to be handled. This
    /// changes nothing but the time that they take.
    pub fn prefetch_sessions<'a>(&self, datagrams: impl Iterator<Item = &'a [u8]>) {
        visit_sessions(datagrams, |session_ids| {
            (session_ids.iter()).for_each(|&id| self.state.digests.prefetch(id));
            self.state.cache.prefetch_entries(session_ids);
            self.state.recoveries.prefetch_recoveries(session_ids);
        });
    }

    /// Handles one UDP payload that reached the data address. Any `bytes` are safe.
    pub fn handle_datagram(&mut self, now: Instant, source: SocketAddr, bytes: &[u8]) {
        self.start_turn(now).handle_datagram(source, bytes, false);
    }

    /// Does a bounded amount of the work that is due: retries, timeouts and idle eviction.
    pub fn handle_timeout(&mut self, now: Instant) {
        let mut turn = self.start_turn(now);
        for _ in 0..MAX_TIMERS_PER_TURN {
            let Some(id) = turn.state.recoveries.poll_expired(now) else {
                break;
            };
            turn.advance_recovery(id);
        }
        turn.handle_overdue_requests();
        turn.handle_lookup_ticks(4 * MAX_TIMERS_PER_TURN);
        turn.handle_flow_lookup_ticks(4 * MAX_TIMERS_PER_TURN);
        turn.handle_datagram_timeouts(MAX_TIMERS_PER_TURN);
        turn.resume_waiting_segments();
        turn.answer_list_watches();
        turn.update_traces();
        let evicted_count = self.state.cache.sweep(now);
        self.state
            .counters
            .add_events(Event::IdleEviction, evicted_count);
    }

    /// When [`Self::handle_timeout`] next has work. It may be in the past.
    pub fn get_deadline(&self) -> Option<Instant> {
        let can_send = (self.state.scheduler.get_sendable_class())
            .is_some_and(|class| self.state.admission.get_allowance(class) > 0);
        let deadlines = [
            can_send.then_some(Instant::ZERO),
            self.state.scheduler.get_deadline(),
            self.state.admission.get_deadline(),
            self.state.recoveries.get_deadline(),
            self.state.plain.lookups.get_deadline(),
            self.state.datagrams.get_deadline(),
            self.state.cache.get_deadline(),
            self.state.waiting.get_deadline(),
            self.state.list_watches.get_deadline(),
            self.state.tracer.get_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Ends a turn: adds the queued queries and SYNs that now fit their windows. The caller
    /// finishes, sends and clears the returned outbox.
    pub fn flush(&mut self, now: Instant) -> &mut Outbox {
        self.flush_with_forwarder(now, None::<&mut dyn Forwarder>)
    }

    /// The datagrams that [`GatewayConfig::wakes_from_peer_address`] allows. The caller takes them in every turn.
    pub fn drain_wake_datagrams(&mut self) -> impl Iterator<Item = crate::WakeDatagram> {
        self.state.wake_datagrams.drain(..)
    }

    /// From now on, caches each session that `store` accepts there instead of on the heap.
    pub fn add_store(&mut self, store: impl SessionStore + 'static) {
        self.state.cache.add_store(store);
    }

    /// Treats the sessions that `source` reports as closing.
    pub fn set_fin_source(&mut self, source: Box<dyn FinSource>) {
        self.state.cache.set_fin_source(source);
    }

    /// Records, before [`Self::flush`], whether this turn has left datagrams in a socket. While
    /// turns do, new connections get a bounded share of the worker. If that input `has_packets` of established flows,
    /// and many are misses, recoveries wait until it is read.
    pub fn set_unread_input(&mut self, has_input: bool, has_packets: bool) {
        self.state.admission.set_unread_input(has_input);
        self.state.admission.input.set_unread_packets(has_packets);
    }

    /// Whether packets of established flows are queued that wait only for the worker or its link.
    pub fn has_backlog(&self) -> bool {
        self.state.scheduler.has_backlog()
    }

    /// Whether the worker refuses the SYNs that it cannot start at once.
    pub fn is_shedding(&self, now: Instant) -> bool {
        self.state.admission.is_shedding(now)
    }

    /// Whether SYNs should be read as fast as other input, so that they are refused and not dropped. A
    /// refusal takes as long as a hit, so this ends while established flows are queued.
    pub fn should_drain_syns(&self, now: Instant) -> bool {
        self.is_shedding(now) && !self.has_backlog()
    }

    /// Whether a lasting backlog makes the worker refuse some new connections.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.state.scheduler.is_overloaded(now)
            || self.state.admission.is_shedding(now)
            || self.state.recoveries.is_nearly_full()
    }

    /// Whether the answers of all holders are late, so that the worker paces queries and SYNs.
    pub fn is_congested(&self) -> bool {
        self.state.scheduler.is_congested()
    }

    /// The totals since the worker was created.
    pub fn get_counters(&self) -> &Counters {
        &self.state.counters
    }

    /// The counts for each destination and backend since the last call.
    pub fn take_statistics(&mut self) -> TrafficStatistics {
        self.collect_program_counts();
        std::mem::take(&mut self.state.statistics)
    }

    /// The current size of the tables. It takes time linear in the cache's shard count.
    pub fn get_gauges(&self) -> WorkerGauges {
        let held_packets = self.state.recoveries.get_held_packets();
        WorkerGauges {
            cached_flow_count: self.state.cache.len(),
            cache_bytes: self.state.cache.get_allocated_bytes(),
            recovery_count: self.state.recoveries.len()
                + self.state.plain.lookups.len()
                + self.state.datagrams.lookups.len(),
            held_packet_count: held_packets.get_packet_count() + self.state.plain.lookups.len(),
            held_bytes: held_packets.get_used_bytes()
                + self.state.datagrams.get_used_bytes()
                + self.state.plain.lookups.get_used_bytes(),
            waiting_flow_count: self.state.waiting.len(),
        }
    }

    /// Microseconds from a miss to the forwarding of its packet.
    pub fn get_recovery_latency(&self) -> &Histogram<u64> {
        &self.state.recovery_latency
    }
}

impl WorkerState {
    /// When the oldest lookup arrived of those that wait only for the worker, if any in the scheduler is for TCP.
    fn get_tcp_backlog_time(&self) -> Option<Instant> {
        (self
            .scheduler
            .get_oldest_time(crate::scheduler::Class::Lookup))
        .filter(|_| self.plain.lookups.has_queued_segments())
    }

    /// Whether TCP flows wait for their recovery, so that UDP gets only a fixed rate.
    fn has_tcp_backlog(&self) -> bool {
        self.scheduler.has_backlog() || self.get_tcp_backlog_time().is_some()
    }
}

impl Turn<'_> {
    fn is_congested(&self) -> bool {
        self.state.scheduler.is_congested()
    }

    #[inline]
    fn get_datagram_flags(&self) -> DatagramFlags {
        self.snapshot.datagram_flags
    }

    fn count_event(&mut self, event: Event) {
        self.state.counters.count_event(event);
    }

    fn cache_session(&mut self, session: &Session, cause: FlowEventKind) {
        self.state.flow_events.push(cause, session);
        if cause != FlowEventKind::Opened {
            self.trace_session(crate::Decision::new("recovered", "backup"), session);
        }
        if self.state.cache.insert(self.now, session) {
            self.count_event(Event::CapacityEviction);
        }
    }
}
