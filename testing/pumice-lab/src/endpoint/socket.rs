//! The socket of a host: a real one, or an address on the trunk.

use std::io;
use std::net::{SocketAddr, SocketAddrV4};

use anyhow::Context;
use pumice_io::{ReceiveBatch, SendBatch, SocketOptions, Transmit, UdpSocket};

use crate::Placement;
use crate::trunk::{PacketQueue, TrunkPacket, TrunkSocket};

const RECEIVE_BATCH_LENGTH: usize = 64;

/// The source and the payload of each datagram of a batch.
pub(super) type Datagrams<'a> = [(SocketAddr, &'a [u8])];

/// What all sockets of a thread share.
pub(super) struct ThreadIo {
    pub receive_batch: ReceiveBatch,
    send_batch: SendBatch,
    pub trunk: Option<TrunkSocket>,
}

impl ThreadIo {
    pub fn new(trunk: Option<TrunkSocket>) -> Self {
        Self {
            receive_batch: ReceiveBatch::for_gro(RECEIVE_BATCH_LENGTH),
            send_batch: SendBatch::new(),
            trunk,
        }
    }
}

pub(super) enum HostSocket {
    Real(UdpSocket),
    /// The thread fills the queue from its trunk socket.
    Emulated(SocketAddrV4, PacketQueue),
}

impl HostSocket {
    pub fn bind(placement: &Placement, address: SocketAddr) -> anyhow::Result<Self> {
        if let (Some(_), SocketAddr::V4(address)) = (&placement.trunk, address) {
            return Ok(Self::Emulated(address, PacketQueue::default()));
        }
        let options = SocketOptions {
            enable_gro: true,
            ..SocketOptions::default()
        };
        (UdpSocket::bind(address, options).map(Self::Real))
            .with_context(|| format!("cannot bind {address}"))
    }

    pub fn get_real_socket(&self) -> Option<&UdpSocket> {
        match self {
            Self::Real(socket) => Some(socket),
            Self::Emulated(..) => None,
        }
    }

    /// Passes one batch of datagrams to `handle_datagrams`. Returns whether more may be queued.
    pub fn receive(
        &mut self,
        io: &mut ThreadIo,
        handle_datagrams: impl FnOnce(&Datagrams<'_>),
    ) -> io::Result<bool> {
        match self {
            Self::Real(socket) => {
                io.receive_batch.receive(socket)?;
                handle_datagrams(&Vec::from_iter(io.receive_batch.iter()));
                Ok(io.receive_batch.is_full())
            }
            Self::Emulated(_, queue) => {
                let (packets, has_more) = queue.pop_packets(RECEIVE_BATCH_LENGTH);
                let mut datagrams = Vec::with_capacity(RECEIVE_BATCH_LENGTH);
                datagrams.extend(packets.map(|packet| (packet.source.into(), packet.payload)));
                handle_datagrams(&datagrams);
                Ok(has_more)
            }
        }
    }

    /// Returns the number of `transmits` that a full buffer dropped.
    pub fn send<'a>(
        &self,
        io: &mut ThreadIo,
        transmits: impl Iterator<Item = Transmit<'a>>,
    ) -> usize {
        let source = match self {
            Self::Real(socket) => return io.send_batch.send(socket, transmits).dropped_count,
            Self::Emulated(address, _) => *address,
        };
        for Transmit {
            destination,
            payload,
            ..
        } in transmits
        {
            if let (Some(trunk), SocketAddr::V4(destination)) = (&mut io.trunk, destination) {
                trunk.push_packet(TrunkPacket {
                    source,
                    destination,
                    payload,
                });
            }
        }
        0
    }

    /// Returns the number of datagrams that found the receive buffer full.
    pub fn get_dropped_count(&self) -> io::Result<u64> {
        match self {
            Self::Real(socket) => Ok(socket.get_receive_queue_status()?.dropped_count.into()),
            Self::Emulated(_, queue) => Ok(queue.dropped_count),
        }
    }
}
