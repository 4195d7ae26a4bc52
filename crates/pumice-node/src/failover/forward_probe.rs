//! Tests whether the host forwards packets from the plain device, by passing one through its firewall.
//!
//! The probe goes to a device of its own, so no worker and no queue of flows' packets is on its path.

use std::fs::File;
use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use etherparse::{NetSlice, PacketBuilder, SlicedPacket};
use pumice_io::tun::{DeviceRoute, TransientDevice};
use pumice_io::wait_readable;

/// The dummy address of RFC 7600, and one of the discard prefix of RFC 6666. No host has either.
const IPV4_DESTINATION: Ipv4Addr = Ipv4Addr::new(192, 0, 0, 8);
const IPV6_DESTINATION: Ipv6Addr = Ipv6Addr::new(0x100, 0, 0, 0, 0, 0, 0, 1);
const DISCARD_PORT: u16 = 9;
/// A probe that a policy rule sends elsewhere ends at the first router.
const HOP_LIMIT: u8 = 2;
/// The kernel forwards a probe during the `write`, unless receive packet steering defers it.
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(10);
/// The consecutive losses that count as a failure.
const MAX_LOSS_COUNT: u32 = 3;

pub(super) struct ForwardProbe {
    plain_queue: File,
    device: TransientDevice,
    /// For IPv6 and IPv4.
    loss_counts: [u32; 2],
}

impl ForwardProbe {
    /// `plain_queue` is a queue of the plain device. The probe never reads it.
    pub fn open(plain_queue: OwnedFd) -> io::Result<Self> {
        Ok(Self {
            plain_queue: plain_queue.into(),
            device: create_device()?,
            // A path that has never worked fails at the first loss.
            loss_counts: [MAX_LOSS_COUNT - 1; 2],
        })
    }

    /// Sends a probe from `source`, a service or egress address. Returns whether its IP version is forwarded.
    pub fn check_path(&mut self, source: IpAddr) -> bool {
        let result = self.send_probe(source);
        if result.is_err()
            && self.device.set_up().is_err()
            && let Ok(device) = create_device()
        {
            self.device = device;
        }
        let loss_count = &mut self.loss_counts[usize::from(source.is_ipv4())];
        *loss_count = match result {
            Ok(true) => 0,
            _ => loss_count.saturating_add(1),
        };
        *loss_count < MAX_LOSS_COUNT
    }

    /// Returns whether a probe has arrived.
    fn send_probe(&mut self, source: IpAddr) -> io::Result<bool> {
        let (destination, builder) = match source {
            IpAddr::V4(ip) => (
                IpAddr::from(IPV4_DESTINATION),
                PacketBuilder::ipv4(ip.octets(), IPV4_DESTINATION.octets(), HOP_LIMIT),
            ),
            IpAddr::V6(ip) => (
                IPV6_DESTINATION.into(),
                PacketBuilder::ipv6(ip.octets(), IPV6_DESTINATION.octets(), HOP_LIMIT),
            ),
        };
        if self.loss_counts[usize::from(source.is_ipv4())] > 0 {
            (self.device).add_route(DeviceRoute::in_main_table(destination.into(), 1))?;
        }
        let mut packet = Vec::new();
        let builder = builder.tcp(DISCARD_PORT, DISCARD_PORT, 0, u16::MAX).syn();
        builder.write(&mut packet, &[]).map_err(io::Error::other)?;
        self.plain_queue.write_all(&packet)?;
        wait_readable([self.device.as_fd()], Some(RECEIVE_TIMEOUT))?;
        let (mut buffer, mut has_arrived) = ([0; 128], false);
        while let Some(packet) = self.device.read_packet(&mut buffer)? {
            has_arrived |= get_destination(packet) == Some(destination);
        }
        Ok(has_arrived)
    }
}

fn create_device() -> io::Result<TransientDevice> {
    TransientDevice::create("pumice-probe")
}

fn get_destination(packet: &[u8]) -> Option<IpAddr> {
    match SlicedPacket::from_ip(packet).ok()?.net? {
        NetSlice::Ipv4(slice) => Some(slice.header().destination_addr().into()),
        NetSlice::Ipv6(slice) => Some(slice.header().destination_addr().into()),
        NetSlice::Arp(_) => None,
    }
}
