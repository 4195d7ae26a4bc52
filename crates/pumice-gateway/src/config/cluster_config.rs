//! The replicated value, and the two pure functions that produce a new one: a transition and a join.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use pumice_wire::ConfigVersion;
use serde::{Deserialize, Serialize};

use super::coverage::Coverage;
use super::entries::Entries;
use super::generation::{Generation, Revision, join_keys};
use super::protocols::ProtocolLosses;
use super::retired::RetiredEntry;
use super::{ConfigConflict, ConfigOrigin, GenerationSummary, compute_digest};
use crate::{SettingsError, SharedConfig};

/// Every flow that any generation in its history has opened is accounted for by a current entry of the
/// first head, or by one of `retired`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ClusterConfig {
    /// The generations without a descendant, highest version first. A fork gives several.
    heads: Vec<Generation>,
    /// They are not in the version, since each gateway releases them on its own evidence.
    pub retired: Vec<RetiredEntry>,
}

/// The result of [`ClusterConfig::check_transition`].
pub(super) struct Transition {
    pub config: ClusterConfig,
    pub shared: SharedConfig,
    /// Why `config` must not be used.
    pub refusals: Vec<SettingsError>,
}

impl ClusterConfig {
    pub fn new(file: Entries, unix_seconds: u64) -> Self {
        Self {
            heads: vec![Generation::new(file, unix_seconds)],
            retired: Vec::new(),
        }
    }

    /// The generation in force.
    pub fn get_head(&self) -> &Generation {
        &self.heads[0]
    }

    pub fn is_forked(&self) -> bool {
        self.heads.len() > 1
    }

    /// This configuration with only the heads whose version `is_selected`, or with all if none is.
    pub fn select_heads(&self, is_selected: impl Fn(ConfigVersion) -> bool) -> Self {
        let mut config = self.clone();
        if self
            .heads
            .iter()
            .any(|head| is_selected(head.get_version()))
        {
            config.heads.retain(|head| is_selected(head.get_version()));
        }
        config
    }

    /// It depends only on the set of heads.
    pub fn get_version(&self) -> ConfigVersion {
        let mut version = self.get_head().get_version();
        if self.is_forked() {
            let versions = self.heads.iter().map(Generation::get_version);
            version.digest = compute_digest(&Vec::from_iter(versions));
        }
        version
    }

    /// Whether a copy with `version` is known to add nothing to this one.
    pub fn includes(&self, version: ConfigVersion) -> bool {
        self.heads.iter().any(|head| head.includes(version)) || version == self.get_version()
    }

    /// The history of the first head. It ends with [`Self::get_version`], which an update can name.
    pub fn list_history(&self) -> Vec<GenerationSummary> {
        let mut history = self.get_head().list_history();
        if let Some(last) = history.last_mut() {
            last.version = self.get_version();
        }
        history
    }

    /// The entries of the first head, with the revocations of all.
    pub fn get_entries(&self) -> Entries {
        let mut entries = self.get_head().entries.clone();
        (self.heads[1..].iter()).for_each(|head| entries.add_revocations(&head.entries));
        entries
    }

    /// The entries as the gateways' files last had them, on any branch whose edit is in force.
    pub fn get_file(&self) -> Entries {
        (self.get_head()).join_files(&self.heads[1..], &self.get_head().entries)
    }

    /// The entries of each head, first of the one in force.
    pub fn iter_head_entries(&self) -> impl Iterator<Item = &Entries> {
        self.heads.iter().map(|head| &head.entries)
    }

    /// The shared keys in force. It fails if a head has an entry of a later release.
    pub fn decode_shared(&self) -> Result<SharedConfig, SettingsError> {
        if self.heads.is_empty() {
            return Err(SettingsError::InvalidConfigCopy(
                "it has no generation".into(),
            ));
        }
        self.get_entries().to_shared()
    }

    /// A fork whose heads have equal entries is no conflict, and the next generation ends it.
    pub fn find_conflict(&self) -> Option<ConfigConflict> {
        let head = self.get_head();
        let others = (self.heads[1..].iter()).map(|other| {
            (
                other.get_version(),
                head.entries.list_changes(&other.entries),
            )
        });
        let others = Vec::from_iter(others.filter(|(_, changes)| !changes.is_empty()));
        (!others.is_empty()).then(|| ConfigConflict {
            in_force: head.get_version(),
            others,
        })
    }

    pub fn check_no_conflict(&self) -> Result<(), SettingsError> {
        self.find_conflict().map_or(Ok(()), |conflict| {
            let (version, changes) = &conflict.others[0];
            let keys = join_keys(&Vec::from_iter(changes.iter().map(|change| &*change.key)));
            let text = format!("{} and {version} differ in {keys}", conflict.in_force);
            Err(SettingsError::Conflict(text))
        })
    }

    /// The revision that applies a gateway's change from `old_file` to `new_file`, if one is needed. It ends a
    /// conflict if `new_file` becomes the cluster's file and the other sides are only `old_file` or the result,
    /// since that discards nobody's edit.
    pub fn merge_file(
        &self,
        old_file: &Entries,
        new_file: &Entries,
    ) -> Result<Option<Revision>, SettingsError> {
        let (head, file) = (self.get_head(), self.get_file());
        let result = head.merge_file(&file, old_file, new_file);
        let Err(conflict) = self.check_no_conflict() else {
            return result;
        };
        let Ok(revision) = result else {
            return Err(conflict);
        };
        let entries = revision.as_ref().map_or(&head.entries, |own| &own.entries);
        let is_superseded = |other: &Generation| {
            other.entries == *entries || other.is_from_file() && other.entries == *old_file
        };
        let ends_conflict = old_file != new_file && self.heads[1..].iter().all(is_superseded);
        match revision {
            Some(_) if !ends_conflict => Err(conflict),
            None if ends_conflict && file == *new_file => Ok(Some(Revision {
                origin: ConfigOrigin::File,
                entries: head.entries.clone(),
                file: None,
            })),
            revision => Ok(revision),
        }
    }

    /// The configuration that follows this one with `revision`. It retires whatever that removes or changes.
    pub fn check_transition(
        &self,
        revision: Revision,
        unix_seconds: u64,
    ) -> Result<Transition, SettingsError> {
        let (shared, origin) = (revision.entries.to_shared()?, revision.origin);
        let old_shared = self.decode_shared()?;
        let (old_coverage, coverage) = (Coverage::new(&old_shared), Coverage::new(&shared));
        let losses = ProtocolLosses::new(&old_shared.egress_rules, &shared.egress_rules);
        let head = (self.get_head()).create_child(&self.heads[1..], revision, unix_seconds);
        let generation = head.get_version().generation;
        let old_refusals = old_coverage.list_refusals(&self.retired).into_iter();
        let overlapped_ids = BTreeSet::from_iter(old_refusals.map(|(id, _)| id));
        let old_entries =
            old_coverage.into_entries(self.get_head().get_version().digest, generation);
        let entries = self.retired.iter().cloned().chain(old_entries);
        let mut retired =
            Vec::from_iter(entries.flat_map(|entry| coverage.subtract_from(entry, generation)));
        for entry in &mut retired {
            if origin == ConfigOrigin::ResetRetiredFlows && entry.is_reserved {
                entry.order_reset(generation, &coverage);
            }
            if let Some(reservation) = entry.get_egress_reservation() {
                losses.remove_protocols(reservation);
            }
            // The ancestors now include the other branches, whose copies lack the entry.
            if self.is_forked() {
                entry.generation = generation;
            }
        }
        // An overlap that a fork has caused cannot be undone, and its entries open no flow until the release.
        let mut refusals = coverage.list_refusals(&retired);
        refusals.retain(|(id, _)| !overlapped_ids.contains(id));
        if self.is_forked() && self.heads.iter().any(|old| old.entries == head.entries) {
            refusals.clear();
        }
        Ok(Transition {
            config: Self {
                heads: vec![head],
                retired,
            },
            shared,
            refusals: refusals.into_iter().map(|(_, refusal)| refusal).collect(),
        })
    }

    /// The least configuration that includes this one and `other`, unless that is this one. Its heads do
    /// not depend on the order of joins, so gateways converge without a quorum.
    pub fn join(&self, other: Self) -> Result<Option<Self>, SettingsError> {
        let list_new_heads = |own: &Self, other: &Self| {
            let heads = own.heads.iter();
            Vec::from_iter(
                heads
                    .filter(|head| !other.includes(head.get_version()))
                    .cloned(),
            )
        };
        let mut heads = list_new_heads(&other, self);
        if heads.is_empty() {
            return Ok(None);
        }
        if list_new_heads(self, &other).is_empty() {
            return Ok(Some(other));
        }
        let own_heads = self.heads.iter();
        let own_heads =
            own_heads.filter(|own| !heads.iter().any(|new| new.includes(own.get_version())));
        heads.extend(Vec::from_iter(own_heads.cloned()));
        heads.sort_by_key(|head| Reverse(head.get_version()));
        let generation = heads[0].get_version().generation;
        let mut entries = [self.retired.clone(), other.retired].concat();
        for head in &heads[1..] {
            let coverage = Coverage::new(&head.entries.to_shared()?);
            entries.extend(coverage.into_entries(head.get_version().digest, generation));
        }
        let coverage = Coverage::new(&heads[0].entries.to_shared()?);
        let mut retired = Vec::from_iter(
            (entries.into_iter()).flat_map(|entry| coverage.subtract_from(entry, generation)),
        );
        retired.sort_by_key(|entry| (entry.id, entry.reset.is_none(), !entry.is_reserved));
        retired.dedup_by(|duplicate, entry| {
            let is_duplicate = duplicate.id == entry.id;
            if let (true, Some(own), Some(other)) = (
                is_duplicate,
                entry.get_egress_reservation(),
                duplicate.get_egress_reservation(),
            ) {
                own.protocols = own.protocols.intersection(other.protocols);
            }
            is_duplicate
        });
        Ok(Some(Self { heads, retired }))
    }
}
