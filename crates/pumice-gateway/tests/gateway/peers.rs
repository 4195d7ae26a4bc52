//! Between gateways: gossip, the list, the cold start, readiness, drain and relaying.

use pumice_gateway::{DropReason, Event};
use pumice_wire::codec::Field;
use pumice_wire::*;

use crate::fixture::*;

/// Two gateways that know each other, and the endpoints that answer their challenges.
struct Cluster {
    gateways: [Gateway; 2],
    endpoints: Vec<Peer>,
}

impl Cluster {
    /// The endpoints are registered with the first gateway only, and the second is starting.
    fn new(endpoint_count: u16) -> Self {
        let mut gateways = [
            Gateway::new(10, |_| {}),
            Gateway::new(20, |config| config.expects_peers = true),
        ];
        let mut endpoints: Vec<_> = (1..=endpoint_count).map(Peer::create_inside).collect();
        for endpoint in &mut endpoints {
            gateways[0].send_heartbeat(endpoint);
            gateways[0].send_heartbeat(endpoint);
        }
        let members = gateways.each_ref().map(|gateway| GatewayInfo {
            state: GatewayState::Starting,
            ..gateway.controller.get_info()
        });
        gateways
            .iter_mut()
            .for_each(|gateway| gateway.controller.set_peers(gateway.now, members));
        Self {
            gateways,
            endpoints,
        }
    }

    /// Runs for `millis`. `is_lost` gets the sending gateway's index and the destination's port.
    fn run(&mut self, millis: u32, mut is_lost: impl FnMut(usize, u16) -> bool) {
        for _ in 0..millis {
            let mut outputs =
                Vec::from([0, 1].map(|index| (index, self.gateways[index].advance(MILLISECOND))));
            while let Some((index, output)) = outputs.pop() {
                let source = self.gateways[index].controller.get_info().control_address;
                for (destination, bytes) in output.0 {
                    if is_lost(index, destination.port()) {
                        continue;
                    }
                    match self
                        .endpoints
                        .iter_mut()
                        .find(|peer| peer.address == destination)
                    {
                        Some(endpoint) => {
                            endpoint.nonce =
                                Output(vec![(destination, bytes)]).get_acks(endpoint)[0].nonce;
                            self.gateways[index].send_heartbeat(endpoint);
                        }
                        None => outputs.push((
                            1 - index,
                            self.gateways[1 - index].send_control(source, &bytes),
                        )),
                    }
                }
            }
        }
    }

    /// The second gateway's state and its number of endpoints in lease.
    fn get_progress(&self) -> (GatewayState, usize) {
        let status = self.gateways[1]
            .controller
            .inspect()
            .get_status(self.gateways[1].now);
        (status.state, status.leased_endpoint_count)
    }
}

#[test]
fn cold_gateway_catches_up_in_pages_despite_loss() {
    let mut cluster = Cluster::new(1000);
    assert_eq!(cluster.get_progress(), (GatewayState::Starting, 0));
    let mut datagram_count = 0;
    while cluster.get_progress().0 == GatewayState::Starting {
        cluster.run(1, |_, _| {
            datagram_count += 1;
            datagram_count % 23 == 0
        });
    }
    assert_eq!(cluster.get_progress(), (GatewayState::Ready, 1000));
    let [first, second] = &cluster.gateways;
    assert_eq!(
        first.controller.get_gateways(),
        second.controller.get_gateways()
    );
}

#[test]
fn wait_for_dead_endpoints_and_silent_peers_is_bounded() {
    let mut cluster = Cluster::new(3);
    cluster.run(1950, |_, port| port == 1002);
    assert_eq!(cluster.get_progress(), (GatewayState::Starting, 2));
    cluster.run(100, |_, port| port == 1002);
    assert_eq!(cluster.get_progress(), (GatewayState::Ready, 2));

    let mut cluster = Cluster::new(3);
    cluster.run(1950, |_, _| true);
    assert_eq!(cluster.get_progress(), (GatewayState::Starting, 0));
    cluster.run(100, |_, _| true);
    assert_eq!(cluster.get_progress(), (GatewayState::Ready, 0));
}

#[test]
fn readiness_is_withdrawn_only_if_peers_still_have_the_endpoints() {
    for (is_lost_by_both, expected_state) in
        [(false, GatewayState::Starting), (true, GatewayState::Ready)]
    {
        let mut cluster = Cluster::new(10);
        cluster.run(10, |_, _| false);
        cluster.run(5000, |index, port| {
            port > 1002 && (index == 1 || is_lost_by_both)
        });
        assert_eq!(cluster.get_progress(), (expected_state, 2));
        cluster
            .endpoints
            .iter_mut()
            .for_each(|endpoint| _ = cluster.gateways[1].register(endpoint));
        cluster.run(300, |_, _| false);
        assert_eq!(cluster.get_progress(), (GatewayState::Ready, 10));
    }
}

#[test]
fn draining_gateway_keeps_forwarding_and_says_so() {
    let mut cluster = Cluster::new(1);
    let (backend, device) = (cluster.endpoints[0].clone(), Peer::create_device());
    let flow = cluster.gateways[0].open_flow(&device, 1, SERVICE, &backend);
    cluster.gateways[0].controller.start_drain(Instant::ZERO);
    cluster.run(10, |_, _| false);
    assert_eq!(
        cluster.gateways[1].controller.get_gateways()[0].state,
        GatewayState::Draining
    );
    let output = cluster.gateways[0].send_packet(&device, &flow.request[0]);
    assert_eq!(
        output.get_only_frame(&backend),
        Frame::Packet {
            packet: &flow.request[1]
        }
    );
    assert_eq!(
        Datagram::parse(&output.0[0].1).unwrap().header.flags,
        DatagramFlags::NOT_READY
    );
}

#[test]
fn anycast_packet_is_relayed_one_hop() {
    let mut cluster = Cluster::new(1);
    cluster.run(2400, |index, port| index == 1 && port > 1000);
    let backend = cluster.endpoints[0].clone();
    let device = Peer {
        flags: DatagramFlags::ANYCAST,
        ..Peer::create_device()
    };
    let [first, second] = &mut cluster.gateways;
    let flow = first.open_flow(&device, 1, SERVICE, &backend);
    let (destination, relay) = second.send_packet(&device, &flow.request[0]).0.remove(0);
    assert_eq!(
        (destination, second.get_event(Event::DatagramRelayed)),
        (get_underlay(10), 1)
    );

    let relaying_peer = Peer::create_outside(20);
    let expected = Frame::Packet {
        packet: &flow.request[1],
    };
    assert_eq!(
        first
            .send_datagram(&relaying_peer, &relay)
            .get_only_frame(&backend),
        expected
    );
    second.send_datagram(&relaying_peer, &relay);
    let expected = Frame::Unreachable {
        session_id: flow.session_id,
    };
    assert_eq!(
        second.advance(MILLISECOND * 60).get_only_frame(&device),
        expected
    );

    let datagram = &device.encode(&[Frame::Packet {
        packet: &flow.request[0],
    }]);
    let unsigned_relay = Frame::Relay {
        source: device.address,
        datagram,
    };
    assert_eq!(
        first.send_frame(&relaying_peer, unsigned_relay),
        Output::default()
    );
}

#[test]
fn only_authenticated_gossip_reaches_the_runtime() {
    let [mut first, mut second] = [10, 20].map(|port| Gateway::new(port, |_| {}));
    first.controller.send_gossip(get_underlay(21), b"ping");
    let (_, mut datagram) = Output::take(first.controller.flush(first.now)).0.remove(0);
    second.send_control(get_underlay(11), &datagram);
    assert_eq!(
        second.controller.poll_gossip(),
        Some((get_underlay(11), b"ping".to_vec()))
    );
    datagram[HEADER_LENGTH + FRAME_HEADER_LENGTH + 1] ^= 1;
    second.send_control(get_underlay(11), &datagram);
    assert_eq!(
        (
            second.controller.poll_gossip(),
            second.get_drop(DropReason::Unauthenticated)
        ),
        (None, 1)
    );
}

#[test]
fn list_of_400_gateways_is_fetched_in_pages() {
    let (mut gateway, device) = (Gateway::new(10, |_| {}), Peer::create_device());
    let own_info = gateway.controller.get_info();
    let members = (1..400).map(|index| GatewayInfo {
        data_address: get_underlay(2000 + index),
        ..own_info
    });
    gateway.controller.set_peers(gateway.now, members);
    gateway.controller.flush(gateway.now);
    let mut fetched = Vec::new();
    while fetched.len() < 400 {
        let request = Frame::ListRequest {
            token: 7,
            offset: fetched.len() as u16,
            padding: LIST_REQUEST_PADDING,
        };
        let output = gateway.send_frame(&device, request);
        let Frame::List {
            token: 7,
            total_count: 400,
            list_version,
            entries: mut entries @ [_, ..],
            ..
        } = output.get_only_frame(&device)
        else {
            panic!("{output:?}");
        };
        while !entries.is_empty() && fetched.len() < 400 {
            fetched.push(GatewayInfo::read(&mut entries).unwrap());
        }
        if fetched.len() == 400 {
            let signature = pumice_wire::ListSignature::read(&mut entries).unwrap();
            let encoding = Vec::from_iter(fetched.iter().flat_map(pumice_wire::codec::encode));
            assert!(signature.verify_list(signature.compute_key_id(), list_version, &encoding));
        }
        assert!(entries.is_empty());
    }
    assert_eq!(fetched, gateway.controller.get_gateways());
}

#[test]
fn lapsed_endpoint_gets_one_challenge_in_each_lease() {
    let (mut gateway, backend) = Gateway::with_backend(|_| {});
    gateway.advance(SECOND * 600);
    assert_eq!(gateway.advance(SECOND * 30).get_acks(&backend).len(), 10);
}
