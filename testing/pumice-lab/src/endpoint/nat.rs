//! A NAT that gives each gateway another source address, and admits only that gateway there.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use pumice_io::{Poller, SocketOptions, UdpSocket};

/// The real sockets of such a NAT: one for each gateway.
pub(super) struct NatSockets {
    pub sockets: Vec<UdpSocket>,
    /// Readable while any of `sockets` is.
    pub poller: Poller,
    readable_indexes: Vec<usize>,
}

impl NatSockets {
    pub fn bind(ip: IpAddr, count: usize, options: SocketOptions) -> io::Result<Self> {
        let poller = Poller::new()?;
        let bind_socket = |index| {
            let socket = UdpSocket::bind(SocketAddr::new(ip, 0), options)?;
            poller.register(&socket, index).map(|()| socket)
        };
        let sockets = (0..count).map(bind_socket).collect::<io::Result<_>>()?;
        Ok(Self {
            sockets,
            poller,
            readable_indexes: Vec::new(),
        })
    }

    /// The index of the next readable socket, in rotation.
    pub fn poll_readable(&mut self) -> io::Result<Option<usize>> {
        if self.readable_indexes.is_empty() {
            (self.readable_indexes).extend(self.poller.wait(Some(Duration::ZERO))?);
        }
        Ok(self.readable_indexes.pop())
    }
}
