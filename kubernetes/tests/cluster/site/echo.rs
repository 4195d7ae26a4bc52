//! The servers and the clients whose flows the tests keep.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use pumice_testbed::{Namespace, TIMEOUT, set_timeouts, wait_for_value, wait_until};
use tokio::io::AsyncWriteExt;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

pub const SERVER_PORT: u16 = 8080;
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(100);

/// What a server says first on a connection, and in answer to each datagram.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Greeting {
    pub server_name: String,
    pub client_ip: IpAddr,
    pub client_port: u16,
}

/// A TCP and UDP server on [`SERVER_PORT`] of all addresses. It echoes a connection after the greeting.
pub struct EchoServer {
    _tasks: JoinSet<io::Result<()>>,
    /// Each connection has a reference.
    connection_counter: Arc<()>,
}

impl EchoServer {
    pub fn start(namespace: &Namespace, name: &str) -> Self {
        static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            builder.worker_threads(1).enable_all().build().unwrap()
        });
        let address = ("::", SERVER_PORT);
        let (listener, socket) = namespace.call(|| {
            (
                TcpListener::bind(address).unwrap(),
                UdpSocket::bind(address).unwrap(),
            )
        });
        listener.set_nonblocking(true).unwrap();
        socket.set_nonblocking(true).unwrap();
        let server_name = name.to_owned();
        let format_greeting = move |client: SocketAddr| {
            let greeting = Greeting {
                server_name: server_name.clone(),
                client_ip: client.ip().to_canonical(),
                client_port: client.port(),
            };
            serde_json::to_string(&greeting).unwrap() + "\n"
        };
        let (mut tasks, connection_counter) = (JoinSet::new(), Arc::new(()));
        let (counter, format_answer) =
            (Arc::downgrade(&connection_counter), format_greeting.clone());
        let serve_tcp = async move {
            let listener = tokio::net::TcpListener::from_std(listener)?;
            loop {
                let (mut stream, client) = listener.accept().await?;
                let (greeting, reference) = (format_greeting(client), counter.upgrade());
                tokio::spawn(async move {
                    let _reference = reference;
                    stream.write_all(greeting.as_bytes()).await?;
                    let (mut reader, mut writer) = stream.split();
                    tokio::io::copy(&mut reader, &mut writer).await
                });
            }
        };
        let serve_udp = async move {
            let socket = tokio::net::UdpSocket::from_std(socket)?;
            loop {
                let (_, client) = socket.recv_from(&mut [0; 16]).await?;
                socket
                    .send_to(format_answer(client).as_bytes(), client)
                    .await?;
            }
        };
        tasks.spawn_on(serve_tcp, RUNTIME.handle());
        tasks.spawn_on(serve_udp, RUNTIME.handle());
        Self {
            _tasks: tasks,
            connection_counter,
        }
    }

    pub fn is_idle(&self) -> bool {
        Arc::strong_count(&self.connection_counter) == 1
    }
}

pub struct Connection {
    pub greeting: Greeting,
    stream: TcpStream,
    exchange_count: u64,
}

impl Connection {
    /// Makes one attempt, whose handshake may take `timeout`.
    pub fn try_open(
        namespace: &Namespace,
        address: SocketAddr,
        timeout: Duration,
    ) -> io::Result<Self> {
        let stream =
            set_timeouts(namespace.call(|| TcpStream::connect_timeout(&address, timeout))?);
        let mut line = String::new();
        BufReader::new(&stream).read_line(&mut line)?;
        Ok(Self {
            greeting: serde_json::from_str(&line)?,
            stream,
            exchange_count: 0,
        })
    }

    /// Repeats short attempts until one has a greeting that `is_expected`.
    #[track_caller]
    pub fn wait_for(
        namespace: &Namespace,
        address: SocketAddr,
        is_expected: impl Fn(&Greeting) -> bool,
    ) -> Self {
        wait_for_value(&format!("{address} has the expected greeting"), || {
            let connection = Self::try_open(namespace, address, ATTEMPT_TIMEOUT).ok()?;
            is_expected(&connection.greeting).then_some(connection)
        })
    }

    /// Sends several segments that no other exchange has, and asserts that they return.
    pub fn exchange_bytes(&mut self) -> io::Result<()> {
        self.exchange_count += 1;
        let request = Vec::from_iter(
            (0..500).flat_map(|index| (self.exchange_count * 500 + index).to_be_bytes()),
        );
        let mut response = vec![0; request.len()];
        self.stream.write_all(&request)?;
        self.stream.read_exact(&mut response)?;
        assert!(response == request, "the echo differs");
        Ok(())
    }
}

#[track_caller]
pub fn wait_for_refusal(namespace: &Namespace, address: SocketAddr) {
    wait_until(&format!("{address} refuses connections"), || {
        Connection::try_open(namespace, address, TIMEOUT)
            .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    });
}

/// One UDP flow.
pub struct DatagramClient(UdpSocket);

impl DatagramClient {
    pub fn new(namespace: &Namespace, address: SocketAddr) -> Self {
        let socket = namespace.call(|| UdpSocket::bind("[::]:0")).unwrap();
        socket.connect(address).unwrap();
        socket.set_read_timeout(Some(ATTEMPT_TIMEOUT)).unwrap();
        Self(socket)
    }

    /// Repeats a request until an answer arrives.
    #[track_caller]
    pub fn fetch_greeting(&self) -> Greeting {
        let mut buffer = [0; 256];
        // A late answer to an earlier request proves nothing.
        self.0.set_nonblocking(true).unwrap();
        while self.0.recv(&mut buffer).is_ok() {}
        self.0.set_nonblocking(false).unwrap();
        wait_for_value("a datagram is answered", || {
            let length = self
                .0
                .send(b"?")
                .and_then(|_| self.0.recv(&mut buffer))
                .ok()?;
            Some(serde_json::from_slice(&buffer[..length]).unwrap())
        })
    }
}

/// A connection that a thread keeps busy.
pub struct BusyConnection {
    exchange_count: Arc<AtomicU64>,
    longest_micros: Arc<AtomicU64>,
    is_stopping: Arc<AtomicBool>,
    thread: JoinHandle<()>,
}

impl BusyConnection {
    pub fn start(mut connection: Connection) -> Self {
        let (exchange_count, is_stopping) =
            (Arc::<AtomicU64>::default(), Arc::<AtomicBool>::default());
        let (thread_count, thread_flag) = (exchange_count.clone(), is_stopping.clone());
        let longest_micros = Arc::<AtomicU64>::default();
        let thread_micros = longest_micros.clone();
        let thread = std::thread::spawn(move || {
            while !thread_flag.load(Ordering::Relaxed) {
                let start_time = Instant::now();
                if let Err(error) = connection.exchange_bytes() {
                    panic!(
                        "{:?} with {:?} broke: {error}",
                        connection.stream, connection.greeting
                    );
                }
                thread_micros.fetch_max(start_time.elapsed().as_micros() as u64, Ordering::Relaxed);
                thread_count.fetch_add(1, Ordering::Relaxed);
                std::thread::sleep(Duration::from_millis(50));
            }
        });
        Self {
            exchange_count,
            longest_micros,
            is_stopping,
            thread,
        }
    }

    /// Waits until each of `connections` has completed an exchange that starts after this call. Returns
    /// the time of the longest exchange since the last call.
    #[track_caller]
    pub fn wait_for_progress(connections: &[Self]) -> Duration {
        let read_count = |own: &Self| own.exchange_count.load(Ordering::Relaxed);
        for (connection, count) in connections
            .iter()
            .zip(Vec::from_iter(connections.iter().map(read_count)))
        {
            wait_until("the connection makes progress", || {
                assert!(!connection.thread.is_finished(), "a connection broke");
                read_count(connection) >= count + 2
            });
        }
        let take_longest = |own: &Self| own.longest_micros.swap(0, Ordering::Relaxed);
        Duration::from_micros(connections.iter().map(take_longest).max().unwrap())
    }

    /// Closes the connection.
    pub fn stop(self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.thread.join().unwrap();
    }
}
