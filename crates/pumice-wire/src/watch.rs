//! The few gateways to which an endpoint sends frequent heartbeats while its period is long.

use core::time::Duration;

use crate::{EndpointId, Incarnation, wire_struct};

/// The most watchers of one endpoint.
pub const MAX_WATCHER_COUNT: usize = 3;
const MIN_WATCH_PERIOD: Duration = Duration::from_secs(1);
/// With this and the watcher's challenges, new flows leave a crashed backend within 4 s. An endpoint whose
/// heartbeat period is no longer needs no watcher.
const MAX_WATCH_PERIOD: Duration = Duration::from_millis(2500);
/// A gateway gets at most this many times as many heartbeats as a watcher as it gets in any case.
const MAX_LOAD_FACTOR: u32 = 3;

/// How an endpoint is watched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WatchPlan {
    /// From 1 to [`MAX_WATCHER_COUNT`].
    pub watcher_count: usize,
    /// The longest time between two heartbeats to a watcher.
    pub period: Duration,
}

impl WatchPlan {
    /// Chooses as many watchers, and as short a period, as at most double a gateway's heartbeats. A
    /// cluster with too few gateways for that has one watcher for each endpoint.
    pub fn new(heartbeat_period: Duration, gateway_count: u32) -> Option<Self> {
        if heartbeat_period <= MAX_WATCH_PERIOD {
            return None;
        }
        let period_per_watcher = heartbeat_period.checked_div(gateway_count)?;
        let watcher_count = (MAX_WATCH_PERIOD.div_duration_f64(period_per_watcher) as u32)
            .clamp(1, MAX_WATCHER_COUNT as u32);
        Some(Self {
            watcher_count: watcher_count as usize,
            period: (period_per_watcher * watcher_count)
                .clamp(MIN_WATCH_PERIOD, MAX_WATCH_PERIOD)
                .max(period_per_watcher / MAX_LOAD_FACTOR),
        })
    }
}

wire_struct! {
    /// A watcher's report that an endpoint has missed a heartbeat and its challenges.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Suspicion {
        /// The endpoint.
        pub endpoint_id: EndpointId,
        /// Its incarnation.
        pub incarnation: Incarnation,
        /// Its uptime when that heartbeat was due. A later one refutes the suspicion.
        pub due_uptime_millis: u64,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plan_follows_the_size_of_the_cluster() {
        for (period_millis, gateway_count, expected) in [
            (1500, 40, None),
            (15_000, 0, None),
            (5000, 40, Some((3, 1000))),
            (15_000, 40, Some((3, 1125))),
            (15_000, 12, Some((2, 2500))),
            (15_000, 2, Some((1, 2500))),
            (15_000, 1, Some((1, 5000))),
            (2600, 1, Some((1, 2500))),
        ] {
            let plan = WatchPlan::new(Duration::from_millis(period_millis), gateway_count);
            let actual = plan.map(|plan| (plan.watcher_count, plan.period.as_millis()));
            assert_eq!(actual, expected, "{period_millis} {gateway_count}");
        }
    }
}
