//! Decides when a worker's queries and SYNs go to inside endpoints.
//!
//! Each request brings several more packets, so pacing requests paces all the work of a storm. The
//! excess waits here, where a duplicate costs nothing, and not in a link or a socket, where it
//! would delay established flows. `journal/query-window.md` has the measurements.

mod window;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{EndpointId, Instant};

use self::window::Window;

/// A miss or a SYN that has been queued this long draws `Queued`. A datagram to a device costs a third of a
/// recovery, so a shorter storm sends none: endpoints wait longer than this before a second resend.
pub(crate) const QUEUED_NOTICE_DELAY: Duration = Duration::from_millis(200);
/// An answer is late if it takes this much longer than its holder's shortest round trip.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// A holder's shortest round trip is that of the last one or two periods, so a longer route is adopted.
const BASELINE_PERIOD: Duration = Duration::from_secs(30);
/// However small its window, a holder may have this many queries unanswered.
const MIN_QUERY_WINDOW: u32 = 2;
/// A queue delay that this many holders have in common is the gateway's own.
const RECENT_HOLDER_COUNT: usize = 8;
/// The longest pause between two SYNs to one holder.
const MAX_SYN_GAP: Duration = Duration::from_secs(4);
/// After this long without any answer, the requests in the shared window count as lost.
const SHARED_WINDOW_TIMEOUT: Duration = Duration::from_millis(100);
/// About 10 ms of work, which a cache hit may wait.
const MAX_REQUESTS_PER_TURN: u16 = 1024;
/// A holder's requests leave the queue in runs of one initial window, which fills their datagrams.
const HOLDER_WINDOWS_PER_SHARED_WINDOW: u16 = 16;
/// Beyond this many holders, idle ones are forgotten, since they may have left the directory.
const MAX_HOLDER_COUNT: usize = 1 << 17;

/// The priority of a request. Queries, which serve established flows, go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    /// A query for the direction with fewer waiting misses. Behind routers that is the answer to a segment
    /// that has already waited in another gateway's queue, and whose sender would otherwise resend.
    ReplyQuery,
    Query,
    Syn,
}

/// What a worker has measured of one holder.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct HolderTiming {
    /// Of the current and the previous [`BASELINE_PERIOD`].
    min_round_trips: [Duration; 2],
    period_end: Instant,
    pub smoothed_round_trip: Duration,
    pub last_answer_at: Instant,
    /// When the newest request that has an answer was sent.
    last_answered_send_at: Instant,
    last_blind_retry_at: Instant,
    /// When [`Scheduler::cancel_queries`] last emptied its queue.
    pub cancelled_at: Option<Instant>,
}

impl HolderTiming {
    fn record_round_trip(&mut self, now: Instant, round_trip: Duration) {
        if self.period_end == Instant::ZERO {
            (self.min_round_trips[0], self.smoothed_round_trip) = (round_trip, round_trip);
        }
        if now >= self.period_end {
            self.min_round_trips = [round_trip, self.min_round_trips[0]];
            self.period_end = now + BASELINE_PERIOD;
        }
        self.min_round_trips[0] = self.min_round_trips[0].min(round_trip);
        self.smoothed_round_trip = (self.smoothed_round_trip * 7 + round_trip) / 8;
        self.last_answer_at = now;
        self.last_answered_send_at = self.last_answered_send_at.max(now - round_trip);
    }

    /// The longest timely round trip, divided by `delay`.
    fn get_timeliness(&self, delay: Duration) -> f32 {
        (self.get_baseline() + TARGET_QUEUE_DELAY).div_duration_f32(delay)
    }

    fn get_baseline(&self) -> Duration {
        self.min_round_trips[0].min(self.min_round_trips[1])
    }
}

struct Holder<T> {
    /// For each class, the requests with their times of arrival.
    queues: [VecDeque<(Instant, T)>; 3],
    /// For each class, whether the holder is in [`Scheduler::ready_queues`].
    is_listed: [bool; 3],
    window: Window,
    timing: HolderTiming,
}

impl<T> Holder<T> {
    fn has_capacity(&self, class: Class) -> bool {
        !self.window.is_full()
            || class != Class::Syn && self.window.in_flight_count < MIN_QUERY_WINDOW
    }
}

/// A queue for each holder, served oldest first within that holder's window and a shared one.
///
/// The shared window shrinks if all answers are late, which means that the gateway or its link is the
/// bottleneck. A holder's window shrinks if all of its own are. `T` names a request, and may have
/// become stale when [`Self::poll_request`] returns it.
pub(crate) struct Scheduler<T> {
    holders: HashMap<EndpointId, Holder<T>>,
    /// The queues that are not empty and whose holder's window had room, by their oldest request.
    ready_queues: [BinaryHeap<Reverse<(Instant, EndpointId)>>; 3],
    /// The order in which classes are served. The two kinds of query swap after each run.
    class_order: [Class; 3],
    shared_window: Window,
    /// When each request in the shared window was sent. An answer removes all earlier requests too: they
    /// have left the gateway's queues, so a dead or slow holder occupies only its own window.
    send_times: VecDeque<Instant>,
    /// The queue delays of the [`RECENT_HOLDER_COUNT`] holders that answered last.
    recent_delays: VecDeque<(EndpointId, Duration)>,
    /// The latest request or answer.
    last_activity_at: Instant,
    /// The slots that stay occupied after their answer, in windows below one request.
    delayed_releases: BinaryHeap<Reverse<(Instant, EndpointId)>>,
    initial_holder_window: u16,
    queued_count: usize,
    /// The requests of this turn, and those taken from the first of `ready_queues`.
    turn_request_count: u16,
    run_length: u16,
}

impl<T> Scheduler<T> {
    pub fn new(initial_window: u16) -> Self {
        Self {
            holders: HashMap::new(),
            ready_queues: Default::default(),
            class_order: [Class::ReplyQuery, Class::Query, Class::Syn],
            shared_window: Window::new(initial_window),
            initial_holder_window: initial_window.div_ceil(HOLDER_WINDOWS_PER_SHARED_WINDOW),
            send_times: VecDeque::new(),
            last_activity_at: Instant::ZERO,
            delayed_releases: BinaryHeap::new(),

            recent_delays: VecDeque::new(),
            queued_count: 0,
            turn_request_count: 0,
            run_length: 0,
        }
    }

    /// Whether a new request may go to `holder_id` at once, without overtaking a queued one.
    pub fn can_send(&self, holder_id: EndpointId, class: Class) -> bool {
        self.has_capacity(class)
            && self.get_ready_class().is_none_or(|ready| ready > class)
            && self.holders.get(&holder_id).is_none_or(|holder| {
                holder.has_capacity(class)
                    && (holder.queues[..=class as usize].iter()).all(VecDeque::is_empty)
            })
    }

    pub fn enqueue(&mut self, now: Instant, holder_id: EndpointId, class: Class, request: T) {
        self.get_holder(holder_id).queues[class as usize].push_back((now, request));
        self.queued_count += 1;
        self.list_ready_queues(holder_id);
    }

    /// The class of the request that [`Self::poll_request`] would consider next.
    pub fn get_sendable_class(&self) -> Option<Class> {
        self.get_ready_class()
            .filter(|&class| self.has_capacity(class))
    }

    /// Takes the next request of at most `max_class` that the windows and the turn allow.
    pub fn poll_request(&mut self, max_class: Class) -> Option<T> {
        loop {
            let class = self
                .get_sendable_class()
                .filter(|&class| class <= max_class)?;
            let &Reverse((_, holder_id)) = self.ready_queues[class as usize].peek()?;
            let holder = self.holders.get_mut(&holder_id)?;
            let can_continue =
                self.run_length < self.initial_holder_window && holder.has_capacity(class);
            let queue = &mut holder.queues[class as usize];
            if let Some((_, request)) = queue.pop_front_if(|_| can_continue) {
                self.run_length += 1;
                self.queued_count -= 1;
                return Some(request);
            }
            if queue.is_empty() {
                queue.shrink_to(self.initial_holder_window.into());
            }
            holder.is_listed[class as usize] = false;
            self.run_length = 0;
            self.ready_queues[class as usize].pop();
            self.class_order.swap(0, 1);
            self.list_ready_queues(holder_id);
        }
    }

    /// Counts a request that is sent now. One to an inside endpoint occupies its holder's window until
    /// [`Self::release_slot`]. An outside one may answer through another gateway, and takes no slot.
    pub fn acquire_slot(&mut self, now: Instant, holder_id: EndpointId) {
        self.turn_request_count = self.turn_request_count.saturating_add(1);
        if holder_id.is_inside() {
            self.get_holder(holder_id).window.in_flight_count += 1;
            self.shared_window.in_flight_count += 1;
            self.send_times.push_back(now);
            self.last_activity_at = now;
        }
    }

    pub fn release_slot(&mut self, holder_id: EndpointId) {
        self.get_holder(holder_id).window.in_flight_count -= 1;
        self.list_ready_queues(holder_id);
    }

    /// Releases the slot of a SYN that was sent at `sent_at`, and returns when the next may follow. The
    /// smallest whole windows of all workers together can exceed a small backend's capacity.
    pub fn release_syn_slot(
        &mut self,
        now: Instant,
        holder_id: EndpointId,
        sent_at: Instant,
    ) -> Instant {
        let pause = self
            .get_holder(holder_id)
            .window
            .get_pause(now, now - sent_at);
        if pause.is_zero() {
            self.release_slot(holder_id);
            return now;
        }
        let release_at = now + pause.min(MAX_SYN_GAP);
        self.delayed_releases.push(Reverse((release_at, holder_id)));
        release_at
    }

    /// When [`Self::handle_timeout`] is due.
    pub fn get_deadline(&self) -> Option<Instant> {
        let release_at = self.delayed_releases.peek().map(|&Reverse((time, _))| time);
        let timeout_at =
            (self.shared_window.is_full()).then(|| self.last_activity_at + SHARED_WINDOW_TIMEOUT);
        release_at.into_iter().chain(timeout_at).min()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some(&Reverse((time, holder_id))) = self.delayed_releases.peek()
            && time <= now
        {
            self.delayed_releases.pop();
            self.release_slot(holder_id);
        }
        if now - self.last_activity_at >= SHARED_WINDOW_TIMEOUT {
            self.send_times.clear();
            self.shared_window.in_flight_count = 0;
        }
    }

    /// `sent_at` is the first transmission, even after a retry: a sample that is too long is
    /// harmless, and discarding it would never measure a holder that is slower than the timeout.
    pub fn record_answer(&mut self, now: Instant, holder_id: EndpointId, sent_at: Instant) {
        let Some(Holder { timing, window, .. }) = self.holders.get_mut(&holder_id) else {
            return;
        };
        timing.record_round_trip(now, now - sent_at);
        let timeliness = timing.get_timeliness(now - sent_at);
        self.recent_delays.retain(|(id, _)| *id != holder_id);
        self.recent_delays.truncate(RECENT_HOLDER_COUNT - 1);
        (self.recent_delays).push_front((holder_id, now - sent_at - timing.get_baseline()));
        let shared_delay =
            (self.recent_delays.iter()).fold(Duration::MAX, |min, (_, delay)| min.min(*delay));
        window.record_sample(
            now,
            sent_at,
            timing.get_timeliness(now - sent_at - shared_delay),
        );
        self.shared_window.record_sample(now, sent_at, timeliness);
        while self
            .send_times
            .pop_front_if(|time| *time < sent_at)
            .is_some()
        {}
        self.send_times.pop_front_if(|time| *time == sent_at);
        self.shared_window.in_flight_count = self.send_times.len() as u32;
        self.last_activity_at = now;
    }

    /// A timeout shrinks only the holder's window, since a dead holder says nothing about the link.
    pub fn record_timeout(&mut self, now: Instant, holder_id: EndpointId, sent_at: Instant) {
        if self.send_times.front().is_some_and(|&time| time <= sent_at) {
            return;
        }
        let Holder { timing, window, .. } = self.get_holder(holder_id);
        window.record_sample(now, sent_at, timing.get_timeliness(now - sent_at));
    }

    /// Whether to repeat a query that was first sent at `sent_at`. It is lost if a later one has been
    /// answered. Otherwise it may wait in a queue, so the holder gets one retry in each `interval`.
    pub fn try_retry(
        &mut self,
        now: Instant,
        holder_id: EndpointId,
        sent_at: Instant,
        interval: Duration,
    ) -> bool {
        let timing = &mut self.get_holder(holder_id).timing;
        let is_blind_retry_due = now - timing.last_blind_retry_at >= interval;
        if is_blind_retry_due {
            timing.last_blind_retry_at = now;
        }
        is_blind_retry_due || timing.last_answered_send_at > sent_at
    }

    /// Removes and returns the queued queries of `holder_id`.
    pub fn cancel_queries(
        &mut self,
        now: Instant,
        holder_id: EndpointId,
    ) -> impl Iterator<Item = T> + use<T> {
        let holder = self.get_holder(holder_id);
        holder.timing.cancelled_at = Some(now);
        let mut queue = std::mem::take(&mut holder.queues[Class::Query as usize]);
        queue.append(&mut holder.queues[Class::ReplyQuery as usize]);
        self.queued_count -= queue.len();
        queue.into_iter().map(|(_, request)| request)
    }

    pub fn get_timing(&self, holder_id: EndpointId) -> HolderTiming {
        (self.holders.get(&holder_id)).map_or_else(HolderTiming::default, |holder| holder.timing)
    }

    /// How long the last queued query of `holder_id` will wait, by Little's law.
    pub fn estimate_wait(&self, holder_id: EndpointId) -> Duration {
        self.holders
            .get(&holder_id)
            .map_or(Duration::ZERO, |holder| {
                let own_count = holder.queues[Class::Query as usize].len();
                let round_trip_count = (holder.window.count_round_trips(own_count))
                    .max(self.shared_window.count_round_trips(self.queued_count));
                holder.timing.smoothed_round_trip.mul_f32(round_trip_count)
            })
    }

    /// Ends a turn. Returns its request count if queries are left that wait only for the gateway.
    pub fn finish_turn(&mut self) -> Option<u16> {
        let request_count = std::mem::take(&mut self.turn_request_count);
        (self
            .get_ready_class()
            .is_some_and(|class| class != Class::Syn))
        .then_some(request_count)
    }

    pub fn is_holder_congested(&self, holder_id: EndpointId) -> bool {
        self.holders
            .get(&holder_id)
            .is_some_and(|holder| holder.window.is_late() && holder.window.is_full())
    }

    pub fn is_congested(&self) -> bool {
        self.shared_window.is_late() && self.shared_window.is_full()
    }

    fn has_capacity(&self, class: Class) -> bool {
        self.turn_request_count < MAX_REQUESTS_PER_TURN
            && (!self.shared_window.is_full()
                || class != Class::Syn
                    && self.shared_window.in_flight_count
                        < MIN_QUERY_WINDOW.max(self.initial_holder_window.into()))
    }

    fn get_ready_class(&self) -> Option<Class> {
        (self.class_order.into_iter()).find(|&class| !self.ready_queues[class as usize].is_empty())
    }

    fn get_holder(&mut self, holder_id: EndpointId) -> &mut Holder<T> {
        if self.holders.len() > MAX_HOLDER_COUNT {
            self.holders.retain(|_, holder| {
                holder.window.in_flight_count > 0 || holder.is_listed.contains(&true)
            });
        }
        self.holders.entry(holder_id).or_insert_with(|| Holder {
            queues: Default::default(),
            is_listed: [false; 3],
            window: Window::new(self.initial_holder_window),
            timing: HolderTiming::default(),
        })
    }

    fn list_ready_queues(&mut self, holder_id: EndpointId) {
        let Some(holder) = self.holders.get_mut(&holder_id) else {
            return;
        };
        for class in self.class_order {
            if !holder.is_listed[class as usize]
                && holder.has_capacity(class)
                && let Some(&(arrived_at, _)) = holder.queues[class as usize].front()
            {
                holder.is_listed[class as usize] = true;
                self.ready_queues[class as usize].push(Reverse((arrived_at, holder_id)));
            }
        }
    }
}

#[cfg(test)]
mod tests;
