//! The search of a silent flow for a gateway that answers, which also detects overload.
//! `journal/bugs/slow-search.md` and `journal/bugs/overload-sustains-itself.md` have the measurements.

use std::ops::Range;
use std::time::Duration;

use pumice_wire::Instant;

use super::probing::get_verdict_timeout;
use super::token::is_sent_since;
use super::{GatewayKey, Prober, View};

/// Each round probes twice as many gateways as the last, up to this many. The next search continues
/// with the following gateways.
const MAX_ROUND_WIDTH: usize = 32;
/// A round lasts one round trip, within these limits.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(15);
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// The least time between searches: after a timely answer, after a slow one or none, and under overload.
const ANSWERED_SEARCH_INTERVAL: Duration = Duration::from_millis(400);
const UNANSWERED_SEARCH_INTERVAL: Duration = Duration::from_millis(1700);
const OVERLOADED_SEARCH_INTERVAL: Duration = Duration::from_secs(3);
/// An answer is late after this and two round trips: the queue then holds several copies of a segment.
const MIN_LATE_AGE: Duration = Duration::from_millis(500);
/// How long a late answer counts as evidence of overload.
const OVERLOAD_DURATION: Duration = Duration::from_secs(60);
/// How long the gateways that answered a search are preferred to those that it did not reach.
const RESULT_LIFETIME: Duration = Duration::from_secs(1);

/// The limits of a search in a large cluster, where the probes of all flows would fill the links.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SearchScope {
    /// The fraction of the gateways that it may probe, if that is more than the prober's limit.
    pub fraction: f32,
    /// The least time until the next search, if this one has no answer.
    pub interval: Duration,
}

impl SearchScope {
    fn get_width(self, prober: &Prober<'_>, gateway_count: usize) -> usize {
        (prober.probe_limit).max((gateway_count as f32 * self.fraction) as usize)
    }
}

#[derive(Debug, Default)]
pub(super) struct Search {
    start_time: Instant,
    last_round: Instant,
    pub next_round: Option<Instant>,
    next_start: Instant,
    /// The start of the first of the searches in a row that have had no answer.
    unanswered_since: Instant,
    /// From the first late answer until the last one expires.
    overload: Option<Range<Instant>>,
    /// The gateway that last reported congestion, and so is the likeliest to be alive.
    congested_key: Option<GatewayKey>,
    /// When a gateway last answered a waiting flow or a search, in time and without congestion.
    last_heard: Instant,
    round_trip: Duration,
    cursor: usize,
    round_width: usize,
    remaining_count: usize,
    /// The flow's gateway, which the first round probes out of turn.
    first_key: Option<GatewayKey>,
    answer_time: Option<Instant>,
    /// Whether that first answer came after its gateway's verdict.
    is_answer_slow: bool,
}

impl Search {
    fn extend_overload(&mut self, now: Instant) {
        let overload = self.overload.take().filter(|span| span.contains(&now));
        self.overload = Some(overload.map_or(now, |span| span.start)..now + OVERLOAD_DURATION);
    }

    fn is_unanswered(&self) -> bool {
        self.first_key.is_some() && self.answer_time.is_none()
    }
}

impl View {
    /// Probes `current` and one other gateway, and twice as many others in each round until a ready
    /// one answers. Those that do not answer become suspected. Returns whether the search began.
    pub fn start_search(
        &mut self,
        prober: &mut Prober<'_>,
        current: GatewayKey,
        flow_key: u32,
        round_trip: Duration,
        scope: Option<SearchScope>,
    ) -> bool {
        let now = prober.now;
        let other_count = self
            .list
            .iter()
            .filter(|gateway| gateway.key != current)
            .count();
        let is_overloaded = self.is_overloaded(now);
        let observations = self.observations.get_or_insert_default();
        let search = &mut observations.search;
        if now < search.next_start {
            return false;
        }
        let unanswered_since = if search.is_unanswered() {
            search.unanswered_since
        } else {
            now
        };
        let (interval, remaining_count) = match scope {
            Some(scope) if scope.get_width(prober, other_count) < other_count => {
                (scope.interval, scope.get_width(prober, other_count))
            }
            // No answer would come in time to stop the search, so it has one round.
            None if is_overloaded => (OVERLOADED_SEARCH_INTERVAL, other_count.min(1)),
            _ => (UNANSWERED_SEARCH_INTERVAL, other_count),
        };
        *search = Search {
            start_time: now,
            last_round: now,
            next_round: None,
            next_start: now + interval,
            unanswered_since,
            overload: search.overload.take(),
            congested_key: search.congested_key,
            last_heard: search.last_heard,
            round_trip,
            // Hosts start at different gateways, so that their probes spread.
            cursor: search
                .first_key
                .map_or(flow_key as usize >> 8, |_| search.cursor),
            round_width: 1,
            remaining_count,
            first_key: Some(current),
            answer_time: None,
            is_answer_slow: false,
        };
        if let Some(gateway) = self.list.find(current) {
            observations.challenge_gateway(prober, gateway, get_verdict_timeout(round_trip));
        }
        self.run_search_round(prober);
        true
    }

    pub(super) fn run_search_round(&mut self, prober: &mut Prober<'_>) {
        let observations = self.observations.get_or_insert_default();
        let search = &mut observations.search;
        let (round_trip, first_key) = (search.round_trip, search.first_key);
        let width = search.round_width.min(search.remaining_count);
        let start = search.cursor % self.list.len().max(1);
        search.remaining_count -= width;
        search.round_width *= 2;
        search.last_round = prober.now;
        let is_last = search.remaining_count == 0 || search.round_width > MAX_ROUND_WIDTH;
        let interval = round_trip.clamp(MIN_ROUND_INTERVAL, MAX_ROUND_INTERVAL);
        search.next_round = (!is_last).then(|| prober.now + interval);
        let gateways = self
            .list
            .iter()
            .enumerate()
            .cycle()
            .skip(start)
            .take(self.list.len());
        for (index, gateway) in gateways
            .filter(|(_, gateway)| Some(gateway.key) != first_key)
            .take(width)
        {
            observations.search.cursor = index + 1;
            observations.challenge_gateway(prober, gateway, get_verdict_timeout(round_trip));
        }
        if is_last {
            self.probe_seeds(prober);
        }
    }

    /// Records a ready gateway's answer to a probe that was sent `age` ago.
    pub fn handle_search_answer(&mut self, now: Instant, age: Duration, is_congested: bool) {
        let search = &mut self.observations.get_or_insert_default().search;
        let is_slow = age > get_verdict_timeout(search.round_trip) && !search.round_trip.is_zero();
        if !is_congested && (age <= MIN_LATE_AGE || !is_slow) {
            search.overload = None;
        }
        // Only the first answer counts, so a delayed duplicate is no evidence of overload.
        if !search.is_unanswered() || !is_sent_since(now, age, search.unanswered_since) {
            return;
        }
        search.answer_time = Some(now);
        search.next_round = None;
        search.is_answer_slow = is_slow;
        if !is_slow {
            search.next_start = search.start_time + ANSWERED_SEARCH_INTERVAL;
        } else if age > MIN_LATE_AGE {
            search.next_start = search.start_time + OVERLOADED_SEARCH_INTERVAL;
            search.extend_overload(now);
        }
    }

    /// Records that the gateway `key` has reported congestion, which ends the rounds of a search.
    #[cold]
    pub fn handle_congestion(&mut self, now: Instant, key: GatewayKey) {
        let search = &mut self.observations.get_or_insert_default().search;
        search.extend_overload(now);
        search.next_round = None;
        search.congested_key = Some(key);
    }

    /// The listed gateway that last reported congestion, while that counts as overload.
    pub fn find_congested_gateway(&self, now: Instant) -> Option<GatewayKey> {
        let key = self.observations.as_ref()?.search.congested_key?;
        (self.is_overloaded(now) && self.list.find(key).is_some()).then_some(key)
    }

    pub fn get_unheard_time(&self, now: Instant) -> Duration {
        (self.observations.as_ref()).map_or(Duration::MAX, |state| now - state.search.last_heard)
    }

    pub fn reset_unheard_time(&mut self, now: Instant) {
        self.observations.get_or_insert_default().search.last_heard = now;
    }

    /// Whether the last search has had no answer, and the next is not due yet.
    pub fn is_searching(&self, now: Instant) -> bool {
        (self.observations.as_ref())
            .is_some_and(|state| state.search.is_unanswered() && now < state.search.next_start)
    }

    /// Whether the answer to a search may still be about to name a live gateway.
    pub fn is_search_pending(&self, now: Instant) -> bool {
        self.observations.as_ref().is_some_and(|state| {
            let search = &state.search;
            search.is_unanswered() && now - search.last_round < MAX_ROUND_INTERVAL
        })
    }

    /// Whether gateways answer so slowly that a suspicion says little, and further requests harm.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.is_overloaded(now)
            || (self.observations.as_ref())
                .is_some_and(|state| state.search.is_answer_slow && now < state.search.next_start)
    }

    pub fn has_search_just_ended(&self, now: Instant) -> bool {
        (self.observations.as_ref()).is_some_and(|state| state.search.answer_time == Some(now))
    }

    /// Records that a flow's segment was answered at its first transmission, which ends an overload.
    #[inline]
    pub fn clear_overload(&mut self) {
        if let Some(observations) = &mut self.observations
            && observations.search.overload.take().is_some()
        {
            observations.search.next_start = Instant::ZERO;
        }
    }

    /// For how long even the fastest gateway has answered late, so that further segments only queue.
    pub fn get_overload_age(&self, now: Instant) -> Option<Duration> {
        let span = self.observations.as_ref()?.search.overload.as_ref()?;
        span.contains(&now).then(|| now - span.start)
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.get_overload_age(now).is_some()
    }

    /// The best usable gateway other than `current` that was heard since a recent search began.
    pub fn select_responder(
        &self,
        now: Instant,
        flow_key: u32,
        current: GatewayKey,
    ) -> Option<GatewayKey> {
        let search = &self.observations.as_ref()?.search;
        let search_age = Some(now - search.start_time)
            .filter(|age| search.answer_time.is_some() && *age < RESULT_LIFETIME)?;
        (self.list.iter())
            .filter(|gateway| gateway.key != current && self.get_class(gateway) == 0)
            .map(|gateway| gateway.key)
            .filter(|key| self.was_heard_within(now, *key, search_age))
            .max_by_key(|key| key.get_score(flow_key))
    }
}
