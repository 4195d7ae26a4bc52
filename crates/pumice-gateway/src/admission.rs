//! How much new work a worker starts: recoveries, exchanges of idle flows and connections.

use std::ops::Range;
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{EndpointId, Instant, SessionId};

use crate::input_backlog::InputBacklog;
use crate::offload::SynRefuser;
use crate::scheduler::{Class, QUEUED_NOTICE_DELAY, SYN_TIMEOUT};

/// A short connection brings about eight frames. So if a worker with unread input admits only one
/// for this many frames, its sockets drain, while a bulk transfer sheds nothing.
const FRAMES_PER_CONNECTION: i32 = 16;
/// While waits draw `Queued`, a turn starts this many inward misses in place of one other request, since each
/// costs less than a notice. In a shorter storm the longer turns would only delay hits.
const INWARD_MISSES_PER_REQUEST: u32 = 4;
/// Each `shedding_syn_count` refusals prolong the shedding by this much. By default it thus ends below 1,000 a second.
const SHEDDING_EXTENSION: Duration = Duration::from_millis(8192);
/// The shedding ends at most this long after the overload.
const MAX_SHEDDING_TIME: Duration = Duration::from_secs(1);

/// Finishes the work that has begun before it starts more, and tracks the SYNs that hold a slot.
pub(crate) struct AdmissionController {
    pub input: InputBacklog,
    pub refuser: Option<Box<dyn SynRefuser>>,
    /// What the current turn has started, in inward misses.
    turn_cost: u32,
    max_request_count: u32,
    /// `None` while the latest turn has left no input unread. Only SYN-ACKs make it negative.
    frame_credit: Option<i32>,
    /// Whether the latest turn has left packets that have waited long enough for `Queued`.
    has_delayed_packets: bool,
    /// Whether the latest turn has left SYNs that wait only for the worker or its link.
    has_syn_backlog: bool,
    shedding_syn_count: u32,
    /// Until then, a SYN that cannot start at once is refused.
    shedding_until: Instant,
    /// From the first of the recently dropped SYN-ACKs until a second after the last.
    accept_drop_span: Range<Instant>,
    /// When each SYN that holds a slot was sent, and to whom.
    sent_syns: HashMap<SessionId, (Instant, EndpointId)>,
    /// No SYN in `sent_syns` is older.
    oldest_sent_at: Instant,
}

impl AdmissionController {
    /// A turn starts at most `max_request_count` requests. The next turns can read all of their replies.
    /// The shedding starts once `shedding_syn_count` SYNs are queued, and the oldest has drawn `Queued`.
    pub fn new(max_request_count: u16, shedding_syn_count: u32) -> Self {
        Self {
            input: InputBacklog::new(max_request_count.div_ceil(4).into()),
            refuser: None,
            turn_cost: 0,
            max_request_count: max_request_count.max(1).into(),
            frame_credit: None,
            has_delayed_packets: false,
            has_syn_backlog: false,
            shedding_syn_count: shedding_syn_count.max(1),
            shedding_until: Instant::ZERO,
            accept_drop_span: Instant::ZERO..Instant::ZERO,
            sent_syns: HashMap::new(),
            oldest_sent_at: Instant::ZERO,
        }
    }

    /// Records whether a turn has left input in a socket.
    pub fn set_unread_input(&mut self, has_input: bool) {
        let max_credit = self.max_request_count.div_ceil(4) as i32 * FRAMES_PER_CONNECTION;
        self.frame_credit = has_input.then(|| {
            self.frame_credit
                .map_or(max_credit, |credit| credit.min(max_credit))
        });
    }

    pub fn has_unread_input(&self) -> bool {
        self.frame_credit.is_some()
    }

    pub fn finish_turn(&mut self, has_delayed_packets: bool) {
        (self.turn_cost, self.has_delayed_packets) = (0, has_delayed_packets);
        self.input.finish_turn();
    }

    /// Records the `syn_count` SYNs that a turn has left queued. `oldest_at` is `None` if they all
    /// wait for their acceptors.
    pub fn record_syn_backlog(
        &mut self,
        now: Instant,
        syn_count: usize,
        oldest_at: Option<Instant>,
    ) {
        self.has_syn_backlog = oldest_at.is_some();
        if syn_count >= self.shedding_syn_count as usize
            && now - oldest_at.unwrap_or(now) >= QUEUED_NOTICE_DELAY
        {
            self.shedding_until = now + MAX_SHEDDING_TIME;
        }
    }

    pub fn is_shedding(&self, now: Instant) -> bool {
        now < self.shedding_until
    }

    /// Returns whether a new SYN must be refused before it is placed. In a lasting overload, queueing it
    /// would cost several times as much, and dropping it would draw resends and probes.
    pub fn try_shed_syn(&mut self, now: Instant) -> bool {
        let should_shed = self.get_syn_limit(now) == Some(0);
        if should_shed {
            self.extend_shedding(now);
        }
        should_shed
    }

    /// While the worker sheds, how many more SYNs it can start in this turn.
    pub fn get_syn_limit(&self, now: Instant) -> Option<u32> {
        (self.is_shedding(now))
            .then(|| self.get_allowance(Class::Syn) * u32::from(!self.has_syn_backlog))
    }

    /// Counts a SYN that `refuser` has refused, as if the worker had read and shed it.
    pub fn record_reported_refusal(&mut self, now: Instant) {
        self.record_frames(1);
        self.extend_shedding(now);
    }

    fn extend_shedding(&mut self, now: Instant) {
        let extension = SHEDDING_EXTENSION / self.shedding_syn_count;
        self.shedding_until = (self.shedding_until + extension).min(now + MAX_SHEDDING_TIME);
    }

    #[inline]
    pub fn record_frame(&mut self) {
        self.input.record_frame();
        self.record_frames(1);
    }

    #[inline]
    fn record_frames(&mut self, count: i32) {
        self.frame_credit = self.frame_credit.map(|credit| credit.saturating_add(count));
    }

    /// A SYN counts for more, so that a flood of them makes the worker queue only about one for each that
    /// it admits. While shedding it does not, since an unread SYN returns until it is answered: the
    /// worker then admits about one in nine until it has read them all.
    pub fn record_syn(&mut self, now: Instant) {
        self.record_frames(FRAMES_PER_CONNECTION / 4 * i32::from(!self.is_shedding(now)));
    }

    /// How many requests of `class` the worker has the time for.
    pub fn get_allowance(&self, class: Class) -> u32 {
        let max_cost = self.max_request_count * INWARD_MISSES_PER_REQUEST;
        let count = (max_cost.saturating_sub(self.turn_cost)).div_ceil(self.get_cost(class));
        count.min(match class {
            Class::Syn => (self.frame_credit).map_or(u32::MAX, |credit| {
                (credit.max(0) / FRAMES_PER_CONNECTION) as u32
            }),
            _ => self.input.get_allowance(),
        })
    }

    fn get_cost(&self, class: Class) -> u32 {
        match class {
            Class::Inward if self.has_delayed_packets => 1,
            _ => INWARD_MISSES_PER_REQUEST,
        }
    }

    pub fn charge_request(&mut self, class: Class) {
        self.turn_cost += self.get_cost(class);
        match class {
            Class::Syn => self.record_frames(-FRAMES_PER_CONNECTION),
            _ => self.input.charge_exchange(),
        }
    }

    /// Returns whether the worker has the time for a connection that another gateway has admitted. Those
    /// may overdraw the credit by four turns' requests, so new SYNs stop before begun work is dropped.
    pub fn try_charge_accept(&mut self) -> bool {
        let min_credit = -4 * self.max_request_count as i32 * FRAMES_PER_CONNECTION;
        let has_credit = self.frame_credit.is_none_or(|credit| credit > min_credit);
        self.record_frames(-FRAMES_PER_CONNECTION * i32::from(has_credit));
        has_credit
    }

    /// Returns whether SYN-ACKs have been dropped for so long that their openers should be refused,
    /// which ends their resends.
    pub fn record_dropped_accept(&mut self, now: Instant) -> bool {
        let span = &mut self.accept_drop_span;
        *span = if span.contains(&now) { span.start } else { now }..now + SYN_TIMEOUT / 4;
        now - span.start >= SYN_TIMEOUT
    }

    /// Returns whether the SYN of `session_id` had no slot.
    pub fn insert_sent(
        &mut self,
        now: Instant,
        session_id: SessionId,
        acceptor_id: EndpointId,
    ) -> bool {
        if self.sent_syns.is_empty() {
            self.oldest_sent_at = now;
        }
        self.sent_syns
            .try_insert(session_id, (now, acceptor_id))
            .is_ok()
    }

    /// Returns when the SYN was sent, and to whom.
    #[inline]
    pub fn remove_sent(&mut self, session_id: SessionId) -> Option<(Instant, EndpointId)> {
        self.sent_syns.remove(&session_id)
    }

    /// Takes the SYNs that have had no answer in time, like [`Self::remove_sent`], oldest first. It
    /// takes those that are nearly due too, so that it scans seldom.
    pub fn take_unanswered(&mut self, now: Instant) -> Vec<(Instant, EndpointId)> {
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return Vec::new();
        }
        let is_due =
            |_: &_, (sent_at, _): &mut (Instant, _)| now - *sent_at > SYN_TIMEOUT * 15 / 32;
        let mut syns = Vec::from_iter(self.sent_syns.extract_if(is_due).map(|(_, syn)| syn));
        syns.sort_unstable();
        self.oldest_sent_at = self
            .sent_syns
            .values()
            .map(|syn| syn.0)
            .fold(now, Instant::min);
        syns
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.sent_syns.is_empty()).then(|| self.oldest_sent_at + SYN_TIMEOUT / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_instant(millis: u64) -> Instant {
        Instant::from_micros(millis * 1000)
    }

    #[test]
    fn only_an_unanswered_syn_times_out() {
        let mut admission = AdmissionController::new(256, 8192);
        for (id, millis) in [(1, 1), (2, 500)] {
            admission.insert_sent(get_instant(millis), SessionId(id.into()), EndpointId(id));
        }
        admission.remove_sent(SessionId(1));
        assert_eq!(admission.take_unanswered(get_instant(2001)), []);
        assert_eq!(admission.take_unanswered(get_instant(2499)), []);
        let expected = (get_instant(500), EndpointId(2));
        assert_eq!(admission.take_unanswered(get_instant(2500)), [expected]);
        assert_eq!(admission.get_deadline(), None);
    }

    #[test]
    fn only_a_long_and_old_queue_starts_the_shedding() {
        let now = get_instant(200);
        for (syn_count, oldest_millis, expected) in [
            (8192, Some(0), true),
            (8191, Some(0), false),
            (60_000, Some(1), false),
            (60_000, None, false),
        ] {
            let mut admission = AdmissionController::new(256, 8192);
            admission.record_syn_backlog(now, syn_count, oldest_millis.map(get_instant));
            assert_eq!(admission.try_shed_syn(now), expected, "{syn_count}");
        }
    }

    #[test]
    fn shedding_refuses_only_the_excess_and_ends_when_that_is_rare() {
        let mut admission = AdmissionController::new(1, 8192);
        admission.record_syn_backlog(get_instant(200), 8192, Some(Instant::ZERO));
        admission.record_syn_backlog(get_instant(200), 0, None);
        assert!(!admission.try_shed_syn(get_instant(200)));
        admission.charge_request(Class::Syn);
        assert!((200..5000).all(|millis| admission.try_shed_syn(get_instant(millis))));
        let rare_times = (5000..9000).step_by(100).map(get_instant);
        assert_eq!(
            rare_times
                .filter(|&now| admission.try_shed_syn(now))
                .count(),
            11
        );
    }

    #[test]
    fn saturated_worker_admits_one_connection_for_sixteen_frames() {
        let mut admission = AdmissionController::new(256, 8192);
        let mut admitted_count = 0;
        for _ in 0..1600 {
            admission.set_unread_input(true);
            while admission.get_allowance(Class::Syn) > 0 {
                admission.charge_request(Class::Syn);
                admitted_count += 1;
            }
            admission.record_frames(1);
            admission.finish_turn(false);
        }
        assert_eq!(admitted_count, 64 + 99);
        assert_eq!(admission.get_allowance(Class::Outward), 256);
        assert_eq!(admission.get_allowance(Class::Inward), 256);
        admission.finish_turn(true);
        assert_eq!(admission.get_allowance(Class::Inward), 1024);
        admission.set_unread_input(false);
        assert!((0..10_000).all(|_| admission.try_charge_accept()));
    }

    #[test]
    fn shedding_worker_with_unread_syns_admits_one_in_nine() {
        let (mut admission, now) = (AdmissionController::new(256, 8192), get_instant(200));
        admission.record_syn_backlog(now, 8192, Some(Instant::ZERO));
        admission.record_syn_backlog(now, 0, None);
        admission.set_unread_input(true);
        admission.record_frames(-64 * FRAMES_PER_CONNECTION);
        let mut admitted_count = 0;
        for _ in 0..916 {
            admission.record_frames(1);
            if !admission.try_shed_syn(now) {
                admission.record_syn(now);
                admission.charge_request(Class::Syn);
                // The other frames of a short connection.
                admission.record_frames(7);
                admitted_count += 1;
            }
        }
        assert_eq!(admitted_count, 101);
    }

    #[test]
    fn accepts_stop_the_admission_of_syns_before_they_are_dropped() {
        let mut admission = AdmissionController::new(256, 8192);
        admission.set_unread_input(true);
        assert!((0..64).all(|_| admission.try_charge_accept()));
        assert_eq!(admission.get_allowance(Class::Syn), 0);
        let accepted_count = (0..2000).filter(|_| admission.try_charge_accept()).count();
        assert_eq!(accepted_count, 1024);
    }
}
