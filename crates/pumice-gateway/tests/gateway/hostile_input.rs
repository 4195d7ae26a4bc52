//! Valid datagrams, mutated and shuffled, and signed again so that they pass authentication.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use pumice_wire::*;

use crate::fixture::*;

/// The datagram, the sender, a byte to change, the change, and the milliseconds to wait.
type Step = (usize, usize, usize, u8, u32);

fn run_steps(steps: &[Step]) -> Vec<Output> {
    let (mut gateway, backend) = Gateway::with_backend(|config| {
        (
            config.cache_capacity,
            config.max_recovery_count,
            config.max_held_bytes,
        ) = (1, 3, 1024);
    });
    let peers = [Peer::create_device(), backend, Peer::create_server()];
    let [device, backend, server] = &peers;
    let offer = Offer::parse(
        gateway
            .send_open(device, 9, SERVICE_IPV6)
            .get_only_frame(backend),
    );
    let mut datagrams = vec![
        device.encode_open(1, SERVICE, 0),
        backend.encode_heartbeat(gateway.now),
        offer.encode_accept(backend),
        offer.encode_reject(backend, RejectReason::Conflict, 2000),
    ];
    for flow in [
        gateway.open_flow(device, 1, SERVICE, backend),
        gateway.open_flow(backend, 1, SERVER, server),
    ] {
        let (session_id, backup) = (flow.session_id, Backup(&flow.backup));
        datagrams.extend(
            [
                Frame::Packet {
                    packet: &flow.request[0],
                },
                Frame::Packet {
                    packet: &flow.response[0],
                },
                Frame::Backup { backup },
                Frame::Reseal { backup },
                Frame::Deny {
                    session_id,
                    peer_id: backend.get_id(),
                    reason: DenyReason::Unknown,
                },
                Frame::Deny {
                    session_id,
                    peer_id: EndpointId(0),
                    reason: DenyReason::Damaged,
                },
            ]
            .map(|frame| device.encode(&[frame])),
        );
    }
    let mut outputs = Vec::new();
    for &(datagram_index, peer_index, offset, change, millis) in steps {
        let (mut bytes, peer) = (datagrams[datagram_index].clone(), &peers[peer_index]);
        if let Some(byte) = bytes.get_mut(offset) {
            *byte ^= change;
        }
        if let Ok(Some(Ok(frame))) =
            Datagram::parse(&bytes).map(|datagram| datagram.iter_frames().next())
        {
            bytes = peer.encode(&[frame]);
        }
        outputs.push(gateway.send_datagram(peer, &bytes));
        outputs.push(gateway.send_control(peer.address, &bytes));
        outputs.push(gateway.advance(MILLISECOND * millis));
    }
    gateway.advance(SECOND * 400);
    assert_eq!(
        (gateway.worker.get_gauges(), gateway.worker.get_deadline()),
        (Default::default(), None)
    );
    outputs
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn nothing_panics_or_leaks_and_a_run_repeats_exactly(
        steps in prop::collection::vec((0..16usize, 0..3usize, 0..400usize, any::<u8>(), 0..20u32), 0..200),
    ) {
        prop_assert_eq!(run_steps(&steps), run_steps(&steps));
    }
}
