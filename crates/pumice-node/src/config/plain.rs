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
    /// How long the plain flows of an endpoint that no gateway hears are spared a reset, from 1 s to 24 h.
    ///
    /// Keep it equal to the endpoints' `user_timeout`.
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
