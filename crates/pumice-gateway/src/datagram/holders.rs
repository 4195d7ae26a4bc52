//! What a lookup for tuple affinity needs beside the index of plain flows' holders.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{EndpointId, Instant, ServiceId, Threshold, get_threshold_grace};

/// What a peer reaches and this gateway does not, by a report that omits no offer.
pub(crate) struct PeerSurplus {
    pub endpoint_ids: BTreeSet<EndpointId>,
    /// The services with affinity that any such endpoint offers.
    pub service_ids: BTreeSet<ServiceId>,
}

/// The backends of one service that may hold flows, and that this gateway cannot ask.
#[derive(Clone, Default)]
pub(crate) struct ServiceGaps {
    /// The earliest end of a lease among those that are silent here.
    pub silent_since: Option<Instant>,
    /// When the gateway gives that one up, unless it returns.
    pub give_up_at: Option<Instant>,
    /// When it last gave one up. [`DatagramHolders::build_next`] sets it.
    pub given_up_at: Option<Instant>,
    /// Those silent ones that some peer may still hear.
    pub disputed_ids: BTreeSet<EndpointId>,
    /// The earliest end of a lease among `disputed_ids`.
    pub disputed_since: Option<Instant>,
    /// The data addresses of the peers that may hear one of those, or that list an endpoint which this gateway lacks.
    pub better_peers: Vec<SocketAddr>,
    /// Whether one of those peers has not agreed for `holder_timeout`, or ever. It may then reach a backend that this
    /// gateway has given up or has never heard.
    pub has_lasting_disagreement: bool,
    /// When a backend may stop waiting for this gateway before its lease ends, because the period has grown.
    pub thresholds_expire_at: Option<Instant>,
}

#[derive(Clone, Default)]
pub(crate) struct DatagramHolders {
    /// When the index was built.
    pub built_at: Instant,
    /// That of heartbeats.
    pub period: Duration,
    /// Since then, the controller has run without a pause and has had some endpoint in lease.
    pub listening_since: Instant,
    /// For each service with affinity.
    pub gaps: BTreeMap<ServiceId, ServiceGaps>,
    /// The thresholds that have risen since `built_at`. Workers have them before their heartbeats are answered.
    pub raised_thresholds: Vec<(EndpointId, Threshold)>,
}

impl DatagramHolders {
    /// The successor for an index that is built `now`.
    pub fn build_next(
        &self,
        (now, period): (Instant, Duration),
        has_leases: bool,
        mut gaps: BTreeMap<ServiceId, ServiceGaps>,
    ) -> Self {
        for (service_id, next) in &mut gaps {
            next.given_up_at = (self.gaps.get(service_id))
                .and_then(|own| (own.give_up_at.filter(|&time| time <= now)).or(own.given_up_at));
        }
        Self {
            built_at: now,
            period,
            listening_since: match has_leases && self.is_current(now) {
                true => self.listening_since,
                false => now,
            },
            gaps,
            raised_thresholds: Vec::new(),
        }
    }

    /// It is false after a pause, in which leases may have ended although their endpoints run.
    pub fn is_current(&self, now: Instant) -> bool {
        now - self.built_at <= self.period
    }

    pub fn get_lease_duration(&self) -> Duration {
        self.period * crate::controller::LEASE_PERIOD_COUNT
    }

    /// Whether every endpoint that can reach this gateway has had the time to.
    pub fn has_listened(&self, now: Instant) -> bool {
        self.is_current(now) && now - self.listening_since >= self.get_lease_duration()
    }

    /// Whether a new flow may open without the candidate `endpoint_id`, whose lease has ended at `lease_end`. One
    /// that runs has then retried its heartbeat.
    pub fn can_skip_backend(
        &self,
        now: Instant,
        service_id: ServiceId,
        endpoint_id: EndpointId,
        lease_end: Instant,
    ) -> bool {
        self.has_listened(now)
            && now >= lease_end + get_threshold_grace(self.period)
            && (self.gaps.get(&service_id))
                .is_some_and(|own| !own.disputed_ids.contains(&endpoint_id))
    }

    /// Whether a backend that has been given up, or that has been silent since before this gateway listened, may
    /// return with a connection id of `service_id`. Its claims end after `idle_timeout`.
    pub fn may_lack_claims(
        &self,
        now: Instant,
        service_id: ServiceId,
        idle_timeout: Duration,
    ) -> bool {
        let given_up_at = self.gaps.get(&service_id).and_then(|own| own.given_up_at);
        now < given_up_at.unwrap_or_default().max(self.listening_since) + idle_timeout
    }

    /// Whether a backend that cannot be skipped may have raised its threshold unheard, and so may hold any flow.
    pub fn lacks_threshold(&self, now: Instant, service_id: ServiceId) -> bool {
        self.gaps.get(&service_id).is_some_and(|gaps| {
            let lease_end = match self.has_listened(now) {
                true => gaps.disputed_since,
                false => gaps.silent_since,
            };
            lease_end.is_some_and(|time| now >= time + get_threshold_grace(self.period))
                || gaps.thresholds_expire_at.is_some_and(|time| now >= time)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_secs(1);
    const SERVICE: ServiceId = ServiceId(1);

    fn create_instant(millis: u64) -> Instant {
        Instant::from_micros(millis * 1000)
    }

    #[test]
    fn silent_backend_blocks_every_new_flow_for_a_lease_after_a_pause() {
        let gaps = ServiceGaps {
            silent_since: Some(create_instant(11_000)),
            ..ServiceGaps::default()
        };
        let mut holders = DatagramHolders::default();
        for millis in (1000..10_000).chain(20_000..25_000).step_by(250) {
            let now = create_instant(millis);
            assert_eq!(
                holders.lacks_threshold(now, SERVICE),
                (20_000..23_000).contains(&millis)
            );
            holders = holders.build_next((now, PERIOD), true, [(SERVICE, gaps.clone())].into());
            let can_skip =
                holders.can_skip_backend(now, SERVICE, EndpointId(1), create_instant(11_000));
            assert_eq!(can_skip, millis >= 23_000, "at {millis} ms");
        }
    }
}
