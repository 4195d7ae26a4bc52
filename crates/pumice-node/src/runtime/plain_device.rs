//! The TUN device through which a gateway exchanges packets with plain TCP peers.
//!
//! The device and its routes outlive the process. While the gateway is down they swallow the peers'
//! packets, which the kernel would otherwise answer with ICMP errors.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use pumice_gateway::Worker;
use pumice_io::tun::{TunQueue, find_missing_permission};
use pumice_io::{SendDeadline, read_clock};
use pumice_wire::Instant;

use crate::config::NodeConfig;

/// The packets of one turn. A storm's backlog belongs in the worker's queue, where hits bypass it.
const READ_BUDGET: usize = 8192;
/// More packets than a queue of the device holds.
const MAX_QUEUE_LENGTH: usize = 1 << 16;
/// A worker takes a turn at least this often, so that it can tell a pause from idleness.
const MAX_TURN_INTERVAL: Duration = Duration::from_millis(500);
/// Packets that have waited this long are discarded: without timestamps, a flow at 10 Gbit/s
/// reuses a sequence number after 3.4 s.
pub(super) const MAX_PAUSE: Duration = Duration::from_secs(2);

/// Creates the device of `config`, if it has one, and returns a queue for each worker.
pub(super) fn open_plain_queues(config: &NodeConfig) -> io::Result<Vec<PlainQueue>> {
    let devices = config
        .plain
        .iter()
        .flat_map(|plain| std::iter::repeat_n(&plain.device, config.workers));
    let queues: io::Result<_> = devices.map(|device| PlainQueue::open(device)).collect();
    queues.map_err(|error| {
        io::Error::other(format!(
            "cannot open the TUN device, which needs {}: {error}",
            find_missing_permission()
        ))
    })
}

/// The host's kernel sends router solicitations and MLD reports on every device. They come from no
/// peer, so they do not count as drops.
fn is_ipv6_multicast(packet: &[u8]) -> bool {
    const DESTINATION_OFFSET: usize = 24;
    packet.get(DESTINATION_OFFSET) == Some(&0xff) && packet[0] >> 4 == 6
}

/// Passes a plain peer's `packet` to `worker`, unless this turn has been paused.
pub(super) fn handle_plain_packet(worker: &mut Worker, packet: &[u8]) {
    // In this order, a packet from before a pause never gets a time after it.
    let now = read_clock();
    if !SendDeadline::is_expired() {
        worker.handle_plain_packet(now, packet);
    }
}

/// One worker's queue of the device.
pub(super) struct PlainQueue {
    queue: TunQueue,
    buffer: Box<[u8]>,
}

impl PlainQueue {
    fn open(device: &str) -> io::Result<Self> {
        Ok(Self {
            queue: TunQueue::open_without_offloads(device)?,
            buffer: vec![0; u16::MAX.into()].into(),
        })
    }

    pub fn get_deadline(&self) -> Instant {
        read_clock() + MAX_TURN_INTERVAL
    }

    /// Returns whether more packets may be queued.
    pub fn receive_packets(&mut self, worker: &mut Worker) -> io::Result<bool> {
        for _ in 0..READ_BUDGET {
            let Some(length) = self.queue.read_bytes(&mut self.buffer)? else {
                return Ok(false);
            };
            if !is_ipv6_multicast(&self.buffer[..length]) {
                handle_plain_packet(worker, &self.buffer[..length]);
            }
        }
        Ok(true)
    }

    /// Reads at least the packets that are queued now.
    pub fn discard_packets(&mut self) -> io::Result<()> {
        for _ in 0..MAX_QUEUE_LENGTH {
            if self.queue.read_bytes(&mut self.buffer)?.is_none() {
                break;
            }
        }
        Ok(())
    }
}

impl AsFd for PlainQueue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.queue.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use super::*;

    #[test]
    fn only_ipv6_multicast_is_filtered() {
        for (version, destination, expected) in [
            (6, "ff02::2", true),
            (6, "ff02::16", true),
            (6, "2001:db8::ff", false),
            // In IPv4, the TCP sequence number is at this offset.
            (4, "ff02::2", false),
        ] {
            let mut packet = [0; 40];
            packet[0] = version << 4;
            packet[24..].copy_from_slice(&destination.parse::<Ipv6Addr>().unwrap().octets());
            assert_eq!(is_ipv6_multicast(&packet), expected, "{packet:?}");
        }
        assert!(!is_ipv6_multicast(&[]));
    }
}
