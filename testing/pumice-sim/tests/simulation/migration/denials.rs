//! Which device may end a session that it does not have.

use pumice_agent::FlowError;
use pumice_sim::{Nat, NatKind, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::{Frame, ResetCause};

use super::*;

/// Starts a device with `socket_identity` at `address`.
fn start_device(
    cluster: &mut TestCluster,
    address: std::net::SocketAddr,
    socket_identity: u64,
) -> ProcessId {
    cluster.agent_config.socket_identity = socket_identity;
    let device = cluster.start_endpoint(0, address);
    cluster.update_stack(device, |stack, now| stack.set_local_address(now, address));
    device
}

fn count_tagged_denials(cluster: &TestCluster) -> usize {
    count_frames(cluster, |_, frame| {
        matches!(frame, Frame::TaggedDeny { .. })
    })
}

#[test]
fn device_without_flows_resets_none_at_a_reused_public_port() {
    for kind in NatKind::ALL {
        let (mut cluster, [_]) = create_cluster();
        cluster.add_backend(1);
        let (address, public_ip) = (cluster.create_address(2, 9), [10, 7, 0, 1].into());
        (cluster.nats).push(Nat::new(kind, address, public_ip).with_port_reuse());
        let device = start_device(&mut cluster, address, 1);
        cluster.wait_until_ready();
        let connections = open_flows(&mut cluster, device, SERVICE, 5);
        exchange_all(&mut cluster, &connections);
        cluster.nats[0].clear_mappings();
        assert!(measure_push(&mut cluster, &connections) <= MAX_PUSH_DELAY);
        assert!(count_tagged_denials(&cluster) >= connections.len());
        assert_no_reset(&cluster);
    }
}

#[test]
fn device_without_a_nat_resets_no_flow_of_the_former_user_of_its_address() {
    let (mut cluster, [_]) = create_cluster();
    cluster.add_backend(1);
    let address = cluster.create_address(2, 9);
    let device = start_device(&mut cluster, address, 1);
    cluster.wait_until_ready();
    let connection = cluster.connect(device, SERVICE);
    exchange_all(&mut cluster, &[connection]);

    // The backend cannot tell this from a device that is offline, and will return at another address.
    cluster.kill(device);
    let other = start_device(&mut cluster, address, 2);
    cluster.connect(other, SERVICE);
    cluster.send(connection.acceptor, b"push");
    cluster.run_for(5 * SECOND);
    assert!(count_tagged_denials(&cluster) > 0);
    assert_no_reset(&cluster);
}

#[test]
fn restarted_device_has_its_former_flows_reset_at_once() {
    for kind in NatKind::ALL.map(Some).into_iter().chain([None]) {
        for has_new_flow in [false, true] {
            let (mut cluster, [_]) = create_cluster();
            cluster.add_backend(1);
            let (address, public_ip) = (cluster.create_address(2, 9), [10, 7, 0, 1].into());
            (cluster.nats).extend(kind.map(|kind| Nat::new(kind, address, public_ip)));
            let device = start_device(&mut cluster, address, 1);
            cluster.wait_until_ready();
            let connection = cluster.connect(device, SERVICE);
            exchange_all(&mut cluster, &[connection]);

            cluster.kill(device);
            let device = start_device(&mut cluster, address, 1);
            if has_new_flow {
                cluster.connect(device, SERVICE);
            }
            let start = cluster.now();
            cluster.send(connection.acceptor, b"push");
            let error = cluster.wait_for_error(connection.acceptor);
            assert_eq!(error, FlowError::Reset(ResetCause::Denied), "{kind:?}");
            assert!(cluster.now() - start <= 2 * ROUND_TRIP, "{kind:?}");
        }
    }
}

#[test]
fn device_reveals_no_tag_of_a_live_flow() {
    let (mut cluster, [_]) = create_cluster();
    cluster.add_backend(1);
    let address = cluster.create_address(2, 9);
    let connections = [true, false].map(|is_killed| {
        let device = start_device(&mut cluster, address, 1);
        cluster.update_endpoint(device, |endpoint, _| {
            endpoint.claims = TestCluster::create_claims(100)
        });
        cluster.wait_until_ready();
        let opener = cluster.start_connect(device, 40_000, SERVICE);
        let connection = cluster.finish_connect(opener);
        exchange_all(&mut cluster, &[connection]);
        if is_killed {
            cluster.kill(device);
        }
        connection
    });
    cluster.send(connections[0].acceptor, b"push");
    cluster.run_for(SECOND);
    assert_eq!(count_tagged_denials(&cluster), 0);
    exchange_all(&mut cluster, &connections[1..]);
}

#[test]
fn device_behind_a_nat_denies_its_duplicate_handshakes() {
    let (mut cluster, _) = create_cluster::<3>();
    cluster.agent_config.socket_identity = 1;
    let device = add_translated_device(&mut cluster, NatKind::Symmetric);
    // Each SYN is repeated through another gateway, and so from another port, before its answer arrives.
    let public_ip = cluster.nats[0].public_ip;
    (cluster.network).add_filter(FilterAction::Delay(SECOND * 3 / 5), move |datagram| {
        datagram.destination.ip() == public_ip
    });
    let connections = [(); 10].map(|()| cluster.connect(device, SERVICE));
    cluster.run_for(5 * SECOND);
    assert!(count_opens(&cluster) > connections.len());
    let backend = connections[0].acceptor.process;
    assert_eq!(count_flows(&cluster, backend), connections.len());
}
