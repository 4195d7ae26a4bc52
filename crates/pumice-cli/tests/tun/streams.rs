//! Verified traffic on kernel sockets.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use pumice_testbed::{TIMEOUT, retry_on_interrupt, wait_until};

const CHUNK_LENGTH: usize = 1 << 16;

/// The first `length` bytes of an endless sequence without repetition.
pub fn build_payload(length: usize) -> Vec<u8> {
    let mut payload = vec![0; length];
    blake3::Hasher::new().finalize_xof().fill(&mut payload);
    payload
}

/// Sends a message from `first` to `second`, and an answer back.
pub fn exchange_messages(first: &TcpStream, second: &TcpStream) {
    for (mut sender, mut receiver) in [(first, second), (second, first)] {
        let (message, mut received) = (build_payload(3000), [0; 3000]);
        sender.write_all(&message).unwrap();
        receiver.read_exact(&mut received).unwrap();
        assert_eq!(received[..], message);
    }
}

/// Makes `listener` complete no connection before its first data, for longer than any test waits.
pub fn defer_accept(listener: &TcpListener) {
    set_socket_option(listener, (libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT), 600);
}

pub fn set_socket_option(socket: &impl AsRawFd, (level, option): (i32, i32), value: libc::c_int) {
    #[allow(unsafe_code, reason = "no library wraps these options")]
    // SAFETY: the kernel reads the four bytes of `value`.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            level,
            option,
            (&raw const value).cast(),
            4,
        )
    };
    assert_eq!(result, 0);
}

pub fn assert_reset(mut stream: &TcpStream) {
    let error = retry_on_interrupt(|| stream.read(&mut [0])).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionReset, "{error}");
}

/// A stream in each direction of a connection, of which every byte is compared.
pub struct Transfer {
    is_finishing: Arc<AtomicBool>,
    /// For each direction: the bytes received, the sender and the receiver.
    directions: [(Arc<AtomicU64>, JoinHandle<u64>, JoinHandle<()>); 2],
}

impl Transfer {
    pub fn start((client, server): (TcpStream, TcpStream)) -> Self {
        let is_finishing = Arc::new(AtomicBool::new(false));
        let directions = [(&client, &server), (&server, &client)].map(|(sender, receiver)| {
            let (sender, receiver) = (sender.try_clone().unwrap(), receiver.try_clone().unwrap());
            let (is_finishing, byte_count) = (is_finishing.clone(), Arc::<AtomicU64>::default());
            (
                byte_count.clone(),
                thread::spawn(move || send_chunks(sender, &is_finishing)),
                thread::spawn(move || verify_chunks(receiver, &byte_count)),
            )
        });
        Self {
            is_finishing,
            directions,
        }
    }

    /// Waits until each direction has delivered 1 MiB more.
    pub fn wait_for_progress(&self) {
        for (byte_count, _, receiver) in &self.directions {
            let target = byte_count.load(Ordering::Relaxed) + (1 << 20);
            wait_until("the transfer progresses", || {
                assert!(!receiver.is_finished(), "the receiver has ended");
                byte_count.load(Ordering::Relaxed) >= target
            });
        }
    }

    pub fn finish(self) {
        self.wait_for_progress();
        self.is_finishing.store(true, Ordering::Relaxed);
        for (byte_count, sender, receiver) in self.directions {
            let sent_count = sender.join().unwrap();
            receiver.join().unwrap();
            assert_eq!(byte_count.load(Ordering::Relaxed), sent_count);
        }
    }
}

/// The pause after each chunk leaves the cores to other tests.
fn send_chunks(mut stream: TcpStream, is_finishing: &AtomicBool) -> u64 {
    let (mut source, mut chunk) = (blake3::Hasher::new().finalize_xof(), [0; CHUNK_LENGTH]);
    let deadline = Instant::now() + TIMEOUT;
    while !is_finishing.load(Ordering::Relaxed) && Instant::now() < deadline {
        source.fill(&mut chunk);
        stream.write_all(&chunk).unwrap();
        thread::sleep(Duration::from_millis(2));
    }
    stream.shutdown(Shutdown::Write).unwrap();
    source.position()
}

fn verify_chunks(mut stream: TcpStream, byte_count: &AtomicU64) {
    let mut source = blake3::Hasher::new().finalize_xof();
    let (mut received, mut expected) = ([0; CHUNK_LENGTH], [0; CHUNK_LENGTH]);
    while let length @ 1.. = retry_on_interrupt(|| stream.read(&mut received)).unwrap() {
        source.fill(&mut expected[..length]);
        assert!(
            received[..length] == expected[..length],
            "before {}",
            source.position()
        );
        byte_count.store(source.position(), Ordering::Relaxed);
    }
}
