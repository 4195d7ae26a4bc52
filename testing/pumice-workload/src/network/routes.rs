//! Which gateways are up, and which ones the emulated routers and DNS name.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::quality::FixedState;
use pumice_check::{Cluster, Micros, NEVER, Role, Steering, Target, to_micros};

use crate::Timeline;
use crate::timeline::contains_time;

#[derive(Debug, Default)]
struct GatewaySpans {
    /// Not started, killed, paused or isolated. A drained gateway may still forward.
    outages: Vec<Range<Micros>>,
    isolations: Vec<Range<Micros>>,
    /// The start of each outage, each restart and each drain, in order.
    failure_times: Vec<Micros>,
    drains: Vec<Range<Micros>>,
}

/// The scheduled state of the gateways. A gateway is **announced**, to routers and in DNS, from
/// `announcement_delay` after it starts until it drains or has been failed for `detection_delay`.
#[derive(Debug)]
pub struct Routes {
    gateways: Vec<GatewaySpans>,
    /// The announced gateways from each time on. The last non-empty set outlasts an empty one.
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

    /// Returns the announced gateways at `time`.
    pub fn get_announced_gateways(&self, time: Micros) -> &[u16] {
        let end = self.announcements.partition_point(|&(at, _)| at <= time);
        (self.announcements.get(end.saturating_sub(1))).map_or(&[], |(_, gateways)| gateways)
    }

    /// Returns the first time after `time` at which the announced gateways change, or [`NEVER`].
    pub fn get_next_change(&self, time: Micros) -> Micros {
        let index = self.announcements.partition_point(|&(at, _)| at <= time);
        self.announcements.get(index).map_or(NEVER, |&(at, _)| at)
    }

    /// Returns the gateway to which the routers send, at `time`, the datagrams of the sender whose
    /// addresses hash to `sender_hash`.
    pub fn select_gateway(&self, sender_hash: u64, time: Micros) -> Option<u16> {
        let gateways = self.get_announced_gateways(time);
        let hash_with = |gateway: u16| FixedState::default().hash_one((sender_hash, gateway));
        if self.is_modulo {
            let index = hash_with(u16::MAX).checked_rem(gateways.len() as u64)?;
            return Some(gateways[index as usize]);
        }
        (gateways.iter().copied()).max_by_key(|&gateway| hash_with(gateway))
    }
}

/// Returns the spans of the gateway `target`, and those in which it is not announced.
fn build_spans(
    timeline: &Timeline,
    target: Target,
    cluster: &Cluster,
) -> (GatewaySpans, Vec<Range<Micros>>) {
    let detection_delay = to_micros(cluster.detection_delay);
    // It is also the shortest withdrawal after a crash, so a `restart` makes the routers rehash twice.
    let announcement_delay = to_micros(cluster.announcement_delay);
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
        withdrawals.push(0..first.start + announcement_delay);
    }
    for (index, lifetime) in lifetimes.iter().enumerate() {
        let next_start = lifetimes.get(index + 1).map_or(NEVER, |next| next.start);
        let (spans, delay) = match lifetime.is_drained {
            true => (&mut drains, 0),
            false => (&mut outages, detection_delay),
        };
        spans.push(lifetime.end..next_start);
        let withdrawn_at = lifetime.end + delay;
        withdrawals.push(withdrawn_at..withdrawn_at.max(next_start) + announcement_delay);
    }
    let mut failure_times: Vec<_> = (outages.iter().chain(&drains))
        .map(|span| span.start)
        .collect();
    failure_times.sort_unstable();
    let spans = GatewaySpans {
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
