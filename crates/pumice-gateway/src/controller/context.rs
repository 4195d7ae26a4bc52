//! The inputs that the controller passes to its components.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{DatagramHeader, Frame, Horizon, Instant, Outbox, Route};

use super::LEASE_PERIOD_COUNT;
use super::endpoint_directory::Registry;
use super::membership::Membership;
use crate::GatewayConfig;
use crate::policy::Policy;

/// A frame with this many bytes of entries fits the smallest datagram.
const MAX_PAGE_LENGTH: usize = 1024;

/// The results of the latest pass over the directory.
#[derive(Clone, Copy)]
pub(super) struct LeaseSummary {
    pub checked_at: Instant,
    pub leased_count: u32,
    pub lapsed_count: u32,
    /// The period that endpoints are told. It is at least the configured one.
    pub heartbeat_period: Duration,
    /// Whether many heartbeats arrive late. Silence then shows a queue, and whatever it provokes would lengthen that.
    pub is_congested: bool,
    /// From then on, a UDP backend that has not learned of a longer period may take flows beyond its last thresholds.
    pub thresholds_expire_at: Instant,
}

impl LeaseSummary {
    pub fn new(now: Instant, heartbeat_period: Duration) -> Self {
        Self {
            checked_at: now,
            leased_count: 0,
            lapsed_count: 0,
            heartbeat_period,
            is_congested: false,
            thresholds_expire_at: Instant::MAX,
        }
    }

    /// Under congestion, the queues that delay heartbeats delay queries and segments too.
    pub fn get_min_horizon(&self) -> Horizon {
        Horizon::from_duration(self.heartbeat_period / 2 * u32::from(self.is_congested))
    }

    pub fn get_lease_duration(&self) -> Duration {
        self.heartbeat_period * LEASE_PERIOD_COUNT
    }
}

/// What every component may read during one call.
pub(super) struct Context<'a> {
    pub now: Instant,
    pub config: &'a GatewayConfig,
    pub policy: &'a Policy,
    pub leases: LeaseSummary,
}

/// Creates a [`Context`]. Unlike a method, it leaves the other fields of `$owner` free for mutable borrows.
macro_rules! borrow_context {
    ($owner:expr, $now:expr) => {
        &$crate::controller::context::Context {
            now: $now,
            config: &$owner.config,
            policy: &$owner.policy,
            leases: $owner.leases,
        }
    };
}
pub(super) use borrow_context;

/// A [`Context`] with the two components that most others read.
pub(super) struct ClusterView<'a> {
    pub context: &'a Context<'a>,
    pub registry: &'a Registry,
    pub membership: &'a Membership,
}

/// Creates a [`ClusterView`], as [`borrow_context`] does.
macro_rules! borrow_view {
    ($owner:expr, $now:expr) => {
        &$crate::controller::context::ClusterView {
            context: $crate::controller::context::borrow_context!($owner, $now),
            registry: &$owner.directory.registry,
            membership: &$owner.membership,
        }
    };
}
pub(super) use borrow_view;

/// Queues `frame` for the gateway with the control address `address`.
pub(super) fn send_to_peer(
    outbox: &mut Outbox,
    policy: &Policy,
    address: SocketAddr,
    frame: &Frame<'_>,
) {
    let route = Route {
        address,
        header: DatagramHeader::default(),
        is_bundled: true,
        signer: Some(&policy.peer_signer),
    };
    outbox.push_frame(&route, frame);
}

/// Encodes `entries` for as many frames as they need.
pub(super) fn encode_pages<'a>(entries: impl Iterator<Item = impl Field<'a>>) -> Vec<Vec<u8>> {
    let mut pages = Vec::<Vec<u8>>::new();
    for bytes in entries.map(|entry| encode(&entry)) {
        match pages.last_mut() {
            Some(page) if page.len() + bytes.len() <= MAX_PAGE_LENGTH => page.extend(bytes),
            _ => pages.push(bytes),
        }
    }
    pages
}
