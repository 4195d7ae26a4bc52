//! How long a TUN agent's restart stalls one busy flow among many idle ones of plain clients.

use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddrV4, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use clap::Parser;
use mio::{Events, Interest, Poll, Token};
use pumice_testbed::{Namespace, Process, set_timeouts};
use rustix::net::{AddressFamily, SocketType, bind, connect, listen, socket, sockopt};

const SERVICE_ADDRESS: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 80);
const SERVER_PORT: u16 = 8000;
/// Fits the ephemeral ports of one address, and a low limit on open files.
const FLOWS_PER_PROCESS: u32 = 15_000;
/// The time between two exchanges of the busy flow.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// The time after a restart in which the longest exchange is taken.
const OBSERVATION_DURATION: Duration = Duration::from_secs(6);

/// Kills and restarts an agent, and then checks every flow. It needs 7 kB of memory for each.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 300_000)]
    flows: u32,
    /// Restarts with each binary
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    /// Other `pumice` binaries, which take turns
    #[arg(long)]
    program: Vec<PathBuf>,
    #[arg(long, hide = true)]
    server: bool,
    /// The index of this client process.
    #[arg(long, hide = true)]
    client: Option<u8>,
    #[arg(long, hide = true)]
    bench: bool,
}

fn run_server() -> ! {
    let descriptor = socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    sockopt::set_socket_reuseport(&descriptor, true).unwrap();
    bind(&descriptor, &SocketAddrV4::new(0.into(), SERVER_PORT)).unwrap();
    listen(&descriptor, 1024).unwrap();
    let listener = std::net::TcpListener::from(descriptor);
    listener.set_nonblocking(true).unwrap();
    let mut listener = mio::net::TcpListener::from_std(listener);
    let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(64));
    let (listener_token, mut streams) = (Token(usize::MAX), Vec::<mio::net::TcpStream>::new());
    (poll
        .registry()
        .register(&mut listener, listener_token, Interest::READABLE))
    .unwrap();
    eprintln!("listening");
    loop {
        if let Err(error) = poll.poll(&mut events, None) {
            assert_eq!(error.kind(), ErrorKind::Interrupted);
        }
        for event in &events {
            if let Some(stream) = streams.get_mut(event.token().0) {
                if stream.read(&mut [0]).is_ok_and(|length| length == 1) {
                    stream.write_all(b"x").unwrap();
                }
                continue;
            }
            while let Ok((mut stream, _)) = listener.accept() {
                let token = Token(streams.len());
                (poll
                    .registry()
                    .register(&mut stream, token, Interest::READABLE))
                .unwrap();
                streams.push(stream);
            }
        }
    }
}

fn exchange_byte(mut stream: &TcpStream) {
    stream.write_all(b"x").unwrap();
    stream.read_exact(&mut [0]).unwrap();
}

fn open_flow(client_index: u8) -> TcpStream {
    let descriptor = socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    let source = SocketAddrV4::new(Ipv4Addr::new(172, 16, 0, client_index), 0);
    bind(&descriptor, &source).unwrap();
    connect(&descriptor, &SERVICE_ADDRESS).unwrap();
    let stream = set_timeouts(descriptor.into());
    exchange_byte(&stream);
    stream
}

/// Opens the flows, and uses each again when a byte arrives on standard input.
fn run_client(index: u8, flow_count: u32) {
    let streams = Vec::from_iter((0..flow_count).map(|_| open_flow(index)));
    eprintln!("opened");
    std::io::stdin().read_exact(&mut [0]).unwrap();
    streams.iter().for_each(exchange_byte);
}

/// Runs the measurement that the command line describes. `program` is the `pumice` binary.
pub fn run(program: &Path) {
    let mut arguments = Arguments::parse();
    match (arguments.server, arguments.client) {
        (true, _) => run_server(),
        (_, Some(index)) => return run_client(index, arguments.flows),
        _ if !pumice_testbed::check_requirements(&[]) => return,
        _ if arguments.program.is_empty() => arguments.program.push(program.into()),
        _ => {}
    }
    let directory = tempfile::tempdir().unwrap();
    let site = Namespace::create("gateway");
    let (client_host, backend_host) = (site.add_host("outside", 0), site.add_host("inside", 1));
    site.enable_forwarding();
    site.run("ip route add 172.16.0.0/24 via 10.9.0.2");
    client_host.run("ip route add local 172.16.0.0/24 dev lo");
    let start_pumice = |host: &Namespace, program: &Path, words: &str| {
        let mut command = Command::new(program);
        host.spawn(command.current_dir(&directory).args(words.split(' ')))
    };
    let first_program = &arguments.program[0];
    for words in [
        "init",
        "credential issue --id 1 --address 10.0.0.1 --service echo --output host.toml",
    ] {
        start_pumice(&site, first_program, words).wait_for_success();
    }
    let config = format!(
        r#"listen = "10.9.1.1:7400"
admin = "unix:gateway.sock"
workers = 1
public.addresses = ["203.0.113.1"]
services = [{{ name = "echo", address = "{SERVICE_ADDRESS}", access = "public" }}]
[plain]
"#
    );
    std::fs::write(directory.path().join("site.toml"), config).unwrap();
    let _gateway = start_pumice(&site, first_program, "gateway --config site.toml");
    let start_agent = |program| {
        let words = format!(
            "agent --gateway 10.9.1.1:7400 --credential host.toml --state-file agent.state --service echo={SERVER_PORT}"
        );
        start_pumice(&backend_host, program, &words)
    };
    let start_helper = |host: &Namespace, name: String, words: String| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(words.split(' ')).stdin(Stdio::piped());
        let log_path = directory.path().join(&name);
        (host.call(|| Process::try_spawn(&mut command, &name, &log_path))).unwrap()
    };
    let process_count = arguments.flows.div_ceil(FLOWS_PER_PROCESS);
    let _servers = Vec::from_iter((0..process_count).map(|index| {
        let mut server = start_helper(&backend_host, format!("server{index}"), "--server".into());
        server.wait_for_output("listening");
        server
    }));
    let mut agent = start_agent(first_program);
    agent.wait_for_output("the agent is ready");
    let mut clients = Vec::from_iter((1..=process_count).map(|index| {
        let words = format!(
            "--client {index} --flows {}",
            arguments.flows / process_count
        );
        start_helper(&client_host, format!("client{index}"), words)
    }));
    while !(clients.iter()).all(|client| client.read_output().contains("opened")) {
        assert!(clients.iter_mut().all(Process::is_running));
        std::thread::sleep(Duration::from_millis(100));
    }
    let probe = client_host.call(|| open_flow(u8::MAX - 1));
    for program in (0..arguments.rounds).flat_map(|_| &arguments.program) {
        std::thread::scope(|scope| {
            let stall = scope.spawn(|| measure_longest_exchange(&probe));
            let start = Instant::now();
            agent.kill();
            let exit_time = start.elapsed();
            agent = start_agent(program);
            agent.wait_for_output("the agent is ready");
            let (ready_time, stall) = (start.elapsed(), stall.join().unwrap());
            println!(
                "{}: exited after {exit_time:.2?}, ready after {ready_time:.2?}, longest exchange {stall:.2?}",
                program.display()
            );
        });
    }
    for client in &clients {
        client.get_input().unwrap().write_all(b"x").unwrap();
    }
    for client in &mut clients {
        client.wait_for_success();
    }
    println!("every flow has answered");
}

fn measure_longest_exchange(stream: &TcpStream) -> Duration {
    let (end, mut longest) = (Instant::now() + OBSERVATION_DURATION, Duration::ZERO);
    while let start = Instant::now()
        && start < end
    {
        exchange_byte(stream);
        longest = longest.max(start.elapsed());
        std::thread::sleep(PROBE_INTERVAL);
    }
    longest
}
