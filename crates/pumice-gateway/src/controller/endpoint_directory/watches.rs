//! Notices the crash of an endpoint that has promised frequent heartbeats, and applies the peers' notices.
//!
//! A suspicion only makes new flows prefer other backends, until the endpoint's next heartbeat. It ends no
//! lease, so it is never evidence for a reset.

use std::time::Duration;

use pumice_wire::{Instant, Suspicion};

use super::acks::Receiver;
use super::registry::{Entry, Registry};

/// A watcher challenges a late endpoint at each of this many lease checks.
const MAX_CHECK_COUNT: u8 = 7;
/// It suspects the endpoint at these, after two challenges. The later ones replace lost notices.
const SUSPECTING_CHECKS: [u8; 3] = [3, 5, 7];

/// What the lease check does for a watched endpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WatchStep {
    Wait,
    Challenge,
    /// Also tell the peers.
    Suspect(Suspicion),
}

/// Call it for each endpoint in lease, in each lease check. It counts checks instead of time, so that a
/// pause of this gateway raises no suspicion.
pub(super) fn check_watch(now: Instant, entry: &mut Entry) -> WatchStep {
    let period_millis = u64::from(entry.report.watch_period_millis);
    if period_millis == 0
        || now <= entry.report.arrived_at + Duration::from_millis(period_millis)
        || entry.late_check_count == MAX_CHECK_COUNT
    {
        return WatchStep::Wait;
    }
    entry.late_check_count += 1;
    if !SUSPECTING_CHECKS.contains(&entry.late_check_count) {
        return WatchStep::Challenge;
    }
    entry.mark_overdue(now);
    WatchStep::Suspect(Suspicion {
        endpoint_id: entry.endpoint.get_id(),
        incarnation: entry.endpoint.get_incarnation(),
        due_uptime_millis: entry.report.uptime_millis.saturating_add(period_millis),
    })
}

/// Applies a peer's `suspicion`, unless a heartbeat refutes it. Returns the endpoint to challenge, at most once
/// in `period`, since each of three watchers sends its notice three times.
pub(crate) fn apply_suspicion(
    (now, period): (Instant, Duration),
    registry: &mut Registry,
    suspicion: Suspicion,
) -> Option<Receiver> {
    let entry = (registry.entries.get_mut(&suspicion.endpoint_id)).filter(|entry| {
        entry.is_leased(now)
            && entry.endpoint.get_incarnation() == suspicion.incarnation
            && entry.report.uptime_millis < suspicion.due_uptime_millis
    })?;
    entry.mark_overdue(now);
    (now - entry.challenged_at >= period).then(|| {
        entry.challenged_at = now;
        Receiver::for_endpoint(&entry.endpoint)
    })
}

#[cfg(test)]
mod tests {
    use pumice_wire::{EndpointId, Incarnation};

    use super::*;
    use crate::controller::fixture::{Fixture, create_instant};

    const SUSPICION: Suspicion = Suspicion {
        endpoint_id: EndpointId(7),
        incarnation: Incarnation(1),
        due_uptime_millis: 1000,
    };

    #[test]
    fn late_endpoint_is_challenged_twice_before_it_is_suspected() {
        use WatchStep::*;
        let mut registry = Fixture::new(1).create_registry(&[7], 0);
        let entry = registry.entries.get_mut(&EndpointId(7)).unwrap();
        assert_eq!(check_watch(create_instant(2000), entry), Wait);
        entry.report.watch_period_millis = 1000;
        assert_eq!(
            [1000, 2500, 2501, 2502].map(|millis| check_watch(create_instant(millis), entry)),
            [Wait, Challenge, Challenge, Suspect(SUSPICION)]
        );
    }

    #[test]
    fn suspicion_ends_no_lease_and_yields_to_a_later_heartbeat_or_incarnation() {
        let (now, end) = (create_instant(1500), create_instant(3000));
        for (uptime_millis, incarnation, is_applied) in
            [(999, 1, true), (1000, 1, false), (0, 2, false)]
        {
            let mut registry = Fixture::new(1).create_registry(&[7], 0);
            let entry = registry.entries.get_mut(&EndpointId(7)).unwrap();
            entry.renew_lease(end, end);
            entry.report.uptime_millis = uptime_millis;
            let suspicion = Suspicion {
                incarnation: Incarnation(incarnation),
                ..SUSPICION
            };
            let [receiver, second_receiver] = [(); 2]
                .map(|()| apply_suspicion((now, Duration::from_secs(1)), &mut registry, suspicion));
            assert!(second_receiver.is_none());
            let endpoint = registry.directory.get(EndpointId(7)).unwrap();
            assert_eq!(receiver.is_some(), is_applied);
            assert_eq!(endpoint.overdue_at.load() <= now, is_applied);
            assert_eq!(endpoint.lease_end.load(), end);
        }
    }
}
