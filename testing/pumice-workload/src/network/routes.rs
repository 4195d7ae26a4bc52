//! Which gateways are up, and which ones the emulated routers and DNS name.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::quality::FixedState;
use pumice_check::{Cluster, Micros, NEVER, Role, Steering, Target, to_micros};

use crate::Timeline;
use crate::timeline::contains_time;

/// The least time from a gateway's start until its announcement. It is also the shortest withdrawal after a crash,
/// so a `restart` makes the routers rehash twice.
const MIN_ANNOUNCEMENT_DELAY: Micros = 500_000;
/// The time from a gateway's readiness until its announcement, in which every process of the run learns of it.
const PROPAGATION_DELAY: Micros = 100_000;

/// The start of a gateway process by an event.
#[derive(Debug)]
struct Start {
    event: usize,
    /// From then on, the gateway's announcement is that of this process.
    at: Micros,
    /// When the routers learn that the process is ready, or [`NEVER`] while that is unknown.
    ready_at: AtomicU64,
}

#[derive(Debug, Default)]
struct GatewaySpans {
    starts: Vec<Start>,
    /// Not started, killed, paused or isolated. A drained gateway may still forward.
    outages: Vec<Range<Micros>>,
    isolations: Vec<Range<Micros>>,
    /// The start of each outage, each restart and each drain, in order.
    failure_times: Vec<Micros>,
    drains: Vec<Range<Micros>>,
}

/// The state of the gateways. A gateway is **announced**, to routers and in DNS, from when it is ready, but at
/// least 0.5 s after it starts, until it drains or has been failed for `detection_delay`.
#[derive(Debug)]
pub struct Routes {
    gateways: Vec<GatewaySpans>,
    /// The gateways that are announced from each time on, if they are ready. The last non-empty set outlasts an empty one.
    announcements: Vec<(Micros, Vec<u16>)>,
    is_modulo: bool,
}

impl Routes {
    pub(crate) fn new(timeline: &Timeline, cluster: &Cluster) -> Self {
        let mut gateways = Vec::new();
        let mut changes = BTreeMap::<Micros, Vec<(u16, bool)>>::from([(0, Vec::new())]);
        let mut announced = BTreeSet::new();
        for target in (timeline.iter_targets()).take_while(|target| target.role == Role::Gateway) {
            let (spans, withdrawals) = build_spans(timeline, target, cluster);
            gateways.resize_with(target.index as usize, GatewaySpans::default);
            gateways.push(spans);
            let index = target.index as u16;
            announced.insert(index);
            for span in withdrawals {
                changes.entry(span.start).or_default().push((index, false));
                changes.entry(span.end).or_default().push((index, true));
            }
        }
        let mut announcements = Vec::new();
        for (&time, changes) in changes.range(..NEVER) {
            for &(index, is_announced) in changes {
                match is_announced {
                    true => announced.insert(index),
                    false => announced.remove(&index),
                };
            }
            if !announced.is_empty() {
                announcements.push((time, announced.iter().copied().collect()));
            }
        }
        Self {
            gateways,
            announcements,
            is_modulo: cluster.steering == Steering::EcmpModulo,
        }
    }

    /// Whether `gateway` has started and is not killed, paused or isolated at `time`.
    #[inline]
    pub fn is_live(&self, gateway: u16, time: Micros) -> bool {
        !contains_time(&self.gateways[usize::from(gateway)].outages, time)
    }

    /// Whether `gateway` is isolated at `time`.
    #[inline]
    pub fn is_isolated(&self, gateway: u16, time: Micros) -> bool {
        contains_time(&self.gateways[usize::from(gateway)].isolations, time)
    }

    /// Whether `gateway`, live at the start of `span`, fails or is drained within it.
    pub fn has_left(&self, gateway: u16, span: Range<Micros>) -> bool {
        let spans = &self.gateways[usize::from(gateway)];
        let count_failures = |time| spans.failure_times.partition_point(|&at| at <= time);
        count_failures(span.start) != count_failures(span.end)
            || (spans.drains.iter()).any(|drain| drain.start <= span.end && span.start < drain.end)
    }

    /// Makes each process of `gateway` that an event starts wait for [`Self::record_readiness`]. Otherwise it
    /// counts as ready at once.
    pub fn require_readiness(&mut self, gateway: u16) {
        (self.gateways[usize::from(gateway)].starts.iter_mut())
            .for_each(|start| *start.ready_at.get_mut() = NEVER);
    }

    /// Records that the gateway which `event` has started became ready at `time`.
    pub fn record_readiness(&self, event: usize, time: Micros) {
        let mut starts = self.gateways.iter().flat_map(|spans| &spans.starts);
        if let Some(start) = starts.find(|start| start.event == event) {
            start.ready_at.fetch_min(time + PROPAGATION_DELAY, Relaxed);
        }
    }

    /// Yields the announced gateways at `time`. If none is ready, those are all that the schedule has.
    pub fn iter_announced_gateways(&self, time: Micros) -> impl Iterator<Item = u16> + Clone {
        let gateways = self.get_scheduled_gateways(time).iter().copied();
        let is_ready = move |gateway| self.get_ready_time(gateway, time) <= time;
        let has_ready_gateway = gateways.clone().any(is_ready);
        gateways.filter(move |&gateway| !has_ready_gateway || is_ready(gateway))
    }

    /// Returns the first time after `time` at which the announced gateways may change, or [`NEVER`].
    pub fn get_next_change(&self, time: Micros) -> Micros {
        let index = self.announcements.partition_point(|&(at, _)| at <= time);
        let scheduled_at = self.announcements.get(index).map_or(NEVER, |&(at, _)| at);
        (self.get_scheduled_gateways(time).iter())
            .map(|&gateway| self.get_ready_time(gateway, time))
            .filter(|&ready_at| ready_at > time)
            .map(|ready_at| ready_at.min(time + PROPAGATION_DELAY))
            .fold(scheduled_at, Micros::min)
    }

    /// Returns the gateway to which the routers send, at `time`, the datagrams of the sender whose
    /// addresses hash to `sender_hash`.
    pub fn select_gateway(&self, sender_hash: u64, time: Micros) -> Option<u16> {
        let mut gateways = self.iter_announced_gateways(time);
        let hash_with = |gateway: u16| FixedState::default().hash_one((sender_hash, gateway));
        if self.is_modulo {
            let index = hash_with(u16::MAX).checked_rem(gateways.clone().count() as u64)?;
            return gateways.nth(index as usize);
        }
        gateways.max_by_key(|&gateway| hash_with(gateway))
    }

    fn get_scheduled_gateways(&self, time: Micros) -> &[u16] {
        let end = self.announcements.partition_point(|&(at, _)| at <= time);
        (self.announcements.get(end.saturating_sub(1))).map_or(&[], |(_, gateways)| gateways)
    }

    /// The `ready_at` of the process of `gateway` that the routers know of at `time`.
    #[inline]
    fn get_ready_time(&self, gateway: u16, time: Micros) -> Micros {
        (self.gateways[usize::from(gateway)].starts.iter())
            .rfind(|start| start.at <= time)
            .map_or(0, |start| start.ready_at.load(Relaxed))
    }
}

/// Returns the spans of the gateway `target`, and those in which it is not announced.
fn build_spans(
    timeline: &Timeline,
    target: Target,
    cluster: &Cluster,
) -> (GatewaySpans, Vec<Range<Micros>>) {
    let detection_delay = to_micros(cluster.detection_delay);
    let isolations = timeline.get_isolations(target).to_vec();
    let mut outages = [timeline.get_pauses(target), &isolations].concat();
    let mut withdrawals: Vec<_> = (outages.iter())
        .map(|span| span.start + detection_delay..span.end)
        .collect();
    let mut drains = Vec::new();
    let lifetimes = timeline.get_lifetimes(target);
    if let Some(first) = lifetimes
        .first()
        .filter(|lifetime| lifetime.start_event.is_some())
    {
        outages.push(0..first.start);
        withdrawals.push(0..first.start + MIN_ANNOUNCEMENT_DELAY);
    }
    for (index, lifetime) in lifetimes.iter().enumerate() {
        let next_start = lifetimes.get(index + 1).map_or(NEVER, |next| next.start);
        let (spans, delay) = match lifetime.is_drained {
            true => (&mut drains, 0),
            false => (&mut outages, detection_delay),
        };
        spans.push(lifetime.end..next_start);
        let withdrawn_at = lifetime.end + delay;
        withdrawals.push(withdrawn_at..withdrawn_at.max(next_start) + MIN_ANNOUNCEMENT_DELAY);
    }
    let mut failure_times: Vec<_> = (outages.iter().chain(&drains))
        .map(|span| span.start)
        .collect();
    failure_times.sort_unstable();
    let starts = lifetimes
        .iter()
        .enumerate()
        .filter_map(|(index, lifetime)| {
            // The routers keep the route of a crashed predecessor until they have detected its end.
            let crashed = lifetimes[..index].last().filter(|own| !own.is_drained);
            Some(Start {
                event: lifetime.start_event?,
                at: (lifetime.start).max(crashed.map_or(0, |own| own.end + detection_delay)),
                ready_at: AtomicU64::new(0),
            })
        });
    let spans = GatewaySpans {
        starts: starts.collect(),
        outages: merge_spans(outages),
        isolations,
        failure_times,
        drains,
    };
    (spans, merge_spans(withdrawals))
}

/// Returns the union of `spans` as ordered, disjoint and non-empty spans.
fn merge_spans(mut spans: Vec<Range<Micros>>) -> Vec<Range<Micros>> {
    spans.retain(|span| !span.is_empty());
    spans.sort_unstable_by_key(|span| span.start);
    spans.dedup_by(|next, last| {
        let is_overlapping = next.start <= last.end;
        if is_overlapping {
            last.end = last.end.max(next.end);
        }
        is_overlapping
    });
    spans
}
