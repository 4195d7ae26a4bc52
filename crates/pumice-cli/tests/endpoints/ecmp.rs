//! A Linux router spreads an anycast address over gateways in namespaces of their own.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use pumice::{Endpoint, EndpointConfig, Stream};
use pumice_io::Signal;
use pumice_node::config::AnnounceConfig;
use pumice_testbed::{Bird, Namespace, check_requirements, wait_until};
use pumice_wire::GatewayState;
use tokio::runtime::Runtime;

use crate::echo::*;
use crate::fixture::{Fixture, SERVICE_ADDRESS};
use crate::monitoring::{list_flows, wait_for_metric};

const ANYCAST_IP: &str = "10.9.9.9";
const GATEWAY_COUNT: usize = 3;
/// Routers hash the UDP addresses, so each endpoint takes one path.
const CLIENT_COUNT: usize = 24;
const FLOWS_PER_CLIENT: usize = 10;
/// Half of the silence after which a gateway relays.
const MIN_STALL: Duration = Duration::from_millis(300);
/// Longer than a gateway goes on relaying after a holder's silence.
const RELAY_DURATION: Duration = Duration::from_millis(2100);
const MAX_ROUND_COUNT: usize = 3;

struct Network {
    /// Each client's flows are adjacent.
    streams: Vec<Stream>,
    clients: Vec<Endpoint>,
    _backend: Endpoint,
    runtime: Runtime,
    fixture: Fixture,
    router: Namespace,
    gateways: Vec<Namespace>,
    _hosts: [Namespace; 2],
}

/// A host at `SUBNET.2`, whose default route is `router` at `SUBNET.1`.
fn attach_host(router: &Namespace, name: &str, subnet: &str) -> Namespace {
    let host = Namespace::create(name);
    router.connect(
        name,
        &[&format!("{subnet}.1/24")],
        &host,
        "eth0",
        &[&format!("{subnet}.2/24")],
    );
    host.run(&format!("ip route add default via {subnet}.1"));
    host
}

fn get_subnet(gateway_index: usize) -> String {
    format!("10.1.{}", gateway_index + 1)
}

/// The gateways that the output of `ip route` names as next hops.
fn parse_next_hops(route: &str) -> BTreeSet<usize> {
    (0..GATEWAY_COUNT)
        .filter(|&index| route.contains(&format!("via {}.2 ", get_subnet(index))))
        .collect()
}

/// Runs `action`, and returns the longest time that an otherwise idle thread needed for one iteration.
fn measure_stall(action: impl FnOnce()) -> Duration {
    let (sender, receiver) = mpsc::channel::<()>();
    let monitor = std::thread::spawn(move || {
        let (mut longest, mut is_running) = (Duration::ZERO, true);
        while is_running {
            let start = Instant::now();
            // So large an allocation is a new mapping, which waits for the forks of other tests.
            drop(std::hint::black_box(vec![0u8; 64 << 20]));
            is_running =
                receiver.recv_timeout(Duration::from_millis(10)) == Err(RecvTimeoutError::Timeout);
            longest = longest.max(start.elapsed());
        }
        longest
    });
    action();
    drop(sender);
    monitor.join().unwrap()
}

impl Network {
    fn start() -> Self {
        Self::start_with(None)
    }

    /// The router has no route to the anycast address yet.
    fn start_with(announce: Option<AnnounceConfig>) -> Self {
        let router = Namespace::create("router");
        router.enable_forwarding();
        // Policy 1 would reuse the sending socket's hash, which a real router never sees.
        router.set_sysctl("net/ipv4/fib_multipath_hash_fields", "0x37");
        router.set_sysctl("net/ipv4/fib_multipath_hash_policy", "3");
        let anycast = format!("{ANYCAST_IP}:7400").parse().ok();
        let mut fixture = Fixture::start_with(0, |config| {
            (config.anycast, config.announce, config.workers) = (anycast, announce, 2);
            config.drain_timeout = Duration::from_secs(3600).into();
            config.drain_quiet_period = config.drain_timeout;
        });
        let gateways = Vec::from_iter((0..GATEWAY_COUNT).map(|index| {
            let host = attach_host(&router, &format!("gateway{index}"), &get_subnet(index));
            host.run(&format!("ip address add {ANYCAST_IP}/32 dev lo"));
            let ip = format!("{}.2", get_subnet(index)).parse().unwrap();
            host.call(|| fixture.cluster.add_gateway_at(ip)).unwrap();
            host
        }));
        let hosts = [
            attach_host(&router, "inside", "10.2.0"),
            attach_host(&router, "outside", "10.3.0"),
        ];
        let (runtime, credential) = (create_runtime(), fixture.issue_credential());
        let backend_config = EndpointConfig {
            anycast,
            bind: "10.2.0.2:0".parse().ok(),
            ..fixture.create_config(Some(&credential))
        };
        let backend = hosts[0].call(|| start_echo_backend(&runtime, backend_config));
        // A client knows no address but the anycast one.
        let client_config = EndpointConfig {
            anycast,
            bind: "10.3.0.2:0".parse().ok(),
            ..EndpointConfig::default()
        };
        let clients = Vec::from_iter((1..=CLIENT_COUNT as u8).map(|number| {
            let config = EndpointConfig {
                inner_addresses: vec![[198, 51, 100, number].into()],
                ..client_config.clone()
            };
            // The anycast address has no route yet, so no client is ready.
            hosts[1]
                .call(|| runtime.block_on(Endpoint::start(config)))
                .unwrap()
        }));
        for index in 0..GATEWAY_COUNT {
            wait_for_metric(
                &fixture,
                index,
                r#"pumice_service_backends{service="web",state="active"}"#,
                1.0,
            );
        }
        Self {
            streams: Vec::new(),
            clients,
            _backend: backend,
            runtime,
            fixture,
            router,
            gateways,
            _hosts: hosts,
        }
    }

    fn open_flows(&self, count_per_client: usize) -> Vec<Stream> {
        (self.clients.iter())
            .flat_map(|client| {
                open_streams(&self.runtime, client, SERVICE_ADDRESS, count_per_client)
            })
            .collect()
    }

    fn set_next_hops(&self, indexes: &[usize]) {
        let next_hops = String::from_iter(
            indexes
                .iter()
                .map(|&index| format!(" nexthop via {}.2", get_subnet(index))),
        );
        self.router
            .run(&format!("ip route replace {ANYCAST_IP}/32{next_hops}"));
    }

    fn wait_for_next_hops(&self, expected: &[usize]) {
        wait_until(&format!("the next hops are {expected:?}"), || {
            parse_next_hops(&self.router.run(&format!("ip route show {ANYCAST_IP}")))
                .iter()
                .eq(expected)
        });
    }

    /// Asks the router's kernel which gateway gets the datagrams of `source`.
    fn find_next_hop(&self, source: SocketAddr) -> usize {
        let (ip, port) = (source.ip(), source.port());
        let route = self.router.run(&format!(
            "ip route get {ANYCAST_IP} from {ip} iif outside ipproto udp sport {port} dport 7400"
        ));
        parse_next_hops(&route).pop_first().unwrap()
    }

    fn restart_gateway(&mut self, index: usize) {
        self.gateways[index]
            .call(|| self.fixture.cluster.restart_gateway(index))
            .unwrap();
    }

    /// Echoes on every flow, and returns when that round began. It is repeated if this process was
    /// stalled, since gateways rightly relay while its backend answers no query.
    fn echo_without_stall(&mut self) -> Instant {
        let mut start = Instant::now();
        for _ in 0..MAX_ROUND_COUNT {
            start = Instant::now();
            if measure_stall(|| assert_echoes(&self.runtime, &mut self.streams)) < MIN_STALL {
                break;
            }
            std::thread::sleep(RELAY_DURATION);
        }
        start
    }

    /// Checks that every flow echoes, through the gateway that the router picks for its client, and that
    /// new flows open. Returns that gateway for each client.
    fn check_flows(&mut self) -> Vec<usize> {
        let start = self.echo_without_stall();
        let hops = Vec::from_iter(
            (self.clients.iter()).map(|client| self.find_next_hop(client.underlay_address())),
        );
        for &index in BTreeSet::from_iter(&hops) {
            let flows = list_flows(&self.fixture, index, "");
            let max_idle_ms = start.elapsed().as_millis() as u64 + 1;
            let sources = BTreeSet::from_iter(
                (flows
                    .iter()
                    .filter(|entry| entry.idle_ms.unwrap() <= max_idle_ms))
                .map(|entry| entry.flow.source),
            );
            for (streams, &hop) in self.streams.chunks(FLOWS_PER_CLIENT).zip(&hops) {
                let is_carried = |stream: &Stream| sources.contains(&stream.local_address());
                assert!(
                    hop != index || streams.iter().all(is_carried),
                    "gateway {index}, {:?}",
                    self.fixture.cluster.gateways()[index].fetch_status()
                );
            }
        }
        assert_echoes(&self.runtime, &mut self.open_flows(1));
        hops
    }
}

#[test]
fn flows_of_an_endpoint_on_a_gateways_host_outlive_that_gateway() {
    if !check_requirements(&[]) {
        return;
    }
    let mut network = Network::start();
    network.set_next_hops(&[1, 2]);
    let config = EndpointConfig {
        anycast: format!("{ANYCAST_IP}:7400").parse().ok(),
        ..EndpointConfig::default()
    };
    let start_client = || network.runtime.block_on(Endpoint::start(config));
    let client = network.gateways[0].call(start_client).unwrap();
    let mut streams = open_streams(&network.runtime, &client, SERVICE_ADDRESS, FLOWS_PER_CLIENT);
    assert_echoes(&network.runtime, &mut streams);
    wait_until("the client knows every gateway", || {
        client.get_status().gateway_count >= GATEWAY_COUNT
    });
    network.fixture.cluster.kill_gateway(0).unwrap();
    assert_echoes(&network.runtime, &mut streams);
}

#[test]
fn flows_survive_a_full_rehash_and_a_withdrawn_next_hop() {
    if !check_requirements(&[]) {
        return;
    }
    let mut network = Network::start();
    network.set_next_hops(&[0, 1, 2]);
    network.streams = network.open_flows(FLOWS_PER_CLIENT);
    let old_hops = network.check_flows();

    // Each next hop has one range of hash values, so rotating them moves all flows.
    network.set_next_hops(&[1, 2, 0]);
    let new_hops = network.check_flows();
    assert!(old_hops.iter().zip(&new_hops).all(|(old, new)| old != new));

    // A gateway dies, and the router notices only later.
    let dead_index = new_hops[0];
    network.fixture.cluster.kill_gateway(dead_index).unwrap();
    std::thread::scope(|scope| {
        let mut streams = std::mem::take(&mut network.streams);
        let runtime = &network.runtime;
        let exchange = scope.spawn(move || {
            assert_echoes(runtime, &mut streams);
            streams
        });
        std::thread::sleep(Duration::from_millis(500));
        assert!(
            !exchange.is_finished(),
            "an echo has bypassed the router's choice"
        );
        network.set_next_hops(&Vec::from_iter(
            (0..GATEWAY_COUNT).filter(|&index| index != dead_index),
        ));
        network.streams = exchange.join().unwrap();
    });
    network.check_flows();

    // It returns with an empty cache, and becomes the only next hop.
    network.restart_gateway(dead_index);
    network.set_next_hops(&[dead_index]);
    network.check_flows();
}

#[test]
fn flows_work_with_a_different_gateway_for_each_direction() {
    if !check_requirements(&[]) {
        return;
    }
    let mut network = Network::start();
    network.set_next_hops(&[0]);
    network.streams = network.open_flows(FLOWS_PER_CLIENT);
    network.check_flows();

    // Clients reach only gateway 0, and hear only the others.
    for command in [
        "ip rule add iif gateway0 to 10.3.0.2 blackhole",
        "ip rule add iif outside to 10.1.0.0/16 blackhole",
    ] {
        network.router.run(command);
    }
    assert_echoes(&network.runtime, &mut network.streams);

    // Both directions move, and are still split.
    network.set_next_hops(&[1]);
    for command in [
        "ip rule add iif gateway1 to 10.3.0.2 blackhole",
        "ip rule add iif gateway2 to 10.3.0.2 blackhole",
        "ip rule delete iif gateway0 to 10.3.0.2 blackhole",
    ] {
        network.router.run(command);
    }
    assert_echoes(&network.runtime, &mut network.streams);
}

#[test]
fn bird_announces_the_address_while_a_gateway_is_ready() {
    if !check_requirements(&["bird", "birdc"]) {
        return;
    }
    let mut network = Network::start_with(Some(AnnounceConfig::default()));
    let directory = tempfile::tempdir().unwrap();
    let router_bird = Bird::start_router(&network.router, directory.path());
    let mut birds = Vec::from_iter(network.gateways.iter().enumerate().map(|(index, host)| {
        let [router_ip, ip] = [1, 2].map(|number| format!("{}.{number}", get_subnet(index)));
        Bird::start_gateway(host, directory.path(), [&ip, &router_ip])
    }));
    network.wait_for_next_hops(&[0, 1, 2]);
    network.streams = network.open_flows(FLOWS_PER_CLIENT);
    network.check_flows();

    let kill_time = Instant::now();
    network.fixture.cluster.kill_gateway(0).unwrap();
    assert_echoes(&network.runtime, &mut network.streams);
    println!("every flow echoed {:?} after the kill", kill_time.elapsed());
    network.wait_for_next_hops(&[1, 2]);
    network.check_flows();

    network.restart_gateway(0);
    network.wait_for_next_hops(&[0, 1, 2]);
    network.check_flows();

    // The session fails, as after a link failure. By default the router then refuses it for a minute.
    birds[0].process.send_signal(Signal::STOP);
    network.wait_for_next_hops(&[1, 2]);
    let protocols = router_bird.run_command("show protocols all");
    for line in protocols
        .lines()
        .filter(|line| line.contains("Error wait:"))
    {
        let wait_seconds: f64 = line.rsplit('/').next().unwrap().parse().unwrap();
        assert!(wait_seconds <= 10.0, "{line}");
    }
    birds[0].process.send_signal(Signal::CONT);
    network.wait_for_next_hops(&[0, 1, 2]);
    network.check_flows();

    network
        .fixture
        .cluster
        .signal_gateway(1, Signal::TERM)
        .unwrap();
    network.wait_for_next_hops(&[0, 2]);
    assert_eq!(
        network.fixture.cluster.gateways()[1]
            .fetch_status()
            .unwrap()
            .state,
        GatewayState::Draining
    );
    network.check_flows();

    birds[2].process.send_signal(Signal::TERM);
    network.wait_for_next_hops(&[0]);
    network.check_flows();

    // A gateway that hears no peer and no endpoint is not used while another announces the address.
    network.fixture.cluster.kill_gateway(1).unwrap();
    network.restart_gateway(1);
    network.wait_for_next_hops(&[0, 1]);
    for subnet in [&get_subnet(0), &get_subnet(2), "10.2.0"] {
        (network.gateways[1]).run(&format!("ip route add blackhole {subnet}.0/24"));
        (network.router).run(&format!(
            "ip rule add from {subnet}.2 to {}.2 blackhole",
            get_subnet(1)
        ));
    }
    network.wait_for_next_hops(&[0]);
    network.check_flows();
    // It may be the last one, which a backend must be able to reach through the anycast address.
    network.fixture.cluster.kill_gateway(0).unwrap();
    network.wait_for_next_hops(&[1]);
}
