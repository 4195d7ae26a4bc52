//! A NAT that gives each gateway another source address, and admits only that gateway there.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use pumice_io::{Poller, ReceiveBatch, SocketOptions, UdpSocket};

/// The real sockets of such a NAT: one for each gateway.
pub(super) struct NatSockets {
    pub sockets: Vec<UdpSocket>,
    /// Readable while any of `sockets` is.
    pub poller: Poller,
    readable_indexes: VecDeque<usize>,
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
            readable_indexes: VecDeque::new(),
        })
    }

    /// Fills `batch` from the next readable socket, and returns its index.
    pub fn receive(&mut self, batch: &mut ReceiveBatch) -> io::Result<Option<usize>> {
        if self.readable_indexes.is_empty() {
            (self.readable_indexes).extend(self.poller.wait(Some(Duration::ZERO))?);
        }
        let Some(index) = self.readable_indexes.pop_front() else {
            return Ok(None);
        };
        batch.receive(&self.sockets[index])?;
        if batch.is_full() {
            self.readable_indexes.push_back(index);
        }
        Ok(Some(index))
    }

    /// Whether a socket that was readable at the last poll has not been emptied. Polling again at once
    /// would keep the thread on batches of a few datagrams.
    pub fn has_backlog(&self) -> bool {
        !self.readable_indexes.is_empty()
    }
}
