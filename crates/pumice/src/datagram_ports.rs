//! The receive queues of an endpoint's datagram sockets, which stand in for a host's kernel.

use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::task::Waker;

use pumice_agent::{Agent, DatagramNotice};
use pumice_wire::{DatagramPacket, InnerAddress, Instant, PacketKind, Unreachable};

/// A socket drops what exceeds it.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// The memory of a queued datagram beside its payload.
const DATAGRAM_OVERHEAD: usize = 96;

/// What waits for one socket.
#[derive(Default)]
pub(crate) struct ReceiveQueue {
    datagrams: VecDeque<(SocketAddr, Box<[u8]>)>,
    queued_bytes: usize,
    pub dropped_count: u64,
    /// The peer that the latest ICMP error is about, and its meaning.
    pub error: Option<(SocketAddr, ErrorKind)>,
    pub wakers: Vec<Waker>,
}

impl ReceiveQueue {
    fn push_datagram(&mut self, source: SocketAddr, payload: &[u8]) {
        let size = payload.len() + DATAGRAM_OVERHEAD;
        if self.queued_bytes + size > MAX_QUEUED_BYTES {
            self.dropped_count += 1;
        } else {
            self.queued_bytes += size;
            self.datagrams.push_back((source, payload.into()));
        }
    }

    pub fn pop_datagram(&mut self) -> Option<(SocketAddr, Box<[u8]>)> {
        let (source, payload) = self.datagrams.pop_front()?;
        self.queued_bytes -= payload.len() + DATAGRAM_OVERHEAD;
        Some((source, payload))
    }
}

/// The open sockets, by inner port.
#[derive(Default)]
pub(crate) struct DatagramPorts(pub BTreeMap<u16, ReceiveQueue>);

impl DatagramPorts {
    /// Queues the datagrams of `agent`, and appends the tasks that they concern to `wakers`. Nothing is saved, since
    /// the sockets end with the process.
    pub fn dispatch_notices(&mut self, now: Instant, agent: &mut Agent, wakers: &mut Vec<Waker>) {
        while let Some(notice) = agent.poll_datagram_notice() {
            let DatagramNotice::Deliver(bytes) = notice else {
                continue;
            };
            let Ok(packet) = DatagramPacket::parse(&bytes) else {
                continue;
            };
            let tuple = packet.flow.tuple;
            match (self.0.get_mut(&tuple.destination.port), packet.kind) {
                (Some(queue), PacketKind::Udp) => {
                    queue.push_datagram(tuple.source.into(), packet.get_payload());
                    wakers.append(&mut queue.wakers);
                }
                (Some(queue), PacketKind::Error) => {
                    queue.error = Some((tuple.source.into(), classify_error(&packet)));
                }
                (None, PacketKind::Udp) => {
                    // It fails only once the endpoint has left.
                    let _ = agent.send_ip_packet(now, &packet.build_unreachable(Unreachable::Port));
                }
                _ => {}
            }
        }
        if agent.has_idle_mappings() {
            agent.end_idle_mappings(now, |socket| self.0.contains_key(&socket.port));
        }
    }

    /// Takes no further flows, and wakes the tasks that wait for a datagram.
    pub fn stop_sockets(&mut self, now: Instant, agent: &mut Agent) {
        for (&port, queue) in &mut self.0 {
            agent.stop_listening_for_datagrams(now, get_listener_address(port));
            queue.wakers.drain(..).for_each(Waker::wake);
        }
    }
}

/// The address under which the agent knows the service on `port`.
pub(crate) fn get_listener_address(port: u16) -> InnerAddress {
    SocketAddr::from(([0; 4], port)).into()
}

fn classify_error(error: &DatagramPacket<'_>) -> ErrorKind {
    match (error.ip.is_ipv4(), error.ip.get_payload()) {
        (true, [3, 3, ..]) | (false, [1, 4, ..]) => ErrorKind::ConnectionRefused,
        (true, [3, 13, ..]) | (false, [1, 1, ..]) => ErrorKind::PermissionDenied,
        _ => ErrorKind::HostUnreachable,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_queue_drops_datagrams_until_one_is_read() {
        let (mut queue, source) = (ReceiveQueue::default(), ([192, 0, 2, 1], 1).into());
        let capacity = MAX_QUEUED_BYTES / DATAGRAM_OVERHEAD;
        (0..capacity + 5).for_each(|_| queue.push_datagram(source, b""));
        assert_eq!((queue.datagrams.len(), queue.dropped_count), (capacity, 5));
        queue.pop_datagram();
        queue.push_datagram(source, b"");
        assert_eq!((queue.datagrams.len(), queue.dropped_count), (capacity, 5));
    }
}
