//! The socket of a host: a real one, or its addresses on the trunk.

use std::io;
use std::net::{SocketAddr, SocketAddrV4};
use std::os::fd::{AsFd, BorrowedFd};

use anyhow::Context;
use pumice_io::{ReceiveBatch, SendBatch, SocketOptions, Transmit, UdpSocket};
use pumice_workload::{IncomingDatagram, OutgoingDatagram, SocketId};

use super::nat::NatSockets;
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

pub(super) struct HostSocket {
    pub kind: SocketKind,
    /// Behind a NAT, the gateways in the order of their mappings. Otherwise it is empty.
    mapped_gateways: Vec<SocketAddr>,
}

pub(super) enum SocketKind {
    Real(UdpSocket),
    Translated(NatSockets),
    /// The thread fills the queue from its trunk socket.
    Emulated(NodeAddress, PacketQueue),
}

impl HostSocket {
    pub fn bind(placement: &Placement, id: SocketId) -> anyhow::Result<Self> {
        let (plan, address) = (&placement.plan, placement.sockets[&id]);
        let gateways = (plan.options.gateways.values()).filter(|_| plan.has_nat(id));
        let mapped_gateways = Vec::from_iter(gateways.map(|gateway| gateway.data));
        let options = SocketOptions {
            enable_gro: true,
            ..SocketOptions::default()
        };
        let kind = match (&placement.trunk, address, mapped_gateways.len()) {
            (Some(_), SocketAddr::V4(address), _) => {
                Ok(SocketKind::Emulated(address.into(), PacketQueue::default()))
            }
            (_, _, 0) => UdpSocket::bind(address, options).map(SocketKind::Real),
            (_, _, count) => {
                NatSockets::bind(address.ip(), count, options).map(SocketKind::Translated)
            }
        };
        Ok(Self {
            kind: kind.with_context(|| format!("cannot bind {address}"))?,
            mapped_gateways,
        })
    }

    /// What is readable while datagrams wait, unless they come through the trunk.
    pub fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        match &self.kind {
            SocketKind::Real(socket) => Some(socket.as_fd()),
            SocketKind::Translated(nat) => Some(nat.poller.as_fd()),
            SocketKind::Emulated(..) => None,
        }
    }

    /// Passes one batch of datagrams to `handle_datagrams`. Returns whether more may be queued.
    pub fn receive(
        &mut self,
        io: &mut ThreadIo,
        handle_datagrams: impl FnOnce(&[IncomingDatagram<'_>]),
    ) -> io::Result<bool> {
        let mut datagrams = Vec::with_capacity(RECEIVE_BATCH_LENGTH);
        let gateways = &self.mapped_gateways;
        let mapping_count = gateways.len().max(1) as u32;
        let has_more = match &mut self.kind {
            SocketKind::Translated(nat) => {
                if let Some(index) = nat.receive(&mut io.receive_batch)? {
                    let admitted =
                        (io.receive_batch.iter()).filter(|(source, _)| *source == gateways[index]);
                    datagrams.extend(
                        admitted.map(|(source, bytes)| IncomingDatagram::new(source, bytes)),
                    );
                }
                nat.has_backlog()
            }
            SocketKind::Real(socket) => {
                io.receive_batch.receive(socket)?;
                datagrams.extend(
                    io.receive_batch
                        .iter()
                        .map(|(source, bytes)| IncomingDatagram::new(source, bytes)),
                );
                io.receive_batch.is_full()
            }
            SocketKind::Emulated(_, queue) => {
                let (packets, has_more) = queue.pop_packets(RECEIVE_BATCH_LENGTH);
                let is_admitted = |packet: &TrunkPacket<'_>| {
                    let index = io.get_device(packet.destination) % mapping_count;
                    (gateways.get(index as usize))
                        .is_none_or(|&gateway| gateway == packet.source.into())
                };
                datagrams.extend(packets.filter(is_admitted).map(|packet| IncomingDatagram {
                    source: packet.source.into(),
                    bytes: packet.payload,
                    device: io.get_device(packet.destination) / mapping_count,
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
        let gateways = &self.mapped_gateways;
        // A gateway's socket for unbundled traffic has no GRO, so the kernel splits a run
        // of device datagrams before the gateway reads them.
        let create_transmit = |datagram: OutgoingDatagram<'a>| Transmit {
            destination: datagram.destination,
            payload: datagram.bytes,
            is_coalescible: datagram.is_bundled || is_device_shard,
        };
        match &self.kind {
            SocketKind::Real(socket) => {
                (io.send_batch.send(socket, datagrams.map(create_transmit))).dropped_count
            }
            SocketKind::Translated(nat) => {
                let transmits = Vec::from_iter(datagrams.map(create_transmit));
                let reports = nat.sockets.iter().zip(gateways).map(|(socket, &gateway)| {
                    let selected =
                        (transmits.iter()).filter(|transmit| transmit.destination == gateway);
                    io.send_batch.send(socket, selected.copied())
                });
                reports.map(|report| report.dropped_count).sum()
            }
            SocketKind::Emulated(address, _) => {
                for OutgoingDatagram {
                    destination,
                    bytes: payload,
                    device,
                    ..
                } in datagrams
                {
                    let index = gateways.iter().position(|&gateway| gateway == destination);
                    let mapping = device * gateways.len().max(1) as u32 + index.unwrap_or(0) as u32;
                    let source = io.get_device_address(*address, mapping);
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
        match &self.kind {
            SocketKind::Translated(nat) => (nat.sockets.iter())
                .map(|socket| Ok(u64::from(socket.get_receive_queue_status()?.dropped_count)))
                .sum(),
            SocketKind::Real(socket) => Ok(socket.get_receive_queue_status()?.dropped_count.into()),
            SocketKind::Emulated(_, queue) => Ok(queue.dropped_count),
        }
    }
}
