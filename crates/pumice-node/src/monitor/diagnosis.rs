//! Finds the culprit of refused and slow connections in the counts of the last seconds.

use std::collections::VecDeque;
use std::time::Duration;

use pumice_gateway::{BackendCounts, TrafficStatistics};
use pumice_wire::EndpointId;

use super::Status;
use crate::reports::{Problem, ProblemKind};

/// A problem is listed for at most this many samples, which are seconds, after its end.
const WINDOW_SAMPLE_COUNT: usize = 20;
/// Fewer handshakes or lost heartbeats in the window are no evidence.
const MIN_EVENT_COUNT: u64 = 4;
/// TCP's throughput has collapsed well below this share.
const MIN_LOSS_PERCENT: u64 = 10;
/// A backend is slow if its median is at least this, and [`SLOW_FACTOR`] times the typical backend's.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(32);
const SLOW_FACTOR: u32 = 4;
/// From this median on, a backend is slow even if all others are too.
const ALWAYS_SLOW_LATENCY: Duration = Duration::from_millis(256);

/// The counts of one second.
struct Sample {
    statistics: TrafficStatistics,
    received_heartbeat_count: u64,
    lost_heartbeat_count: u64,
}

#[derive(Default)]
pub(super) struct Diagnosis {
    samples: VecDeque<Sample>,
    /// The sum of their statistics.
    window: TrafficStatistics,
}

impl Diagnosis {
    /// Adds what has happened between `old` and `new`.
    pub(super) fn add_sample(&mut self, statistics: TrafficStatistics, old: &Status, new: &Status) {
        if self.samples.len() == WINDOW_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(Sample {
            statistics,
            received_heartbeat_count: new.get_increase(old, "event.heartbeat_accepted"),
            lost_heartbeat_count: new.get_increase(old, "event.heartbeat_lost"),
        });
        self.window = TrafficStatistics::default();
        (self.samples.iter()).for_each(|sample| self.window += &sample.statistics);
    }

    /// The median handshake latency of each backend that has enough samples, the slowest first.
    pub(super) fn list_latencies(&self) -> Vec<(Duration, EndpointId)> {
        let backends = (self.window.backends.iter())
            .filter(|(_, counts)| counts.get_sample_count() >= MIN_EVENT_COUNT);
        let mut latencies =
            Vec::from_iter(backends.map(|(&id, counts)| (counts.get_median_latency(), id)));
        latencies.sort_unstable_by(|left, right| right.cmp(left));
        latencies
    }

    /// The problems that the gateway with `status` has seen.
    pub(super) fn find_problems(&self, status: &Status) -> Vec<Problem> {
        let exhausted = (self.window.result_counts.iter())
            .filter(|((_, name), _)| *name == ("refusal", "ports_exhausted"))
            .filter_map(|(&(destination, _), count)| {
                let detail = format!("{count} recent connections to it found no free public port");
                Some(Problem::new(
                    ProblemKind::PortsExhausted,
                    destination?,
                    detail,
                ))
            });
        let closed =
            (self.window.backends.iter()).filter_map(|(&id, counts)| find_closed_port(id, counts));
        (self
            .find_loss(status)
            .into_iter()
            .chain(find_blocked_log(status))
            .chain(exhausted)
            .chain(closed))
        .chain(find_slow_backends(&self.list_latencies()))
        .collect()
    }

    fn find_loss(&self, status: &Status) -> Option<Problem> {
        let lost_count: u64 = self
            .samples
            .iter()
            .map(|sample| sample.lost_heartbeat_count)
            .sum();
        let received_count: u64 = self
            .samples
            .iter()
            .map(|sample| sample.received_heartbeat_count)
            .sum();
        let percent = (100 * lost_count).checked_div(lost_count + received_count)?;
        (lost_count >= MIN_EVENT_COUNT && percent >= MIN_LOSS_PERCENT).then(|| {
            let detail =
                format!("{percent}% of the recent heartbeats to its data address were lost");
            Problem::new(ProblemKind::PacketLoss, status.data_address, detail)
        })
    }
}

fn find_blocked_log(status: &Status) -> Option<Problem> {
    (status.get_gauge("flow_log.blocked_workers") > 0).then(|| {
        let detail = "it cannot write its flow log, so it opens no flow";
        Problem::new(ProblemKind::FlowLogBlocked, status.data_address, detail)
    })
}

fn find_closed_port(id: EndpointId, counts: &BackendCounts) -> Option<Problem> {
    let (rejected_count, accepted_count) = (counts.not_listening_count, counts.accept_count);
    (u64::from(rejected_count) >= MIN_EVENT_COUNT && rejected_count >= accepted_count).then(|| {
        let total_count = rejected_count + accepted_count;
        let detail = format!(
            "its server's port was closed for {rejected_count} of {total_count} recent connections"
        );
        Problem::for_endpoint(ProblemKind::NotListening, id, detail)
    })
}

fn find_slow_backends(latencies: &[(Duration, EndpointId)]) -> Vec<Problem> {
    let typical =
        (latencies.get(latencies.len() / 2)).map_or(Duration::ZERO, |&(latency, _)| latency);
    let threshold = (SLOW_FACTOR * typical).clamp(MIN_SLOW_LATENCY, ALWAYS_SLOW_LATENCY);
    (latencies
        .iter()
        .take_while(|&&(latency, _)| latency >= threshold))
    .map(|&(latency, id)| {
        let detail = format!(
            "half of its handshakes take {} ms or more, against {} ms for the typical backend",
            latency.as_millis(),
            typical.as_millis()
        );
        Problem::for_endpoint(ProblemKind::SlowBackend, id, detail)
    })
    .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backend_is_slow_only_beside_faster_ones_or_beyond_any_round_trip() {
        for (millis, expected_count) in [
            (&[64, 1, 0][..], 1),
            (&[64, 64, 32], 0),
            (&[16, 0], 0),
            (&[256], 1),
            (&[], 0),
        ] {
            let latencies = Vec::from_iter(
                millis
                    .iter()
                    .map(|&millis| (Duration::from_millis(millis), EndpointId(1))),
            );
            assert_eq!(
                find_slow_backends(&latencies).len(),
                expected_count,
                "{millis:?}"
            );
        }
    }
}
