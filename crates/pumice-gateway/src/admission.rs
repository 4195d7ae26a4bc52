//! The SYNs that wait for the [`Scheduler`](crate::scheduler::Scheduler) or for their acceptor.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{EndpointId, Instant, SessionId};

use crate::scheduler::{Class, QUEUED_NOTICE_DELAY};

/// How long a SYN waits in the queue before it is refused.
const SYN_TIMEOUT: Duration = Duration::from_secs(4);
/// Within [`OVERLOAD_MEMORY`] of a refusal, the overload is no passing storm, and a longer wait than this
/// would only delay the next refusal.
const OVERLOADED_SYN_TIMEOUT: Duration = Duration::from_millis(100);
const OVERLOAD_MEMORY: Duration = Duration::from_secs(1);
/// How long an unanswered SYN keeps its slot.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// About 25 MB, and a second of a worker's highest rate. Further SYNs are refused.
const MAX_QUEUED_COUNT: usize = 1 << 16;
/// A short connection brings about eight frames. So if a worker with unread input admits only one
/// for this many frames, its sockets drain, while a bulk transfer sheds nothing.
const FRAMES_PER_CONNECTION: u32 = 16;
/// The credit of a worker that has emptied its sockets: 64 connections.
const MAX_FRAME_CREDIT: u32 = 64 * FRAMES_PER_CONNECTION;

/// Values by session id, which expire in the order of their insertion.
struct ExpiringMap<V> {
    values: HashMap<SessionId, (Instant, V)>,
    /// An item is stale unless `values` has its time.
    order: VecDeque<(Instant, SessionId)>,
}

impl<V> ExpiringMap<V> {
    fn new() -> Self {
        Self {
            values: HashMap::new(),
            order: VecDeque::new(),
        }
    }

    fn insert(&mut self, now: Instant, session_id: SessionId, value: V) {
        self.values.insert(session_id, (now, value));
        self.order.push_back((now, session_id));
    }

    fn remove(&mut self, session_id: SessionId) -> Option<(Instant, V)> {
        let value = self.values.remove(&session_id)?;
        let is_stale = |item: &mut (Instant, SessionId)| {
            (self.values.get(&item.1)).is_none_or(|(inserted_at, _)| *inserted_at != item.0)
        };
        while self.order.pop_front_if(is_stale).is_some() {}
        Some(value)
    }

    fn get_oldest_time(&self) -> Option<Instant> {
        Some(self.order.front()?.0)
    }

    fn remove_oldest(&mut self) -> Option<(Instant, V)> {
        self.remove(self.order.front()?.1)
    }
}

/// Bounds the wait of new connections, and their share of a saturated worker. `T` is a queued SYN.
pub(crate) struct AdmissionController<T> {
    queued_syns: ExpiringMap<Box<T>>,
    /// The queued SYNs whose openers have not been sent `Queued`, with the time for that.
    notice_queue: VecDeque<(Instant, SessionId)>,
    overloaded_until: Instant,
    /// From the first of the recently dropped SYN-ACKs until [`OVERLOAD_MEMORY`] after the last.
    accept_drop_span: Range<Instant>,
    /// The acceptors of the SYNs that hold a slot.
    sent_syns: ExpiringMap<EndpointId>,
    /// `None` while the latest turn has left no input unread.
    frame_credit: Option<u32>,
}

impl<T> Default for AdmissionController<T> {
    fn default() -> Self {
        Self {
            queued_syns: ExpiringMap::new(),
            notice_queue: VecDeque::new(),
            overloaded_until: Instant::ZERO,
            accept_drop_span: Instant::ZERO..Instant::ZERO,
            sent_syns: ExpiringMap::new(),
            frame_credit: None,
        }
    }
}

impl<T> AdmissionController<T> {
    /// Records whether a turn has left input in a socket.
    pub fn record_turn(&mut self, has_input: bool) {
        self.frame_credit = has_input.then(|| {
            (self.frame_credit).map_or(MAX_FRAME_CREDIT, |credit| credit.min(MAX_FRAME_CREDIT))
        });
    }

    #[inline]
    pub fn record_frame(&mut self) {
        self.frame_credit = self.frame_credit.map(|credit| credit.saturating_add(1));
    }

    /// Whether the worker has the time for another connection.
    pub fn has_credit(&self) -> bool {
        (self.frame_credit).is_none_or(|credit| credit >= FRAMES_PER_CONNECTION)
    }

    /// The lowest priority that the worker has the time for.
    pub fn get_max_class(&self) -> Class {
        if self.has_credit() {
            Class::Syn
        } else {
            Class::Query
        }
    }

    pub fn charge_connection(&mut self) {
        let charge = |credit: u32| credit.saturating_sub(FRAMES_PER_CONNECTION);
        self.frame_credit = self.frame_credit.map(charge);
    }

    /// Whether a SYN has just been refused for its wait.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until
    }

    /// Returns whether SYN-ACKs have been dropped for so long that their openers should be refused,
    /// which ends their resends.
    pub fn record_dropped_accept(&mut self, now: Instant) -> bool {
        let span = &mut self.accept_drop_span;
        *span = if span.contains(&now) { span.start } else { now }..now + OVERLOAD_MEMORY;
        now - span.start >= SYN_TIMEOUT
    }

    pub fn is_full(&self) -> bool {
        self.queued_syns.values.len() >= MAX_QUEUED_COUNT
    }

    pub fn is_queued(&self, session_id: SessionId) -> bool {
        self.queued_syns.values.contains_key(&session_id)
    }

    pub fn is_sent(&self, session_id: SessionId) -> bool {
        self.sent_syns.values.contains_key(&session_id)
    }

    pub fn insert_queued(&mut self, now: Instant, session_id: SessionId, syn: T) {
        self.notice_queue
            .push_back((now + QUEUED_NOTICE_DELAY, session_id));
        self.queued_syns.insert(now, session_id, Box::new(syn));
    }

    pub fn remove_queued(&mut self, session_id: SessionId) -> Option<T> {
        Some(*self.queued_syns.remove(session_id)?.1)
    }

    pub fn insert_sent(&mut self, now: Instant, session_id: SessionId, acceptor_id: EndpointId) {
        self.sent_syns.insert(now, session_id, acceptor_id);
    }

    /// Returns when the SYN was sent, and to whom.
    #[inline]
    pub fn remove_sent(&mut self, session_id: SessionId) -> Option<(Instant, EndpointId)> {
        self.sent_syns.remove(session_id)
    }

    /// Returns a SYN that has been queued for [`QUEUED_NOTICE_DELAY`], and the longest that it may still wait.
    pub fn poll_delayed(&mut self, now: Instant) -> Option<(&T, Duration)> {
        loop {
            let (_, session_id) = self.notice_queue.pop_front_if(|(time, _)| *time <= now)?;
            if let Some((_, syn)) = self.queued_syns.values.get(&session_id) {
                return Some((syn, SYN_TIMEOUT));
            }
        }
    }

    /// Takes a queued SYN that must be refused.
    pub fn poll_refused(&mut self, now: Instant) -> Option<T> {
        self.get_refusal_deadline()
            .filter(|&deadline| deadline <= now)?;
        self.overloaded_until = now + OVERLOAD_MEMORY;
        Some(*self.queued_syns.remove_oldest()?.1)
    }

    /// Takes a sent SYN that has had no answer in time, like [`Self::remove_sent`].
    pub fn poll_unanswered(&mut self, now: Instant) -> Option<(Instant, EndpointId)> {
        self.get_answer_deadline()
            .filter(|&deadline| deadline <= now)?;
        self.sent_syns.remove_oldest()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (self.get_refusal_deadline().into_iter())
            .chain(self.get_answer_deadline())
            .chain(self.notice_queue.front().map(|(time, _)| *time))
            .min()
    }

    fn get_refusal_deadline(&self) -> Option<Instant> {
        let arrived_at = self.queued_syns.get_oldest_time()?;
        Some(
            arrived_at
                + if self.is_overloaded(arrived_at) {
                    OVERLOADED_SYN_TIMEOUT
                } else {
                    SYN_TIMEOUT
                },
        )
    }

    fn get_answer_deadline(&self) -> Option<Instant> {
        Some(self.sent_syns.get_oldest_time()? + ANSWER_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_instant(millis: u64) -> Instant {
        Instant::from_micros(millis * 1000)
    }

    #[test]
    fn syn_waits_out_a_short_backlog_but_not_a_lasting_one() {
        let mut admission = AdmissionController::default();
        let insert_syn = |admission: &mut AdmissionController<u64>, millis| {
            admission.insert_queued(get_instant(millis), SessionId(millis), millis)
        };
        insert_syn(&mut admission, 0);
        for (millis, is_reported) in [(199, false), (200, true), (201, false)] {
            assert_eq!(
                admission.poll_delayed(get_instant(millis)).is_some(),
                is_reported
            );
        }
        for (arrival_millis, refusal_millis) in [(0, 4000), (4500, 4600), (5600, 9600)] {
            insert_syn(&mut admission, arrival_millis);
            assert_eq!(
                admission.poll_refused(get_instant(refusal_millis - 1)),
                None
            );
            assert_eq!(
                admission.poll_refused(get_instant(refusal_millis)),
                Some(arrival_millis)
            );
            assert!(admission.is_overloaded(get_instant(refusal_millis)));
        }
    }

    #[test]
    fn only_an_unanswered_syn_times_out() {
        let mut admission = AdmissionController::<()>::default();
        for id in [1, 2] {
            admission.insert_sent(get_instant(id.into()), SessionId(id.into()), EndpointId(id));
        }
        admission.remove_sent(SessionId(1));
        assert_eq!(admission.poll_unanswered(get_instant(2001)), None);
        let expected = (get_instant(2), EndpointId(2));
        assert_eq!(admission.poll_unanswered(get_instant(2002)), Some(expected));
        assert_eq!(admission.get_deadline(), None);
    }

    #[test]
    fn saturated_worker_admits_one_connection_for_sixteen_frames() {
        let mut admission = AdmissionController::<()>::default();
        let mut admitted_count = 0;
        for _ in 0..1600 {
            admission.record_turn(true);
            while admission.has_credit() {
                admission.charge_connection();
                admitted_count += 1;
            }
            admission.record_frame();
        }
        assert_eq!(admitted_count, 64 + 99);
        admission.record_turn(false);
        (0..1000).for_each(|_| admission.charge_connection());
        assert!(admission.has_credit());
    }
}
