//! Checks the settings of a start as a reload of a running peer's settings.
//!
//! Where that reload would be refused, the gateway keeps the peer's value, so it passes the value on
//! through a rolling restart. Only a reload then applies the gateway's own.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::{EndpointId, Frame, GatewayInfo, GatewayState, Instant};

use super::Controller;
use super::address_changes::{revert_address_changes, revert_moved_services, revert_route_changes};
use super::captured_hosts::omit_plain_address;
use crate::address_plan::{UsedAddresses, compute_plan_digest, decode_plan, encode_plan};
use crate::policy::Policy;
use crate::{DropReason, Settings, SettingsError};

/// A gateway that has had endpoints for this long has flows of its own settings, and keeps those.
const CHECK_DURATION: Duration = Duration::from_secs(30);
/// Fits the smallest datagram.
const PAGE_LENGTH: usize = 1100;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// After this long without a page, another peer is asked.
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(500);

/// A peer's authority: whether its plan is final, and then by how much it started before this gateway.
type Rank = (bool, Duration);

struct PlanTransfer {
    peer_address: SocketAddr,
    rank: Rank,
    digest: u64,
    bytes: Vec<u8>,
    progress_at: Instant,
    retry_at: Instant,
}

pub(super) struct StartCheck {
    started_at: Instant,
    /// The last time at which no endpoint had registered yet.
    unused_until: Instant,
    /// Of the plan in force.
    digest: u64,
    /// The configured settings and the digest of their plan, until the check ends.
    own: Option<(Settings, u64)>,
    /// The plan of `own`, with its lookup tables.
    configured_policy: Option<Arc<Policy>>,
    /// The first digest that each peer has announced during the check.
    first_digests: BTreeMap<SocketAddr, u64>,
    /// The peer that the settings have been compared with.
    reference: Option<(SocketAddr, Rank)>,
    /// That peer's settings, if they had another plan.
    reference_settings: Option<Settings>,
    /// The underlay addresses in a peer's directory. An endpoint in a plain prefix cannot register here.
    pub hinted_addresses: BTreeMap<EndpointId, IpAddr>,
    transfer: Option<PlanTransfer>,
    refusal: Option<SettingsError>,
    /// The digest and the encoding of the plan, as of the latest request for a first page.
    served_plan: Option<(u64, Vec<u8>)>,
    /// When a peer last announced another plan.
    disagreed_at: Option<Instant>,
    /// The last digest of each peer, dead ones included.
    last_digests: BTreeMap<SocketAddr, u64>,
    /// The peers that have taken another plan since this gateway's last reload of its own.
    divergent_peers: BTreeSet<SocketAddr>,
}

impl StartCheck {
    pub fn new(now: Instant, policy: &Arc<Policy>) -> Self {
        let settings = &policy.settings;
        let digest = compute_plan_digest(settings);
        Self {
            started_at: now,
            unused_until: now,
            digest,
            own: Some((settings.clone(), digest)),
            configured_policy: Some(Arc::clone(policy)),
            first_digests: BTreeMap::new(),
            reference: None,
            reference_settings: None,
            hinted_addresses: BTreeMap::new(),
            transfer: None,
            refusal: None,
            served_plan: None,
            disagreed_at: None,
            last_digests: BTreeMap::new(),
            divergent_peers: BTreeSet::new(),
        }
    }

    /// Whether a peer's plan is being fetched.
    pub fn is_waiting(&self) -> bool {
        self.transfer.is_some()
    }

    /// Records that a reload has applied `settings`. One that changes the plan ends the check.
    pub fn record_reload(&mut self, settings: &Settings) {
        let digest = compute_plan_digest(settings);
        if digest != self.digest || self.refusal.is_some() {
            (self.own, self.transfer) = (None, None);
        } else if let Some(own) = &mut self.own {
            own.0 = settings.clone();
        }
        if digest != self.digest {
            self.divergent_peers.clear();
        }
        (self.digest, self.refusal) = (digest, None);
    }

    fn record_peer_digest(&mut self, now: Instant, sender: SocketAddr, digest: u64) {
        let is_new = self.last_digests.insert(sender, digest) != Some(digest);
        if digest == self.digest {
            self.divergent_peers.remove(&sender);
        } else {
            self.disagreed_at = Some(now);
            self.divergent_peers.extend(is_new.then_some(sender));
        }
    }

    /// Whether a peer may have opened flows under another plan. Those of an earlier plan are reported
    /// within `holder_timeout`, and then keep their addresses.
    pub fn has_other_plan(&self, now: Instant, holder_timeout: Duration) -> bool {
        self.has_divergent_peer()
            || self
                .disagreed_at
                .is_some_and(|time| now - time < holder_timeout)
    }

    /// Whether a peer has taken another plan than the one in force.
    pub fn has_divergent_peer(&self) -> bool {
        !self.divergent_peers.is_empty()
    }

    /// That of the configured plan, until the check ends.
    pub fn get_configured_digest(&self) -> Option<u64> {
        self.own.as_ref().map(|&(_, digest)| digest)
    }

    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    /// Whether no other plan can replace the one in force.
    pub fn is_final(&self) -> bool {
        self.own.is_none() || self.has_final_reference()
    }

    /// Whether the settings have been compared with a final peer's.
    pub fn has_final_reference(&self) -> bool {
        self.reference.is_some_and(|(_, (is_final, _))| is_final)
    }
}

impl Controller {
    /// Why some configured values are not in force, if the gateway keeps former ones instead.
    pub fn get_start_refusal(&self) -> Option<SettingsError> {
        self.start_check.refusal
    }

    /// The configured plan, until the check ends. Each comparison with a peer starts from it again, so an
    /// endpoint's evidence is compared with it rather than with what an earlier comparison has kept.
    pub(super) fn get_configured_policy(&self) -> &Policy {
        (self.start_check.configured_policy.as_ref()).unwrap_or(&self.policy)
    }

    /// Whether a ready peer has the plan of `settings` in force.
    pub(super) fn has_ready_peer_with_plan(&self, settings: &Settings) -> bool {
        let digest = compute_plan_digest(settings);
        self.peers.iter_reports().any(|report| {
            let peer = report.gateway;
            peer.state == GatewayState::Ready
                && self.start_check.last_digests.get(&peer.control_address) == Some(&digest)
        })
    }

    pub(super) fn send_plan_digest(&mut self, address: SocketAddr) {
        let frame = Frame::PlanDigest {
            sender: self.config.control_address,
            digest: self.start_check.digest,
            uptime_millis: (self.last_lease_check_at - self.start_check.started_at).as_millis()
                as u64,
            is_final: self.start_check.is_final(),
        };
        self.send_to_peer(address, &frame);
    }

    /// Repeats or abandons a transfer, and ends the check after [`CHECK_DURATION`].
    pub(super) fn advance_start_check(&mut self, now: Instant) {
        let is_unused = self.has_empty_directory();
        let check = &mut self.start_check;
        if is_unused && check.own.is_some() {
            check.unused_until = now;
        }
        if now - check.unused_until >= CHECK_DURATION {
            (check.own, check.transfer) = (None, None);
        }
        (check.transfer).take_if(|transfer| now - transfer.progress_at >= TRANSFER_TIMEOUT);
        if (check.transfer.as_ref()).is_some_and(|transfer| transfer.retry_at <= now) {
            self.request_plan_page(now);
        }
    }

    pub(super) fn handle_plan_frame(
        &mut self,
        now: Instant,
        frame: &Frame<'_>,
    ) -> Result<(), DropReason> {
        match *frame {
            Frame::PlanDigest {
                sender,
                digest,
                uptime_millis,
                is_final,
            } => {
                self.start_check.record_peer_digest(now, sender, digest);
                let own_uptime = now - self.start_check.started_at;
                let lead = Duration::from_millis(uptime_millis).saturating_sub(own_uptime);
                self.handle_plan_digest(now, sender, digest, (is_final, lead));
            }
            Frame::PlanRequest {
                token,
                requester,
                offset,
            } => self.send_plan_page(now, token, requester, offset),
            Frame::PlanPage {
                token,
                digest,
                offset,
                bytes,
            } => {
                let is_own = token == self.get_process_id();
                let transfer = (self.start_check.transfer.as_mut())
                    .filter(|transfer| is_own && transfer.digest == digest)
                    .filter(|transfer| transfer.bytes.len() == offset as usize)
                    .ok_or(DropReason::StaleAnswer)?;
                transfer.bytes.extend_from_slice(bytes);
                transfer.progress_at = now;
                match bytes.len() < PAGE_LENGTH {
                    true => self.finish_plan_transfer(now)?,
                    false => self.request_plan_page(now),
                }
            }
            _ => return Err(DropReason::UnexpectedFrame),
        }
        Ok(())
    }

    fn handle_plan_digest(&mut self, now: Instant, sender: SocketAddr, digest: u64, rank: Rank) {
        let check = &mut self.start_check;
        let Some((own_settings, own_digest)) = &check.own else {
            return;
        };
        let best = (check.transfer.as_ref())
            .map(|transfer| (transfer.peer_address, transfer.rank))
            .or(check.reference);
        // A peer's later reload must not be taken for the plan that flows depend on.
        let is_unchanged = *check.first_digests.entry(sender).or_insert(digest) == digest;
        let is_better = is_unchanged
            && best.map_or(rank > Rank::default(), |(address, best)| {
                address != sender && !best.0 && rank > best
            });
        // A final peer with this gateway's plan outranks one that has missed a reload.
        if digest == *own_digest && (is_better || rank.0) {
            let settings = (check.digest != digest).then(|| own_settings.clone());
            (check.reference, check.transfer) = (Some((sender, rank)), None);
            check.own.take_if(|_| rank.0);
            if let Some(settings) = settings {
                self.apply_checked_settings(now, settings, None);
            }
        } else if is_better {
            check.transfer = Some(PlanTransfer {
                peer_address: sender,
                rank,
                digest,
                bytes: Vec::new(),
                progress_at: now,
                retry_at: now,
            });
            self.request_plan_page(now);
        }
    }

    fn request_plan_page(&mut self, now: Instant) {
        let token = self.get_process_id();
        if let Some(transfer) = &mut self.start_check.transfer {
            transfer.retry_at = now + RETRY_INTERVAL;
            let frame = Frame::PlanRequest {
                token,
                requester: self.config.control_address,
                offset: transfer.bytes.len() as u32,
            };
            let address = transfer.peer_address;
            self.send_to_peer(address, &frame);
        }
    }

    fn encode_own_plan(&self, now: Instant) -> Vec<u8> {
        let settings = &self.policy.settings;
        // What the gateway has kept may be for an endpoint that has been silent since before its start.
        let uptime = now - self.start_check.unused_until;
        let is_directory_partial = self.may_lack_endpoints(now)
            || self.start_check.refusal.is_some() && Some(uptime) < self.config.holder_timeout;
        encode_plan(
            settings,
            &self.find_used_addresses(now, settings, is_directory_partial),
        )
    }

    fn may_lack_endpoints(&self, now: Instant) -> bool {
        self.state == GatewayState::Starting
            || now < self.first_lease_end
            || self.visibility.has_partial_directory
    }

    /// The service addresses and egress rules of `settings` that may have plain flows.
    fn find_used_addresses(
        &self,
        now: Instant,
        settings: &Settings,
        is_directory_partial: bool,
    ) -> UsedAddresses {
        let holders = self.find_plain_holders(now, &self.policy);
        let has_plain_peers = self.config.holder_timeout.is_some();
        let services = (settings.services.iter()).filter(|service| {
            has_plain_peers && (is_directory_partial || holders.find_holder(service).is_some())
        });
        let rules = (settings.egress_rules.iter()).filter(|rule| {
            has_plain_peers
                && (is_directory_partial || self.may_have_egress_flows(now, &self.policy, rule))
        });
        UsedAddresses {
            services: services.map(|service| service.address).collect(),
            rules: rules.map(|rule| rule.public).collect(),
        }
    }

    fn send_plan_page(&mut self, now: Instant, token: u64, requester: SocketAddr, offset: u32) {
        let digest = self.start_check.digest;
        let plan = match self.start_check.served_plan.take() {
            Some((served_digest, plan)) if served_digest == digest && offset > 0 => plan,
            _ => self.encode_own_plan(now),
        };
        let rest = plan.get(offset as usize..).unwrap_or_default();
        let frame = Frame::PlanPage {
            token,
            digest,
            offset,
            bytes: &rest[..rest.len().min(PAGE_LENGTH)],
        };
        self.send_to_peer(requester, &frame);
        self.start_check.served_plan = Some((digest, plan));
    }

    fn finish_plan_transfer(&mut self, now: Instant) -> Result<(), DropReason> {
        let check = &mut self.start_check;
        if let (Some(transfer), Some((own_settings, _))) = (check.transfer.take(), &check.own) {
            let (running, used) = decode_plan(&mut transfer.bytes.as_slice(), own_settings)?;
            self.compare_with_reference(
                now,
                (transfer.peer_address, transfer.rank),
                running,
                &used,
            );
        }
        Ok(())
    }

    /// The peers that announce no plan, as those of version 0.3.0 do, while this gateway's plan is not final.
    pub fn list_peers_without_plan(&self) -> Vec<GatewayInfo> {
        let check = &self.start_check;
        (self.peers.iter())
            .filter(|peer| {
                !check.is_final() && !check.last_digests.contains_key(&peer.control_address)
            })
            .collect()
    }

    /// Checks the start against `running`, the settings of `peer`, which is one of [`Self::list_peers_without_plan`].
    /// Such a peer does not say which addresses have flows, so the result is final only once the directory is complete.
    pub fn check_start_against(&mut self, now: Instant, peer: GatewayInfo, running: Settings) {
        if !self.start_check.is_final() {
            self.start_check.transfer = None;
            let is_partial = self.may_lack_endpoints(now) && self.config.holder_timeout.is_some();
            let used = self.find_used_addresses(now, &running, is_partial);
            let reference = (peer.control_address, (!is_partial, Duration::MAX));
            self.compare_with_reference(now, reference, running, &used);
        }
    }

    /// Ends the check, since `peer`, which is one of [`Self::list_peers_without_plan`], runs the configured settings.
    pub fn confirm_start(&mut self, now: Instant, peer: GatewayInfo) {
        if let Some(digest) = self.start_check.get_configured_digest() {
            self.handle_plan_digest(now, peer.control_address, digest, (true, Duration::MAX));
        }
    }

    fn compare_with_reference(
        &mut self,
        now: Instant,
        reference: (SocketAddr, Rank),
        running: Settings,
        used: &UsedAddresses,
    ) {
        let Some((mut settings, _)) = self.start_check.own.clone() else {
            return;
        };
        let refusal = revert_moved_services(&running, used, &mut settings);
        let refusal = revert_address_changes(&running, used, &mut settings).or(refusal);
        let refusal = revert_route_changes(&running, &mut settings).or(refusal);
        self.start_check.reference = Some(reference);
        self.apply_checked_settings(now, settings, refusal);
        self.retire_addresses(now, &running);
        self.start_check.reference_settings = Some(running);
    }

    /// Omits the services and egress rules that the reference lacks, and that have another host's underlay
    /// address. Call it after each pass over the directory, which may arrive after the reference's plan.
    pub(super) fn omit_capturing_prefixes(&mut self, now: Instant) {
        let check = &mut self.start_check;
        if check.own.is_none() {
            (check.reference_settings, check.configured_policy) = (None, None);
            check.hinted_addresses.clear();
        }
        if let Some(running) = &self.start_check.reference_settings
            && let Err(
                refusal
                @ (SettingsError::CapturedEndpoint(ip, _) | SettingsError::CapturedHost(ip)),
            ) = self.check_underlay_addresses(now, running, &self.policy)
        {
            let mut settings = self.policy.settings.clone();
            omit_plain_address(&mut settings, ip);
            self.apply_kept_settings(now, settings, Some(refusal));
        }
    }

    /// Applies the result of a comparison with a peer. One that is not final knows no more than the endpoints.
    fn apply_checked_settings(
        &mut self,
        now: Instant,
        mut settings: Settings,
        mut refusal: Option<SettingsError>,
    ) {
        if !self.start_check.is_final() {
            refusal = self.plan_backups.revert_changes(&mut settings).or(refusal);
            refusal = self.former_routes.revert_changes(&mut settings).or(refusal);
            refusal = self.captured_hosts.omit_prefixes(&mut settings).or(refusal);
        }
        self.apply_kept_settings(now, settings, refusal);
    }

    /// Applies `settings`, which differ from the configured ones if there is a `refusal`.
    pub(super) fn apply_kept_settings(
        &mut self,
        now: Instant,
        settings: Settings,
        refusal: Option<SettingsError>,
    ) {
        // A reverted value can contradict another change of the same file, which then applies whole.
        if let Ok(policy) = Policy::new(settings) {
            self.start_check.digest = compute_plan_digest(&policy.settings);
            self.start_check.refusal = refusal;
            if policy.settings != self.policy.settings {
                self.replace_policy(now, policy);
            }
        }
    }
}
