//! One generation of the shared keys, with its history and the state of the gateways' files.

use pumice_wire::ConfigVersion;
use serde::{Deserialize, Serialize};

use super::entries::{Entries, Patch};
use super::{ConfigOrigin, GenerationSummary, compute_digest};
use crate::SettingsError;

/// The ancestors before the history that are remembered. A still earlier one is reported as a conflict.
const MAX_ANCESTOR_COUNT: usize = 8192;
/// The generations and the files that are remembered.
const MAX_HISTORY_LENGTH: usize = 256;
/// The bytes of undo patches, apart from the latest one. They bound how far a rollback reaches: over the
/// removal of about 15,000 services. Every gateway decodes them with each change.
const MAX_UNDO_LENGTH: usize = 1 << 20;
const MAX_LISTED_KEY_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct HistoryEntry {
    version: ConfigVersion,
    origin: ConfigOrigin,
    /// It is not in the digest.
    unix_seconds: u64,
    changed_keys: Vec<String>,
    change_count: usize,
    /// The digest of the file that has made this generation from another. It is not in the version's digest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    file_digest: Option<u64>,
    /// The other branches' generations that this one has replaced.
    merged_versions: Vec<ConfigVersion>,
    /// Gives the entries of the previous generation.
    undo: Option<Patch>,
}

impl HistoryEntry {
    fn iter_versions(&self) -> impl Iterator<Item = ConfigVersion> {
        self.merged_versions.iter().copied().chain([self.version])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Generation {
    pub entries: Entries,
    /// Gives the entries as the gateways' files last had them.
    file_patch: Patch,
    /// The digests of the files that have made a generation, oldest first.
    file_digests: Vec<u64>,
    /// Oldest first. It ends with this generation.
    history: Vec<HistoryEntry>,
    /// The low halves of the digests of earlier ancestors, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    ancestors: Vec<u32>,
}

/// The contents of a new generation.
pub(super) struct Revision {
    pub origin: ConfigOrigin,
    pub entries: Entries,
    /// The file that makes it, if one does.
    pub file: Option<Entries>,
}

impl Generation {
    /// Generation 1. Equal files give equal versions.
    pub fn new(file: Entries, unix_seconds: u64) -> Self {
        let digest = compute_digest(&file);
        Self {
            entries: file,
            file_patch: Patch::new(),
            ancestors: Vec::new(),
            file_digests: vec![digest],
            history: vec![HistoryEntry {
                version: ConfigVersion {
                    generation: 1,
                    digest,
                },
                origin: ConfigOrigin::File,
                unix_seconds,
                changed_keys: Vec::new(),
                change_count: 0,
                file_digest: None,
                merged_versions: Vec::new(),
                undo: None,
            }],
        }
    }

    /// The child of this generation and of `other_parents`, which are no later. Its digest depends on nothing
    /// local, so gateways that make the same change at once make one generation.
    pub fn create_child(
        &self,
        other_parents: &[Self],
        revision: Revision,
        unix_seconds: u64,
    ) -> Self {
        let mut file_digests = self.file_digests.clone();
        let other_digests = other_parents.iter().flat_map(|other| &other.file_digests);
        let file_digest = revision.file.as_ref().map(compute_digest);
        let (entries, origin) = (revision.entries, revision.origin);
        let file = (revision.file).unwrap_or_else(|| self.join_files(other_parents, &entries));
        let joined_digest = (!other_parents.is_empty()).then(|| compute_digest(&file));
        for digest in other_digests.copied().chain(file_digest.or(joined_digest)) {
            file_digests.retain(|&known| known != digest);
            file_digests.push(digest);
        }
        file_digests.drain(..file_digests.len().saturating_sub(MAX_HISTORY_LENGTH));
        let file_patch = entries.compute_patch(&file);
        let other_versions = other_parents.iter().flat_map(Self::iter_versions);
        let merged_versions = Vec::from_iter(other_versions.filter(|&old| !self.includes(old)));
        let parent = self.get_version();
        let undo = entries.compute_patch(&self.entries);
        let mut history = self.history.clone();
        history.push(HistoryEntry {
            version: ConfigVersion {
                generation: parent.generation + 1,
                digest: compute_digest(&(
                    parent,
                    &merged_versions,
                    origin,
                    &undo,
                    &entries,
                    &file_patch,
                )),
            },
            origin,
            unix_seconds,
            changed_keys: undo.keys().take(MAX_LISTED_KEY_COUNT).cloned().collect(),
            change_count: undo.len(),
            file_digest,
            merged_versions,
            undo: Some(undo),
        });
        let mut ancestors = self.ancestors.clone();
        for entry in history.drain(..history.len().saturating_sub(MAX_HISTORY_LENGTH)) {
            ancestors.extend(entry.iter_versions().map(|version| version.digest as u32));
        }
        ancestors.drain(..ancestors.len().saturating_sub(MAX_ANCESTOR_COUNT));
        trim_history(&mut history);
        Self {
            ancestors,
            entries,
            file_patch,
            file_digests,
            history,
        }
    }

    pub fn get_version(&self) -> ConfigVersion {
        (self.history.last()).map_or_else(ConfigVersion::default, |entry| entry.version)
    }

    pub fn is_from_file(&self) -> bool {
        (self.history.last()).is_some_and(|entry| entry.origin == ConfigOrigin::File)
    }

    fn iter_versions(&self) -> impl Iterator<Item = ConfigVersion> {
        self.history.iter().flat_map(HistoryEntry::iter_versions)
    }

    /// Whether `version` is that of this generation or of a remembered ancestor.
    pub fn includes(&self, version: ConfigVersion) -> bool {
        let first_generation = (self.history.first()).map_or(0, |entry| entry.version.generation);
        self.iter_versions().any(|own| own == version)
            || version.generation < first_generation
                && self.ancestors.contains(&(version.digest as u32))
    }

    /// Whether `version` is in the history itself, and not on a branch that it has replaced.
    pub fn descends_from(&self, version: ConfigVersion) -> bool {
        self.history.iter().rev().any(|own| own.version == version)
    }

    /// The entries as the gateways' files last had them.
    pub fn get_file(&self) -> Entries {
        self.entries.clone().apply_patch(&self.file_patch)
    }

    /// The same, with those edits of the files on the branches `others` that `entries` has kept. A gateway that takes
    /// such an edit back must change the entry.
    pub fn join_files(&self, others: &[Self], entries: &Entries) -> Entries {
        let has_own_file = |other: &&Self| {
            (other.history.iter())
                .any(|own| own.origin == ConfigOrigin::File && !self.includes(own.version))
        };
        (others.iter().filter(has_own_file)).fold(self.get_file(), |file, other| {
            let mut patch = file.compute_patch(&other.get_file());
            patch.retain(|key, value| entries.get(key) == value.as_ref());
            file.apply_patch(&patch)
        })
    }

    /// Whether [`Self::get_file`] would return `file`.
    pub fn is_latest_file(&self, file: &Entries) -> bool {
        self.entries.is_patched_into(&self.file_patch, file)
    }

    /// Whether `file` has made this generation, or an ancestor later than `generation`.
    pub fn has_file_since(&self, file: &Entries, generation: u64) -> bool {
        let digest = Some(compute_digest(file));
        (self.history.iter())
            .any(|entry| entry.version.generation > generation && entry.file_digest == digest)
    }

    /// Whether the changes of `file` are in this generation or an ancestor.
    pub fn has_file(&self, file: &Entries) -> bool {
        self.file_digests.contains(&compute_digest(file))
    }

    /// The revision that replaces the cluster's `file` with `new_file`, at a gateway that last read `old_file`. There is none
    /// if that gateway's edit is empty, or if an earlier generation has applied this file.
    ///
    /// A file is applied whole or refused: after a partial merge, no gateway's file would show what is left to remove.
    pub fn merge_file(
        &self,
        file: &Entries,
        old_file: &Entries,
        new_file: &Entries,
    ) -> Result<Option<Revision>, SettingsError> {
        let patch = file.compute_patch(new_file);
        let is_edited = |key: &str| old_file.get(key) != new_file.get(key);
        if patch.is_empty()
            || !patch.keys().any(|key| is_edited(key))
                && (old_file == new_file || self.has_file(new_file))
        {
            return Ok(None);
        }
        let changed_keys = (patch.keys().map(String::as_str))
            .filter(|key| self.entries.get(key) != new_file.get(key));
        let (mut edited_keys, outdated_keys): (Vec<_>, Vec<_>) =
            changed_keys.partition(|key| is_edited(key));
        edited_keys.retain(|key| self.entries.get(key) != old_file.get(key));
        if !edited_keys.is_empty() {
            return Err(SettingsError::FileConflict(join_keys(&edited_keys)));
        }
        if !outdated_keys.is_empty() {
            return Err(SettingsError::OutdatedFile(join_keys(&outdated_keys)));
        }
        let entries = self.entries.clone().apply_patch(&patch);
        // A generation of 0.4.0 may already have such entries, which must not block other edits.
        let mut overridden = entries.find_overridden_services();
        if !overridden.is_empty() {
            let old_overridden = self.entries.find_overridden_services();
            overridden.retain(|key, value| old_overridden.get(key) != Some(value));
        }
        if !overridden.is_empty() {
            let keys = Vec::from_iter(overridden.keys().map(String::as_str));
            return Err(SettingsError::FileConflict(join_keys(&keys)));
        }
        Ok(Some(Revision {
            origin: ConfigOrigin::File,
            entries,
            file: Some(new_file.clone()),
        }))
    }

    /// The entries of the ancestor `generation`.
    pub fn find_entries(&self, generation: u64) -> Option<Entries> {
        let (version, entries) = self.find_nearest_entries(generation);
        (version.generation == generation).then_some(entries)
    }

    /// The same with its version, or else this generation or the oldest one that has entries, whichever is nearer.
    pub fn find_nearest_entries(&self, generation: u64) -> (ConfigVersion, Entries) {
        let (mut version, mut entries) = (self.get_version(), self.entries.clone());
        for [parent, child] in self.history.array_windows().rev() {
            let Some(undo) = (child.undo.as_ref()).filter(|_| version.generation > generation)
            else {
                break;
            };
            (version, entries) = (parent.version, entries.apply_patch(undo));
        }
        (version, entries)
    }

    pub fn list_history(&self) -> Vec<GenerationSummary> {
        let first_index = (self.history.iter()).rposition(|entry| entry.undo.is_none());
        let entries = self.history.iter().enumerate();
        Vec::from_iter(entries.map(|(index, entry)| GenerationSummary {
            version: entry.version,
            origin: entry.origin,
            unix_seconds: entry.unix_seconds,
            changed_keys: entry.changed_keys.clone(),
            change_count: entry.change_count,
            can_roll_back: Some(index) >= first_index,
        }))
    }
}

fn trim_history(history: &mut [HistoryEntry]) {
    let mut undo_length = 0;
    for entry in history.iter_mut().rev().skip(1) {
        for (key, value) in entry.undo.iter().flatten() {
            undo_length += key.len() + value.as_ref().map_or(0, String::len);
        }
        entry.undo.take_if(|_| undo_length > MAX_UNDO_LENGTH);
    }
}

/// The first of `keys`, for a message.
pub(super) fn join_keys(keys: &[&str]) -> String {
    match keys.split_at_checked(MAX_LISTED_KEY_COUNT) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => keys.join(", "),
    }
}
