//! Copies that arrive after the gateway has opened flows under the generation of its start.
//!
//! The entries in force become those that the copy would have given in time, and what has served meanwhile is retired.

use hashbrown::HashSet;
use pumice_wire::ConfigVersion;

use super::{ConfigStore, UpdateContext};
use crate::SettingsError;
use crate::config::cluster_config::ClusterConfig;
use crate::config::coverage::Coverage;
use crate::config::entries::Entries;
use crate::config::generation::Revision;
use crate::config::holders::{Holder, HolderSet};
use crate::config::retired::{Resource, RetiredEntry};
use crate::config::signature::verify_copy;
use crate::config::{ConfigOrigin, CopyError, compute_digest};

/// How the file of the start was applied.
#[derive(Clone)]
pub(super) struct StartRecord {
    /// The result. The record counts only while this version is in force.
    pub version: ConfigVersion,
    /// Whether `file` has made that version, and not an earlier process or an operator.
    pub is_from_file: bool,
    pub file: Entries,
    /// The store's fields of these names, before the start.
    pub last_file: Option<Entries>,
    pub read_generation: u64,
}

/// What the gateway knows of a copy's arrival.
pub(crate) struct Arrival<'a> {
    pub context: UpdateContext,
    pub holders: Vec<Holder<'a>>,
    /// Whether the sender is an endpoint that has the copy from a former gateway.
    pub is_from_predecessor: bool,
}

impl ConfigStore {
    /// Like [`Self::add_copy`], for a gateway that may have opened flows. `get_arrival` is called only if that matters.
    pub fn add_late_copy<'a>(
        &mut self,
        bytes: &[u8],
        get_arrival: impl FnOnce() -> Arrival<'a>,
    ) -> Result<ConfigVersion, CopyError> {
        let own_version = self.get_version();
        self.start_record.take_if(|own| own.version != own_version);
        let Some(record) = self.start_record.clone() else {
            return self.add_copy(bytes);
        };
        let (other, _) = verify_copy(bytes, &self.settings.keys)?;
        let version = other.get_version();
        if !self.config.includes(version) {
            let (arrival, branch) = (get_arrival(), other.select_heads(|own| own != own_version));
            let result = match branch.includes(own_version) {
                true => self.retire_released_entries(branch, &arrival),
                false => self.rebase_start_file(branch, record, &arrival),
            };
            result.map_err(CopyError::Unsupported)?;
        }
        self.join_config(other)?;
        Ok(version)
    }

    /// `other` descends from the version in force. It may have released entries before this gateway's endpoints opened
    /// flows on them, so those are retired again.
    fn retire_released_entries(
        &mut self,
        other: ClusterConfig,
        arrival: &Arrival<'_>,
    ) -> Result<(), SettingsError> {
        let generation = other.get_version().generation + 1;
        let (coverage, holders) = (
            Coverage::new(&other.decode_shared()?),
            HolderSet::new(&self.config, &arrival.holders),
        );
        let is_in_use = |entry: &RetiredEntry| {
            (holders.iter_counts(entry)).any(|(holder, count)| holder.is_leased && count != Some(0))
        };
        let retired_keys = HashSet::<_>::from_iter(other.retired.iter().map(get_resource_key));
        let released_entries = Vec::from_iter(
            (Coverage::new(&self.settings).into_entries(self.get_version().digest, generation))
                .flat_map(|entry| coverage.subtract_from(entry, generation))
                .filter(|entry| {
                    !retired_keys.contains(&get_resource_key(entry)) && is_in_use(entry)
                }),
        );
        if released_entries.is_empty() {
            return Ok(());
        }
        // Only an operator ends a conflict, so the child is of the side in force alone.
        let head_version = other.get_head().get_version();
        let mut other = other.select_heads(|own| own == head_version);
        other.retired.extend(released_entries);
        let revision = Revision {
            origin: ConfigOrigin::File,
            entries: other.get_entries(),
            file: None,
        };
        let transition = other.check_transition(revision, arrival.context.unix_seconds)?;
        self.set_config(transition.config, transition.shared);
        Ok(())
    }

    /// `other` forks from the version in force. If only the file of the start has made that, the file is applied to
    /// `other` instead, and a child of both ends the fork.
    fn rebase_start_file(
        &mut self,
        other: ClusterConfig,
        record: StartRecord,
        arrival: &Arrival<'_>,
    ) -> Result<(), SettingsError> {
        // Between two gateways' files, neither is the earlier.
        let is_earlier = arrival.is_from_predecessor
            || !other.get_head().is_from_file()
            || other.get_version().generation > record.version.generation;
        if !record.is_from_file || !is_earlier || other.is_forked() {
            return Ok(());
        }
        let mut rebased = Self::new(self.settings.clone(), 0)?;
        let shared = other.decode_shared()?;
        rebased.set_config(other, shared);
        rebased.start_file = Some(record.file.clone());
        (rebased.last_file, rebased.read_generation) =
            (record.last_file.clone(), record.read_generation);
        rebased.apply_start_file(&arrival.context);

        let revision = Revision {
            origin: ConfigOrigin::File,
            entries: rebased.config.get_entries(),
            file: Some(rebased.config.get_head().get_file()),
        };
        let Some(fork) = self.config.join(rebased.config)? else {
            return Ok(());
        };
        // A fork's overlaps cannot be undone, so the transition's refusals do not count.
        let transition = fork.check_transition(revision, arrival.context.unix_seconds)?;
        self.set_config(transition.config, transition.shared);
        (self.last_file, self.start_refusal) = (rebased.last_file, rebased.start_refusal);
        let version = self.get_version();
        self.read_generation = version.generation;
        self.start_record = Some(StartRecord { version, ..record });
        Ok(())
    }
}

/// Equal for all parts of one service address, of one range of an egress rule, or of the route table. The ids of those
/// parts depend on the generations between two versions.
fn get_resource_key(entry: &RetiredEntry) -> u64 {
    match &entry.resource {
        Resource::Outbound(reservation) => compute_digest(&reservation.get_blocks()),
        service => compute_digest(service),
    }
}
