//! The peers that the configuration names, and whether they accept this gateway's cluster secret.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_wire::codec::Suffix;
use pumice_wire::{DatagramHeader, Frame, Instant, Outbox, Route, Signer};

use crate::DropReason;
use crate::controller::context::Context;
use crate::keys::KeyedHasher;
use crate::policy::Policy;

/// A peer's `SecretMismatch`.
#[derive(Clone, Copy)]
struct Rejection {
    has_endpoints: bool,
    /// Whether it proves that the peer has replaced this gateway's secret with a newer one.
    is_proof: bool,
    /// The peer counts as running until then.
    expires_at: Instant,
}

pub(crate) struct ConfiguredPeers {
    /// By control address. The value is present while that peer's latest message is a rejection of this
    /// gateway's cluster secret.
    rejections: BTreeMap<SocketAddr, Option<Rejection>>,
    /// Whether the configuration has `peers`, even if they name only this gateway.
    pub has_peer_list: bool,
    token_hasher: KeyedHasher,
}

impl ConfiguredPeers {
    pub fn new(token_hasher: KeyedHasher) -> Self {
        Self {
            rejections: BTreeMap::new(),
            has_peer_list: false,
            token_hasher,
        }
    }

    pub fn set_addresses(&mut self, addresses: &[SocketAddr], own_address: SocketAddr) {
        self.has_peer_list = !addresses.is_empty();
        self.rejections = (addresses.iter())
            .filter(|&&address| address != own_address)
            .map(|address| (*address, self.rejections.get(address).copied().flatten()))
            .collect();
    }

    pub fn iter_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.rejections.keys().copied()
    }

    /// The peers that have another cluster secret.
    pub fn iter_rejecters(&self) -> impl Iterator<Item = SocketAddr> {
        (self.rejections.iter()).filter_map(|(&address, rejection)| rejection.map(|_| address))
    }

    /// Asks the peer at `address` whether it has this cluster's secret.
    pub fn send_secret_check(&self, outbox: &mut Outbox, policy: &Policy, address: SocketAddr) {
        let token = self.compute_check_token(policy, address);
        let route = create_single_route(address, Some(&policy.peer_signer));
        outbox.push_frame(&route, &Frame::SecretCheck { token });
    }

    /// It changes with the secret, so that a late rejection of an earlier one does not count.
    fn compute_check_token(&self, policy: &Policy, address: SocketAddr) -> u64 {
        self.token_hasher
            .hash(&(address, policy.secrets[0].fingerprint))
    }

    /// Handles a `SecretMismatch`, and returns whether it counts. `is_signed` says whether its datagram
    /// verifies, and `is_heard` whether `source` has a current report.
    pub fn handle_mismatch(
        &mut self,
        context: &Context<'_>,
        source: SocketAddr,
        frame: &Frame<'_>,
        is_signed: bool,
        is_heard: bool,
    ) -> Result<bool, DropReason> {
        let &Frame::SecretMismatch {
            token,
            has_endpoints,
            retirement_tag,
        } = frame
        else {
            return Err(DropReason::UnexpectedFrame);
        };
        let expected_token = self.compute_check_token(context.policy, source);
        let keys = &context.policy.settings.keys;
        let is_signed = is_signed || keys.verify_retirement(token, retirement_tag.0);
        // The peer's secret may be this gateway's standby secret, and then its reports verify.
        if is_signed && is_heard {
            return Ok(false);
        }
        let rejection = (self.rejections.get_mut(&source))
            .filter(|_| token == expected_token)
            .ok_or(DropReason::Unauthenticated)?;
        *rejection = Some(Rejection {
            has_endpoints,
            is_proof: is_signed && keys.standby_secret.is_none(),
            expires_at: context.now + context.leases.get_lease_duration(),
        });
        Ok(true)
    }

    pub fn clear_rejection(&mut self, address: SocketAddr) {
        self.rejections
            .entry(address)
            .and_modify(|rejection| *rejection = None);
    }

    pub fn clear_rejections(&mut self) {
        self.rejections
            .values_mut()
            .for_each(|rejection| *rejection = None);
    }

    /// Whether a running peer with another secret has endpoints, whose flows this gateway cannot find.
    pub fn has_hidden_endpoints(&self, now: Instant) -> bool {
        (self.rejections.values().flatten())
            .any(|rejection| rejection.has_endpoints && now < rejection.expires_at)
    }

    /// A peer that rejects this gateway, if such peers have endpoints or outnumber the `heard_count`
    /// members that report.
    ///
    /// If this gateway `has_endpoints`, its secret is in use. Only peers that outnumber the members and
    /// have a newer secret then count, since they serve those endpoints too.
    pub fn find_rejecter(
        &self,
        now: Instant,
        heard_count: usize,
        has_endpoints: bool,
    ) -> Option<SocketAddr> {
        let mut rejections = (self.rejections.iter())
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

/// Answers a `SecretCheck` with `token` that is not under the current secret.
pub(crate) fn send_secret_mismatch(
    outbox: &mut Outbox,
    policy: &Policy,
    (address, signer): (SocketAddr, Option<&Signer>),
    token: u64,
    has_endpoints: bool,
) {
    let retirement_tag = policy.settings.keys.sign_retirement(token);
    let frame = Frame::SecretMismatch {
        token,
        has_endpoints,
        retirement_tag: Suffix(retirement_tag.unwrap_or_default()),
    };
    outbox.push_frame(&create_single_route(address, signer), &frame);
}
