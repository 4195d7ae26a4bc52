//! The figures that each gateway sends to the others.

use pumice_gateway::Controller;
use serde::{Deserialize, Serialize};

use super::Problem;

/// Which key seals a gateway's new backups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ActiveKey {
    /// The sealing key of its key file. Earlier releases report nothing else.
    #[default]
    File,
    /// The fallback key, whose id is 0, or the previous key while a peer lacks that of the file.
    Other(u16),
    /// None, because its key file conflicts with the cluster's.
    Absent,
}

impl ActiveKey {
    pub(crate) fn from_controller(controller: &Controller) -> Self {
        match controller.get_sealing_key_id() {
            Some(id) if id == controller.get_settings().keys.sealing_key_id => Self::File,
            Some(id) => Self::Other(id.0),
            None => Self::Absent,
        }
    }

    /// The key's id, given the key file's `sealing_key_id`.
    pub fn get_id(self, sealing_key_id: u16) -> Option<u16> {
        match self {
            Self::File => Some(sealing_key_id),
            Self::Other(id) => Some(id),
            Self::Absent => None,
        }
    }
}

/// One gateway over its latest second. Another version's missing fields take their defaults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct GatewaySummary {
    /// The version of the program.
    pub version: String,
    /// Seconds since the start.
    pub uptime_s: u64,
    /// The cached flows.
    pub cached_flow_count: u64,
    /// The inside endpoints in lease.
    pub leased_endpoint_count: u64,
    /// Forwarded inner packets.
    pub packets_per_s: u64,
    /// Forwarded SYN-ACKs.
    pub new_flows_per_s: u64,
    /// Flows recovered from a backup.
    pub recoveries_per_s: u64,
    /// Drops for any reason, those at full sockets included.
    pub drops_per_s: u64,
    /// CPU use, where 100 is one core.
    pub cpu_percent: u64,
    /// How far back its flow log has every record. Absent without a flow log.
    pub flow_log_span_s: Option<u64>,
    /// The sealing key of its key file.
    pub sealing_key_id: u16,
    /// The key that seals new backups.
    pub active_key: ActiveKey,
    /// The newest keys that open backups, ascending.
    pub key_ids: Vec<u16>,
    /// A hash of the settings that all gateways must share, other than the keys.
    pub settings_hash: String,
    /// What it has diagnosed. The least severe are left out if they do not fit a datagram.
    pub problems: Vec<Problem>,
}
