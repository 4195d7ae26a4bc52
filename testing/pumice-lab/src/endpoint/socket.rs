//! The socket of a host: a real one, or its addresses on the trunk.

use std::io;
use std::net::{SocketAddr, SocketAddrV4};

use anyhow::Context;
use pumice_io::{ReceiveBatch, SendBatch, SocketOptions, Transmit, UdpSocket};
use pumice_workload::{IncomingDatagram, OutgoingDatagram};

use crate::Placement;
use crate::trunk::{NodeAddress, PacketQueue, TrunkPacket, TrunkSocket};

const RECEIVE_BATCH_LENGTH: usize = 64;

/// What all sockets of a thread share.
pub(super) struct ThreadIo {
    pub receive_batch: ReceiveBatch,
    send_batch: SendBatch,
    pub trunk: Option<TrunkSocket>,
    /// On the trunk, device `d` of the thread's socket `s` has the number `d * socket_count + s`.
    socket_count: u32,
}

impl ThreadIo {
    pub fn new(trunk: Option<TrunkSocket>, socket_count: usize) -> Self {
        Self {
            receive_batch: ReceiveBatch::for_gro(RECEIVE_BATCH_LENGTH),
            send_batch: SendBatch::new(),
            trunk,
            socket_count: socket_count as u32,
        }
    }

    fn get_device_address(&self, socket: NodeAddress, device: u32) -> SocketAddrV4 {
        let socket_number = device * self.socket_count + socket.socket_number;
        NodeAddress {
            socket_number,
            ..socket
        }
        .into()
    }

    fn get_device(&self, address: SocketAddrV4) -> u32 {
        NodeAddress::from(address).socket_number / self.socket_count
    }
}

pub(super) enum HostSocket {
    Real(UdpSocket),
    /// The thread fills the queue from its trunk socket.
    Emulated(NodeAddress, PacketQueue),
}

impl HostSocket {
    pub fn bind(placement: &Placement, address: SocketAddr) -> anyhow::Result<Self> {
        if let (Some(_), SocketAddr::V4(address)) = (&placement.trunk, address) {
            return Ok(Self::Emulated(address.into(), PacketQueue::default()));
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
        handle_datagrams: impl FnOnce(&[IncomingDatagram<'_>]),
    ) -> io::Result<bool> {
        let mut datagrams = Vec::with_capacity(RECEIVE_BATCH_LENGTH);
        let has_more = match self {
            Self::Real(socket) => {
                io.receive_batch.receive(socket)?;
                datagrams.extend(
                    io.receive_batch
                        .iter()
                        .map(|(source, bytes)| IncomingDatagram::new(source, bytes)),
                );
                io.receive_batch.is_full()
            }
            Self::Emulated(_, queue) => {
                let (packets, has_more) = queue.pop_packets(RECEIVE_BATCH_LENGTH);
                datagrams.extend(packets.map(|packet| IncomingDatagram {
                    source: packet.source.into(),
                    bytes: packet.payload,
                    device: io.get_device(packet.destination),
                }));
                has_more
            }
        };
        handle_datagrams(&datagrams);
        Ok(has_more)
    }

    /// Returns the number of `datagrams` that a full buffer dropped.
    pub fn send<'a>(
        &self,
        io: &mut ThreadIo,
        datagrams: impl Iterator<Item = OutgoingDatagram<'a>>,
        is_device_shard: bool,
    ) -> usize {
        match self {
            Self::Real(socket) => {
                // A gateway's socket for unbundled traffic has no GRO, so the kernel splits a run
                // of device datagrams before the gateway reads them.
                let transmits = datagrams.map(|datagram| Transmit {
                    destination: datagram.destination,
                    payload: datagram.bytes,
                    is_coalescible: datagram.is_bundled || is_device_shard,
                });
                io.send_batch.send(socket, transmits).dropped_count
            }
            Self::Emulated(address, _) => {
                for OutgoingDatagram {
                    destination,
                    bytes: payload,
                    device,
                    ..
                } in datagrams
                {
                    let source = io.get_device_address(*address, device);
                    if let (Some(trunk), SocketAddr::V4(destination)) = (&mut io.trunk, destination)
                    {
                        trunk.push_packet(TrunkPacket {
                            source,
                            destination,
                            payload,
                        });
                    }
                }
                0
            }
        }
    }

    /// Returns the number of datagrams that found the receive buffer full.
    pub fn get_dropped_count(&self) -> io::Result<u64> {
        match self {
            Self::Real(socket) => Ok(socket.get_receive_queue_status()?.dropped_count.into()),
            Self::Emulated(_, queue) => Ok(queue.dropped_count),
        }
    }
}
