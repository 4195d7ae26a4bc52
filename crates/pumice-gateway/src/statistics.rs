//! Counts for each destination and each backend, which the runtime takes from a worker periodically.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::AddAssign;
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{EndpointId, InnerAddress, Tuple};

/// Above the services of any configuration, each with a few results. A further pair is not counted.
const MAX_RESULT_COUNT: usize = 65_536;
/// Bucket `n` holds the latencies below 2^n ms, and the last one all others.
const LATENCY_BUCKET_COUNT: usize = 13;

/// What became of a connection or a segment: a family and a label, as in [`Counters::iter`](crate::Counters::iter).
pub type ResultName = (&'static str, &'static str);

/// The result of a completed handshake.
pub const CONNECTED: ResultName = ("event", "accept_forwarded");

/// The family of the results of a UDP service's datagrams. Their label is `forwarded`, or that of a refusal.
pub const DATAGRAM_FAMILY: &str = "datagram";

/// The handshakes of one backend.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BackendCounts {
    /// SYNs that it accepted.
    pub accept_count: u32,
    /// SYNs that it rejected because nothing listens.
    pub not_listening_count: u32,
    latency_buckets: [u32; LATENCY_BUCKET_COUNT],
}

impl BackendCounts {
    /// Records the time from a SYN to its answer or its timeout.
    pub fn record_latency(&mut self, latency: Duration) {
        let index =
            (latency.as_millis().checked_ilog2()).map_or(0, |exponent| exponent as usize + 1);
        let count = &mut self.latency_buckets[index.min(LATENCY_BUCKET_COUNT - 1)];
        *count = count.saturating_add(1);
    }

    /// The number of recorded latencies.
    pub fn get_sample_count(&self) -> u64 {
        self.latency_buckets.iter().copied().map(u64::from).sum()
    }

    /// The median latency, rounded down to 0 or to a power of two of milliseconds.
    pub fn get_median_latency(&self) -> Duration {
        let (half_count, mut count) = (self.get_sample_count().div_ceil(2), 0);
        let index = self.latency_buckets.iter().position(|&bucket| {
            count += u64::from(bucket);
            count >= half_count
        });
        Duration::from_millis((1 << index.unwrap_or(0)) / 2)
    }
}

impl AddAssign for BackendCounts {
    fn add_assign(&mut self, other: Self) {
        self.accept_count += other.accept_count;
        self.not_listening_count += other.not_listening_count;
        for (total, count) in self.latency_buckets.iter_mut().zip(other.latency_buckets) {
            *total += count;
        }
    }
}

/// The flow of a refusal, a reset or a mismatch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowSample {
    /// The inner addresses of its segment.
    pub tuple: Tuple,
    /// Where that segment came from.
    pub underlay: SocketAddr,
}

/// What has happened since [`Worker::take_statistics`](crate::Worker::take_statistics).
#[derive(Clone, Debug, Default)]
pub struct TrafficStatistics {
    /// By destination. That is absent unless it is a service or has exhausted the public pool.
    pub result_counts: HashMap<(Option<InnerAddress>, ResultName), u64>,
    /// By identifier.
    pub backends: HashMap<EndpointId, BackendCounts>,
    /// The latest flow with each result other than [`CONNECTED`].
    pub failures: BTreeMap<ResultName, FlowSample>,
}

impl TrafficStatistics {
    pub(crate) fn count_result(&mut self, destination: Option<InnerAddress>, name: ResultName) {
        if self.result_counts.len() < MAX_RESULT_COUNT {
            *self.result_counts.entry((destination, name)).or_default() += 1;
        }
    }

    /// Applies `update` to the counts of `acceptor_id`, unless it is outside.
    pub(crate) fn update_backend(
        &mut self,
        acceptor_id: EndpointId,
        update: impl FnOnce(&mut BackendCounts),
    ) {
        if acceptor_id.is_inside() {
            update(self.backends.entry(acceptor_id).or_default());
        }
    }
}

impl AddAssign<&Self> for TrafficStatistics {
    fn add_assign(&mut self, other: &Self) {
        for (&key, count) in &other.result_counts {
            *self.result_counts.entry(key).or_default() += count;
        }
        for (&endpoint_id, &counts) in &other.backends {
            *self.backends.entry(endpoint_id).or_default() += counts;
        }
        self.failures.extend(&other.failures);
    }
}
