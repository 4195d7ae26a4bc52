//! A real UDP socket that packs packets by next hop.
//!
//! A trunk datagram is its sequence number on that hop, the sender's clock in microseconds when its
//! first packet was queued, and the packets.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use pumice_check::TrunkUsage;
use pumice_io::{ReceiveBatch, SendBatch, SocketOptions, Transmit, UdpSocket, read_clock};
use pumice_wire::Instant;

use super::{NodeAddress, Topology, TrunkOptions, TrunkPacket};

const HEADER_LENGTH: usize = 16;
/// An adapter's socket stands for the buffers of a switch port and a card: about 25,000 packets.
const ADAPTER_BUFFER_BYTES: usize = 4 << 20;

struct NextHop {
    address: SocketAddr,
    batch_delay: Duration,
    /// The datagram that is being filled. It is empty or has at least one packet.
    datagram: Vec<u8>,
    /// When `datagram` is due, or `Instant::MAX` if it is empty.
    deadline: Instant,
    sequence: u64,
}

/// What has arrived from one sender.
#[derive(Default)]
struct SenderStatistics {
    datagram_count: u64,
    /// The sender may have started before this socket was bound.
    first_sequence: Option<u64>,
    /// The datagrams that were sent from `first_sequence` to the highest one.
    sent_count: u64,
    /// The least and the greatest difference between this clock and the sender's timestamp.
    delay_range: Option<(i64, i64)>,
}

pub(crate) struct TrunkSocket {
    pub socket: Arc<UdpSocket>,
    send_batch: SendBatch,
    datagram_bytes: usize,
    next_hops: Vec<NextHop>,
    /// For each node, an index into `next_hops`.
    routes: Vec<usize>,
    senders: HashMap<SocketAddr, SenderStatistics>,
}

impl TrunkSocket {
    /// Binds the real address `address_index` of `node`.
    pub fn bind_node(
        topology: &Topology,
        node: usize,
        address_index: usize,
    ) -> anyhow::Result<Self> {
        let address = topology.get_addresses(node)[address_index];
        let mut socket_options = SocketOptions::default();
        if topology.is_gateway(node) {
            socket_options.buffer_bytes = ADAPTER_BUFFER_BYTES;
        }
        Self::bind(
            address,
            socket_options,
            topology.options,
            topology.iter_next_hops(node),
        )
    }

    pub(super) fn bind_relay(topology: &Topology, machine: usize) -> anyhow::Result<Self> {
        let address = topology.get_relay_address(machine);
        Self::bind(
            address,
            SocketOptions::default(),
            topology.options,
            topology.iter_relay_next_hops(machine),
        )
    }

    fn bind(
        local_address: SocketAddr,
        socket_options: SocketOptions,
        options: TrunkOptions,
        next_hop_addresses: impl Iterator<Item = SocketAddr>,
    ) -> anyhow::Result<Self> {
        let (mut next_hops, mut indices) = (Vec::new(), HashMap::new());
        let routes = next_hop_addresses.map(|address| {
            *indices.entry(address).or_insert_with(|| {
                next_hops.push(NextHop {
                    address,
                    batch_delay: options.batch_delay.0
                        * u32::from(address.ip() != local_address.ip()),
                    datagram: Vec::new(),
                    deadline: Instant::MAX,
                    sequence: 0,
                });
                next_hops.len() - 1
            })
        });
        Ok(Self {
            socket: UdpSocket::bind(local_address, socket_options)
                .map(Arc::new)
                .with_context(|| format!("cannot bind {local_address} for the trunk"))?,
            send_batch: SendBatch::new(),
            datagram_bytes: options.datagram_bytes.into(),
            routes: routes.collect(),
            next_hops,
            senders: HashMap::new(),
        })
    }

    /// Returns the sending half, for another thread. `self` then only receives.
    pub(super) fn split_sender(&mut self) -> Self {
        Self {
            socket: Arc::clone(&self.socket),
            send_batch: SendBatch::new(),
            datagram_bytes: self.datagram_bytes,
            next_hops: std::mem::take(&mut self.next_hops),
            routes: std::mem::take(&mut self.routes),
            senders: HashMap::new(),
        }
    }

    /// Queues `packet` until [`Self::send_due`]. A packet for no node of the run is discarded.
    pub fn push_packet(&mut self, packet: TrunkPacket<'_>) {
        let Some(&index) = self.routes.get(NodeAddress::from(packet.destination).node) else {
            return;
        };
        let hop = &mut self.next_hops[index];
        if !hop.datagram.is_empty()
            && hop.datagram.len() + packet.get_encoded_length() > self.datagram_bytes
        {
            self.send_batch.send(&self.socket, [hop.get_transmit()]);
            hop.clear();
        }
        if hop.datagram.is_empty() {
            let now = read_clock();
            hop.deadline = now + hop.batch_delay;
            hop.sequence += 1;
            let header = [hop.sequence, now.as_micros()].map(u64::to_be_bytes);
            hop.datagram.extend_from_slice(header.as_flattened());
        }
        packet.encode(&mut hop.datagram);
    }

    /// Sends the datagrams that are due at `now`, and returns when the next one is.
    pub fn send_due(&mut self, now: Instant) -> Instant {
        let due_hops = self.next_hops.iter().filter(|hop| hop.deadline <= now);
        (self.send_batch).send(&self.socket, due_hops.map(NextHop::get_transmit));
        (self.next_hops.iter_mut().filter(|hop| hop.deadline <= now)).for_each(NextHop::clear);
        (self.next_hops.iter().map(|hop| hop.deadline)).fold(Instant::MAX, Instant::min)
    }

    /// Reads one batch of datagrams into `batch`, and yields their packets.
    pub fn receive_packets<'b>(
        &mut self,
        batch: &'b mut ReceiveBatch,
    ) -> io::Result<impl Iterator<Item = TrunkPacket<'b>> + use<'b>> {
        batch.receive(&self.socket)?;
        let now = read_clock().as_micros();
        for (source, datagram) in batch.iter() {
            if let [sequence, queued_at, ..] = datagram.as_chunks().0 {
                let sender = self.senders.entry(source).or_default();
                let delay = now
                    .wrapping_sub(u64::from_be_bytes(*queued_at))
                    .cast_signed();
                let (min, max) = sender.delay_range.unwrap_or((delay, delay));
                sender.delay_range = Some((min.min(delay), max.max(delay)));
                sender.datagram_count += 1;
                let sequence = u64::from_be_bytes(*sequence);
                let offset =
                    sequence.saturating_sub(*sender.first_sequence.get_or_insert(sequence));
                sender.sent_count = sender.sent_count.max(offset.saturating_add(1));
            }
        }
        Ok(iter_packets(batch))
    }

    /// Returns the counts and the delay of the datagrams received so far.
    pub(super) fn get_usage(&self) -> TrunkUsage {
        let mut usage = TrunkUsage::default();
        for sender in self.senders.values() {
            let (min, max) = sender.delay_range.unwrap_or_default();
            usage.add(&TrunkUsage {
                datagrams: sender.datagram_count,
                lost_datagrams: sender.sent_count.saturating_sub(sender.datagram_count),
                max_delay_ms: max.abs_diff(min) as f64 / 1e3,
                ..TrunkUsage::default()
            });
        }
        usage
    }
}

/// Yields the packets of the trunk datagrams in `batch`.
pub(crate) fn iter_packets(batch: &ReceiveBatch) -> impl Iterator<Item = TrunkPacket<'_>> {
    let bodies = (batch.iter()).filter_map(|(_, datagram)| datagram.get(HEADER_LENGTH..));
    bodies.flat_map(TrunkPacket::decode_all)
}

impl NextHop {
    fn get_transmit(&self) -> Transmit<'_> {
        Transmit {
            destination: self.address,
            payload: &self.datagram,
            is_coalescible: false,
        }
    }

    fn clear(&mut self) {
        self.datagram.clear();
        self.deadline = Instant::MAX;
    }
}
