use super::floor::Floor;
use super::*;

const FAST: Option<u64> = Some(20);
const LATE: Option<u64> = Some(171);
const LOST: Option<u64> = None;

/// A busy host, whose probes take the given milliseconds.
struct Host {
    monitor: QueueMonitor,
    now: Instant,
}

impl Host {
    fn new() -> Self {
        let mut host = Self {
            monitor: QueueMonitor::new(),
            now: Instant::from_micros(10_000_000),
        };
        host.run_probes(&[FAST; 5]);
        host
    }

    fn run_probes(&mut self, round_trips: &[Option<u64>]) {
        let address = SocketAddr::from(([192, 0, 2, 1], 7400));
        for round_trip in round_trips {
            while !self.monitor.count_frame(self.now, Evidence::Fresh) {
                self.now += Duration::from_millis(1);
            }
            (0..1000).for_each(|_| self.monitor.admission.count_connection());
            self.monitor.start_probe(self.now, address);
            if let Some(round_trip) = round_trip.map(Duration::from_millis) {
                self.now += round_trip;
                self.monitor.handle_answer(self.now, address, round_trip);
            }
        }
    }

    fn get_share_after(&self, millis: u64) -> f32 {
        (self.monitor).get_admitted_share(self.now + Duration::from_millis(millis))
    }
}

#[test]
fn congestion_needs_over_a_third_of_the_probes_late_or_lost() {
    for (pattern, expected) in [
        (&[Some(170)][..], false),
        (&[LATE], true),
        (&[LOST, FAST, FAST], false),
        (&[LOST, FAST], true),
        (
            &[LATE, LATE, LATE, FAST, FAST, FAST, FAST, FAST, FAST],
            false,
        ),
    ] {
        let mut host = Host::new();
        host.run_probes(&pattern.repeat(10));
        assert_eq!(host.monitor.is_congested(host.now), expected, "{pattern:?}");
        assert_eq!(host.get_share_after(0) < 1.0, expected, "{pattern:?}");
    }
}

#[test]
fn admission_recovers_at_once_from_one_congestion_and_slowly_from_a_relapse() {
    let mut host = Host::new();
    for recovery_millis in [1000, 3000, 9000, 27_000, 27_000] {
        host.run_probes(&[LATE; 20]);
        host.run_probes(&[FAST; 8]);
        assert!(!host.monitor.is_congested(host.now));
        assert!((0.45..0.55).contains(&host.get_share_after(recovery_millis / 2)));
        assert_eq!(host.get_share_after(recovery_millis), 1.0);
    }
    host.run_probes(&[FAST; 100]);
    host.run_probes(&[LATE; 20]);
    host.run_probes(&[FAST; 8]);
    assert_eq!(host.get_share_after(1000), 1.0);
}

#[test]
fn repeated_waits_for_a_core_are_congestion_and_one_pause_is_not() {
    for (millis, count, expected) in [
        (150, 9, false),
        (151, 4, true),
        (9000, 1, false),
        (9000, 2, true),
    ] {
        let (mut host, lateness) = (Host::new(), Duration::from_millis(millis));
        for _ in 0..count {
            host.now += lateness;
            host.monitor.check_timers(host.now, lateness);
        }
        assert_eq!(
            host.monitor.is_congested(host.now),
            expected,
            "{count} of {millis} ms"
        );
    }
}

#[test]
fn shedding_stops_at_a_share_that_cannot_cause_the_queue() {
    for (connection_count, segment_count, expected) in [(3, 0, 1.0), (40, 0, 0.1), (40, 640, 0.5)] {
        let mut floor = Floor::default();
        floor.update(Instant::from_micros(1_000_000), 1.0);
        (floor.connection_count, floor.segment_count) = (connection_count, segment_count);
        floor.update(Instant::from_micros(2_000_000), 1.0);
        assert_eq!(floor.min_share.min(1.0), expected);
    }
}

#[test]
fn congestion_ends_without_samples_and_on_a_longer_route() {
    let mut host = Host::new();
    host.run_probes(&[LATE; 20]);
    assert!(host.get_share_after(1500) < 0.01);
    assert_eq!(host.get_share_after(3000), 1.0);
    host.run_probes(&[LATE; 400]);
    assert!(!host.monitor.is_congested(host.now));
}
