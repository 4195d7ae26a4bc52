//! Clusters of [`Membership`] on a virtual clock and a network with 1 ms of delay.

use super::*;

const STEP: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Cluster {
    nodes: BTreeMap<u16, Membership>,
    isolated_index: Option<u16>,
    now: Instant,
    start_count: u64,
    sent_bytes: usize,
}

fn get_control_address(index: u16) -> SocketAddr {
    ([127, 0, 0, 1], 10_000 + index).into()
}

impl Cluster {
    /// Node 0 is the only seed.
    fn start(node_count: u16) -> Self {
        let mut cluster = Self::default();
        (0..node_count).for_each(|index| cluster.start_node(index, GatewayState::Ready));
        cluster.wait_until_converged();
        cluster
    }

    fn start_node(&mut self, index: u16, state: GatewayState) {
        let local = GatewayInfo {
            data_address: ([127, 0, 0, 1], 20_000 + index).into(),
            control_address: get_control_address(index),
            lane_count: 1,
            state,
        };
        self.start_count += 1;
        let random_seed = self.start_count.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let node = Membership::new(local, &[get_control_address(0)], random_seed, self.now);
        self.nodes.insert(index, node);
    }

    fn set_state(&mut self, index: u16, state: GatewayState) {
        self.nodes
            .get_mut(&index)
            .unwrap()
            .set_state(state, self.now);
    }

    fn advance(&mut self) {
        self.now += STEP;
        let mut in_flight = Vec::new();
        for (&sender_index, node) in &mut self.nodes {
            if node.get_deadline() <= self.now {
                node.handle_timeout(self.now);
            }
            while let Some((receiver, message)) = node.poll_message() {
                assert!(message.len() <= MAX_MESSAGE_BYTES);
                self.sent_bytes += message.len();
                let receiver_index = receiver.port() - 10_000;
                if ![Some(sender_index), Some(receiver_index)].contains(&self.isolated_index) {
                    in_flight.push((receiver_index, message));
                }
            }
        }
        for (index, message) in in_flight {
            if let Some(node) = self.nodes.get_mut(&index) {
                node.handle_message(&message, self.now).unwrap();
            }
        }
    }

    fn advance_by(&mut self, duration: Duration) {
        (0..duration.as_millis()).for_each(|_| self.advance());
    }

    /// Returns the time until every node lists exactly the running nodes, with their states.
    fn wait_until_converged(&mut self) -> Duration {
        let start = self.now;
        let expected: Vec<GatewayInfo> = self
            .nodes
            .values()
            .map(|node| node.swim.identity().member)
            .collect();
        while self
            .nodes
            .values()
            .any(|node| node.get_members() != expected)
        {
            assert!(self.now - start < Duration::from_secs(30), "no convergence");
            self.advance();
        }
        self.now - start
    }
}

#[test]
fn state_change_reaches_every_member_in_one_hop() {
    let mut cluster = Cluster::start(40);
    cluster.nodes.get_mut(&3).unwrap().poll_members().unwrap();
    cluster.set_state(7, GatewayState::Draining);
    assert_eq!(cluster.wait_until_converged(), STEP);
    let members = cluster.nodes.get_mut(&3).unwrap().poll_members().unwrap();
    assert_eq!(members[7].state, GatewayState::Draining);
}

#[test]
fn restart_supersedes_a_predecessor_with_a_higher_generation() {
    // The seed knows no peers when it restarts, and must be found by the others.
    for (index, downtime_secs) in [(2, 0), (2, 10), (0, 0), (0, 10)] {
        let mut cluster = Cluster::start(5);
        for _ in 0..1000 {
            cluster.set_state(index, GatewayState::Starting);
            cluster.set_state(index, GatewayState::Ready);
        }
        cluster.advance_by(Duration::from_secs(1));
        cluster.nodes.remove(&index);
        cluster.advance_by(Duration::from_secs(downtime_secs));
        cluster.start_node(index, GatewayState::Starting);
        let elapsed = cluster.wait_until_converged();
        assert!(
            elapsed
                <= if index == 0 {
                    2 * MAX_JOIN_INTERVAL
                } else {
                    10 * STEP
                },
            "{elapsed:?}"
        );
    }
}

#[test]
fn killed_seed_is_removed_and_a_partition_of_the_survivors_heals() {
    let mut cluster = Cluster::start(3);
    cluster.nodes.remove(&0);
    cluster.wait_until_converged();
    cluster.isolated_index = Some(1);
    cluster.advance_by(Duration::from_secs(10));
    assert!(
        cluster
            .nodes
            .values()
            .all(|node| node.get_members().len() == 1)
    );
    cluster.isolated_index = None;
    cluster.wait_until_converged();
}

#[test]
fn last_peer_is_removed_although_the_survivor_changes_its_state() {
    // The change precedes the first failed probe, or interrupts the suspicion.
    for delay_millis in [0, 700, 1500, 2500] {
        let mut cluster = Cluster::start(2);
        cluster.nodes.remove(&1);
        cluster.advance_by(Duration::from_millis(delay_millis));
        cluster.set_state(0, GatewayState::Starting);
        let elapsed = cluster.wait_until_converged();
        assert!(elapsed < Duration::from_secs(4), "{elapsed:?}");
    }
}

#[test]
fn leaving_member_is_removed_before_any_probe_fails() {
    let mut cluster = Cluster::start(10);
    cluster
        .nodes
        .get_mut(&4)
        .unwrap()
        .leave_cluster(cluster.now);
    cluster.advance();
    cluster.nodes.remove(&4);
    assert!(cluster.wait_until_converged() < build_swim_config().probe_period);
}

#[test]
fn truncated_message_is_refused() {
    let mut cluster = Cluster::start(2);
    cluster.set_state(1, GatewayState::Draining);
    let (_, message) = cluster.nodes.get_mut(&1).unwrap().poll_message().unwrap();
    let result = cluster
        .nodes
        .get_mut(&0)
        .unwrap()
        .handle_message(&message[..10], cluster.now);
    assert_eq!(result, Err(MessageError::Invalid));
}

#[test]
#[ignore = "prints the figures of journal/membership.md"]
fn measure_convergence() {
    for node_count in [4, 40, 400] {
        let mut cluster = Cluster::start(node_count);
        let cold_start = cluster.now - Instant::ZERO;
        cluster.advance_by(Duration::from_secs(30));
        cluster.sent_bytes = 0;
        cluster.advance_by(Duration::from_secs(10));
        let idle_rate = cluster.sent_bytes / 10 / usize::from(node_count);
        cluster.start_node(node_count, GatewayState::Ready);
        let join = cluster.wait_until_converged();
        cluster.start_node(1, GatewayState::Starting);
        let restart = cluster.wait_until_converged();
        cluster.set_state(3, GatewayState::Draining);
        let drain = cluster.wait_until_converged();
        cluster.nodes.remove(&2);
        let kill = cluster.wait_until_converged();
        println!(
            "{node_count} nodes: cold start {cold_start:?}, join {join:?}, restart {restart:?}, drain {drain:?}, kill {kill:?}, idle {idle_rate} B/s a node"
        );
    }
}

#[test]
fn announcement_of_version_1_is_accepted() {
    let mut cluster = Cluster::default();
    cluster.start_node(0, GatewayState::Ready);
    let node = cluster.nodes.get_mut(&0).unwrap();
    let message = include_bytes!("../../../../golden/v1/gossip.bin");
    node.handle_message(message, cluster.now).unwrap();
    let expected = GatewayInfo {
        data_address: ([127, 0, 0, 1], 20_001).into(),
        control_address: get_control_address(1),
        lane_count: 1,
        state: GatewayState::Draining,
    };
    assert!(node.get_members().contains(&expected));
}
