//! The `[plain]` table.

use std::time::Duration;

use pumice_config::ConfigDuration;
use serde::{Deserialize, Serialize};

/// The `[plain]` table, which lets peers without an agent use the gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlainConfig {
    /// The TUN device to which the gateway routes its service and egress addresses.
    pub device: String,
    /// How long an endpoint that no gateway hears may still hold flows, so that they are not reset.
    pub holder_timeout: ConfigDuration,
}

impl Default for PlainConfig {
    fn default() -> Self {
        Self {
            device: "pumice-plain".into(),
            holder_timeout: Duration::from_secs(120).into(),
        }
    }
}
