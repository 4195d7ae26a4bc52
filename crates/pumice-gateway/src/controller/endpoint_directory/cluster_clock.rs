//! The cluster time: a hybrid logical clock on which the epochs of incarnations are measured.
//!
//! Heartbeats and their answers carry it in both directions, so it never goes back while a gateway or an
//! inside endpoint survives.

use pumice_wire::Instant;

use crate::Event;

/// A reported time that leads the wall clock by more than this is ignored, so that no endpoint can exhaust
/// the range of epochs. It exceeds the whole range of Linux's wall clock, which is 1970 to 2262.
const MAX_LEAD_MILLIS: u64 = 300 * 365 * 86_400_000;
/// A smaller advance is ordinary skew or drift, and is not counted.
const MIN_JUMP_MILLIS: u64 = 1000;
/// A wall clock that is this far behind the cluster time counts as unset.
const MIN_UNSET_LEAD_MILLIS: u64 = 365 * 86_400_000;

/// One gateway's reading of the cluster time.
pub(super) struct ClusterClock {
    /// The wall clock minus the monotonic clock, modulo 2^64.
    wall_clock_offset_micros: u64,
    /// The cluster time minus the wall clock. It only grows.
    lead_millis: u64,
    /// The largest lead that [`Self::defer_jump`] has withheld.
    deferred_lead_millis: u64,
    /// Until then, an endpoint that has outlived the former gateways may still report a later time.
    survivor_deadline: Instant,
    /// The latest advance by `MIN_JUMP_MILLIS` or more.
    jumped_at: Instant,
}

impl ClusterClock {
    pub fn new(wall_clock_offset_micros: u64, survivor_deadline: Instant) -> Self {
        Self {
            wall_clock_offset_micros,
            lead_millis: 0,
            deferred_lead_millis: 0,
            survivor_deadline,
            jumped_at: Instant::ZERO,
        }
    }

    fn read_wall_clock_millis(&self, now: Instant) -> u64 {
        now.as_micros().wrapping_add(self.wall_clock_offset_micros) / 1000
    }

    pub fn read_millis(&self, now: Instant) -> u64 {
        self.read_wall_clock_millis(now) + self.lead_millis
    }

    /// Records that the time includes that of an endpoint that some gateway had already accepted.
    pub fn record_survivor(&mut self) {
        self.survivor_deadline = Instant::ZERO;
    }

    /// Whether the wall clock is unset, and so far only new processes have corrected it.
    /// Their own clocks may be behind too, so the time must not fix an epoch yet.
    pub fn is_provisional(&self, now: Instant) -> bool {
        self.lead_millis >= MIN_UNSET_LEAD_MILLIS && now < self.survivor_deadline
    }

    /// Whether an answer that was sent at `time` had a time that a jump has outdated.
    pub fn has_jumped_since(&self, time: Instant) -> bool {
        time < self.jumped_at
    }

    /// The cluster time minus the monotonic clock.
    pub fn get_offset_millis(&self, now: Instant) -> i64 {
        self.read_millis(now)
            .wrapping_sub(now.as_micros() / 1000)
            .cast_signed()
    }

    /// Like [`Self::advance_to`], but keeps a jump for [`Self::apply_deferred_jump`].
    pub fn defer_jump(&mut self, now: Instant, reported_millis: u64) -> Option<Event> {
        let lead_millis = reported_millis.saturating_sub(self.read_wall_clock_millis(now));
        if !(self.lead_millis + MIN_JUMP_MILLIS..=MAX_LEAD_MILLIS).contains(&lead_millis) {
            return self.advance_to(now, reported_millis);
        }
        self.deferred_lead_millis = self.deferred_lead_millis.max(lead_millis);
        None
    }

    pub fn apply_deferred_jump(&mut self, now: Instant) -> Option<Event> {
        let deferred_millis = self.read_wall_clock_millis(now) + self.deferred_lead_millis;
        self.advance_to(now, deferred_millis)
    }

    /// Advances the clock to at least `reported_millis`, and returns the event to count, if any.
    pub fn advance_to(&mut self, now: Instant, reported_millis: u64) -> Option<Event> {
        let lead_millis = reported_millis.saturating_sub(self.read_wall_clock_millis(now));
        if lead_millis > MAX_LEAD_MILLIS {
            return Some(Event::ClusterTimeIgnored);
        }
        let step_millis = lead_millis.saturating_sub(self.lead_millis);
        self.lead_millis += step_millis;
        (step_millis >= MIN_JUMP_MILLIS).then(|| {
            self.jumped_at = now;
            Event::ClusterTimeJumped
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WALL_CLOCK_MILLIS: u64 = 1_800_000_000_000;

    #[test]
    fn clock_starts_at_the_wall_clock_and_never_goes_back() {
        let mut clock = ClusterClock::new(WALL_CLOCK_MILLIS * 1000, Instant::ZERO);
        let now = Instant::from_micros(2000);
        for (reported_millis, expected_event, expected_millis) in [
            (0, None, 2),
            (10, None, 10),
            (5000, Some(Event::ClusterTimeJumped), 5000),
            (10, None, 5000),
            (MAX_LEAD_MILLIS + 3, Some(Event::ClusterTimeIgnored), 5000),
        ] {
            let event = clock.advance_to(now, WALL_CLOCK_MILLIS + reported_millis);
            assert_eq!(event, expected_event);
            assert_eq!(clock.read_millis(now), WALL_CLOCK_MILLIS + expected_millis);
        }
        let later = Instant::from_micros(3000);
        assert_eq!(clock.read_millis(later), WALL_CLOCK_MILLIS + 5001);
    }

    #[test]
    fn only_jumps_are_deferred_and_the_largest_valid_one_is_applied() {
        let (mut clock, now) = (ClusterClock::new(0, Instant::ZERO), Instant::ZERO);
        let events = [999, 9000, 5000, MAX_LEAD_MILLIS + 1].map(|own| clock.defer_jump(now, own));
        assert_eq!(events, [None, None, None, Some(Event::ClusterTimeIgnored)]);
        assert_eq!(clock.read_millis(now), 999);
        let events = [(); 2].map(|()| clock.apply_deferred_jump(now));
        assert_eq!(events, [Some(Event::ClusterTimeJumped), None]);
        assert_eq!(clock.read_millis(now), 9000);
    }

    #[test]
    fn gateway_with_an_unset_clock_adopts_the_present_time() {
        let mut clock = ClusterClock::new(0, Instant::ZERO);
        clock.advance_to(Instant::ZERO, WALL_CLOCK_MILLIS);
        assert_eq!(clock.read_millis(Instant::ZERO), WALL_CLOCK_MILLIS);
    }
}
