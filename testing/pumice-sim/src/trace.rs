//! Inspection of datagrams: the frames and sessions in one, and one line of text for it.

use std::fmt::Write;

use pumice_wire::codec::Field;
use pumice_wire::{Backup, Frame, Heartbeat, HeartbeatAck, Packet, SessionId};
use pumice_workload::{iter_frames, iter_sessions};

use crate::Datagram;

impl Datagram {
    /// Whether the datagram parses, and its header has `flags`.
    pub fn has_flags(&self, flags: pumice_wire::DatagramFlags) -> bool {
        pumice_wire::Datagram::parse(&self.bytes)
            .is_ok_and(|parsed| parsed.header.flags.contains(flags))
    }

    /// The frames that parse.
    pub fn iter_frames(&self) -> impl Iterator<Item = Frame<'_>> {
        iter_frames(&self.bytes)
    }

    /// The inner packets, handshake segments included.
    pub fn iter_packets(&self) -> impl Iterator<Item = Packet<'_>> {
        self.iter_frames().filter_map(|frame| parse_packet(&frame))
    }

    /// The sessions that the frames name, those of a relayed datagram included.
    pub fn list_sessions(&self) -> Vec<SessionId> {
        let relayed = self.iter_frames().filter_map(|frame| match frame {
            Frame::Relay { datagram, .. } => Some(datagram),
            _ => None,
        });
        relayed
            .chain([&self.bytes[..]])
            .flat_map(iter_sessions)
            .collect()
    }
}

fn parse_packet<'a>(frame: &Frame<'a>) -> Option<Packet<'a>> {
    match *frame {
        Frame::Packet { packet }
        | Frame::Open { packet, .. }
        | Frame::Syn { packet, .. }
        | Frame::Accept { packet, .. }
        | Frame::Plain { packet, .. }
        | Frame::PlainSyn { packet, .. }
        | Frame::PlainReturn { packet, .. }
        | Frame::Reject { packet, .. } => Packet::parse(packet).ok(),
        _ => None,
    }
}

/// Formats the addresses, flags and frames of `datagram` on one line.
pub fn describe_datagram(datagram: &Datagram) -> String {
    format!(
        "{} > {}{}",
        datagram.source,
        datagram.destination,
        describe_payload(&datagram.bytes)
    )
}

fn describe_payload(bytes: &[u8]) -> String {
    let datagram = match pumice_wire::Datagram::parse(bytes) {
        Ok(datagram) => datagram,
        Err(error) => return format!(" {error}"),
    };
    let mut text = format!(" lane={}", datagram.header.lane);
    for (name, _) in datagram.header.flags.iter_names() {
        let _ = write!(text, " {}", name.to_lowercase());
    }
    if let Some(trailer) = datagram.trailer {
        let _ = write!(text, " as={}/{}", trailer.endpoint_id, trailer.incarnation);
    }
    for frame in datagram.iter_frames() {
        let description =
            frame.map_or_else(|error| error.to_string(), |frame| describe_frame(&frame));
        let _ = write!(text, " | {description}");
    }
    text
}

fn describe_frame(frame: &Frame<'_>) -> String {
    let prefix = match *frame {
        Frame::Packet { .. } => "Packet".into(),
        Frame::Plain { .. } | Frame::PlainSyn { .. } => "Plain".into(),
        Frame::PlainReturn { .. } => "PlainReturn".into(),
        Frame::Open {
            retransmission_count,
            ..
        } => format!("Open retransmission={retransmission_count}"),
        Frame::Syn { attempt, .. } => format!("Syn attempt={attempt}"),
        Frame::Accept { nonce, .. } => format!("Accept nonce={nonce}"),
        Frame::Reject {
            reason, free_port, ..
        } => format!("Reject {reason:?} free_port={free_port}"),
        Frame::Refuse { nonce, reason } => format!("Refuse {nonce} {reason:?}"),
        Frame::Query { session_id } => format!("Query {session_id}"),
        Frame::Deny {
            session_id,
            peer_id,
            reason,
        } => format!("Deny {session_id} {reason:?} peer={peer_id}"),
        Frame::TaggedDeny {
            session_id,
            peer_id,
            ..
        } => format!("TaggedDeny {session_id} peer={peer_id}"),
        Frame::SynReceipt { session_id, .. } => format!("SynReceipt {session_id}"),
        Frame::Reset { session_id, cause } => format!("Reset {session_id} {cause:?}"),
        Frame::Unreachable { session_id } => format!("Unreachable {session_id}"),
        Frame::Backup { backup } => format!("Backup {}", describe_backup(backup)),
        Frame::Reseal { backup } => format!("Reseal {}", describe_backup(backup)),
        Frame::Repair { backup, .. } => format!("Repair {}", describe_backup(backup)),
        Frame::Probe { .. } => "Probe".into(),
        Frame::ProbeReply { .. } => "ProbeReply".into(),
        Frame::ListRequest { offset, .. } => format!("ListRequest offset={offset}"),
        Frame::List {
            total_count,
            offset,
            ..
        } => format!("List offset={offset} total={total_count}"),
        Frame::Heartbeat { mut body } => match Heartbeat::read(&mut body) {
            Ok(Heartbeat {
                epoch,
                nonce,
                is_goodbye,
                flow_count,
                ..
            }) => format!(
                "Heartbeat epoch={epoch} nonce={} flows={flow_count} goodbye={is_goodbye}",
                nonce.issued_micros
            ),
            Err(error) => format!("Heartbeat {error}"),
        },
        Frame::HeartbeatAck { mut body } => match HeartbeatAck::read(&mut body) {
            Ok(HeartbeatAck {
                verdict,
                nonce,
                gateway,
                ..
            }) => {
                format!(
                    "HeartbeatAck {verdict:?} nonce={} {:?}",
                    nonce.issued_micros, gateway.state
                )
            }
            Err(error) => format!("HeartbeatAck {error}"),
        },
        Frame::AddressChallenge {
            session_id,
            segment_counter,
            record_counter,
            ..
        } => format!(
            "AddressChallenge {session_id} segment={} record={}",
            segment_counter.0, record_counter.0
        ),
        Frame::AddressProof { claim, .. } => format!(
            "AddressProof {} counter={}",
            claim.session_id, claim.address_counter.0
        ),
        Frame::Relay { source, datagram } => {
            format!("Relay {source} ({} )", describe_payload(datagram))
        }
        _ => format!("{frame:?}").chars().take(120).collect(),
    };
    match parse_packet(frame).and_then(describe_packet) {
        Some(packet) => format!("{prefix} {packet}"),
        None => prefix,
    }
}

fn describe_backup(backup: Backup<'_>) -> String {
    match backup.parse() {
        Ok(contents) => format!("{} key={}", contents.session_id, contents.key_id),
        Err(error) => error.to_string(),
    }
}

fn describe_packet(packet: Packet<'_>) -> Option<String> {
    let (option, header) = (
        packet
            .get_session_option()
            .unwrap_or(pumice_wire::SessionOption {
                endpoint_id: Default::default(),
                session_id: Default::default(),
            }),
        packet.parse_header().ok()?,
    );
    let flags: String = header
        .flags
        .iter_names()
        .map(|(name, _)| &name[..1])
        .collect();
    Some(format!(
        "{} id={} {} [{flags}] seq={} ack={} window={} length={}",
        option.session_id,
        option.endpoint_id,
        packet.tuple,
        header.sequence.0,
        header.acknowledgment.0,
        header.window,
        packet.payload.len()
    ))
}
