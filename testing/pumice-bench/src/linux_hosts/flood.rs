//! A flood of segments with forged sources, from one of the benchmark's own clients to its service.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use pumice_testbed::Namespace;
use pumice_wire::{PacketBuilder, SegmentHeader, SequenceNumber, TcpFlags, Tuple};
use rustix::net::{AddressFamily, SendFlags, SocketType, ipproto};

use super::balancer::SERVICE_ADDRESS;
use crate::pin_thread;

const BURST_LENGTH: u32 = 32;
/// The router discards the answers to this prefix.
const SOURCE_PREFIX: (Ipv4Addr, u32) = (Ipv4Addr::new(100, 64, 0, 0), 10);

/// The segments of a flood.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum FloodKind {
    Syn,
    Ack,
}

pub struct Flood {
    is_stopped: Arc<AtomicBool>,
    /// Each returns its packets a second.
    threads: Vec<JoinHandle<f64>>,
}

impl Flood {
    /// Starts one thread in `client` on each of `cores`. Together they send `rate` packets a second,
    /// and they end by themselves after `max_duration`.
    pub fn start(
        [router, client]: [&Namespace; 2],
        kind: FloodKind,
        cores: &[usize],
        (rate, max_duration): (u32, Duration),
    ) -> Self {
        assert!(!cores.is_empty(), "a flood needs a core of its own");
        let (prefix_ip, prefix_length) = SOURCE_PREFIX;
        router.run(&format!(
            "ip route replace blackhole {prefix_ip}/{prefix_length}"
        ));
        let is_stopped = Arc::<AtomicBool>::default();
        let rate = rate / cores.len() as u32;
        let start_thread = |&core: &usize| {
            let open_socket =
                || rustix::net::socket(AddressFamily::INET, SocketType::RAW, Some(ipproto::RAW));
            let socket = client.call(open_socket).unwrap();
            let is_stopped = is_stopped.clone();
            std::thread::spawn(move || {
                pin_thread(0, &[core]);
                let (start, mut count) = (Instant::now(), 0);
                while !is_stopped.load(Relaxed) && start.elapsed() < max_duration {
                    for _ in 0..BURST_LENGTH {
                        let packet = build_packet(kind);
                        let result = rustix::net::sendto(
                            &socket,
                            &packet,
                            SendFlags::empty(),
                            &SERVICE_ADDRESS,
                        );
                        count += u64::from(result.is_ok());
                    }
                    std::thread::sleep(
                        (Duration::from_secs(count) / rate).saturating_sub(start.elapsed()),
                    );
                }
                count as f64 / start.elapsed().as_secs_f64()
            })
        };
        let threads = cores.iter().map(start_thread).collect();
        Self {
            is_stopped,
            threads,
        }
    }

    /// Returns the packets a second that were sent.
    pub fn stop(self) -> f64 {
        self.is_stopped.store(true, Relaxed);
        (self.threads.into_iter())
            .map(|thread| thread.join().unwrap())
            .sum()
    }
}

fn build_packet(kind: FloodKind) -> Vec<u8> {
    let (prefix_ip, prefix_length) = SOURCE_PREFIX;
    let ip = Ipv4Addr::from_bits(prefix_ip.to_bits() | rand::random::<u32>() >> prefix_length);
    let tuple = Tuple {
        source: SocketAddr::from((ip, rand::random_range(1024..=u16::MAX))).into(),
        destination: SERVICE_ADDRESS.into(),
    };
    let header = SegmentHeader {
        sequence: SequenceNumber(rand::random()),
        acknowledgment: SequenceNumber(rand::random()),
        flags: match kind {
            FloodKind::Syn => TcpFlags::SYN,
            FloodKind::Ack => TcpFlags::ACK,
        },
        ..SegmentHeader::default()
    };
    PacketBuilder::for_plain_header(tuple, &header).to_vec()
}
