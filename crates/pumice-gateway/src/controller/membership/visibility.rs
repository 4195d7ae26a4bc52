//! Compares what this gateway hears with what its peers and endpoints hear.
//!
//! Silence alone never shows that an endpoint or a peer is gone, however long it lasts: this gateway
//! may be the one that is cut off.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::{EndpointId, GatewayState, Instant, ServiceId, get_threshold_grace};

use super::peers::Peers;
use crate::GatewayConfig;
use crate::controller::context::Context;
use crate::controller::endpoint_directory::{Entry, Registry, Report, compute_max_period};
use crate::controller::{CONTACT_PERIOD_COUNT, LEASE_CHECKS_PER_PERIOD, LEASE_PERIOD_COUNT};

/// The fewest lapsed leases from which a gateway may conclude that peers see more than it does. Fewer
/// are more likely failures of those endpoints.
const MIN_LOST_COUNT: usize = 3;
/// The lease checks that cover the age of a peer's count: one period, and one check at each end.
const COUNT_HISTORY_LENGTH: usize = LEASE_CHECKS_PER_PERIOD as usize + 2;
/// The leases after which another gateway's count includes no dead endpoint, and no new one that has yet to
/// register here.
const OUTNUMBERED_LEASE_COUNT: u32 = 3;
/// An endpoint sends a heartbeat after its nonce's issue, with counts that are at most this many periods old.
const RELAY_PERIOD_COUNT: u32 = 2;

/// A ready gateway's count of endpoints in lease, as a heartbeat relays it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct RelayedCount {
    leased_count: u32,
    /// The gateway reported it after this time.
    reported_at: Instant,
}

impl RelayedCount {
    fn from_report(report: &Report) -> Self {
        let max_age = report.period * RELAY_PERIOD_COUNT;
        Self {
            leased_count: report.max_leased_count,
            reported_at: Instant::ZERO + (report.proven_at - Instant::ZERO).saturating_sub(max_age),
        }
    }
}

/// The results of the latest pass over the directory, and what follows from them.
#[derive(Default)]
pub(crate) struct Visibility {
    /// For each lapsed endpoint, the time after which no peer's report counts it if it is dead. Sorted.
    lapse_deadlines: Vec<Instant>,
    /// The highest `answering_gateway_count` in a lapsed endpoint's last report, or `u8::MAX` if one omits it.
    /// It leaves out the endpoints whose lapse the peers have confirmed, and that another one has outlived.
    lapsed_answering_count: u8,
    /// The highest one of the endpoints in lease, at the latest pass that found any.
    last_answering_count: u8,
    /// The time of that pass.
    last_leased_at: Instant,
    /// While there is an unheard gateway, the count that at least half of the endpoints in lease reach. A
    /// single endpoint among many thus cannot make the gateway withdraw.
    median_relayed_count: RelayedCount,
    /// The endpoints in lease, and those that have not departed. The latest pass comes first.
    endpoint_counts: [(u32, u32); COUNT_HISTORY_LENGTH],
    /// Since then, another gateway has had twice as many endpoints in lease, and at least `MIN_LOST_COUNT` more.
    outnumbered_since: Option<Instant>,
    /// See [`Snapshot`](crate::snapshot::Snapshot).
    pub first_lease_end: Instant,
    /// When the controller was created, until its first pass.
    creation_time: Option<Instant>,
    /// Until then, a gateway that has heard nothing may be the first of its cluster to start.
    start_grace_end: Instant,
    /// The issue of the newest nonce that a heartbeat has echoed, and that heartbeat's arrival.
    last_round_trip: (Instant, Instant),
    /// Until then, running endpoints may not have repeated their heartbeats to this gateway.
    fill_end: Instant,
    /// Whether `fill_end` had not passed at the latest comparison.
    pub is_filling: bool,
    /// Whether a ready peer has more endpoints, so soon after a start that its relay hints may not name them yet.
    pub lacks_peer_endpoints: bool,
    /// Whether the gateway must not take flows, because it has lost the inside network.
    pub is_isolated: bool,
    /// Whether it hears no endpoint, while other gateways may. It is then isolated, or the last gateway.
    is_cut_off: bool,
    /// Whether an endpoint in lease has answers from more gateways than this one hears. A gateway that has
    /// never had peers ignores those that have no more endpoints.
    pub has_unheard_gateway: bool,
    /// The latest pass at which that was not so.
    pub all_heard_at: Instant,
    /// Whether another gateway may have an endpoint in lease that this one lacks.
    pub has_partial_directory: bool,
    /// The backends that are overdue by the next pass, until peers' counts can show whether they run.
    pub late_backends: Arc<BTreeSet<(ServiceId, EndpointId)>>,
}

impl Visibility {
    pub fn new(now: Instant, config: &GatewayConfig) -> Self {
        let (period, peer_factor) = (config.heartbeat_period, u32::from(config.expects_peers));
        let first_lease_end = now + period * LEASE_PERIOD_COUNT;
        // A service manager waits for the first `Ready`, so the end of the catch-up must come first.
        let start_grace_end =
            first_lease_end.max(now + config.catch_up_timeout * peer_factor + period);
        let fill_end = now + period * peer_factor;
        Self {
            first_lease_end,
            creation_time: Some(now),
            start_grace_end,
            all_heard_at: now,
            fill_end,
            is_filling: now < fill_end,
            ..Self::default()
        }
    }

    /// Records that the endpoints of a ready peer have registered. Returns whether that ends a wait.
    pub fn end_filling(&mut self) -> bool {
        self.fill_end = Instant::ZERO;
        std::mem::take(&mut self.is_filling)
    }

    /// Whether a peer's counts of endpoints in lease, and of those that have not departed, exceed every
    /// recent one of this gateway.
    pub fn is_outnumbered(&self, leased_count: u32, known_count: u32) -> bool {
        let counts = self.endpoint_counts.iter();
        counts.clone().all(|counts| counts.0 < leased_count)
            || counts.clone().all(|counts| counts.1 < known_count)
    }

    /// Records an echo of the nonce of `issued_at`. One that is too late for a lease still shows that the
    /// network is congested rather than cut.
    pub fn record_round_trip(&mut self, now: Instant, issued_at: Instant) {
        if issued_at > self.last_round_trip.0 {
            self.last_round_trip = (issued_at, now);
        }
    }

    /// Call it after each pass over the directory, `interval` before the next. Returns whether the
    /// snapshot must change.
    pub fn update(
        &mut self,
        context: &Context<'_>,
        peers: &Peers,
        registry: &mut Registry,
        interval: Duration,
    ) -> bool {
        let (now, mut is_changed) = (context.now, false);
        // The runtime may take seconds to attach an XDP program, and nothing was heard meanwhile.
        if let Some(delay) = self.creation_time.take().map(|time| now - time) {
            self.start_grace_end += delay;
            self.first_lease_end += delay;
            is_changed = true;
        }
        // The directory starts to fill only when heartbeats get verdicts.
        if let Some(deferred_at) = registry.deferred_at.take() {
            let lease_end = deferred_at + context.leases.get_lease_duration();
            self.first_lease_end = self.first_lease_end.max(lease_end);
            is_changed = true;
        }
        let is_standalone = peers.is_standalone();
        let contact_timeout = context.config.heartbeat_period * CONTACT_PERIOD_COUNT;
        let heard_count = 1 + peers.count_heard(now, contact_timeout);
        // The reports that count no endpoint that this gateway lacks, latest first.
        let mut report_times = Vec::from_iter(
            (peers.iter_reports())
                .filter(|report| report.leased_count <= context.leases.leased_count)
                .map(|report| report.arrived_at),
        );
        report_times.sort_unstable_by(|left, right| right.cmp(left));
        let (mut late_backends, mut answering_count) = (Vec::new(), 0);
        // From the endpoints that have answers from more than `heard_count` gateways.
        let mut relayed_counts = Vec::new();
        self.lapse_deadlines.clear();
        self.lapsed_answering_count = 0;
        for entry in registry.entries.iter_present_mut() {
            let (endpoint, report) = (&entry.endpoint, &entry.report);
            match entry.is_leased(now) {
                true => {
                    answering_count = answering_count.max(report.answering_gateway_count);
                    if usize::from(report.answering_gateway_count) > heard_count {
                        relayed_counts.push(RelayedCount::from_report(report));
                    }
                }
                false => {
                    let deadline = compute_lapse_deadline(entry);
                    self.lapse_deadlines.push(deadline);
                    let count = match report.answering_gateway_count {
                        0 => u8::MAX,
                        count => count,
                    };
                    let peer_count = report_times.partition_point(|&time| time >= deadline);
                    entry.is_lapse_confirmed |=
                        !entry.has_stale_heartbeat && usize::from(count) <= 1 + peer_count;
                    // All endpoints lapse in an outage of the inside network, and may return behind a partition.
                    if !entry.is_lapse_confirmed || self.last_leased_at < deadline {
                        self.lapsed_answering_count = self.lapsed_answering_count.max(count);
                    }
                }
            }
            if entry.get_overdue_at() <= now + interval
                && now < entry.get_lease_end() + report.period * 2
            {
                late_backends.extend(
                    report
                        .offers
                        .iter()
                        .map(|offer| (offer.service_id, endpoint.get_id())),
                );
            }
        }
        self.lapse_deadlines.sort_unstable();
        self.endpoint_counts.rotate_right(1);
        self.endpoint_counts[0] = (
            context.leases.leased_count,
            context.leases.leased_count + context.leases.lapsed_count,
        );
        if context.leases.leased_count > 0 {
            (self.last_answering_count, self.last_leased_at) = (answering_count, now);
        }
        relayed_counts.sort_unstable_by(|left, right| right.cmp(left));
        let median_index = context.leases.leased_count.saturating_sub(1) as usize / 2;
        self.median_relayed_count = (relayed_counts.get(median_index).copied()).unwrap_or_default();
        self.has_unheard_gateway = (relayed_counts.first())
            .is_some_and(|highest| !is_standalone || self.is_outnumbered(highest.leased_count, 0));
        if !self.has_unheard_gateway {
            let times = relayed_counts.iter().map(|count| count.reported_at);
            self.all_heard_at = times.max().unwrap_or(now).max(self.all_heard_at);
        }
        let late_backends = Arc::new(BTreeSet::from_iter(late_backends));
        is_changed |= late_backends != self.late_backends;
        self.late_backends = late_backends;
        is_changed | self.compare_with_peers(context, peers, registry)
    }

    /// Call it after a peer's report too. Returns whether the snapshot must change.
    pub fn compare_with_peers(
        &mut self,
        context: &Context<'_>,
        peers: &Peers,
        registry: &Registry,
    ) -> bool {
        let now = context.now;
        let is_cut_off = self.check_cut_off(context, peers, registry);
        let has_larger_peer = peers.iter_reports().any(|report| {
            report.gateway.state == GatewayState::Ready
                && self.is_outnumbered(report.leased_count, 0)
        });
        let has_partial_directory = self.has_unheard_gateway || is_cut_off || has_larger_peer;
        let hint_deadline =
            self.first_lease_end + get_threshold_grace(context.leases.heartbeat_period);
        let lacks_peer_endpoints = has_larger_peer && now < hint_deadline;
        let is_changed = has_partial_directory != self.has_partial_directory
            || lacks_peer_endpoints != self.lacks_peer_endpoints;
        self.has_partial_directory = has_partial_directory;
        self.lacks_peer_endpoints = lacks_peer_endpoints;
        self.is_cut_off = is_cut_off;
        // A peer with a longer period may still count the endpoints that have died.
        let uncertain_count =
            self.lapse_deadlines.len() - self.lapse_deadlines.partition_point(|&time| time <= now);
        let leased_count = context.leases.leased_count as usize + uncertain_count;
        let is_outnumbered = !peers.is_standalone()
            && self.iter_remote_counts(peers).any(|(count, _)| {
                count as usize / 2 > leased_count && count as usize >= leased_count + MIN_LOST_COUNT
            });
        self.outnumbered_since = is_outnumbered.then(|| self.outnumbered_since.unwrap_or(now));
        // A gateway that has started without most endpoints has no lapsed leases to show for them.
        let lacks_most_endpoints = (self.outnumbered_since).is_some_and(|time| {
            now - time > context.leases.get_lease_duration() * OUTNUMBERED_LEASE_COUNT
        });
        self.is_isolated = lacks_most_endpoints
            || self.has_lost_most_endpoints(context, peers)
            || is_cut_off && !self.has_outlived_peers();
        if self.is_isolated || is_cut_off {
            // After an isolation the directory refills gradually, as after a start. The change of the state
            // or of `has_partial_directory` publishes `first_lease_end`.
            self.first_lease_end = now + context.leases.get_lease_duration();
            self.fill_end = now + context.leases.heartbeat_period;
        }
        let is_filling = now < self.fill_end;
        is_changed | (std::mem::replace(&mut self.is_filling, is_filling) != is_filling)
    }

    /// Whether other gateways may get endpoints, and then die, without this one learning of either.
    /// Endpoints count a dead gateway for less than a lease, so one that they count for longer runs.
    /// A saturated count may include any number of unheard gateways.
    pub fn is_partitioned(&self, context: &Context<'_>) -> bool {
        self.is_isolated
            || self.last_answering_count == u8::MAX
            || self.is_cut_off
            || self.has_unheard_gateway
                && context.now - self.all_heard_at > context.leases.get_lease_duration()
    }

    /// Whether every endpoint that the gateway has lost had already lost all other gateways.
    fn has_outlived_peers(&self) -> bool {
        self.last_answering_count == 1 && self.lapsed_answering_count <= 1
    }

    /// The other gateways' counts of endpoints in lease, each with the time of its report.
    fn iter_remote_counts(&self, peers: &Peers) -> impl Iterator<Item = (u32, Instant)> {
        let relayed = self.median_relayed_count;
        (peers.iter_reports())
            .map(|report| (report.leased_count, report.arrived_at))
            .chain([(relayed.leased_count, relayed.reported_at)])
    }

    /// Whether another gateway has twice as many endpoints, and reported that after it would have lost the dead ones.
    fn has_lost_most_endpoints(&self, context: &Context<'_>, peers: &Peers) -> bool {
        let (deadlines, leased_count) =
            (&self.lapse_deadlines, context.leases.leased_count as usize);
        deadlines.len() >= MIN_LOST_COUNT
            && deadlines.len() > leased_count
            && self.iter_remote_counts(peers).any(|(count, reported_at)| {
                let lost_count = deadlines.partition_point(|&time| time <= reported_at);
                count as usize / 2 > leased_count + deadlines.len() - lost_count
            })
    }

    /// Whether neither this gateway nor a peer that it hears has an endpoint, while other gateways may.
    /// If they are all dead instead, this one can serve nothing either.
    fn check_cut_off(&self, context: &Context<'_>, peers: &Peers, registry: &Registry) -> bool {
        let now = context.now;
        context.leases.leased_count == 0
            && now >= self.start_grace_end
            && now >= self.last_round_trip.1 + context.leases.get_lease_duration()
            && match peers.get_max_leased_count() {
                None => !peers.is_standalone(),
                Some(0) if registry.entries.is_empty() => peers.has_unheard_configured(),
                // A peer that the endpoints had lost before they lapsed is no sign of a partition.
                Some(0) => {
                    usize::from(self.lapsed_answering_count) > 1 + peers.iter_reports().count()
                        && peers.has_lost_member()
                }
                Some(_) => false,
            }
    }
}

/// A dead endpoint stopped within a period of its last heartbeat here. Its lease at a peer ended one
/// lease later at most, and the peer counted it until its next pass.
fn compute_lapse_deadline(entry: &Entry) -> Instant {
    // Its lease has lapsed although it was running, so its death is not the cause.
    if entry.has_stale_heartbeat {
        return Instant::ZERO;
    }
    let (own_period, max_period) = (entry.report.period, entry.report.max_period);
    // A congested peer may have lengthened its period again after the endpoint's last report.
    let period = match max_period >= own_period * 3 / 2 {
        true => max_period.max(compute_max_period(own_period)),
        false => max_period.max(own_period),
    };
    entry.report.arrived_at + period * (1 + LEASE_PERIOD_COUNT) + period / LEASE_CHECKS_PER_PERIOD
}
