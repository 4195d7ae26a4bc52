//! What a controller reports to the operator.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{Claims, EndpointId, GatewayState, Incarnation, ServiceOffer};

/// The current state of a [`Controller`](crate::Controller).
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
    /// Its zone.
    pub zone: pumice_wire::ZoneId,
    /// What its credential entitles it to.
    pub claims: Claims,
    /// Whether that address is served.
    pub state: EndpointState,
    /// Whether `drained_endpoints` names it or its group.
    pub is_drained: bool,
    /// Whether it offers a TCP service over UDP, or the reverse. Such an offer is not in `offers`.
    pub has_protocol_mismatch: bool,
    /// The TCP flows in its latest heartbeat.
    pub flow_count: u32,
    /// The UDP flows with affinity in that heartbeat.
    pub udp_flow_count: u32,
    /// The offers in its latest heartbeat, with their figures.
    pub reported_offers: Vec<ServiceOffer>,
    /// The services for which it takes new flows. Their `flow_count` is 0.
    pub offers: Vec<ServiceOffer>,
    /// The backups in its latest heartbeat.
    pub backup_counts: crate::BackupCounts,
}
