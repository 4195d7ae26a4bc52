//! Endpoints whose underlay address is not fixed: multi-homed hosts, and devices behind NATs.

mod multi_homing;
mod nat;

use std::net::{IpAddr, SocketAddr};

use pumice::{Endpoint, EndpointConfig};
use pumice_node::config::NodeConfig;
use pumice_testbed::{Namespace, check_requirements};
use tokio::runtime::Runtime;

use crate::echo::*;
use crate::fixture::Fixture;

/// The addresses of one IP version on the links to the router.
#[derive(Clone, Copy, Debug)]
pub enum Family {
    Ipv4,
    Ipv6,
}

impl Family {
    fn get_ip(self, subnet: u8, number: u8) -> IpAddr {
        match self {
            Self::Ipv4 => [10, 9, subnet, number].into(),
            Self::Ipv6 => [0xfd09, subnet.into(), 0, 0, 0, 0, 0, number.into()].into(),
        }
    }

    fn format_address(self, subnet: u8, number: u8) -> String {
        let ip = self.get_ip(subnet, number);
        format!("{ip}/{}", if ip.is_ipv4() { 24 } else { 64 })
    }
}

const HOST_SUBNET: u8 = 1;
const CLUSTER_SUBNET: u8 = 3;

/// A namespace with the addresses 2 and 3 of its subnet, and a runtime whose threads are in it.
pub struct Site {
    pub runtime: Runtime,
    namespace: Namespace,
}

impl Site {
    fn create(router: &Namespace, name: &str, family: Family, subnet: u8) -> Self {
        let namespace = Namespace::create(name);
        let [near, first, second] = [1, 2, 3].map(|number| family.format_address(subnet, number));
        router.connect(name, &[&near], &namespace, "eth0", &[&first, &second]);
        namespace.run(&format!(
            "ip route add default via {}",
            family.get_ip(subnet, 1)
        ));
        Self {
            runtime: namespace.call(create_runtime),
            namespace,
        }
    }

    pub fn start_endpoint(&self, config: EndpointConfig) -> Endpoint {
        self.namespace
            .call(|| start_endpoint(&self.runtime, config))
    }

    pub fn start_backend(&self, fixture: &mut Fixture) -> Endpoint {
        let credential = fixture.issue_credential();
        let config = fixture.create_config(Some(&credential));
        self.namespace
            .call(|| start_echo_backend(&self.runtime, config))
    }
}

/// The host under test, a router, and two gateways at different addresses.
pub struct Network {
    pub fixture: Fixture,
    pub host: Site,
    pub cluster: Site,
    pub router: Namespace,
}

impl Network {
    /// Returns `None` if the test is skipped.
    pub fn start(
        family: Family,
        configure: impl FnOnce(&Namespace, &mut NodeConfig),
    ) -> Option<Self> {
        if !check_requirements(&["nft"]) {
            return None;
        }
        let router = Namespace::create("router");
        router.enable_forwarding();
        let host = Site::create(&router, "host", family, HOST_SUBNET);
        let cluster = Site::create(&router, "cluster", family, CLUSTER_SUBNET);
        let fixture = cluster.namespace.call(|| {
            let mut fixture = Fixture::start_with(1, |config| {
                config.listen = SocketAddr::new(family.get_ip(CLUSTER_SUBNET, 2), 0);
                configure(&cluster.namespace, config);
            });
            (fixture
                .cluster
                .add_gateway_at(family.get_ip(CLUSTER_SUBNET, 3)))
            .unwrap();
            fixture
        });
        Some(Self {
            fixture,
            host,
            cluster,
            router,
        })
    }
}
