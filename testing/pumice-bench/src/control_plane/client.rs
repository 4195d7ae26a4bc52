//! A plain client that writes its own segments.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use pumice_testbed::Namespace;
use pumice_testbed::scripted::create_segment_header;
use pumice_wire::{Packet, PacketBuilder, TcpFlags, Tuple};
use rustix::net::{
    AddressFamily, Protocol, RecvFlags, SendFlags, SocketType, ipproto, recv, sendto, socket,
};

use super::{FIRST_SERVICE_PORT, SERVICE_IP};

/// The host's own address, from which the segments of lost flows come.
const HOST_IP: Ipv4Addr = Ipv4Addr::new(10, 9, 0, 2);
/// The source of SYNs. The host does not have it, so its kernel answers no SYN-ACK.
const OPENER_IP: Ipv4Addr = Ipv4Addr::new(10, 9, 1, 1);
const FIRST_PORT: u16 = 1024;
/// Each tick sends one SYN.
const TICK_DURATION: Duration = Duration::from_millis(1);
const TICKS_PER_LOST_FLOW: u32 = 50;
/// No lost flow sends in this last part of a run, so that each RST has time to arrive.
const FINAL_WAIT: Duration = Duration::from_secs(10);

pub(super) fn create_host(site: &Namespace) -> Namespace {
    site.enable_forwarding();
    let host = site.add_host("outside", 0);
    site.run(&format!("ip route add {OPENER_IP} via {HOST_IP}"));
    host
}

pub(super) fn create_raw_socket(protocol: Protocol) -> OwnedFd {
    socket(AddressFamily::INET, SocketType::RAW, Some(protocol)).unwrap()
}

fn send_segment(socket: &OwnedFd, source_ip: Ipv4Addr, number: u32, flags: TcpFlags) {
    let service = SocketAddrV4::new(SERVICE_IP, FIRST_SERVICE_PORT);
    let tuple = Tuple {
        source: SocketAddr::from((source_ip, FIRST_PORT + (number % 60_000) as u16)).into(),
        destination: SocketAddr::from(service).into(),
    };
    let header = create_segment_header(flags, number);
    let packet = PacketBuilder::for_plain_header(tuple, &header).to_vec();
    sendto(socket, &packet, SendFlags::empty(), &service).unwrap();
}

/// Sends until `end`. Returns for each lost flow the time from its only segment to its RST.
pub(super) fn run_client(end: Instant) -> Vec<Option<Duration>> {
    let [sender, receiver] = [ipproto::RAW, ipproto::TCP].map(create_raw_socket);
    let (start, mut buffer) = (Instant::now(), [0; 128]);
    let mut lost_flows = Vec::<(Instant, Option<Duration>)>::new();
    for tick in (0..).take_while(|_| Instant::now() < end) {
        super::sleep_until(start + TICK_DURATION * tick);
        send_segment(&sender, OPENER_IP, tick, TcpFlags::SYN);
        if tick % TICKS_PER_LOST_FLOW == 0 && Instant::now() + FINAL_WAIT < end {
            send_segment(&sender, HOST_IP, lost_flows.len() as u32, TcpFlags::ACK);
            lost_flows.push((Instant::now(), None));
        }
        while let Ok((length, _)) = recv(&receiver, &mut buffer, RecvFlags::DONTWAIT) {
            let packet = Packet::parse(&buffer[..length]).unwrap();
            assert!(packet.get_flags().contains(TcpFlags::RST));
            let index = usize::from(packet.tuple.destination.port - FIRST_PORT);
            let (sent_at, delay) = &mut lost_flows[index];
            delay.get_or_insert(sent_at.elapsed());
        }
    }
    lost_flows.into_iter().map(|(_, delay)| delay).collect()
}
