//! The sockets of `[floating]`. Each frame type has its own, so that a flood of one drops no other.

use std::io;
use std::sync::Arc;

use etherparse::EtherType;
use pumice_io::{LinkPeer, LinkSocket};

use super::heartbeat::ETHER_TYPE;
use super::neighbor::{BROADCAST, Frame, Message, parse_arp_message, parse_discovery_message};

/// The frames that one turn reads from a socket: about as many as its buffer holds.
const READ_BUDGET: usize = 256;

pub(super) enum Input<'a> {
    Heartbeat(&'a [u8]),
    /// A message of ARP or neighbour discovery.
    Neighbor(Option<Message>),
}

pub(super) struct Sockets {
    heartbeats: Arc<LinkSocket>,
    arp: Arc<LinkSocket>,
    /// Its filter runs for every IPv6 packet, so it is opened only when it is needed.
    neighbor_discovery: Option<Arc<LinkSocket>>,
}

impl Sockets {
    pub fn open() -> io::Result<Self> {
        let open_socket = |ether_type| {
            let socket = LinkSocket::open(ether_type).map_err(|error| {
                io::Error::other(format!(
                    "cannot open a packet socket, which needs CAP_NET_RAW: {error}"
                ))
            })?;
            io::Result::Ok(Arc::new(socket))
        };
        Ok(Self {
            heartbeats: open_socket(ETHER_TYPE)?,
            arp: open_socket(EtherType::ARP.0)?,
            neighbor_discovery: None,
        })
    }

    pub fn enable_ipv6(&mut self) -> io::Result<()> {
        if self.neighbor_discovery.is_none() {
            let socket = LinkSocket::open_for_neighbor_discovery()?;
            self.neighbor_discovery = Some(Arc::new(socket));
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
        read_socket(&self.arp, |frame| Input::Neighbor(parse_arp_message(frame)));
        if let Some(socket) = &self.neighbor_discovery {
            read_socket(socket, |frame| {
                Input::Neighbor(parse_discovery_message(frame))
            });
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

    pub fn get_all(&self) -> [Option<Arc<LinkSocket>>; 3] {
        [
            Some(self.heartbeats.clone()),
            Some(self.arp.clone()),
            self.neighbor_discovery.clone(),
        ]
    }
}
