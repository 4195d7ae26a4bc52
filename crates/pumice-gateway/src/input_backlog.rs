//! Tells whether a storm waits in a worker's sockets, and how much the worker may start meanwhile.
//!
//! Queueing a miss takes a seventh of the time of its exchange. An exchange that starts earlier puts its ACK
//! behind the storm, and its holder then resends. So the worker first moves the storm to the scheduler.
//! `journal/one-scheduler.md` has the measurements.

/// Input is a storm if it has more than one miss in this many frames. An exchange has four.
const FRAMES_PER_MISS: u32 = 8;
/// While it reads a storm, a worker starts one exchange for this many frames, so that no flood stops them all.
const FRAMES_PER_EXCHANGE: u32 = 64;
/// A backlog drains at least this many times as fast as that. The full factor of ten applies only once the rest of
/// the storm is read, and an estimate that is too short draws resends.
pub(crate) const STORM_SLOWDOWN: u32 = 4;

/// What a worker has read since a turn last left no packet of an established flow unread.
pub(crate) struct InputBacklog {
    has_unread_packets: bool,
    /// [`FRAMES_PER_MISS`] for each miss, less one for each frame.
    miss_excess: u32,
    min_storm_excess: u32,
    /// The frames that no exchange has spent yet.
    frame_credit: u32,
}

impl InputBacklog {
    /// A storm has at least `min_miss_count` misses.
    pub fn new(min_miss_count: u32) -> Self {
        Self {
            has_unread_packets: false,
            miss_excess: 0,
            min_storm_excess: min_miss_count * FRAMES_PER_MISS,
            frame_credit: 0,
        }
    }

    pub fn set_unread_packets(&mut self, has_packets: bool) {
        self.has_unread_packets = has_packets;
    }

    #[inline]
    pub fn record_frame(&mut self) {
        self.miss_excess = self.miss_excess.saturating_sub(1);
        self.frame_credit = self.frame_credit.saturating_add(1);
    }

    /// Marks the latest frame as a miss, or as a repeat of one.
    pub fn record_miss(&mut self) {
        self.miss_excess = self.miss_excess.saturating_add(FRAMES_PER_MISS);
    }

    pub fn charge_exchange(&mut self) {
        self.frame_credit = self.frame_credit.saturating_sub(FRAMES_PER_EXCHANGE);
    }

    /// Bounds the state, so that a storm is soon forgotten even if other input stays unread.
    pub fn finish_turn(&mut self) {
        let max_excess = 4 * self.min_storm_excess * u32::from(self.has_unread_packets);
        self.miss_excess = self.miss_excess.min(max_excess);
        self.frame_credit = self.frame_credit.min(FRAMES_PER_EXCHANGE);
    }

    pub fn is_storm(&self) -> bool {
        self.has_unread_packets && self.miss_excess > self.min_storm_excess
    }

    /// How many exchanges may start.
    pub fn get_allowance(&self) -> u32 {
        match self.is_storm() {
            true => self.frame_credit / FRAMES_PER_EXCHANGE,
            false => u32::MAX,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a turn of 640 frames, of which every `miss_spacing`th is a miss, and returns its allowance.
    fn run_turn(backlog: &mut InputBacklog, miss_spacing: u32, has_unread_packets: bool) -> u32 {
        for index in 1..=640 {
            backlog.record_frame();
            if index % miss_spacing == 0 {
                backlog.record_miss();
            }
        }
        backlog.set_unread_packets(has_unread_packets);
        let allowance = backlog.get_allowance();
        (0..allowance.min(256)).for_each(|_| backlog.charge_exchange());
        backlog.finish_turn();
        allowance
    }

    #[test]
    fn only_unread_input_with_many_misses_limits_the_exchanges() {
        for (miss_spacing, has_unread_packets, expected) in [
            (1, true, 10),
            (4, true, 10),
            (9, true, u32::MAX),
            (1, false, u32::MAX),
        ] {
            let mut backlog = InputBacklog::new(64);
            let allowances =
                [(); 5].map(|()| run_turn(&mut backlog, miss_spacing, has_unread_packets));
            assert_eq!(allowances, [expected; 5], "miss_spacing = {miss_spacing}");
        }
    }

    #[test]
    fn limit_ends_soon_after_the_misses_although_hits_stay_unread() {
        let mut backlog = InputBacklog::new(64);
        (0..1000).for_each(|_| _ = run_turn(&mut backlog, 1, true));
        let allowances = [(); 3].map(|()| run_turn(&mut backlog, u32::MAX, true));
        assert_eq!(allowances, [10, 10, u32::MAX]);
    }
}
