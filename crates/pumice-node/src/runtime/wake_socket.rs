//! Sends UDP datagrams from other gateways' addresses.
//!
//! The socket is raw: one that was bound to such an address would keep a gateway on the same host from restarting.

use std::io;
use std::net::{IpAddr, SocketAddr};

use etherparse::PacketBuilder;
use pumice_gateway::WakeDatagram;
use socket2::{Domain, Protocol, Socket, Type};

/// With this protocol a raw socket takes whole IP packets, and receives nothing.
const IPPROTO_RAW: i32 = 255;
const HOP_LIMIT: u8 = 64;

pub(super) struct WakeSocket(Socket);

impl WakeSocket {
    /// A socket for the IP version of `data_address`. It needs `CAP_NET_RAW`.
    pub fn open(data_address: SocketAddr) -> io::Result<Self> {
        let domain = Domain::for_address(data_address);
        let socket = Socket::new(domain, Type::RAW, Some(Protocol::from(IPPROTO_RAW)))?;
        socket.set_nonblocking(true)?;
        Ok(Self(socket))
    }

    pub fn send_datagram(&self, datagram: &WakeDatagram) -> io::Result<()> {
        let (source, destination) = (datagram.source, datagram.destination);
        let builder = match (source.ip(), destination.ip()) {
            (IpAddr::V4(source), IpAddr::V4(destination)) => {
                PacketBuilder::ipv4(source.octets(), destination.octets(), HOP_LIMIT)
            }
            (IpAddr::V6(source), IpAddr::V6(destination)) => {
                PacketBuilder::ipv6(source.octets(), destination.octets(), HOP_LIMIT)
            }
            _ => return Err(io::ErrorKind::InvalidInput.into()),
        };
        let mut packet = Vec::new();
        (builder.udp(source.port(), destination.port()))
            .write(&mut packet, &datagram.payload)
            .map_err(io::Error::other)?;
        let address = SocketAddr::new(destination.ip(), 0);
        self.0.send_to(&packet, &address.into()).map(drop)
    }
}
