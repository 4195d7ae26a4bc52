use pumice_wire::codec::encode;
use pumice_wire::{
    Claims, ConfigVersion, Datagram, DatagramHeader, EndpointId, GatewayInfo, GatewayState,
    Incarnation, MAX_HEARTBEAT_ACK_LENGTH, MacKey,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::cluster::discovery::IDLE_REFRESH_INTERVAL;
use crate::cluster::link::Target;

const START: Instant = Instant::from_micros(1_000_000);
const INCARNATION: Incarnation = Incarnation(7);
const NO_FLOWS: FlowSummary = FlowSummary {
    has_flows: false,
    has_backups: false,
};

fn get_address(index: u8) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, index], 7000))
}

fn build_info(index: u8) -> GatewayInfo {
    GatewayInfo {
        data_address: get_address(index),
        control_address: get_address(index),
        lane_count: 1,
        state: GatewayState::Ready,
    }
}

fn build_arrival(now: Instant, index: u8) -> Arrival {
    let address = get_address(index);
    Arrival {
        is_failing_open: false,
        now,
        sender: Target { address, lane: 0 },
        key: GatewayKey::from_address(address),
        header: DatagramHeader {
            flags: DatagramFlags::empty(),
            lane: 0,
            lane_count: 1,
            token: pumice_wire::DatagramToken(INCARNATION.0),
        },
    }
}

fn build_credential() -> Credential {
    Credential {
        claims: Claims {
            endpoint_id: EndpointId(1),
            ipv4: Some([10, 0, 0, 1].into()),
            ipv6: None,
            services: Default::default(),
        },
        member: None,
        endpoint_key: MacKey(Default::default()),
        gateway_key: MacKey(Default::default()),
    }
}

/// A client whose only seed is gateway 1.
fn start_client(credential: Option<Credential>) -> (ClusterClient, ChaCha8Rng) {
    let config = AgentConfig {
        credential,
        seeds: vec![get_address(1)],
        ..AgentConfig::default()
    };
    let identity = Identity {
        incarnation: INCARNATION,
        wall_clock_start_millis: 1,
        order: None,
        start_time: START,
    };
    (
        ClusterClient::new(START, &config, &identity, [1; 16]),
        ChaCha8Rng::seed_from_u64(1),
    )
}

/// Flushes the link, and returns the destination and `select_field` of each frame that has that field.
fn take_frames<T>(
    client: &mut ClusterClient,
    select_field: impl Fn(Frame<'_>) -> Option<T>,
) -> Vec<(SocketAddr, T)> {
    let mut fields = Vec::new();
    client.link.flush(|transmits| {
        for transmit in transmits {
            for frame in Datagram::parse(transmit.bytes).unwrap().iter_frames() {
                fields.extend(
                    select_field(frame.unwrap()).map(|field| (transmit.destination, field)),
                );
            }
        }
    });
    fields
}

/// The token of the only pending request, which must go to gateway `index`.
fn take_request_token(client: &mut ClusterClient, index: u8) -> u64 {
    let requests = take_frames(client, |frame| match frame {
        Frame::Probe { token, .. } | Frame::ListRequest { token, .. } => Some(token),
        _ => None,
    });
    assert_eq!(
        Vec::from_iter(requests.iter().map(|request| request.0)),
        [get_address(index)]
    );
    requests[0].1
}

fn list_gateways(client: &ClusterClient) -> Vec<SocketAddr> {
    let list = client.hosts[LOCAL_HOST as usize].gateways.get_list();
    let mut addresses = Vec::from_iter(list.iter().map(|gateway| gateway.address));
    addresses.sort();
    addresses
}

/// Answers the first refresh with a list of gateways 1 and 2.
fn fetch_list(client: &mut ClusterClient, rng: &mut ChaCha8Rng) {
    let (arrival, version) = (build_arrival(START, 1), 5);
    client.open_refresher(START, LOCAL_HOST).start_attempt(rng);
    let token = take_request_token(client, 1);
    let (host_index, _) = client
        .accept_probe_reply(&arrival, token, version, false, rng)
        .unwrap();
    client.handle_list_version(&arrival, host_index, version, false, rng);
    let token = take_request_token(client, 1);
    let entries = &[encode(&build_info(1)), encode(&build_info(2))].concat();
    let page = ListPage {
        version,
        total_count: 2,
        offset: 0,
        entries,
    };
    client
        .handle_list_page(&arrival, token, page, NO_FLOWS, rng)
        .unwrap();
}

/// An unsolicited answer of gateway 1.
fn build_ack(verdict: Verdict) -> HeartbeatAck {
    HeartbeatAck {
        verdict,
        nonce: Default::default(),
        echoed_uptime_millis: 0,
        known_counter: 0,
        period_millis: 1000,
        keys: Field::read(&mut &[0; MAX_HEARTBEAT_ACK_LENGTH][..]).unwrap(),
        observed_address: get_address(100),
        unknown_service_mask: 0,
        list_version: 5,
        gateway: build_info(1),
        is_order_unknown: false,
        is_original: false,
        leased_count: 1,
        cluster_time_millis: 0,
        host_failure_count: 0,
        may_have_confirmed_records: false,
        logs_flow_ends: false,
        flags: 0,
        zone: Default::default(),
        min_epoch: 0,
    }
}

#[test]
fn outside_endpoint_fetches_the_list_and_then_waits_for_the_idle_interval() {
    let (mut client, mut rng) = start_client(None);
    assert_eq!(list_gateways(&client), [get_address(1)]);
    fetch_list(&mut client, &mut rng);
    assert_eq!(list_gateways(&client), [get_address(1), get_address(2)]);
    let interval = client.hosts[LOCAL_HOST as usize].refresh_timer.deadline - START;
    assert!(
        (IDLE_REFRESH_INTERVAL * 9 / 10..=IDLE_REFRESH_INTERVAL).contains(&interval),
        "{interval:?}"
    );
    assert!(client.build_heartbeat(START).is_none());
}

#[test]
fn probe_reply_needs_the_token_that_went_to_its_sender() {
    let (mut client, mut rng) = start_client(None);
    client.send_probe(START, LOCAL_HOST, get_address(1));
    let token = take_request_token(&mut client, 1);
    for (index, token, is_valid) in [(2, token, false), (1, token ^ 1, false), (1, token, true)] {
        let result =
            client.accept_probe_reply(&build_arrival(START, index), token, 5, false, &mut rng);
        assert_eq!(result.is_ok(), is_valid, "gateway {index}, token {token}");
    }
}

#[test]
fn only_a_new_seed_is_probed() {
    let (mut client, _) = start_client(None);
    assert!(!client.set_seeds(START, &[get_address(1)]));
    assert!(client.set_seeds(START, &[get_address(1), get_address(3)]));
    take_request_token(&mut client, 3);
}

#[test]
fn inside_endpoint_sends_heartbeats_to_fetched_gateways_and_lists_those_that_accept() {
    let (mut client, mut rng) = start_client(Some(build_credential()));
    fetch_list(&mut client, &mut rng);
    client.send_heartbeats(START, client.build_heartbeat(START).unwrap());
    let mut heartbeats = take_frames(&mut client, |frame| {
        matches!(frame, Frame::Heartbeat { .. }).then_some(())
    });
    heartbeats.sort();
    assert_eq!(heartbeats, [(get_address(1), ()), (get_address(2), ())]);

    for (verdict, expected_list) in [
        (Verdict::Challenge, vec![]),
        (Verdict::Accepted, vec![get_address(1)]),
    ] {
        let effects = client
            .handle_heartbeat_ack(&build_arrival(START, 1), &build_ack(verdict), &mut rng)
            .unwrap();
        assert_eq!(effects.is_accepted, verdict == Verdict::Accepted);
        assert_eq!(client.update_inside_list(START, false, &mut rng), None);
        assert_eq!(list_gateways(&client), expected_list);
    }
}

#[test]
fn revocation_is_reported_once_and_is_final() {
    let (mut client, mut rng) = start_client(Some(build_credential()));
    let arrival = build_arrival(START, 1);
    let effects = client.handle_heartbeat_ack(&arrival, &build_ack(Verdict::Revoked), &mut rng);
    assert_eq!(effects.unwrap().final_state, Some(AgentState::Revoked));
    assert!(client.is_silenced());
    let result = client.handle_heartbeat_ack(&arrival, &build_ack(Verdict::Accepted), &mut rng);
    assert!(matches!(result, Err(DropReason::Unexpected)));
}

#[test]
fn gateway_restart_is_reported_once() {
    let (mut client, mut rng) = start_client(Some(build_credential()));
    let mut ack = build_ack(Verdict::Accepted);
    let failures = [
        GatewayState::Ready,
        GatewayState::Starting,
        GatewayState::Starting,
    ]
    .map(|state| {
        ack.gateway.state = state;
        let effects = client.handle_heartbeat_ack(&build_arrival(START, 1), &ack, &mut rng);
        effects.unwrap().has_new_failure
    });
    assert_eq!(failures, [false, true, false]);
}

#[test]
fn config_offer_starts_a_download_from_its_gateway() {
    let credential = build_credential();
    let (mut client, _) = start_client(Some(credential.clone()));
    let offer = Frame::ConfigOffer {
        gateway: get_address(2),
        replaced_version: ConfigVersion::default(),
    };
    assert_eq!(
        client
            .handle_config_frame(START, &offer, Some(&credential))
            .unwrap(),
        None
    );
    client.request_config_pages(START, Some(&credential));
    let requests = take_frames(&mut client, |frame| match frame {
        Frame::ConfigRequest { token, .. } => Some(token),
        _ => None,
    });
    let [(gateway, token)] = requests[..] else {
        panic!("expected one request: {requests:?}")
    };
    assert_eq!(gateway, get_address(2));
    let copy = vec![3; 64];
    let page = iter_config_pages(&copy, token, 0).next().unwrap();
    let result = client.handle_config_frame(START, &page, Some(&credential));
    assert_eq!(result.unwrap().as_ref(), Some(&copy));
}
