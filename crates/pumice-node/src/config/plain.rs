//! The `[plain]` and `[[egress]]` tables.

use std::time::Duration;

use pumice_config::{ConfigDuration, PortRange};
use pumice_gateway::EgressRule;
use serde::{Deserialize, Serialize};

use super::Prefix;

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

/// One `[[egress]]` table. The first that matches opens a flow to a plain server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EgressConfig {
    /// The inner addresses of the hosts.
    pub inner: Prefix,
    /// The real addresses that they share.
    pub public: Prefix,
    /// The ports used on each address.
    #[serde(default = "EgressConfig::get_default_ports")]
    pub ports: PortRange,
    /// If present, the only servers that the rule reaches.
    pub destinations: Option<Vec<Prefix>>,
    /// Whether the rule keeps its flows but opens no more.
    #[serde(default)]
    pub draining: bool,
}

impl EgressConfig {
    /// A rule for every destination, with all unprivileged ports.
    pub fn new(inner: Prefix, public: Prefix) -> Self {
        Self {
            inner,
            public,
            ports: Self::get_default_ports(),
            destinations: None,
            draining: false,
        }
    }

    /// The rule as `pumice-gateway` takes it.
    pub fn build_rule(&self) -> EgressRule {
        EgressRule {
            inner: self.inner.0,
            public: self.public.0,
            ports: self.ports.0.clone(),
            destinations: (self.destinations.as_ref()).map(|prefixes| {
                prefixes
                    .iter()
                    .map(|prefix| prefix.to_canonical())
                    .collect()
            }),
            is_draining: self.draining,
        }
    }

    fn get_default_ports() -> PortRange {
        PortRange(1024..=65535)
    }
}
