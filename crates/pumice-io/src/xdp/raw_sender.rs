//! Sends a worker's datagrams as whole frames, past the kernel's UDP, IP and neighbour layers.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use pumice_wire::checksum::sum_bytes;
use pumice_wire::{Instant, Packet};
use pumice_xdp::{
    ETHERNET_HEADER_LENGTH, Headers, NextHop, UnderlayAddress, write_ethernet_header,
};

use super::XdpOptions;
use super::interfaces::InterfaceReport;
use super::next_hops::{NextHopReader, NextHops};
use super::transmit_queue::TransmitQueue;
use crate::{SendBatch, SendReport, Transmit, UdpSocket};

/// One batch in this period takes the UDP socket, since the kernel verifies only the neighbours that it sends to.
const SOCKET_PERIOD: Duration = Duration::from_millis(250);

/// Workers share a queue if its interface has too few.
type SharedQueue = Arc<Mutex<TransmitQueue>>;

/// Binds the queues of all [`RawSender`]s, also for an interface that returns with a new index.
pub struct TransmitQueues {
    by_interface: BTreeMap<u32, Vec<SharedQueue>>,
    update_senders: Vec<mpsc::Sender<Vec<(u32, SharedQueue)>>>,
}

impl TransmitQueues {
    /// Gives each sender a queue on each of `interfaces`. It needs `CAP_NET_RAW`.
    pub fn refresh(&mut self, interfaces: &InterfaceReport) -> io::Result<()> {
        (self.by_interface).retain(|index, _| interfaces.indexes.contains(index));
        for &interface_index in interfaces.usable.keys() {
            if self.by_interface.contains_key(&interface_index) {
                continue;
            }
            let mut queues = Vec::new();
            for number in 0..self.update_senders.len() as u32 {
                match TransmitQueue::bind(interface_index, number) {
                    Ok(queue) => queues.push(Arc::new(Mutex::new(queue))),
                    Err(error) if number > 0 && error.kind() == io::ErrorKind::InvalidInput => {
                        break;
                    }
                    Err(error) => {
                        let message = format!("cannot bind AF_XDP for `xdp.raw_send`: {error}");
                        return Err(io::Error::new(error.kind(), message));
                    }
                }
            }
            self.by_interface.insert(interface_index, queues);
            for (lane, sender) in self.update_senders.iter().enumerate() {
                let queues = (self.by_interface.iter())
                    .map(|(&index, queues)| (index, queues[lane % queues.len()].clone()));
                // A worker that has ended stops the gateway.
                let _ = sender.send(queues.collect());
            }
        }
        Ok(())
    }
}

/// One worker's queue on each of the program's interfaces. It uses the program's next hops.
pub struct RawSender {
    /// Each with its interface index.
    queues: Vec<(u32, SharedQueue)>,
    queue_updates: mpsc::Receiver<Vec<(u32, SharedQueue)>>,
    next_hops: NextHopReader,
    source: SocketAddr,
    anycast_source: Option<SocketAddr>,
    /// That of the latest IPv4 datagram from `anycast_source`.
    identification: u16,
    path_mtu: usize,
    /// For `source` and for `anycast_source`.
    next_socket_times: [Instant; 2],
    sent_count: Arc<AtomicU64>,
}

impl RawSender {
    /// The senders of all workers, which add the frames that they send to `sent_count`.
    pub fn create_all(
        options: &XdpOptions<'_>,
        next_hops: &NextHopReader,
        sent_count: &Arc<AtomicU64>,
    ) -> (Vec<Self>, TransmitQueues) {
        let create_sender = |queue_updates| Self {
            queues: Vec::new(),
            queue_updates,
            next_hops: next_hops.clone(),
            source: options.data_address,
            anycast_source: options.anycast_address,
            identification: 0,
            path_mtu: options.path_mtu.into(),
            next_socket_times: [Instant::ZERO; 2],
            sent_count: sent_count.clone(),
        };
        let channels = (0..options.worker_count).map(|_| mpsc::channel());
        let (senders, update_senders) = channels
            .map(|(sender, receiver)| (create_sender(receiver), sender))
            .unzip();
        let queues = TransmitQueues {
            by_interface: BTreeMap::new(),
            update_senders,
        };
        (senders, queues)
    }

    /// Like [`SendBatch::send`] from `socket`, which has the data or the anycast address. It takes the
    /// datagrams that have no next hop, exceed the path MTU or find their ring full.
    pub fn send<'a>(
        &mut self,
        now: Instant,
        (batch, socket): (&mut SendBatch, &UdpSocket),
        transmits: impl Iterator<Item = Transmit<'a>>,
    ) -> SendReport {
        let mut transmits = transmits.peekable();
        let anycast_source = (self.anycast_source).filter(|&own| own == socket.local_address());
        let next_socket_time = &mut self.next_socket_times[usize::from(anycast_source.is_some())];
        let is_due = now >= *next_socket_time;
        let uses_socket = is_due && transmits.peek().is_some();
        if uses_socket {
            *next_socket_time = now + SOCKET_PERIOD;
        }
        // Workers and gateways share the anycast address, so their counters must not run in step.
        self.identification = self.identification.wrapping_add(now.as_micros() as u16);
        let (next_hops, mut raw_report) = (self.next_hops.load(), SendReport::default());
        let rest = transmits.filter(|transmit| match self.source {
            _ if uses_socket => true,
            SocketAddr::V4(_) => {
                !self.push_datagram::<true>(&next_hops, anycast_source, transmit, &mut raw_report)
            }
            SocketAddr::V6(_) => {
                !self.push_datagram::<false>(&next_hops, anycast_source, transmit, &mut raw_report)
            }
        });
        let report = batch.send(socket, rest);
        (self.queues.iter()).for_each(|(_, queue)| queue.lock().unwrap().flush(&mut raw_report));
        if is_due && let Some(queues) = self.queue_updates.try_iter().last() {
            self.queues = queues;
        }
        self.sent_count
            .fetch_add(raw_report.sent_count as u64, Relaxed);
        SendReport {
            sent_count: report.sent_count + raw_report.sent_count,
            dropped_count: report.dropped_count + raw_report.dropped_count,
            last_error: report.last_error.or(raw_report.last_error),
        }
    }

    /// Queues a plain peer's IP packet until the next [`Self::send`], and returns
    /// whether it could.
    pub fn push_plain_packet(&mut self, packet: &[u8], report: &mut SendReport) -> bool {
        let Ok(destination) = Packet::parse(packet).map(|packet| packet.tuple.destination.ip)
        else {
            return false;
        };
        let hop = self
            .next_hops
            .load()
            .find(SocketAddr::new(destination, self.source.port()));
        (hop.filter(|hop| packet.len() <= hop.mtu as usize)).is_some_and(|hop| {
            self.push_frame(
                &hop,
                ETHERNET_HEADER_LENGTH + packet.len(),
                report,
                |mut frame| {
                    write_ethernet_header(&mut frame, &hop, destination.is_ipv4());
                    frame.copy_from_slice(packet);
                },
            )
        })
    }

    #[inline]
    fn push_frame(
        &self,
        hop: &NextHop,
        length: usize,
        report: &mut SendReport,
        write_frame: impl FnOnce(&mut [u8]),
    ) -> bool {
        let queue = self
            .queues
            .iter()
            .find(|(index, _)| *index == hop.interface_index);
        queue.is_some_and(|(_, queue)| {
            queue
                .lock()
                .unwrap()
                .push_frame(length, report, write_frame)
        })
    }

    /// Returns whether a ring has taken `transmit`, which is from `anycast_source` or else from the data address.
    #[inline]
    fn push_datagram<const IS_IPV4: bool>(
        &mut self,
        next_hops: &NextHops,
        anycast_source: Option<SocketAddr>,
        &Transmit {
            destination,
            payload,
            ..
        }: &Transmit<'_>,
        report: &mut SendReport,
    ) -> bool {
        let ip_length = Headers::<IS_IPV4>::IP_OVERHEAD + payload.len();
        let Some(hop) = (next_hops.find(destination))
            .filter(|_| destination.is_ipv4() == IS_IPV4)
            .filter(|hop| ip_length <= self.path_mtu.min(hop.mtu as usize))
        else {
            return false;
        };

        let addresses =
            [anycast_source.unwrap_or(self.source), destination].map(UnderlayAddress::from);
        self.identification = self.identification.wrapping_add(1);
        self.push_frame(
            &hop,
            Headers::<IS_IPV4>::LENGTH + payload.len(),
            report,
            |frame| {
                let (headers, body) = frame.split_at_mut(Headers::<IS_IPV4>::LENGTH);
                body.copy_from_slice(payload);
                let (length, sum) = (payload.len() as u16, sum_bytes(payload));
                Headers::<IS_IPV4>::write(headers, &hop, addresses.each_ref(), length, sum);
                // An ICMP error for the anycast address would reach any gateway.
                if IS_IPV4 && anycast_source.is_some() {
                    Headers::<IS_IPV4>::allow_fragmentation(headers, self.identification);
                }
            },
        )
    }
}
