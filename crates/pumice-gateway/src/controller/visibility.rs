//! Compares what this gateway hears with what its peers and endpoints hear.
//!
//! Silence alone never shows that an endpoint or a peer is gone, however long it lasts: this gateway
//! may be the one that is cut off.

use std::collections::BTreeSet;
use std::time::Duration;

use pumice_wire::{EndpointId, GatewayState, Instant, ServiceId};

use super::registry::{Entry, Report};
use super::{Controller, EndpointState, LEASE_CHECKS_PER_PERIOD, LEASE_PERIOD_COUNT, UnreadyCause};
use crate::plain::CONTACT_PERIOD_COUNT;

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
pub(super) struct Visibility {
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
    /// Whether the configuration has `peers`, even if they name only this gateway.
    pub has_peer_list: bool,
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
    /// Whether the gateway must not take flows, because it has lost the inside network.
    pub is_isolated: bool,
    /// Whether it hears no endpoint, while other gateways may. It is then isolated, or the last gateway.
    is_cut_off: bool,
    /// Whether an endpoint in lease has answers from more gateways than this one hears. A gateway that has
    /// never had peers ignores those that have no more endpoints.
    has_unheard_gateway: bool,
    /// The latest pass at which that was not so.
    pub all_heard_at: Instant,
    /// Whether another gateway may have an endpoint in lease that this one lacks.
    pub has_partial_directory: bool,
    /// The backends that are overdue by the next pass, until peers' counts can show whether they run.
    pub late_backends: BTreeSet<(ServiceId, EndpointId)>,
}

impl Visibility {
    pub fn new(now: Instant, fill_end: Instant, start_grace_end: Instant) -> Self {
        Self {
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
}

/// A dead endpoint stopped within a period of its last heartbeat here. Its lease at a peer ended one
/// lease later at most, and the peer counted it until its next pass.
fn compute_lapse_deadline(entry: &Entry) -> Instant {
    // Its lease has lapsed although it was running, so its death is not the cause.
    if entry.has_stale_heartbeat {
        return Instant::ZERO;
    }
    let period = entry.report.period;
    entry.report.arrived_at + period * (1 + LEASE_PERIOD_COUNT) + period / LEASE_CHECKS_PER_PERIOD
}

impl Controller {
    /// Call it after each pass over the directory, `interval` before the next.
    pub(super) fn update_visibility(&mut self, now: Instant, interval: Duration) {
        // The runtime may take seconds to attach an XDP program, and nothing was heard meanwhile.
        if let Some(delay) = self.visibility.creation_time.take().map(|time| now - time) {
            self.visibility.start_grace_end += delay;
            self.first_lease_end += delay;
            self.is_snapshot_stale = true;
        }
        let is_standalone = self.is_standalone();
        let contact_timeout = self.config.heartbeat_period * CONTACT_PERIOD_COUNT;
        let heard_count = 1 + self.peers.count_heard(now, contact_timeout);
        // The reports that count no endpoint that this gateway lacks, latest first.
        let mut report_times = Vec::from_iter(
            (self.peers.iter_reports())
                .filter(|report| report.leased_count <= self.leases.leased_count)
                .map(|report| report.arrived_at),
        );
        report_times.sort_unstable_by(|left, right| right.cmp(left));
        let visibility = &mut self.visibility;
        let (mut late_backends, mut answering_count) = (BTreeSet::new(), 0);
        // From the endpoints that have answers from more than `heard_count` gateways.
        let mut relayed_counts = Vec::new();
        visibility.lapse_deadlines.clear();
        visibility.lapsed_answering_count = 0;
        for entry in self.registry.entries.values_mut() {
            let (endpoint, report) = (&entry.endpoint, &entry.report);
            match entry.get_state(now) {
                EndpointState::Departed => continue,
                EndpointState::Leased => {
                    answering_count = answering_count.max(report.answering_gateway_count);
                    if usize::from(report.answering_gateway_count) > heard_count {
                        relayed_counts.push(RelayedCount::from_report(report));
                    }
                }
                EndpointState::Lapsed => {
                    let deadline = compute_lapse_deadline(entry);
                    visibility.lapse_deadlines.push(deadline);
                    let count = match report.answering_gateway_count {
                        0 => u8::MAX,
                        count => count,
                    };
                    let peer_count = report_times.partition_point(|&time| time >= deadline);
                    entry.is_lapse_confirmed |=
                        !entry.has_stale_heartbeat && usize::from(count) <= 1 + peer_count;
                    // All endpoints lapse in an outage of the inside network, and may return behind a partition.
                    if !entry.is_lapse_confirmed || visibility.last_leased_at < deadline {
                        visibility.lapsed_answering_count =
                            visibility.lapsed_answering_count.max(count);
                    }
                }
            }
            if endpoint.overdue_at.load() <= now + interval
                && now < endpoint.lease_end.load() + report.period * 2
            {
                late_backends.extend(
                    report
                        .offers
                        .iter()
                        .map(|offer| (offer.service_id, endpoint.get_id())),
                );
            }
        }
        visibility.lapse_deadlines.sort_unstable();
        visibility.endpoint_counts.rotate_right(1);
        visibility.endpoint_counts[0] = (
            self.leases.leased_count,
            self.leases.leased_count + self.leases.lapsed_count,
        );
        if self.leases.leased_count > 0 {
            (visibility.last_answering_count, visibility.last_leased_at) = (answering_count, now);
        }
        relayed_counts.sort_unstable_by(|left, right| right.cmp(left));
        let median_index = self.leases.leased_count.saturating_sub(1) as usize / 2;
        visibility.median_relayed_count =
            (relayed_counts.get(median_index).copied()).unwrap_or_default();
        visibility.has_unheard_gateway = (relayed_counts.first()).is_some_and(|highest| {
            !is_standalone || visibility.is_outnumbered(highest.leased_count, 0)
        });
        if !visibility.has_unheard_gateway {
            let times = relayed_counts.iter().map(|count| count.reported_at);
            visibility.all_heard_at = times.max().unwrap_or(now).max(visibility.all_heard_at);
        }
        self.is_snapshot_stale |= late_backends != visibility.late_backends;
        visibility.late_backends = late_backends;
        self.compare_with_peers(now);
    }

    /// Call it after a peer's report too, and then [`Self::update_state`].
    pub(super) fn compare_with_peers(&mut self, now: Instant) {
        let visibility = &self.visibility;
        let is_cut_off = self.is_cut_off(now);
        let has_partial_directory = visibility.has_unheard_gateway
            || is_cut_off
            || self.peers.iter_reports().any(|report| {
                report.gateway.state == GatewayState::Ready
                    && visibility.is_outnumbered(report.leased_count, 0)
            });
        self.is_snapshot_stale |= has_partial_directory != visibility.has_partial_directory;
        self.visibility.has_partial_directory = has_partial_directory;
        self.visibility.is_cut_off = is_cut_off;
        let leased_count = self.leases.leased_count as usize;
        let is_outnumbered = !self.is_standalone()
            && self.iter_remote_counts().any(|(count, _)| {
                count as usize / 2 > leased_count && count as usize >= leased_count + MIN_LOST_COUNT
            });
        self.visibility.outnumbered_since =
            is_outnumbered.then(|| self.visibility.outnumbered_since.unwrap_or(now));
        // A gateway that has started without most endpoints has no lapsed leases to show for them.
        let lacks_most_endpoints = (self.visibility.outnumbered_since).is_some_and(|time| {
            now - time > self.leases.get_lease_duration() * OUTNUMBERED_LEASE_COUNT
        });
        self.visibility.is_isolated = lacks_most_endpoints
            || self.has_lost_most_endpoints()
            || is_cut_off && !self.has_outlived_peers();
        if self.visibility.is_isolated || is_cut_off {
            // After an isolation the directory refills gradually, as after a start. The change of the state
            // or of `has_partial_directory` publishes `first_lease_end`.
            self.first_lease_end = now + self.leases.get_lease_duration();
            self.visibility.fill_end = now + self.leases.heartbeat_period;
        }
        let is_filling = now < self.visibility.fill_end;
        self.is_snapshot_stale |= is_filling != self.visibility.is_filling;
        self.visibility.is_filling = is_filling;
    }

    /// Whether other gateways may get endpoints, and then die, without this one learning of either.
    /// Endpoints count a dead gateway for less than a lease, so one that they count for longer runs.
    pub(super) fn is_partitioned(&self, now: Instant) -> bool {
        self.visibility.is_isolated
            || self.visibility.is_cut_off
            || self.visibility.has_unheard_gateway
                && now - self.visibility.all_heard_at > self.leases.get_lease_duration()
    }

    /// Whether routers should use this gateway only if they have no other. It sees the same on the small
    /// side of a partition as after the death of all that it has lost, and only they can tell which it is.
    pub fn is_last_resort(&self) -> bool {
        let may_be_partitioned = match self.get_max_peer_count() {
            None if self.is_standalone() => self.has_empty_directory(),
            None => self.leases.leased_count <= self.leases.lapsed_count,
            Some(count) => {
                count == 0 && self.leases.leased_count == 0 && self.peers.has_lost_member()
            }
        };
        self.state != GatewayState::Draining
            && (self.get_unready_cause())
                .map_or(may_be_partitioned, |cause| cause == UnreadyCause::Isolated)
    }

    /// Whether the gateway has neither configured nor former peers.
    pub(super) fn is_standalone(&self) -> bool {
        !self.config.expects_peers
            && !self.visibility.has_peer_list
            && !self.peers.has_had_members()
    }

    /// The most endpoints in lease that a member reports.
    fn get_max_peer_count(&self) -> Option<u32> {
        (self.peers.iter_reports().map(|report| report.leased_count)).max()
    }

    /// Whether every endpoint that the gateway has lost had already lost all other gateways.
    fn has_outlived_peers(&self) -> bool {
        self.visibility.last_answering_count == 1 && self.visibility.lapsed_answering_count <= 1
    }

    /// The other gateways' counts of endpoints in lease, each with the time of its report.
    fn iter_remote_counts(&self) -> impl Iterator<Item = (u32, Instant)> {
        let relayed = self.visibility.median_relayed_count;
        (self.peers.iter_reports())
            .map(|report| (report.leased_count, report.arrived_at))
            .chain([(relayed.leased_count, relayed.reported_at)])
    }

    /// Whether the gateway has never had an endpoint. Nothing then shows that it reaches the inside network.
    pub(super) fn has_empty_directory(&self) -> bool {
        self.registry.entries.is_empty()
    }

    /// Whether another gateway has twice as many endpoints, and reported that after it would have lost the dead ones.
    fn has_lost_most_endpoints(&self) -> bool {
        let (deadlines, leased_count) = (
            &self.visibility.lapse_deadlines,
            self.leases.leased_count as usize,
        );
        deadlines.len() >= MIN_LOST_COUNT
            && deadlines.len() > leased_count
            && self.iter_remote_counts().any(|(count, reported_at)| {
                let lost_count = deadlines.partition_point(|&time| time <= reported_at);
                count as usize / 2 > leased_count + deadlines.len() - lost_count
            })
    }

    /// Whether neither this gateway nor a peer that it hears has an endpoint, while other gateways may.
    /// If they are all dead instead, this one can serve nothing either.
    pub(super) fn is_cut_off(&self, now: Instant) -> bool {
        self.leases.leased_count == 0
            && now >= self.visibility.start_grace_end
            && now >= self.visibility.last_round_trip.1 + self.leases.get_lease_duration()
            && match self.get_max_peer_count() {
                None => !self.is_standalone(),
                Some(0) if self.has_empty_directory() => self.has_unheard_configured_peer(),
                // A peer that the endpoints had lost before they lapsed is no sign of a partition.
                Some(0) => {
                    usize::from(self.visibility.lapsed_answering_count)
                        > 1 + self.peers.iter_reports().count()
                        && self.peers.has_lost_member()
                }
                Some(_) => false,
            }
    }
}
