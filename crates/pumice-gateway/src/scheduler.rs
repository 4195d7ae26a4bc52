//! The deep queue: decides when a worker's new work goes to inside endpoints.
//!
//! Each request brings several more packets, so pacing requests paces all the work of a storm. The
//! excess waits here, where a duplicate costs nothing, and not in a link or a socket, where it
//! would delay established flows. `journal/query-window.md` has the measurements.

mod holder;
mod route_trial;
mod window;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use hashbrown::HashMap;
use pumice_memory::prefetch::prefetch_address;
use pumice_wire::{EndpointId, Instant};

use self::holder::{AnswerKind, Holder};
pub(crate) use self::holder::{Entry, HolderTiming, QUEUED_NOTICE_DELAY};
use self::window::{LATE_INTERVAL, Window};

/// How long a SYN waits in the queue before it is refused. An unanswered one keeps its slot half as long.
pub(crate) const SYN_TIMEOUT: Duration = Duration::from_secs(4);
/// A holder's requests leave the queue in runs of its initial window, which fills their datagrams.
const HOLDER_WINDOWS_PER_SHARED_WINDOW: u16 = 16;
/// A queue delay that this many holders share is attributed to the gateway or its link.
const RECENT_HOLDER_COUNT: usize = 8;
/// The most by which the answers to SYNs multiply the shared window in a round trip.
const MAX_SYN_GROWTH_FACTOR: f32 = 1.0625;
/// A request that draws no notice may count as delayed this much early, so that its holder's timer fires seldom.
const SILENT_DELAY_ADVANCE: Duration = Duration::from_millis(25);

/// The kind of a request. Those from [`Class::Syn`] on go last, since anybody can send them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    /// A packet from its holder whose session is cached but idle, or one behind an attached backup. It takes no slot.
    Idle,
    /// A miss on its way to its holder.
    Inward,
    /// A miss from its holder.
    Outward,
    Syn,
    /// A plain peer's miss, in the queue of its first candidate.
    Lookup,
}

/// A request that has waited too long.
pub(crate) enum Overdue<'a, T> {
    /// It stays queued, and its sender must be told so.
    Delayed(EndpointId, Class, &'a Entry<T>),
    /// A SYN that has left the queue.
    Refused(Entry<T>),
}

type HolderHeap = BinaryHeap<Reverse<(Instant, EndpointId)>>;

/// The totals of all holders' queues of one class.
#[derive(Default)]
struct Backlog {
    /// The holders that had room in their window, by their oldest request.
    ready_holders: HolderHeap,
    queued_count: usize,
    /// The queued requests that have been [`Overdue::Delayed`].
    delayed_count: usize,
}

/// Queues for each holder, served oldest first within that holder's window and a shared one.
///
/// The shared window shrinks if all answers are late, which means that the gateway or its link is the
/// bottleneck. A holder's window shrinks if only its own are.
pub(crate) struct Scheduler<T> {
    holders: HashMap<EndpointId, Holder<T>>,
    backlogs: [Backlog; Class::ALL.len()],
    /// An item is stale unless it has its holder's `timer_at`.
    timers: HolderHeap,
    shared_window: Window,
    /// When each request in the shared window was sent. An answer removes all earlier requests too: they
    /// have left the gateway's queues, so a dead or slow holder occupies only its own window.
    send_times: VecDeque<Instant>,
    /// The queue delays of the [`RECENT_HOLDER_COUNT`] holders that answered last.
    recent_delays: VecDeque<(EndpointId, Duration)>,
    /// The latest request or answer. [`LATE_INTERVAL`] after it, the shared window's requests count as lost.
    last_activity_at: Instant,
    /// [`SYN_TIMEOUT`] after the latest refusal. A SYN that arrives before it waits at most [`QUEUED_NOTICE_DELAY`].
    overloaded_until: Instant,
    run_length: u16,
    /// Bounds the shared window for queries.
    max_query_count: u32,
    max_holder_count: usize,
}

impl<T> Scheduler<T> {
    /// Beyond `max_holder_count`, idle holders are forgotten, since they may have left the directory.
    pub fn new(initial_window: u16, max_holder_count: usize) -> Self {
        Self {
            holders: HashMap::new(),
            backlogs: Default::default(),
            timers: BinaryHeap::new(),
            shared_window: Window::new(initial_window),
            send_times: VecDeque::new(),
            recent_delays: VecDeque::new(),
            last_activity_at: Instant::ZERO,
            overloaded_until: Instant::ZERO,
            run_length: initial_window.div_ceil(HOLDER_WINDOWS_PER_SHARED_WINDOW),
            max_query_count: u32::MAX,
            max_holder_count,
        }
    }

    pub fn set_max_query_count(&mut self, max_count: u32) {
        self.max_query_count = max_count;
    }

    /// Whether a new request may go to `holder_id` at once, without overtaking a queued one.
    pub fn can_send(&self, now: Instant, holder_id: EndpointId, class: Class) -> bool {
        let competing_classes = ..[1, 3, 3, 4, 5][class as usize];
        self.get_shared_free_slot_count(class) > 0
            && (self.backlogs[competing_classes].iter())
                .all(|backlog| backlog.ready_holders.is_empty())
            && self.holders.get(&holder_id).is_none_or(|holder| {
                holder.get_free_slot_count(now, class) > 0
                    && (holder.queues[competing_classes].iter())
                        .all(|queue| queue.entries.is_empty())
            })
    }

    /// Whether the window of `holder_id` is full, and it has answered nothing since it counted as silent.
    pub fn is_stalled(&self, now: Instant, holder_id: EndpointId) -> bool {
        self.holders.get(&holder_id).is_some_and(|holder| {
            holder.timing.last_answer_at < holder.timing.silent_at
                && holder.get_free_slot_count(now, Class::Inward) == 0
        })
    }

    /// Whether `holder_id` counted as silent less than `max_age` ago, and has answered nothing since.
    pub fn is_silent(&self, now: Instant, holder_id: EndpointId, max_age: Duration) -> bool {
        self.holders.get(&holder_id).is_some_and(|holder| {
            let silent_at = holder.timing.silent_at;
            holder.timing.last_answer_at < silent_at && now - silent_at < max_age
        })
    }

    pub fn get_queued_count(&self, class: Class) -> usize {
        self.backlogs[class as usize].queued_count
    }

    #[cfg(feature = "fault-injection")]
    pub fn count_used_slots(&self) -> u32 {
        (self.holders.values().map(|holder| holder.in_flight_count)).sum()
    }

    /// The queued requests of `class` that have been [`Overdue::Delayed`].
    pub fn get_delayed_count(&self, class: Class) -> usize {
        self.backlogs[class as usize].delayed_count
    }

    /// Whether a request in the queue of `holder_id` has been [`Overdue::Delayed`].
    pub fn has_delayed(&self, holder_id: EndpointId, class: Class) -> bool {
        (self.holders.get(&holder_id))
            .is_some_and(|holder| holder.queues[class as usize].delayed_count > 0)
    }

    /// Whether any queued packet of an agent has been [`Overdue::Delayed`].
    pub fn has_delayed_packets(&self) -> bool {
        (self.backlogs[..Class::Syn as usize].iter()).any(|backlog| backlog.delayed_count > 0)
    }

    pub fn enqueue(&mut self, holder_id: EndpointId, class: Class, entry: Entry<T>) {
        let now = entry.arrived_at;
        self.backlogs[class as usize].queued_count += 1;
        let queue = &mut self.get_holder(holder_id).queues[class as usize];
        queue.entries.push_back(entry);
        if let Some(last_entry) = queue.entries.back() {
            // The ends of many queues are too many streams for the processor's own prefetching.
            let next_entry = std::ptr::from_ref(last_entry).wrapping_add(1);
            prefetch_address(next_entry.cast(), size_of::<Entry<T>>());
        }
        if queue.entries.len() == queue.delayed_count + 1 {
            self.schedule_holder(now, holder_id);
        }
    }

    /// The class that [`Self::take_run`] should serve next. The shortest of its rank
    /// goes first: behind routers, it has the replies to packets that have already waited elsewhere.
    pub fn get_sendable_class(&self) -> Option<Class> {
        self.iter_ready_classes()
            .filter(|&class| self.get_shared_free_slot_count(class) > 0)
            // Only queries have `max_query_count`, and SYNs must not take the time that it leaves.
            .filter(|&class| class != Class::Syn || !self.has_backlog())
            .min_by_key(|&class| (class >= Class::Syn, self.get_queued_count(class)))
    }

    /// Moves up to `max_count` requests of the holder that has waited longest in `class` to the empty `run`.
    /// The caller starts them before it takes the next run.
    pub fn take_run(
        &mut self,
        now: Instant,
        class: Class,
        max_count: u32,
        run: &mut Vec<Entry<T>>,
    ) {
        let max_count =
            (max_count.min(self.run_length.into())).min(self.get_shared_free_slot_count(class));
        let Some(Reverse((_, holder_id))) = self.backlogs[class as usize].ready_holders.pop()
        else {
            return;
        };
        let holder = self.get_holder(holder_id);
        holder.queues[class as usize].is_ready = false;
        let count = max_count.min(holder.get_free_slot_count(now, class));
        self.remove_oldest(holder_id, class, count as usize, |entry| run.push(entry));
        self.schedule_holder(now, holder_id);
    }

    /// Returns a request that has waited too long, unless none has. One for which `needs_notice` is false stands
    /// for its successors of that kind too, up to those that are due in [`SILENT_DELAY_ADVANCE`].
    pub fn poll_overdue(
        &mut self,
        now: Instant,
        needs_notice: impl Fn(&T) -> bool,
    ) -> Option<Overdue<'_, T>> {
        if now - self.last_activity_at >= LATE_INTERVAL {
            self.send_times.clear();
        }
        loop {
            let &Reverse((time, holder_id)) = self.timers.peek().filter(|item| item.0.0 <= now)?;
            let overloaded_until = self.overloaded_until;
            let holder = self.get_holder(holder_id);
            if holder.get_refusal_time(overloaded_until) <= now {
                let mut syn = None;
                self.overloaded_until = now + SYN_TIMEOUT;
                self.remove_oldest(holder_id, Class::Syn, 1, |entry| syn = Some(entry));
                return syn.map(Overdue::Refused);
            }
            let is_due = |&class: &Class| holder.get_notice_time(class) <= now;
            if let Some(class) = Class::ALL.into_iter().find(is_due) {
                let queue = &mut self.holders.get_mut(&holder_id)?.queues[class as usize];
                let first_index = queue.delayed_count;
                let last_time = now + SILENT_DELAY_ADVANCE - class.get_notice_delay();
                let count = (queue.entries.range(first_index..))
                    .take_while(|entry| {
                        entry.arrived_at <= last_time && !needs_notice(&entry.request)
                    })
                    .count()
                    .max(1);
                queue.delayed_count += count;
                self.backlogs[class as usize].delayed_count += count;
                let entry = &queue.entries[first_index];
                return Some(Overdue::Delayed(holder_id, class, entry));
            }
            if holder.timer_at == time {
                holder.timer_at = Instant::MAX;
            }
            self.timers.pop();
            self.schedule_holder(now, holder_id);
        }
    }

    /// When [`Self::poll_overdue`] is due.
    pub fn get_deadline(&self) -> Option<Instant> {
        let timeout_at =
            (self.is_shared_window_full()).then(|| self.last_activity_at + LATE_INTERVAL);
        (self
            .timers
            .peek()
            .map(|item| item.0.0)
            .into_iter()
            .chain(timeout_at))
        .min()
    }

    /// How long the newest delayed request of `class` will still wait for `holder_id`, if the
    /// worker starts `rate` requests a second.
    pub fn estimate_wait(&self, holder_id: EndpointId, class: Class, rate: f32) -> Duration {
        let own_wait = (self.holders.get(&holder_id)).map(|holder| holder.estimate_wait(class));
        let backlog = &self.backlogs[class as usize];
        let shared_count = backlog.delayed_count * usize::from(!backlog.ready_holders.is_empty());
        Duration::from_secs_f32(shared_count as f32 / rate).max(own_wait.unwrap_or_default())
    }

    /// Counts a request to an inside endpoint, until [`Self::release_slot`].
    pub fn acquire_slot(&mut self, now: Instant, holder_id: EndpointId) {
        self.get_holder(holder_id).in_flight_count += 1;
        self.send_times.push_back(now);
        self.last_activity_at = now;
    }

    pub fn release_slot(&mut self, now: Instant, holder_id: EndpointId) {
        self.get_holder(holder_id).in_flight_count -= 1;
        self.schedule_holder(now, holder_id);
    }

    /// Counts a SYN to an inside endpoint, until [`Self::release_syn_slot`].
    pub fn acquire_syn_slot(&mut self, now: Instant, holder_id: EndpointId) {
        self.get_holder(holder_id).in_flight_syn_count += 1;
        self.acquire_slot(now, holder_id);
    }

    /// Releases the slot of a SYN that was sent at `sent_at`, and returns when the next may follow.
    pub fn release_syn_slot(
        &mut self,
        now: Instant,
        holder_id: EndpointId,
        sent_at: Instant,
    ) -> Instant {
        let holder = self.get_holder(holder_id);
        holder.in_flight_syn_count -= 1;
        let next_syn_at = holder.pause_syns(now, now - sent_at);
        self.release_slot(now, holder_id);
        next_syn_at
    }

    /// Records the answer to a request that was first sent at `sent_at`. A sample that is too long is
    /// harmless, and discarding it after a retry would never measure a slow holder.
    pub fn record_answer(&mut self, now: Instant, holder_id: EndpointId, sent_at: Instant) {
        self.record_round_trip(now, holder_id, sent_at, AnswerKind::Reply);
    }

    /// Records the answers to `count` queries that were sent together, as one sample, and releases their slots.
    pub fn finish_queries(
        &mut self,
        now: Instant,
        holder_id: EndpointId,
        sent_at: Instant,
        count: u32,
    ) {
        self.record_answer(now, holder_id, sent_at);
        let peer_count = self.send_times.partition_point(|&time| time <= sent_at);
        (self.send_times).drain(..peer_count.min(count as usize - 1));
        let holder = self.get_holder(holder_id);
        holder.timing.last_answered_query_at = sent_at.max(holder.timing.last_answered_query_at);
        holder.in_flight_count -= count;
        self.schedule_holder(now, holder_id);
    }

    /// Like [`Self::record_answer`], but the shared window grows slowly: a connection's packets load the
    /// link for several more round trips, so a window that doubled would overshoot many times over.
    pub fn record_syn_answer(&mut self, now: Instant, holder_id: EndpointId, sent_at: Instant) {
        self.record_round_trip(now, holder_id, sent_at, AnswerKind::Accept);
    }

    /// Like [`Self::record_syn_answer`], for a SYN that was rejected.
    pub fn record_rejection(&mut self, now: Instant, holder_id: EndpointId, sent_at: Instant) {
        self.record_round_trip(now, holder_id, sent_at, AnswerKind::Reject);
    }

    fn record_round_trip(
        &mut self,
        now: Instant,
        holder_id: EndpointId,
        sent_at: Instant,
        kind: AnswerKind,
    ) {
        let max_timeliness = match kind {
            AnswerKind::Reply => f32::INFINITY,
            AnswerKind::Accept | AnswerKind::Reject => MAX_SYN_GROWTH_FACTOR,
        };
        let delay = self
            .get_timing(holder_id)
            .record_answer(now, now - sent_at, kind);
        self.recent_delays.retain(|(id, _)| *id != holder_id);
        self.recent_delays.truncate(RECENT_HOLDER_COUNT - 1);
        self.recent_delays.push_front((holder_id, delay));
        let shared_delay = self.get_shared_delay();
        let holder = self.get_holder(holder_id);
        holder.record_sample(now, sent_at, shared_delay, kind);
        let timeliness = holder
            .timing
            .get_timeliness(now - sent_at, kind)
            .min(max_timeliness);
        (self.shared_window).record_sample(now, sent_at, timeliness, self.send_times.len() as u32);
        if kind == AnswerKind::Reply
            && let Some(holder) = self.holders.get_mut(&holder_id)
        {
            holder.adopt_longer_route(now, now - sent_at, &mut self.shared_window);
        }
        let earlier_count = self.send_times.partition_point(|&time| time < sent_at);
        self.send_times.drain(..earlier_count);
        self.send_times.pop_front_if(|time| *time == sent_at);
        self.last_activity_at = now;
    }

    /// The queue delay of the gateway itself, or of its link.
    pub fn get_shared_delay(&self) -> Duration {
        (self.recent_delays.iter().map(|item| item.1).min()).unwrap_or_default()
    }

    /// A timeout shrinks only the holder's window, since a dead holder says nothing about the link.
    pub fn record_timeout(&mut self, now: Instant, holder_id: EndpointId, sent_at: Instant) {
        if self.send_times.front().is_none_or(|&time| time > sent_at) {
            (self.get_holder(holder_id)).record_sample(
                now,
                sent_at,
                Duration::ZERO,
                AnswerKind::Reject,
            );
        }
    }

    pub fn get_timing(&mut self, holder_id: EndpointId) -> &mut HolderTiming {
        &mut self.get_holder(holder_id).timing
    }

    /// Whether a packet of an agent waits only for the worker or its link.
    pub fn has_backlog(&self) -> bool {
        self.iter_ready_classes().any(|class| class < Class::Syn)
    }

    /// When the oldest request of `class` arrived, of those that wait only for the worker or its link.
    pub fn get_oldest_time(&self, class: Class) -> Option<Instant> {
        (self.backlogs[class as usize].ready_holders.peek()).map(|item| item.0.0)
    }

    /// Whether a SYN has just been refused for its wait.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until
    }

    pub fn is_holder_congested(&self, holder_id: EndpointId) -> bool {
        (self.holders.get(&holder_id)).is_some_and(Holder::is_congested)
    }

    pub fn is_congested(&self) -> bool {
        self.shared_window.is_late() && self.is_shared_window_full()
    }

    fn is_shared_window_full(&self) -> bool {
        self.get_shared_free_slot_count(Class::Syn) == 0
    }

    /// However small the window, one run of queries may be unanswered.
    fn get_shared_free_slot_count(&self, class: Class) -> u32 {
        let size = match class {
            Class::Idle => u32::MAX,
            Class::Syn => self.shared_window.get_size(),
            _ => (self.shared_window.get_size().min(self.max_query_count))
                .max(self.run_length.into()),
        };
        size.saturating_sub(self.send_times.len() as u32)
    }

    fn iter_ready_classes(&self) -> impl Iterator<Item = Class> {
        (Class::ALL.into_iter())
            .filter(|&class| !self.backlogs[class as usize].ready_holders.is_empty())
    }

    fn get_holder(&mut self, holder_id: EndpointId) -> &mut Holder<T> {
        if self.holders.len() > self.max_holder_count {
            self.holders.retain(|_, holder| !holder.is_idle());
        }
        (self.holders.entry(holder_id)).or_insert_with(|| Holder::new(self.run_length))
    }

    fn remove_oldest(
        &mut self,
        holder_id: EndpointId,
        class: Class,
        max_count: usize,
        handle: impl FnMut(Entry<T>),
    ) {
        let Some(holder) = self.holders.get_mut(&holder_id) else {
            return;
        };
        let (queue, backlog) = (
            &mut holder.queues[class as usize],
            &mut self.backlogs[class as usize],
        );
        let count = max_count.min(queue.entries.len());
        backlog.queued_count -= count;
        backlog.delayed_count -= count.min(queue.delayed_count);
        queue.delayed_count -= count.min(queue.delayed_count);
        queue.entries.drain(..count).for_each(handle);
        if queue.entries.is_empty() {
            queue.entries.shrink_to(self.run_length.into());
        }
    }

    /// Lists the queues of `holder_id` that can be served, and sets its timer.
    fn schedule_holder(&mut self, now: Instant, holder_id: EndpointId) {
        let Some(holder) = self.holders.get_mut(&holder_id) else {
            return;
        };
        for class in Class::ALL {
            let queue = &holder.queues[class as usize];
            if !queue.is_ready
                && let Some(entry) = queue.entries.front()
                && holder.get_free_slot_count(now, class) > 0
            {
                (self.backlogs[class as usize].ready_holders)
                    .push(Reverse((entry.arrived_at, holder_id)));
                holder.queues[class as usize].is_ready = true;
            }
        }
        let deadline = holder.get_deadline(now, self.overloaded_until);
        if deadline < holder.timer_at {
            holder.timer_at = deadline;
            self.timers.push(Reverse((deadline, holder_id)));
        }
    }
}

impl Class {
    pub const ALL: [Self; 5] = [
        Self::Idle,
        Self::Inward,
        Self::Outward,
        Self::Syn,
        Self::Lookup,
    ];

    /// The wait after which a request is [`Overdue::Delayed`]. A holder's notices share datagrams, so it gets them
    /// before its TCP retransmits.
    fn get_notice_delay(self) -> Duration {
        match self {
            Self::Idle | Self::Outward => QUEUED_NOTICE_DELAY / 2,
            _ => QUEUED_NOTICE_DELAY,
        }
    }
}

#[cfg(test)]
mod tests;
