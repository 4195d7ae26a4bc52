//! Joins the reports of an endpoint that has flows on more retired entries than one heartbeat lists.

use pumice_wire::{ConfigReport, ConfigVersion, RetiredCount};
use rangemap::RangeInclusiveMap;

/// Bounds the memory for one endpoint. Each entry with flows takes two ranges.
const MAX_RANGE_COUNT: usize = 1 << 18;

/// The latest count of each id that one process has reported for one copy.
///
/// An old count is safe to use, since one that has been reported as 0 is final.
#[derive(Clone, Debug, Default)]
pub(crate) struct PartialReports {
    version: ConfigVersion,
    flow_counts: RangeInclusiveMap<u64, u32>,
}

impl PartialReports {
    /// Takes the process's latest `report`. One that covers all ids needs no other, and is not stored.
    pub fn add_report(&mut self, report: &ConfigReport) {
        let ids = report.get_id_range();
        let is_complete = ids == (0..=u64::MAX);
        // A copy has no flows on the entries that it lacks, which says nothing about another copy.
        if is_complete || report.version != self.version || self.flow_counts.len() > MAX_RANGE_COUNT
        {
            self.version = report.version;
            self.flow_counts.clear();
        }
        if !is_complete && !ids.is_empty() {
            self.flow_counts.insert(ids, 0);
            for count in &report.flow_counts {
                (self.flow_counts).insert(count.id..=count.id, count.flow_count);
            }
        }
    }

    pub fn find_flow_count(&self, id: u64) -> Option<u32> {
        (self.flow_counts.get(&id).copied()).filter(|&count| count != RetiredCount::UNKNOWN)
    }
}

#[cfg(test)]
mod tests {
    use pumice_wire::MAX_RETIRED_COUNTS;

    use super::*;

    /// A report of `generation` with one flow on each of `entry_count` even ids, from `first_id` on.
    fn create_report(generation: u64, first_id: u64, entry_count: usize) -> ConfigReport {
        let ids = (first_id..).filter(|id| id % 2 == 0).take(entry_count);
        ConfigReport {
            version: ConfigVersion {
                generation,
                digest: 0,
            },
            secret_fingerprint: 0,
            first_id,
            flow_counts: ids.map(|id| RetiredCount { id, flow_count: 1 }).collect(),
        }
    }

    #[test]
    fn id_has_a_count_only_once_a_report_of_the_latest_copy_has_covered_it() {
        let mut reports = PartialReports::default();
        let mut add_report = |report| {
            reports.add_report(&report);
            [1, 2, 24, 25].map(|id| reports.find_flow_count(id))
        };
        let first_report = create_report(1, 0, MAX_RETIRED_COUNTS);
        assert_eq!(add_report(first_report), [Some(0), Some(1), None, None]);
        assert_eq!(add_report(create_report(1, 23, 1)), [0, 1, 1, 0].map(Some));
        assert_eq!(add_report(create_report(1, 23, 0)), [0, 1, 0, 0].map(Some));
        let mut report = create_report(2, 23, 1);
        report.flow_counts[0].flow_count = RetiredCount::UNKNOWN;
        assert_eq!(add_report(report), [None, None, None, Some(0)]);
    }

    #[test]
    fn report_with_an_empty_range_is_ignored() {
        let mut reports = PartialReports::default();
        reports.add_report(&ConfigReport {
            first_id: 100,
            ..create_report(1, 0, MAX_RETIRED_COUNTS)
        });
        assert_eq!(reports.find_flow_count(101), None);
    }
}
