//! A site whose router leaves dead gateways by itself, set up as `docs/ecmp.md` describes.
//!
//! The gateways and the router share a switch, with the subnets `10.1.1.0/24` and `fd01:1::/64`. The
//! router is host 1, and gateway `index` is host `index + 2`. Clients and backends are behind the router.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use crate::{
    Bird, Namespace, Process, RoutingMonitor, apply_router_sysctls, wait_for_value, wait_until,
};

const ROUTER_IP: &str = "10.1.1.1";

/// What a [`FailoverSite`] starts with.
#[derive(Clone, Debug)]
pub struct FailoverSettings {
    /// The `pumice` binary.
    pub program: PathBuf,
    /// The number of gateways.
    pub gateway_count: usize,
    /// Every gateway's file, without `listen`, `peers`, `admin` and `xdp.interfaces`.
    pub shared_config: String,
    /// Whether the router and the gateways run BIRD, and the router `pumice resilient-routes`.
    pub has_bird: bool,
    /// Whether the gateways use XDP.
    pub has_xdp: bool,
}

/// Fields drop in order, so processes end before their namespaces.
pub struct FailoverSite {
    /// The gateways that have been started, by index.
    pub gateways: BTreeMap<usize, Process>,
    /// The gateways' BIRDs, by index.
    pub gateway_birds: BTreeMap<usize, Bird>,
    /// The router's BIRD.
    pub router_bird: Option<Bird>,
    /// The router's `pumice resilient-routes`.
    pub route_copier: Option<Process>,
    /// Each has the interface `eth0`.
    pub gateway_hosts: Vec<Namespace>,
    /// Its interface to the switch is `eth0`.
    pub router: Namespace,
    /// Has the bridge `switch`, whose port to host number N is `portN`.
    pub switch: Namespace,
    /// What the next gateway starts with.
    pub settings: FailoverSettings,
    directory: TempDir,
}

impl FailoverSite {
    /// Builds the network and starts all processes. It does not wait for them.
    pub fn start(settings: FailoverSettings) -> Self {
        let switch = Namespace::create("switch");
        switch.run("ip link add switch up type bridge");
        let mut site = Self {
            gateways: BTreeMap::new(),
            gateway_birds: BTreeMap::new(),
            router_bird: None,
            route_copier: None,
            gateway_hosts: Vec::new(),
            router: Namespace::create("router"),
            switch,
            settings,
            directory: tempfile::tempdir().unwrap(),
        };
        site.connect_to_switch(&site.router, 1);
        apply_router_sysctls(&site.router);
        site.start_pumice(&site.router, "init").wait_for_success();
        if site.settings.has_bird {
            site.route_copier = Some(site.start_pumice(&site.router, "resilient-routes"));
            site.router_bird = Some(Bird::start_router(&site.router, site.get_directory()));
        }
        for index in 0..site.settings.gateway_count {
            let host = site.add_switch_host(index + 2);
            host.enable_forwarding();
            site.gateway_hosts.push(host);
            site.start_bird(index);
            site.start_gateway(index);
        }
        site
    }

    /// The working directory of every process, with the keys, and `INDEX.toml` and `INDEX.sock` of each gateway.
    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Creates host `number` of the gateways' subnets, whose default routes lead to the router.
    pub fn add_switch_host(&self, number: usize) -> Namespace {
        let host = Namespace::create(&format!("host{number}"));
        self.connect_to_switch(&host, number);
        add_default_routes(&host);
        host
    }

    /// Creates a host behind the router, as [`Namespace::add_host`] does.
    pub fn add_routed_host(&self, subnet: usize) -> Namespace {
        self.router.add_host(&format!("link{subnet}"), subnet)
    }

    /// Starts `pumice` with the words of `arguments`.
    pub fn start_pumice(&self, host: &Namespace, arguments: &str) -> Process {
        let mut command = Command::new(&self.settings.program);
        host.spawn((command.args(arguments.split_whitespace())).current_dir(&self.directory))
    }

    /// Starts `pumice` with `command` as the inside endpoint `id`, which may serve `web`.
    pub fn start_endpoint(&self, host: &Namespace, id: usize, command: &str) -> Process {
        let issue = format!(
            "credential issue --id {id} --address 10.0.0.{id} --address fd00::{id} --service web --output {id}.credential"
        );
        self.start_pumice(host, &issue).wait_for_success();
        let seeds = self.list_addresses(7400).join(",");
        self.start_pumice(
            host,
            &format!("{command} --credential {id}.credential --gateway {seeds}"),
        )
    }

    /// Writes the file of gateway `index` from the present settings.
    pub fn write_config(&self, index: usize) {
        let (listen, peers) = (&self.list_addresses(7400)[index], self.list_addresses(7401));
        let interfaces = Vec::from_iter(self.settings.has_xdp.then_some("eth0"));
        let text = format!(
            "listen = '{listen}'\npeers = {peers:?}\nadmin = 'unix:{index}.sock'\nxdp.interfaces = {interfaces:?}\n{}",
            self.settings.shared_config
        );
        std::fs::write(self.get_directory().join(format!("{index}.toml")), text).unwrap();
    }

    /// Kills gateway `index` if it runs, and starts it.
    pub fn start_gateway(&mut self, index: usize) {
        self.gateways.remove(&index);
        self.write_config(index);
        let arguments = format!("gateway --config {index}.toml");
        let process = self.start_pumice(&self.gateway_hosts[index], &arguments);
        self.gateways.insert(index, process);
    }

    /// Silences the host of gateway `index` while its link stays up, and then ends its processes.
    pub fn cut_power(&mut self, index: usize) {
        (self.switch).run(&format!("ip link set port{} nomaster", index + 2));
        self.gateways.remove(&index);
        self.gateway_birds.remove(&index);
    }

    /// Undoes [`Self::cut_power`].
    pub fn restore_power(&mut self, index: usize) {
        (self.switch).run(&format!("ip link set port{} master switch", index + 2));
        self.start_bird(index);
        self.start_gateway(index);
    }

    /// Sets the link of gateway `index` up or down at the switch.
    pub fn set_link_state(&self, index: usize, is_up: bool) {
        let state = if is_up { "up" } else { "down" };
        (self.switch).run(&format!("ip link set port{} {state}", index + 2));
    }

    /// Waits until the router watches every gateway that runs BIRD with BFD.
    pub fn wait_for_bfd(&self) {
        if let Some(bird) = &self.router_bird {
            wait_until("every BFD session is up", || {
                bird.count_bfd_sessions() == self.gateway_birds.len()
            });
        }
    }

    /// For each of `flow_count` TCP flows to `destination`, the gateway that the router would send it
    /// to. That is none if the router has no route, or no neighbour entry for the route's next hop.
    pub fn find_flow_gateways(&self, destination: IpAddr, flow_count: u16) -> Vec<Option<usize>> {
        let lookups = (0..flow_count).map(|index| {
            let port = 10_000 + index;
            format!("route get {destination} ipproto tcp sport {port} dport 80\n")
        });
        let mut file = tempfile::NamedTempFile::new().unwrap();
        std::io::Write::write_all(&mut file, String::from_iter(lookups).as_bytes()).unwrap();
        let mut process =
            (self.router).start(&format!("ip -force -batch {}", file.path().display()));
        process.wait_for_exit();
        let (routes, owners) = (process.read_output(), self.list_neighbor_gateways());
        let routes = routes.lines().filter(|line| line.contains(" dev "));
        let mut gateways = Vec::from_iter(routes.map(|line| {
            let next_hop =
                get_word_after(line, "via").map_or(destination, |ip| ip.parse().unwrap());
            owners.get(&next_hop).copied()
        }));
        gateways.resize(flow_count.into(), None);
        gateways
    }

    /// Waits until the flows to `destination` use all of the gateways `expected` and no others, and
    /// returns their gateways.
    #[track_caller]
    pub fn wait_for_gateways(&self, destination: IpAddr, expected: &[usize]) -> Vec<Option<usize>> {
        let description = format!("{destination} is routed to the gateways {expected:?}");
        let expected = match expected {
            [] => BTreeSet::from([None]),
            _ => BTreeSet::from_iter(expected.iter().copied().map(Some)),
        };
        let mut previous = Vec::new();
        wait_for_value(&description, || {
            let gateways = self.find_flow_gateways(destination, 400);
            // A sample that spans a change mixes two states.
            let is_stable = std::mem::replace(&mut previous, gateways.clone()) == gateways;
            let used = BTreeSet::from_iter(gateways.iter().copied());
            (is_stable && used == expected).then_some(gateways)
        })
    }

    /// The gateways that have lost a route or a floating address, however briefly, since the start of
    /// the router's `monitor`.
    pub fn list_withdrawals(&self, monitor: RoutingMonitor) -> BTreeSet<usize> {
        let text = monitor.first_state.clone() + &monitor.stop(&self.router);
        let (mut users, mut withdrawn) = (BTreeMap::new(), BTreeSet::new());
        for line in text.lines() {
            let is_route = line.contains(" table 74 ");
            if !is_route && !line.contains(" lladdr ") {
                continue;
            }
            let words = Vec::from_iter(line.split_whitespace());
            let is_deleted = words[0] == "Deleted";
            let is_used = |index: &usize| match is_route {
                true => get_host_ips(index + 2)
                    .iter()
                    .any(|ip| words.contains(&&**ip)),
                false => words.contains(&&*get_mac_address(index + 2)),
            };
            let indexes = (0..self.settings.gateway_count).filter(|_| !is_deleted);
            let gateways = BTreeSet::from_iter(indexes.filter(is_used));
            let key = (is_route, words[usize::from(is_deleted)]);
            withdrawn.extend(&users.insert(key, gateways.clone()).unwrap_or_default() - &gateways);
        }
        withdrawn
    }

    /// The addresses that the router resolves to a gateway, each with its index.
    pub fn list_neighbor_gateways(&self) -> BTreeMap<IpAddr, usize> {
        let indexes = 0..self.settings.gateway_count;
        let mut owners = BTreeMap::from_iter(
            indexes
                .clone()
                .flat_map(|index| get_host_ips(index + 2).map(|ip| (ip.parse().unwrap(), index))),
        );
        for line in self.router.run("ip neighbour show dev eth0").lines() {
            let mac_address = get_word_after(line, "lladdr");
            let is_owner = |index: &usize| mac_address == Some(&get_mac_address(index + 2));
            let ip = line.split(' ').next().unwrap().parse().unwrap();
            owners.extend(indexes.clone().find(is_owner).map(|index| (ip, index)));
        }
        owners
    }

    /// Starts the BIRD of gateway `index`, if the site has any.
    pub fn start_bird(&mut self, index: usize) {
        if self.settings.has_bird {
            let (host, [ip, _]) = (&self.gateway_hosts[index], get_host_ips(index + 2));
            let bird = Bird::start_gateway(host, self.get_directory(), [&ip, ROUTER_IP]);
            self.gateway_birds.insert(index, bird);
        }
    }

    fn list_addresses(&self, port: u16) -> Vec<String> {
        let ips = (0..self.settings.gateway_count).map(|index| get_host_ips(index + 2));
        Vec::from_iter(ips.map(|[ip, _]| format!("{ip}:{port}")))
    }

    fn connect_to_switch(&self, host: &Namespace, number: usize) {
        let (port, [ipv4, ipv6]) = (format!("port{number}"), get_host_ips(number));
        let addresses = [format!("{ipv4}/24"), format!("{ipv6}/64")];
        (self.switch).connect(&port, &[], host, "eth0", &[&addresses[0], &addresses[1]]);
        host.run(&format!(
            "ip link set eth0 address {}",
            get_mac_address(number)
        ));
        self.switch
            .run(&format!("ip link set {port} master switch"));
        if self.settings.has_xdp {
            // Unlike a card, a veth would pass on the peer's checksums unfinished.
            (self.switch).run(&format!("ethtool --offload {port} gro on tx off"));
        }
    }
}

fn add_default_routes(host: &Namespace) {
    for router_ip in get_host_ips(1) {
        host.run(&format!("ip route replace default via {router_ip}"));
    }
}

fn get_host_ips(number: usize) -> [String; 2] {
    [format!("10.1.1.{number}"), format!("fd01:1::{number}")]
}

fn get_mac_address(number: usize) -> String {
    format!("02:00:00:00:00:{number:02x}")
}

fn get_word_after<'a>(line: &'a str, word: &str) -> Option<&'a str> {
    line.split_whitespace()
        .skip_while(|other| *other != word)
        .nth(1)
}
