//! The proof in a device's resend, which moves a flow to another port without a challenge.

use std::net::SocketAddr;

use pumice_sim::{Connection, Datagram, FilterAction, NatKind, ProcessId, SECOND, TestCluster};
use pumice_wire::Frame;

use super::{LATENCY, ROUND_TRIP, create_cluster, measure_push, open_translated_flows};
use crate::fixtures::{clear_caches, count_frames};

/// One of three gateways has died, and the device has just sent a request to it.
struct Failover {
    cluster: TestCluster,
    connection: Connection,
    survivors: Vec<ProcessId>,
}

fn has_proof(datagram: &Datagram) -> bool {
    (datagram.iter_frames()).any(|frame| matches!(frame, Frame::PortProof { .. }))
}

impl Failover {
    fn start(kind: NatKind) -> Self {
        let (mut cluster, gateways) = create_cluster::<3>();
        let connection = open_translated_flows(&mut cluster, kind, 1)[0];
        cluster.run_for(SECOND);
        let victim = cluster.find_gateway(connection.opener).unwrap();
        cluster.kill(victim);
        cluster.network.sent.clear();
        cluster.send(connection.opener, b"request");
        Self {
            cluster,
            connection,
            survivors: Vec::from_iter(gateways.into_iter().filter(|&id| id != victim)),
        }
    }

    /// Runs until the device has sent a proof, and returns that datagram with `source` in place of its own.
    fn copy_proof(&mut self, source: SocketAddr) -> Datagram {
        let find_proof = |cluster: &TestCluster| {
            let mut datagrams = cluster.network.sent.iter().map(|(_, datagram)| datagram);
            datagrams.find(|datagram| has_proof(datagram)).cloned()
        };
        (self.cluster).wait_until(|cluster| find_proof(cluster).is_some());
        Datagram {
            source,
            ..find_proof(&self.cluster).unwrap()
        }
    }

    /// Another port of the device's public address.
    fn get_neighbor_address(&self) -> SocketAddr {
        SocketAddr::new(self.cluster.nats[0].public_ip, 9)
    }

    fn wait_for_request(&mut self) {
        let acceptor = self.connection.acceptor;
        (self.cluster)
            .wait_until(|cluster| cluster.get_flow(acceptor).received.ends_with(b"request"));
    }

    fn count_challenges(&self) -> usize {
        count_frames(&self.cluster, |_, frame| {
            matches!(frame, Frame::AddressChallenge { .. })
        })
    }

    fn count_segments_to(&self, address: SocketAddr) -> usize {
        count_frames(&self.cluster, |datagram, frame| {
            datagram.destination == address && matches!(frame, Frame::Packet { .. })
        })
    }

    /// Asserts that the holder's backup has the address at which the device can be reached.
    #[track_caller]
    fn assert_push_arrives(&mut self) {
        self.cluster.run_for(2 * SECOND);
        for &gateway in &self.survivors {
            clear_caches(&mut self.cluster, gateway);
        }
        let duration = measure_push(&mut self.cluster, &[self.connection]);
        assert!(duration <= 2 * ROUND_TRIP, "the push took {duration} µs");
    }
}

#[test]
fn failover_behind_any_nat_needs_no_challenge() {
    for kind in NatKind::ALL {
        let mut failover = Failover::start(kind);
        failover.wait_for_request();
        failover.assert_push_arrives();
        assert_eq!(failover.count_challenges(), 0, "{kind:?}");
        let change_count = count_frames(&failover.cluster, |_, frame| {
            matches!(frame, Frame::PortChange { .. })
        });
        assert_eq!(change_count, usize::from(kind == NatKind::Symmetric));
    }
}

/// A holder of version 0.3 skips the frame.
#[test]
fn challenge_follows_a_port_change_that_is_lost_or_late() {
    for action in [FilterAction::Drop, FilterAction::Hold] {
        let mut failover = Failover::start(NatKind::Symmetric);
        failover.cluster.network.add_filter(action, |datagram| {
            (datagram.iter_frames()).any(|frame| matches!(frame, Frame::PortChange { .. }))
        });
        let start = failover.cluster.now();
        failover.wait_for_request();
        assert!(failover.cluster.now() - start < SECOND);
        assert!(failover.count_challenges() > 0);
        failover.cluster.release_held();
        failover.assert_push_arrives();
    }
}

/// The original is used behind a symmetric NAT, needless behind the other, or lost.
#[test]
fn proof_moves_nothing_once_its_segment_is_acknowledged() {
    for kind in [NatKind::Symmetric, NatKind::PortRestricted] {
        for is_original_lost in [false, true] {
            let mut failover = Failover::start(kind);
            let mut is_due = is_original_lost;
            (failover.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
                has_proof(datagram) && std::mem::take(&mut is_due)
            });
            let source = failover.get_neighbor_address();
            let copy = failover.copy_proof(source);
            failover.wait_for_request();
            failover.cluster.run_for(SECOND);
            for &gateway in &failover.survivors {
                let destination = failover.cluster.get_address(gateway);
                let copy = Datagram {
                    destination,
                    ..copy.clone()
                };
                failover.cluster.inject(0, copy);
            }
            failover.assert_push_arrives();
            assert_eq!(failover.count_segments_to(source), 0, "{kind:?}");
        }
    }
}

#[test]
fn proof_from_another_ip_address_moves_nothing_even_ahead_of_the_original() {
    let mut failover = Failover::start(NatKind::Symmetric);
    (failover.cluster.network).add_filter(FilterAction::Delay(5 * LATENCY), has_proof);
    let source = SocketAddr::from(([10, 9, 0, 1], 7000));
    let copy = failover.copy_proof(source);
    failover.cluster.inject(0, copy);
    failover.wait_for_request();
    failover.assert_push_arrives();
    assert_eq!(failover.count_segments_to(source), 0);
}

/// Such a sender is on the path, and looks like the device's NAT, as one does that forwards a challenge.
#[test]
fn device_undoes_a_proof_that_has_overtaken_the_original_by_itself() {
    for kind in [NatKind::Symmetric, NatKind::PortRestricted] {
        for action in [FilterAction::Delay(5 * LATENCY), FilterAction::Drop] {
            let mut failover = Failover::start(kind);
            let source = failover.get_neighbor_address();
            let rule = (failover.cluster.network).add_filter(action, move |datagram| {
                has_proof(datagram) && datagram.source != source
            });
            let copy = failover.copy_proof(source);
            failover.cluster.inject(0, copy);
            failover.wait_for_request();
            if matches!(action, FilterAction::Drop) {
                failover.cluster.run_for(SECOND / 10);
                assert!(failover.count_segments_to(source) > 0);
                failover.cluster.network.remove_rule(rule);
            }
            failover.assert_push_arrives();
        }
    }
}

#[test]
fn flow_keeps_one_address_if_two_gateways_get_its_proof() {
    for delay in (0..20).map(|step| step * 3 * LATENCY) {
        let mut failover = Failover::start(NatKind::Symmetric);
        let mut is_first = true;
        (failover.cluster.network).add_filter(FilterAction::Delay(delay), move |datagram| {
            has_proof(datagram) && std::mem::take(&mut is_first)
        });
        failover.wait_for_request();
        failover.assert_push_arrives();
    }
}
