//! The parsers of datagrams, and the gossip decoder.

use std::fmt::Debug;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_node::membership::Membership;
use pumice_wire::codec::{Field, encode};
use pumice_wire::{
    Backup, ConfigSummary, CopyHeader, Datagram, EndpointHint, Eviction, FlowHandle, Frame,
    GatewayInfo, GatewayState, Heartbeat, HeartbeatAck, HeldFlow, Instant, Packet, PacketBuilder,
    ServiceRow, SessionId, SessionOption, translate_packet,
};

/// Whatever parses must encode to something that parses to the same value.
pub fn parse_datagram(input: &[u8]) {
    let Ok(datagram) = Datagram::parse(input) else {
        return;
    };
    for frame in datagram.iter_frames().flatten() {
        let mut body = vec![0; frame.get_body_length()];
        frame.write_body(&mut body);
        assert_eq!(Frame::parse(frame.get_type(), &body).as_ref(), Ok(&frame));
        match frame {
            Frame::Packet { packet } | Frame::Open { packet, .. } => check_packet(packet),
            Frame::Syn { backup, packet, .. }
            | Frame::Accept { backup, packet, .. }
            | Frame::Reject { backup, packet, .. } => {
                check_backup(backup);
                check_packet(packet);
            }
            Frame::Backup { backup } => check_backup(backup),
            Frame::Heartbeat { body } => check_field::<Heartbeat>(body),
            Frame::HeartbeatAck { body } => check_field::<HeartbeatAck>(body),
            Frame::List { entries, .. } => check_field::<GatewayInfo>(entries),
            Frame::DirectoryPage { entries, .. } => check_field::<EndpointHint>(entries),
            Frame::ConfigSummary { body } => check_field::<ConfigSummary>(body),
            Frame::ConfigPage { bytes, .. } => check_field::<CopyHeader>(bytes),
            Frame::Evictions { entries, .. } => check_field::<Eviction>(entries),
            Frame::ServicePage { rows, .. } => check_field::<ServiceRow>(rows),
            Frame::FlowPage { entries, .. } => check_field::<HeldFlow>(entries),
            Frame::FlowClose { handles, .. } => check_field::<FlowHandle>(handles),
            _ => {}
        }
    }
}

/// A datagram of every frame type, including the retired ones.
pub fn list_golden_datagrams() -> Vec<Vec<u8>> {
    let lines = include_str!("../../../golden/v3/frames.txt").lines();
    Vec::from_iter(lines.filter_map(|line| hex::decode(line.split_once(' ')?.1).ok()))
}

pub fn create_datagram_corpus() -> Vec<Vec<u8>> {
    [crate::cluster::record_traffic(), list_golden_datagrams()].concat()
}

fn check_field<T: for<'a> Field<'a> + PartialEq + Debug>(mut bytes: &[u8]) {
    if let Ok(value) = T::read(&mut bytes) {
        assert_eq!(T::read(&mut encode(&value).as_slice()), Ok(value));
    }
}

fn check_backup(backup: Backup<'_>) {
    if let Ok(contents) = backup.parse() {
        assert_eq!(contents.write(&mut [0; _]), backup);
    }
}

/// Translation must keep valid checksums valid, and change nothing but the tuple and the option.
fn check_packet(bytes: &[u8]) {
    let Ok(packet) = Packet::parse(bytes) else {
        return;
    };
    let (header, is_valid) = (packet.parse_header(), packet.verify_checksums().is_ok());
    if let Ok(option) = packet.get_session_option() {
        let session_id = SessionId(!option.session_id.0);
        let (tuple, option) = (
            packet.tuple.reverse(),
            SessionOption {
                session_id,
                ..option
            },
        );
        let mut translated = bytes.to_vec();
        translate_packet(&mut translated, &tuple, option);
        let translated = Packet::parse(&translated).expect("translation keeps the structure");
        assert_eq!(
            (translated.tuple, translated.get_session_option()),
            (tuple, Ok(option))
        );
        assert_eq!(
            (&translated.parse_header(), translated.payload),
            (&header, packet.payload)
        );
        assert!(!is_valid || translated.verify_checksums().is_ok());
    }
    if let Ok(header) = &header {
        let builder = PacketBuilder {
            tuple: packet.tuple,
            session: packet.get_session_option().ok(),
            header,
            payload: [packet.payload, &[]],
        };
        let mut rebuilt = vec![0; builder.get_length()];
        builder.write(&mut rebuilt);
        let rebuilt = Packet::parse(&rebuilt).expect("a built packet parses");
        assert_eq!(
            (rebuilt.verify_checksums(), rebuilt.parse_header().as_ref()),
            (Ok(()), Ok(header))
        );
    }
}

fn start_member(index: u8) -> Membership {
    let get_address = |index, port| SocketAddr::from(([10, 0, 0, index], port));
    let info = GatewayInfo {
        data_address: get_address(index, 7000),
        control_address: get_address(index, 7001),
        lane_count: 1,
        state: GatewayState::Ready,
    };
    Membership::new(info, &[get_address(1, 7001)], index.into(), Instant::ZERO)
}

/// Gossip is authenticated, so this is the input of a faulty or newer peer.
pub fn parse_gossip(input: &[u8]) {
    let mut member = start_member(1);
    for second in 0..3 {
        let now = Instant::ZERO + Duration::from_secs(second);
        let _ = member.handle_message(input, now);
        member.handle_timeout(now);
        while member.poll_message().is_some() {}
        member.poll_members();
    }
}

pub fn create_gossip_corpus() -> Vec<Vec<u8>> {
    let mut members = [1, 2, 3].map(start_member);
    let mut corpus = Vec::new();
    for step in 0..60 {
        let (now, index) = (
            Instant::from_micros(step as u64 * 50_000),
            step % members.len(),
        );
        members[index].handle_timeout(now);
        while let Some((destination, message)) = members[index].poll_message() {
            let is_destination = |index: &usize| {
                destination.ip() == std::net::IpAddr::from([10, 0, 0, *index as u8 + 1])
            };
            let receiver = (0..members.len())
                .find(is_destination)
                .expect("the member exists");
            members[receiver]
                .handle_message(&message, now)
                .expect("the message is genuine");
            corpus.push(message);
        }
    }
    corpus
}
