//! Throughput and round-trip time through two TUN agents and a gateway, beside user-space
//! WireGuard and plain routing. It needs root, `iperf3` and `wg`.
//!
//! `cargo bench -p pumice-cli --bench tun`. The paths take turns in one set of namespaces.

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/tun/fixture.rs"]
mod fixture;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use fixture::{Network, SERVER_PORT, SERVICE_IPV4, accept_stream};
use pumice_bench::CpuMeter;
use pumice_config::ConfigDuration;
use pumice_testbed::{Namespace, Process, wait_until};

const MESSAGE_BYTES: usize = 64;
const ROUND_TRIP_COUNT: usize = 3000;
/// WireGuard's overhead over IPv6, which is also what Pumice allows for.
const WIREGUARD_OVERHEAD: u16 = 80;

#[derive(Parser)]
struct Arguments {
    /// Runs of each path
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    /// The length of each iperf3 run
    #[arg(long, default_value_t = 2)]
    seconds: u32,
    /// The underlay's MTU
    #[arg(long, default_value_t = 1500)]
    path_mtu: u16,
    /// The agents' queue counts
    #[arg(long, value_delimiter = ',', default_value = "1,4")]
    queues: Vec<u8>,
    /// The gateways' forwarding threads
    #[arg(long, default_value_t = 2)]
    workers: usize,
    /// The `busy_poll` of the agents [default: theirs]
    #[arg(long)]
    busy_poll: Option<ConfigDuration>,
    /// The `busy_poll` of the gateways
    #[arg(long, default_value = "500us")]
    gateway_busy_poll: ConfigDuration,
    /// A program that runs `PROGRAM -f DEVICE`, such as wireguard-go. Repeatable
    #[arg(long)]
    wireguard: Vec<String>,
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() {
    let arguments = Arguments::parse();
    let Some(mut network) = Network::start_with(&["iperf3", "wg"], |config| {
        (config.path_mtu, config.workers) = (arguments.path_mtu, arguments.workers);
        config.busy_poll = arguments.gateway_busy_poll;
    }) else {
        return;
    };
    if let Some(busy_poll) = arguments.busy_poll {
        let file = std::fs::File::options()
            .append(true)
            .open(network.get_path("endpoint.toml"));
        writeln!(file.unwrap(), "busy_poll = '{busy_poll}'").unwrap();
    }
    network.cluster.issue_credential("client", &[]).unwrap();
    println!(
        "{:<36}  Gbit/s (cores of the tunnel)       round trip, µs",
        ""
    );
    println!(
        "{:<36}      1 stream      4 streams         p50    p99",
        "path"
    );
    let report = |name: &str, address: &str, process_ids: &[u32]| {
        let (median, tail) = measure_tcp_round_trips(&network, address);
        let [single, parallel] = [1, 4].map(|stream_count| {
            let meter = CpuMeter::start_for_processes(process_ids.iter().copied());
            let rate = measure_throughput(&network, address, stream_count, arguments.seconds);
            format!(
                "{rate:.2} ({:.1})",
                meter.read_seconds() / f64::from(arguments.seconds)
            )
        });
        println!("{name:<36}{single:>14}{parallel:>15}{median:>12.0}{tail:>7.0}");
    };
    let inside_option = network.get_credential_option("client");
    for _ in 0..arguments.rounds {
        report("plain routing", &format!("10.9.2.2:{SERVER_PORT}"), &[]);
        let (median, tail) = measure_relayed_round_trips(&network);
        println!("{:<65}{median:>12.0}{tail:>7.0}", "UDP through a relay");
        for (side, credential) in [("outside", ""), ("inside", &inside_option)] {
            for count in &arguments.queues {
                let options = format!("--queues {count} --drain-timeout 0s");
                let agents = [
                    network.start_client_agent(&format!("{options} {credential}")),
                    network.start_backend_agent(&options),
                ];
                let gateways = network.cluster.gateways().iter();
                let process_ids: Vec<_> = (gateways.filter_map(|gateway| gateway.get_process_id()))
                    .chain(agents.iter().map(|agent| agent.process.get_id()))
                    .collect();
                report(
                    &format!("pumice, {side} client, queues {count}"),
                    SERVICE_IPV4,
                    &process_ids,
                );
                agents.into_iter().for_each(|mut agent| agent.stop());
            }
        }
        for program in &arguments.wireguard {
            let peers = start_wireguard(&network, program, arguments.path_mtu);
            let process_ids = peers.each_ref().map(|(process, _)| process.get_id());
            let name = program.rsplit('/').next().unwrap();
            report(name, &format!("10.8.0.2:{SERVER_PORT}"), &process_ids);
        }
    }
}

/// A tunnel from the client straight to the backend, with no process in the gateway's place.
fn start_wireguard<'a>(
    network: &'a Network,
    program: &str,
    path_mtu: u16,
) -> [(Process, Device<'a>); 2] {
    let keys = [1, 2].map(|number| {
        let path = network.get_path(&format!("wireguard-{number}.key"));
        let script = format!("umask 077; wg genkey | tee {} | wg pubkey", path.display());
        (
            path,
            Process::spawn(Command::new("sh").args(["-c", &script])).wait_for_success(),
        )
    });
    [(&network.client, 1, 2), (&network.backend, 2, 1)].map(|(namespace, own, peer)| {
        // The control socket's path has the device's name, and is shared by all namespaces.
        let device = format!("wg{}-{own}", std::process::id());
        let mut command = Command::new(program);
        command.args(["-f", &device]).env("WG_SUDO", "true").env("WG_LOG_LEVEL", "error");
        let process = namespace.spawn(&mut command);
        let configure = format!(
            "wg set {device} listen-port 51820 private-key {} peer {} endpoint 10.9.{peer}.2:51820 allowed-ips 10.8.0.{peer}",
            keys[own - 1].0.display(),
            keys[peer - 1].1
        );
        wait_until("WireGuard runs", || namespace.start(&configure).wait_for_exit().success());
        namespace.run(&format!("ip address add 10.8.0.{own}/24 dev {device}"));
        namespace.run(&format!("ip link set {device} mtu {} up", path_mtu - WIREGUARD_OVERHEAD));
        (process, Device(namespace, device))
    })
}

/// Removes the control socket of a killed WireGuard process, and waits until its device is gone.
struct Device<'a>(&'a Namespace, String);

impl Drop for Device<'_> {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(format!("/run/wireguard/{}.sock", self.1));
        wait_until("the device is gone", || {
            !self.0.run("ip link").contains(&self.1)
        });
    }
}

/// In Gbit/s, as the receiver counts.
fn measure_throughput(network: &Network, address: &str, stream_count: u32, seconds: u32) -> f64 {
    let address: SocketAddr = address.parse().unwrap();
    let mut server = (network.backend).start(&format!(
        "iperf3 --server --one-off --forceflush --port {SERVER_PORT}"
    ));
    server.wait_for_output("listening");
    let output = network.client.run(&format!(
        "iperf3 --json --client {} --port {} --parallel {stream_count} --time {seconds}",
        address.ip(),
        address.port()
    ));
    let report: serde_json::Value = serde_json::from_str(&output).unwrap();
    report["end"]["sum_received"]["bits_per_second"]
        .as_f64()
        .unwrap()
        / 1e9
}

/// The median and the 99th percentile of `exchange`, in microseconds.
fn measure_round_trips(
    mut exchange: impl FnMut([u8; MESSAGE_BYTES]) -> [u8; MESSAGE_BYTES],
) -> (f64, f64) {
    let mut times: Vec<Duration> = (0..ROUND_TRIP_COUNT)
        .map(|index| {
            let (message, start) = ([index as u8; MESSAGE_BYTES], Instant::now());
            assert_eq!(exchange(message), message);
            start.elapsed()
        })
        .collect();
    times.sort_unstable();
    let get_percentile = |percent: usize| times[times.len() * percent / 100].as_secs_f64() * 1e6;
    (get_percentile(50), get_percentile(99))
}

fn measure_tcp_round_trips(network: &Network, address: &str) -> (f64, f64) {
    let listener = network.listen();
    let mut client = network.connect(address).unwrap();
    let server: TcpStream = accept_stream(&listener);
    thread::spawn(move || {
        let mut message = [0; MESSAGE_BYTES];
        while (&server)
            .read_exact(&mut message)
            .and_then(|()| (&server).write_all(&message))
            .is_ok()
        {}
    });
    measure_round_trips(|mut message| {
        client.write_all(&message).unwrap();
        client.read_exact(&mut message).unwrap();
        message
    })
}

/// What the extra hops cost: plain UDP through a blocking relay in the gateways' namespace.
fn measure_relayed_round_trips(network: &Network) -> (f64, f64) {
    let hosts = [
        (&network.client, 1),
        (&network.backend, 2),
        (&network.gateways, 3),
    ];
    let [client, server, relay] = hosts.map(|(namespace, subnet)| {
        namespace
            .call(|| UdpSocket::bind(format!("10.9.{subnet}.2:0")))
            .unwrap()
    });
    let [client_address, server_address, relay_address] =
        [&client, &server, &relay].map(|socket| socket.local_addr().unwrap());
    for (socket, destinations) in [
        (server, vec![relay_address]),
        (relay, vec![server_address, client_address]),
    ] {
        thread::spawn(move || {
            let mut message = [0; MESSAGE_BYTES];
            for destination in destinations.repeat(ROUND_TRIP_COUNT) {
                socket.recv(&mut message).unwrap();
                socket.send_to(&message, destination).unwrap();
            }
        });
    }
    client
        .set_read_timeout(Some(pumice_testbed::TIMEOUT))
        .unwrap();
    measure_round_trips(|mut message| {
        client.send_to(&message, relay_address).unwrap();
        client.recv(&mut message).unwrap();
        message
    })
}
