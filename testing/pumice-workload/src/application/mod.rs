//! The application above one [`Transport`]: it offers the scheduled load and records what it sees.

mod damage;
mod exchange;
mod flow;
mod framing;
mod lifecycle;
mod selection;

pub use selection::LEAD_TIME as BURST_LEAD_TIME;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use foldhash::HashSet;
use pumice_agent::Trace;
use pumice_check::{
    ExchangeKind, FlowId, LateAcknowledgementRecord, Micros, NEVER, Operation, RECOVERY_BOUND,
    Record, Side,
};
use pumice_memory::slab::Slab;
use pumice_wire::Instant;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use self::flow::{Flow, LiveTransmission};
use self::selection::Selection;
use crate::transport::Transport;
use crate::{HostId, Notice, Plan, Tally};

/// The most opens, and the most timers, of one [`Application::handle_timeout`]. The deadline stays
/// due while more remain, so the driver reads its socket and flushes in between.
const TURN_BUDGET: usize = 256;
/// About 1 GB of address space. Larger tables have their own mappings, which grow without a copy.
const MAX_RESERVED_FLOW_COUNT: u64 = 1 << 20;
/// The size of one read or write.
const BUFFER_BYTES: usize = 16 << 10;

/// Totals since the host started, for display. The verdict comes from the records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Flows that this host opened and that were established.
    pub established_count: u64,
    /// Those of them that have ended.
    pub ended_count: u64,
    /// Exchanges that this host started and completed.
    pub exchange_count: u64,
}

impl std::ops::AddAssign for Progress {
    fn add_assign(&mut self, other: Self) {
        self.established_count += other.established_count;
        self.ended_count += other.ended_count;
        self.exchange_count += other.exchange_count;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum TimerKind {
    /// The think time of the oldest unanswered request ends.
    Response,
    Periodic,
    Burst(u32),
    Sweep,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Timer {
    at: Micros,
    token: u64,
    kind: TimerKind,
}

/// The flows of one class that this host has yet to open.
struct Opens<'a> {
    next: Option<(Micros, FlowId)>,
    rest: Box<dyn Iterator<Item = (Micros, FlowId)> + Send + 'a>,
}

/// The load of one host.
///
/// Call [`handle_events`](Self::handle_events) after each datagram that the stack takes, and
/// [`handle_timeout`](Self::handle_timeout) when [`get_deadline`](Self::get_deadline) is due. Report
/// each traced transmission to [`Self::record_transmission`].
///
/// Its tables grow with the scheduled load, which bounds them.
pub struct Application<'a> {
    plan: &'a Plan,
    tally: &'a dyn Tally,
    host: HostId,
    side: Side,
    load_start: Instant,
    /// The time of the current call, on the stack's clock and since `load_start`.
    now: Instant,
    time: Micros,
    flows: Slab<Flow>,
    last_serial: u32,
    timers: BinaryHeap<Reverse<Timer>>,
    opens: Vec<Opens<'a>>,
    /// Bursts and the sweep, while their flows are being found or started.
    selections: Vec<Selection<'a>>,
    /// The first event that has not been considered for `selections`; past the last, the sweep.
    next_selection_event: usize,
    /// The first fault of flows that has not been applied.
    next_damage_event: usize,
    /// The sessions whose devices have lost power.
    vanished_sessions: HashSet<u64>,
    /// Every flow with a lower index is settled.
    settled_index: usize,
    is_reading_paused: bool,
    random: SmallRng,
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
    progress: Progress,
    /// What the driver must collect.
    pub records: Vec<Record>,
    /// What the driver needs for the fault log.
    pub notices: Vec<Notice>,
}

impl<'a> Application<'a> {
    /// Starts the application of `host`. It offers no load before
    /// [`start_load`](Self::start_load), and skips what was scheduled before its lifetime.
    pub fn new(plan: &'a Plan, tally: &'a dyn Tally, host: HostId, now: Instant) -> Self {
        let HostId { endpoint, .. } = host;
        let lifetime = plan.find_lifetime(endpoint);
        let lifetime_start = lifetime.map_or(0, |lifetime| lifetime.start);
        let first_event =
            (lifetime.and_then(|lifetime| lifetime.start_event)).map_or(0, |event| event + 1);
        // Each flow has one opener, even if this lifetime still runs when its successor is due.
        let successor = pumice_check::Endpoint {
            generation: endpoint.generation + 1,
            ..endpoint
        };
        let successor_start = (plan.find_lifetime(successor)).map_or(NEVER, |next| next.start);
        let opens = (0..plan.schedule.scenario().flows.len()).filter_map(|class| {
            let (shard, shard_count) = plan.find_open_shard(host, class)?;
            let all_opens = plan.schedule.iter_opens(class, shard, shard_count);
            let mut rest = Box::new(all_opens.take_while(move |&(at, _)| at < successor_start));
            let next = rest.find(|&(at, _)| at >= lifetime_start);
            Some(Opens { next, rest })
        });
        let mut application = Self {
            plan,
            tally,
            host,
            side: endpoint.target.role.get_side(),
            load_start: Instant::MAX,
            now,
            time: 0,
            flows: Slab::default(),
            last_serial: 0,
            timers: BinaryHeap::new(),
            opens: opens.collect(),
            selections: Vec::new(),
            next_selection_event: 0,
            next_damage_event: 0,
            vanished_sessions: HashSet::default(),
            settled_index: 0,
            is_reading_paused: false,
            random: SmallRng::seed_from_u64(plan.hash_with_seed(("application", host))),
            read_buffer: vec![0; BUFFER_BYTES],
            write_buffer: vec![0; BUFFER_BYTES],
            progress: Progress::default(),
            records: Vec::new(),
            notices: Vec::new(),
        };
        application.next_selection_event = application.find_event(first_event, is_burst);
        application.next_damage_event =
            application.find_event(first_event, Operation::is_flow_fault);
        application
    }

    /// Reserves address space for the flows of a device shard, in its own table and in those of `transport`.
    pub fn reserve_device_flows(&mut self, transport: &mut Transport) {
        let schedule = &self.plan.schedule;
        let classes = schedule.scenario().flows.iter().enumerate();
        let long_counts =
            (classes.filter(|(_, class)| !class.is_short())).filter_map(|(index, _)| {
                let (_, shard_count) = self.plan.find_open_shard(self.host, index)?;
                Some(schedule.get_flow_count(index) / shard_count)
            });
        // The second half is for short flows.
        let flow_count = (2 * long_counts.sum::<u64>()).min(MAX_RESERVED_FLOW_COUNT) as usize;
        self.flows.reserve(flow_count);
        transport.stack.reserve_device_flows(flow_count);
    }

    /// Sets the instant that the schedule's times count from. It may be past or future.
    pub fn start_load(&mut self, load_start: Instant) {
        self.load_start = load_start;
    }

    /// Converts `now` to the schedule's time, which is 0 until the load starts.
    #[inline]
    pub fn get_time(&self, now: Instant) -> Micros {
        now.as_micros().saturating_sub(self.load_start.as_micros())
    }

    /// Converts the schedule's `time` to an instant, unless it never comes.
    pub fn get_instant(&self, time: Micros) -> Option<Instant> {
        let instant = self.load_start + Duration::from_micros(time);
        (time < NEVER && instant < Instant::MAX).then_some(instant)
    }

    /// Returns when [`handle_timeout`](Self::handle_timeout) has work.
    pub fn get_deadline(&self) -> Option<Instant> {
        let opens = self.opens.iter().filter_map(|opens| Some(opens.next?.0));
        let timer = self.timers.peek().map(|Reverse(timer)| timer.at);
        let damage =
            (self.plan.schedule.events().get(self.next_damage_event)).map(|event| event.at);
        let deadline =
            (opens.chain(timer).chain(damage)).fold(self.get_selection_deadline(), Micros::min);
        self.get_instant(deadline)
    }

    /// Does a bounded part of the work that is due.
    pub fn handle_timeout(&mut self, now: Instant, transport: &mut Transport) {
        self.set_time(now);
        if now < self.load_start {
            return;
        }
        self.apply_due_damage(transport);
        self.advance_selections(transport);
        for _ in 0..TURN_BUDGET {
            let Some(&Reverse(timer)) = self.timers.peek().filter(|timer| timer.0.at <= self.time)
            else {
                break;
            };
            self.timers.pop();
            self.handle_timer(transport, timer);
        }
        // A flow that a late host opened now might have no time to finish. It counts as not offered.
        if self.time
            > self
                .plan
                .get_sweep_end()
                .midpoint(self.plan.get_time_limit())
        {
            self.opens.clear();
        }
        for _ in 0..TURN_BUDGET {
            let due_opens = (self.opens.iter_mut())
                .filter(|opens| opens.next.is_some_and(|(at, _)| at <= self.time));
            let Some(opens) = due_opens.min_by_key(|opens| opens.next) else {
                break;
            };
            if let Some((_, id)) = std::mem::replace(&mut opens.next, opens.rest.next()) {
                self.open_flow(transport, id);
            }
        }
    }

    /// Starts to load the flow with `token`.
    #[inline]
    pub fn prefetch_flow(&self, token: u64) {
        (self.flows).prefetch(token as u32 as usize, size_of::<Flow>());
    }

    /// Acts on the events of `transport`. `gateway` sent the datagram that caused them, if one did.
    pub fn handle_events(&mut self, now: Instant, transport: &mut Transport, gateway: Option<u16>) {
        self.set_time(now);
        while let Some(event) = transport.poll_event() {
            self.handle_event(transport, event, gateway);
        }
    }

    /// Notes that a segment of the flow in `trace` left at `now` for `gateway`, which is `delay`
    /// away. A device's probe is not a segment.
    pub fn record_transmission(
        &mut self,
        now: Instant,
        transport: &Transport,
        trace: Trace,
        gateway: u16,
        delay: Micros,
    ) {
        let (time, routes) = (self.get_time(now), &self.plan.routes);
        let Some(index) = self.find_index(trace.token) else {
            return;
        };
        let flow = &mut self.flows[index];
        flow.path.send = gateway;
        if std::mem::take(&mut flow.is_previous_send_pending) {
            flow.previous_path.send = gateway;
        }
        if !trace.expects_reply || !flow.is_awaiting_acknowledgement() {
            return;
        }
        // A partial acknowledgement raises no event, but it releases further segments.
        self.update_acknowledged(transport, index, time);
        let flow = &mut self.flows[index];
        if flow.is_fin_acknowledged
            && let Some(info) = transport.get_flow_info(flow.handle)
        {
            // The answer to an earlier keepalive has raised no event.
            let heard_at =
                time.saturating_sub((now - info.last_receive_time).as_micros() as Micros);
            flow.first_unanswered.take_if(|first| first.at < heard_at);
        }
        flow.last_sent_at = time;
        for exchange in flow.iter_unacknowledged() {
            exchange.first_sent_at.get_or_insert(time);
        }
        if routes.is_live(gateway, time + delay) {
            let transmission = LiveTransmission { at: time, gateway };
            transmission.update_first(&mut flow.first_unanswered, routes, delay);
            for exchange in flow.iter_unacknowledged() {
                transmission.update_first(&mut exchange.first_live, routes, delay);
            }
        } else {
            // The flow may have moved here while idle, and may now move back. That is a stall too.
            flow.previous_path.send = gateway;
        }
    }

    /// Whether this host has done all of its load and its part of the sweep, and awaits nothing
    /// that can still arrive. It must go on answering until every host is settled.
    pub fn check_settled(&mut self, now: Instant) -> bool {
        let has_work =
            self.get_time(now) < self.plan.get_sweep_end() || self.get_deadline().is_some();
        if has_work || now < self.load_start {
            return false;
        }
        let mut indices = self.settled_index..self.flows.get_index_limit();
        let unsettled_index = indices
            .find(|&index| (self.flows.get(index)).is_some_and(|flow| !self.is_settled(flow)));
        self.settled_index = unsettled_index.unwrap_or(self.flows.get_index_limit());
        unsettled_index.is_none()
    }

    /// Stops or resumes reading from every flow, so that receive windows close and reopen.
    pub fn set_reading_paused(&mut self, now: Instant, transport: &mut Transport, is_paused: bool) {
        self.set_time(now);
        self.is_reading_paused = is_paused;
        for index in 0..self.flows.get_index_limit() {
            if (self.flows.get(index)).is_some_and(|flow| flow.established_at.is_some()) {
                self.read_unless_paused(transport, index);
            }
        }
    }

    /// Notes that the peer of the flow with `token` advertised a closed window. That answers a window
    /// probe, though it acknowledges no byte and raises no event.
    pub fn record_closed_window(&mut self, now: Instant, token: u64) {
        let time = self.get_time(now);
        if let Some(index) = self.find_index(token) {
            let flow = &mut self.flows[index];
            flow.first_unanswered = None;
            (flow.iter_unacknowledged()).for_each(|exchange| exchange.acknowledged_at = Some(time));
        }
    }

    fn update_acknowledged(&mut self, transport: &Transport, index: usize, time: Micros) {
        let flow = &mut self.flows[index];
        let first = (transport.get_unacknowledged_length(flow.handle))
            .and_then(|length| flow.update_acknowledged(length, time));
        self.record_if_late(index, first, time);
    }

    fn record_fin_acknowledged(&mut self, index: usize) {
        let flow = &mut self.flows[index];
        // Later transmissions are keepalives, whose answers raise no event.
        let was_acknowledged = std::mem::replace(&mut flow.is_fin_acknowledged, true);
        let first = flow.first_unanswered.take().filter(|_| !was_acknowledged);
        self.record_if_late(index, first, self.time);
    }

    /// Records the wait from the transmission `first` to `acknowledged_at`, if it may break P4.
    fn record_if_late(
        &mut self,
        index: usize,
        first: Option<LiveTransmission>,
        acknowledged_at: Micros,
    ) {
        let flow = &self.flows[index];
        if let Some((first, id)) = first.zip(flow.id)
            && acknowledged_at > first.at + RECOVERY_BOUND
            && !first.has_gateway_failed(&self.plan.routes, acknowledged_at)
        {
            self.records
                .push(Record::LateAcknowledgement(LateAcknowledgementRecord {
                    flow: id,
                    side: self.side,
                    previous_at: flow.previous_at,
                    path_before: flow.previous_path,
                    path_after: flow.path,
                    first_live_at: first.at,
                    acknowledged_at,
                }));
        }
    }

    fn read_unless_paused(&mut self, transport: &mut Transport, index: usize) {
        if !self.is_reading_paused {
            self.read_messages(transport, index);
        }
    }

    /// Returns the totals so far.
    pub fn get_progress(&self) -> Progress {
        self.progress
    }

    fn set_time(&mut self, now: Instant) {
        (self.now, self.time) = (now, self.get_time(now));
    }

    fn handle_timer(&mut self, transport: &mut Transport, Timer { at, token, kind }: Timer) {
        let Some(index) = self.find_index(token) else {
            return;
        };
        let exchange_kind = match kind {
            TimerKind::Response => {
                self.flows[index].due_response_count += 1;
                return self.write_messages(transport, index);
            }
            TimerKind::Periodic => {
                self.schedule_periodic_exchange(index, at);
                ExchangeKind::Periodic
            }
            TimerKind::Burst(event) => ExchangeKind::Burst(event),
            TimerKind::Sweep => ExchangeKind::Sweep,
        };
        self.start_exchange(transport, index, exchange_kind, at);
    }

    fn set_timer(&mut self, index: usize, at: Micros, kind: TimerKind) {
        let token = self.get_token(index);
        self.timers.push(Reverse(Timer { at, token, kind }));
    }

    fn get_token(&self, index: usize) -> u64 {
        encode_token(index, self.flows[index].serial)
    }

    fn find_index(&self, token: u64) -> Option<usize> {
        let index = token as u32 as usize;
        (encode_token(index, self.flows.get(index)?.serial) == token).then_some(index)
    }

    /// Returns the index of the first event from `first` on that `is_match` accepts, or the number
    /// of events.
    fn find_event(&self, first: usize, is_match: fn(&Operation) -> bool) -> usize {
        let events = self.plan.schedule.events();
        (first..events.len())
            .find(|&index| is_match(&events[index].operation))
            .unwrap_or(events.len())
    }
}

/// A serial number is never 0, so neither is a token.
fn encode_token(index: usize, serial: u32) -> u64 {
    u64::from(serial) << 32 | index as u64
}

fn is_burst(operation: &Operation) -> bool {
    matches!(operation, Operation::Burst(_))
}
