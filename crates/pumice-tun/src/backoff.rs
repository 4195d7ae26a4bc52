//! Undoes the retransmission backoff that a socket has built up while no agent ran.
//!
//! Linux halves its timeout for each ICMP "no route" that quotes the oldest unacknowledged segment
//! (RFC 6069). The socket would otherwise wait up to as long again as the agent was down.

use std::net::IpAddr;

use etherparse::icmpv4::DestUnreachableHeader;
use etherparse::icmpv6::DestUnreachableCode;
use etherparse::{Icmpv4Type, Icmpv6Type, IpHeaders, PacketBuilder, PacketBuilderStep};
use pumice_io::tun::OFFLOAD_HEADER_LENGTH;
use pumice_wire::{SequenceNumber, Tuple};

const HOP_LIMIT: u8 = 64;

/// A socket whose retransmission timeout has doubled.
pub(crate) struct Backoff {
    /// From the local end to the remote one.
    pub tuple: Tuple,
    /// The kernel's oldest unacknowledged sequence number.
    pub sequence: SequenceNumber,
    pub doubling_count: u8,
}

fn start_packet(source: IpAddr, destination: IpAddr) -> Option<PacketBuilderStep<IpHeaders>> {
    match (source, destination) {
        (IpAddr::V4(from), IpAddr::V4(to)) => {
            Some(PacketBuilder::ipv4(from.octets(), to.octets(), HOP_LIMIT))
        }
        (IpAddr::V6(from), IpAddr::V6(to)) => {
            Some(PacketBuilder::ipv6(from.octets(), to.octets(), HOP_LIMIT))
        }
        _ => None,
    }
}

impl Backoff {
    /// Makes the socket retransmit within its base timeout, by passing packets to `write`.
    pub fn revert(&self, mut write: impl FnMut(&[u8])) {
        let Some(packet) = self.build_error() else {
            return;
        };
        // Each ICMP error undoes one doubling (RFC 6069). One extra covers the doubling after the
        // retransmission that they trigger.
        for _ in 0..=self.doubling_count {
            write(&packet);
        }
    }

    fn build_error(&self) -> Option<Vec<u8>> {
        let (local, remote) = (self.tuple.source, self.tuple.destination);
        let (mut quote, mut packet) = (Vec::new(), vec![0; OFFLOAD_HEADER_LENGTH]);
        let segment =
            start_packet(local.ip, remote.ip)?.tcp(local.port, remote.port, self.sequence.0, 0);
        segment.write(&mut quote, &[]).ok()?;
        let builder = start_packet(remote.ip, local.ip)?;
        let result = match local.ip {
            IpAddr::V4(_) => builder
                .icmpv4(Icmpv4Type::DestinationUnreachable(
                    DestUnreachableHeader::Network,
                ))
                .write(&mut packet, &quote),
            IpAddr::V6(_) => builder
                .icmpv6(Icmpv6Type::DestinationUnreachable(
                    DestUnreachableCode::NoRoute,
                ))
                .write(&mut packet, &quote),
        };
        result.ok().map(|()| packet)
    }
}
