//! The figures that each gateway sends to the others.

use serde::{Deserialize, Serialize};

use super::Problem;
use crate::config::CommonSettings;
use crate::keys::KeyNames;

/// One gateway over its latest second. Another version's missing fields take their defaults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct GatewaySummary {
    /// The version of the program.
    pub version: String,
    /// Its `zone`, in lower case.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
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
    /// The keys of its key file.
    #[serde(flatten)]
    pub keys: KeyNames,
    /// The keys of its own file that should be equal on all gateways.
    pub common_settings: Option<CommonSettings>,
    /// Whether another gateway has read a later file than this one's.
    pub is_file_outdated: bool,
    /// What it has diagnosed. The least severe are left out if they do not fit a datagram.
    pub problems: Vec<Problem>,
}
