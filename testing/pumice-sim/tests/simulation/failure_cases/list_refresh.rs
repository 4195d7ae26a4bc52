//! A device whose seeds are gone learns of new gateways within its refresh interval.

use std::time::Duration;

use pumice_sim::{Connection, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_wire::Frame;

use crate::fixtures::{count_frames, open_inbound_flow};

fn create_cluster() -> (TestCluster, [ProcessId; 3]) {
    let mut cluster = TestCluster::new();
    cluster.agent_config.list_refresh_interval = Some(Duration::from_secs(1));
    let gateways = cluster.add_gateways();
    (cluster, gateways)
}

/// Replaces `old_gateways` with an overlap of 2.5 refresh intervals, and sends on `connection`.
fn replace_gateways(
    cluster: &mut TestCluster,
    old_gateways: [ProcessId; 3],
    connection: Connection,
) -> [ProcessId; 3] {
    let gateways = cluster.add_gateways();
    cluster.run_for(5 * SECOND / 2);
    for gateway in old_gateways {
        cluster.kill(gateway);
    }
    cluster.transfer(connection.opener, connection.acceptor, b"request");
    gateways
}

#[test]
fn reply_that_waited_out_a_pause_does_not_stop_refreshes() {
    let (mut cluster, seeds) = create_cluster();
    let connection = open_inbound_flow(&mut cluster);
    let gateways = replace_gateways(&mut cluster, seeds, connection);
    cluster.run_for(10 * SECOND);
    let device = connection.opener.process;
    let address = cluster.get_address(device);
    cluster.network.sent.clear();
    cluster.wait_until(|cluster| {
        count_frames(cluster, |datagram, frame| {
            datagram.destination == address && matches!(frame, Frame::ProbeReply { .. })
        }) > 0
    });
    cluster.set_paused(device, true);
    cluster.run_for(7 * SECOND / 2);
    cluster.set_paused(device, false);
    replace_gateways(&mut cluster, gateways, connection);
}

#[test]
fn slow_first_handshake_postpones_no_refresh_beyond_its_interval() {
    let (mut cluster, seeds) = create_cluster();
    let backend = cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    cluster.set_paused(backend, true);
    let opener = cluster.start_connect(device, 0, SERVICE);
    cluster.run_for(2 * SECOND);
    cluster.set_paused(backend, false);
    let connection = cluster.finish_connect(opener);
    replace_gateways(&mut cluster, seeds, connection);
}

#[test]
fn pause_of_all_gateways_does_not_slow_the_next_failover() {
    for pause in [SECOND, 2 * SECOND, 4 * SECOND, 9 * SECOND] {
        for victim_index in 0..3 {
            let mut cluster = TestCluster::new();
            let gateways: [_; 3] = cluster.add_gateways();
            let Connection {
                opener, acceptor, ..
            } = open_inbound_flow(&mut cluster);
            cluster.run_for(SECOND);
            for is_paused in [true, false] {
                gateways
                    .iter()
                    .for_each(|&id| cluster.set_paused(id, is_paused));
                if is_paused {
                    cluster.send(opener, b"first");
                }
                cluster.run_for(if is_paused { pause } else { SECOND / 2 });
            }
            cluster.kill(gateways[victim_index]);
            let start = cluster.now();
            cluster.transfer(opener, acceptor, b"second");
            let stall = cluster.now() - start;
            assert!(stall < SECOND / 2, "{stall} µs after a pause of {pause} µs");
        }
    }
}
