//! The faults of `failure_cases`, with a plain client and with a plain server.

mod cluster_changes;
mod cut_off_gateway;
mod return_path;
mod reused_egress_ports;

use std::collections::HashSet;
use std::time::Duration;

use pumice_agent::FlowError;
use pumice_gateway::DropReason;
use pumice_sim::{ANYCAST, Connection, End, FilterAction, ProcessId, SECOND, SERVICE, TestCluster};

use crate::fixtures::{count_flows, exchange_all, get_public_address};
use crate::plain_site::Site;

/// A [`Site`] with one inside host, whose gateways have a full history and so may reset.
struct Trial {
    site: Site,
    host: ProcessId,
    is_inbound: bool,
}

impl Trial {
    /// The acceptor's end exists only after [`Self::finish_connect`].
    fn start_connect(&mut self, source_port: u16) -> Connection {
        let (opener, process, destination) = match self.is_inbound {
            true => (self.site.peer, self.host, SERVICE),
            false => (self.host, self.site.peer, self.site.get_server_address()),
        };
        let cluster = &mut self.site.cluster;
        let index = cluster.get_endpoint(process).unwrap().flows.len();
        Connection {
            opener: cluster.start_connect(opener, source_port, destination),
            acceptor: End { process, index },
        }
    }

    fn finish_connect(&mut self, connection: Connection) -> Connection {
        let End { process, index } = connection.acceptor;
        (self.site.cluster)
            .wait_until(|cluster| cluster.get_endpoint(process).unwrap().flows.len() > index);
        connection
    }

    fn open_flow(&mut self, source_port: u16) -> Connection {
        let connection = self.start_connect(source_port);
        self.finish_connect(connection)
    }

    fn open_flows(&mut self, count: usize) -> Vec<Connection> {
        (0..count).map(|_| self.open_flow(0)).collect()
    }

    /// Kills the gateway at `index`, and routes through the other.
    fn kill_gateway(&mut self, index: usize) {
        self.site.cluster.kill(self.site.gateways[index]);
        self.site.route_through(1 - index);
    }

    /// Replaces the host with a process that has the same address and the identifier `endpoint_id`.
    fn replace_host(&mut self, endpoint_id: u32) {
        let address = self.site.cluster.get_address(self.host);
        self.site.cluster.kill(self.host);
        self.host = self.site.cluster.add_backend_at(endpoint_id, address);
    }
}

/// Runs `script` for each direction.
fn run_trials(configure: impl Fn(&mut TestCluster), script: impl Fn(&mut Trial)) {
    for is_inbound in [true, false] {
        println!("is_inbound={is_inbound}");
        let mut site = Site::with_config(&configure);
        let host = site.cluster.add_backend(1);
        site.cluster.run_for(70 * SECOND);
        script(&mut Trial {
            site,
            host,
            is_inbound,
        });
    }
}

/// Runs `script` for each direction, victim, first end and kill time. Its arguments order a connection's
/// ends, and kill the victim. It must end its flow, and then no tuple may remain.
fn run_kill_trials(
    script: impl Fn(&mut Trial, &dyn Fn(Connection) -> [End; 2], &dyn Fn(&mut Trial)),
) {
    let configure = |cluster: &mut TestCluster| {
        cluster.network.is_recording = false;
        cluster.tcp_config.receive_buffer_bytes = 4096;
        cluster.agent_config.keepalive_interval = Duration::from_secs(30);
    };
    for variant in 0..28 {
        // A datagram takes 500 µs, so the kills fall before, between and after all hops of a step.
        let (victim_index, first_index) = (variant % 2, variant / 2 % 2);
        let kill_delay = (variant as u64 / 4 * 500).saturating_sub(250);
        println!("victim_index={victim_index} first_index={first_index} kill_delay={kill_delay}");
        let order_ends =
            |Connection { opener, acceptor }| [[opener, acceptor], [acceptor, opener]][first_index];
        let kill_victim = |trial: &mut Trial| {
            trial.site.cluster.run_for(kill_delay);
            trial.kill_gateway(victim_index);
            trial.site.cluster.update_membership();
        };
        run_trials(configure, |trial| {
            trial.site.route_through(victim_index);
            script(trial, &order_ends, &kill_victim);
            let (host, peer) = (trial.host, trial.site.peer);
            (trial.site.cluster)
                .wait_until(|cluster| count_flows(cluster, host) + count_flows(cluster, peer) == 0);
        });
    }
}

#[test]
fn handshake_completes_after_a_kill_at_each_step() {
    run_kill_trials(|trial, order_ends, kill_victim| {
        let connection = trial.start_connect(0);
        kill_victim(trial);
        let [first, second] = order_ends(trial.finish_connect(connection));
        trial.site.cluster.exchange(first, second);
        trial.site.cluster.close(connection);
    });
}

#[test]
fn data_and_close_complete_after_a_kill_at_each_step() {
    for kill_step in 0..3 {
        run_kill_trials(|trial, order_ends, kill_victim| {
            let [first, second] = order_ends(trial.open_flow(0));
            for step in 0..3 {
                match step {
                    0 => trial.site.cluster.send(first, b"once"),
                    1 => trial.site.cluster.shutdown(first),
                    _ => trial.site.cluster.shutdown(second),
                }
                if step == kill_step {
                    kill_victim(trial);
                }
                trial.site.cluster.run_for(2 * SECOND);
            }
            let logs = [first, second].map(|end| trial.site.cluster.get_flow(end));
            assert_eq!(
                logs.map(|log| (log.error, log.is_closed)),
                [(None, true); 2]
            );
            assert_eq!(logs[1].received, b"once");
        });
    }
}

#[test]
fn abort_resets_the_other_end_after_a_kill_at_each_step() {
    run_kill_trials(|trial, order_ends, kill_victim| {
        let [first, second] = order_ends(trial.open_flow(0));
        (trial.site.cluster).update_flow(first, |stack, flow, now| stack.abort(now, flow));
        kill_victim(trial);
        trial.site.cluster.send(second, b"late");
        trial.site.cluster.run_for(5 * SECOND);
        assert_eq!(
            trial.site.cluster.get_flow(second).error,
            Some(FlowError::ResetByPeer)
        );
    });
}

#[test]
fn keepalive_or_window_probe_recovers_a_flow() {
    for length in [0, 20_000] {
        run_kill_trials(|trial, order_ends, kill_victim| {
            let connection = trial.open_flow(0);
            let ([first, second], expected) = (order_ends(connection), vec![7; length]);
            trial.site.cluster.set_reading(second, false);
            trial.site.cluster.send(first, &expected);
            trial.site.cluster.run_for(SECOND);
            kill_victim(trial);
            // Longer than `user_timeout`, so the probes must have been answered.
            let cluster = &mut trial.site.cluster;
            cluster.run_for(200 * SECOND);
            cluster.set_reading(second, true);
            cluster.wait_until(|cluster| cluster.get_flow(second).received == expected);
            cluster.exchange(first, second);
            cluster.close(connection);
        });
    }
}

#[test]
fn simultaneous_syns_of_two_hosts_take_all_their_ports_without_a_retransmission() {
    let mut site = Site::new();
    let (hosts, server_address) = (
        [1, 2].map(|id| site.cluster.add_client(id)),
        site.get_server_address(),
    );
    site.cluster.wait_until_ready();
    for index in 0..32 {
        site.cluster
            .start_connect(hosts[index % 2], 0, server_address);
    }
    site.cluster.run_for(SECOND / 20);
    let flows = &site.cluster.get_endpoint(site.peer).unwrap().flows;
    assert_eq!(
        flows
            .iter()
            .map(|log| log.tuple)
            .collect::<HashSet<_>>()
            .len(),
        32
    );
}

#[test]
fn idle_flow_keeps_its_port_for_hours_while_new_flows_cycle_through_the_others() {
    for is_opener_first in [true, false] {
        run_trials(
            |cluster| cluster.network.is_recording = false,
            |trial| {
                let idle = trial.open_flow(0);
                trial.kill_gateway(0);
                for _ in 0..40 {
                    let (connection, cluster) = (trial.open_flow(0), &mut trial.site.cluster);
                    assert_ne!(
                        get_public_address(cluster, connection),
                        get_public_address(cluster, idle)
                    );
                    cluster.close(connection);
                    cluster.run_for(200 * SECOND);
                }
                match is_opener_first {
                    true => trial.site.cluster.exchange(idle.opener, idle.acceptor),
                    false => trial.site.cluster.exchange(idle.acceptor, idle.opener),
                }
            },
        );
    }
}

#[test]
fn flows_recover_through_a_cache_and_a_lookup_table_that_are_too_small() {
    let configure = |cluster: &mut TestCluster| {
        cluster.gateway_config.cache_capacity = 4;
        cluster.gateway_config.max_held_bytes = 3000;
        cluster.settings.egress_rules[0].ports = 1024..=u16::MAX;
    };
    run_trials(configure, |trial| {
        let connections = trial.open_flows(100);
        trial.kill_gateway(0);
        exchange_all(&mut trial.site.cluster, &connections);
        let drop_count = trial
            .site
            .cluster
            .sum_counters()
            .get_drop(DropReason::HoldFull);
        assert!(drop_count > 0);
    });
}

#[test]
fn next_flow_on_a_tuple_ignores_the_packets_and_timers_of_the_last() {
    for replaces_backend in [true, false] {
        run_trials(
            |_| {},
            |trial| {
                // These leave the host one public port.
                trial.open_flows(15);
                trial.site.cluster.network.sent.clear();
                let old = trial.open_flow(5000);
                trial.site.cluster.exchange(old.opener, old.acceptor);
                // The acceptor closes first, so the opener has no TIME-WAIT.
                trial.site.cluster.close(Connection {
                    opener: old.acceptor,
                    acceptor: old.opener,
                });
                let old_address = get_public_address(&trial.site.cluster, old);
                let old_datagrams = std::mem::take(&mut trial.site.cluster.network.sent);
                if replaces_backend && trial.is_inbound {
                    trial
                        .site
                        .cluster
                        .update_stack(trial.host, |stack, now| stack.leave(now));
                    trial.host = trial.site.cluster.add_backend(2);
                }
                trial.site.cluster.run_for(SECOND);
                let (start, new) = (trial.site.cluster.now(), trial.open_flow(5000));
                let cluster = &mut trial.site.cluster;
                assert!(cluster.now() - start < SECOND / 10);
                assert_eq!(get_public_address(cluster, new), old_address);
                for (_, mut datagram) in old_datagrams {
                    if datagram.destination == ANYCAST {
                        datagram.destination = cluster.get_address(trial.site.gateways[0]);
                    }
                    cluster.inject(0, datagram);
                }
                cluster.run_for(1000 * SECOND);
                assert!(
                    [new.opener, new.acceptor]
                        .iter()
                        .all(|&end| cluster.get_flow(end).received.is_empty())
                );
                trial.kill_gateway(0);
                trial.site.cluster.exchange(new.opener, new.acceptor);
            },
        );
    }
}

#[test]
fn both_directions_reach_a_survivor_that_gets_every_datagram_twice() {
    run_trials(
        |_| {},
        |trial| {
            let Connection { opener, acceptor } = trial.open_flow(0);
            trial.kill_gateway(0);
            let cluster = &mut trial.site.cluster;
            cluster.network.add_rule(|_| FilterAction::Duplicate);
            [opener, acceptor]
                .iter()
                .for_each(|&end| cluster.send(end, b"message"));
            cluster.run_for(2 * SECOND);
            for log in [opener, acceptor].map(|end| cluster.get_flow(end)) {
                assert_eq!((&log.received[..], log.error), (&b"message"[..], None));
            }
        },
    );
}

#[test]
fn flow_that_its_server_has_dropped_is_reset_and_keeps_its_port_until_then() {
    run_trials(
        |_| {},
        |trial| {
            let old = trial.open_flow(0);
            let old_address = get_public_address(&trial.site.cluster, old);
            (trial.site.cluster).update_flow(old.acceptor, |stack, flow, _| stack.forget(flow));
            trial.kill_gateway(0);
            trial.site.cluster.update_membership();
            let (connections, cluster) = (trial.open_flows(15), &mut trial.site.cluster);
            cluster.send(old.opener, b"request");
            cluster.run_for(5 * SECOND);
            assert_eq!(
                cluster.get_flow(old.opener).error,
                Some(FlowError::ResetByPeer)
            );
            for connection in connections {
                assert_ne!(get_public_address(cluster, connection), old_address);
                assert!(cluster.get_flow(connection.acceptor).received.is_empty());
            }
        },
    );
}

/// The survivor cannot tell a killed gateway from a partition, which may hide the flow's holder.
#[test]
fn successor_at_the_same_address_sees_no_byte_and_the_peer_is_reset() {
    for (endpoint_id, is_drained) in [(1, true), (2, true), (1, false), (2, false)] {
        run_trials(
            |_| {},
            |trial| {
                let Connection { opener, acceptor } = trial.open_flow(0);
                let peer_end = if trial.is_inbound { opener } else { acceptor };
                trial.replace_host(endpoint_id);
                if is_drained {
                    (trial.site.cluster).update_gateway(trial.site.gateways[0], |gateway, now| {
                        gateway.controller.start_drain(now)
                    });
                    trial.site.cluster.run_for(SECOND / 10);
                }
                trial.kill_gateway(0);
                let cluster = &mut trial.site.cluster;
                cluster.update_membership();
                if !is_drained {
                    // `holder_timeout`.
                    cluster.run_for(60 * SECOND);
                }
                cluster.send(peer_end, b"request");
                cluster.run_for(5 * SECOND);
                assert_eq!(
                    cluster.get_flow(peer_end).error,
                    Some(FlowError::ResetByPeer),
                    "successor {endpoint_id}, is_drained={is_drained}"
                );
                assert!(cluster.get_endpoint(trial.host).unwrap().flows.is_empty());
            },
        );
    }
}

#[test]
fn flows_survive_a_late_directory_a_long_pause_and_the_replacement_of_every_gateway() {
    run_trials(
        |_| {},
        |trial| {
            let connections = &trial.open_flows(8);
            trial.kill_gateway(0);
            let Site {
                cluster,
                gateways,
                router,
                ..
            } = &mut trial.site;
            exchange_all(cluster, connections);

            gateways[0] = cluster.restart_gateway(gateways[0]);
            let cut = cluster.cut_link(trial.host, gateways[0]);
            router.route_all(cluster.get_address(gateways[0]));
            for connection in connections {
                cluster.send(connection.opener, b"early");
            }
            cluster.run_for(SECOND);
            cluster.network.remove_rule(cut);

            // The paused gateway queues the retransmissions.
            cluster.set_paused(gateways[0], true);
            cluster.run_for(2 * SECOND);
            router.route_all(cluster.get_address(gateways[1]));
            cluster.run_for(1000 * SECOND);
            cluster.set_paused(gateways[0], false);
            router.route_all(cluster.get_address(gateways[0]));
            exchange_all(cluster, connections);

            *gateways = gateways.map(|gateway| cluster.restart_gateway(gateway));
            exchange_all(cluster, connections);
        },
    );
}

#[test]
fn flows_work_while_routers_send_each_packet_to_another_gateway() {
    run_trials(
        |_| {},
        |trial| {
            let cluster = &mut trial.site.cluster;
            let gateways = [trial.site.gateways, cluster.add_gateways()].concat();
            cluster.wait_until_ready();
            let addresses =
                Vec::from_iter(gateways.iter().map(|&gateway| cluster.get_address(gateway)));
            let packet_count = std::cell::Cell::new(0);
            (trial.site.router)
                .set_routing(move |_| addresses[packet_count.replace(packet_count.get() + 1) % 4]);
            let connections = trial.open_flows(9);
            assert!(exchange_all(&mut trial.site.cluster, &connections) < SECOND / 10);
            connections
                .into_iter()
                .for_each(|connection| trial.site.cluster.close(connection));
        },
    );
}

#[test]
fn full_size_segments_fit_the_minimum_mtu_during_recovery() {
    let configure = |cluster: &mut TestCluster| {
        (
            cluster.gateway_config.path_mtu,
            cluster.agent_config.path_mtu,
        ) = (1280, 1280)
    };
    run_trials(configure, |trial| {
        let (Connection { opener, acceptor }, expected) = (trial.open_flow(0), vec![7; 200_000]);
        let ends = [opener, acceptor];
        ends.iter()
            .for_each(|&end| trial.site.cluster.send(end, &expected));
        trial.site.cluster.run_for(2250);
        trial.kill_gateway(0);
        let cluster = &mut trial.site.cluster;
        cluster.run_for(2 * SECOND);
        assert!(
            ends.iter()
                .all(|&end| cluster.get_flow(end).received == expected)
        );
        let max_length = cluster
            .network
            .sent
            .iter()
            .map(|(_, datagram)| datagram.bytes.len())
            .max();
        assert!(max_length <= Some(pumice_wire::get_datagram_limit(1280)));
    });
}
