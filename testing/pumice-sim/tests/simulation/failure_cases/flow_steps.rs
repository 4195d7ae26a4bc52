//! A gateway dies at each step of a flow's life, so that each kind of segment is the first one at
//! the survivor.

use std::time::Duration;

use pumice_agent::FlowError;
use pumice_sim::{Connection, End, Micros, ProcessId, SECOND, SERVER, SERVICE, TestCluster};
use pumice_wire::InnerAddress;

use crate::fixtures::*;

/// A datagram takes 500 µs, so these times fall before, between and after all hops of a step.
const KILL_DELAYS: [Micros; 10] = [0, 250, 750, 1250, 1750, 2250, 2750, 3250, 3750, 4250];

struct Trial {
    cluster: TestCluster,
    opener: ProcessId,
    destination: InnerAddress,
    victim: ProcessId,
    survivor: ProcessId,
    router: Option<Router>,
    kill_delay: Micros,
    is_opener_first: bool,
}

impl Trial {
    /// Opens a flow. Returns it, the end that acts first, and the other end.
    fn open_flow(&mut self) -> (Connection, End, End) {
        let connection = self.cluster.connect(self.opener, self.destination);
        exchange_all(&mut self.cluster, &[connection]);
        if self.router.is_none() {
            self.victim = self.cluster.find_gateway(connection.opener).unwrap();
        }
        match self.is_opener_first {
            true => (connection, connection.opener, connection.acceptor),
            false => (connection, connection.acceptor, connection.opener),
        }
    }

    fn kill_gateway(&mut self) {
        self.cluster.run_for(self.kill_delay);
        self.cluster.kill(self.victim);
        if let Some(router) = &self.router {
            router.route_all(self.cluster.get_address(self.survivor));
        }
    }
}

/// Runs `script` for each kill time, direction, steering and first end. It must end its flows, and
/// then no tuple, backup or cache entry may remain.
fn run_trials(script: impl Fn(&mut Trial)) {
    for kill_delay in KILL_DELAYS {
        for variant in 0..8 {
            let [is_inbound, is_anycast, is_opener_first] = [1, 2, 4].map(|bit| variant & bit != 0);
            println!(
                "kill_delay={kill_delay} is_inbound={is_inbound} is_anycast={is_anycast} is_opener_first={is_opener_first}"
            );
            let mut cluster = TestCluster::new();
            cluster.network.is_recording = false;
            cluster.tcp_config.receive_buffer_bytes = 4096;
            cluster.agent_config.keepalive_interval = Duration::from_secs(30);
            let [mut victim, mut survivor] = cluster.add_gateways();
            if is_opener_first {
                std::mem::swap(&mut victim, &mut survivor);
            }
            let router = is_anycast.then(|| Router::install(&mut cluster, victim));
            let (opener, acceptor, destination) = match is_inbound {
                true => (cluster.add_device(), cluster.add_backend(1), SERVICE),
                false => (cluster.add_client(1), cluster.add_server(), SERVER),
            };
            cluster.wait_until_ready();
            let mut trial = Trial {
                cluster,
                opener,
                destination,
                victim,
                survivor,
                router,
                kill_delay,
                is_opener_first,
            };
            script(&mut trial);
            trial.cluster.wait_until(|cluster| {
                count_flows(cluster, opener) + count_flows(cluster, acceptor) == 0
            });
            trial
                .cluster
                .wait_until(|cluster| count_cached_flows(cluster) == 0);
            assert_eq!(trial.cluster.get_endpoint(acceptor).unwrap().flows.len(), 1);
        }
    }
}

#[test]
fn handshake_completes_after_a_kill_at_each_step() {
    run_trials(|trial| {
        let opener = trial
            .cluster
            .start_connect(trial.opener, 0, trial.destination);
        trial.kill_gateway();
        // The opener is silent, so only its agent can repeat the final ACK.
        let connection = trial.cluster.finish_connect(opener);
        trial.cluster.exchange(connection.acceptor, opener);
        trial.cluster.close(connection);
    });
}

#[test]
fn data_and_its_ack_arrive_after_a_kill_at_each_step() {
    run_trials(|trial| {
        let (connection, first, second) = trial.open_flow();
        trial.cluster.send(first, b"once");
        trial.kill_gateway();
        trial.cluster.run_for(2 * SECOND);
        let unacknowledged_length = (trial.cluster).update_flow(first, |stack, flow, _| {
            stack.get_unacknowledged_length(flow)
        });
        assert_eq!(unacknowledged_length, Some(0));
        assert!(trial.cluster.get_flow(second).received.ends_with(b";once"));
        trial.cluster.close(connection);
    });
}

#[test]
fn close_completes_after_a_kill_at_each_step() {
    for (is_simultaneous, is_first_fin_delivered) in [(true, false), (false, false), (false, true)]
    {
        run_trials(|trial| {
            let (_, first, second) = trial.open_flow();
            trial.cluster.shutdown(first);
            if is_first_fin_delivered {
                trial
                    .cluster
                    .wait_until(|cluster| cluster.get_flow(second).has_reached_end);
            }
            if is_simultaneous || is_first_fin_delivered {
                trial.cluster.shutdown(second);
            }
            trial.kill_gateway();
            trial
                .cluster
                .wait_until(|cluster| cluster.get_flow(second).has_reached_end);
            trial.cluster.shutdown(second);
            trial.cluster.wait_until(|cluster| {
                [first, second].iter().all(|&end| {
                    assert_eq!(cluster.get_flow(end).error, None);
                    cluster.get_flow(end).is_closed
                })
            });
        });
    }
}

#[test]
fn abort_resets_the_peer_after_a_kill_at_each_step() {
    run_trials(|trial| {
        let (_, first, second) = trial.open_flow();
        trial
            .cluster
            .update_flow(first, |stack, flow, now| stack.abort(now, flow));
        trial.kill_gateway();
        // An RST that died with the gateway is not repeated: the peer's keepalive is denied.
        let error = trial.cluster.wait_for_error(second);
        assert!(
            matches!(error, FlowError::ResetByPeer | FlowError::Reset(_)),
            "{error}"
        );
    });
}

#[test]
fn rst_recovers_the_session_as_the_first_packet_at_a_gateway() {
    for is_opener_first in [true, false] {
        let mut cluster = TestCluster::new();
        let [gateway] = cluster.add_gateways();
        let mut ends = open_inbound_flow(&mut cluster);
        if !is_opener_first {
            std::mem::swap(&mut ends.opener, &mut ends.acceptor);
        }
        cluster.restart_gateway(gateway);
        cluster.wait_until_ready();
        cluster.update_flow(ends.opener, |stack, flow, now| stack.abort(now, flow));
        assert_eq!(
            cluster.wait_for_error(ends.acceptor),
            FlowError::ResetByPeer
        );
    }
}

#[test]
fn keepalive_recovers_an_idle_flow() {
    run_trials(|trial| {
        let (connection, first, second) = trial.open_flow();
        trial.kill_gateway();
        assert_eq!(count_cached_flows(&trial.cluster), 0);
        trial
            .cluster
            .wait_until(|cluster| count_cached_flows(cluster) > 0);
        trial.cluster.run_for(200 * SECOND);
        trial.cluster.exchange(first, second);
        trial.cluster.close(connection);
    });
}

#[test]
fn window_probe_recovers_a_blocked_flow() {
    run_trials(|trial| {
        let (connection, first, second) = trial.open_flow();
        let mut expected = trial.cluster.get_flow(second).received.clone();
        expected.extend([7; 20_000]);
        trial.cluster.set_reading(second, false);
        trial.cluster.send(first, &[7; 20_000]);
        trial.cluster.run_for(SECOND);
        trial.kill_gateway();
        // Longer than user_timeout, so the probes must have been answered.
        trial.cluster.run_for(200 * SECOND);
        trial.cluster.set_reading(second, true);
        trial
            .cluster
            .wait_until(|cluster| cluster.get_flow(second).received == expected);
        trial.cluster.close(connection);
    });
}
