//! Tells from one sender's frames whether the link is delivering frames now.
//!
//! A flood that overflows a queue of the switch, the card or the kernel drops all senders' frames alike.

use std::collections::VecDeque;
use std::time::Duration;

use pumice_wire::Instant;

/// At least the frames that [`Arrivals::find_lossless_time`] needs at any sender's rate.
const MAX_FRAME_COUNT: usize = 32;

/// The times of a sender's last frames, the newest first.
#[derive(Default)]
pub(super) struct Arrivals(VecDeque<Instant>);

impl Arrivals {
    pub fn record_frame(&mut self, now: Instant) {
        self.0.truncate(MAX_FRAME_COUNT - 1);
        self.0.push_front(now);
    }

    /// For a sender of `rate` frames in each `timeout`: if two thirds of those of the last 0.6 timeouts
    /// have arrived, the time of the first of them. That period follows a peer's second missing heartbeat.
    pub fn find_lossless_time(
        &self,
        now: Instant,
        timeout: Duration,
        rate: u32,
    ) -> Option<Instant> {
        let time = *self.0.get(rate as usize * 2 / 5 - 1)?;
        (now - time <= timeout * 3 / 5).then_some(time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_is_lossless_only_while_most_frames_arrive() {
        let timeout = Duration::from_millis(100);
        let get_time = |millis: u64| Instant::from_micros(millis * 1000);
        for (gap_millis, now_millis, expected) in [
            (2, 600, Some(562)),
            (3, 600, Some(543)),
            (4, 600, None),
            (2, 630, None),
        ] {
            let mut arrivals = Arrivals::default();
            for millis in (0..=600).step_by(gap_millis) {
                arrivals.record_frame(get_time(millis));
            }
            let time = arrivals.find_lossless_time(get_time(now_millis), timeout, 50);
            assert_eq!(time, expected.map(get_time), "gap of {gap_millis} ms");
        }
    }
}
