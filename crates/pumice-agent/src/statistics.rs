//! An endpoint's totals for each service and each gateway.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_wire::{Claims, InnerAddress, Instant, ServiceOffer};

use crate::FlowError;
use crate::response_sampler::ResponseSampler;

/// A segment searches the services in order. Further ones share one entry.
const MAX_SERVICE_COUNT: usize = 32;
/// Beyond it the totals of all gateways start again at 0.
const MAX_GATEWAY_COUNT: usize = 1024;

/// The flows of one inner address: the one that they were opened to, or accepted on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ServiceCounts {
    /// `None` for all addresses beyond the first 32.
    pub address: Option<InnerAddress>,
    /// Handshakes begun.
    pub connection_count: u64,
    /// TCP payload sent, with retransmissions.
    pub sent_bytes: u64,
    /// TCP payload received, with duplicates.
    pub received_bytes: u64,
    /// RSTs from the peer's TCP.
    pub received_reset_count: u64,
    /// Flows that a gateway refused or reset, or that timed out.
    pub failure_counts: Vec<(FlowError, u64)>,
    /// Present on the address of a service's listener.
    pub(crate) response_sampler: Option<Box<ResponseSampler>>,
}

/// What has happened to the flows on one gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GatewayCounts {
    /// Segments that had no answer in time.
    pub timeout_count: u64,
    /// Flows that then left for another gateway.
    pub move_count: u64,
}

/// Totals since the agent started.
#[derive(Clone, Debug, Default)]
pub struct Statistics {
    /// In the order of their first flows.
    pub services: Vec<ServiceCounts>,
    /// By data address.
    pub gateways: BTreeMap<SocketAddr, GatewayCounts>,
}

impl Statistics {
    #[inline]
    pub(crate) fn get_service_mut(&mut self, address: InnerAddress) -> &mut ServiceCounts {
        let services = &mut self.services;
        let index = (services.iter())
            .position(|counts| counts.address.is_none_or(|other| other == address));
        let index = index.unwrap_or_else(|| {
            let address = (services.len() < MAX_SERVICE_COUNT).then_some(address);
            services.push(ServiceCounts {
                address,
                ..ServiceCounts::default()
            });
            services.len() - 1
        });
        &mut services[index]
    }

    /// Writes into `offer` the figures of its port on the addresses of `claims`.
    pub(crate) fn complete_offer(&self, now: Instant, claims: &Claims, offer: &mut ServiceOffer) {
        let (port, mut received_bytes, mut sent_bytes) = (offer.port, 0, 0);
        for ip in claims.iter_addresses() {
            let address = Some(InnerAddress { ip, port });
            if let Some(counts) = (self.services.iter()).find(|counts| counts.address == address) {
                received_bytes += counts.received_bytes;
                sent_bytes += counts.sent_bytes;
                offer.response_times = (offer.response_times)
                    .or_else(|| counts.response_sampler.as_ref()?.summarize_samples(now));
            }
        }
        offer.payload_kibibytes = ((received_bytes >> 10) as u32, (sent_bytes >> 10) as u32);
    }

    pub(crate) fn get_gateway_mut(&mut self, address: SocketAddr) -> &mut GatewayCounts {
        if self.gateways.len() > MAX_GATEWAY_COUNT {
            self.gateways.clear();
        }
        self.gateways.entry(address).or_default()
    }
}

impl ServiceCounts {
    pub(crate) fn count_failure(&mut self, error: FlowError) {
        match self
            .failure_counts
            .iter_mut()
            .find(|(other, _)| *other == error)
        {
            Some((_, count)) => *count += 1,
            None => self.failure_counts.push((error, 1)),
        }
    }
}
