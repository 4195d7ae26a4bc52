//! Sends a worker's datagrams as whole frames, past the kernel's UDP, IP and neighbour layers.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use pumice_wire::Instant;
use pumice_wire::checksum::sum_bytes;
use pumice_xdp::{Headers, UnderlayAddress};

use super::XdpOptions;
use super::next_hops::{NextHopReader, NextHops};
use super::transmit_ring::TransmitRing;
use crate::packet_socket::find_interface_index;
use crate::{SendBatch, SendReport, Transmit, UdpSocket};

/// One batch in this period takes the UDP socket, since the kernel verifies only the neighbours that it sends to.
const SOCKET_PERIOD: Duration = Duration::from_millis(250);

/// One worker's ring on each of the program's interfaces. It uses the program's next hops.
pub struct RawSender {
    rings: Vec<TransmitRing>,
    next_hops: NextHopReader,
    source: SocketAddr,
    path_mtu: usize,
    next_socket_time: Instant,
    sent_count: Arc<AtomicU64>,
}

impl RawSender {
    /// It needs `CAP_NET_RAW`. It adds the frames that it sends to `sent_count`.
    pub fn create(
        options: &XdpOptions<'_>,
        next_hops: NextHopReader,
        sent_count: Arc<AtomicU64>,
    ) -> io::Result<Self> {
        let ether_type = match options.data_address {
            SocketAddr::V4(_) => libc::ETH_P_IP,
            SocketAddr::V6(_) => libc::ETH_P_IPV6,
        };
        let path_mtu = usize::from(options.path_mtu);
        let create_ring = |name: &String| {
            let max_frame_length = libc::ETH_HLEN as usize + path_mtu;
            TransmitRing::create(
                find_interface_index(name)?,
                ether_type as u16,
                max_frame_length,
            )
        };
        Ok(Self {
            rings: (options.interfaces.iter().map(create_ring)).collect::<io::Result<_>>()?,
            next_hops,
            source: options.data_address,
            path_mtu,
            next_socket_time: Instant::ZERO,
            sent_count,
        })
    }

    /// Like [`SendBatch::send`] from the data address, which is `socket`'s. That takes the
    /// datagrams that have no next hop, exceed the path MTU or find their ring full.
    pub fn send<'a>(
        &mut self,
        now: Instant,
        (batch, socket): (&mut SendBatch, &UdpSocket),
        transmits: impl Iterator<Item = Transmit<'a>>,
    ) -> SendReport {
        let mut transmits = transmits.peekable();
        if transmits.peek().is_some() && now >= self.next_socket_time {
            self.next_socket_time = now + SOCKET_PERIOD;
            return batch.send(socket, transmits);
        }
        let (next_hops, mut raw_report) = (self.next_hops.load(), SendReport::default());
        let rest = transmits.filter(|transmit| match self.source {
            SocketAddr::V4(_) => !self.push_datagram::<true>(&next_hops, transmit, &mut raw_report),
            SocketAddr::V6(_) => {
                !self.push_datagram::<false>(&next_hops, transmit, &mut raw_report)
            }
        });
        let report = batch.send(socket, rest);
        (self.rings.iter_mut()).for_each(|ring| ring.flush(&mut raw_report));
        self.sent_count
            .fetch_add(raw_report.sent_count as u64, Relaxed);
        SendReport {
            sent_count: report.sent_count + raw_report.sent_count,
            dropped_count: report.dropped_count + raw_report.dropped_count,
            last_error: report.last_error.or(raw_report.last_error),
        }
    }

    /// Returns whether a ring has taken `transmit`.
    #[inline]
    fn push_datagram<const IS_IPV4: bool>(
        &mut self,
        next_hops: &NextHops,
        &Transmit {
            destination,
            payload,
            ..
        }: &Transmit<'_>,
        report: &mut SendReport,
    ) -> bool {
        let ip_length = Headers::<IS_IPV4>::IP_OVERHEAD + payload.len();
        let Some(hop) = (next_hops.find(destination))
            .filter(|hop| ip_length <= self.path_mtu.min(hop.mtu as usize))
        else {
            return false;
        };
        let mut rings = self.rings.iter_mut();
        let Some(ring) = rings.find(|ring| ring.get_interface_index() == hop.interface_index)
        else {
            return false;
        };
        let addresses = [self.source, destination].map(UnderlayAddress::from);
        ring.push_frame(
            Headers::<IS_IPV4>::LENGTH + payload.len(),
            report,
            |frame| {
                let (headers, body) = frame.split_at_mut(Headers::<IS_IPV4>::LENGTH);
                body.copy_from_slice(payload);
                let (length, sum) = (payload.len() as u16, sum_bytes(payload));
                Headers::<IS_IPV4>::write(headers, &hop, addresses.each_ref(), length, sum);
            },
        )
    }
}
