//! The bounds that a backend reports on the draws of its plain flows.

use std::collections::{BTreeMap, BTreeSet};

use pumice_wire::{FlowHashKind, Instant, ServiceId, Threshold};

use super::cookies::MAX_COOKIE_AGE;

/// A draw is rounded up to this many significant bits. That adds at most a quarter to the
/// candidates of a lookup, and bounds the table at 124 entries for each service and kind.
const SIGNIFICANT_BITS: u32 = 3;

#[derive(Debug, Default)]
struct Usage {
    flow_count: u32,
    /// Covers SYN cookies, and keeps short flows from changing the report with each connection.
    retained_until: Instant,
    /// Every report that was built after this time has covered it.
    live_since: Instant,
}

/// A histogram of draws, for each service and kind of flow hash.
#[derive(Debug, Default)]
pub(crate) struct Thresholds {
    usages: BTreeMap<Threshold, Usage>,
    /// The services whose thresholds may have risen. The reporter takes them.
    pub raised_ids: BTreeSet<ServiceId>,
}

impl Thresholds {
    /// Covers `threshold` for the lifetime of a cookie. Returns whether that raises the report.
    pub fn reserve(&mut self, now: Instant, threshold: Threshold) -> bool {
        let is_covered = self.iter_covering_usages(now, threshold).next().is_some();
        let covered_at = (!self.get_usage(threshold).is_live(now))
            .then(|| self.find_cover_time(now, threshold).unwrap_or(now));
        let usage = self.get_usage(threshold);
        usage.live_since = covered_at.unwrap_or(usage.live_since);
        usage.retained_until = now + MAX_COOKIE_AGE;
        (self.raised_ids).extend((!is_covered).then_some(threshold.service_id));
        !is_covered
    }

    /// The time after which every report has covered `threshold`, if [`Self::reserve`] has made them.
    pub fn find_cover_time(&self, now: Instant, threshold: Threshold) -> Option<Instant> {
        let usages = self.iter_covering_usages(now, threshold);
        usages.map(|usage| usage.live_since).min()
    }

    fn iter_covering_usages(
        &self,
        now: Instant,
        threshold: Threshold,
    ) -> impl Iterator<Item = &Usage> {
        let highest = Threshold {
            max_draw: u32::MAX,
            ..threshold
        };
        let usages = self
            .usages
            .range(threshold..=highest)
            .map(|(_, usage)| usage);
        usages.filter(move |usage| usage.is_live(now))
    }

    pub fn add_flow(&mut self, threshold: Threshold) {
        let usage = self.get_usage(threshold);
        usage.flow_count += 1;
        if usage.flow_count == 1 {
            self.raised_ids.insert(threshold.service_id);
        }
    }

    pub fn remove_flow(&mut self, threshold: Threshold) {
        self.get_usage(threshold).flow_count -= 1;
    }

    /// The highest draws in use for `service_id`, by [`FlowHashKind`]. It forgets the unused ones above them.
    pub fn build_report(&mut self, now: Instant, service_id: ServiceId) -> [Option<u32>; 2] {
        [FlowHashKind::Tuple, FlowHashKind::Source].map(|kind| {
            let [lowest, highest] = [0, u32::MAX].map(|max_draw| Threshold {
                service_id,
                kind,
                max_draw,
            });
            loop {
                let (&threshold, usage) = self.usages.range(lowest..=highest).next_back()?;
                if usage.is_live(now) {
                    return Some(threshold.max_draw);
                }
                self.usages.remove(&threshold);
            }
        })
    }

    fn get_usage(&mut self, mut threshold: Threshold) -> &mut Usage {
        let shift = threshold.max_draw.leading_zeros() + SIGNIFICANT_BITS;
        threshold.max_draw |= u32::MAX.unbounded_shr(shift);
        self.usages.entry(threshold).or_default()
    }
}

impl Usage {
    fn is_live(&self, now: Instant) -> bool {
        self.flow_count > 0 || now < self.retained_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_covers_each_flow_and_falls_when_the_highest_ends() {
        let create_threshold = |max_draw| Threshold {
            service_id: ServiceId(1),
            kind: FlowHashKind::Tuple,
            max_draw,
        };
        let (mut thresholds, start) = (Thresholds::default(), Instant::ZERO);
        for (draw, expected_rise) in [(1000, true), (1023, false), (3, false), (70_000, true)] {
            assert_eq!(
                thresholds.reserve(start, create_threshold(draw)),
                expected_rise
            );
            thresholds.add_flow(create_threshold(draw));
        }
        let later = start + MAX_COOKIE_AGE;
        assert_eq!(
            thresholds.build_report(later, ServiceId(1)),
            [Some(81_919), None]
        );
        thresholds.remove_flow(create_threshold(70_000));
        assert_eq!(
            thresholds.build_report(start, ServiceId(1)),
            [Some(81_919), None]
        );
        assert_eq!(
            thresholds.build_report(later, ServiceId(1)),
            [Some(1023), None]
        );
    }
}
