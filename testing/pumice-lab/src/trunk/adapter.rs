//! Converts between trunk packets and the frames of one of a gateway's interfaces.

use std::fs::File;
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddrV4};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use etherparse::{
    EtherType, Ethernet2Header, IpNumber, Ipv4Header, Ipv4Slice, UdpHeader, UdpSlice,
};
use pumice_check::TrunkUsage;
use pumice_io::{FrameBuffer, FrameInjector, FrameReceiver, read_clock};
use pumice_wire::Packet;
use pumice_workload::{is_plain_peer_datagram, unwrap_plain_packets, wrap_plain_packet};

use super::thread::Forwarder;
use super::{PlainRoutes, TrunkPacket, TrunkSocket};

pub(super) const GATEWAY_MAC: [u8; 6] = [2, 0, 0, 0, 0, 1];
pub(super) const ROUTER_MAC: [u8; 6] = [2, 0, 0, 0, 0, 2];
/// A veth's receive ring has 256 slots, which the kernel frees in batches of 16, and the peer's own
/// stack sends a few frames. A card's ring is up to 16 times as long, and the trunk delivers in
/// bursts, so the adapter waits for room instead of overflowing it.
const RING_CAPACITY: u64 = 224;
/// About half of the time in which an XDP gateway empties the ring.
const RING_POLL_INTERVAL: Duration = Duration::from_micros(120);
/// A ring that stays full for this long has lost frames that the interface will never count.
const RING_TIMEOUT: Duration = Duration::from_secs(1);
const TIME_TO_LIVE: u8 = 64;

pub(super) struct Adapter {
    pub plain_routes: PlainRoutes,
    /// The source of the datagrams that stand for packets to plain peers.
    pub gateway_address: SocketAddrV4,
    injector: FrameInjector,
    receiver: FrameReceiver,
    /// `statistics/rx_packets` of the gateway's interface: the frames that have left its ring.
    received_counter: File,
    /// While it is false, packets for the gateway are discarded.
    is_gateway_running: Arc<AtomicBool>,
    frame: FrameBuffer,
    injected_count: u64,
    /// The `injected_count` at which the ring may be full.
    injection_limit: u64,
    frame_count: u64,
}

impl Adapter {
    pub fn new(
        injector: FrameInjector,
        receiver: FrameReceiver,
        received_counter: File,
        is_gateway_running: Arc<AtomicBool>,
    ) -> Self {
        Self {
            plain_routes: PlainRoutes(Vec::new()),
            gateway_address: SocketAddrV4::new(0.into(), 0),
            injector,
            receiver,
            received_counter,
            is_gateway_running,
            frame: [0; _],
            injected_count: 0,
            injection_limit: 0,
            frame_count: 0,
        }
    }

    /// Injects the first `length` bytes of the frame buffer, unless the frame did not fit.
    fn inject_frame(&mut self, socket: &mut TrunkSocket, length: Option<usize>) -> io::Result<()> {
        let Some(length) = length else {
            return Ok(());
        };
        if self.injected_count >= self.injection_limit {
            self.wait_for_ring_space(socket)?;
        }
        self.injected_count += 1;
        self.frame_count += 1;
        self.injector.inject_frame(&self.frame, length)
    }

    /// Forwards the gateway's output until its receive ring has room.
    fn wait_for_ring_space(&mut self, socket: &mut TrunkSocket) -> io::Result<()> {
        let deadline = read_clock() + RING_TIMEOUT;
        loop {
            self.read_source(socket);
            let now = read_clock();
            socket.send_due(now);
            let mut text = [0; 24];
            let length = self.received_counter.read_at(&mut text, 0)?;
            let received_count: u64 = (String::from_utf8_lossy(&text[..length]).trim().parse())
                .map_err(io::Error::other)?;
            self.injection_limit = received_count + RING_CAPACITY;
            if now > deadline {
                self.injected_count = received_count;
            }
            if self.injected_count < self.injection_limit {
                return Ok(());
            }
            std::thread::sleep(RING_POLL_INTERVAL);
        }
    }
}

impl Forwarder for Adapter {
    fn forward_packet(
        &mut self,
        socket: &mut TrunkSocket,
        packet: TrunkPacket<'_>,
    ) -> io::Result<()> {
        if !self.is_gateway_running.load(Ordering::Relaxed) {
            return Ok(());
        }
        if self.plain_routes.0.is_empty() || !is_plain_peer_datagram(packet.payload) {
            let length = write_frame(&mut self.frame, packet);
            return self.inject_frame(socket, length);
        }
        unwrap_plain_packets(packet.payload).try_for_each(|packet| {
            let length = write_parts(&mut self.frame, &[&packet]);
            self.inject_frame(socket, length)
        })
    }

    fn get_source(&self) -> Option<BorrowedFd<'_>> {
        Some(self.receiver.as_fd())
    }

    fn read_source(&mut self, socket: &mut TrunkSocket) {
        let mut datagram = Vec::new();
        self.frame_count += self.receiver.receive_frames(|frame| {
            if let Some(packet) = parse_frame(frame) {
                socket.push_packet(packet);
            } else if let Some(Ok(packet)) = frame.get(Ethernet2Header::LEN..).map(Packet::parse)
                && let IpAddr::V4(ip) = packet.tuple.destination.ip
                && let Some(destination) = self.plain_routes.find_socket(ip)
            {
                wrap_plain_packet(&packet, &mut datagram);
                socket.push_packet(TrunkPacket {
                    source: self.gateway_address,
                    destination,
                    payload: &datagram,
                });
            }
        }) as u64;
    }

    fn get_usage(&self) -> io::Result<TrunkUsage> {
        Ok(TrunkUsage {
            frames: self.frame_count,
            lost_frames: self.receiver.get_dropped_count()?,
            ..TrunkUsage::default()
        })
    }
}

/// Returns the frame's length, or `None` if it exceeds the link's MTU.
///
/// The datagram has no UDP checksum, since a card would verify it and the gateway's kernel would not.
fn write_frame(frame: &mut [u8], packet: TrunkPacket<'_>) -> Option<usize> {
    let TrunkPacket {
        source,
        destination,
        payload,
    } = packet;
    let udp =
        UdpHeader::without_ipv4_checksum(source.port(), destination.port(), payload.len()).ok()?;
    let [source_ip, destination_ip] = [source, destination].map(|address| address.ip().octets());
    let mut ip = Ipv4Header::new(
        udp.length,
        TIME_TO_LIVE,
        IpNumber::UDP,
        source_ip,
        destination_ip,
    )
    .ok()?;
    ip.header_checksum = ip.calc_header_checksum();
    write_parts(frame, &[&ip.to_bytes(), &udp.to_bytes(), payload])
}

/// Writes a frame whose IP packet is `parts`, and returns its length.
fn write_parts(mut frame: &mut [u8], parts: &[&[u8]]) -> Option<usize> {
    let ethernet = Ethernet2Header {
        source: ROUTER_MAC,
        destination: GATEWAY_MAC,
        ether_type: EtherType::IPV4,
    };
    let capacity = frame.len();
    frame.write_all(&ethernet.to_bytes()).ok()?;
    parts
        .iter()
        .try_for_each(|part| frame.write_all(part))
        .ok()?;
    Some(capacity - frame.len())
}

/// Returns `None` unless `frame` holds an unfragmented IPv4 UDP datagram.
fn parse_frame(frame: &[u8]) -> Option<TrunkPacket<'_>> {
    let (ethernet, rest) = Ethernet2Header::from_slice(frame).ok()?;
    let ip = Ipv4Slice::from_slice(rest).ok()?;
    let udp = UdpSlice::from_slice(ip.payload().payload).ok()?;
    let is_udp = (ethernet.destination, ethernet.ether_type) == (ROUTER_MAC, EtherType::IPV4)
        && ip.payload().ip_number == IpNumber::UDP
        && !ip.payload().fragmented;
    is_udp.then(|| TrunkPacket {
        source: SocketAddrV4::new(ip.header().source_addr(), udp.source_port()),
        destination: SocketAddrV4::new(ip.header().destination_addr(), udp.destination_port()),
        payload: udp.payload(),
    })
}
