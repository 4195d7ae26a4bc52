//! The cluster of the scripted tests with a plain peer.

use std::time::Duration;

use pumice_gateway::EgressRule;
use pumice_sim::{ProcessId, SERVER, TestCluster};
use pumice_wire::InnerAddress;

use crate::fixtures::Router;

/// Two gateways with a `holder_timeout` of 60 s, and a plain peer whose router starts with the first.
/// Each inside host has 16 public ports.
pub struct Site {
    pub cluster: TestCluster,
    pub gateways: [ProcessId; 2],
    pub peer: ProcessId,
    pub router: Router,
}

impl Site {
    pub fn new() -> Self {
        Self::with_config(|_| {})
    }

    /// Calls `configure` before any process starts.
    pub fn with_config(configure: impl FnOnce(&mut TestCluster)) -> Self {
        let mut cluster = TestCluster::new();
        cluster.gateway_config.holder_timeout = Some(Duration::from_secs(60));
        cluster.settings.egress_rules = vec![EgressRule::new(
            "172.16.0.0/25".parse().unwrap(),
            "192.0.2.128/31".parse().unwrap(),
            1024..=2047,
        )];
        configure(&mut cluster);
        let gateways = cluster.add_gateways();
        let router = Router::install(&mut cluster, gateways[0]);
        // Inside hosts address each gateway directly.
        cluster.agent_config.anycast = None;
        Self {
            peer: cluster.add_plain_peer(0),
            cluster,
            gateways,
            router,
        }
    }

    pub fn route_through(&self, gateway_index: usize) {
        (self.router).route_all(self.cluster.get_address(self.gateways[gateway_index]));
    }

    /// The address on which the peer listens.
    pub fn get_server_address(&self) -> InnerAddress {
        let peer = self.cluster.get_endpoint(self.peer).unwrap();
        let ip = peer.claims.get_address_for(SERVER.ip).unwrap();
        InnerAddress { ip, ..SERVER }
    }
}
