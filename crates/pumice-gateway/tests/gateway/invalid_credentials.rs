//! A sender whose credential has become invalid, and which ignores that.

use pumice_gateway::{ClusterKeys, Secret, Settings, StandbySecret};
use pumice_wire::*;

use crate::fixture::*;
use crate::groups::{GROUP_ID, create_group, enroll_host};

/// Opens a flow to `backend`, and returns a function that tells whether the gateway forwards the
/// backend's segment to a device, its segment to a plain client, and its SYN to a server.
fn create_probe(
    gateway: &mut Gateway,
    backend: &Peer,
) -> impl Fn(&mut Gateway) -> [bool; 3] + use<> {
    let (backend, device) = (backend.clone(), Peer::create_device());
    let flow = gateway.open_flow(&device, 5000, SERVICE, &backend);
    let tuple = Tuple {
        source: parse_inner(SERVICE),
        destination: parse_inner("100.64.0.1:5000"),
    };
    let header = SegmentHeader {
        flags: TcpFlags::ACK,
        ..SegmentHeader::default()
    };
    move |gateway| {
        let output = gateway.send_packet(&backend, &flow.response[0]);
        let reaches_device =
            (output.get_frames(&device).iter()).any(|frame| matches!(frame, Frame::Packet { .. }));
        let token = (backend.credential.as_ref().unwrap()).compute_link_token(backend.incarnation);
        let packet = &PacketBuilder::for_plain_header(tuple, &header).to_vec();
        gateway.send_frame(&backend, Frame::Plain { token, packet });
        let mut reaches_client = false;
        (gateway.worker).drain_plain_packets(|| gateway.now, |_| reaches_client = true);
        let output = gateway.send_open(&backend, gateway.now.as_micros() as u16, SERVER);
        let reaches_server = !output.get_frames(&Peer::create_server()).is_empty();
        [reaches_device, reaches_client, reaches_server]
    }
}

fn create_gateway() -> Gateway {
    Gateway::new(10, |config| config.holder_timeout = Some(SECOND * 120))
}

#[test]
fn host_of_a_revoked_group_sends_nothing() {
    let mut gateway = create_gateway();
    let enrollment = enroll_host(&mut gateway, &create_group(), [10, 1, 0, 5]);
    let mut host = enrollment.unwrap().unwrap();
    gateway.register(&mut host);
    let run_probe = create_probe(&mut gateway, &host);
    assert_eq!(run_probe(&mut gateway), [true; 3]);
    gateway.replace_settings(|settings| settings.revoked_endpoints = [GROUP_ID].into());
    assert_eq!(run_probe(&mut gateway), [false; 3]);
}

#[test]
fn endpoint_sends_nothing_while_its_secret_is_retired() {
    let (mut gateway, mut backend) = (create_gateway(), Peer::create_inside(1));
    gateway.register(&mut backend);
    let run_probe = create_probe(&mut gateway, &backend);
    let previous = StandbySecret::Previous(ClusterKeys::from_seed([1; 32]).cluster_secret);
    for (standby_secret, is_accepted) in [
        (Some(previous.clone()), true),
        (None, false),
        (Some(previous), true),
    ] {
        gateway.replace_settings(|Settings { keys, .. }| {
            (keys.cluster_secret, keys.standby_secret) = (Secret([5; 32]), standby_secret);
        });
        if is_accepted {
            gateway.register(&mut backend);
        }
        gateway.advance(MILLISECOND);
        assert_eq!(run_probe(&mut gateway), [is_accepted; 3]);
    }
}
