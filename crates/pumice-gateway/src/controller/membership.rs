//! The other gateways, and what their reports imply for this one's state.

mod catch_up;
mod configured_peers;
mod demotion;
mod missing_backends;
mod peers;
mod relay_hints;
#[cfg(test)]
mod tests;
mod visibility;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::{EndpointId, Frame, GatewayInfo, GatewayState, Instant, Outbox};

use self::catch_up::CatchUp;
pub(super) use self::configured_peers::send_secret_mismatch;
use self::demotion::{Demotion, DemotionHold};
pub(crate) use self::missing_backends::MissingBackends;
pub use self::peers::PeerSummaries;
pub(super) use self::peers::{MAX_REPORT_COUNT, Peers, StatusChange};
use self::relay_hints::RelayHints;
pub(crate) use self::relay_hints::{RedirectTargets, RelayGroups};
pub(super) use self::visibility::Visibility;
use super::context::{Context, LeaseSummary};
use super::endpoint_directory::{Receiver, Registry};
use crate::gateway_list::GatewayList;
use crate::keys::KeyedHasher;
use crate::snapshot::BalancerKey;
use crate::{DropReason, GatewayConfig};

/// Why a gateway is *starting*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum UnreadyCause {
    #[error("its peer {0} has another cluster secret; copy the current key file to it and reload")]
    OtherClusterSecret(SocketAddr),
    #[error(
        "it has lost most of its endpoints, or hears no endpoint and no peer; check its network"
    )]
    Isolated,
    #[error(
        "a peer runs version 0.3, and this gateway's saved configuration differs from its changed file; if the site has returned to 0.3 since the save, stop it and delete the `cluster-config*` files in every gateway's `state_directory`, and otherwise undo the change"
    )]
    StateBeforeRollback,
    #[error("it is fetching the directory from its peers")]
    CatchingUp,
}

/// Keeps the gateway list and this gateway's state.
///
/// The state changes only in [`Self::set_state`]. Call that after each method that can change
/// [`Self::get_unready_cause`], and tell the peers if it returns `true`.
pub(super) struct Membership {
    own_entry: GatewayInfo,
    peers: Peers,
    catch_up: CatchUp,
    visibility: Visibility,
    demotion: DemotionHold,
    relay_hints: RelayHints,
    gateway_list: Arc<GatewayList>,
    is_snapshot_stale: bool,
}

impl Membership {
    /// `seed_hasher` is secret and new for each process.
    pub fn new(context: &Context<'_>, seed_hasher: KeyedHasher) -> Self {
        let (now, config) = (context.now, context.config);
        let wait_deadline = config.expects_peers.then(|| now + config.catch_up_timeout);
        let mut membership = Self {
            own_entry: GatewayInfo {
                data_address: config.data_address,
                control_address: config.control_address,
                lane_count: config.worker_count,
                state: match config.expects_peers {
                    true => GatewayState::Starting,
                    false => GatewayState::Ready,
                },
            },
            peers: Peers::new(config.expects_peers, seed_hasher),
            catch_up: CatchUp::new(seed_hasher.hash(&0u64), wait_deadline),
            visibility: Visibility::new(now, config),
            demotion: DemotionHold::default(),
            relay_hints: RelayHints::default(),
            gateway_list: Arc::default(),
            is_snapshot_stale: false,
        };
        membership.rebuild_gateway_list(context);
        membership
    }

    /// This gateway's entry in the gateway list.
    pub fn get_info(&self) -> GatewayInfo {
        self.own_entry
    }

    pub fn get_peers(&self) -> &Peers {
        &self.peers
    }

    pub fn get_visibility(&self) -> &Visibility {
        &self.visibility
    }

    pub fn get_catch_up(&self) -> &CatchUp {
        &self.catch_up
    }

    pub fn get_relay_hints(&self) -> &RelayHints {
        &self.relay_hints
    }

    pub fn get_gateway_list(&self) -> &Arc<GatewayList> {
        &self.gateway_list
    }

    /// Whether something that workers read has changed since the last call.
    pub fn take_snapshot_change(&mut self) -> bool {
        std::mem::take(&mut self.is_snapshot_stale)
    }

    /// The endpoints that the catch-up must challenge now.
    pub fn take_challenges(&mut self) -> Vec<Receiver> {
        std::mem::take(&mut self.catch_up.due_challenges)
    }

    pub fn take_summaries(&mut self) -> PeerSummaries {
        std::mem::take(&mut self.peers.summaries)
    }

    /// Why the gateway takes no flows, apart from a drain. `is_secret_in_use` says whether an endpoint in
    /// lease has this gateway's secret.
    pub fn get_unready_cause(
        &self,
        leases: LeaseSummary,
        is_secret_in_use: bool,
    ) -> Option<UnreadyCause> {
        let heard_count = self.peers.iter_reports().count();
        let rejecter =
            self.peers
                .configured
                .find_rejecter(leases.checked_at, heard_count, is_secret_in_use);
        let is_isolated = self.visibility.is_isolated || self.demotion.held == Demotion::Isolated;
        let is_starting = self.catch_up.is_waiting() && self.demotion.held == Demotion::None;
        (rejecter.map(UnreadyCause::OtherClusterSecret))
            .or(is_isolated.then_some(UnreadyCause::Isolated))
            .or(is_starting.then_some(UnreadyCause::CatchingUp))
    }

    /// See [`Controller::is_last_resort`](super::Controller::is_last_resort).
    pub fn is_last_resort(
        &self,
        leases: LeaseSummary,
        registry: &Registry,
        is_secret_in_use: bool,
    ) -> bool {
        match self.own_entry.state {
            GatewayState::Ready => {
                self.demotion.is_demoted() || self.may_be_partitioned(leases, registry)
            }
            GatewayState::Starting => {
                self.get_unready_cause(leases, is_secret_in_use) == Some(UnreadyCause::Isolated)
            }
            GatewayState::Draining => false,
        }
    }

    /// See [`Controller::knows_endpoint`](super::Controller::knows_endpoint).
    pub fn knows_endpoint(&self, registry: &Registry) -> bool {
        !registry.entries.is_empty() || self.peers.get_max_leased_count() > Some(0)
    }

    /// See [`Controller::hears_nothing`](super::Controller::hears_nothing).
    pub fn hears_nothing(&self, registry: &Registry) -> bool {
        registry.entries.is_empty()
            && self.peers.has_unheard_configured()
            && self.peers.iter_reports().next().is_none()
    }

    fn may_be_partitioned(&self, leases: LeaseSummary, registry: &Registry) -> bool {
        match self.peers.get_max_leased_count() {
            None if self.peers.is_standalone() => registry.entries.is_empty(),
            None => leases.leased_count <= leases.lapsed_count,
            Some(count) => count == 0 && leases.leased_count == 0 && self.peers.has_lost_member(),
        }
    }

    /// Returns whether the state has changed. A drain is final.
    pub fn set_state(&mut self, context: &Context<'_>, state: GatewayState) -> bool {
        let is_changed = ![state, GatewayState::Draining].contains(&self.own_entry.state);
        if is_changed {
            self.own_entry.state = state;
            self.rebuild_gateway_list(context);
        }
        is_changed
    }

    pub fn rebuild_gateway_list(&mut self, context: &Context<'_>) {
        let (mut list, old) = (
            self.peers.build_gateway_list(context, self.own_entry),
            &self.gateway_list,
        );
        if (list.version, &list.gateways) != (old.version, &old.gateways)
            || list.unlisted_addresses != old.unlisted_addresses
            || list.heard_addresses != old.heard_addresses
            || list.former_addresses != old.former_addresses
        {
            list.sign_outside_list(&context.policy.settings.keys.hash_secret);
            self.gateway_list = Arc::new(list);
            self.is_snapshot_stale = true;
        }
    }

    /// `members` are keyed by data address, and exclude this gateway.
    pub fn replace_members(
        &mut self,
        context: &Context<'_>,
        members: BTreeMap<SocketAddr, GatewayInfo>,
    ) {
        self.peers.replace_members(members);
        self.rebuild_gateway_list(context);
    }

    /// See [`Peers::evict`].
    pub fn evict_peer(&mut self, context: &Context<'_>, data_address: SocketAddr) {
        self.peers.evict(data_address);
        self.rebuild_gateway_list(context);
        self.is_snapshot_stale = true;
    }

    /// Stores the fields of a `PeerStatus`.
    pub fn handle_status(
        &mut self,
        context: &Context<'_>,
        entry: (GatewayInfo, Option<SocketAddr>),
        leased_count: u32,
        unserved_services: &[u8],
    ) -> StatusChange {
        let (change, has_other_services) =
            self.peers
                .store_report(context, entry, leased_count, unserved_services);
        self.is_snapshot_stale |= has_other_services;
        if change == StatusChange::NewEntry {
            self.rebuild_gateway_list(context);
        }
        change
    }

    pub fn handle_former_gateways(&mut self, context: &Context<'_>, addresses: &[u8]) {
        if self.peers.merge_former_gateways(addresses) {
            self.rebuild_gateway_list(context);
        }
    }

    pub fn store_summary(&mut self, now: Instant, data_address: SocketAddr, summary: &[u8]) {
        self.peers.store_summary(now, data_address, summary);
    }

    pub fn expire_reports(&mut self, context: &Context<'_>) {
        if self.peers.expire_reports(context.now) {
            self.rebuild_gateway_list(context);
            self.is_snapshot_stale = true;
        }
    }

    /// Returns whether the services without a healthy backend have changed, which the peers must be told.
    pub fn update_unserved_services(
        &mut self,
        context: &Context<'_>,
        has_healthy_backend: impl Fn(BalancerKey) -> bool,
    ) -> bool {
        self.peers.update_unserved_services(
            context,
            (
                self.visibility.is_filling,
                self.visibility.lacks_peer_endpoints,
            ),
            has_healthy_backend,
        )
    }

    /// Call it after each pass over the directory, `interval` before the next.
    pub fn update_visibility(
        &mut self,
        context: &Context<'_>,
        registry: &mut Registry,
        interval: Duration,
    ) {
        self.is_snapshot_stale |= self
            .visibility
            .update(context, &self.peers, registry, interval);
        // A gateway that hears a peer with endpoints relays to it, and may only be overloaded.
        let can_relay = self.peers.get_max_leased_count().unwrap_or(0) > 0;
        let observed = if can_relay {
            Demotion::None
        } else if self.visibility.is_isolated {
            Demotion::Isolated
        } else if self.may_be_partitioned(context.leases, registry) {
            Demotion::Partitioned
        } else {
            Demotion::None
        };
        let has_better_peer = self.visibility.has_unheard_gateway
            || (self.peers.iter_reports()).any(|peer| peer.gateway.state != GatewayState::Starting);
        if (self.demotion).update(observed, self.catch_up.is_waiting(), has_better_peer) {
            (self.catch_up).restart(context.now + context.config.catch_up_timeout);
        }
    }

    /// Call it after a peer's report.
    pub fn compare_with_peers(&mut self, context: &Context<'_>, registry: &Registry) {
        self.is_snapshot_stale |=
            self.visibility
                .compare_with_peers(context, &self.peers, registry);
    }

    /// Records a heartbeat that echoes the nonce of `issued_at`.
    pub fn record_round_trip(&mut self, now: Instant, issued_at: Instant) {
        self.visibility.record_round_trip(now, issued_at);
    }

    pub fn record_registration(&mut self, now: Instant, endpoint_id: EndpointId) {
        self.catch_up.record_registration(now, endpoint_id);
    }

    pub fn restart_catch_up_timeout(&mut self, now: Instant, config: &GatewayConfig) {
        self.catch_up
            .set_wait_deadline(now + config.catch_up_timeout);
    }

    /// Sends the due requests, and queues the due challenges for [`Self::take_challenges`].
    pub fn advance_catch_up(
        &mut self,
        context: &Context<'_>,
        outbox: &mut Outbox,
        is_fetching_config: bool,
        longest_peer_uptime: Duration,
    ) {
        let has_directory = self
            .catch_up
            .advance(context, &self.peers, outbox, is_fetching_config);
        // A ready peer that has only just started lacks the same endpoints.
        if has_directory && longest_peer_uptime >= context.config.heartbeat_period {
            self.is_snapshot_stale |= self.visibility.end_filling();
        }
    }

    /// Returns whether `page` ends the transfer. Even an error may leave challenges for [`Self::take_challenges`].
    pub fn handle_directory_page(
        &mut self,
        context: &Context<'_>,
        registry: &mut Registry,
        outbox: &mut Outbox,
        page: &Frame<'_>,
    ) -> Result<bool, DropReason> {
        self.catch_up.handle_page(context, registry, outbox, page)
    }

    pub fn set_configured_peers(&mut self, addresses: &[SocketAddr]) {
        self.peers
            .configured
            .set_addresses(addresses, self.own_entry.control_address);
    }

    /// Asks each configured peer that sends no reports whether it has this cluster's secret.
    pub fn send_secret_checks(&self, context: &Context<'_>, outbox: &mut Outbox) {
        for address in self.peers.iter_unheard_configured() {
            self.peers
                .configured
                .send_secret_check(outbox, context.policy, address);
        }
    }

    /// Returns whether the `SecretMismatch` in `frame` counts. `is_signed` says whether its datagram verifies.
    pub fn handle_secret_mismatch(
        &mut self,
        context: &Context<'_>,
        source: SocketAddr,
        frame: &Frame<'_>,
        is_signed: bool,
    ) -> Result<bool, DropReason> {
        let is_heard = self.peers.is_heard(source);
        self.peers
            .configured
            .handle_mismatch(context, source, frame, is_signed, is_heard)
    }

    /// Call it for each datagram from `source` that verifies.
    pub fn clear_rejection(&mut self, source: SocketAddr) {
        self.peers.configured.clear_rejection(source);
    }

    /// Call it when the keys change.
    pub fn clear_rejections(&mut self) {
        self.peers.configured.clear_rejections();
    }

    pub fn send_relay_hints(
        &mut self,
        context: &Context<'_>,
        registry: &Registry,
        outbox: &mut Outbox,
    ) {
        self.relay_hints
            .send_report(context, &self.peers, registry, outbox);
    }

    /// See [`RelayHints::handle_report`].
    pub fn handle_relay_hints(
        &mut self,
        context: &Context<'_>,
        sender: SocketAddr,
        page: (&[u8], &[u8]),
    ) {
        self.relay_hints
            .handle_report(context, &self.peers, sender, page);
    }

    pub fn update_relay_groups(
        &mut self,
        context: &Context<'_>,
        registry: &Registry,
        outbox: &mut Outbox,
    ) {
        self.is_snapshot_stale |=
            self.relay_hints
                .update_groups(context, &self.peers, registry, outbox);
    }
}
