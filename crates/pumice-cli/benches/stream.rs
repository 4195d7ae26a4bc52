//! One stream through the library and through the proxy pair, beside Linux TCP through HAProxy.
//!
//! `cargo bench -p pumice-cli --bench stream`. Everything runs on loopback, the paths take turns,
//! and every byte is checked.

#[path = "stream/bare_relays.rs"]
mod bare_relays;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/endpoints/fixture.rs"]
mod fixture;
#[path = "stream/traffic.rs"]
mod traffic;

use std::io;
use std::net::SocketAddr;
use std::process::Command;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use fixture::{Fixture, SERVICE_ADDRESS, SERVICE_NAME, Server};
use pumice::{Endpoint, EndpointConfig};
use pumice_bench::CpuMeter;
use pumice_io::get_resource_usage;
use pumice_testbed::{Process, wait_for_value};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use traffic::*;

#[derive(Parser)]
struct Arguments {
    /// The paths to measure [default: all]
    paths: Vec<Path>,
    /// The length of each measurement
    #[arg(long, default_value = "2s")]
    duration: pumice_config::ConfigDuration,
    /// The measurements of each path
    #[arg(long, default_value = "3")]
    rounds: std::num::NonZeroUsize,
    /// The `path_mtu` of the gateway and the endpoints
    #[arg(long, default_value_t = 1280)]
    path_mtu: u16,
    /// The `busy_poll` of the endpoints [default: theirs]
    #[arg(long)]
    busy_poll: Option<pumice_config::ConfigDuration>,
    /// The `busy_poll` of the gateway
    #[arg(long, default_value = "500us")]
    gateway_busy_poll: pumice_config::ConfigDuration,
    /// Skip the download
    #[arg(long)]
    round_trips_only: bool,
    /// The connections that make round trips at the same time
    #[arg(long, default_value = "1")]
    clients: std::num::NonZeroUsize,
    /// The mean of the exponential pause between a response and the next request
    #[arg(long, default_value = "0s")]
    think_time: pumice_config::ConfigDuration,
    /// Passed by cargo
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Path {
    /// Linux TCP with nothing between client and server
    Direct,
    /// Linux TCP through one HAProxy
    Haproxy,
    /// The library at both ends of one gateway
    Library,
    /// Linux TCP through three HAProxies: as many processes as the proxy pair and its gateway
    ThreeHaproxies,
    /// The proxy pair's hops without its work: three threads that only poll, read and write. It has
    /// no flow control, so only its round trip is measured
    BareRelays,
    /// Linux TCP through `connect`, one gateway and `serve`
    ProxyPair,
}

/// The processes of one path, and how the client enters it.
#[derive(Default)]
struct Deployment {
    processes: Vec<Process>,
    fixture: Option<Fixture>,
    ingress: Ingress,
}

/// A client connects through the endpoint if there is one, and otherwise to the address.
#[derive(Clone, Default)]
struct Ingress {
    endpoint: Option<Endpoint>,
    address: Option<SocketAddr>,
}

fn main() -> anyhow::Result<()> {
    let mut arguments = Arguments::parse();
    if arguments.paths.is_empty() {
        arguments.paths = Path::value_variants().to_vec();
    }
    let runtime = create_runtime();
    let mut rows = Vec::new();
    for &path in &arguments.paths {
        rows.push((path, deploy_path(&runtime, path, &arguments)?, Vec::new()));
    }
    for _ in 0..arguments.rounds.get() {
        for (path, deployment, samples) in &mut rows {
            let duration = arguments.duration.0;
            let download = match matches!(path, Path::BareRelays) || arguments.round_trips_only {
                true => [f64::NAN; 2],
                false => runtime.block_on(sample_download(deployment, duration))?,
            };
            let round_trips = runtime.block_on(sample_round_trips(deployment, &arguments))?;
            samples.push([&download[..], &round_trips].concat());
        }
    }
    println!(
        "Median (lowest to highest) of {} rounds. CPU is that of all processes.\n",
        arguments.rounds
    );
    println!(
        "| path | Gbit/s | CPU s/GiB | round trip p50, µs | round trip p99, µs | CPU µs a round trip |\n|---|---|---|---|---|---|"
    );
    for (path, _, samples) in &rows {
        let cells = [(0, 1), (1, 2), (2, 0), (3, 0), (4, 0)].map(|(column, precision)| {
            let mut values: Vec<f64> = samples.iter().map(|sample| sample[column]).collect();
            values.sort_by(f64::total_cmp);
            let [median, lowest, highest] =
                [values.len() / 2, 0, values.len() - 1].map(|index| values[index]);
            match median.is_nan() {
                true => String::new(),
                false => {
                    format!("{median:.precision$} ({lowest:.precision$} to {highest:.precision$})")
                }
            }
        });
        println!("| {path:?} | {} |", cells.join(" | "));
    }
    Ok(())
}

fn create_runtime() -> Runtime {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap()
}

fn deploy_path(runtime: &Runtime, path: Path, arguments: &Arguments) -> anyhow::Result<Deployment> {
    let mut deployment = Deployment::default();
    let haproxy_count = match path {
        Path::Direct => 0,
        Path::Haproxy => 1,
        Path::ThreeHaproxies => 3,
        Path::BareRelays => {
            deployment.ingress.address = Some(bare_relays::spawn_relays(spawn_tcp_server()?)?);
            return Ok(deployment);
        }
        Path::Library | Path::ProxyPair => return deploy_cluster(runtime, path, arguments),
    };
    let mut address = spawn_tcp_server()?;
    for _ in 0..haproxy_count {
        let (server, file) = (address, tempfile::NamedTempFile::new()?);
        address = Server::bind().address;
        let config = format!(
            "global\n maxconn 100\n nbthread 1\nlisten relay\n mode tcp\n timeout connect 1m\n \
             timeout client 1m\n timeout server 1m\n bind {address}\n server next {server}\n"
        );
        std::fs::write(&file, config)?;
        let haproxy = Process::spawn(Command::new("haproxy").args(["-db", "-f"]).arg(file.path()));
        wait_for_value("haproxy", || std::net::TcpStream::connect(address).ok());
        deployment.processes.push(haproxy);
    }
    deployment.ingress.address = Some(address);
    Ok(deployment)
}

fn deploy_cluster(
    runtime: &Runtime,
    path: Path,
    arguments: &Arguments,
) -> anyhow::Result<Deployment> {
    let mut deployment = Deployment::default();
    let (path_mtu, busy_poll) = (arguments.path_mtu, arguments.busy_poll);
    let mut fixture = Fixture::start_with(1, |config| {
        (config.path_mtu, config.busy_poll) = (path_mtu, arguments.gateway_busy_poll)
    });
    let credential = fixture.issue_credential();
    let [backend_config, client_config] =
        [Some(credential.as_path()), None].map(|credential| EndpointConfig {
            path_mtu,
            busy_poll,
            ..fixture.create_config(credential)
        });
    if let Path::Library = path {
        std::thread::Builder::new()
            .name("server".into())
            .spawn(|| {
                create_runtime().block_on(async {
                    let endpoint = Endpoint::start(backend_config).await.unwrap();
                    let mut listener = endpoint.listen_service(SERVICE_NAME, 1).unwrap();
                    loop {
                        tokio::spawn(serve_connection(listener.accept().await.unwrap()));
                    }
                })
            })?;
        deployment.ingress.endpoint = Some(runtime.block_on(Endpoint::start(client_config))?);
    } else {
        let config_file = tempfile::NamedTempFile::new()?;
        std::fs::write(&config_file, toml::to_string(&client_config)?)?;
        let option = format!("--config {}", config_file.path().display());
        deployment
            .processes
            .push(fixture.spawn_serve(spawn_tcp_server()?, &option));
        let connect = fixture.spawn_endpoint(
            &format!("connect --listen 0 --to {SERVICE_ADDRESS} {option}"),
            None,
        );
        deployment.ingress.address = Some(fixture::read_listen_address(&connect));
        deployment.processes.push(connect);
    }
    deployment.fixture = Some(fixture);
    wait_for_value("the backend", || {
        let connection = runtime
            .block_on(open_connection(&deployment.ingress, ECHO_REQUEST))
            .ok()?;
        runtime
            .block_on(measure_round_trips(
                connection,
                Duration::ZERO,
                Duration::ZERO,
            ))
            .ok()
    });
    Ok(deployment)
}

fn spawn_tcp_server() -> io::Result<SocketAddr> {
    let runtime = create_runtime();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
    let address = listener.local_addr()?;
    std::thread::Builder::new()
        .name("server".into())
        .spawn(move || {
            runtime.block_on(async {
                while let Ok((socket, _)) = listener.accept().await {
                    socket.set_nodelay(true).unwrap();
                    tokio::spawn(serve_connection(socket));
                }
            });
        })?;
    Ok(address)
}

async fn open_connection(ingress: &Ingress, request: u8) -> io::Result<Box<dyn Connection>> {
    let mut connection: Box<dyn Connection> = match (&ingress.endpoint, ingress.address) {
        (Some(endpoint), _) => Box::new(endpoint.connect(SERVICE_ADDRESS).await?),
        (None, address) => {
            let socket =
                TcpStream::connect(address.expect("a path has an endpoint or an address")).await?;
            socket.set_nodelay(true)?;
            Box::new(socket)
        }
    };
    connection.write_u8(request).await?;
    Ok(connection)
}

/// Returns Gbit/s, and CPU seconds for each GiB.
async fn sample_download(deployment: &Deployment, duration: Duration) -> anyhow::Result<[f64; 2]> {
    let connection = open_connection(&deployment.ingress, DOWNLOAD_REQUEST).await?;
    let (start_time, read_cpu_seconds) = (Instant::now(), start_cpu_meter(deployment));
    let length = tokio::spawn(measure_download(connection, duration)).await?? as f64;
    let gigabits_per_second = length * 8e-9 / start_time.elapsed().as_secs_f64();
    let cpu_seconds = read_cpu_seconds();
    Ok([
        gigabits_per_second,
        cpu_seconds * f64::from(1 << 30) / length,
    ])
}

/// Returns the median and p99 round trip, and the CPU time for each, in microseconds.
async fn sample_round_trips(
    deployment: &Deployment,
    arguments: &Arguments,
) -> anyhow::Result<[f64; 3]> {
    let read_cpu_seconds = start_cpu_meter(deployment);
    let (duration, think_time) = (arguments.duration.0, arguments.think_time.0);
    let mut clients = tokio::task::JoinSet::new();
    for _ in 0..arguments.clients.get() {
        let ingress = deployment.ingress.clone();
        let client = async move {
            let connection = open_connection(&ingress, ECHO_REQUEST).await?;
            measure_round_trips(connection, duration, think_time).await
        };
        // A runtime's timers are too coarse for the pauses, so each client sleeps on its own thread.
        match think_time.is_zero() {
            true => clients.spawn(client),
            false => clients.spawn_blocking(|| create_runtime().block_on(client)),
        };
    }
    let mut latencies = Vec::new();
    for result in clients.join_all().await {
        latencies.extend(result?);
    }
    let cpu_time = Duration::from_secs_f64(read_cpu_seconds()) / latencies.len() as u32;
    latencies.sort_unstable();
    let [median, p99] = [50, 99].map(|percentile| latencies[latencies.len() * percentile / 100]);
    Ok([median, p99, cpu_time].map(|time| time.as_secs_f64() * 1e6))
}

/// The result reads the CPU seconds of the path's processes, and of this one with its later threads.
fn start_cpu_meter(deployment: &Deployment) -> impl Fn() -> f64 {
    let gateways = deployment
        .fixture
        .iter()
        .flat_map(|fixture| fixture.cluster.gateways());
    let process_ids = (gateways.flat_map(|gateway| gateway.get_process_id()))
        .chain(deployment.processes.iter().map(|process| process.get_id()));
    let meter = CpuMeter::start_for_processes(process_ids);
    let start_time = get_resource_usage().cpu_time;
    move || meter.read_seconds() + (get_resource_usage().cpu_time - start_time).as_secs_f64()
}
