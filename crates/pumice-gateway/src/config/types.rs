//! The requests and answers of the configuration API.

use std::fmt;
use std::net::SocketAddr;

use pumice_wire::ConfigVersion;
use serde::{Deserialize, Serialize};

use crate::SharedConfig;

/// What an update does.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "an update is made once")]
pub enum ConfigAction {
    /// Replaces all shared keys.
    Apply(SharedConfig),
    /// Returns to the shared keys of an earlier generation.
    Rollback(u64),
    /// Ends the flows of all retired entries.
    ResetRetiredFlows,
}

/// An operator's request for a new generation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConfigUpdate {
    /// What it does.
    pub action: ConfigAction,
    /// If present, the update is refused unless this version is in force.
    pub expected_version: Option<ConfigVersion>,
    /// Whether it may end a conflict, and so discard the edits of the sides that are not in force.
    pub resolves_conflict: bool,
}

impl From<ConfigAction> for ConfigUpdate {
    fn from(action: ConfigAction) -> Self {
        Self {
            action,
            expected_version: None,
            resolves_conflict: false,
        }
    }
}

/// One entry in which two configurations differ.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigChange {
    /// Its name, such as `services[192.0.2.1:80]`.
    pub key: String,
    /// Its former value in JSON, unless it is added.
    pub old: Option<String>,
    /// Its new value, unless it is removed.
    pub new: Option<String>,
}

/// What an update would do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdatePreview {
    /// The differences from the configuration in force.
    pub changes: Vec<ConfigChange>,
    /// Why it would be refused.
    pub refusals: Vec<String>,
    /// The entries that it would retire or reset. The count of a newly retired one is an upper bound.
    /// What ends flows at once, such as a revocation or a removed UDP address, is listed as reset.
    pub retired: Vec<RetiredStatus>,
}

/// An entry that serves its established flows and opens none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredStatus {
    /// The entry, for an operator.
    pub description: String,
    /// The generation that retired it, or that last changed it.
    pub generation: u64,
    /// The flows that endpoints report on it.
    pub flow_count: u64,
    /// The first endpoints that may hold flows on it, and have not counted them.
    pub awaited_endpoints: Vec<u32>,
    /// Whether an operator has ordered the end of its flows.
    pub is_reset: bool,
    /// Whether an update that could share a tuple with it is refused.
    pub is_reserved: bool,
}

/// Generations of which none descends from another, and whose shared keys differ.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigConflict {
    /// The side that opens flows meanwhile. The revocations and established flows of all sides apply too.
    pub in_force: ConfigVersion,
    /// The other sides, each as its differences from that one.
    pub others: Vec<(ConfigVersion, Vec<ConfigChange>)>,
}

/// The configuration as one gateway sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigStatus {
    /// The version in force.
    pub version: ConfigVersion,
    /// Whether the gateway is fetching a version that it lacks.
    pub is_catching_up: bool,
    /// Whether the gateway's file differs from the cluster's latest file.
    pub is_file_outdated: bool,
    /// The data addresses of the live peers that lack `version`.
    pub lagging_peers: Vec<SocketAddr>,
    /// The version of each live peer, by data address. A 0.3.1 peer has none.
    pub peer_versions: Vec<(SocketAddr, Option<ConfigVersion>)>,
    /// While new egress ports or routes open no flow: the gateways that must first accept `version` or be evicted.
    #[serde(default)]
    pub awaited_peers: Vec<SocketAddr>,
    /// Present until an update resolves it.
    pub conflict: Option<ConfigConflict>,
    /// The entries that are not released yet.
    pub retired: Vec<RetiredStatus>,
}

/// What has made a generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConfigOrigin {
    /// A gateway's file, at a start or a reload.
    File,
    /// [`ConfigAction::Apply`].
    Apply,
    /// [`ConfigAction::Rollback`].
    Rollback(u64),
    /// [`ConfigAction::ResetRetiredFlows`].
    ResetRetiredFlows,
}

impl fmt::Display for ConfigOrigin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::File => formatter.write_str("file"),
            Self::Apply => formatter.write_str("apply"),
            Self::Rollback(generation) => write!(formatter, "rollback to {generation}"),
            Self::ResetRetiredFlows => formatter.write_str("release"),
        }
    }
}

/// One line of the history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationSummary {
    /// The generation and its digest.
    pub version: ConfigVersion,
    /// What has made it.
    pub origin: ConfigOrigin,
    /// When, on the clock of the gateway that made it.
    pub unix_seconds: u64,
    /// The first entries in which it differs from its parent.
    pub changed_keys: Vec<String>,
    /// The number of all such entries.
    pub change_count: usize,
    /// Whether the history still has its shared keys.
    pub can_roll_back: bool,
}
