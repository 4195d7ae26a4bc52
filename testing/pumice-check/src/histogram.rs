//! A sparse latency histogram that merges and serializes without loss.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Micros;

/// Significant bits kept of each value, so a percentile is at most 0.8% too high.
const PRECISION_BITS: u32 = 8;

/// Counts of latencies, each rounded up to its bucket's limit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    buckets: BTreeMap<Micros, u64>,
    max: Micros,
}

impl Histogram {
    /// Counts `latency`.
    pub fn record(&mut self, latency: Micros) {
        let rounded_bits = (Micros::BITS - latency.leading_zeros()).saturating_sub(PRECISION_BITS);
        *self
            .buckets
            .entry(latency | ((1 << rounded_bits) - 1))
            .or_default() += 1;
        self.max = self.max.max(latency);
    }

    /// Adds the counts of `other`.
    pub fn merge(&mut self, other: &Self) {
        for (&limit, count) in &other.buckets {
            *self.buckets.entry(limit).or_default() += count;
        }
        self.max = self.max.max(other.max);
    }

    /// Returns the nearest-rank percentiles.
    pub fn get_percentiles(&self) -> Percentiles {
        let count: u64 = self.buckets.values().sum();
        let get_percentile = |per_mille: u64| {
            let mut cumulative = 0;
            let bucket = self.buckets.iter().find(|&(_, bucket_count)| {
                cumulative += bucket_count;
                cumulative * 1000 >= count * per_mille
            });
            to_millis(bucket.map_or(0, |(&limit, _)| limit.min(self.max)))
        };
        Percentiles {
            count,
            p50: get_percentile(500),
            p99: get_percentile(990),
            p999: get_percentile(999),
            max: to_millis(self.max),
        }
    }
}

/// A latency distribution in milliseconds. All are 0 when `count` is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    /// The number of samples.
    pub count: u64,
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The 99.9th percentile.
    pub p999: f64,
    /// The exact maximum.
    pub max: f64,
}

pub(crate) fn to_millis(micros: Micros) -> f64 {
    micros as f64 / 1e3
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_percentiles_are_never_low_and_within_one_percent() {
        let mut halves = [Histogram::default(), Histogram::default()];
        (1..=10_000).for_each(|rank| halves[rank as usize % 2].record(rank * 1000));
        let [mut merged, other] = halves;
        merged.merge(&other);
        let percentiles = merged.get_percentiles();
        assert_eq!((percentiles.count, percentiles.max), (10_000, 10_000.0));
        let Percentiles { p50, p99, p999, .. } = percentiles;
        for (actual, expected) in [(p50, 5000.0), (p99, 9900.0), (p999, 9990.0)] {
            assert!((expected..expected * 1.01).contains(&actual), "{actual}");
        }
        assert_eq!(
            Histogram::default().get_percentiles(),
            Percentiles::default()
        );
    }
}
