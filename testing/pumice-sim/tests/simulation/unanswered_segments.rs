//! TCP never repeats a window update or an RST, so the agent must take both past a dead gateway.

use pumice_sim::{Connection, End, FilterAction, SECOND, TestCluster};
use pumice_wire::TcpFlags;

use crate::fixtures::{LINGER, Router, count_flows, open_inbound_flow};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    None,
    Kill,
    /// Two of the three gateways die.
    DoubleKill,
    /// Routers send to the dead gateway for 500 ms.
    RoutedKill,
    /// The network loses the first datagram.
    Loss,
}

struct Case {
    cluster: TestCluster,
    fault: Fault,
    router: Option<Router>,
    /// The end that sends the segment, and its peer.
    ends: [End; 2],
}

fn iter_cases() -> impl Iterator<Item = Case> {
    let faults = [
        Fault::None,
        Fault::Kill,
        Fault::DoubleKill,
        Fault::RoutedKill,
        Fault::Loss,
    ];
    (faults.into_iter()).flat_map(|fault| {
        [0, 1].map(|rotation| {
            let mut cluster = TestCluster::new();
            cluster.network.latency = 5000;
            cluster.network.is_recording = false;
            cluster.tcp_config.receive_buffer_bytes = 64 << 10;
            let [first, _, _] = cluster.add_gateways();
            let router = (fault == Fault::RoutedKill).then(|| Router::install(&mut cluster, first));
            let Connection { opener, acceptor } = open_inbound_flow(&mut cluster);
            let mut ends = [opener, acceptor];
            ends.rotate_left(rotation);
            Case {
                cluster,
                fault,
                router,
                ends,
            }
        })
    })
}

impl Case {
    /// Injects the fault just before `send`, and asserts that `is_delivered` holds within 2 s.
    #[track_caller]
    fn assert_delivery(
        &mut self,
        send: impl FnOnce(&mut TestCluster),
        is_delivered: impl Fn(&TestCluster) -> bool,
    ) {
        let cluster = &mut self.cluster;
        let mut gateways = cluster.list_gateways();
        gateways.sort_by_key(|&gateway| cluster.find_gateway(self.ends[0]) != Some(gateway));
        let victim_count = match self.fault {
            Fault::None | Fault::Loss => 0,
            Fault::Kill | Fault::RoutedKill => 1,
            Fault::DoubleKill => 2,
        };
        for &victim in &gateways[..victim_count] {
            cluster.kill(victim);
        }
        let (source, mut is_loss_due) = (
            cluster.get_address(self.ends[0].process),
            self.fault == Fault::Loss,
        );
        (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            datagram.source == source
                && datagram.iter_packets().next().is_some()
                && std::mem::take(&mut is_loss_due)
        });
        let start = cluster.now();
        send(cluster);
        if let Some(router) = &self.router {
            cluster.run_for(SECOND / 2);
            router.route_all(cluster.get_address(gateways[1]));
        }
        cluster.wait_until(is_delivered);
        let delay = cluster.now() - start;
        assert!(
            delay < 2 * SECOND,
            "{:?}, {:?}: delay = {delay} µs",
            self.fault,
            self.ends
        );
    }
}

#[test]
fn window_update_reaches_a_sender_whose_persist_timer_has_backed_off() {
    for mut case in iter_cases() {
        let ([reader, writer], cluster) = (case.ends, &mut case.cluster);
        let expected_length = cluster.get_flow(reader).received.len() + (256 << 10);
        cluster.set_reading(reader, false);
        cluster.send(writer, &vec![7; 256 << 10]);
        cluster.run_for(105 * SECOND);
        case.assert_delivery(
            |cluster| cluster.set_reading(reader, true),
            |cluster| cluster.get_flow(reader).received.len() == expected_length,
        );
    }
}

#[test]
fn window_update_to_an_idle_peer_moves_no_flow() {
    let Case {
        mut cluster,
        ends: [reader, writer],
        ..
    } = iter_cases().next().unwrap();
    cluster.set_reading(reader, false);
    cluster.send(writer, &vec![7; 60 << 10]);
    cluster.run_for(5 * SECOND);
    cluster.set_reading(reader, true);
    cluster.run_for(300 * SECOND);
    let status = cluster.update_stack(reader.process, |stack, _| stack.get_status());
    assert_eq!(
        (status.counters.move_count, status.active_flow_count),
        (0, 1)
    );
}

#[test]
fn reset_reaches_an_idle_peer_and_both_ends_free_the_flow() {
    for mut case in iter_cases() {
        let [aborter, peer] = case.ends;
        case.assert_delivery(
            |cluster| cluster.update_flow(aborter, |stack, flow, now| stack.abort(now, flow)),
            |cluster| cluster.get_flow(peer).error.is_some(),
        );
        case.cluster.run_for(2 * LINGER);
        let flow_counts = case.ends.map(|end| count_flows(&case.cluster, end.process));
        assert_eq!(flow_counts, [0, 0], "{:?}", case.fault);
    }
}

#[test]
fn resets_to_a_vanished_peer_end_at_user_timeout() {
    let Case {
        mut cluster,
        ends: [device, backend],
        ..
    } = iter_cases().next().unwrap();
    cluster.kill(device.process);
    cluster.network.is_recording = true;
    cluster.update_flow(backend, |stack, flow, now| stack.abort(now, flow));
    cluster.run_for(121 * SECOND);
    assert_eq!(count_flows(&cluster, backend.process), 0);
    let source = cluster.get_address(backend.process);
    let reset_count = (cluster.network.sent.iter())
        .filter(|(_, datagram)| datagram.source == source)
        .flat_map(|(_, datagram)| datagram.iter_packets())
        .filter(|packet| packet.get_flags().contains(TcpFlags::RST))
        .count();
    assert!(
        (10..60).contains(&reset_count),
        "reset_count = {reset_count}"
    );
}
