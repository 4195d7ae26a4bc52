//! Three gateways with a table for failover, a backend and a plain client.

use std::io::{Read, Write};
use std::net::{IpAddr, SocketAddr};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{
    FailoverSettings, FailoverSite, Namespace, PauseWindow, Process, RoutingMonitor,
    check_requirements, wait_for_value, wait_until,
};

use crate::fixture::{
    EchoConnection, HAS_XDP, PROGRAM, SERVER_PORT, SERVICES, assert_echoes, start_echo_server,
};

pub const ALL_GATEWAYS: [usize; 3] = [0, 1, 2];
/// Twice the longest silence that BFD and the election allow.
const FLOOD_DURATION: Duration = Duration::from_secs(2);
const CONNECTIONS_PER_SERVICE: usize = 20;

pub struct FailoverTest {
    pub connections: Vec<EchoConnection>,
    pub services: [SocketAddr; 2],
    _backend_process: Process,
    pub site: FailoverSite,
    pub client: Namespace,
    _backend: Namespace,
}

impl FailoverTest {
    /// `table` ends each gateway's file. Returns `None` if the test is skipped.
    pub fn start(table: &str) -> Option<Self> {
        Self::start_with(table, SERVICES)
    }

    pub fn start_with(table: &str, services: [&str; 2]) -> Option<Self> {
        let has_bird = table.contains("[announce]");
        if !check_requirements(&["nft", "bird"][..1 + usize::from(has_bird)]) {
            return None;
        }
        let [ipv4_service, ipv6_service] = services;
        let site = FailoverSite::start(FailoverSettings {
            program: PROGRAM.into(),
            gateway_count: ALL_GATEWAYS.len(),
            shared_config: format!(
                "cache.capacity = 100000
                public.addresses = ['203.0.113.1', '2001:db8:1::1']
                services = [
                    {{ name = 'web', address = '{ipv4_service}', access = 'public' }},
                    {{ name = 'web', address = '{ipv6_service}', access = 'public' }},
                ]
                [plain]\n{table}"
            ),
            has_bird,
            has_xdp: HAS_XDP,
        });
        let (client, backend) = (site.add_routed_host(1), site.add_routed_host(2));
        start_echo_server(&backend, 1);
        let command = format!("agent --state-file 1.state --service web={SERVER_PORT}");
        Some(Self {
            connections: Vec::new(),
            services: services.map(|service| service.parse().unwrap()),
            _backend_process: site.start_endpoint(&backend, 1, &command),
            site,
            client,
            _backend: backend,
        })
    }

    /// Waits until every gateway has the backend.
    pub fn wait_for_backend(&self) {
        for &index in self.site.gateways.keys() {
            wait_until("the gateway has the backend", || {
                (self.fetch_page(index, "/metrics"))
                    .contains(r#"pumice_service_backends{service="web",state="active"} 1"#)
            });
        }
    }

    /// Opens connections from `host` to both services.
    pub fn open_connections(&self, host: &Namespace) -> Vec<EchoConnection> {
        self.wait_for_backend();
        let addresses = self.services.repeat(CONNECTIONS_PER_SERVICE).into_iter();
        Vec::from_iter(
            addresses.map(|address| EchoConnection::open(host, &address.to_string()).unwrap()),
        )
    }

    pub fn get_service_ips(&self) -> [IpAddr; 2] {
        self.services.map(|service| service.ip())
    }

    /// Waits until both services use exactly the gateways `expected`, checks that every connection
    /// echoes, and returns the gateways of a sample of flows.
    #[track_caller]
    pub fn expect_gateways(&self, expected: &[usize]) -> Vec<Option<usize>> {
        let [ipv4, ipv6] = self.get_service_ips();
        let mut gateways = self.site.wait_for_gateways(ipv4, expected);
        gateways.extend(self.site.wait_for_gateways(ipv6, expected));
        assert_echoes(&self.connections);
        gateways
    }

    /// Applies `fault` to gateway `index` of three, and checks that its flows move, and that no other
    /// gateway loses any, however briefly. Returns the window in which that was checked.
    #[track_caller]
    pub fn expect_failover(&mut self, index: usize, fault: impl FnOnce(&mut Self)) -> PauseWindow {
        self.expect_gateways(&ALL_GATEWAYS);
        let (window, monitor) = (
            PauseWindow::open(),
            RoutingMonitor::start(&self.site.router),
        );
        let before = self.expect_gateways(&ALL_GATEWAYS);
        fault(self);
        let survivors = Vec::from_iter(ALL_GATEWAYS.into_iter().filter(|&other| other != index));
        let after = self.expect_gateways(&survivors);
        let withdrawn = self.site.list_withdrawals(monitor);
        assert!(
            withdrawn.contains(&index),
            "the monitor missed the failover"
        );
        let moves = before.iter().zip(&after);
        let moved_count = moves
            .filter(|&(old, new)| *old != Some(index) && old != new)
            .count();
        window.assert_or_repeat(
            moved_count == 0 && withdrawn.len() == 1,
            &format!("gateways {withdrawn:?} were withdrawn for a fault of {index}, and {moved_count} flows of survivors moved"),
        );
        window
    }

    /// Makes every gateway drop `loss_percent` of its input, as a receive queue does under a flood, and checks that
    /// nothing moves until one of them loses power.
    pub fn run_flood(&mut self, loss_percent: u8) {
        self.expect_gateways(&ALL_GATEWAYS);
        let (window, monitor) = (
            PauseWindow::open(),
            RoutingMonitor::start(&self.site.router),
        );
        self.drop_frames(&format!(
            "oifname != port1 numgen random mod 100 < {loss_percent}"
        ));
        std::thread::sleep(FLOOD_DURATION);
        let withdrawn = self.site.list_withdrawals(monitor);
        window.assert_or_repeat(
            withdrawn.is_empty(),
            &format!("the live gateways {withdrawn:?} were withdrawn"),
        );
        self.site.cut_power(0);
        self.site.wait_for_gateways(self.services[0].ip(), &[1, 2]);
        self.site.switch.run("nft flush ruleset");
        self.expect_gateways(&[1, 2]);
    }

    /// Gives gateway 0 the rank 2, gateway 2 the rank 3 and gateway 1 the rank 4, and removes them in that order.
    pub fn run_rank_order(&mut self) {
        // Both faults affect only IPv6.
        (self.connections).retain(|connection| connection.observed_source.is_ipv4());
        self.enable_long_drains();
        self.site.gateway_hosts[0].run("ip route delete default via fd01:1::1");
        self.site.start_gateway(0);
        self.site.gateway_hosts[1].run(&format_drop_policy("ip6"));
        self.signal_gateway(2, Signal::TERM);
        for (index, rank) in [(0, 2), (2, 3), (1, 4)] {
            wait_until("the gateway has its rank", || {
                (self.fetch_page(index, "/metrics")).contains(&format!("failover_rank {rank}.0"))
            });
        }
        for index in [0, 2] {
            self.expect_gateways(&[index]);
            self.site.cut_power(index);
        }
        self.expect_gateways(&[1]);
    }

    /// Drains gateway 0 while both peers drop forwarded IPv6 packets.
    pub fn start_drain_beside_failed_peers(&mut self) {
        self.enable_long_drains();
        for index in [1, 2] {
            self.site.gateway_hosts[index].run(&format_drop_policy("ip6"));
        }
        self.expect_gateways(&[0]);
        self.start_drain(0);
        self.expect_gateways(&[0]);
    }

    /// Runs [`Self::start_drain_beside_failed_peers`], and then gives gateway 0 its peers' fault.
    pub fn run_drain_beside_failed_peers(&mut self) {
        self.start_drain_beside_failed_peers();
        // Without XDP, IPv6 has `known_issue_greeting_passes_a_draining_gateway_while_no_peer_forwards`.
        let services = (self.services.iter()).filter(|service| HAS_XDP || service.is_ipv4());
        for service in services {
            let open_connection = |_| EchoConnection::open(&self.client, &service.to_string());
            let connections = (0..CONNECTIONS_PER_SERVICE).map(open_connection);
            assert_echoes(&Vec::from_iter(connections.map(Result::unwrap)));
        }

        // The fault affects only IPv6.
        (self.connections).retain(|connection| connection.observed_source.is_ipv4());
        self.site.gateway_hosts[0].run(&format_drop_policy("ip6"));
        self.expect_gateways(&[1, 2]);
        for index in [1, 2] {
            self.site.cut_power(index);
        }
        self.expect_gateways(&[0]);
    }

    /// Sends SIGTERM to gateway `index`, and waits until it has published another rank than the first.
    pub fn start_drain(&mut self, index: usize) {
        self.signal_gateway(index, Signal::TERM);
        wait_until("the gateway has a worse rank", || {
            !(self.fetch_page(index, "/metrics")).contains("failover_rank 1.0")
        });
    }

    /// Makes the switch drop the frames that match the nftables expression `condition`.
    pub fn drop_frames(&self, condition: &str) {
        self.site.switch.run(&format!(
            "nft add table bridge test ; add chain bridge test forward {{ type filter hook forward priority 0 ; }} ; add rule bridge test forward {condition} drop"
        ));
    }

    pub fn enable_long_drains(&mut self) {
        self.reload_gateways(
            "cache.capacity",
            "drain_timeout = '1h'\ndrain_quiet_period = '1h'\ncache.capacity",
        );
    }

    pub fn signal_gateway(&mut self, index: usize, signal: Signal) {
        self.site
            .gateways
            .get_mut(&index)
            .unwrap()
            .send_signal(signal);
    }

    /// The whole HTTP response of the gateway's admin API.
    pub fn fetch_page(&self, index: usize, path: &str) -> String {
        let socket_path = self.site.get_directory().join(format!("{index}.sock"));
        let request =
            format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
        let mut stream = wait_for_value("the admin API listens", || {
            UnixStream::connect(&socket_path).ok()
        });
        stream.write_all(request.as_bytes()).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        response
    }

    /// Replaces `old` with `new` in every gateway's file, and reloads them.
    pub fn reload_gateways(&mut self, old: &str, new: &str) {
        let config = &mut self.site.settings.shared_config;
        assert!(config.contains(old), "the configuration lacks {old:?}");
        *config = config.replace(old, new);
        for index in ALL_GATEWAYS {
            self.site.write_config(index);
            let arguments = format!("reload --config {index}.toml");
            (self.site.start_pumice(&self.site.router, &arguments)).wait_for_success();
        }
    }

    /// Kills, stops and drains gateways, and cuts one's power. Each returns before the next fault.
    pub fn run_process_faults(&mut self) {
        self.expect_failover(0, |test| test.site.cut_power(0));
        self.site.restore_power(0);
        self.expect_failover(1, |test| test.signal_gateway(1, Signal::KILL));
        self.site.start_gateway(1);
        self.expect_failover(2, |test| test.signal_gateway(2, Signal::STOP));
        self.signal_gateway(2, Signal::CONT);
        self.expect_gateways(&ALL_GATEWAYS);
        self.enable_long_drains();
        let window = self.expect_failover(0, |test| test.signal_gateway(0, Signal::TERM));
        let response = self.fetch_page(0, "/ready");
        window.assert_or_repeat(response.ends_with("draining\n"), &response);

        // A draining gateway is better than none.
        for index in [1, 2] {
            self.site.cut_power(index);
        }
        self.expect_gateways(&[0]);
    }

    /// Deletes a default route of each IP version, and the `listen` address.
    pub fn run_routing_faults(&mut self) {
        for (index, route) in [(0, "default via 10.1.1.1"), (1, "default via fd01:1::1")] {
            let run_command = |test: &Self, verb| {
                test.site.gateway_hosts[index].run(&format!("ip route {verb} {route}"))
            };
            self.expect_failover(index, |test| drop(run_command(test, "delete")));
            wait_until("the gateway names the route", || {
                (self.fetch_page(index, "/ready")).contains("has lost its default route")
            });
            // A gateway that starts without the route is ready, and yet not preferred.
            self.site.start_gateway(index);
            wait_until("the gateway has the second rank", || {
                (self.fetch_page(index, "/metrics")).contains("pumice_failover_rank 2.0")
            });
            run_command(self, "add");
        }
        let window = self.expect_failover(2, |test| {
            drop(test.site.gateway_hosts[2].run("ip -4 address flush dev eth0"))
        });
        let response = self.fetch_page(2, "/ready");
        window.assert_or_repeat(response.contains("10.1.1.4 is not assigned"), &response);
    }

    /// Makes one host, and then all, stop forwarding in each way.
    pub fn run_forwarding_faults(&mut self) {
        let faults = [
            (
                0,
                format_drop_policy("ip"),
                "does not forward packets from 1",
            ),
            (
                1,
                format_drop_policy("ip6"),
                "does not forward packets from ",
            ),
            (2, String::new(), "net/ipv4/conf/eth0/forwarding=1"),
        ];
        let set_fault = |test: &Self, index: usize, command: &str, is_on: bool| {
            let host = &test.site.gateway_hosts[index];
            match (command, is_on) {
                ("", _) => host.set_sysctl(
                    "net/ipv4/conf/eth0/forwarding",
                    if is_on { "0" } else { "1" },
                ),
                (_, true) => drop(host.run(command)),
                (_, false) => drop(host.run("nft flush ruleset")),
            }
        };
        for (index, command, cause) in &faults {
            let window =
                self.expect_failover(*index, |test| set_fault(test, *index, command, true));
            assert_echoes(&self.open_connections(&self.client));
            let response = self.fetch_page(*index, "/ready");
            for expected in ["HTTP/1.1 503", "pumice-last-resort: true", cause] {
                window.assert_or_repeat(response.contains(expected), &response);
            }
            set_fault(self, *index, command, false);
        }
        self.expect_gateways(&ALL_GATEWAYS);

        // A fault that all gateways have withdraws none. The IPv4 flows do not depend on it.
        self.connections
            .retain(|connection| connection.observed_source.is_ipv4());
        for index in ALL_GATEWAYS {
            set_fault(self, index, &faults[1].1, true);
            wait_until("the gateway is the last resort", || {
                self.fetch_page(index, "/ready")
                    .contains("pumice-last-resort")
            });
        }
        self.expect_gateways(&ALL_GATEWAYS);

        // The rule that the documentation gives.
        self.site.gateway_hosts[1].run("nft add rule ip6 host forward iifname pumice-plain accept ; add rule ip6 host forward oifname pumice-plain accept");
        self.expect_gateways(&[1]);
        assert_echoes(&self.open_connections(&self.client));
    }
}

pub fn format_drop_policy(family: &str) -> String {
    format!(
        "nft add table {family} host ; add chain {family} host forward {{ type filter hook forward priority 0 ; policy drop ; }}"
    )
}
