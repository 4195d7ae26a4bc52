//! How long a backend's application takes to answer, from a few requests a second.

use std::collections::VecDeque;
use std::time::Duration;

use pumice_wire::{Instant, ResponseTimes, SessionId};

/// The samples then span seconds at any load, so one short pause does not make most of them slow.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const MIN_SAMPLE_COUNT: usize = 16;
const MAX_SAMPLE_COUNT: usize = 32;
/// The requests that are timed at once. A flow's index selects its slot.
const SLOT_COUNT: usize = 32;
/// After this time, an unanswered request may lose its slot, and the newest sample is out of date.
const MAX_AGE: Duration = Duration::from_secs(20);

/// Times the interval from the last payload that a flow received to the next that it sent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ResponseSampler {
    requests: [Option<(SessionId, Instant)>; SLOT_COUNT],
    next_start_time: Instant,
    samples: VecDeque<Duration>,
    last_sample_time: Instant,
}

impl ResponseSampler {
    #[inline]
    pub fn handle_received_payload(&mut self, now: Instant, index: u32, session_id: SessionId) {
        match &mut self.requests[index as usize % SLOT_COUNT] {
            Some((other_id, time)) if *other_id == session_id => *time = now,
            _ if now < self.next_start_time => {}
            Some((_, time)) if now - *time < MAX_AGE => {}
            slot => {
                *slot = Some((session_id, now));
                self.next_start_time = now + MIN_SAMPLE_INTERVAL;
            }
        }
    }

    /// A segment without payload counts only if `is_last`, which means that no answer will follow.
    #[inline]
    pub fn handle_sent_segment(
        &mut self,
        now: Instant,
        (index, session_id): (u32, SessionId),
        has_payload: bool,
        is_last: bool,
    ) {
        let request = self.requests[index as usize % SLOT_COUNT]
            .take_if(|(other_id, _)| *other_id == session_id && (has_payload || is_last));
        if let Some((_, time)) = request.filter(|_| has_payload) {
            if self.samples.len() == MAX_SAMPLE_COUNT {
                self.samples.pop_front();
            }
            self.samples.push_back(now - time);
            self.last_sample_time = now;
        }
    }

    /// `None` if the samples are too few or too old.
    pub fn summarize_samples(&self, now: Instant) -> Option<ResponseTimes> {
        let count = self.samples.len();
        (count >= MIN_SAMPLE_COUNT && now - self.last_sample_time < MAX_AGE).then(|| {
            let mut samples = Vec::from_iter(self.samples.iter().copied());
            samples.sort_unstable();
            ResponseTimes::new(samples[count * 3 / 4], samples[count - 1])
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each second, a request arrives in two parts. Returns the upper quartile and the maximum in ms.
    fn sample_requests(
        request_count: u64,
        idle_seconds: u64,
        get_delay_millis: impl Fn(u64) -> Option<u64>,
    ) -> Option<[u32; 2]> {
        let mut sampler = ResponseSampler::default();
        for serial in 0..request_count {
            let get_time = |millis| Instant::from_micros((serial * 1000 + millis) * 1000);
            let flow = (0, SessionId(serial));
            for millis in [0, 300] {
                sampler.handle_received_payload(get_time(millis), flow.0, flow.1);
                sampler.handle_sent_segment(get_time(millis), flow, false, false);
            }
            let delay = get_delay_millis(serial);
            let time = get_time(300 + delay.unwrap_or(600));
            sampler.handle_sent_segment(time, flow, delay.is_some(), true);
        }
        let now = Instant::ZERO + Duration::from_secs(request_count + idle_seconds);
        sampler.summarize_samples(now).map(ResponseTimes::to_millis)
    }

    #[test]
    fn summary_covers_recent_answered_requests_from_their_last_byte() {
        assert_eq!(sample_requests(16, 0, |_| Some(5)), Some([4, 4]));
        assert_eq!(sample_requests(15, 0, |_| Some(5)), None);
        assert_eq!(sample_requests(16, 20, |_| Some(5)), None);
        let half_answered = |serial| (serial % 2 == 0).then_some(0);
        assert_eq!(sample_requests(32, 0, half_answered), Some([0, 0]));
        let slow_at_first = |serial| Some(if serial < 10 { 500 } else { 1 });
        for (count, expected) in [(32, [256, 256]), (40, [1, 256]), (42, [1, 1])] {
            assert_eq!(sample_requests(count, 0, slow_at_first), Some(expected));
        }
    }
}
