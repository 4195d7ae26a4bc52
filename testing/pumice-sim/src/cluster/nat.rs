//! A NAT in front of one host, in the terms of RFC 4787.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use pumice_agent::{Agent, AgentConfig};
use pumice_check::{Micros, SECOND};
use pumice_wire::Instant;

use crate::Datagram;

/// How a NAT maps and filters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NatKind {
    /// One port for all destinations, which anyone may use.
    FullCone,
    /// One port for all destinations, which only those may use.
    PortRestricted,
    /// One port for each destination, which only that one may use.
    Symmetric,
}

impl NatKind {
    /// Every kind.
    pub const ALL: [Self; 3] = [Self::FullCone, Self::PortRestricted, Self::Symmetric];
}

/// Translates the datagrams of one private address. Its new mappings never get an old one's port.
#[derive(Debug)]
pub struct Nat {
    /// The source of translated datagrams.
    pub public_ip: IpAddr,
    /// A mapping ends this long after its last outbound datagram.
    pub timeout: Micros,
    kind: NatKind,
    private_address: SocketAddr,
    /// For each destination, the public port and the time of the last outbound datagram.
    mappings: BTreeMap<SocketAddr, (u16, Micros)>,
    last_port: u16,
    /// Another device, which receives every datagram that no mapping admits.
    neighbour: Option<Box<Agent>>,
}

impl Nat {
    /// Every public port is above this.
    pub const PORT_BASE: u16 = 20_000;

    /// A NAT with a timeout of 30 s, the shortest in common use.
    pub fn new(kind: NatKind, private_address: SocketAddr, public_ip: IpAddr) -> Self {
        Self {
            public_ip,
            timeout: 30 * SECOND,
            kind,
            private_address,
            mappings: BTreeMap::new(),
            last_port: Self::PORT_BASE,
            neighbour: None,
        }
    }

    /// Makes the NAT reuse each port for a device without flows, as soon as and wherever it is free.
    #[must_use]
    pub fn with_port_reuse(mut self) -> Self {
        let config = AgentConfig {
            socket_identity: u64::MAX,
            ..AgentConfig::default()
        };
        self.neighbour = Some(Agent::new(config, [0; 32], 0, Instant::ZERO).into());
        self
    }

    /// Forgets every mapping, as after a restart.
    pub fn clear_mappings(&mut self) {
        self.mappings.clear();
    }

    /// Rewrites the source of `datagram`, if it is the private address.
    pub(super) fn translate_outbound(&mut self, now: Micros, datagram: &mut Datagram) {
        if datagram.source != self.private_address {
            return;
        }
        (self.mappings).retain(|_, (_, time)| now - *time < self.timeout);
        let mapping = match self.kind {
            NatKind::Symmetric => self.mappings.get(&datagram.destination),
            _ => self.mappings.values().next(),
        };
        let port = mapping.map_or(self.last_port + 1, |&(port, _)| port);
        self.last_port = self.last_port.max(port);
        self.mappings.insert(datagram.destination, (port, now));
        datagram.source = SocketAddr::new(self.public_ip, port);
    }

    /// Rewrites the destination of `datagram`, if a mapping admits it. Otherwise appends the neighbour's
    /// answers to `replies`.
    pub(super) fn translate_inbound(
        &mut self,
        now: Micros,
        datagram: &mut Datagram,
        replies: &mut Vec<Datagram>,
    ) {
        let is_admitted = self.mappings.iter().any(|(&remote, &(port, time))| {
            datagram.destination == SocketAddr::new(self.public_ip, port)
                && now - time < self.timeout
                && (remote == datagram.source || self.kind == NatKind::FullCone)
        });
        if is_admitted {
            datagram.destination = self.private_address;
        } else if let Some(neighbour) = &mut self.neighbour
            && datagram.destination.ip() == self.public_ip
            && datagram.destination.port() > Self::PORT_BASE
        {
            let time = Instant::from_micros(now);
            neighbour.handle_datagram(time, datagram.source, &datagram.bytes, &mut |_| {});
            neighbour.flush(|transmits| {
                replies.extend(transmits.map(|transmit| {
                    Datagram::new(datagram.destination, transmit.destination, transmit.bytes)
                }));
            });
        }
    }
}
