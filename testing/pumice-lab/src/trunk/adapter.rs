//! Converts between trunk packets and the frames of one of a gateway's interfaces.
//!
//! Each direction has its own thread, since one thread is no faster than a gateway's core.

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
use pumice_io::{FrameBuffer, FrameInjector, ReceiveBatch, read_clock};
use pumice_wire::{Instant, IpPacket, Packet};
use pumice_workload::{
    is_plain_peer_datagram, unwrap_plain_packets, wrap_plain_packet, wrap_udp_packet,
};

use super::thread::{Forwarder, RECEIVE_BATCH_LENGTH};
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
/// The frames that an adapter reads before it sends the due datagrams.
const TRANSMIT_BATCH_LENGTH: usize = 256;
const TIME_TO_LIVE: u8 = 64;

/// Gives the gateway the trunk's packets as frames.
pub(super) struct InputAdapter {
    socket: TrunkSocket,
    batch: ReceiveBatch,
    ring: ReceiveRing,
    has_plain_peers: bool,
    /// While it is false, packets for the gateway are discarded.
    is_gateway_running: Arc<AtomicBool>,
}

/// Gives the trunk the gateway's frames as packets.
pub(super) struct OutputAdapter {
    pub socket: TrunkSocket,
    pub ring: TransmitRing,
    pub plain_routes: PlainRoutes,
    /// The source of the datagrams that stand for packets to plain peers.
    pub gateway_address: SocketAddrV4,
    pub frame_count: u64,
}

/// The producer's side of the receive ring of a gateway's interface.
pub(super) struct ReceiveRing {
    injector: FrameInjector,
    /// `statistics/rx_packets` of the gateway's interface: the frames that have left its ring.
    received_counter: File,
    frame: FrameBuffer,
    injected_count: u64,
    /// The `injected_count` at which the ring may be full.
    injection_limit: u64,
    frame_count: u64,
}

/// The consumer's side of the TAP device through which a gateway sends.
pub(super) struct TransmitRing {
    pub tap: File,
    /// `statistics/tx_dropped` of the device.
    pub dropped_counter: File,
}

impl TransmitRing {
    /// Passes at most [`TRANSMIT_BATCH_LENGTH`] frames to `handle_frame`, and returns their number.
    fn read_frames(&mut self, mut handle_frame: impl FnMut(&[u8])) -> io::Result<usize> {
        let mut frame: FrameBuffer = [0; _];
        for frame_count in 0..TRANSMIT_BATCH_LENGTH {
            match rustix::io::read(&self.tap, &mut frame) {
                Ok(length) => handle_frame(&frame[..length]),
                Err(rustix::io::Errno::AGAIN) => return Ok(frame_count),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(TRANSMIT_BATCH_LENGTH)
    }
}

/// Reads a file of an interface's `statistics` in sysfs.
fn read_counter(file: &File) -> io::Result<u64> {
    let mut text = [0; 24];
    let length = file.read_at(&mut text, 0)?;
    (String::from_utf8_lossy(&text[..length]).trim().parse()).map_err(io::Error::other)
}

impl ReceiveRing {
    pub fn new(injector: FrameInjector, received_counter: File) -> Self {
        Self {
            injector,
            received_counter,
            frame: [0; _],
            injected_count: 0,
            injection_limit: 0,
            frame_count: 0,
        }
    }

    /// Injects the frame whose length `fill_frame` returns, unless the frame did not fit.
    fn inject_frame(
        &mut self,
        fill_frame: impl FnOnce(&mut [u8]) -> Option<usize>,
    ) -> io::Result<()> {
        let Some(length) = fill_frame(&mut self.frame) else {
            return Ok(());
        };
        if self.injected_count >= self.injection_limit {
            self.wait_for_ring_space()?;
        }
        self.injected_count += 1;
        self.frame_count += 1;
        self.injector.inject_frame(&self.frame, length)
    }

    fn wait_for_ring_space(&mut self) -> io::Result<()> {
        let deadline = read_clock() + RING_TIMEOUT;
        loop {
            let received_count = read_counter(&self.received_counter)?;
            self.injection_limit = received_count + RING_CAPACITY;
            if read_clock() > deadline {
                self.injected_count = received_count;
            }
            if self.injected_count < self.injection_limit {
                return Ok(());
            }
            std::thread::sleep(RING_POLL_INTERVAL);
        }
    }
}

impl InputAdapter {
    pub fn new(
        socket: TrunkSocket,
        ring: ReceiveRing,
        has_plain_peers: bool,
        is_gateway_running: Arc<AtomicBool>,
    ) -> Self {
        Self {
            socket,
            batch: ReceiveBatch::for_gro(RECEIVE_BATCH_LENGTH),
            ring,
            has_plain_peers,
            is_gateway_running,
        }
    }
}

impl Forwarder for InputAdapter {
    fn get_source(&self) -> BorrowedFd<'_> {
        self.socket.socket.as_fd()
    }

    fn forward_batch(&mut self) -> io::Result<Option<Instant>> {
        let ring = &mut self.ring;
        for packet in self.socket.receive_packets(&mut self.batch)? {
            if !self.is_gateway_running.load(Ordering::Relaxed) {
                break;
            }
            if self.has_plain_peers && is_plain_peer_datagram(packet.payload) {
                for packet in unwrap_plain_packets(packet.payload) {
                    ring.inject_frame(|frame| write_parts(frame, &[&packet]))?;
                }
            } else {
                ring.inject_frame(|frame| write_frame(frame, packet))?;
            }
        }
        Ok((!self.batch.is_full()).then_some(Instant::MAX))
    }

    fn get_usage(&self) -> io::Result<TrunkUsage> {
        Ok(TrunkUsage {
            frames: self.ring.frame_count,
            ..self.socket.get_usage()
        })
    }
}

impl Forwarder for OutputAdapter {
    /// The endpoint threads that it sends to wake no more often.
    const MIN_WAKE_INTERVAL: Duration = Duration::from_millis(1);

    fn get_source(&self) -> BorrowedFd<'_> {
        self.ring.tap.as_fd()
    }

    fn forward_batch(&mut self) -> io::Result<Option<Instant>> {
        let socket = &mut self.socket;
        let mut datagram = Vec::new();
        let frame_count = self.ring.read_frames(|frame| {
            let packet = frame.get(Ethernet2Header::LEN..).unwrap_or_default();
            let destination =
                IpPacket::parse_quotation(packet)
                    .ok()
                    .and_then(|ip| match ip.destination {
                        IpAddr::V4(ip) => self.plain_routes.find_socket(ip),
                        IpAddr::V6(_) => None,
                    });
            let Some(destination) = destination else {
                return parse_frame(frame)
                    .into_iter()
                    .for_each(|packet| socket.push_packet(packet));
            };
            match Packet::parse(packet) {
                Ok(packet) => wrap_plain_packet(&packet, &mut datagram),
                Err(_) => datagram = wrap_udp_packet(packet),
            }
            socket.push_packet(TrunkPacket {
                source: self.gateway_address,
                destination,
                payload: &datagram,
            });
        })?;
        self.frame_count += frame_count as u64;
        let deadline = socket.send_due(read_clock());
        Ok((frame_count < TRANSMIT_BATCH_LENGTH).then_some(deadline))
    }

    fn get_usage(&self) -> io::Result<TrunkUsage> {
        Ok(TrunkUsage {
            frames: self.frame_count,
            lost_frames: read_counter(&self.ring.dropped_counter)?,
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
