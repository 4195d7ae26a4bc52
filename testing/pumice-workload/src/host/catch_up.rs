//! Lets a device shard that is short of CPU read its input before it does anything else.
//!
//! Its devices cannot see that they share a processor. Their timers would take each answer that the
//! shard has not read for a gateway's silence, and the resends would keep the shard behind for ever.

use std::time::Duration;

use pumice_wire::Instant;

/// A shard starts to catch up when it is this late, and at most once in this time.
const MAX_LATENESS: Duration = Duration::from_millis(100);
/// Peers alone may keep the input from draining, so a catch-up ends after this time at the latest.
const MAX_DURATION: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct CatchUp {
    started_at: Option<Instant>,
    ended_at: Instant,
}

impl CatchUp {
    /// Returns whether timers and new load must wait. `deadline` is the earliest of the stack and
    /// the link, which delays each datagram by `link_delay` from when it is read.
    pub fn update(
        &mut self,
        now: Instant,
        deadline: Instant,
        link_delay: Duration,
        has_due_input: bool,
    ) -> bool {
        if now - deadline.max(self.ended_at) > MAX_LATENESS {
            self.started_at.get_or_insert(now);
        }
        let has_ended = |start: &mut Instant| {
            now - *start
                >= if has_due_input {
                    MAX_DURATION
                } else {
                    link_delay
                }
        };
        if self.started_at.take_if(has_ended).is_some() {
            self.ended_at = now;
        }
        self.started_at.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_shard_waits_for_delayed_input_and_then_runs_its_timers() {
        let mut catch_up = CatchUp::default();
        for (millis, has_due_input, expected) in [
            (100, true, false),
            (101, false, true),
            (110, false, true),
            (150, true, true),
            (160, false, false),
            (260, true, false),
            (261, true, true),
            (5261, true, false),
        ] {
            let (now, delay) = (
                Instant::from_micros(millis * 1000),
                Duration::from_millis(10),
            );
            assert_eq!(
                catch_up.update(now, Instant::ZERO, delay, has_due_input),
                expected,
                "at {millis} ms"
            );
        }
    }
}
