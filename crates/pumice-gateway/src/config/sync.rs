//! Tracks the versions that peers and endpoints report, and fetches those that this gateway lacks.

use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;
use std::net::SocketAddr;

use pumice_wire::{
    ConfigDownload, ConfigSummary, ConfigVersion, EndpointId, Instant, PageHeader, Signer,
};

use super::{ConfigStore, CopyError};
use crate::SettingsError;
use crate::keys::KeyedHasher;

/// The downloads from each kind of [`Source`]. With several, one slow sender delays nothing.
const MAX_DOWNLOAD_COUNT: usize = 3;
const MAX_JOINED_COUNT: usize = 64;
/// Bounds the summaries of gateways that are not members.
const MAX_SUMMARY_COUNT: usize = 4096;

/// The holder of a copy.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Source {
    /// The gateway with this control address.
    Peer(SocketAddr),
    /// The endpoint that has proved this address.
    Endpoint(SocketAddr, Signer),
    /// Likewise, with a credential that this gateway's generation revokes. A later one may have lifted that. Its
    /// fetch delays nothing else, and the first unusable copy is its last.
    RevokedEndpoint(SocketAddr, Signer),
}

/// [`EndpointId::OUTSIDE`] and a peer's control address, or an endpoint's identifier.
type SourceKey = (EndpointId, Option<SocketAddr>);

impl Source {
    fn get_key(&self) -> SourceKey {
        match self {
            Self::Peer(address) => (EndpointId::OUTSIDE, Some(*address)),
            Self::Endpoint(_, signer) | Self::RevokedEndpoint(_, signer) => {
                (signer.endpoint_id, None)
            }
        }
    }

    fn is_revoked(&self) -> bool {
        matches!(self, Self::RevokedEndpoint(..))
    }
}

struct Fetch {
    source: Source,
    version: ConfigVersion,
    download: ConfigDownload,
}

pub(crate) struct ConfigSync {
    token_hasher: KeyedHasher,
    fetches: BTreeMap<SourceKey, Fetch>,
    /// The latest versions that were fetched. No history has that of a fork, since it is no generation's.
    joined_versions: VecDeque<ConfigVersion>,
    /// The version that each source reported with a copy that could not be used, and whether it may be replaced.
    rejections: BTreeMap<SourceKey, (ConfigVersion, bool)>,
    /// By control address.
    summaries: BTreeMap<SocketAddr, ConfigSummary>,
}

impl ConfigSync {
    pub fn new(token_hasher: KeyedHasher) -> Self {
        Self {
            token_hasher,
            fetches: BTreeMap::new(),
            joined_versions: VecDeque::new(),
            rejections: BTreeMap::new(),
            summaries: BTreeMap::new(),
        }
    }

    pub fn is_fetching(&self) -> bool {
        self.fetches.values().any(|own| !own.source.is_revoked())
    }

    pub fn get_deadline(&self) -> Instant {
        let deadlines = self
            .fetches
            .values()
            .map(|fetch| fetch.download.get_deadline());
        deadlines.min().unwrap_or(Instant::MAX)
    }

    pub fn find_summary(&self, control_address: SocketAddr) -> Option<&ConfigSummary> {
        self.summaries.get(&control_address)
    }

    pub fn add_summary(&mut self, now: Instant, summary: ConfigSummary, store: &ConfigStore) {
        if self.summaries.len() >= MAX_SUMMARY_COUNT {
            self.summaries.clear();
        }
        if !summary.is_provisional {
            self.check_version(now, Source::Peer(summary.sender), summary.version, store);
        }
        self.summaries.insert(summary.sender, summary);
    }

    /// Whether `store` includes the version of a peer whose discovery has ended.
    pub fn has_informed_peer(&self, store: &ConfigStore) -> bool {
        self.summaries.values().any(|summary| {
            !summary.is_provisional
                && !summary.get_copy_state().is_discovering
                && self.is_included(summary.version, store)
        })
    }

    fn is_included(&self, version: ConfigVersion, store: &ConfigStore) -> bool {
        store.includes(version) || self.joined_versions.contains(&version)
    }

    /// Returns whether nothing is to be had from the copy of `source`, which has `version`. Otherwise it is fetched.
    pub fn check_version(
        &mut self,
        now: Instant,
        source: Source,
        version: ConfigVersion,
        store: &ConfigStore,
    ) -> bool {
        let key = source.get_key();
        if self.is_included(version, store) {
            if !source.is_revoked() {
                self.rejections.remove(&key);
            }
            return true;
        }
        if (self.rejections.get(&key))
            .is_some_and(|&(rejected, _)| rejected == version || source.is_revoked())
        {
            return true;
        }
        let is_same_kind = |other: &&Fetch| discriminant(&other.source) == discriminant(&source);
        if self.fetches.values().filter(is_same_kind).count() < MAX_DOWNLOAD_COUNT {
            let input = (now.as_micros(), key);
            self.fetches.entry(key).or_insert_with(|| Fetch {
                source,
                version,
                download: ConfigDownload::new(now, self.token_hasher.hash(&input)),
            });
        }
        false
    }

    /// Whether the store's copy has all that the copy of `endpoint_id`, which has `version`, is worth.
    pub fn can_replace(
        &self,
        endpoint_id: EndpointId,
        version: ConfigVersion,
        store: &ConfigStore,
    ) -> bool {
        self.is_included(version, store)
            || self.rejections.get(&(endpoint_id, None)) == Some(&(version, true))
    }

    /// Call it when the keys change, since they may now verify more.
    pub fn clear_rejections(&mut self) {
        self.rejections.clear();
    }

    /// The requests that are due, each with its receiver, token and first index.
    pub fn poll_requests(&mut self, now: Instant) -> Vec<(Source, u64, u16)> {
        (self.fetches).retain(|_, fetch| !fetch.download.is_expired(now));
        Vec::from_iter(self.fetches.values_mut().filter_map(|fetch| {
            let first_index = fetch.download.poll_request(now)?;
            Some((fetch.source, fetch.download.token, first_index))
        }))
    }

    /// Stores a page, and passes the copy that it completes to `add_copy`, which returns its version. The error says
    /// why that was refused.
    pub fn add_page(
        &mut self,
        now: Instant,
        header: PageHeader,
        bytes: &[u8],
        store: &mut ConfigStore,
        add_copy: impl FnOnce(&mut ConfigStore, &[u8], Source) -> Result<ConfigVersion, CopyError>,
    ) -> Result<(), SettingsError> {
        let mut fetches = self.fetches.iter_mut();
        let Some((&key, fetch)) = fetches.find(|(_, own)| own.download.token == header.token)
        else {
            return Ok(());
        };
        let Some(copy) = fetch.download.add_page(now, header, bytes) else {
            return Ok(());
        };
        let (version, source) = (fetch.version, fetch.source);
        self.fetches.remove(&key);
        let copy_version = add_copy(store, &copy, source).map_err(|error| {
            let can_replace = matches!(error, CopyError::Unverified(_));
            self.rejections.insert(key, (version, can_replace));
            SettingsError::from(error)
        })?;
        self.joined_versions.push_front(copy_version);
        self.joined_versions.truncate(MAX_JOINED_COUNT);
        if !self.is_included(version, store) {
            // The source has reported another version than it holds.
            self.rejections.insert(key, (version, true));
        }
        let mut fetches = std::mem::take(&mut self.fetches);
        fetches.retain(|_, fetch| !self.is_included(fetch.version, store));
        self.fetches = fetches;
        Ok(())
    }
}
