//! Packets with a bit error. The XDP program's rings skip the UDP checksum that would catch it.

use pumice_gateway::FlowLogMode;
use pumice_wire::*;

use crate::fixture::*;

/// In an IPv4 packet.
const FLAGS_OFFSET: usize = 33;

#[test]
fn no_bit_error_resets_a_flow_or_reaches_the_flow_log() {
    let ((mut gateway, backend), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    let flow = gateway.open_flow(&device, 5000, SERVICE, &backend);
    // One bit of the backend's identifier turns it into each of these.
    let revoked_ids = (1..32).map(|bit| EndpointId(backend.get_id().0 ^ 1 << bit));
    gateway.replace_settings(|settings| settings.revoked_endpoints = revoked_ids.collect());
    gateway.worker.set_flow_log_mode(FlowLogMode::Enabled);
    for bit in 0..8 * flow.request[0].len() {
        let mut packet = flow.request[0].clone();
        packet[bit / 8] ^= 1 << (bit % 8);
        let output = gateway.send_packet(&device, &packet);
        assert_eq!(output.get_frames(&device), [], "bit {bit}");
        assert_eq!(gateway.worker.drain_flow_events().count(), 0, "bit {bit}");
    }
}

#[test]
fn plain_packet_with_a_false_fin_is_not_logged() {
    let (mut gateway, backend) =
        Gateway::with_backend(|config| config.holder_timeout = Some(SECOND * 120));
    gateway.worker.set_flow_log_mode(FlowLogMode::Enabled);
    let tuple = Tuple {
        source: parse_inner(SERVICE),
        destination: parse_inner("100.64.0.1:5000"),
    };
    let header = SegmentHeader {
        flags: TcpFlags::ACK,
        ..SegmentHeader::default()
    };
    let packet = &mut PacketBuilder::for_plain_header(tuple, &header).to_vec();
    packet[FLAGS_OFFSET] ^= TcpFlags::FIN.bits();
    let token = (backend.credential.as_ref().unwrap()).compute_link_token(backend.incarnation);
    gateway.send_frame(&backend, Frame::Plain { token, packet });
    assert_eq!(gateway.worker.drain_flow_events().count(), 0);
    assert_eq!(gateway.get_drop(ParseError::BadChecksum.into()), 1);
}
