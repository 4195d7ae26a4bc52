//! The values of one scrape, and their encoding in the OpenMetrics text format.

use std::collections::BTreeMap;
use std::fmt;

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use hdrhistogram::Histogram;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use super::error::ApiError;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// From a round trip in a rack to beyond P4's 2 s.
const LATENCY_BOUNDS_MICROS: [u64; 13] = [
    250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000,
    2_000_000,
];
type Labels = Vec<(&'static str, String)>;

/// The descriptions of related metrics.
#[derive(Debug)]
pub struct MetricGroup {
    /// Their heading in the reference.
    pub title: &'static str,
    /// Each series without the prefix `pumice_`, such as `drops_total{reason}`, and its help text.
    pub metrics: &'static [(&'static str, &'static str)],
}

/// Metrics by name, without the prefix `pumice_`. No label value may need escaping.
#[derive(Debug)]
pub struct Scrape {
    groups: &'static [MetricGroup],
    counters: BTreeMap<String, Vec<(Labels, f64)>>,
    gauges: BTreeMap<String, Vec<(Labels, f64)>>,
    /// One for each worker, in microseconds.
    pub(super) recovery_latencies: Vec<Histogram<u64>>,
}

impl Scrape {
    /// `groups` must describe every metric that is added.
    pub fn new(groups: &'static [MetricGroup]) -> Self {
        Self {
            groups,
            counters: BTreeMap::new(),
            gauges: BTreeMap::new(),
            recovery_latencies: Vec::new(),
        }
    }

    /// Adds a series whose name gets the suffix `_total`.
    pub fn add_counter<const N: usize>(
        &mut self,
        name: &str,
        labels: [(&'static str, String); N],
        value: f64,
    ) {
        self.counters
            .entry(name.into())
            .or_default()
            .push((labels.into(), value));
    }

    /// Adds a series.
    pub fn add_gauge<const N: usize>(
        &mut self,
        name: &str,
        labels: [(&'static str, String); N],
        value: f64,
    ) {
        self.gauges
            .entry(name.into())
            .or_default()
            .push((labels.into(), value));
    }

    fn find_help<'a>(
        &self,
        name: &str,
        suffix: &str,
        labels: impl Iterator<Item = &'a str>,
    ) -> &'static str {
        let series = match Vec::from_iter(labels).join(",").as_str() {
            "" => format!("{name}{suffix}"),
            labels => format!("{name}{suffix}{{{labels}}}"),
        };
        let mut metrics = self.groups.iter().flat_map(|group| group.metrics);
        let description = metrics.find(|(described, _)| *described == series);
        debug_assert!(description.is_some(), "no `MetricGroup` describes {series}");
        description.map_or("", |(_, help)| help)
    }

    fn encode_recovery_latency(&self, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
        if self.recovery_latencies.is_empty() {
            return Ok(());
        }
        let mut buckets =
            Vec::from_iter(LATENCY_BOUNDS_MICROS.map(|micros| (micros as f64 / 1e6, 0)));
        buckets.push((f64::INFINITY, 0));
        let (mut sum_s, mut count) = (0.0, 0);
        for histogram in &self.recovery_latencies {
            for item in histogram.iter_recorded() {
                let micros = histogram.median_equivalent(item.value_iterated_to());
                buckets[LATENCY_BOUNDS_MICROS.partition_point(|&bound| bound < micros)].1 +=
                    item.count_at_value();
            }
            sum_s += histogram.mean() * histogram.len() as f64 / 1e6;
            count += histogram.len();
        }
        let name = "recovery_latency_seconds";
        let help = self.find_help(name, "_bucket", ["le"].into_iter());
        (encoder.encode_descriptor(name, help, None, MetricType::Histogram)?)
            .encode_histogram::<NoLabelSet>(sum_s, count, &buckets, None)
    }
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        for (families, metric_type, suffix) in [
            (&self.counters, MetricType::Counter, "_total"),
            (&self.gauges, MetricType::Gauge, ""),
        ] {
            for (name, series) in families {
                let help = self.find_help(name, suffix, series[0].0.iter().map(|label| label.0));
                let mut family = encoder.encode_descriptor(name, help, None, metric_type)?;
                for (labels, value) in series {
                    let mut metric = family.encode_family(labels)?;
                    match metric_type {
                        MetricType::Counter => {
                            metric.encode_counter::<NoLabelSet, _, f64>(value, None)?
                        }
                        _ => metric.encode_gauge(value)?,
                    }
                }
            }
        }
        self.encode_recovery_latency(&mut encoder)
    }
}

impl IntoResponse for Scrape {
    fn into_response(self) -> Response {
        let mut registry = Registry::with_prefix("pumice");
        registry.register_collector(Box::new(self));
        let mut body = String::new();
        match text::encode(&mut body, &registry) {
            Ok(()) => ([(header::CONTENT_TYPE, CONTENT_TYPE)], body).into_response(),
            Err(error) => ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error).into_response(),
        }
    }
}
