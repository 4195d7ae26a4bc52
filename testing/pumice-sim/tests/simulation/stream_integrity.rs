//! Bytes are neither lost at an ending nor replaced by old ones.

use pumice_agent::FlowError;
use pumice_sim::{Connection, FilterAction, SECOND, TestCluster};

use crate::fixtures::{count_flows, exchange_all, open_inbound_flow};

fn create_flow(configure: impl FnOnce(&mut TestCluster)) -> (TestCluster, Connection) {
    let mut cluster = TestCluster::new();
    configure(&mut cluster);
    cluster.add_gateways::<1>();
    let connection = open_inbound_flow(&mut cluster);
    cluster.network.is_recording = false;
    (cluster, connection)
}

#[test]
fn segment_that_is_delayed_across_a_sequence_wrap_is_dropped() {
    let (mut cluster, Connection { opener, acceptor }) = create_flow(|cluster| {
        (
            cluster.agent_config.path_mtu,
            cluster.gateway_config.path_mtu,
        ) = (9000, 9000);
    });
    let rule = cluster.network.add_filter(FilterAction::Hold, |datagram| {
        datagram
            .iter_packets()
            .any(|packet| packet.payload == b"old")
    });
    cluster.send(opener, b"old");
    cluster.wait_until(|cluster| !cluster.network.held.is_empty());
    cluster.network.remove_rule(rule);
    cluster.wait_until(|cluster| cluster.get_flow(acceptor).received.ends_with(b"old"));

    cluster.set_reading(acceptor, false);
    let chunk = vec![0; 1 << 18];
    let [mut unwritten_length, mut unread_length] = [(1 << 32) - b"old".len(); 2];
    while unread_length > 0 {
        let bytes = &chunk[..chunk.len().min(unwritten_length)];
        unwritten_length -=
            cluster.update_flow(opener, |stack, flow, _| stack.write(flow, bytes).unwrap());
        cluster.run_for(3000);
        cluster.update_flow(acceptor, |stack, flow, _| {
            while let Some(length) = stack.peek(flow).unwrap().map(<[u8]>::len) {
                stack.consume(flow, length);
                unread_length -= length;
            }
        });
    }
    cluster.set_reading(acceptor, true);
    let stale_datagram = cluster.network.held.remove(0);
    cluster.inject(0, stale_datagram);
    cluster.run_for(SECOND);
    cluster.transfer(opener, acceptor, b"new data");
}

#[test]
fn acknowledged_data_and_its_fin_stay_readable_after_a_timeout() {
    for has_fin in [false, true] {
        let (mut cluster, Connection { opener, acceptor }) = create_flow(|_| {});
        cluster.set_reading(acceptor, false);
        cluster.send(opener, b"order");
        if has_fin {
            cluster.shutdown(opener);
        }
        cluster.run_for(SECOND);
        cluster.kill(opener.process);
        cluster.send(acceptor, b"x");
        cluster.run_for(SECOND);
        // The application reads at its next event, which is the failure.
        cluster.update_endpoint(acceptor.process, |endpoint, _| {
            endpoint.flows[acceptor.index].is_reading = true;
        });
        assert_eq!(cluster.wait_for_error(acceptor), FlowError::TimedOut);
        let log = cluster.get_flow(acceptor);
        assert!(log.received.ends_with(b"order"));
        assert_eq!(log.has_reached_end, has_fin);
    }
}

#[test]
fn flow_that_is_closed_behind_a_zero_window_is_freed_after_the_user_timeout() {
    let (mut cluster, Connection { opener, acceptor }) =
        create_flow(|cluster| cluster.tcp_config.receive_buffer_bytes = 4 << 10);
    cluster.set_reading(opener, false);
    cluster.send(acceptor, &vec![7; 1 << 20]);
    cluster.run_for(SECOND);
    cluster.update_flow(acceptor, |stack, flow, now| stack.close(now, flow));
    cluster.run_for(119 * SECOND);
    assert_eq!(cluster.get_flow(opener).error, None);
    cluster.run_for(11 * SECOND);
    assert_eq!(cluster.get_flow(opener).error, Some(FlowError::ResetByPeer));
    assert_eq!(count_flows(&cluster, acceptor.process), 0);
    let stack = &cluster.get_endpoint(acceptor.process).unwrap().stack;
    assert_eq!(
        (
            stack.get_status().buffer_bytes,
            stack.get_undelivered_count()
        ),
        (0, 1)
    );
}

#[test]
fn sender_that_is_paused_past_the_user_timeout_keeps_a_flow_whose_ack_is_still_unread() {
    let (mut cluster, connection) = create_flow(|_| {});
    let Connection { opener, acceptor } = connection;
    // The resumed process runs its timers before it reads this ACK.
    let address = cluster.get_address(acceptor.process);
    let rule = (cluster.network).add_filter(FilterAction::Hold, move |datagram| {
        datagram.destination == address
    });
    cluster.send(acceptor, b"download");
    cluster.wait_until(|cluster| cluster.get_flow(opener).received.ends_with(b"download"));
    cluster.set_paused(acceptor.process, true);
    cluster.run_for(125 * SECOND);
    cluster.set_paused(acceptor.process, false);
    cluster.run_for(SECOND / 100);
    cluster.network.remove_rule(rule);
    for datagram in std::mem::take(&mut cluster.network.held) {
        cluster.inject(0, datagram);
    }
    exchange_all(&mut cluster, &[connection]);
}
