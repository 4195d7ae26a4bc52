//! What a service does for plain clients: balancing, the flow log, and floods.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use pumice_gateway::{Algorithm, Balancing, Event, FlowEventKind, FlowLogMode, Service};
use pumice_sim::{ANYCAST, Connection, Datagram, End, ProcessId, SECOND, SERVICE};
use pumice_wire::{
    Frame, InnerAddress, Packet, PacketBuilder, SegmentHeader, SequenceNumber, TcpFlags, Tuple,
};
use pumice_workload::unwrap_plain_packets;

use crate::plain_site::Site;

const CONNECTION_COUNT: usize = 400;

/// A site with two backends that have passed their slow start.
fn create_site(balancing: Balancing) -> (Site, [ProcessId; 2]) {
    let mut site = Site::with_config(|cluster| {
        let service_id = cluster.settings.services[0].service_id;
        cluster.settings.balancing.insert(service_id, balancing);
        cluster.network.is_recording = false;
    });
    let backends = [1, 2].map(|id| site.cluster.add_backend(id));
    site.cluster.run_for(70 * SECOND);
    (site, backends)
}

impl Site {
    /// Opens [`CONNECTION_COUNT`] connections, and returns how many of them `backend` has accepted.
    fn count_accepted(&mut self, backend: ProcessId) -> usize {
        let count_flows = |site: &Self| site.cluster.get_endpoint(backend).unwrap().flows.len();
        self.cluster.run_for(2 * SECOND);
        let old_count = count_flows(self);
        for _ in 0..CONNECTION_COUNT {
            let opener = self.cluster.start_connect(self.peer, 0, SERVICE);
            self.cluster.run_for(SECOND / 200);
            assert!(self.cluster.get_flow(opener).session_id.is_some());
        }
        count_flows(self) - old_count
    }
}

#[test]
fn weight_health_and_drain_place_new_flows_and_move_no_old_one() {
    let (mut site, [backend, _]) = create_site(Balancing::default());
    assert!((160..240).contains(&site.count_accepted(backend)));
    let acceptor = End {
        process: backend,
        index: 0,
    };
    let tuple = site.cluster.get_flow(acceptor).tuple.unwrap();
    let address = InnerAddress {
        ip: Ipv4Addr::UNSPECIFIED.into(),
        ..tuple.source
    };
    for (weight, is_healthy, expected_range) in
        [(3, true, 260..340), (3, false, 0..1), (0, true, 0..1)]
    {
        site.cluster.update_stack(backend, |stack, now| {
            stack.set_weight(now, address, weight);
            stack.set_healthy(now, address, is_healthy);
        });
        let count = site.count_accepted(backend);
        assert!(
            expected_range.contains(&count),
            "weight={weight} is_healthy={is_healthy} count={count}"
        );
    }
    let flows = &site.cluster.get_endpoint(site.peer).unwrap().flows;
    let index = (flows.iter())
        .position(|log| log.tuple.unwrap().source == tuple.destination)
        .unwrap();
    site.cluster.kill(site.gateways[0]);
    site.route_through(1);
    site.cluster.exchange(
        End {
            process: site.peer,
            index,
        },
        acceptor,
    );
}

#[test]
fn new_backend_starts_slowly() {
    let (mut site, _) = create_site(Balancing {
        slow_start: Duration::from_secs(60),
        ..Balancing::default()
    });
    let backend = site.cluster.add_backend(3);
    assert!(site.count_accepted(backend) < 30);
    site.cluster.run_for(60 * SECOND);
    assert!((95..170).contains(&site.count_accepted(backend)));
}

#[test]
fn source_affinity_gives_a_client_one_backend_at_every_gateway() {
    let (mut site, [backend, _]) = create_site(Balancing {
        algorithm: Algorithm::SourceAffinity,
        ..Balancing::default()
    });
    let count = site.count_accepted(backend);
    assert!([0, CONNECTION_COUNT].contains(&count));
    site.route_through(1);
    assert_eq!(site.count_accepted(backend), count);
}

#[test]
fn flow_log_has_the_opening_and_the_close_of_plain_clients_and_agents() {
    let mut site = Site::new();
    let (backend, device) = (site.cluster.add_backend(1), site.cluster.add_device());
    site.cluster.wait_until_ready();
    let mut events = Vec::new();
    for gateway in site.gateways {
        site.cluster.update_gateway(gateway, |gateway, _| {
            (gateway.workers.iter_mut())
                .for_each(|worker| worker.set_flow_log_mode(FlowLogMode::Enabled));
        });
    }
    for (index, client) in [site.peer, device].into_iter().enumerate() {
        let opener = site.cluster.start_connect(client, 0, SERVICE);
        site.cluster.run_for(SECOND);
        let (tuple, acceptor) = (
            site.cluster.get_flow(opener).tuple,
            End {
                process: backend,
                index,
            },
        );
        site.cluster.exchange(opener, acceptor);
        site.cluster.close(Connection { opener, acceptor });
        for gateway in site.gateways {
            site.cluster.update_gateway(gateway, |gateway, _| {
                events.extend(
                    gateway
                        .workers
                        .iter_mut()
                        .flat_map(|worker| worker.drain_flow_events()),
                );
            });
        }
        for kind in [FlowEventKind::Opened, FlowEventKind::AcceptorFinished] {
            assert!(
                events
                    .iter()
                    .any(|event| event.kind == kind && Some(event.session.opener_tuple) == tuple),
                "no {kind:?} for {tuple:?}"
            );
        }
    }
}

#[test]
fn clients_connect_and_recover_in_bounded_memory_under_100_000_forged_segments_a_second() {
    for flags in [TcpFlags::SYN, TcpFlags::ACK] {
        let (mut site, backends) = create_site(Balancing::default());
        let cluster = &mut site.cluster;
        let old_flows =
            Vec::from_iter((0..100).map(|_| cluster.start_connect(site.peer, 0, SERVICE)));
        cluster.run_for(SECOND);
        cluster.kill(site.gateways[0]);
        site.route_through(1);
        let (cluster, mut new_flows) = (&mut site.cluster, Vec::new());
        let [source, destination] = [site.peer, site.gateways[1]].map(|id| cluster.get_address(id));
        for index in 0..300_000u32 {
            let tuple = Tuple {
                source: SocketAddr::from((Ipv4Addr::from_bits(0x6440_0000 + index), 5000)).into(),
                destination: SERVICE,
            };
            let header = SegmentHeader {
                flags,
                acknowledgment: SequenceNumber(index),
                ..SegmentHeader::default()
            };
            let packet = &PacketBuilder::for_plain_header(tuple, &header).to_vec();
            let frame = Frame::Plain {
                token: Default::default(),
                packet,
            };
            cluster.inject(0, Datagram::from_frame(source, destination, frame));
            if index % 100 == 0 {
                cluster.run_for(SECOND / 1000);
            }
            if index == 100_000 {
                new_flows.extend((0..100).map(|_| cluster.start_connect(site.peer, 0, SERVICE)));
                (old_flows.iter().chain(&new_flows)).for_each(|&end| cluster.send(end, b"request"));
            }
        }
        let stacks = backends.map(|backend| cluster.get_endpoint(backend).unwrap());
        let flows = stacks.iter().flat_map(|endpoint| &endpoint.flows);
        assert_eq!(
            flows.filter(|log| log.received == b"request").count(),
            200,
            "{flags:?}"
        );
        for endpoint in stacks {
            assert!(
                endpoint.stack.get_status().flow_count
                    <= cluster.agent_config.max_unvalidated_count + 200
            );
        }
        let workers = &cluster.get_gateway(site.gateways[1]).unwrap().workers;
        assert!(
            workers
                .iter()
                .all(|worker| worker.get_gauges().recovery_count < 20_000)
        );
        let counters = cluster.sum_counters();
        assert!(
            counters.get_event(Event::SynForwarded) + counters.get_event(Event::CacheMiss)
                > 290_000
        );
    }
}

#[test]
fn syn_ack_echoes_the_timestamp_of_a_repeated_syn() {
    let mut site = Site::new();
    site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    for gateway in site.gateways {
        site.cluster.cut_link(gateway, site.peer);
    }
    let cluster = &mut site.cluster;
    cluster.start_connect(site.peer, 0, SERVICE);
    cluster.run_for(SECOND / 100);
    cluster.network.sent.clear();
    cluster.wait_until(|cluster| {
        cluster
            .network
            .sent
            .iter()
            .any(|(_, datagram)| datagram.destination == ANYCAST)
    });
    cluster
        .network
        .sent
        .retain(|(_, datagram)| datagram.destination == ANYCAST);
    cluster.run_for(SECOND / 100);
    let packets = (cluster.network.sent.iter())
        .flat_map(|(_, datagram)| unwrap_plain_packets(&datagram.bytes));
    let timestamps = Vec::from_iter(packets.map(|bytes| {
        Packet::parse(&bytes)
            .unwrap()
            .parse_header()
            .unwrap()
            .timestamps
            .unwrap()
    }));
    assert_eq!(timestamps.last().unwrap().echo, timestamps[0].value);
}

#[test]
fn prediction_names_the_backend_of_a_plain_client() {
    let (mut site, backends) = create_site(Balancing::default());
    let cluster = &mut site.cluster;
    let mut expected_counts = [0; 2];
    for _ in 0..20 {
        let opener = cluster.start_connect(site.peer, 0, SERVICE);
        cluster.run_for(SECOND / 10);
        let (tuple, mut prediction) = (cluster.get_flow(opener).tuple.unwrap(), None);
        cluster.update_gateway(site.gateways[0], |gateway, now| {
            prediction = Some(gateway.workers[0].predict_plain_placement(now, tuple));
        });
        let Some(pumice_gateway::Prediction::Offered(locator, _)) = prediction else {
            panic!("{prediction:?}");
        };
        let is_predicted = |&backend: &ProcessId| {
            cluster.get_endpoint(backend).unwrap().claims.endpoint_id == locator.get_endpoint_id()
        };
        expected_counts[backends.iter().position(is_predicted).unwrap()] += 1;
        let flow_counts =
            backends.map(|backend| cluster.get_endpoint(backend).unwrap().flows.len());
        assert_eq!(flow_counts, expected_counts);
    }
}

/// Removes 200 addresses, while one backend has a plain flow on each of the others.
#[test]
fn unused_address_can_be_removed_beside_a_thousand_used_ones() {
    let used_count = 1000;
    let ports = (1000..).take(used_count + 200);
    let addresses = Vec::from_iter(ports.map(|port| InnerAddress { port, ..SERVICE }));
    let mut site = Site::with_config(|cluster| {
        let service_id = cluster.settings.services[0].service_id;
        let create_service = |&address| Service::new_public(service_id, address);
        (cluster.settings.services).extend(addresses.iter().map(create_service));
    });
    let backend = site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    for &address in &addresses[..used_count] {
        site.cluster.start_connect(site.peer, 0, address);
    }
    site.cluster.run_for(5 * SECOND);
    let flows = &site.cluster.get_endpoint(backend).unwrap().flows;
    assert_eq!(flows.len(), used_count);
    let mut settings = site.cluster.settings.clone();
    (settings.services).retain(|service| !addresses[used_count..].contains(&service.address));
    let result = (site.cluster).update_gateway(site.gateways[0], |gateway, now| {
        gateway.controller.replace_settings(now, settings)
    });
    result.unwrap().unwrap();
    site.cluster.run_for(7 * SECOND);
    let status = (site.cluster).update_gateway(site.gateways[1], |gateway, now| {
        gateway.controller.inspect().get_config_status(now)
    });
    assert_eq!(
        status.map(|own| (own.version.generation, own.retired)),
        Some((2, Vec::new()))
    );
}
