//! Handshakes that never complete use up no limit, and real ones outlast an outage or a busy server.

use std::num::NonZeroU32;

use pumice_sim::{BACKEND_PORT, FilterAction, SECOND, SERVICE};
use pumice_wire::PacketBuilder;

use super::*;
use crate::fixtures::count_flows;
use crate::plain_site::Site;

/// Sends the SYNs with `numbers` from addresses that never answer.
fn forge_syns(site: &mut Site, is_plain: bool, numbers: std::ops::Range<usize>) {
    let [peer, gateway] = [site.peer, site.gateways[0]].map(|id| site.cluster.get_address(id));
    for number in numbers {
        let (source, syn) = (
            create_spoofed_address(number),
            craft_syn(SERVICE, number as u64),
        );
        let datagram = if is_plain {
            let tuple = Tuple {
                source: source.into(),
                destination: SERVICE,
            };
            let packet = &PacketBuilder::for_plain_header(tuple, &syn.header).to_vec();
            let token = Default::default();
            Datagram::from_frame(peer, gateway, Frame::Plain { token, packet })
        } else {
            Datagram::from_frame(source, gateway, create_open(&syn.build_packet(&[]), 0))
        };
        site.cluster.inject(100 * number as u64, datagram);
    }
    site.cluster.run_for(3 * SECOND);
}

/// Starts `count` connections of `client`, 2 s apart, and returns how many are established.
fn count_connections(site: &mut Site, client: ProcessId, count: usize) -> usize {
    let is_established = |_: &usize| {
        let opener = site.cluster.start_connect(client, 0, SERVICE);
        site.cluster.send(opener, b"request");
        site.cluster.run_for(2 * SECOND);
        let flow = site.cluster.get_flow(opener);
        flow.session_id.is_some() && flow.error.is_none()
    };
    (0..count).filter(is_established).count()
}

/// Makes `backend` leave each SYN unanswered.
fn defer_accepts(site: &mut Site, backend: ProcessId) {
    (site.cluster).update_stack(backend, |stack, _| {
        stack.set_deferred_port(BACKEND_PORT, true)
    });
}

#[test]
fn forged_syns_take_none_of_a_limit_on_connections() {
    const LIMIT: usize = 5;
    for (is_plain, is_service_limit) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut site = Site::with_config(|cluster| {
            cluster.settings.services[0].limits.connections =
                NonZeroU32::new(LIMIT as u32).filter(|_| is_service_limit);
        });
        let client = if is_plain {
            site.peer
        } else {
            site.cluster.add_device()
        };
        if !is_service_limit {
            site.cluster.agent_config.max_flow_count = LIMIT;
        }
        let backend = site.cluster.add_backend(1);
        site.cluster.wait_until_ready();
        forge_syns(&mut site, is_plain, 0..100);
        assert!(count_handshakes(&site.cluster, backend) >= LIMIT);
        assert_eq!(
            count_connections(&mut site, client, LIMIT + 2),
            LIMIT,
            "is_plain = {is_plain}, is_service_limit = {is_service_limit}"
        );
    }
}

#[test]
fn overdue_plain_handshakes_force_no_cookies() {
    let mut site = Site::new();
    let backend = site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    forge_syns(&mut site, true, 0..1100);
    assert_eq!(count_handshakes(&site.cluster, backend), 1024);
    site.cluster.run_for(32 * SECOND);
    forge_syns(&mut site, true, 2000..2001);
    assert_eq!(count_handshakes(&site.cluster, backend), 1025);
}

#[test]
fn handshake_that_the_transport_never_answers_expires() {
    for is_plain in [false, true] {
        let mut site = Site::new();
        let backend = site.cluster.add_backend(1);
        site.cluster.wait_until_ready();
        defer_accepts(&mut site, backend);
        forge_syns(&mut site, is_plain, 0..10);
        assert_eq!(count_handshakes(&site.cluster, backend), 10);
        site.cluster.run_for(125 * SECOND);
        assert_eq!(count_handshakes(&site.cluster, backend), 0);
    }
}

#[test]
fn plain_client_that_waits_for_a_greeting_outlasts_an_outage() {
    let mut site = Site::new();
    let backend = site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    (site.cluster).wait_until(|cluster| count_flows(cluster, backend) == 1);
    let peer = site.cluster.get_address(site.peer);
    let rule = (site.cluster.network)
        .add_filter(FilterAction::Drop, move |datagram| datagram.source == peer);
    site.cluster.run_for(100 * SECOND);
    assert!(site.cluster.get_flow(opener).session_id.is_some());
    assert_eq!(count_handshakes(&site.cluster, backend), 1);
    site.cluster.network.remove_rule(rule);
    site.cluster.run_for(20 * SECOND);
    assert_eq!(site.cluster.get_endpoint(backend).unwrap().flows.len(), 1);
}

#[test]
fn refusing_server_is_asked_before_a_cookie_is_sent() {
    let mut site = Site::new();
    let backend = site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    defer_accepts(&mut site, backend);
    forge_syns(&mut site, true, 0..1100);
    let flow = site.cluster.get_endpoint(backend).unwrap().flows[0].flow;
    (site.cluster).update_stack(backend, |stack, now| stack.abort(now, flow));
    forge_syns(&mut site, true, 2000..2010);
    assert_eq!(count_handshakes(&site.cluster, backend), 1023 + 10);
}

/// Whether a plain client is reset if the first backend that gets its SYN refuses it, after
/// `forged_count` forged SYNs. A second backend would accept it.
fn is_reset_by_a_refusal(forged_count: usize) -> bool {
    let mut site = Site::new();
    let backends = [1, 2].map(|id| site.cluster.add_backend(id));
    site.cluster.wait_until_ready();
    for backend in backends {
        defer_accepts(&mut site, backend);
    }
    forge_syns(&mut site, true, 0..forged_count);
    let count_offers = |site: &Site| {
        backends.map(|backend| site.cluster.get_endpoint(backend).unwrap().flows.len())
    };
    let old_counts = count_offers(&site);
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(SECOND / 2);
    let index = usize::from(count_offers(&site)[0] == old_counts[0]);
    (site.cluster).update_stack(backends[1 - index], |stack, _| {
        stack.set_deferred_port(BACKEND_PORT, false)
    });
    let endpoint = site.cluster.get_endpoint(backends[index]).unwrap();
    let flow = endpoint.flows[old_counts[index]].flow;
    (site.cluster).update_stack(backends[index], |stack, now| stack.abort(now, flow));
    site.cluster.send(opener, b"request");
    site.cluster.run_for(5 * SECOND);
    let flows = &site
        .cluster
        .get_endpoint(backends[1 - index])
        .unwrap()
        .flows;
    let is_delivered = flows.iter().any(|flow| flow.received == b"request");
    site.cluster.get_flow(opener).error.is_some() || !is_delivered
}

#[test]
fn syn_flood_exposes_no_server_that_has_just_stopped() {
    assert!(
        !is_reset_by_a_refusal(0),
        "another backend takes the client"
    );
    assert!(
        !is_reset_by_a_refusal(3000),
        "a refusal has reset a client with a cookie"
    );
}
