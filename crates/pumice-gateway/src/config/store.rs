//! One gateway's cluster configuration and keys. It is the only writer of the settings in force.

mod acceptance;
mod late_copies;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use hashbrown::HashSet;
use pumice_wire::codec::Field;
use pumice_wire::{ConfigVersion, CopyHeader, InnerAddress, Instant};

use self::acceptance::Acceptance;
pub(crate) use self::acceptance::AcceptanceEvidence;
pub(crate) use self::late_copies::Arrival;
use self::late_copies::StartRecord;
use super::cluster_config::{ClusterConfig, Transition};
use super::ended_flows::list_ended_flows;
use super::entries::Entries;
use super::generation::Revision;
use super::holders::{Holder, HolderSet};
use super::release::{AwaitedIds, Evidence, Release};
use super::signature::{
    CopyError, check_copy_length, encrypt_durable_copy, sign_copy, verify_copy, verify_saved_copy,
};
use super::{
    ConfigAction, ConfigConflict, ConfigOrigin, ConfigUpdate, GenerationSummary, RetiredIndex,
    RetiredStatus, Underlay, UpdatePreview,
};
use crate::plain::EgressTable;
use crate::{Affinity, ClusterKeys, Service, Settings, SettingsError, SharedConfig};

/// What an update needs of the rest of the gateway.
pub(crate) struct UpdateContext {
    pub unix_seconds: u64,
    /// Whether a later generation may be on its way.
    pub is_catching_up: bool,
    /// Present if the gateway serves plain peers.
    pub underlay: Option<Underlay>,
}

pub(crate) struct ConfigStore {
    config: ClusterConfig,
    /// The keys, and the shared keys of `config`.
    settings: Settings,
    /// Whether `config` is only this gateway's file. It is then neither served nor saved, and any copy replaces it.
    is_provisional: bool,
    /// The file of the start, until it has been compared with the cluster's configuration.
    start_file: Option<Entries>,
    /// That file and the cause, from its refusal until a reload, or until a peer has applied it.
    start_refusal: Option<(Entries, SettingsError)>,
    start_record: Option<StartRecord>,
    /// The file from which the next reload takes its difference.
    last_file: Option<Entries>,
    /// The generation in force when that file was last read.
    read_generation: u64,
    /// The signed `config`, once it has been needed.
    copy: Option<Arc<[u8]>>,
    /// Rises with each change of `settings` or `config`.
    revision: u64,
    is_unsaved: bool,
    saved_fingerprint: u64,
    release: Release,
    /// Absent until a gateway without saved state knows what the cluster has.
    acceptance: Option<Acceptance>,
}

impl ConfigStore {
    pub fn new(settings: Settings, unix_seconds: u64) -> Result<Self, SettingsError> {
        settings.validate()?;
        let file = Entries::from_shared(&settings.shared);
        Ok(Self {
            settings: Settings {
                shared: file.to_shared()?,
                keys: settings.keys,
            },
            config: ClusterConfig::new(file.clone(), unix_seconds),
            is_provisional: true,
            start_file: Some(file),
            start_refusal: None,
            start_record: None,
            last_file: None,
            read_generation: 0,
            copy: None,
            revision: 0,
            is_unsaved: false,
            saved_fingerprint: 0,
            release: Release::default(),
            acceptance: None,
        })
    }

    pub fn get_settings(&self) -> &Settings {
        &self.settings
    }

    /// The settings, in which a service that has only retired addresses keeps its `holder_timeout`.
    pub fn build_policy_settings(&self) -> Settings {
        let mut settings = self.settings.clone();
        for entry in &self.config.retired {
            if let Some(millis) = entry.holder_timeout_millis
                && let Some(service_id) = entry.resource.get_service_id()
                && (self.settings.services.iter()).all(|own| own.service_id != service_id)
            {
                let timeout =
                    &mut (settings.balancing.entry(service_id).or_default()).holder_timeout;
                *timeout = (*timeout).max(Some(std::time::Duration::from_millis(millis)));
            }
        }
        settings
    }

    /// Adds to `settings` the UDP services with flows that only the other sides of a conflict have, and returns their
    /// addresses. No retired entry stands for a UDP service.
    pub fn add_conflicting_udp_services(&self, settings: &mut Settings) -> HashSet<InnerAddress> {
        let mut added_addresses = HashSet::new();
        for other in
            (self.config.iter_head_entries().skip(1)).filter_map(|own| own.to_shared().ok())
        {
            let addresses = HashSet::<_>::from_iter(
                settings
                    .datagram_services
                    .iter()
                    .map(|own| own.service.address),
            );
            let tcp_ids =
                HashSet::<_>::from_iter(settings.services.iter().map(|own| own.service_id));
            let egress = EgressTable::new(settings);
            for udp_service in &other.datagram_services {
                let Service {
                    address,
                    service_id,
                    ..
                } = udp_service.service;
                if udp_service.affinity != Affinity::None
                    && !addresses.contains(&address)
                    && !tcp_ids.contains(&service_id)
                    && egress.find_port_owner(address).is_none()
                {
                    added_addresses.insert(address);
                    settings.datagram_services.push(udp_service.clone());
                }
            }
        }
        added_addresses
    }

    pub fn build_retired_index(&self) -> RetiredIndex {
        RetiredIndex::new(&self.settings, &self.config.retired)
    }

    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn get_version(&self) -> ConfigVersion {
        self.config.get_version()
    }

    pub fn is_provisional(&self) -> bool {
        self.is_provisional
    }

    /// Whether [`Self::settle_start_file`] has work.
    pub fn has_start_file(&self) -> bool {
        (self.start_file.as_ref()).is_some_and(|file| !(self.is_provisional && file.is_default()))
    }

    /// Whether the file of the start is neither what the former process last read, nor the entries in force.
    pub fn has_changed_start_file(&self) -> bool {
        (self.start_file.as_ref().zip(self.last_file.as_ref())).is_some_and(|(file, last_file)| {
            !file.is_default() && file != last_file && *file != self.config.get_head().entries
        })
    }

    pub fn has_retired_entries(&self) -> bool {
        !self.config.retired.is_empty()
    }

    pub fn get_start_refusal(&self) -> Option<&SettingsError> {
        self.start_refusal.as_ref().map(|(_, error)| error)
    }

    pub fn get_saved_fingerprint(&self) -> u64 {
        self.saved_fingerprint
    }

    /// Whether a copy with `version` is known to add nothing. The default version is that of no copy.
    pub fn includes(&self, version: ConfigVersion) -> bool {
        version == ConfigVersion::default() || !self.is_provisional && self.config.includes(version)
    }

    pub fn find_conflict(&self) -> Option<ConfigConflict> {
        self.config.find_conflict()
    }

    pub fn list_history(&self) -> Vec<GenerationSummary> {
        self.config.list_history()
    }

    pub fn is_file_outdated(&self) -> bool {
        (self.last_file.as_ref())
            .is_some_and(|file| !file.is_default() && !self.config.get_head().is_latest_file(file))
    }

    /// The signed configuration, for peers and endpoints.
    pub fn get_copy(&mut self) -> Option<Arc<[u8]>> {
        let sign =
            || sign_copy(&self.config, None, None, &self.settings.keys.cluster_secret).into();
        (!self.is_provisional).then(|| Arc::clone(self.copy.get_or_insert_with(sign)))
    }

    /// Joins the copy of a peer or an endpoint, and returns the version of that copy. An error changes nothing.
    pub fn add_copy(&mut self, bytes: &[u8]) -> Result<ConfigVersion, CopyError> {
        let (other, _) = verify_copy(bytes, &self.settings.keys)?;
        let version = other.get_version();
        self.join_config(other)?;
        Ok(version)
    }

    fn join_config(&mut self, other: ClusterConfig) -> Result<(), CopyError> {
        let config = match self.is_provisional {
            true => Some(other),
            false => self.config.join(other).map_err(CopyError::Unsupported)?,
        };
        if let Some(config) = config {
            let shared = config.decode_shared().map_err(CopyError::Unsupported)?;
            self.set_config(config, shared);
        }
        Ok(())
    }

    /// The bytes for [`Self::restore_copy`], if they have changed since the last call.
    pub fn poll_copy_to_save(&mut self) -> Option<Vec<u8>> {
        (!self.is_provisional && std::mem::take(&mut self.is_unsaved)).then(|| {
            let file = self.config.get_head().get_file();
            let last_file = self
                .last_file
                .as_ref()
                .map(|own| (file.compute_patch(own), self.read_generation));
            let accepted_version =
                (self.is_awaiting_acceptance()).then(|| self.get_accepted_version());
            sign_copy(
                &self.config,
                last_file,
                accepted_version,
                &self.settings.keys.cluster_secret,
            )
        })
    }

    /// The form of the result of [`Self::poll_copy_to_save`] that opens after any rotation of the cluster secret.
    pub fn build_durable_copy(&self, bytes: &[u8]) -> Result<Vec<u8>, SettingsError> {
        Ok(encrypt_durable_copy(bytes, &self.settings.keys)?)
    }

    pub fn record_saved_copy(&mut self, mut bytes: &[u8]) {
        let header = <(ConfigVersion, u64)>::read(&mut bytes);
        self.saved_fingerprint = header.map_or(0, |(_, fingerprint)| fingerprint);
    }

    /// Continues from what an earlier process has saved, and joins each further such file. An error changes nothing.
    pub fn restore_copy(&mut self, bytes: &[u8]) -> Result<(), SettingsError> {
        let (config, last_file) = verify_saved_copy(bytes, &self.settings.keys)?;
        if self.includes(config.get_version()) {
            return Ok(());
        }
        let file = config.get_head().get_file();
        self.join_config(config)?;
        if let Some((patch, generation)) = last_file {
            (self.last_file, self.read_generation) = (Some(file.apply_patch(&patch)), generation);
        }
        if let Ok(header) = CopyHeader::read(&mut { bytes }) {
            self.accept_generation(header.accepted_version.unwrap_or(header.version).generation);
        }
        self.record_saved_copy(bytes);
        Ok(())
    }

    /// Makes the file of the start generation 1, or applies it as a reload. Call it once the gateway knows what the
    /// cluster has. A file without shared keys stays provisional, since it must yield to any other gateway's.
    pub fn settle_start_file(&mut self, context: &UpdateContext) {
        let Some(file) = self.start_file.clone().filter(|_| self.has_start_file()) else {
            return;
        };
        let (old_version, last_file, read_generation) = (
            self.get_version(),
            self.last_file.clone(),
            self.read_generation,
        );
        self.confirm_file();
        self.apply_start_file(context);
        let (version, head) = (self.get_version(), self.config.get_head());
        // A peer that has started with the same file may have made generation 1.
        let is_first = version.generation == 1 && last_file.is_none() && head.entries == file;
        self.start_record = Some(StartRecord {
            version,
            is_from_file: !self.config.is_forked() && (is_first || version != old_version),
            file,
            last_file,
            read_generation,
        });
    }

    /// Makes a provisional configuration the cluster's first generation.
    pub fn confirm_file(&mut self) {
        if std::mem::take(&mut self.is_provisional) {
            (self.last_file, self.is_unsaved) = (self.start_file.take(), true);
        }
    }

    /// Applies the file of the start as a reload, once the configuration is the cluster's.
    pub fn apply_start_file(&mut self, context: &UpdateContext) {
        if !self.is_provisional
            && let Some(file) = self.start_file.clone()
        {
            let result = self.apply_file(file.clone(), context);
            self.start_refusal = result.err().map(|error| (file, error));
            self.last_file = Some(self.get_base_file());
            (self.start_file, self.is_unsaved) = (None, true);
        }
    }

    /// The file of a start has no difference if another gateway has applied it since this one last read its own.
    /// Without saved state that holds for every file in the history, which is then an old image.
    fn get_base_file(&self) -> Entries {
        let head = self.config.get_head();
        let applied_file = self
            .start_file
            .as_ref()
            .filter(|file| match self.last_file {
                Some(_) => head.has_file_since(file, self.read_generation),
                None => head.has_file(file),
            });
        (applied_file.or(self.last_file.as_ref()))
            .map_or_else(|| self.config.get_file(), Entries::clone)
    }

    fn apply_file(&mut self, file: Entries, context: &UpdateContext) -> Result<(), SettingsError> {
        let base = match file.is_default() {
            true => file.clone(),
            false => self.get_base_file(),
        };
        if let Some(mut revision) = self.config.merge_file(&base, &file)? {
            if context.is_catching_up {
                return Err(SettingsError::CatchingUp);
            }
            revision.entries.allocate_blocks(&[&self.settings])?;
            let transition = self.prepare_transition(revision, context)?;
            self.commit_transition(transition)?;
        }
        (self.read_generation, self.is_unsaved) = (self.get_version().generation, true);
        (self.last_file, self.start_file, self.start_refusal) = (Some(file), None, None);
        Ok(())
    }

    /// Takes the keys of `settings`, and the difference of its shared keys from the file that was read last.
    /// An error changes nothing. While the gateway `is_starting`, the file replaces that of the start.
    pub fn reload_files(
        &mut self,
        settings: Settings,
        is_starting: bool,
        context: &UpdateContext,
    ) -> Result<(), SettingsError> {
        settings.validate()?;
        let file = Entries::from_shared(&settings.shared);
        match &self.start_file {
            Some(start_file) if *start_file == file => {}
            Some(_) if is_starting => {
                if self.is_provisional && !file.is_default() {
                    self.settings.shared = file.to_shared()?;
                    self.config = ClusterConfig::new(file.clone(), context.unix_seconds);
                }
                self.start_file = Some(file);
            }
            _ => self.apply_file(file, context)?,
        }
        self.replace_keys(settings.keys);
        Ok(())
    }

    fn replace_keys(&mut self, keys: ClusterKeys) {
        if keys.cluster_secret != self.settings.keys.cluster_secret {
            (self.copy, self.is_unsaved) = (None, true);
        }
        self.settings.keys = keys;
        self.revision += 1;
    }

    /// Makes the generation that `update` asks for, unless it would change nothing.
    pub fn apply_update(
        &mut self,
        update: &ConfigUpdate,
        context: &UpdateContext,
    ) -> Result<(), SettingsError> {
        let revision = self.build_revision(update, context)?;
        let is_needed = match revision.origin {
            ConfigOrigin::ResetRetiredFlows => {
                self.config.retired.iter().any(|own| own.is_reserved)
            }
            _ => revision.entries != self.config.get_head().entries,
        };
        if is_needed || self.config.is_forked() {
            let transition = self.prepare_transition(revision, context)?;
            self.commit_transition(transition)?;
        }
        Ok(())
    }

    pub fn preview_update(
        &self,
        update: &ConfigUpdate,
        context: &UpdateContext,
        holders: &[Holder<'_>],
    ) -> Result<UpdatePreview, SettingsError> {
        let revision = self.build_revision(update, context)?;
        let changes = self.config.get_entries().list_changes(&revision.entries);
        let is_reset = revision.origin == ConfigOrigin::ResetRetiredFlows;
        let transition = self.prepare_transition(revision, context)?;
        let generation = transition.config.get_version().generation;
        let holders = HolderSet::new(&self.config, holders);
        let entries = (transition.config.retired.iter())
            .filter(|entry| entry.is_reserved && (is_reset || entry.generation == generation));
        let configs = (&self.settings.shared, &transition.shared);
        let ended_flows = list_ended_flows(configs, &holders, generation);
        Ok(UpdatePreview {
            changes,
            refusals: transition
                .refusals
                .iter()
                .map(ToString::to_string)
                .collect(),
            retired: entries
                .map(|entry| holders.describe_entry(entry, true))
                .chain(ended_flows)
                .collect(),
        })
    }

    fn build_revision(
        &self,
        update: &ConfigUpdate,
        context: &UpdateContext,
    ) -> Result<Revision, SettingsError> {
        let version = self.get_version();
        if context.is_catching_up {
            return Err(SettingsError::CatchingUp);
        }
        if (update.expected_version).is_some_and(|expected| expected != version) {
            return Err(SettingsError::VersionMismatch(version));
        }
        if !update.resolves_conflict {
            self.config.check_no_conflict()?;
        }
        let (origin, mut entries) = match &update.action {
            ConfigAction::Apply(shared) => {
                shared.validate()?;
                let mut entries = Entries::from_shared(shared);
                entries.allocate_blocks(&[&self.settings])?;
                (ConfigOrigin::Apply, entries)
            }
            &ConfigAction::Rollback(generation) => {
                let entries = self.config.get_head().find_entries(generation);
                let mut entries = entries.ok_or(SettingsError::UnknownGeneration(generation))?;
                entries.allocate_blocks(&[&self.settings, &entries.to_shared()?])?;
                (ConfigOrigin::Rollback(generation), entries)
            }
            ConfigAction::ResetRetiredFlows => {
                (ConfigOrigin::ResetRetiredFlows, self.config.get_entries())
            }
        };
        // Only an operator who names the version in force has seen its revocations.
        if update.expected_version.is_none() {
            entries.add_revocations(&self.config.get_entries());
        }
        Ok(Revision {
            origin,
            entries,
            file: None,
        })
    }

    fn prepare_transition(
        &self,
        revision: Revision,
        context: &UpdateContext,
    ) -> Result<Transition, SettingsError> {
        let mut transition = (self.config).check_transition(revision, context.unix_seconds)?;
        if let Some(underlay) = &context.underlay {
            let result = underlay.check_change(&self.settings, &transition.shared);
            transition.refusals.extend(result.err());
        }
        Ok(transition)
    }

    fn commit_transition(&mut self, mut transition: Transition) -> Result<(), SettingsError> {
        (transition.refusals.into_iter().next()).map_or(Ok(()), Err)?;
        let entries = &transition.config.get_head().entries;
        let adds_entries =
            !(self.config.iter_head_entries()).any(|own| own.differs_only_in_revocations(entries));
        let sign_config = |config: &ClusterConfig| {
            let copy = sign_copy(config, None, None, &self.settings.keys.cluster_secret);
            check_copy_length(&copy, adds_entries).map(|()| copy)
        };
        // No endpoint has reported a flow on a dormant entry, and no command would remove it.
        let copy = sign_config(&transition.config).or_else(|_| {
            transition.config.retired.retain(|entry| !entry.is_dormant);
            sign_config(&transition.config)
        })?;
        self.confirm_file();
        if self.acceptance.is_none() {
            self.accept_generation(self.get_version().generation);
        }
        self.set_config(transition.config, transition.shared);
        self.copy = Some(copy.into());
        Ok(())
    }

    fn set_config(&mut self, config: ClusterConfig, shared: SharedConfig) {
        (self.config, self.settings.shared, self.is_provisional) = (config, shared, false);
        let head = self.config.get_head();
        if let Some((file, _)) = (self.start_refusal).take_if(|(file, _)| head.is_latest_file(file))
        {
            (self.last_file, self.read_generation) = (Some(file), head.get_version().generation);
        }
        self.update_wait();
        self.mark_changed();
    }

    fn mark_changed(&mut self) {
        (self.copy, self.is_unsaved) = (None, true);
        self.revision += 1;
    }

    pub fn list_retired(&self, holders: &[Holder<'_>]) -> Vec<RetiredStatus> {
        let holders = HolderSet::new(&self.config, holders);
        let entries = self.config.retired.iter().filter(|entry| !entry.is_dormant);
        Vec::from_iter(entries.map(|entry| holders.describe_entry(entry, false)))
    }

    /// Releases the entries that `evidence` shows to be unused.
    pub fn release_entries(&mut self, now: Instant, evidence: &Evidence<'_>) {
        if self.release.check_entries(now, &mut self.config, evidence) {
            self.mark_changed();
        }
    }

    /// When this process last saw a reset order take effect.
    pub fn get_reset_order_time(&self) -> Option<Instant> {
        self.release.ordered_at
    }

    /// The lowest ids of the retired entries that a silent endpoint may use, as of the latest check.
    pub fn get_awaited_ids(&self) -> &AwaitedIds {
        &self.release.awaited_ids
    }
}
