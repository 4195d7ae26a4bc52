//! Clients of a QUIC service whose addresses change.

use std::time::Duration;

use pumice_gateway::{Affinity, DropReason, Event, IdLayout, ServerIdField};
use pumice_sim::{FilterAction, Micros, ProcessId, SECOND, SERVICE};
use pumice_wire::{DatagramPacket, FlowKey, InnerAddress, Unreachable, build_datagram_packet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::affinity_site::{AffinitySite, HOLDER_TIMEOUT, create_flow};
use crate::datagram_site::{DatagramSite, get_seed_range};

const IDLE_TIMEOUT: Micros = 200 * SECOND;
const LONG_HEADER: &[u8] = b"\xc0handshake";
const CLIENT_COUNT: u32 = 40;
const LAYOUTS: [IdLayout; 2] = [
    IdLayout {
        length: 8,
        server_id: None,
    },
    IdLayout {
        length: 8,
        server_id: Some(ServerIdField {
            offset: 1,
            length: 2,
        }),
    },
];

struct QuicSite {
    site: DatagramSite,
    gateways: [ProcessId; 2],
    backends: Vec<ProcessId>,
}

/// A connection, with the index of its backend.
#[derive(Clone, Copy)]
struct Connection {
    number: u32,
    backend_index: usize,
}

impl Connection {
    fn build_payload(self) -> Vec<u8> {
        let server_id = (self.backend_index as u16 + 1).to_be_bytes();
        [
            &[0x40, 0][..],
            &server_id,
            &self.number.to_be_bytes(),
            b"payload",
        ]
        .concat()
    }
}

impl QuicSite {
    fn start(layout: IdLayout, backend_count: usize) -> Self {
        let mut site = AffinitySite::new(0);
        for service in &mut site.site.cluster.settings.datagram_services {
            (service.affinity, service.id_layout) = (Affinity::Quic, Some(layout));
            service.idle_timeout = Duration::from_micros(IDLE_TIMEOUT);
        }
        let (AffinitySite { site, backends, .. }, gateways) = site.start(backend_count);
        Self {
            site,
            gateways,
            backends,
        }
    }

    fn send_packet(&mut self, gateway_index: usize, packet: &[u8]) {
        let address = self.site.cluster.get_address(self.gateways[gateway_index]);
        self.site.send_from_peer(address, packet);
    }

    /// The index of the backend that gets `payload` from the client address `address_index`, and the flow of its
    /// replies. One of those must reach that address.
    fn exchange(
        &mut self,
        gateway_index: usize,
        address_index: u32,
        payload: &[u8],
    ) -> Option<(usize, FlowKey)> {
        let flow = create_flow(address_index);
        self.send_packet(gateway_index, &build_datagram_packet(&flow, payload));
        self.site.cluster.run_for(SECOND / 20);
        let mut deliveries = Vec::new();
        for (index, &backend) in self.backends.iter().enumerate() {
            for bytes in self.site.receive_packets(Some(backend)) {
                let packet = DatagramPacket::parse(&bytes).unwrap();
                assert_eq!(packet.get_payload(), payload);
                deliveries.push((index, packet.flow.reverse()));
            }
        }
        assert!(deliveries.len() <= 1, "{deliveries:?}");
        let (index, reply_flow) = deliveries.pop()?;
        assert_eq!(self.send_reply(index, reply_flow), flow.reverse());
        Some((index, reply_flow))
    }

    fn send_reply(&mut self, backend_index: usize, flow: FlowKey) -> FlowKey {
        (self.site).send_from_host(
            self.backends[backend_index],
            build_datagram_packet(&flow, b"reply"),
        );
        self.site.cluster.run_for(SECOND / 100);
        let [bytes] = &self.site.receive_packets(None)[..] else {
            panic!("the reply of {flow:?} has not arrived once");
        };
        DatagramPacket::parse(bytes).unwrap().flow
    }

    fn open_connection(&mut self, number: u32, address_index: u32) -> Connection {
        let (backend_index, reply_flow) = self.exchange(0, address_index, LONG_HEADER).unwrap();
        let connection = Connection {
            number,
            backend_index,
        };
        // A long header with version 1, no destination id, and the connection's id as its source.
        let handshake = [b"\xc0\0\0\0\x01\0\x08", &connection.build_payload()[1..9]].concat();
        (self.site).send_from_host(
            self.backends[backend_index],
            build_datagram_packet(&reply_flow, &handshake),
        );
        self.site.cluster.run_for(SECOND / 100);
        self.site.receive_packets(None);
        let query_count = self.count_events(Event::QuerySent);
        self.assert_delivery(0, address_index, connection);
        assert_eq!(
            self.count_events(Event::QuerySent),
            query_count,
            "the id of the server's handshake has needed a search"
        );
        connection
    }

    fn open_connections(&mut self) -> Vec<Connection> {
        Vec::from_iter((0..CLIENT_COUNT).map(|index| self.open_connection(index, index)))
    }

    #[track_caller]
    fn assert_delivery(
        &mut self,
        gateway_index: usize,
        address_index: u32,
        connection: Connection,
    ) -> FlowKey {
        let delivery = self.exchange(gateway_index, address_index, &connection.build_payload());
        let index = delivery.map(|(index, _)| index);
        assert_eq!(
            index,
            Some(connection.backend_index),
            "connection {}",
            connection.number
        );
        delivery.unwrap().1
    }

    fn count_events(&self, event: Event) -> u64 {
        self.site.cluster.sum_counters().get_event(event)
    }

    /// The clients that `pumice flows` shows.
    fn list_client_addresses(&mut self) -> Vec<InnerAddress> {
        let flows = self.backends.iter().flat_map(|&backend| {
            (self.site.cluster).update_stack(backend, |stack, now| {
                Vec::from_iter(stack.get_agent().iter_datagram_flows(now))
            })
        });
        flows.map(|flow| flow.outer_tuple.destination).collect()
    }

    /// The flows of each backend, as `status` shows them.
    fn count_flows(&self) -> Vec<u32> {
        let now = pumice_wire::Instant::from_micros(self.site.cluster.now());
        let gateway = self.site.cluster.get_gateway(self.gateways[0]).unwrap();
        let mut endpoints = Vec::from_iter(gateway.controller.inspect().iter_endpoints(now));
        endpoints.sort_by_key(|own| own.endpoint_id);
        endpoints.iter().map(|own| own.udp_flow_count).collect()
    }
}

#[test]
fn connections_follow_new_addresses_through_new_gateways_new_backends_and_restarts() {
    for layout in LAYOUTS {
        let mut site = QuicSite::start(layout, 4);
        let connections = site.open_connections();
        assert_eq!(site.count_events(Event::ConnectionIdSearched), 0);
        for round in 1..=4 {
            match round {
                1 => site
                    .backends
                    .extend([5, 6, 7, 8].map(|id| site.site.add_host(id))),
                2 => {
                    site.gateways = site
                        .gateways
                        .map(|id| site.site.cluster.restart_gateway(id))
                }
                3 => site.backends[0] = site.site.restart_host(site.backends[0], 1),
                // The records of the first tuples end meanwhile.
                _ => site.site.cluster.run_for(130 * SECOND),
            }
            site.site.cluster.run_for(HOLDER_TIMEOUT);
            for (index, gateway_index) in
                (0..CLIENT_COUNT).flat_map(|index| [(index, 0), (index, 1)])
            {
                site.assert_delivery(
                    gateway_index,
                    round * 1000 + index,
                    connections[index as usize],
                );
            }
        }
        let has_searched = site.count_events(Event::ConnectionIdSearched) > 0;
        assert_eq!(has_searched, layout == LAYOUTS[0]);
    }
}

#[test]
fn sleeping_clients_keep_their_backends_when_their_nat_reuses_their_ports() {
    for layout in LAYOUTS {
        let mut site = QuicSite::start(layout, 4);
        let connections = site.open_connections();
        site.site.cluster.run_for(30 * SECOND);
        for index in 0..CLIENT_COUNT {
            site.open_connection(100 + index, index);
        }
        for shift in 1..=2 {
            site.site.cluster.run_for(30 * SECOND);
            for index in 0..CLIENT_COUNT {
                site.assert_delivery(
                    0,
                    (index + shift) % CLIENT_COUNT,
                    connections[index as usize],
                );
            }
        }
    }
}

/// As after the restart of a NAT, each client gets the port on which another one has just sent.
#[test]
fn connections_keep_their_backends_on_ports_that_others_have_just_used() {
    // The former users of the ports have their handshakes' ports, have moved, or negotiate no id.
    for (first_index, has_ids) in [(0, true), (100, true), (200, false)] {
        let mut site = QuicSite::start(LAYOUTS[0], 4);
        let connections = site.open_connections();
        for (address_index, &connection) in (first_index..).zip(&connections) {
            if has_ids {
                site.assert_delivery(0, address_index, connection);
            } else {
                site.exchange(0, address_index, LONG_HEADER).unwrap();
                site.exchange(0, address_index, b"\x17no id").unwrap();
            }
        }
        for (index, &connection) in (0..).zip(&connections) {
            let address_index = first_index + (index + 1) % CLIENT_COUNT;
            site.assert_delivery(index as usize % 2, address_index, connection);
        }
        for (address_index, &connection) in (1000..).zip(&connections) {
            site.assert_delivery(0, address_index, connection);
        }
    }
}

#[test]
fn paused_backend_keeps_its_id_on_a_port_that_another_backend_knows() {
    let mut site = QuicSite::start(LAYOUTS[0], 4);
    let connections = site.open_connections();
    for (address_index, former) in (0..).zip(&connections[..8]) {
        let is_elsewhere = |own: &&Connection| own.backend_index != former.backend_index;
        let connection = *connections.iter().find(is_elsewhere).unwrap();
        let backend = site.backends[connection.backend_index];
        site.site.cluster.set_paused(backend, true);
        let flow = create_flow(address_index);
        site.send_packet(
            0,
            &build_datagram_packet(&flow, &connection.build_payload()),
        );
        site.site.cluster.run_for(SECOND / 2);
        site.site.cluster.set_paused(backend, false);
        site.site.cluster.run_for(SECOND);
        let counts = [former, &connection].map(|own| {
            (site
                .site
                .receive_packets(Some(site.backends[own.backend_index])))
            .len()
        });
        assert_eq!(counts, [0, 1]);
    }
}

#[test]
fn new_id_belongs_to_the_latest_user_of_its_tuple() {
    let mut site = QuicSite::start(LAYOUTS[0], 4);
    let connections = site.open_connections();
    for (index, mut connection) in (0..).zip(connections) {
        let address_index = (index + 1) % CLIENT_COUNT;
        site.assert_delivery(0, address_index, connection);
        connection.number += 1000;
        site.assert_delivery(index as usize % 2, address_index, connection);
    }
}

/// Each client changes its port every 90 s, and its id with every second change.
fn check_flow_counts_of_moved_clients(layout: IdLayout) {
    let mut site = QuicSite::start(layout, 4);
    let mut connections = site.open_connections();
    let mut expected_counts = [0; 4];
    (connections.iter()).for_each(|own| expected_counts[own.backend_index] += 1);
    for round in 1..=7 {
        for (address_index, connection) in (round * 1000..).zip(&mut connections) {
            site.assert_delivery(0, address_index, *connection);
            connection.number += round % 2 * 1000;
            site.assert_delivery(0, address_index, *connection);
        }
        if round == 3 {
            site.backends[0] = site.site.restart_host(site.backends[0], 1);
        }
        site.site.cluster.run_for(90 * SECOND);
        assert_eq!(site.count_flows(), expected_counts, "the flow counts");
        let mut addresses = site.list_client_addresses();
        assert_eq!(addresses.len(), connections.len());
        // A successor has the handshake's address until the client sends again.
        addresses.retain(|&own| {
            (0..CLIENT_COUNT).all(|index| own != create_flow(round * 1000 + index).tuple.source)
        });
        assert_eq!(
            addresses.len() as u32,
            if round == 3 { expected_counts[0] } else { 0 }
        );
    }
    site.site.cluster.run_for(120 * SECOND);
    assert_eq!(site.count_flows(), [0; 4]);
}

#[test]
fn moved_client_counts_as_one_flow_until_it_is_idle() {
    check_flow_counts_of_moved_clients(LAYOUTS[0]);
}

#[test]
fn moved_client_with_a_server_id_counts_as_one_flow() {
    check_flow_counts_of_moved_clients(LAYOUTS[1]);
}

/// Nothing relates the new id and address to the former ones, whose flow counts until it is idle.
#[test]
fn migrated_client_counts_once_its_server_has_answered_and_through_a_restart() {
    let mut site = QuicSite::start(LAYOUTS[1], 1);
    let mut connection = site.open_connection(0, 0);
    for number in [100, 100, 101] {
        let forged = Connection {
            number,
            ..connection
        };
        site.send_packet(
            0,
            &build_datagram_packet(&create_flow(9), &forged.build_payload()),
        );
        site.site.cluster.run_for(SECOND);
    }
    site.site.receive_packets(Some(site.backends[0]));
    assert_eq!(site.count_flows(), [1]);
    connection.number += 1;
    for (address_index, expected_count) in [(1, 2), (2, 2), (3, 1), (4, 1)] {
        site.assert_delivery(0, address_index, connection);
        site.assert_delivery(0, address_index, connection);
        if address_index == 4 {
            site.backends[0] = site.site.restart_host(site.backends[0], 1);
        }
        site.site.cluster.run_for(90 * SECOND);
        assert_eq!(site.count_flows(), [expected_count]);
        assert_eq!(site.list_client_addresses().len(), expected_count as usize);
    }
    site.site.cluster.run_for(120 * SECOND);
    assert_eq!(site.count_flows(), [0]);
}

#[test]
fn new_id_on_a_known_tuple_stays_with_its_backend_and_then_follows_the_client() {
    let mut site = QuicSite::start(LAYOUTS[0], 4);
    let mut connection = site.open_connection(0, 0);
    for (index, idle_duration) in (0..).zip([0, 0, 30 * SECOND]) {
        site.site.cluster.run_for(idle_duration);
        connection.number += 1;
        let query_count = site.count_events(Event::QuerySent);
        site.assert_delivery(0, index, connection);
        assert!(site.count_events(Event::QuerySent) > query_count);
        let query_count = site.count_events(Event::QuerySent);
        site.assert_delivery(0, index, connection);
        assert_eq!(site.count_events(Event::QuerySent), query_count);
        site.assert_delivery(0, index + 1, connection);
    }
    site.site.cluster.run_for(200 * SECOND);
    assert_eq!(site.exchange(0, 9, &connection.build_payload()), None);
}

/// Returns a connection that has moved to the address 0 just after another backend's client has used it, for a
/// handshake if `is_handshake`, and the backend that got its packet.
fn move_to_active_tuple(site: &mut QuicSite, is_handshake: bool) -> (Connection, usize) {
    let connections = site.open_connections();
    let is_elsewhere = |own: &&Connection| own.backend_index != connections[0].backend_index;
    let connection = *connections.iter().find(is_elsewhere).unwrap();
    site.assert_delivery(0, 0, connections[0]);
    if is_handshake {
        site.exchange(0, 0, LONG_HEADER).unwrap();
    }
    let (index, _) = site.exchange(0, 0, &connection.build_payload()).unwrap();
    (connection, index)
}

#[test]
fn id_reaches_its_backend_from_the_tuple_of_another_backends_handshake() {
    for (layout, is_handshake) in LAYOUTS
        .into_iter()
        .flat_map(|own| [(own, false), (own, true)])
    {
        let (connection, index) =
            move_to_active_tuple(&mut QuicSite::start(layout, 4), is_handshake);
        assert_eq!(index, connection.backend_index);
    }
}

#[test]
fn first_id_that_the_handshake_has_not_shown_stays_with_its_backend() {
    let mut site = QuicSite::start(LAYOUTS[0], 4);
    // Younger gateways cannot rule out a claim of a backend that they have never heard.
    site.site.cluster.run_for(IDLE_TIMEOUT);
    for number in 0..CLIENT_COUNT {
        let (backend_index, _) = site.exchange(0, number, LONG_HEADER).unwrap();
        let connection = Connection {
            number,
            backend_index,
        };
        site.assert_delivery(0, number, connection);
        site.site.cluster.run_for(2 * SECOND);
        // The complete search has verified the claim, so that it needs no recheck.
        let query_count = site.count_events(Event::QuerySent);
        site.assert_delivery(0, number, connection);
        assert_eq!(site.count_events(Event::QuerySent), query_count);
        site.assert_delivery(1, 1000 + number, connection);
    }
}

/// How many of 200 packets arrive, which a client sends at once 2 s after it has changed its id.
fn count_delivered_burst(gateway_age: Micros) -> usize {
    let mut site = QuicSite::start(LAYOUTS[0], 4);
    site.site.cluster.run_for(gateway_age);
    let mut connection = site.open_connection(0, 0);
    connection.number += 1000;
    site.assert_delivery(0, 0, connection);
    site.site.cluster.run_for(2 * SECOND);
    let packet = build_datagram_packet(&create_flow(0), &connection.build_payload());
    (0..200).for_each(|_| site.send_packet(0, &packet));
    site.site.cluster.run_for(SECOND);
    let backend = site.backends[connection.backend_index];
    site.site.receive_packets(Some(backend)).len()
}

/// New gateways confirm no claim, so the burst waits for a search.
#[test]
fn burst_with_a_changed_id_is_delivered_by_new_gateways() {
    assert_eq!([IDLE_TIMEOUT, 0].map(count_delivered_burst), [200, 200]);
}

#[test]
#[should_panic(expected = "the changed id is dropped")]
fn known_issue_changed_id_is_delivered_within_2_s_of_a_restart_of_all_gateways() {
    let mut site = QuicSite::start(LAYOUTS[0], 4);
    let mut connection = site.open_connection(0, 0);
    site.gateways = site
        .gateways
        .map(|id| site.site.cluster.restart_gateway(id));
    site.site.cluster.run_for(2 * SECOND);
    site.assert_delivery(0, 0, connection);
    connection.number += 1;
    let delivery = site.exchange(0, 0, &connection.build_payload());
    assert!(delivery.is_some(), "the changed id is dropped");
}

#[test]
fn connection_returns_to_its_backend_after_leaving_a_tuple_in_use() {
    check_return_from_active_tuple(false);
}

#[test]
fn connection_returns_to_its_backend_after_leaving_the_tuple_of_a_handshake() {
    check_return_from_active_tuple(true);
}

/// Returns a connection that has moved to the address 0 while its backend was silent, and the other backend that
/// has claimed its id.
fn move_during_silence(site: &mut QuicSite) -> (Connection, usize) {
    let connections = site.open_connections();
    let other_index = connections[0].backend_index;
    let connection = *(connections
        .iter()
        .find(|own| own.backend_index != other_index))
    .unwrap();
    let backend = site.backends[connection.backend_index];
    site.site.cluster.set_paused(backend, true);
    site.site.cluster.run_for(8 * SECOND);
    for gateway_index in [0, 1, 0] {
        let delivery = site.exchange(gateway_index, 0, &connection.build_payload());
        assert_eq!(delivery.unwrap().0, other_index);
        site.site.cluster.run_for(SECOND);
    }
    site.site.cluster.set_paused(backend, false);
    (connection, other_index)
}

#[test]
fn connection_returns_to_its_backend_after_a_restart_of_either_claimant() {
    for is_owner in [false, true] {
        let mut site = QuicSite::start(LAYOUTS[0], 4);
        let (connection, other_index) = move_during_silence(&mut site);
        let index = if is_owner {
            connection.backend_index
        } else {
            other_index
        };
        site.backends[index] = site
            .site
            .restart_host(site.backends[index], index as u32 + 1);
        check_later_moves(&mut site, connection);
    }
}

#[test]
fn connection_returns_to_its_backend_after_a_silence_in_which_another_has_claimed_its_id() {
    let mut site = QuicSite::start(LAYOUTS[0], 4);
    let (connection, _) = move_during_silence(&mut site);
    check_later_moves(&mut site, connection);
}

#[test]
fn connection_that_keeps_its_port_returns_to_a_backend_that_was_silent() {
    for restart_mask in 0..4 {
        let mut site = QuicSite::start(LAYOUTS[0], 4);
        let (connection, other_index) = move_during_silence(&mut site);
        if restart_mask & 1 != 0 {
            site.backends[other_index] =
                (site.site).restart_host(site.backends[other_index], other_index as u32 + 1);
        }
        if restart_mask & 2 != 0 {
            site.gateways = (site.gateways).map(|id| site.site.cluster.restart_gateway(id));
        }
        site.site.cluster.run_for(3 * SECOND);
        // This packet starts the recheck.
        site.exchange(0, 0, &connection.build_payload());
        for gateway_index in [0, 1] {
            site.assert_delivery(gateway_index, 0, connection);
        }
    }
}

#[test]
fn connection_returns_to_a_backend_that_only_a_peer_reaches_after_its_silence() {
    for gateway_index in [0, 1] {
        let mut site = QuicSite::start(LAYOUTS[0], 4);
        let (connection, _) = move_during_silence(&mut site);
        let gateway = site.gateways[gateway_index];
        let backend = site.backends[connection.backend_index];
        site.site.cluster.cut_link(gateway, backend);
        site.site.cluster.cut_link(backend, gateway);
        for _ in 0..12 {
            site.site.cluster.run_for(SECOND);
            site.exchange(gateway_index, 0, &connection.build_payload());
        }
        site.assert_delivery(gateway_index, 0, connection);
    }
}

#[test]
fn connections_of_one_client_address_return_together_after_a_silence() {
    let mut site = QuicSite::start(LAYOUTS[0], 4);
    let mut connections = site.open_connections();
    let other_index = connections[0].backend_index;
    let owner_index = (other_index + 1) % 4;
    connections.retain(|own| own.backend_index == owner_index);
    assert!(connections.len() > 4);
    let owner = site.backends[owner_index];
    site.site.cluster.set_paused(owner, true);
    site.site.cluster.run_for(8 * SECOND);
    for connection in &connections {
        let delivery = site.exchange(0, 0, &connection.build_payload());
        assert_eq!(delivery.unwrap().0, other_index);
    }
    site.site.cluster.set_paused(owner, false);
    site.site.cluster.run_for(3 * SECOND);
    // These packets start all rechecks at the same time.
    for connection in &connections {
        let packet = build_datagram_packet(&create_flow(0), &connection.build_payload());
        site.send_packet(0, &packet);
    }
    site.site.cluster.run_for(SECOND / 10);
    for backend in site.backends.clone() {
        site.site.receive_packets(Some(backend));
    }
    // After one search the gateway's cache has the owner, which would hide the other backend's remaining claims.
    let last_connection = connections[connections.len() - 1];
    site.assert_delivery(0, 0, last_connection);
}

#[test]
fn first_packet_after_a_silence_reaches_the_backend_of_its_id() {
    for delay in [SECOND / 2, 2 * SECOND, 10 * SECOND] {
        check_first_packet_after_a_silence(false, delay);
    }
}

#[test]
#[should_panic(expected = "the other backend has got the first packet")]
fn known_issue_packet_just_after_a_silence_reaches_the_backend_of_its_id() {
    check_first_packet_after_a_silence(true, SECOND / 2);
}

/// The client sends `delay` after its backend's return. With `is_rechecked`, it has sent just before that return too.
fn check_first_packet_after_a_silence(is_rechecked: bool, delay: Micros) {
    let mut site = QuicSite::start(LAYOUTS[0], 4);
    let (connection, _) = move_during_silence(&mut site);
    if is_rechecked {
        let backend = site.backends[connection.backend_index];
        site.site.cluster.set_paused(backend, true);
        site.site.cluster.run_for(8 * SECOND);
        site.exchange(0, 0, &connection.build_payload());
        site.site.cluster.set_paused(backend, false);
    }
    site.site.cluster.run_for(delay);
    let (index, _) = site.exchange(0, 0, &connection.build_payload()).unwrap();
    assert_eq!(
        index, connection.backend_index,
        "the other backend has got the first packet"
    );
}

#[test]
fn connection_returns_to_a_backend_that_was_silent_beyond_holder_timeout() {
    check_return_beyond_holder_timeout(false);
}

#[test]
fn connection_returns_to_a_backend_that_restarted_gateways_have_not_heard() {
    check_return_beyond_holder_timeout(true);
}

fn check_return_beyond_holder_timeout(should_restart: bool) {
    let mut site = QuicSite::start(LAYOUTS[0], 4);
    site.site.cluster.run_for(IDLE_TIMEOUT);
    let (connection, _) = move_during_silence(&mut site);
    if should_restart {
        site.gateways = (site.gateways).map(|id| site.site.cluster.restart_gateway(id));
    }
    let backend = site.backends[connection.backend_index];
    let mut receiver_index = None;
    for (is_paused, duration) in [(true, HOLDER_TIMEOUT + 10 * SECOND), (false, 10 * SECOND)] {
        site.site.cluster.set_paused(backend, is_paused);
        for _ in 0..duration / SECOND {
            site.site.cluster.run_for(SECOND);
            receiver_index = (site.exchange(0, 0, &connection.build_payload())).map(|own| own.0);
        }
    }
    assert_eq!(
        receiver_index.unwrap(),
        connection.backend_index,
        "the other backend has kept the id"
    );
}

#[test]
fn id_that_changes_beside_a_dead_backend_stays_and_its_rechecks_end() {
    let mut site = QuicSite::start(LAYOUTS[0], 4);
    let mut connection = site.open_connections()[0];
    (site.site.cluster).kill(site.backends[(connection.backend_index + 1) % 4]);
    site.backends[(connection.backend_index + 1) % 4] = site.site.add_host(5);
    site.site.cluster.run_for(8 * SECOND);
    connection.number += 1000;
    let query_counts =
        Vec::from_iter((0..(HOLDER_TIMEOUT + IDLE_TIMEOUT) / SECOND + 5).map(|_| {
            site.assert_delivery(0, 0, connection);
            site.site.cluster.run_for(SECOND);
            site.count_events(Event::QuerySent)
        }));
    let [first, second, .., earlier, _, last] = query_counts[..] else {
        unreachable!();
    };
    assert!(first < second && earlier == last, "{query_counts:?}");
}

#[test]
fn connections_that_share_a_socket_lose_no_packet_once_their_ids_are_known() {
    let mut site = QuicSite::start(LAYOUTS[0], 4);
    let connections = Vec::from_iter((0..64).map(|number| site.open_connection(number, 0)));
    for connection in &connections {
        let packet = build_datagram_packet(&create_flow(0), &connection.build_payload());
        site.send_packet(0, &packet);
    }
    site.site.cluster.run_for(SECOND);
    let backend = site.backends[connections[0].backend_index];
    assert_eq!(site.site.receive_packets(Some(backend)).len(), 64);
}

#[test]
fn silent_backend_delays_the_moved_client_of_another_by_200_ms_at_most() {
    for silent_index in 0..4 {
        let mut site = QuicSite::start(LAYOUTS[0], 4);
        let mut connections = site.open_connections();
        connections.retain(|own| own.backend_index != silent_index);
        (site.site.cluster).set_paused(site.backends[silent_index], true);
        for (address_index, connection) in (1000..).zip(&connections) {
            let flow = create_flow(address_index);
            site.send_packet(
                0,
                &build_datagram_packet(&flow, &connection.build_payload()),
            );
        }
        site.site.cluster.run_for(SECOND / 4);
        let backends = site.backends.iter();
        let counts = backends.map(|&backend| site.site.receive_packets(Some(backend)).len());
        assert_eq!(counts.sum::<usize>(), connections.len());
    }
}

fn check_return_from_active_tuple(is_handshake: bool) {
    let mut site = QuicSite::start(LAYOUTS[0], 4);
    let (connection, _) = move_to_active_tuple(&mut site, is_handshake);
    check_later_moves(&mut site, connection);
}

fn check_later_moves(site: &mut QuicSite, connection: Connection) {
    for address_index in 1000..1010 {
        site.site.cluster.run_for(15 * SECOND);
        let delivery = site.exchange(0, address_index, &connection.build_payload());
        assert_eq!(
            delivery.map(|(index, _)| index),
            Some(connection.backend_index),
            "another backend has kept the id"
        );
    }
}

#[test]
fn moved_client_gets_replies_after_a_restart_and_its_errors_reach_the_server() {
    let mut site = QuicSite::start(LAYOUTS[0], 1);
    let connection = site.open_connection(0, 0);
    let reply_flow = site.assert_delivery(0, 1, connection);
    site.backends[0] = site.site.restart_host(site.backends[0], 1);
    site.site.cluster.run_for(60 * SECOND);
    let outer_flow = site.send_reply(0, reply_flow);
    assert_eq!(outer_flow.tuple.source, SERVICE);
    let reply = build_datagram_packet(&outer_flow, b"reply");
    let error = (DatagramPacket::parse(&reply).unwrap()).build_unreachable(Unreachable::Port);
    site.send_packet(0, &error);
    site.site.cluster.run_for(SECOND);
    assert_eq!(site.site.receive_packets(Some(site.backends[0])).len(), 1);
}

/// Routers hash an error by its own header, so it can reach another gateway than its flow does.
#[test]
#[should_panic(expected = "errors about moved clients are lost")]
fn known_issue_icmp_error_about_a_moved_client_reaches_its_backend_through_any_gateway() {
    let loss_counts = LAYOUTS.map(|layout| {
        let mut site = QuicSite::start(layout, 4);
        let connections = site.open_connections();
        let is_error_lost = |site: &mut QuicSite, address_index, connection: Connection| {
            site.assert_delivery(0, address_index, connection);
            let reply = build_datagram_packet(&create_flow(address_index).reverse(), b"reply");
            let reply = DatagramPacket::parse(&reply).unwrap();
            site.send_packet(1, &reply.build_unreachable(Unreachable::Port));
            site.site.cluster.run_for(SECOND / 2);
            let backend = site.backends[connection.backend_index];
            site.site.receive_packets(Some(backend)).is_empty()
        };
        let is_lost_after_move = |&&connection: &&Connection| {
            assert!(!is_error_lost(&mut site, connection.number, connection));
            is_error_lost(&mut site, 1000 + connection.number, connection)
        };
        connections.iter().filter(is_lost_after_move).count()
    });
    assert_eq!(loss_counts, [0, 0], "errors about moved clients are lost");
}

#[test]
#[should_panic(expected = "the push to the new port is lost")]
fn known_issue_moved_client_that_had_no_reply_gets_a_push_after_a_restart() {
    let count_pushes = |should_restart: bool| {
        let mut site = QuicSite::start(LAYOUTS[0], 1);
        let report = site.open_connection(0, 0).build_payload();
        site.send_packet(0, &build_datagram_packet(&create_flow(1), &report));
        site.site.cluster.run_for(SECOND);
        let mut backend = site.backends[0];
        let bytes = site.site.receive_packets(Some(backend)).pop().unwrap();
        if should_restart {
            backend = site.site.restart_host(backend, 1);
        }
        site.site.cluster.run_for(10 * SECOND);
        let flow = DatagramPacket::parse(&bytes).unwrap().flow.reverse();
        (site.site).send_from_host(backend, build_datagram_packet(&flow, b"push"));
        site.site.cluster.run_for(SECOND);
        site.site.receive_packets(None).len()
    };
    assert_eq!(count_pushes(false), 1);
    assert_eq!(count_pushes(true), 1, "the push to the new port is lost");
}

#[test]
fn moved_client_reaches_a_backend_that_only_a_peer_hears() {
    for layout in LAYOUTS {
        let mut site = QuicSite::start(layout, 4);
        let connection = site.open_connections()[0];
        (site.site.cluster).cut_link(site.backends[connection.backend_index], site.gateways[0]);
        site.site.cluster.run_for(6 * SECOND);
        site.assert_delivery(0, 1000, connection);
    }
}

#[test]
fn flood_of_forged_ids_opens_nothing_and_has_a_budget_of_queries() {
    const FLOOD_COUNT: u32 = 40_000;
    let mut site = QuicSite::start(LAYOUTS[0], 50);
    let connections = Vec::from_iter((0..200).map(|index| site.open_connection(index, index)));
    let query_count = site.count_events(Event::QuerySent);
    for number in 1000..1000 + FLOOD_COUNT {
        let payload = Connection {
            number,
            backend_index: 0,
        }
        .build_payload();
        site.send_packet(0, &build_datagram_packet(&create_flow(number), &payload));
        site.site.cluster.run_for(25);
    }
    site.assert_delivery(0, 0, connections[0]);
    site.site.cluster.run_for(3 * SECOND);
    assert_eq!(site.site.receive_packets(None).len(), 0);
    let counters = site.site.cluster.sum_counters();
    let drop_counts = [DropReason::UnknownConnectionId, DropReason::DatagramShed]
        .map(|own| counters.get_drop(own));
    assert_eq!(
        drop_counts.iter().sum::<u64>(),
        u64::from(FLOOD_COUNT),
        "{drop_counts:?}"
    );
    // The likely holders of each tuple, and the budget of one second with its burst.
    let query_count = site.count_events(Event::QuerySent) - query_count;
    let worker_count = u64::from(site.site.cluster.gateway_config.worker_count);
    assert!(
        drop_counts[1] > 0 && query_count < 6 * u64::from(FLOOD_COUNT) + 400_000 * worker_count,
        "{query_count}"
    );
}

/// Clients send through random gateways and from ever new addresses, while one fault at a time lasts up to 8 s.
fn run_seed(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut site = QuicSite::start(LAYOUTS[seed as usize % 2], 3);
    let mut clients = Vec::from_iter(
        site.open_connections()
            .into_iter()
            .map(|own| (own, own.number)),
    );
    let mut next_address_index = CLIENT_COUNT;
    for _ in 0..6 {
        let (gateway_index, backend_index) = (rng.random_range(0..2), rng.random_range(0..3));
        let (gateway, backend) = (site.gateways[gateway_index], site.backends[backend_index]);
        let (cluster, mut rules, mut paused_id) = (&mut site.site.cluster, Vec::new(), None);
        let fault_index = rng.random_range(0..7);
        println!(
            "fault {fault_index} at {} µs, gateway {gateway_index}, backend {backend_index}",
            cluster.now()
        );
        match fault_index {
            0 => site.gateways[gateway_index] = cluster.restart_gateway(gateway),
            1 => site.gateways = site.gateways.map(|id| cluster.restart_gateway(id)),
            2 => rules.extend([
                cluster.cut_link(gateway, backend),
                cluster.cut_link(backend, gateway),
            ]),
            3 => paused_id = Some([gateway, backend][rng.random_range(0..2)]),
            4 => site
                .backends
                .push(site.site.add_host(site.backends.len() as u32 + 1)),
            5 => {
                site.backends[backend_index] =
                    site.site.restart_host(backend, backend_index as u32 + 1)
            }
            _ => {
                let mut rng = ChaCha8Rng::from_rng(&mut rng);
                rules.push(
                    cluster
                        .network
                        .add_rule(move |_| match rng.random_bool(0.2) {
                            true => FilterAction::Drop,
                            false => FilterAction::Pass,
                        }),
                );
            }
        }
        paused_id.inspect(|&id| site.site.cluster.set_paused(id, true));
        for _ in 0..rng.random_range(100..800) {
            let (connection, address_index) =
                &mut clients[rng.random_range(0..CLIENT_COUNT) as usize];
            if rng.random_bool(0.3) {
                (*address_index, next_address_index) = (next_address_index, next_address_index + 1);
            }
            let packet =
                build_datagram_packet(&create_flow(*address_index), &connection.build_payload());
            site.send_packet(rng.random_range(0..2), &packet);
            site.site.cluster.run_for(SECOND / 100);
        }
        paused_id.inspect(|&id| site.site.cluster.set_paused(id, false));
        (rules.into_iter()).for_each(|rule| site.site.cluster.network.remove_rule(rule));
        site.site.cluster.run_for(2 * SECOND);
        for (index, &backend) in site.backends.iter().enumerate() {
            for bytes in site.site.receive_packets(Some(backend)) {
                let server_id = DatagramPacket::parse(&bytes).unwrap().get_payload()[3];
                assert_eq!(usize::from(server_id), index + 1, "seed {seed}");
            }
        }
        site.site.receive_packets(None);
        for &(connection, address_index) in &clients {
            site.assert_delivery(rng.random_range(0..2), address_index, connection);
        }
    }
}

#[test]
fn no_seed_delivers_a_connection_to_another_backend_and_each_resumes_within_2_s() {
    for seed in get_seed_range(0..12) {
        println!("seed {seed}");
        run_seed(seed);
    }
}
