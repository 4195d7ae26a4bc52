//! Whether the gateway takes flows, and why not.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_wire::{DatagramHeader, Frame, GatewayState, Instant, Route, Signer};

use super::{Controller, KeyConflict};
use crate::DropReason;

/// Why a gateway is *starting*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum UnreadyCause {
    #[error("{0}; copy the current key file to it and reload")]
    KeyConflict(KeyConflict),
    #[error("its peer {0} has another cluster secret; copy the current key file to it and reload")]
    OtherClusterSecret(SocketAddr),
    #[error("it has lost most of its endpoints; check its network")]
    Isolated,
    #[error("it is fetching the directory from its peers")]
    CatchingUp,
}

/// The control addresses in the configuration. The value is present while that peer's latest
/// message is a rejection of this gateway's cluster secret, and says whether it has endpoints.
#[derive(Default)]
pub(super) struct ConfiguredPeers(BTreeMap<SocketAddr, Option<bool>>);

impl ConfiguredPeers {
    pub fn clear_rejection(&mut self, address: SocketAddr) {
        self.0
            .entry(address)
            .and_modify(|rejection| *rejection = None);
    }

    pub fn clear_rejections(&mut self) {
        self.0.values_mut().for_each(|rejection| *rejection = None);
    }

    /// A peer that rejects this gateway, if such peers have endpoints or outnumber the members.
    fn find_rejecter(&self, member_count: usize) -> Option<SocketAddr> {
        let mut rejections =
            (self.0.iter()).filter_map(|(&address, &value)| Some((address, value?)));
        let is_in_minority = rejections.clone().count() > member_count;
        let (address, _) =
            rejections.find(|&(_, has_endpoints)| has_endpoints || is_in_minority)?;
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
        // An endpoint in lease proves that this gateway's cluster secret is the one in use.
        let rejecter = (self.configured_peers.find_rejecter(self.peers.len()))
            .filter(|_| self.leased_count == 0);
        (self.get_key_conflict().map(UnreadyCause::KeyConflict))
            .or(rejecter.map(UnreadyCause::OtherClusterSecret))
            .or(self.is_isolated.then_some(UnreadyCause::Isolated))
            .or((self.catch_up.is_waiting()).then_some(UnreadyCause::CatchingUp))
    }

    /// Whether the cluster has other keys or another secret than this gateway.
    pub fn has_wrong_key_file(&self) -> bool {
        matches!(
            self.get_unready_cause(),
            Some(UnreadyCause::KeyConflict(_) | UnreadyCause::OtherClusterSecret(_))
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
        let old_peers = &self.configured_peers.0;
        self.configured_peers.0 = (addresses.iter())
            .filter(|&&address| address != self.config.control_address)
            .map(|address| (*address, old_peers.get(address).copied().flatten()))
            .collect();
    }

    /// Asks each configured peer that is not a member whether it has this cluster's secret.
    pub(super) fn check_configured_peers(&mut self) {
        for address in Vec::from_iter(self.configured_peers.0.keys().copied()) {
            if !self
                .peers
                .iter()
                .any(|peer| peer.control_address == address)
            {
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

    /// Answers a `SecretCheck` whose tag does not verify.
    pub(super) fn reject_secret(&mut self, address: SocketAddr, token: u64) {
        let route = create_single_route(address, None);
        let has_endpoints = self.leased_count > 0;
        (self.outbox).push_frame(
            &route,
            &Frame::SecretMismatch {
                token,
                has_endpoints,
            },
        );
    }

    pub(super) fn handle_secret_mismatch(
        &mut self,
        now: Instant,
        source: SocketAddr,
        token: u64,
        has_endpoints: bool,
    ) -> Result<(), DropReason> {
        let expected_token = self.compute_check_token(source);
        let rejection = (self.configured_peers.0.get_mut(&source))
            .filter(|_| token == expected_token)
            .ok_or(DropReason::Unauthenticated)?;
        *rejection = Some(has_endpoints);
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
