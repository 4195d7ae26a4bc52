//! The sockets of `[floating]`. Each frame type has its own, so that a flood of one drops no other.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use etherparse::EtherType;
use pumice_io::{LinkPeer, LinkSocket, Waker, wait_readable};

use super::heartbeat::ETHER_TYPE;
use super::neighbor::{BROADCAST, Frame, Request, parse_arp_request, parse_solicitation};

/// The frames that one turn reads from a socket: about as many as its buffer holds.
const READ_BUDGET: usize = 256;
/// The thread preempts a worker, so under a flood of frames it must leave most of the core.
const TURN_PAUSE: Duration = Duration::from_micros(900);

pub(super) enum Input<'a> {
    Heartbeat(&'a [u8]),
    /// A message of ARP or neighbour discovery.
    Neighbor(Option<Request>),
}

pub(super) struct Sockets {
    heartbeats: LinkSocket,
    arp: LinkSocket,
    /// Its filter runs for every IPv6 packet, so it is opened only when it is needed.
    neighbor_discovery: Option<LinkSocket>,
}

impl Sockets {
    pub fn open() -> io::Result<Self> {
        let open_socket = |ether_type| {
            LinkSocket::open(ether_type).map_err(|error| {
                io::Error::other(format!(
                    "cannot open a packet socket, which needs CAP_NET_RAW: {error}"
                ))
            })
        };
        Ok(Self {
            heartbeats: open_socket(ETHER_TYPE)?,
            arp: open_socket(EtherType::ARP.0)?,
            neighbor_discovery: None,
        })
    }

    pub fn enable_ipv6(&mut self) -> io::Result<()> {
        if self.neighbor_discovery.is_none() {
            self.neighbor_discovery = Some(LinkSocket::open_for_neighbor_discovery()?);
        }
        Ok(())
    }

    pub fn receive_frames(&self, mut handle_input: impl FnMut(LinkPeer, Input<'_>)) {
        let mut buffer = [0; 2048];
        let mut read_socket = |socket: &LinkSocket, parse_frame: fn(&[u8]) -> Input<'_>| {
            for _ in 0..READ_BUDGET {
                match socket.receive_frame(&mut buffer) {
                    Some((_, [])) => {}
                    Some((source, frame)) => handle_input(source, parse_frame(frame)),
                    None => break,
                }
            }
        };
        read_socket(&self.heartbeats, |frame| Input::Heartbeat(frame));
        read_socket(&self.arp, |frame| Input::Neighbor(parse_arp_request(frame)));
        if let Some(socket) = &self.neighbor_discovery {
            read_socket(socket, |frame| Input::Neighbor(parse_solicitation(frame)));
        }
    }

    pub fn broadcast_heartbeat(&self, interface_index: u32, frame: &[u8]) {
        let destination = LinkPeer {
            interface_index,
            mac_address: BROADCAST,
        };
        // Peers treat a link that cannot send like a dead gateway.
        let _ = self.heartbeats.send_frame(destination, frame);
    }

    pub fn send_frame(&self, interface_index: u32, frame: &Frame) {
        let destination = LinkPeer {
            interface_index,
            mac_address: frame.destination,
        };
        let socket = match frame.is_arp {
            true => Some(&self.arp),
            false => self.neighbor_discovery.as_ref(),
        };
        // Every frame is repeated, or requested again.
        let _ = socket.map(|socket| socket.send_frame(destination, &frame.payload));
    }

    pub fn wait_for_input(&self, waker: &Waker, wait_time: Option<Duration>) -> io::Result<()> {
        std::thread::sleep(TURN_PAUSE);
        let sources = [
            Some(waker.as_fd()),
            Some(self.heartbeats.as_fd()),
            Some(self.arp.as_fd()),
            self.neighbor_discovery.as_ref().map(AsFd::as_fd),
        ];
        let timeout = wait_time.map(|time| time.saturating_sub(TURN_PAUSE));
        if wait_readable(sources, timeout)?[0] {
            waker.reset();
        }
        Ok(())
    }
}
