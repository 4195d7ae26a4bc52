//! What a controller reports to the operator.

#[cfg(feature = "fault-injection")]
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{Claims, EndpointId, GatewayState, Incarnation, Instant, ServiceOffer};

use super::Controller;
use super::placement::is_drained;

/// The current state of a [`Controller`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ControllerStatus {
    /// Whether the gateway takes flows.
    pub state: GatewayState,
    /// The directory entries in any state.
    pub endpoint_count: usize,
    /// Those in lease.
    pub leased_endpoint_count: usize,
    /// Those that have departed.
    pub departed_endpoint_count: usize,
    /// Those in lease that ask to be spared some new flows.
    pub shedding_endpoint_count: usize,
    /// The live gateways, this one included.
    pub gateway_count: usize,
    /// The period that endpoints are told. A lease is three periods.
    pub heartbeat_period: Duration,
}

/// Whether an endpoint's address is served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EndpointState {
    /// It is.
    Leased,
    /// The lease has ended, but the endpoint may return.
    Lapsed,
    /// The incarnation said goodbye or another process bound its socket address, and never returns.
    Departed,
}

/// One directory entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EndpointStatus {
    /// The identifier.
    pub endpoint_id: EndpointId,
    /// Its newest known incarnation.
    pub incarnation: Incarnation,
    /// That incarnation's start on the cluster time, in milliseconds.
    pub epoch: u64,
    /// Its underlay address.
    pub address: SocketAddr,
    /// What its credential entitles it to.
    pub claims: Claims,
    /// Whether that address is served.
    pub state: EndpointState,
    /// Whether `drained_endpoints` names it or its group.
    pub is_drained: bool,
    /// The flows in its latest heartbeat.
    pub flow_count: u32,
    /// The offers in its latest heartbeat, with their figures.
    pub reported_offers: Vec<ServiceOffer>,
    /// The services for which it takes new flows. Their `flow_count` is 0.
    pub offers: Vec<ServiceOffer>,
    /// The backups in its latest heartbeat.
    pub backup_counts: crate::BackupCounts,
}

impl Controller {
    /// The current state. It takes time linear in the directory's size.
    pub fn get_status(&self, now: Instant) -> ControllerStatus {
        let entries = self.registry.entries.values();
        let count_state = |state| {
            entries
                .clone()
                .filter(|entry| entry.get_state(now) == state)
                .count()
        };
        ControllerStatus {
            state: self.get_state(),
            endpoint_count: entries.len(),
            leased_endpoint_count: count_state(EndpointState::Leased),
            departed_endpoint_count: count_state(EndpointState::Departed),
            shedding_endpoint_count: (entries.clone())
                .filter(|entry| entry.endpoint.is_leased(now) && entry.endpoint.is_saturated(now))
                .count(),
            gateway_count: self.membership.get_gateway_list().gateways.len(),
            heartbeat_period: self.leases.heartbeat_period,
        }
    }

    /// The backups under each key, as last reported by every endpoint that has not departed.
    #[cfg(feature = "fault-injection")]
    pub fn get_key_usage(&self) -> BTreeMap<pumice_wire::KeyId, u64> {
        let mut totals = BTreeMap::new();
        for usage in self
            .registry
            .entries
            .values()
            .flat_map(|entry| &entry.report.backup_counts.usages)
        {
            *totals.entry(usage.key_id).or_default() += u64::from(usage.backup_count);
        }
        totals
    }

    /// The directory, in identifier order.
    pub fn iter_endpoints(&self, now: Instant) -> impl Iterator<Item = EndpointStatus> {
        self.registry.entries.values().map(move |entry| {
            let mut status = entry.get_status(now);
            let drained_ids = &self.policy.settings.drained_endpoints;
            status.is_drained = is_drained(drained_ids, status.endpoint_id, entry.get_group_id());
            if status.is_drained {
                status.offers.clear();
            }
            status
        })
    }
}
