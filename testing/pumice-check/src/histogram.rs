//! A latency histogram that merges and serializes without loss.

use serde::{Deserialize, Serialize};

use crate::{Micros, NEVER};

/// With two significant digits, a percentile is at most 0.8% too high.
const SIGNIFICANT_DIGITS: u8 = 2;

/// Counts of latencies, and their exact maximum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "SparseHistogram", into = "SparseHistogram")]
pub struct Histogram {
    counts: hdrhistogram::Histogram<u64>,
    max: Micros,
}

/// The serialized form: the highest value and the count of each non-empty bucket.
#[derive(Default, Serialize, Deserialize)]
struct SparseHistogram {
    buckets: Vec<(Micros, u64)>,
    max: Micros,
}

impl Histogram {
    /// Counts `latency`.
    pub fn record(&mut self, latency: Micros) {
        self.record_count(latency, 1);
        self.max = self.max.max(latency);
    }

    /// Adds the counts of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.counts += &other.counts;
        self.max = self.max.max(other.max);
    }

    /// Returns the nearest-rank percentiles.
    pub fn get_percentiles(&self) -> Percentiles {
        let get_quantile =
            |quantile| to_millis(self.counts.value_at_quantile(quantile).min(self.max));
        Percentiles {
            count: self.counts.len(),
            p50: get_quantile(0.5),
            p99: get_quantile(0.99),
            p999: get_quantile(0.999),
            max: to_millis(self.max),
        }
    }

    fn record_count(&mut self, latency: Micros, count: u64) {
        (self.counts.record_n(latency.min(NEVER), count))
            .expect("the histogram grows to any value");
    }
}

impl Default for Histogram {
    fn default() -> Self {
        SparseHistogram::default().into()
    }
}

impl From<SparseHistogram> for Histogram {
    fn from(SparseHistogram { buckets, max }: SparseHistogram) -> Self {
        let counts =
            hdrhistogram::Histogram::new(SIGNIFICANT_DIGITS).expect("up to 5 digits are valid");
        let mut histogram = Self { counts, max };
        for (latency, count) in buckets {
            histogram.record_count(latency, count);
        }
        histogram
    }
}

impl From<Histogram> for SparseHistogram {
    fn from(Histogram { counts, max }: Histogram) -> Self {
        let buckets = (counts.iter_recorded())
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()));
        Self {
            buckets: buckets.collect(),
            max,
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
