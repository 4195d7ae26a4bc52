//! The clusters that carry the clients' connections to the backends.

use std::fs;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::path::Path;

use pumice_node::config::NodeConfig;
use pumice_node::local_cluster::LocalCluster;
use pumice_testbed::{Namespace, Process, wait_until};
use pumice_tun::TunInstance;

use super::network::{Host, Network};
use crate::contenders::start_conntrackd;

pub const SERVICE_ADDRESS: SocketAddr = LocalCluster::SERVICE_ADDRESS;
pub const BACKEND_PORT: u16 = 8000;
/// By IP version, like [`PUBLIC_PREFIXES`].
pub const SERVICE_ADDRESSES: [SocketAddr; 2] = [
    SERVICE_ADDRESS,
    SocketAddr::new(
        IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 2, 0, 0, 0, 0, 1)),
        SERVICE_ADDRESS.port(),
    ),
];
pub const PUBLIC_PREFIX: &str = "203.0.113.0/29";
pub const PUBLIC_PREFIXES: [&str; 2] = [PUBLIC_PREFIX, "2001:db8:1::8/125"];

/// Pumice, with a TUN agent on every backend, and on every client unless gateways serve plain peers.
pub struct PumiceCluster {
    pub cluster: LocalCluster,
    pub agents: Vec<(Process, TunInstance)>,
}

impl PumiceCluster {
    /// Starts the first gateway, and the agents with `endpoint_settings` in their configuration.
    pub fn start(
        program: &Path,
        network: &Network,
        directory: &Path,
        endpoint_settings: &str,
        configure: impl FnOnce(&mut NodeConfig),
    ) -> Self {
        let mut template = LocalCluster::create_template();
        template.public.addresses = vec![PUBLIC_PREFIX.to_owned().try_into().unwrap()];
        configure(&mut template);
        let mut pumice = Self {
            cluster: LocalCluster::start(program, directory, template, 0).unwrap(),
            agents: Vec::new(),
        };
        pumice.add_gateway(network);
        let (config_path, seed) = (
            directory.join("endpoint.toml"),
            pumice.cluster.get_data_addresses()[0],
        );
        fs::write(
            &config_path,
            format!("gateways = ['{seed}']\n{endpoint_settings}"),
        )
        .unwrap();
        let start_agent = |host: &Host, options: String| {
            let state_path = directory.join(format!("{}.state", host.router_device));
            let process = host.start_process(&format!(
                "{} agent --config {} --state-file {} {options}",
                program.display(),
                config_path.display(),
                state_path.display()
            ));
            (
                process,
                TunInstance {
                    device: "pumice0".into(),
                    state_file: Some(state_path),
                },
            )
        };
        let service = LocalCluster::SERVICE_NAME;
        for host in &network.backends {
            let credential = pumice
                .cluster
                .issue_credential(&host.router_device, &[service])
                .unwrap();
            let options = format!(
                "--credential {} --service {service}={BACKEND_PORT}",
                credential.display()
            );
            pumice.agents.push(start_agent(host, options));
        }
        let has_plain_clients = pumice.has_plain_clients();
        for host in network.clients.iter().filter(|_| !has_plain_clients) {
            pumice.agents.push(start_agent(
                host,
                format!("--route {}", SERVICE_ADDRESS.ip()),
            ));
        }
        pumice.wait_for_agents();
        pumice
    }

    /// Starts the next gateway, and waits until every agent knows it.
    pub fn add_gateway(&mut self, network: &Network) {
        let host = &network.gateways[self.cluster.gateways().len()];
        if !self.cluster.get_template_mut().xdp.interfaces.is_empty() {
            let (router, device) = (&network.router, &host.router_device);
            router.enable_napi(device);
            // With XDP a veth drops what exceeds its ring of 256 frames, where a card has thousands.
            // Since Linux 6.16 it leaves them in its peer's qdisc instead.
            router.run(&format!("ip link set {device} txqueuelen 4096"));
            router.run(&format!("tc qdisc add dev {device} root mq"));
        }
        if self.has_plain_clients() {
            host.namespace.enable_forwarding();
            // Unlike a card, a veth would pass on the clients' checksums unfinished.
            let device = &host.router_device;
            (network.router).run(&format!("ethtool --offload {device} tx off"));
        }
        host.call(|| self.cluster.add_gateway_at(host.ip.into()))
            .unwrap();
        self.wait_for_agents();
    }

    pub fn has_plain_clients(&mut self) -> bool {
        self.cluster.get_template_mut().plain.is_some()
    }

    fn wait_for_agents(&self) {
        let addresses = self.cluster.get_data_addresses();
        for (_, instance) in &self.agents {
            wait_until("the agent knows every gateway", || {
                instance.fetch_status().is_ok_and(|status| {
                    status.state == "ready"
                        && addresses
                            .iter()
                            .all(|address| status.gateways.contains(address))
                })
            });
        }
    }
}

/// Installs the same NAT rules on both gateways, and starts conntrackd. With `is_injected`, it writes
/// each of the first one's connections to the second one's kernel as it is established.
pub fn start_linux_nat(
    [active, standby]: [&Namespace; 2],
    backend_ips: &[IpAddr],
    directory: &Path,
    is_injected: bool,
) -> [Process; 2] {
    let mut rules = String::new();
    for (version, family) in ["ip", "ip6"].into_iter().enumerate() {
        let (service, public_prefix) = (SERVICE_ADDRESSES[version], PUBLIC_PREFIXES[version]);
        let ips = (backend_ips.iter()).filter(|ip| ip.is_ipv4() == service.is_ipv4());
        let elements = Vec::from_iter(ips.enumerate().map(|(index, ip)| format!("{index} : {ip}")));
        if elements.is_empty() {
            continue;
        }
        rules += &format!(
            "table {family} balancer {{
                chain prerouting {{
                    type nat hook prerouting priority dstnat;
                    {family} daddr {} tcp dport {} dnat to jhash {family} saddr . tcp sport mod {} map {{ {} }} : {BACKEND_PORT}
                }}
                chain forward {{
                    type filter hook forward priority filter;
                    ct status ! dnat drop
                }}
                chain postrouting {{
                    type nat hook postrouting priority srcnat;
                    ct status dnat snat to {public_prefix}
                }}
            }}\n",
            service.ip(), service.port(), elements.len(), elements.join(", ")
        );
    }
    let path = directory.join("rules.nft");
    fs::write(&path, rules).unwrap();
    for namespace in [active, standby] {
        namespace.run(&format!("nft --file {}", path.display()));
        namespace.enable_forwarding();
        for key in [
            "netfilter/nf_conntrack_checksum",
            "ipv4/ip_early_demux",
            "ipv4/conf/all/send_redirects",
            "ipv4/conf/eth0/send_redirects",
        ] {
            namespace.set_sysctl(&format!("net/{key}"), "0");
        }
    }
    if !is_injected {
        // A segment that precedes its entry's commit would otherwise get another translation.
        standby.set_sysctl("net/netfilter/nf_conntrack_tcp_loose", "0");
    }
    start_conntrackd(active, standby, directory, is_injected)
}

pub fn read_conntrack_count(host: &Namespace) -> usize {
    let text = host.call(|| fs::read_to_string("/proc/sys/net/netfilter/nf_conntrack_count"));
    text.unwrap().trim().parse().unwrap()
}
