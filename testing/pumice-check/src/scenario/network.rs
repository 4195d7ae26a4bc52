//! The emulated links of a scenario.

use std::time::Duration;

use pumice_config::ConfigDuration;
use serde::{Deserialize, Serialize};

/// The shortest retransmission timeout of Linux, and of an agent.
pub const DEFAULT_MIN_RTO: Duration = Duration::from_millis(200);

/// The `[network]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Networks {
    /// Between outside endpoints and gateways.
    pub outside: Network,
    /// Between inside endpoints and gateways.
    pub inside: Network,
}

/// A network table as written. Each key that is set overrides the same field of a [`LinkConditions`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
#[expect(missing_docs, reason = "the fields are documented on LinkConditions")]
pub struct Network {
    pub rtt: Option<ConfigDuration>,
    pub cross_zone_rtt: Option<ConfigDuration>,
    pub jitter: Option<ConfigDuration>,
    pub loss: Option<f64>,
    pub duplicate: Option<f64>,
    pub reorder: Option<f64>,
    pub mtu: Option<u16>,
    pub shared_hosts: Option<bool>,
    pub symmetric_nat: Option<bool>,
}

impl Network {
    pub(super) fn apply_to(&self, base: LinkConditions) -> LinkConditions {
        LinkConditions {
            rtt: self.rtt.map_or(base.rtt, Duration::from),
            cross_zone_rtt: self.cross_zone_rtt.map(Duration::from),
            jitter: self.jitter.map_or(base.jitter, Duration::from),
            loss: self.loss.unwrap_or(base.loss),
            duplicate: self.duplicate.unwrap_or(base.duplicate),
            reorder: self.reorder.unwrap_or(base.reorder),
            mtu: self.mtu.unwrap_or(base.mtu),
            symmetric_nat: self.symmetric_nat.unwrap_or(base.symmetric_nat),
            shared_hosts: self.shared_hosts.unwrap_or(base.shared_hosts),
            ..base
        }
    }
}

/// The conditions between an endpoint and the gateways.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkConditions {
    /// The round trip; each direction adds half.
    pub rtt: Duration,
    /// Replaces `rtt` between an inside endpoint and a gateway of another zone.
    pub cross_zone_rtt: Option<Duration>,
    /// The largest random extra delay.
    pub jitter: Duration,
    /// The fraction of datagrams dropped.
    pub loss: f64,
    /// The fraction of datagrams delivered twice.
    pub duplicate: f64,
    /// The fraction of datagrams delivered late.
    pub reorder: f64,
    /// The largest underlay IP packet, in bytes.
    pub mtu: u16,
    /// Whether the inbound flows of one process share an agent and datagrams.
    pub shared_hosts: bool,
    /// Whether the hosts have no agent.
    pub is_plain: bool,
    /// The shortest retransmission timeout of the hosts.
    pub min_rto: Duration,
    /// Whether each gateway sees a device at another address, and reaches it only there.
    pub symmetric_nat: bool,
}

impl LinkConditions {
    /// Returns the round trip to the most distant gateway.
    pub fn get_max_rtt(&self) -> Duration {
        self.rtt.max(self.cross_zone_rtt.unwrap_or_default())
    }
}

impl Default for LinkConditions {
    fn default() -> Self {
        Self {
            rtt: Duration::ZERO,
            cross_zone_rtt: None,
            jitter: Duration::ZERO,
            loss: 0.0,
            duplicate: 0.0,
            reorder: 0.0,
            mtu: 1500,
            shared_hosts: false,
            is_plain: false,
            min_rto: DEFAULT_MIN_RTO,
            symmetric_nat: false,
        }
    }
}
