//! The inside endpoints: their heartbeats, leases and incarnations.

mod acks;
mod cluster_clock;
mod entry_table;
mod events;
mod heartbeat;
mod leases;
mod pacer;
mod pages;
mod registry;
mod service_bytes;
mod service_tables;
mod silent_sockets;
mod succession;
#[cfg(test)]
mod tests;
mod watches;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_wire::{
    Datagram, EndpointId, GatewayInfo, GatewayState, Heartbeat, HeartbeatAck, Instant, KeySummary,
    Outbox, Protocol, ServiceId, Verdict, ZoneId,
};

use self::acks::NonceIssuer;
pub(super) use self::acks::{Receiver, push_ack};
use self::cluster_clock::ClusterClock;
pub use self::events::{DirectoryEvent, DirectoryEventKind};
use self::heartbeat::{AdmissionEffects, HeartbeatRules, compute_missing_epoch};
pub(super) use self::heartbeat::{HeartbeatSender, LeaseTerms, Verification, is_survivor};
use self::leases::LeaseCheck;
pub use self::leases::compute_min_lease;
use self::pacer::HeartbeatPacer;
pub(super) use self::pacer::compute_max_period;
pub(super) use self::pages::{FIRST_ID, record_revoked_host, send_directory_pages};
pub(super) use self::registry::{Entry, Registry, Report};
use self::service_bytes::ServiceBytes;
use self::service_tables::ServiceTables;
use self::silent_sockets::SilentSockets;
pub(super) use self::watches::apply_suspicion;
use super::context::Context;
use super::eviction::EvictionLog;
use super::placement::is_drained;
use super::{ControllerStatus, EndpointStatus};
use crate::keys::KeyedHasher;
use crate::{Counters, DropReason, Lease, Settings};

/// Grants and ends the leases of endpoints.
///
/// A heartbeat passes [`Self::authenticate`], [`Self::verify_heartbeat`], [`Self::load_service_table`] and
/// [`Self::admit_heartbeat`] in that order, with no change to `registry` in between. [`Self::build_ack`] then makes its answer.
pub(super) struct EndpointDirectory {
    pub registry: Registry,
    pub evictions: EvictionLog,
    /// The services that have an address in the settings.
    service_protocols: BTreeMap<ServiceId, Protocol>,
    service_bytes: ServiceBytes,
    service_tables: ServiceTables,
    cluster_clock: ClusterClock,
    silent_sockets: SilentSockets,
    nonces: NonceIssuer,
    pacer: HeartbeatPacer,
    host_failure_count: u16,
    started_at: Instant,
    /// See [`Controller::set_heartbeat_backlog`](super::Controller::set_heartbeat_backlog).
    pub backlog_start: Option<Instant>,
}

impl EndpointDirectory {
    /// `nonce_hasher` is secret and new for each process.
    pub fn new(context: &Context<'_>, nonce_hasher: KeyedHasher) -> Self {
        let config = context.config;
        Self {
            registry: Registry::default(),
            evictions: EvictionLog::default(),
            service_protocols: collect_service_protocols(&context.policy.settings),
            service_bytes: ServiceBytes::default(),
            service_tables: ServiceTables::default(),
            cluster_clock: ClusterClock::new(
                config.wall_clock_offset_micros,
                context.now + context.leases.get_lease_duration(),
            ),
            silent_sockets: SilentSockets::default(),
            nonces: NonceIssuer {
                hasher: nonce_hasher,
                wall_clock_offset_micros: config.wall_clock_offset_micros,
            },
            pacer: HeartbeatPacer::default(),
            host_failure_count: 0,
            started_at: context.now,
            backlog_start: None,
        }
    }

    /// Call it when the settings change.
    pub fn update_service_protocols(&mut self, settings: &Settings) {
        self.service_protocols = collect_service_protocols(settings);
    }

    /// Returns `None` unless the credential that `heartbeat` describes has signed `datagram`.
    pub fn authenticate<'a>(
        &self,
        context: &Context<'_>,
        heartbeat: &'a Heartbeat,
        source: SocketAddr,
        datagram: &Datagram<'_>,
    ) -> Option<HeartbeatSender<'a>> {
        HeartbeatSender::authenticate(
            context,
            &self.registry,
            &self.nonces,
            heartbeat,
            source,
            datagram,
        )
    }

    /// Handles a goodbye, and otherwise checks the nonce and the revocations.
    pub fn verify_heartbeat(
        &mut self,
        context: &Context<'_>,
        counters: &mut Counters,
        sender: &HeartbeatSender<'_>,
        is_discovering: bool,
    ) -> Verification {
        (self.create_rules(context, counters)).verify(sender, is_discovering)
    }

    /// See [`HeartbeatRules::record_revocation`].
    pub fn record_revocation(
        &mut self,
        context: &Context<'_>,
        counters: &mut Counters,
        sender: &HeartbeatSender<'_>,
    ) {
        (self.create_rules(context, counters)).record_revocation(sender);
    }

    /// See [`HeartbeatSender::load_service_table`].
    pub fn load_service_table(
        &mut self,
        now: Instant,
        sender: &mut HeartbeatSender<'_>,
    ) -> Result<(), u64> {
        sender.load_service_table(now, &mut self.service_tables)
    }

    /// Handles a `ServicePage` that `sender` has signed.
    pub fn apply_service_page(
        &mut self,
        sender: &Receiver,
        range: (u64, u64),
        rows: &[u8],
    ) -> Result<(), DropReason> {
        // Without a copy, the next heartbeat draws a request.
        let copy = (self.service_tables).find_copy(sender.signer.endpoint_id, sender.address);
        Ok(copy.map_or(Ok(()), |copy| copy.apply_page(range, rows))?)
    }

    /// Grants the lease of `terms` if `sender` holds its identifier. Without a verdict it gets no answer.
    pub fn admit_heartbeat(
        &mut self,
        context: &Context<'_>,
        counters: &mut Counters,
        sender: &HeartbeatSender<'_>,
        terms: LeaseTerms,
    ) -> Result<(Option<Verdict>, AdmissionEffects), DropReason> {
        let mut rules = self.create_rules(context, counters);
        Ok((rules.admit(sender, terms)?, rules.effects))
    }

    fn create_rules<'a>(
        &'a mut self,
        context: &'a Context<'_>,
        counters: &'a mut Counters,
    ) -> HeartbeatRules<'a> {
        HeartbeatRules {
            context,
            registry: &mut self.registry,
            cluster_clock: &mut self.cluster_clock,
            nonces: &self.nonces,
            pacer: &mut self.pacer,
            evictions: &self.evictions,
            service_protocols: &self.service_protocols,
            service_bytes: &mut self.service_bytes,
            counters,
            effects: AdmissionEffects::default(),
        }
    }

    /// The cluster time for an answer to `heartbeat`. A process that is certainly older than the registered one,
    /// even if that has no lease, gets it without the jumps since that one's epoch, which would make it the successor.
    fn read_time_for_receiver(
        &self,
        now: Instant,
        receiver: &Receiver,
        heartbeat: Option<&Heartbeat>,
    ) -> u64 {
        let cluster_time_millis = self.cluster_clock.read_millis(now);
        let holder = (self.registry.entries.get(&receiver.signer.endpoint_id))
            .filter(|entry| entry.endpoint.get_incarnation() != receiver.signer.incarnation);
        let holder_time_millis = holder.zip(heartbeat).and_then(|(holder, heartbeat)| {
            let max_uptime_millis =
                (now.as_micros() / 1000 + 1).saturating_sub_signed(holder.report.min_start_millis);
            (heartbeat.uptime_millis > max_uptime_millis)
                .then(|| holder.endpoint.epoch.saturating_add(max_uptime_millis))
        });
        cluster_time_millis.min(holder_time_millis.unwrap_or(u64::MAX))
    }

    /// `verdict` with a new nonce, as the answer to `heartbeat` if there is one. It is absent if the
    /// receiver's secret has been removed.
    pub fn build_ack(
        &self,
        context: &Context<'_>,
        (gateway, list_version): (GatewayInfo, u64),
        receiver: &Receiver,
        verdict: Verdict,
        heartbeat: Option<&Heartbeat>,
    ) -> Option<HeartbeatAck> {
        let now = context.now;
        let incarnation = receiver.signer.incarnation;
        let own_entry = (self.registry.entries.get(&receiver.signer.endpoint_id))
            .filter(|entry| entry.endpoint.get_incarnation() == incarnation);
        let known_counter = match own_entry {
            Some(entry) => {
                (entry.report.takeover_count).max(entry.required_takeover_count.saturating_sub(1))
            }
            None => (heartbeat.filter(|_| verdict == Verdict::RaiseCounter))
                .and_then(|heartbeat| {
                    compute_missing_epoch(
                        now,
                        &self.registry,
                        &self.cluster_clock,
                        &self.nonces,
                        heartbeat,
                        incarnation,
                    )
                })
                .unwrap_or(0),
        };
        let is_accepted = verdict == Verdict::Accepted && gateway.state == GatewayState::Ready;
        let key = context
            .policy
            .sealer
            .find_derived_key(receiver.secret_fingerprint)?;
        // A heartbeat without a cluster time is padded for an answer without extensions.
        let has_extensions = heartbeat.is_none_or(|heartbeat| heartbeat.cluster_time_millis != 0);
        let ack = HeartbeatAck {
            cluster_time_millis: u64::from(has_extensions)
                * self.read_time_for_receiver(now, receiver, heartbeat).max(1),
            may_have_confirmed_records: has_extensions
                && verdict != Verdict::Fenced
                && !context.policy.datagrams.affine_service_ids.is_empty()
                && now - self.started_at >= pumice_wire::MIN_ABSENCE_TIMEOUT,
            logs_flow_ends: has_extensions
                && verdict != Verdict::Fenced
                && context.config.logs_flow_ends,
            flags: u8::from(has_extensions && verdict != Verdict::Fenced)
                * HeartbeatAck::MARKS_FAIL_OPEN,
            host_failure_count: u16::from(has_extensions) * self.host_failure_count,
            zone: match has_extensions {
                true => context.config.zone,
                false => ZoneId::NONE,
            },
            min_epoch: (heartbeat.filter(|_| has_extensions && verdict == Verdict::Fenced))
                .map_or(0, |own| {
                    (self.evictions).get_min_epoch(own, self.cluster_clock.read_millis(now))
                }),
            is_order_unknown: false,
            is_original: verdict == Verdict::RaiseCounter && own_entry.is_some(),
            // The count may not include the receiver yet, and one of version 0.3.1 hands no client over after a count of 0.
            leased_count: u32::from(is_accepted) * context.leases.leased_count.max(1),
            verdict,
            nonce: self.nonces.create_nonce(now, receiver),
            echoed_uptime_millis: heartbeat.map_or(0, |heartbeat| heartbeat.uptime_millis),
            known_counter,
            period_millis: context.leases.heartbeat_period.as_millis() as u32,
            keys: KeySummary::new(
                context.policy.settings.keys.get_oldest_current_id(),
                key.name,
            ),
            observed_address: receiver.address,
            unknown_service_mask: heartbeat
                .map_or(0, |heartbeat| self.compute_unknown_service_mask(heartbeat)),
            list_version,
            gateway,
        };
        Some(ack)
    }

    /// The names of the credential that are not services, or that `heartbeat` offers with the other protocol.
    fn compute_unknown_service_mask(&self, heartbeat: &Heartbeat) -> u16 {
        let is_unknown = |service_id: ServiceId| {
            let is_offered = (heartbeat.offers.iter()).any(|own| own.service_id == service_id);
            let is_udp = heartbeat.iter_udp_service_ids().any(|id| id == service_id);
            (self.service_protocols.get(&service_id))
                .is_none_or(|protocol| is_offered && protocol.is_tcp() == is_udp)
        };
        (heartbeat.claims.services.iter().enumerate())
            .filter(|&(_, &service_id)| is_unknown(service_id))
            .fold(0, |mask, (index, _)| mask | 1 << index)
    }

    /// The cluster time, in milliseconds.
    pub fn read_cluster_time(&self, now: Instant) -> u64 {
        self.cluster_clock.read_millis(now)
    }

    pub fn advance_cluster_time(&mut self, now: Instant, min_millis: u64) {
        self.cluster_clock.advance_to(now, min_millis);
    }

    pub fn record_host_failure(&mut self) {
        self.host_failure_count = self.host_failure_count.wrapping_add(1);
    }

    /// The periodic pass. It withdraws the offers of the backends that answer no challenge.
    pub fn check_leases(&mut self, context: &Context<'_>) -> LeaseCheck {
        let read_at = self.backlog_start.unwrap_or(context.now);
        (self.service_tables).remove_unused(read_at - context.leases.get_lease_duration() * 4);
        leases::check_leases(context, &mut self.registry, &mut self.pacer, read_at)
    }

    pub fn send_silent_sockets(
        &self,
        context: &Context<'_>,
        outbox: &mut Outbox,
        token: u64,
        requester: SocketAddr,
    ) {
        self.silent_sockets
            .send(context, &self.registry, outbox, token, requester);
    }

    pub fn store_silent_sockets(&mut self, now: Instant, sockets: &[u8]) {
        self.silent_sockets.store(now, sockets);
    }

    pub fn check_silent_sockets(&mut self) {
        self.silent_sockets.check_takeovers(&mut self.registry);
    }

    pub fn get_service_bytes(&self) -> &BTreeMap<ServiceId, [u64; 2]> {
        &self.service_bytes.0
    }

    pub fn iter_lease_changes(&self) -> impl Iterator<Item = (EndpointId, Option<Lease>)> {
        self.registry.changed_ids.iter().map(|&endpoint_id| {
            let endpoint = self.registry.directory.get(endpoint_id);
            let lease = (endpoint.filter(|endpoint| !endpoint.is_departed)).map(|endpoint| Lease {
                incarnation: endpoint.get_incarnation(),
                address: endpoint.address,
                end: endpoint.lease_end.load(),
            });
            (endpoint_id, lease)
        })
    }

    pub fn get_status(
        &self,
        context: &Context<'_>,
        state: GatewayState,
        gateway_count: usize,
    ) -> ControllerStatus {
        let now = context.now;
        let entries = &self.registry.entries;
        let (mut leased_endpoint_count, mut shedding_endpoint_count) = (0, 0);
        for entry in entries.iter_present().filter(|entry| entry.is_leased(now)) {
            leased_endpoint_count += 1;
            shedding_endpoint_count += usize::from(entry.endpoint.is_saturated(now));
        }
        ControllerStatus {
            state,
            endpoint_count: entries.len(),
            leased_endpoint_count,
            departed_endpoint_count: entries.get_departed_count(),
            shedding_endpoint_count,
            gateway_count,
            heartbeat_period: context.leases.heartbeat_period,
        }
    }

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

    pub fn iter_endpoints(
        &self,
        now: Instant,
        policy: &crate::policy::Policy,
    ) -> impl Iterator<Item = EndpointStatus> {
        let drained_ids = &policy.settings.drained_endpoints;
        let mut entries = Vec::from_iter(self.registry.entries.values());
        entries.sort_by_cached_key(|entry| entry.endpoint.get_id());
        entries.into_iter().map(move |entry| {
            let mut status = entry.get_status(now, policy);
            status.is_drained = is_drained(drained_ids, status.endpoint_id, entry.get_group_id());
            status.has_protocol_mismatch = (entry.report.offers.iter()).any(|offer| {
                entry
                    .report
                    .has_wrong_protocol(offer, &self.service_protocols)
            });
            if status.is_drained {
                status.offers.clear();
            }
            status
        })
    }
}

/// A service has one protocol on all its addresses.
fn collect_service_protocols(settings: &Settings) -> BTreeMap<ServiceId, Protocol> {
    let udp_services =
        (settings.datagram_services.iter()).map(|own| (own.service.service_id, Protocol::Udp));
    (settings
        .services
        .iter()
        .map(|own| (own.service_id, Protocol::Tcp)))
    .chain(udp_services)
    .collect()
}
