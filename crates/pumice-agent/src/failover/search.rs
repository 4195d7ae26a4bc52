//! Probes ever more gateways until one answers.

use std::ops::Range;
use std::time::Duration;

use pumice_wire::Instant;

use super::resend_timer::MAX_EARLY_SILENCE;
use super::{MIN_RESEND_INTERVAL, QueueDelay};

/// The probes that a host may send while its silence can still be a storm. With a third of the gateways
/// dead, they and the moves before them all fail for fewer than one flow in 100 million.
pub(super) const EARLY_PROBE_COUNT: usize = 11;
/// The probes of the first round. A list of this length or less is probed twice, so that one lost
/// datagram does not hide its only survivor.
const FIRST_ROUND_LENGTH: usize = 3;

/// What a host knows when one of its flows times out again.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Silence {
    pub wait_start: Instant,
    /// When the host last heard a ready gateway.
    pub heard_time: Instant,
    pub horizon: Duration,
    pub queue_delay: QueueDelay,
    /// Whether the host's first handshake is pending.
    pub is_host_new: bool,
    pub user_timeout: Duration,
}

/// One host's search. It probes four gateways a round up to [`EARLY_PROBE_COUNT`], and from the *sweep*
/// on four times as many in each round. It names gateways by their index in the list.
#[derive(Debug)]
pub(crate) struct Search {
    /// When the next round is due, or [`Instant::MAX`] between searches.
    pub deadline: Instant,
    sweep_time: Instant,
    /// The start of the first of the consecutive searches that had no answer, or [`Instant::MAX`].
    pub unanswered_since: Instant,
    first_index: u16,
    probed_count: u16,
}

impl Search {
    pub const IDLE: Self = Self {
        deadline: Instant::MAX,
        sweep_time: Instant::ZERO,
        unanswered_since: Instant::MAX,
        first_index: 0,
        probed_count: 0,
    };

    /// Starts a search at `first_index` and returns true, if `silence` is long enough.
    pub fn try_start(&mut self, now: Instant, first_index: u16, silence: Silence) -> bool {
        let (start, horizon) = (silence.wait_start.max(silence.heard_time), silence.horizon);
        let max_interval = (silence.user_timeout).saturating_sub(now - silence.wait_start) / 2;
        let min_silence = match start - silence.wait_start {
            // An overloaded cluster sheds new hosts' SYNs cheaply, and their probes would add load.
            _ if silence.is_host_new => silence.user_timeout / 2,
            Duration::ZERO => {
                (horizon.min(MAX_EARLY_SILENCE)).max(silence.queue_delay.get_horizon())
            }
            // A gateway was heard during the wait, so overload is more likely than a failure.
            age => horizon.max(age),
        };
        // An unanswered search is repeated when its silence has grown fourfold.
        let repeat_interval = (3 * (self.sweep_time - self.unanswered_since)).min(max_interval);
        let is_due = now - start >= min_silence.min(max_interval.max(horizon))
            && (self.unanswered_since == Instant::MAX
                // Only the search for a refresh postpones its sweep that far.
                || self.deadline != Instant::MAX && self.sweep_time > now + horizon * 5 / 4
                || self.deadline == Instant::MAX && now >= self.sweep_time + repeat_interval);
        if is_due {
            self.start(now, first_index, start + horizon * 5 / 4);
        }
        is_due
    }

    /// Whether the silence of the latest search may still be a storm.
    pub fn is_early(&self, now: Instant) -> bool {
        now < self.sweep_time
    }

    /// Whether a round is due before the sweep.
    pub fn has_early_round(&self) -> bool {
        self.is_early(self.deadline)
    }

    /// Begins a search at the list's `first_index`, or brings the sweep of the running one forward.
    pub fn start(&mut self, now: Instant, first_index: u16, sweep_time: Instant) {
        let sweep_time = sweep_time.max(now);
        if self.deadline == Instant::MAX {
            self.unanswered_since = self.unanswered_since.min(now);
            (self.deadline, self.sweep_time) = (now, sweep_time);
            (self.first_index, self.probed_count) = (first_index, 0);
        } else if sweep_time < self.sweep_time {
            (self.deadline, self.sweep_time) = (self.deadline.min(sweep_time), sweep_time);
        }
    }

    /// Ends the search, because a ready gateway was heard. Returns whether one was unanswered.
    #[inline]
    pub fn stop(&mut self) -> bool {
        self.deadline = Instant::MAX;
        std::mem::replace(&mut self.unanswered_since, Instant::MAX) != Instant::MAX
    }

    /// The list indexes to probe now, modulo `gateway_count`. The next round follows after `interval`.
    pub fn poll_round(
        &mut self,
        now: Instant,
        gateway_count: usize,
        interval: Duration,
    ) -> Range<usize> {
        if now < self.deadline {
            return 0..0;
        }
        let (start, is_early) = (usize::from(self.probed_count), self.is_early(now));
        let total_count = gateway_count * (1 + usize::from(gateway_count <= FIRST_ROUND_LENGTH));
        let limit = match is_early {
            true => (start + 4).min(EARLY_PROBE_COUNT).min(total_count),
            false => total_count,
        };
        let end = (start + gateway_count.min(3 * start + FIRST_ROUND_LENGTH)).min(limit);
        self.probed_count = end as u16;
        self.deadline = match now + interval.min(MIN_RESEND_INTERVAL) {
            _ if end == total_count => Instant::MAX,
            time if end == EARLY_PROBE_COUNT => time.max(self.sweep_time),
            time => time,
        };
        usize::from(self.first_index) + start..usize::from(self.first_index) + end
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failover::to_instant;

    #[test]
    fn search_covers_every_gateway_once_and_most_of_them_only_from_its_sweep_on() {
        for (sweep_millis, expected) in [
            (0, vec![(0, 7..10), (30, 10..22), (60, 22..47)]),
            (
                200,
                vec![(0, 7..10), (30, 10..14), (60, 14..18), (200, 18..47)],
            ),
        ] {
            let mut search = Search::IDLE;
            search.start(Instant::ZERO, 7, to_instant(sweep_millis));
            let interval = Duration::from_millis(30);
            let rounds = (0..300)
                .map(|millis| (millis, search.poll_round(to_instant(millis), 40, interval)));
            assert_eq!(
                Vec::from_iter(rounds.filter(|round| !round.1.is_empty())),
                expected
            );
        }
    }

    #[test]
    fn short_list_is_probed_twice() {
        let mut search = Search::IDLE;
        search.start(Instant::ZERO, 1, to_instant(5000));
        let rounds = [0, 250, 500]
            .map(|millis| search.poll_round(to_instant(millis), 2, Duration::from_secs(1)));
        assert_eq!(rounds, [1..3, 3..5, 0..0]);
    }

    /// A host that has heard nothing since its flow began to wait at time 0.
    fn create_silence(horizon_millis: u64) -> Silence {
        Silence {
            wait_start: Instant::ZERO,
            heard_time: Instant::ZERO,
            horizon: Duration::from_millis(horizon_millis),
            queue_delay: QueueDelay::default(),
            is_host_new: false,
            user_timeout: Duration::from_secs(120),
        }
    }

    /// The times at which searches of four gateways start, if none is answered.
    fn iter_start_millis(silence: Silence) -> impl Iterator<Item = u64> {
        let mut search = Search::IDLE;
        (0..120_000).filter(move |&millis| {
            search.poll_round(to_instant(millis), 4, Duration::ZERO);
            search.try_start(to_instant(millis), 0, silence)
        })
    }

    #[test]
    fn search_starts_within_a_second_unless_overload_explains_the_silence() {
        let mut silences = [250, 8000, 8000, 8000, 8000].map(create_silence);
        silences[2]
            .queue_delay
            .handle_probe_reply(Duration::from_secs(1));
        silences[3].heard_time = to_instant(300);
        silences[4].is_host_new = true;
        let times = silences.map(|silence| iter_start_millis(silence).next().unwrap());
        assert_eq!(times, [250, 1000, 4000, 8300, 40_000]);
    }

    #[test]
    fn unanswered_search_is_repeated_when_its_silence_has_grown_fourfold() {
        let times = Vec::from_iter(iter_start_millis(create_silence(400)).take(3));
        assert_eq!(times, [400, 800, 2000]);
    }

    #[test]
    fn only_the_first_answer_stops_a_search() {
        let mut search = Search::IDLE;
        search.start(Instant::ZERO, 0, to_instant(100));
        assert!(search.stop() && !search.stop());
        assert!(search.try_start(to_instant(250), 0, create_silence(250)));
    }
}
