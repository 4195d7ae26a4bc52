//! The queries of operators and of the runtime. None changes the controller.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ipnet::IpNet;
use pumice_wire::{BackupKey, EvictionTarget, Instant, ServiceId};

use super::context::{borrow_context, borrow_view};
use super::key_coordinator::check_keys_in_use;
use super::{Controller, ControllerStatus, EndpointStatus, EvictionPreview};
use crate::{
    BlockRange, ClusterKeyReports, ClusterKeys, ConfigStatus, ConfigUpdate, GenerationSummary,
    KeyInUse, SettingsError, UpdatePreview,
};

/// A read-only view of a [`Controller`], from [`Controller::inspect`].
#[derive(Clone, Copy)]
pub struct Inspector<'a>(pub(super) &'a Controller);

impl<'a> Inspector<'a> {
    /// The current state. It takes time linear in the directory's size.
    pub fn get_status(self, now: Instant) -> ControllerStatus {
        self.0.directory.get_status(
            borrow_context!(self.0, now),
            self.0.get_state(),
            self.0.get_gateways().len(),
        )
    }

    /// The directory, in identifier order.
    pub fn iter_endpoints(self, now: Instant) -> impl Iterator<Item = EndpointStatus> + use<'a> {
        self.0.directory.iter_endpoints(now, &self.0.policy)
    }

    /// The payload that the backends of each service have received and sent, as they report it.
    pub fn get_service_bytes(self) -> &'a BTreeMap<ServiceId, [u64; 2]> {
        self.0.directory.get_service_bytes()
    }

    /// The backups under each key, as last reported by every endpoint that has not departed.
    #[cfg(feature = "fault-injection")]
    pub fn get_key_usage(self) -> BTreeMap<pumice_wire::KeyId, u64> {
        self.0.directory.get_key_usage()
    }

    /// The control addresses of the configured peers that have another cluster secret.
    pub fn iter_foreign_peers(self) -> impl Iterator<Item = SocketAddr> + use<'a> {
        self.0.membership.get_peers().configured.iter_rejecters()
    }

    /// The data addresses of the former members that have not drained, returned or been evicted.
    pub fn list_lost_gateways(self) -> Vec<SocketAddr> {
        Vec::from_iter(self.0.membership.get_peers().iter_lost_addresses())
    }

    /// The reports of this gateway and of the other members.
    pub fn get_key_reports(self, now: Instant) -> ClusterKeyReports {
        let peer_addresses = self
            .0
            .membership
            .get_peers()
            .iter()
            .map(|peer| peer.data_address);
        self.0
            .key_coordinator
            .collect_reports(now, self.0.build_key_report(now), peer_addresses)
    }

    /// The keys that open backups, first that of the cluster secret.
    pub fn list_backup_keys(self) -> Vec<BackupKey> {
        self.0.policy.sealer.iter_key_names().collect()
    }

    /// Checks that `new_keys` keeps each key and secret that flows need. A stale or hand-edited file
    /// does not. Whatever replaces a wrong file passes.
    pub fn check_keys_in_use(self, now: Instant, new_keys: &ClusterKeys) -> Result<(), KeyInUse> {
        match self.0.has_wrong_key_file() {
            true => Ok(()),
            false => check_keys_in_use(
                borrow_context!(self.0, now),
                &self.0.directory.registry,
                new_keys,
            ),
        }
    }

    /// Whether a current or a retired entry covers the `tuple` of a plain peer's segments.
    #[cfg(feature = "fault-injection")]
    pub fn has_plain_owner(self, tuple: pumice_wire::Tuple) -> bool {
        (self.0.policy.iter_owners(tuple.destination, tuple.source))
            .next()
            .is_some()
    }

    /// What [`Controller::update_config`] would do.
    pub fn preview_config_update(
        self,
        now: Instant,
        update: &ConfigUpdate,
    ) -> Result<UpdatePreview, SettingsError> {
        self.0
            .configuration
            .preview_update(borrow_view!(self.0, now), update)
    }

    /// The latest generations, oldest first.
    pub fn list_config_history(self) -> Vec<GenerationSummary> {
        self.0.configuration.store.list_history()
    }

    /// It takes one pass over the directory for each retired egress rule and route table.
    pub fn get_config_status(self, now: Instant) -> ConfigStatus {
        self.0.configuration.get_status(borrow_view!(self.0, now))
    }

    /// The `bytes` of [`Controller::poll_config_to_save`] in a form that [`Controller::restore_config`] opens after any
    /// rotation.
    pub fn build_durable_config(self, bytes: &[u8]) -> Result<Vec<u8>, SettingsError> {
        self.0.configuration.store.build_durable_copy(bytes)
    }

    /// Whether the version in force is on the disk of this gateway or of a peer.
    pub fn is_config_saved(self, now: Instant) -> bool {
        (self.0.configuration).is_saved_in_cluster(borrow_view!(self.0, now))
    }

    /// The data addresses of the gateways that may have changed the configuration since this one stopped. It opens no
    /// flow until they are heard or evicted, or a peer whose own discovery has ended is heard.
    pub fn get_awaited_gateways(self) -> &'a [SocketAddr] {
        self.0.configuration.discovery.get_awaited_addresses()
    }

    /// Why the file that the gateway has started with is not applied.
    pub fn get_start_refusal(self) -> Option<SettingsError> {
        self.0.configuration.store.get_start_refusal().cloned()
    }

    /// The addresses that plain peers send to, those of retired entries included. Some may repeat.
    pub fn iter_plain_prefixes(self) -> impl Iterator<Item = IpNet> + Clone + use<'a> {
        let retired = self.0.policy.retired.iter_plain_prefixes();
        self.0.policy.settings.iter_plain_prefixes().chain(retired)
    }

    /// Those of [`Self::iter_plain_prefixes`] that may carry UDP.
    pub fn iter_udp_prefixes(self) -> impl Iterator<Item = IpNet> + use<'a> {
        let (settings, retired) = (&self.0.policy.settings, &self.0.policy.retired);
        let rules = (settings.egress_rules.iter())
            .filter(|rule| rule.protocols.contains(&pumice_wire::Protocol::Udp));
        (settings
            .datagram_services
            .iter()
            .map(|own| own.service.address.ip.into()))
        .chain(rules.flat_map(|rule| rule.public.iter().copied()))
        .chain(retired.iter_ranges().map(|(range, _)| range.public))
    }

    /// The use of each current egress rule. It takes one pass over the directory.
    pub fn list_egress_statuses(self, now: Instant) -> Vec<crate::EgressStatus> {
        let entries = self.0.directory.registry.entries.iter_present();
        let reports = (entries.filter(|entry| entry.endpoint.is_leased(now))).flat_map(|entry| {
            let claims = &entry.endpoint.credential.claims;
            (entry.report.egress_uses.iter()).map(move |report| (claims, report))
        });
        crate::plain::summarize_egress(&self.0.policy.egress, reports)
    }

    /// The blocks of the current egress rules, and then the retired ones.
    pub fn iter_block_ranges(self) -> impl Iterator<Item = &'a BlockRange> + use<'a> {
        let current = self.0.policy.egress.iter_ranges().map(|(_, range)| range);
        current.chain(self.0.policy.retired.iter_ranges().map(|(range, _)| range))
    }

    /// What [`Controller::evict`] would end.
    pub fn preview_eviction(self, now: Instant, target: EvictionTarget) -> EvictionPreview {
        self.0.evictor.preview(borrow_view!(self.0, now), target)
    }

    /// The data addresses of the peers that report, and have not acknowledged the eviction with `sequence`.
    pub fn list_peers_without_eviction(self, sequence: u64) -> Vec<SocketAddr> {
        let peers = (self.0.membership.get_peers().iter_reports()).map(|report| report.gateway);
        peers
            .filter(|peer| {
                !(self.0.evictor.exchange).is_acknowledged(peer.control_address, sequence)
            })
            .map(|peer| peer.data_address)
            .collect()
    }

    /// What to save for [`Controller::restore_evictions`].
    pub fn encode_evictions(self) -> Vec<u8> {
        (self.0.directory.evictions).encode_file(&self.0.policy.settings.keys.hash_secret)
    }
}
