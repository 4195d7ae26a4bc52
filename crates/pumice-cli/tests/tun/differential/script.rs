//! Seeded scripts of socket calls on both ends of a connection.
//!
//! A script waits for each effect that a later call depends on, so its observations do not depend
//! on timing.

use std::io::{self, ErrorKind};
use std::time::Duration;

use pumice::Stream;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

/// Longer than the time for which a reset waits behind stalled data.
const LONG_PAUSE: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub trait Transport: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Transport for T {}

pub enum Socket {
    Kernel(TcpStream),
    Library(Stream),
}

impl Socket {
    pub fn from_kernel(socket: TcpStream) -> Self {
        socket.set_nodelay(true).unwrap();
        SockRef::from(&socket).set_out_of_band_inline(true).unwrap();
        Self::Kernel(socket)
    }

    pub fn get_transport(&mut self) -> &mut dyn Transport {
        match self {
            Self::Kernel(socket) => socket,
            Self::Library(stream) => stream,
        }
    }

    /// Tokio's own read would wait after the short read that an urgent byte causes.
    async fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let result = match self {
                Self::Kernel(socket) => socket
                    .readable()
                    .await
                    .and_then(|()| socket.try_read(buffer)),
                Self::Library(stream) => stream
                    .readable()
                    .await
                    .and_then(|()| stream.try_read(buffer)),
            };
            if !matches!(&result, Err(error) if error.kind() == ErrorKind::WouldBlock) {
                return result;
            }
        }
    }

    async fn peek_byte(&mut self) -> io::Result<usize> {
        match self {
            Self::Kernel(socket) => socket.peek(&mut [0]).await,
            Self::Library(stream) => stream.peek(&mut [0]).await,
        }
    }

    pub async fn wait_until_acknowledged(&self) {
        let get_length = || match self {
            Self::Kernel(socket) => pumice_io::get_send_queue_length(socket).unwrap(),
            Self::Library(stream) => stream.get_unacknowledged_length(),
        };
        while get_length() > 0 {
            sleep(POLL_INTERVAL).await;
        }
    }

    fn reset(self) {
        match self {
            Self::Kernel(socket) => SockRef::from(&socket)
                .set_linger(Some(Duration::ZERO))
                .unwrap(),
            Self::Library(stream) => stream.reset(),
        }
    }
}

/// One application, which writes a fixed pattern and verifies what it reads.
pub struct Application {
    pub socket: Socket,
    pub written_length: usize,
    pub read_length: usize,
    is_shut_down: bool,
}

fn get_pattern(offset: usize, length: usize) -> &'static [u8] {
    const PERIOD: usize = 251;
    static PATTERN: std::sync::LazyLock<Vec<u8>> = std::sync::LazyLock::new(|| {
        (0..PERIOD + (1 << 16))
            .map(|index| (index % PERIOD) as u8)
            .collect()
    });
    &PATTERN[offset % PERIOD..][..length]
}

impl Application {
    pub fn new(socket: Socket) -> Self {
        Self {
            socket,
            written_length: 0,
            read_length: 0,
            is_shut_down: false,
        }
    }

    pub async fn write(&mut self, length: usize) -> io::Result<usize> {
        let bytes = get_pattern(self.written_length, length);
        self.socket.get_transport().write_all(bytes).await?;
        self.written_length += length;
        Ok(length)
    }

    async fn write_urgent_byte(&mut self) -> io::Result<usize> {
        let Socket::Kernel(socket) = &self.socket else {
            return self.write(1).await;
        };
        let byte = get_pattern(self.written_length, 1);
        self.written_length += SockRef::from(socket).send_out_of_band(byte)?;
        Ok(1)
    }

    /// Writes until every buffer on the way is full.
    async fn fill_window(&mut self) -> io::Result<usize> {
        loop {
            let write = self
                .socket
                .get_transport()
                .write(get_pattern(self.written_length, 1 << 16));
            match timeout(Duration::from_millis(300), write).await {
                Ok(length) => self.written_length += length?,
                Err(_) => return Ok(0),
            }
        }
    }

    /// Reads until `read_length` is `limit` or the stream ends, and returns the missing length.
    pub async fn read_up_to(&mut self, limit: usize) -> io::Result<usize> {
        let mut buffer = vec![0; 1 << 16];
        while self.read_length < limit {
            buffer.truncate(limit - self.read_length);
            let length @ 1.. = self.socket.read(&mut buffer).await? else {
                break;
            };
            assert!(
                buffer[..length] == *get_pattern(self.read_length, length),
                "wrong bytes"
            );
            self.read_length += length;
        }
        Ok(limit - self.read_length)
    }
}

pub type Observation = (&'static str, Result<usize, ErrorKind>);

pub async fn run_script(seed: u64, sockets: [Socket; 2]) -> Vec<Observation> {
    let random = &mut StdRng::seed_from_u64(seed);
    let [mut local, mut peer] = sockets.map(Application::new);
    let mut observations = Vec::new();
    let mut record = |name, result: io::Result<usize>| {
        observations.push((name, result.map_err(|error| error.kind())));
    };
    for _ in 0..random.random_range(1..12) {
        match random.random_range(0..60) {
            0 => {
                record("fill the window", local.fill_window().await);
                record("drain", peer.read_up_to(local.written_length).await);
            }
            1..7 if !local.is_shut_down => {
                local.is_shut_down = true;
                record(
                    "shutdown",
                    local.socket.get_transport().shutdown().await.map(|()| 0),
                );
            }
            7..12 => record("urgent write", local.write_urgent_byte().await),
            12..18 => sleep(Duration::from_millis(random.random_range(0..100))).await,
            18..32 => {
                let unread_length = peer.written_length - local.read_length;
                let limit = local.read_length + unread_length / random.random_range(1..=2);
                record("read", local.read_up_to(limit).await);
            }
            _ => record("write", local.write(1 << random.random_range(0..13)).await),
        }
        if random.random() {
            std::mem::swap(&mut local, &mut peer);
        }
    }

    if local.read_length < peer.written_length {
        record("peek", local.socket.peek_byte().await);
    }
    // Both kinds of socket may discard unsent data at a reset. Only the kernel may at a drop.
    let is_reset = random.random_bool(0.3);
    if is_reset || matches!(local.socket, Socket::Kernel(_)) {
        local.socket.wait_until_acknowledged().await;
    }
    match is_reset {
        true => local.socket.reset(),
        false => drop(local.socket),
    }
    if random.random_bool(0.3) {
        sleep(LONG_PAUSE).await;
    }
    record("read the rest", peer.read_up_to(local.written_length).await);
    record("read the ending", peer.socket.read(&mut [0]).await);
    while peer.write(1).await.is_ok() {
        sleep(POLL_INTERVAL).await;
    }
    record("write after the ending", peer.write(1).await);
    observations
}
