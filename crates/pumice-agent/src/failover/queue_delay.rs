//! The delay of queues that no gateway sees, such as those of a host's socket and link.

use std::time::Duration;

use super::resend_timer::BACKOFF_FACTOR;

/// The round trip of the host's latest probe or list request, or of a later answer that took less.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct QueueDelay {
    millis: u16,
}

impl QueueDelay {
    pub fn handle_probe_reply(&mut self, round_trip: Duration) {
        self.millis = round_trip.as_millis().try_into().unwrap_or(u16::MAX);
    }

    /// A flow's answer only lowers the delay, since a slow one may be its peer's fault.
    #[inline]
    pub fn handle_answer(&mut self, duration: Duration) {
        self.handle_probe_reply(duration.min(Duration::from_millis(self.millis.into())));
    }

    /// The shortest timeout of a flow.
    pub fn get_timeout(self) -> Duration {
        BACKOFF_FACTOR * Duration::from_millis(self.millis.into())
    }

    /// How long a silence this queue can explain.
    pub fn get_horizon(self) -> Duration {
        BACKOFF_FACTOR * self.get_timeout()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_probe_raises_the_delay() {
        let mut delay = QueueDelay::default();
        delay.handle_probe_reply(Duration::from_millis(300));
        let timeouts = [900, 20, 900].map(|millis| {
            delay.handle_answer(Duration::from_millis(millis));
            delay.get_timeout().as_millis()
        });
        assert_eq!(timeouts, [600, 40, 40]);
        assert_eq!(delay.get_horizon().as_millis(), 80);
    }
}
