//! A router, the gateways of one design, backends and clients, each in a namespace.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use pumice_io::Signal;
use pumice_node::admin::{Status, fetch_status};
use pumice_node::config::AdminAddress;
use pumice_testbed::{
    DelayedLink, FailoverSettings, FailoverSite, Namespace, Process, TIMEOUT, wait_until,
};

use super::SERVICE_ADDRESSES;
use super::keepalived::{Keepalived, VIRTUAL_IPS};
use super::observers::list_device_drops;
use crate::linux_hosts::balancer::{
    BACKEND_PORT, PUBLIC_PREFIXES, read_conntrack_count, start_linux_nat,
};
use crate::linux_hosts::network::read_retransmission_count;

const NEXT_HOP_COUNT: usize = 32;
const FLOOD_SUBNET: usize = 100;
const FIRST_BACKEND_SUBNET: usize = 101;
/// A restarted gateway has its traffic again once it has forwarded this many packets.
const RETURN_PACKET_COUNT: u64 = 1000;

/// What carries the flows, and makes the router leave a dead gateway.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Design {
    /// `[announce]`, with the packaged files of BIRD.
    Announce,
    AnnounceXdp,
    /// `[floating]`, with 32 next hops of each IP version.
    Floating,
    FloatingXdp,
    /// keepalived, nftables and conntrackd.
    Keepalived,
}

impl Design {
    pub fn get_gateway_count(self) -> usize {
        if self == Self::Keepalived { 2 } else { 3 }
    }

    /// The gateways that carry flows at once.
    pub fn get_active_count(self) -> usize {
        if self == Self::Keepalived { 1 } else { 3 }
    }

    pub fn has_xdp(self) -> bool {
        matches!(self, Self::AnnounceXdp | Self::FloatingXdp)
    }
}

/// Fields drop in order, so processes end before their namespaces.
pub struct Site {
    /// With [`Design::Keepalived`], each gateway's keepalived and conntrackd.
    daemons: Vec<(Keepalived, Process)>,
    /// The servers and their agents.
    backend_processes: Vec<Process>,
    _client_links: Vec<DelayedLink>,
    pub network: FailoverSite,
    pub client_hosts: Vec<Namespace>,
    backend_hosts: Vec<Namespace>,
}

impl Site {
    /// Returns when every gateway can carry flows. There are `host_count` clients and as many backends.
    /// Each client's link has `round_trip`.
    pub fn start(
        program: &Path,
        design: Design,
        host_count: usize,
        worker_count: usize,
        round_trip: Duration,
    ) -> Self {
        let has_bird = matches!(design, Design::Announce | Design::AnnounceXdp);
        let table = match has_bird {
            true => "[announce]",
            false => "[floating]\nnext_hops = ['10.1.1.128/27', 'fd01:1::100/123']",
        };
        let services = SERVICE_ADDRESSES
            .map(|address| format!("{{ name = 'web', address = '{address}', access = 'public' }}"));
        let network = FailoverSite::start(FailoverSettings {
            program: program.into(),
            gateway_count: design.get_gateway_count() * usize::from(design != Design::Keepalived),
            shared_config: format!(
                "workers = {worker_count}\npublic.addresses = ['203.0.113.1', '2001:db8:1::1']\nservices = [{}]\n[plain]\n{table}",
                services.join(", ")
            ),
            has_bird,
            has_xdp: design.has_xdp(),
        });
        let add_client = |subnet| {
            (network.router).add_distant_host(&format!("link{subnet}"), subnet, round_trip)
        };
        let (client_hosts, client_links) = (1..=host_count).map(add_client).unzip();
        let subnets = (FIRST_BACKEND_SUBNET..).take(host_count);
        let backend_hosts = Vec::from_iter(subnets.map(|subnet| network.add_routed_host(subnet)));
        let server = format!("{} server", std::env::current_exe().unwrap().display());
        let mut site = Self {
            daemons: Vec::new(),
            backend_processes: Vec::from_iter(backend_hosts.iter().map(|host| host.start(&server))),
            _client_links: client_links,
            network,
            client_hosts,
            backend_hosts,
        };
        (site.backend_processes.iter_mut()).for_each(|server| server.wait_for_output("ready"));
        match design {
            Design::Keepalived => site.start_keepalived(),
            _ => site.start_pumice(worker_count),
        }
        site
    }

    fn start_pumice(&mut self, worker_count: usize) {
        let network = &mut self.network;
        for index in (0..network.gateway_hosts.len()).filter(|_| network.settings.has_xdp) {
            // Like a card, the link gets a queue for each worker, and more than a veth's 256 frames.
            let port = format!("port{}", index + 2);
            let ends = [
                (&network.switch, &*port),
                (&network.gateway_hosts[index], "eth0"),
            ];
            for direction in ["rx", "tx"] {
                for (host, device) in ends {
                    host.run(&format!(
                        "ethtool --set-channels {device} {direction} {worker_count}"
                    ));
                }
            }
            // A veth puts the program's output in the peer's ring of the current core, modulo the number of rings,
            // and drops what exceeds 256 frames. With a ring for each core, that core empties it, as a card would.
            let core_count = std::thread::available_parallelism().unwrap().get();
            let ring_count = core_count.max(worker_count);
            (network.switch).run(&format!("ethtool --set-channels {port} rx {ring_count}"));
            (network.switch).run(&format!("ip link set {port} txqueuelen 4096"));
            (network.switch).run(&format!("tc qdisc add dev {port} root mq"));
        }
        if network.settings.has_xdp {
            (0..network.gateway_hosts.len()).for_each(|index| network.start_gateway(index));
        }
        // The hosts share their cores, so their agents do not poll.
        let config_path = network.get_directory().join("endpoint.toml");
        std::fs::write(config_path, "busy_poll = '0s'").unwrap();
        for (host, id) in self.backend_hosts.iter().zip(1..) {
            let command = format!(
                "agent --config endpoint.toml --state-file {id}.state --service web={BACKEND_PORT}"
            );
            (self.backend_processes).push(network.start_endpoint(host, id, &command));
        }
        for index in 0..self.network.gateways.len() {
            wait_until("the gateway has every backend", || {
                self.fetch_status(index).is_some_and(|status| {
                    status.gauges["directory.leased_endpoints"] == self.backend_hosts.len() as u64
                })
            });
        }
        let network = &self.network;
        network.wait_for_bfd();
        for ip in SERVICE_ADDRESSES.map(|address| address.ip()) {
            if network.settings.has_bird {
                wait_until("the resilient route has every gateway", || {
                    let routes = network
                        .router
                        .run("ip -oneline route show table all proto 74");
                    let route = (routes.lines()).find(|line| line.starts_with(&format!("{ip} ")));
                    route
                        .is_some_and(|route| route.matches("via").count() == network.gateways.len())
                });
                continue;
            }
            let hops = String::from_iter((0..NEXT_HOP_COUNT).map(|index| match ip {
                IpAddr::V4(_) => format!(" nexthop via 10.1.1.{}", 128 + index),
                IpAddr::V6(_) => format!(" nexthop via fd01:1::{:x}", 0x100 + index),
            }));
            network.router.run(&format!("ip route add {ip}{hops}"));
        }
    }

    fn start_keepalived(&mut self) {
        let network = &mut self.network;
        network.gateway_hosts = Vec::from([2, 3].map(|number| network.add_switch_host(number)));
        let (hosts, directory) = (&network.gateway_hosts, network.get_directory());
        let subnets = (FIRST_BACKEND_SUBNET..).take(self.backend_hosts.len());
        let ips =
            subnets.flat_map(|subnet| [format!("10.9.{subnet}.2"), format!("fd09:{subnet}::2")]);
        let ips = Vec::from_iter(ips.map(|ip| ip.parse().unwrap()));
        let conntrackds = start_linux_nat([&hosts[0], &hosts[1]], &ips, directory, true);
        for (index, conntrackd) in conntrackds.into_iter().enumerate() {
            let keepalived = Keepalived::start(&hosts[index], directory, index);
            let state = ["MASTER STATE", "BACKUP STATE"][index];
            keepalived
                .process
                .wait_for_nth_line(state, VIRTUAL_IPS.len());
            self.daemons.push((keepalived, conntrackd));
        }
        for (version, ip) in VIRTUAL_IPS.iter().enumerate() {
            let service_ip = SERVICE_ADDRESSES[version].ip().to_string();
            for prefix in [&service_ip, PUBLIC_PREFIXES[version]] {
                network
                    .router
                    .run(&format!("ip route add {prefix} via {ip}"));
            }
        }
    }

    /// Creates a host for a flood, whose rate a delayed link could not carry.
    pub fn add_flood_host(&self) -> Namespace {
        self.network.add_routed_host(FLOOD_SUBNET)
    }

    /// Waits until conntrackd, if it runs, has copied `flow_count` flows to the standby.
    pub fn wait_for_replication(&self, flow_count: usize) {
        if !self.daemons.is_empty() {
            wait_until("the standby has every flow", || {
                read_conntrack_count(&self.network.gateway_hosts[1]) >= flow_count
            });
        }
    }

    pub fn cut_power(&mut self, index: usize) {
        self.network.cut_power(index);
        if let Some((keepalived, conntrackd)) = self.daemons.get_mut(index) {
            keepalived.send_signal(Signal::KILL);
            conntrackd.send_signal(Signal::KILL);
        }
    }

    /// Sends `signal` to the gateway `index`, or to its keepalived.
    pub fn send_signal(&mut self, index: usize, signal: Signal) {
        match self.daemons.get_mut(index) {
            Some((keepalived, _)) => keepalived.send_signal(signal),
            None => (self.network.gateways.get_mut(&index).unwrap()).send_signal(signal),
        }
    }

    /// Gives the host of gateway `index` a forward policy of drop, as Docker does.
    pub fn stop_forwarding(&self, index: usize) {
        self.network.gateway_hosts[index].run(
            "nft add table inet host ; add chain inet host forward { type filter hook forward priority 0 ; policy drop ; }",
        );
    }

    /// Drains gateway `index`, starts it again, and waits until it has its traffic or is the backup.
    pub fn restart_gateway(&mut self, index: usize) {
        self.send_signal(index, Signal::TERM);
        if let Some((keepalived, _)) = self.daemons.get_mut(index) {
            keepalived.process.wait_for_exit();
            let host = &self.network.gateway_hosts[index];
            *keepalived = Keepalived::start(host, self.network.get_directory(), index);
            return keepalived.process.wait_for_output("BACKUP STATE");
        }
        (self.network.gateways.get_mut(&index).unwrap()).wait_for_success();
        self.network.start_gateway(index);
        wait_until("the gateway has its traffic again", || {
            (self.fetch_status(index))
                .is_some_and(|status| status.packets_forwarded >= RETURN_PACKET_COUNT)
        });
    }

    /// Prints why gateways other than `victim` have given up their traffic, if any has.
    pub fn print_withdrawals(&self, victim: Option<usize>) {
        for (index, gateway) in
            (self.network.gateways.iter()).filter(|(index, _)| victim != Some(**index))
        {
            let output = gateway.read_output();
            let is_withdrawal =
                |line: &&str| line.contains("is silent") || line.contains("last resort");
            for line in output.lines().filter(is_withdrawal) {
                eprintln!("gateway {index}: {line}");
            }
        }
    }

    /// What each device and gateway has dropped so far, and the backends' retransmissions.
    pub fn count_drops(&self) -> BTreeMap<String, u64> {
        let (network, mut counts) = (&self.network, BTreeMap::new());
        let groups = [
            ("switch", std::slice::from_ref(&network.switch)),
            ("router", std::slice::from_ref(&network.router)),
            ("gateway", &network.gateway_hosts),
            ("client", &self.client_hosts),
            ("backend", &self.backend_hosts),
        ];
        for (name, hosts) in groups {
            for (device, count) in hosts.iter().flat_map(list_device_drops) {
                *counts.entry(format!("{name} {device}")).or_default() += count;
            }
        }
        let statuses = (network.gateways.keys()).filter_map(|&index| self.fetch_status(index));
        for (name, count) in statuses.flat_map(|status| status.counters) {
            if name.contains("drop") {
                *counts.entry(name).or_default() += count;
            }
        }
        let retransmission_counts = self.backend_hosts.iter().map(read_retransmission_count);
        counts.insert(
            "backend retransmissions".into(),
            retransmission_counts.sum(),
        );
        counts
    }

    fn fetch_status(&self, index: usize) -> Option<Status> {
        let path = self.network.get_directory().join(format!("{index}.sock"));
        fetch_status(&AdminAddress::Unix(path), TIMEOUT).ok()
    }
}
