//! How sure a gateway is that it knows every endpoint that may hold the flows of a retired entry.

use std::time::Duration;

use pumice_wire::Instant;

use crate::config::Completeness;

#[derive(Clone, Copy)]
pub(super) struct Observations {
    /// Whether the gateway has started, and has no sign that a peer has an endpoint that it lacks.
    pub hears_cluster: bool,
    /// Whether a peer knows every holder, and has all of them in lease.
    pub has_informed_peer: bool,
    /// A lost peer may run behind a partition, with endpoints that have started since.
    pub lost_peer_count: usize,
    /// Whether a configured peer sends no reports.
    pub has_unheard_peer: bool,
    pub reset_ordered_at: Option<Instant>,
}

pub(super) struct HolderCoverage {
    pub completeness: Completeness,
    /// Whether the directory has every endpoint that may hold flows, if only as a lapsed one.
    pub has_every_holder: bool,
    /// Whether this process has made generation 1.
    pub has_made_first_generation: bool,
    /// Whether it has seen that other gateways ran before it. They may have known hosts that are silent now.
    pub has_predecessor: bool,
    started_at: Instant,
    lost_peer_count: usize,
    /// When `lost_peer_count` last rose, and when it last was not 0.
    loss_times: Option<(Instant, Instant)>,
}

impl HolderCoverage {
    pub fn new(now: Instant) -> Self {
        Self {
            completeness: Completeness::Partial,
            has_every_holder: false,
            has_made_first_generation: false,
            has_predecessor: false,
            started_at: now,
            lost_peer_count: 0,
            loss_times: None,
        }
    }

    /// Records an unregistered endpoint that some gateway has accepted. If it is the older, that was an earlier gateway.
    pub fn record_survivor(&mut self, now: Instant, uptime: Duration) {
        self.has_predecessor |= uptime >= now - self.started_at;
    }

    /// Returns whether `completeness` has changed.
    pub fn update(
        &mut self,
        now: Instant,
        (lease_duration, holder_timeout): (Duration, Duration),
        observations: Observations,
    ) -> bool {
        let Observations {
            hears_cluster,
            lost_peer_count,
            reset_ordered_at,
            ..
        } = observations;
        // A directory lacks the endpoints that have been silent since before the gateway's start.
        let has_listened = now - self.started_at >= holder_timeout;
        let is_first_gateway = self.has_made_first_generation && !self.has_predecessor;
        let is_presumed = is_first_gateway || observations.has_informed_peer;
        // No timeout shows that an unknown host is dead. Only a reset order declares that.
        self.has_every_holder |=
            hears_cluster && (is_presumed || has_listened && reset_ordered_at.is_some());
        let has_new_loss =
            lost_peer_count > std::mem::replace(&mut self.lost_peer_count, lost_peer_count);
        match &mut self.loss_times {
            _ if has_new_loss => self.loss_times = Some((now, now)),
            Some((_, missing_at)) if lost_peer_count > 0 => *missing_at = now,
            _ => {}
        }
        let was_missing_within =
            |timeout| (self.loss_times).is_some_and(|(_, missing_at)| now - missing_at < timeout);
        let is_unsettled = was_missing_within(lease_duration)
            && self.loss_times.map(|(lost_at, _)| lost_at) > reset_ordered_at;
        let completeness = if !hears_cluster || !self.has_every_holder || is_unsettled {
            Completeness::Partial
        } else if !has_listened
            || was_missing_within(holder_timeout)
            || observations.has_unheard_peer
        {
            Completeness::Presumed
        } else {
            Completeness::Observed
        };
        std::mem::replace(&mut self.completeness, completeness) != completeness
    }
}

#[cfg(test)]
mod tests {
    use super::Completeness::{Observed, Partial, Presumed};
    use super::*;
    use crate::controller::fixture::{PERIOD, create_instant};

    /// Each step has a second, the count of lost peers, and the second of the latest reset order.
    fn run_steps<const COUNT: usize>(
        mut coverage: HolderCoverage,
        steps: [(u64, usize, Option<u64>); COUNT],
    ) -> [Completeness; COUNT] {
        steps.map(|(second, lost_peer_count, order_second)| {
            let observations = Observations {
                hears_cluster: true,
                has_informed_peer: false,
                lost_peer_count,
                has_unheard_peer: false,
                reset_ordered_at: order_second.map(|second| create_instant(second * 1000)),
            };
            coverage.update(
                create_instant(second * 1000),
                (PERIOD * 3, PERIOD * 60),
                observations,
            );
            coverage.completeness
        })
    }

    fn create_first_gateway() -> HolderCoverage {
        HolderCoverage {
            has_made_first_generation: true,
            ..HolderCoverage::new(Instant::ZERO)
        }
    }

    #[test]
    fn restarted_gateway_needs_holder_timeout_and_a_reset_order() {
        let coverage = HolderCoverage::new(Instant::ZERO);
        assert_eq!(
            run_steps(coverage, [(59, 0, Some(1)), (60, 0, Some(1))]),
            [Partial, Observed]
        );
        let mut coverage = create_first_gateway();
        coverage.record_survivor(create_instant(1000), PERIOD * 2);
        assert_eq!(run_steps(coverage, [(1000, 0, None)]), [Partial]);
    }

    #[test]
    fn lost_peer_stops_releases_until_its_return_or_a_later_order() {
        let steps = [
            (1, 0, None),
            (60, 0, None),
            (70, 1, Some(65)),
            (500, 1, Some(65)),
        ];
        assert_eq!(
            run_steps(create_first_gateway(), steps),
            [Presumed, Observed, Partial, Partial]
        );
        let steps = [
            (70, 1, None),
            (80, 1, Some(75)),
            (139, 0, Some(75)),
            (140, 0, Some(75)),
        ];
        assert_eq!(
            run_steps(create_first_gateway(), steps),
            [Partial, Presumed, Presumed, Observed]
        );
    }
}
