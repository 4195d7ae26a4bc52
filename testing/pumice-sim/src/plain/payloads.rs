//! P2 on the wire: a peer's payload goes only to a host that has held its connection, or a later one on its tuple.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use hashbrown::HashMap;
use pumice_wire::{Frame, Packet, SequenceNumber, TcpFlags, Tuple};

use crate::Datagram;
use crate::cluster::PLAIN_PEER_PORT;

/// The connections on one tuple. Their **generation** counts the peer's SYNs, without retransmissions.
#[derive(Default)]
struct TupleHistory {
    initial_sequences: Vec<SequenceNumber>,
    /// By the sequence number with which the peer has sent the payload.
    payload_generations: HashMap<u32, usize>,
    /// The latest connection that each host has answered with other than an RST, or has taken over.
    holder_generations: HashMap<SocketAddr, usize>,
}

impl TupleHistory {
    fn record_peer_packet(&mut self, packet: &Packet<'_>) {
        let (flags, sequence) = (packet.get_flags(), packet.get_sequence());
        if flags & (TcpFlags::SYN | TcpFlags::ACK) == TcpFlags::SYN
            && self.initial_sequences.last() != Some(&sequence)
        {
            self.initial_sequences.push(sequence);
        }
        if !packet.payload.is_empty() {
            (self.payload_generations).insert(sequence.0, self.initial_sequences.len());
        }
    }

    /// Records that `host` expects `next_sequence`. Only the number after a SYN proves a new generation.
    fn record_holder(&mut self, host: SocketAddr, next_sequence: SequenceNumber) {
        let index = (self.initial_sequences.iter()).rposition(|&own| own + 1 == next_sequence);
        let generation = self.holder_generations.entry(host).or_default();
        *generation = index.map_or(0, |index| index + 1).max(*generation);
    }

    fn may_receive(&self, host: SocketAddr, sequence: SequenceNumber) -> bool {
        let generation = self.payload_generations.get(&sequence.0).copied();
        (self.holder_generations.get(&host))
            .is_some_and(|&own| own >= generation.unwrap_or(self.initial_sequences.len()))
    }
}

/// Observes every datagram that is sent.
#[derive(Default)]
pub(super) struct PayloadAudit {
    /// By the tuple of the peers' packets.
    histories: HashMap<Tuple, TupleHistory>,
    pub payload_count: u64,
    pub failures: BTreeSet<String>,
}

impl PayloadAudit {
    pub fn inspect_datagram(&mut self, datagram: &Datagram) {
        let (source, destination) = (datagram.source, datagram.destination);
        if destination.port() == PLAIN_PEER_PORT {
            return;
        }
        for frame in datagram.iter_frames() {
            let (Frame::Plain { packet, .. } | Frame::CookieSyn { packet, .. }) = frame else {
                continue;
            };
            let Ok(packet) = Packet::parse(packet) else {
                continue;
            };
            let tuple = packet.tuple;
            if source.port() == PLAIN_PEER_PORT {
                (self.histories.entry(tuple).or_default()).record_peer_packet(&packet);
            } else if let Some(history) = self.histories.get_mut(&tuple) {
                if matches!(frame, Frame::CookieSyn { .. }) {
                    history.record_holder(destination, packet.get_sequence() + 1);
                } else if !packet.payload.is_empty() {
                    self.payload_count += 1;
                    if !history.may_receive(destination, packet.get_sequence()) {
                        self.failures.insert(format!(
                            "P2: {source} sent a payload of {tuple} to {destination}, which has not held its connection"
                        ));
                    }
                }
            } else if !packet.get_flags().contains(TcpFlags::RST)
                && let Some(history) = self.histories.get_mut(&tuple.reverse())
            {
                history.record_holder(source, packet.get_acknowledgment());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::OnceCell;
    use std::rc::Rc;

    use pumice_check::SECOND;
    use pumice_wire::{LinkToken, PacketBuilder, SegmentHeader};

    use super::*;
    use crate::plain::PlainRun;
    use crate::{FIRST_PLAIN_SEED, FilterAction, SERVICE, TestCluster};

    /// The other host returns the segment and the stream stays intact, so only the audit can tell.
    #[test]
    fn one_payload_at_another_backend_violates_p2() {
        let mut cluster = TestCluster::with_seed(FIRST_PLAIN_SEED);
        let host_addresses = Rc::new(OnceCell::<Vec<SocketAddr>>::new());
        let known_addresses = host_addresses.clone();
        let mut is_pending = true;
        cluster.network.add_rule(move |datagram| {
            let hosts = known_addresses.get().map_or(&[][..], Vec::as_slice);
            let has_payload = datagram.iter_frames().any(|frame| {
                matches!(frame, Frame::Plain { packet, .. } if !Packet::parse(packet).unwrap().payload.is_empty())
            });
            match hosts.iter().position(|&host| host == datagram.destination) {
                Some(index) if has_payload && std::mem::take(&mut is_pending) => {
                    FilterAction::Redirect(hosts[(index + 1) % hosts.len()])
                }
                _ => FilterAction::Pass,
            }
        });
        let mut run = PlainRun::new(FIRST_PLAIN_SEED, cluster);
        run.add_host();
        run.cluster.run_for(3 * SECOND);
        host_addresses.get_or_init(|| {
            Vec::from_iter((run.hosts.iter()).map(|&(id, _)| run.cluster.get_address(id)))
        });
        let failures = run.run_to_end().failures;
        assert!(
            matches!(&failures[..], [failure] if failure.contains("sent a payload")),
            "{failures:#?}"
        );
    }

    #[test]
    fn former_holder_may_receive_only_the_payloads_of_its_own_connection() {
        let create_address = |host: u8, port| SocketAddr::from(([10, 0, 0, host], port));
        let [gateway, former, holder] = [1, 2, 3].map(|host| create_address(host, 7400));
        let peer = create_address(4, PLAIN_PEER_PORT);
        let tuple = Tuple {
            source: peer.into(),
            destination: SERVICE,
        };
        let create_datagram = |(source, destination), tuple, flags, number, payload: &[u8]| {
            let header = SegmentHeader {
                sequence: SequenceNumber(number),
                acknowledgment: SequenceNumber(number),
                flags,
                ..SegmentHeader::default()
            };
            let builder = PacketBuilder {
                payload: [payload, &[]],
                ..PacketBuilder::for_plain_header(tuple, &header)
            };
            let (token, packet) = (LinkToken::default(), &builder.to_vec());
            Datagram::from_frame(source, destination, Frame::Plain { token, packet })
        };
        let (syn, ack) = (TcpFlags::SYN, TcpFlags::ACK);
        for (host, sequence, failure_count) in
            [(former, 101, 0), (holder, 901, 0), (former, 901, 1)]
        {
            let mut audit = PayloadAudit::default();
            for datagram in [
                create_datagram((peer, gateway), tuple, syn, 100, b""),
                create_datagram((former, gateway), tuple.reverse(), syn | ack, 101, b""),
                create_datagram((peer, gateway), tuple, ack, 101, b"old"),
                create_datagram((peer, gateway), tuple, syn, 900, b""),
                create_datagram((former, gateway), tuple.reverse(), ack, 104, b""),
                create_datagram((holder, gateway), tuple.reverse(), syn | ack, 901, b""),
                create_datagram((peer, gateway), tuple, ack, 901, b"new"),
                create_datagram((gateway, host), tuple, ack, sequence, b"any"),
            ] {
                audit.inspect_datagram(&datagram);
            }
            assert_eq!(audit.failures.len(), failure_count, "{host} {sequence}");
        }
    }
}
