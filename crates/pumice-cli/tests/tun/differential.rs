//! Applications observe the same through every pair of endpoints as on a plain Linux connection.

mod endings;
mod script;

use std::io::Read;
use std::net::SocketAddr;

use pumice::{Endpoint, Listener};
use pumice_testbed::{Namespace, Process, TIMEOUT, retry_on_interrupt, wait_for_value, wait_until};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use self::endings::{PAUSE, Reader, SHORT_KERNEL_TIMEOUTS, run_close, run_download};
use self::script::{Observation, Socket, run_script};
use crate::fixture::{Network, PROGRAM, SERVER_PORT, SERVICE_IPV4, accept_stream};

const PROXY_ADDRESS: &str = "127.0.0.1:8080";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    /// Linux's TCP over the underlay, without Pumice.
    Plain,
    Library,
    Proxy,
    Tun,
}

const CLIENT_KINDS: [Kind; 4] = [Kind::Plain, Kind::Library, Kind::Proxy, Kind::Tun];

struct Endpoints<'a> {
    network: &'a Network,
    runtime: &'a Runtime,
    client: Endpoint,
    kernel_listener: TcpListener,
    library_listener: Option<Listener>,
}

impl Endpoints<'_> {
    fn open_pair(&mut self, client_kind: Kind) -> [Socket; 2] {
        wait_for_value("a connection", || self.try_open_pair(client_kind))
    }

    /// A connection for each kind of client and each direction, with the writer first.
    fn open_directed_pairs(&mut self) -> Vec<(String, [Socket; 2])> {
        let mut pairs = Vec::new();
        for kind in CLIENT_KINDS {
            pairs.push((format!("from a {kind:?} client"), self.open_pair(kind)));
            let [client, server] = self.open_pair(kind);
            pairs.push((format!("to a {kind:?} client"), [server, client]));
        }
        pairs
    }

    /// Returns `None` if the connection is refused, as it is until the gateways know the backend.
    fn try_open_pair(&mut self, client_kind: Kind) -> Option<[Socket; 2]> {
        let (runtime, _guard) = (self.runtime, self.network.client.enter());
        let open = async {
            let address: SocketAddr = match client_kind {
                Kind::Plain => ([10, 9, 2, 2], SERVER_PORT).into(),
                Kind::Proxy => PROXY_ADDRESS.parse().unwrap(),
                Kind::Library | Kind::Tun => SERVICE_IPV4.parse().unwrap(),
            };
            if client_kind == Kind::Library {
                let client = self.client.connect(address).await.ok()?;
                return Some([Socket::Library(client), self.accept(client_kind).await]);
            }
            let client = TcpStream::connect(address).await.ok()?;
            let server = tokio::select! {
                server = self.accept(client_kind) => server,
                _ = client.readable() => return None,
            };
            Some([Socket::from_kernel(client), server])
        };
        runtime
            .block_on(async { timeout(TIMEOUT, open).await })
            .unwrap()
    }

    async fn accept(&mut self, client_kind: Kind) -> Socket {
        match self
            .library_listener
            .as_mut()
            .filter(|_| client_kind != Kind::Plain)
        {
            Some(listener) => Socket::Library(listener.accept().await.unwrap()),
            None => Socket::from_kernel(self.kernel_listener.accept().await.unwrap().0),
        }
    }
}

pub fn start_proxy(network: &Network, namespace: &Namespace, arguments: &str) -> Process {
    let gateway = network.cluster.get_data_addresses()[0];
    let process = namespace.start(&format!("{PROGRAM} {arguments} --gateway {gateway}"));
    process.wait_for_line("the endpoint is ready");
    process
}

/// Runs `test` with a backend and every kind of client, on hosts with those `sysctls` that exist.
fn run_with_endpoints(backend_kind: Kind, sysctls: &[(&str, &str)], test: fn(Endpoints<'_>)) {
    let Some(network) = &Network::start(&[]) else {
        return;
    };
    for (key, value) in sysctls {
        if std::path::Path::new("/proc/sys").join(key).exists() {
            network.client.set_sysctl(key, value);
            network.backend.set_sysctl(key, value);
        }
    }
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = &runtime.worker_threads(2).enable_all().build().unwrap();
    let builder = Endpoint::builder().gateway(network.cluster.get_data_addresses()[0].into());

    let _client_agent = network.start_client_agent("");
    let arguments = format!("connect --listen {PROXY_ADDRESS} --to {SERVICE_IPV4}");
    let _connect = start_proxy(network, &network.client, &arguments);
    let _backend_agent = (backend_kind == Kind::Tun).then(|| network.start_backend_agent(""));
    let _serve = (backend_kind == Kind::Proxy).then(|| {
        let credential = network.get_credential_option("backend");
        let arguments = format!("serve {credential} --service web --to 127.0.0.1:{SERVER_PORT}");
        start_proxy(network, &network.backend, &arguments)
    });
    let bind = || runtime.block_on(TcpListener::bind(("0.0.0.0", SERVER_PORT)));
    test(Endpoints {
        network,
        runtime,
        client: (network
            .client
            .call(|| runtime.block_on(builder.clone().start())))
        .unwrap(),
        kernel_listener: network.backend.call(bind).unwrap(),
        library_listener: (backend_kind == Kind::Library).then(|| {
            let start = builder
                .credential(network.get_path("backend.credential"))
                .start();
            let backend = network.backend.call(|| runtime.block_on(start)).unwrap();
            backend.listen_service("web", 1).unwrap()
        }),
    });
}

/// `PUMICE_DIFFERENTIAL_SEED_COUNT` lengthens the test.
fn compare_scripts(mut endpoints: Endpoints<'_>) {
    let seed_count =
        std::env::var("PUMICE_DIFFERENTIAL_SEED_COUNT").map_or(64, |count| count.parse().unwrap());
    let runtime = endpoints.runtime;
    let runs = CLIENT_KINDS.map(|kind| {
        let start_script = |seed| {
            let sockets = endpoints.open_pair(kind);
            runtime.spawn(async move { timeout(TIMEOUT, run_script(seed, sockets)).await })
        };
        (kind, (0..seed_count).map(start_script).collect::<Vec<_>>())
    });
    let [(_, expected), others @ ..] = runs.map(|(kind, tasks)| {
        let results = tasks
            .into_iter()
            .map(|task| runtime.block_on(task).unwrap());
        (kind, results.collect::<Vec<_>>())
    });
    for ending in [Ok(0), Err(std::io::ErrorKind::ConnectionReset)] {
        let mut observations = expected.iter().flat_map(|result| result.as_ref().unwrap());
        assert!(observations.any(|observation| *observation == ("read the ending", ending)));
    }
    for (client_kind, actual) in others {
        for (seed, (actual, expected)) in actual.iter().zip(&expected).enumerate() {
            assert!(expected.is_ok(), "seed {seed} timed out on Linux's TCP");
            assert_eq!(actual, expected, "seed {seed}, {client_kind:?} client");
        }
    }
}

/// Each of the described `tasks` must have written everything, and read it and then the end of the stream.
fn assert_delivered(runtime: &Runtime, tasks: Vec<(String, JoinHandle<Vec<Observation>>)>) {
    let list_failure = |(description, task)| {
        let result = runtime.block_on(async { timeout(TIMEOUT, task).await });
        let is_delivered = matches!(&result, Ok(Ok(observations))
            if matches!(Vec::as_slice(observations), [(_, Ok(_)), (_, Ok(1))]));
        (!is_delivered).then(|| format!("{description}: {result:?}"))
    };
    let failures: Vec<_> = tasks.into_iter().filter_map(list_failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn check_late_readers(mut endpoints: Endpoints<'_>) {
    let mut tasks = Vec::new();
    for reader in Reader::ALL {
        for &length in reader.get_lengths() {
            for (direction, sockets) in endpoints.open_directed_pairs() {
                let task = (endpoints.runtime).spawn(run_download(reader, length, sockets));
                tasks.push((format!("{reader:?}, {length} bytes {direction}"), task));
            }
        }
    }
    assert_delivered(endpoints.runtime, tasks);
}

fn check_closes_during_an_outage(mut endpoints: Endpoints<'_>) {
    let pairs = endpoints.open_directed_pairs();
    let (router, runtime) = (&endpoints.network.router, endpoints.runtime);
    router.set_sysctl("net/ipv4/ip_forward", "0");
    let start_close = |(direction, sockets)| (direction, runtime.spawn(run_close(sockets)));
    let tasks = pairs.into_iter().map(start_close).collect();
    std::thread::sleep(PAUSE);
    router.enable_forwarding();
    assert_delivered(runtime, tasks);
}

#[test]
fn proxy_frees_a_connection_that_its_server_has_closed_and_its_client_keeps() {
    let Some(network) = &Network::start(&["ss"]) else {
        return;
    };
    (network.backend).set_sysctl("net/ipv4/tcp_fin_timeout", "1");
    let (_client_agent, listener) = (network.start_client_agent(""), network.listen());
    let credential = network.get_credential_option("backend");
    let arguments = format!("serve {credential} --service web --to 127.0.0.1:{SERVER_PORT}");
    let _serve = start_proxy(network, &network.backend, &arguments);
    let mut client = wait_for_value("a connection", || network.connect(SERVICE_IPV4).ok());
    drop(accept_stream(&listener));
    assert_eq!(retry_on_interrupt(|| client.read(&mut [0])).unwrap(), 0);
    // The proxy's first keepalive, after 30 s, finds that the server's socket is gone.
    wait_until("the proxy has closed its socket", || {
        std::thread::sleep(std::time::Duration::from_millis(500));
        network.backend.run("ss -Htn state close-wait").is_empty()
    });
}

#[test]
fn library_backend_matches_linux() {
    run_with_endpoints(Kind::Library, &[], compare_scripts);
}

#[test]
fn proxy_backend_matches_linux() {
    run_with_endpoints(Kind::Proxy, &[], compare_scripts);
}

#[test]
fn tun_backend_matches_linux() {
    run_with_endpoints(Kind::Tun, &[], compare_scripts);
}

#[test]
fn library_backend_delivers_to_late_readers() {
    run_with_endpoints(Kind::Library, &SHORT_KERNEL_TIMEOUTS, check_late_readers);
}

#[test]
fn proxy_backend_delivers_to_late_readers() {
    run_with_endpoints(Kind::Proxy, &SHORT_KERNEL_TIMEOUTS, check_late_readers);
}

#[test]
fn tun_backend_delivers_to_late_readers() {
    run_with_endpoints(Kind::Tun, &SHORT_KERNEL_TIMEOUTS, check_late_readers);
}

#[test]
fn close_during_an_outage_delivers_everything() {
    std::thread::scope(|scope| {
        for kind in [Kind::Library, Kind::Proxy, Kind::Tun] {
            scope.spawn(move || run_with_endpoints(kind, &[], check_closes_during_an_outage));
        }
    });
}

#[test]
fn serve_does_not_take_a_connection_to_itself_for_its_server() {
    let Some(network) = &Network::start(&[]) else {
        return;
    };
    let _client_agent = network.start_client_agent("");
    let credential = network.get_credential_option("backend");
    let arguments = format!("serve {credential} --service web --to 127.0.0.1:{SERVER_PORT}");
    let serve = start_proxy(network, &network.backend, &arguments);
    let port_range = format!("{SERVER_PORT} {SERVER_PORT}");
    (network.backend).set_sysctl("net/ipv4/ip_local_port_range", &port_range);
    wait_until("the backend has rejected a connection", || {
        let result = network.connect(SERVICE_IPV4);
        assert!(result.is_err(), "no server listens");
        serve.read_output().contains("Connection refused")
    });
}
