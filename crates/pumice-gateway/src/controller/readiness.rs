//! Whether the gateway takes flows, and why not.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_wire::codec::Suffix;
use pumice_wire::{Datagram, DatagramHeader, Frame, GatewayState, Instant, Route, Signer};

use super::Controller;
use crate::DropReason;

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
    #[error("it is fetching the directory from its peers")]
    CatchingUp,
}

/// A peer's `SecretMismatch`.
#[derive(Clone, Copy)]
struct Rejection {
    has_endpoints: bool,
    /// Whether it proves that the peer has replaced this gateway's secret with a newer one.
    is_proof: bool,
    /// The peer counts as running until then.
    expires_at: Instant,
}

/// The control addresses in the configuration. The value is present while that peer's latest
/// message is a rejection of this gateway's cluster secret.
#[derive(Default)]
pub(super) struct ConfiguredPeers(BTreeMap<SocketAddr, Option<Rejection>>);

impl ConfiguredPeers {
    pub fn clear_rejection(&mut self, address: SocketAddr) {
        self.0
            .entry(address)
            .and_modify(|rejection| *rejection = None);
    }

    pub fn clear_rejections(&mut self) {
        self.0.values_mut().for_each(|rejection| *rejection = None);
    }

    /// Whether a running peer with another secret has endpoints, whose flows this gateway cannot find.
    pub fn has_hidden_endpoints(&self, now: Instant) -> bool {
        (self.0.values().flatten())
            .any(|rejection| rejection.has_endpoints && now < rejection.expires_at)
    }

    /// A peer that rejects this gateway, if such peers have endpoints or outnumber the `heard_count`
    /// members that report.
    ///
    /// If this gateway `has_endpoints`, its secret is in use. Only peers that outnumber the members and
    /// have a newer secret then count, since they serve those endpoints too.
    fn find_rejecter(
        &self,
        now: Instant,
        heard_count: usize,
        has_endpoints: bool,
    ) -> Option<SocketAddr> {
        let mut rejections = (self.0.iter())
            .filter_map(|(&address, &value)| Some((address, value?)))
            .filter(|(_, rejection)| {
                !has_endpoints || rejection.is_proof && now < rejection.expires_at
            });
        let is_in_minority = rejections.clone().count() > heard_count;
        let (address, _) = rejections
            .find(|(_, rejection)| is_in_minority || rejection.has_endpoints && !has_endpoints)?;
        Some(address)
    }
}

/// A receiver reads no further than the first frame that fails authentication, so each goes alone.
fn create_single_route(address: SocketAddr, signer: Option<&Signer>) -> Route<'_> {
    Route {
        address,
        header: DatagramHeader::default(),
        is_bundled: false,
        signer,
    }
}

impl Controller {
    /// Why the gateway takes no flows, apart from a drain.
    pub fn get_unready_cause(&self) -> Option<UnreadyCause> {
        let rejecter = self.configured_peers.find_rejecter(
            self.leases.checked_at,
            self.peers.iter_reports().count(),
            self.is_secret_in_use(),
        );
        (rejecter.map(UnreadyCause::OtherClusterSecret))
            .or(self
                .visibility
                .is_isolated
                .then_some(UnreadyCause::Isolated))
            .or((self.catch_up.is_waiting()).then_some(UnreadyCause::CatchingUp))
    }

    /// Endpoints that have only the next secret do not show that the cluster still accepts this gateway's.
    fn is_secret_in_use(&self) -> bool {
        self.leases.leased_count > 0 && !self.key_coordinator.has_missed_activation
    }

    /// Whether the cluster has another secret than this gateway.
    pub fn has_wrong_key_file(&self) -> bool {
        matches!(
            self.get_unready_cause(),
            Some(UnreadyCause::OtherClusterSecret(_))
        )
    }

    /// The control addresses of the configured peers that have another cluster secret.
    pub fn iter_foreign_peers(&self) -> impl Iterator<Item = SocketAddr> {
        (self.configured_peers.0.iter())
            .filter_map(|(&address, rejection)| rejection.map(|_| address))
    }

    /// Sets the control addresses that the configuration names. The gateway is not ready while they
    /// belong to a cluster with another secret.
    pub fn set_configured_peers(&mut self, addresses: &[SocketAddr]) {
        self.visibility.has_peer_list = !addresses.is_empty();
        let old_peers = &self.configured_peers.0;
        self.configured_peers.0 = (addresses.iter())
            .filter(|&&address| address != self.config.control_address)
            .map(|address| (*address, old_peers.get(address).copied().flatten()))
            .collect();
    }

    pub(super) fn has_unheard_configured_peer(&self) -> bool {
        (self.configured_peers.0.keys()).any(|&address| !self.peers.is_heard(address))
    }

    /// Asks each configured peer that sends no reports whether it has this cluster's secret.
    pub(super) fn check_configured_peers(&mut self) {
        for address in Vec::from_iter(self.configured_peers.0.keys().copied()) {
            if !self.peers.is_heard(address) {
                let token = self.compute_check_token(address);
                let route = create_single_route(address, Some(&self.policy.peer_signer));
                self.outbox
                    .push_frame(&route, &Frame::SecretCheck { token });
            }
        }
    }

    /// It changes with the secret, so that a late rejection of an earlier one does not count.
    fn compute_check_token(&self, address: SocketAddr) -> u64 {
        (self.seed_hasher).hash(&(address, self.policy.secrets[0].fingerprint))
    }

    /// Answers a `SecretCheck` in `datagram`, if it is under the previous secret. Its sender may lack the
    /// current one, and then verifies no other message of this gateway.
    pub(super) fn reject_previous_secret(
        &mut self,
        address: SocketAddr,
        token: u64,
        datagram: &Datagram<'_>,
    ) {
        if let Some(signer) = self.policy.find_previous_signer(datagram) {
            self.reject_secret(address, token, Some(&signer));
        }
    }

    /// Answers a `SecretCheck` that is not under the current secret.
    pub(super) fn reject_secret(
        &mut self,
        address: SocketAddr,
        token: u64,
        signer: Option<&Signer>,
    ) {
        let route = create_single_route(address, signer);
        let has_endpoints = self.is_secret_in_use();
        let retirement_tag = self.policy.settings.keys.sign_retirement(token);
        (self.outbox).push_frame(
            &route,
            &Frame::SecretMismatch {
                token,
                has_endpoints,
                retirement_tag: Suffix(retirement_tag.unwrap_or_default()),
            },
        );
    }

    pub(super) fn handle_secret_mismatch(
        &mut self,
        now: Instant,
        source: SocketAddr,
        (token, retirement_tag): (u64, u64),
        has_endpoints: bool,
        is_signed: bool,
    ) -> Result<(), DropReason> {
        let expected_token = self.compute_check_token(source);
        let keys = &self.policy.settings.keys;
        let is_signed = is_signed || keys.verify_retirement(token, retirement_tag);
        // The peer's secret may be this gateway's standby secret, and then its reports verify.
        if is_signed && self.peers.is_heard(source) {
            return Ok(());
        }
        let is_proof = is_signed && keys.standby_secret.is_none();
        let expires_at = now + self.leases.get_lease_duration();
        let rejection = (self.configured_peers.0.get_mut(&source))
            .filter(|_| token == expected_token)
            .ok_or(DropReason::Unauthenticated)?;
        *rejection = Some(Rejection {
            has_endpoints,
            is_proof,
            expires_at,
        });
        self.update_state(now);
        Ok(())
    }

    pub(super) fn update_state(&mut self, now: Instant) {
        match self.get_unready_cause() {
            Some(_) => self.set_state(now, GatewayState::Starting),
            None => self.set_state(now, GatewayState::Ready),
        }
    }

    pub(super) fn set_state(&mut self, now: Instant, state: GatewayState) {
        if self.state != state && self.state != GatewayState::Draining {
            self.state = state;
            self.rebuild_gateway_list();
            self.broadcast_status(now);
        }
    }
}
