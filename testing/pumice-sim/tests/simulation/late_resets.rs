//! Lost flows between agents whose RST needs more than the holder's own denial.

use std::cell::Cell;
use std::rc::Rc;

use pumice_sim::{
    ANYCAST, Connection, End, FilterAction, NatKind, ProcessId, SECOND, SERVER, TestCluster,
};
use pumice_wire::{EndpointId, EvictionTarget};

use crate::fixtures::{Router, clear_caches, open_inbound_flow};
use crate::migration::{create_cluster, open_translated_flows};

const BACKEND: EvictionTarget = EvictionTarget::Endpoint(EndpointId(1));

/// Sends on `end`, and returns whether it fails within 5 s.
fn is_reset_promptly(cluster: &mut TestCluster, end: End) -> bool {
    cluster.send(end, b"request");
    cluster.run_for(5 * SECOND);
    cluster.get_flow(end).error.is_some()
}

/// Requires `is_reset(false)`, which leaves out the trigger, and then `is_reset(true)`.
fn assert_reset_with_trigger(is_reset: impl Fn(bool) -> bool) {
    assert!(is_reset(false), "the control has failed");
    assert!(is_reset(true), "the lost flow has no reset");
}

fn restart_each_gateway(cluster: &mut TestCluster) -> Vec<ProcessId> {
    for gateway in cluster.list_gateways() {
        cluster.restart_gateway(gateway);
        cluster.run_for(5 * SECOND);
    }
    cluster.list_gateways()
}

#[test]
#[should_panic(expected = "the lost flow has no reset")]
fn known_issue_eviction_after_a_rolling_restart_resets_the_flows() {
    assert_reset_with_trigger(|has_restart| {
        let (mut cluster, [_, _]) = create_cluster();
        let Connection { opener, acceptor } = open_inbound_flow(&mut cluster);
        cluster.add_backend(2);
        cluster.run_for(5 * SECOND);
        cluster.kill(acceptor.process);
        cluster.run_for(5 * SECOND);
        if has_restart {
            restart_each_gateway(&mut cluster);
        }
        cluster.evict(cluster.list_gateways()[0], BACKEND);
        cluster.run_for(SECOND);
        is_reset_promptly(&mut cluster, opener)
    });
}

#[test]
#[should_panic(expected = "the lost flow has no reset")]
fn known_issue_eviction_after_a_crash_loop_resets_the_flows() {
    assert_reset_with_trigger(|is_long_loop| {
        let (mut cluster, [gateway]) = create_cluster();
        let Connection { opener, acceptor } = open_inbound_flow(&mut cluster);
        let (mut backend, address) = (acceptor.process, cluster.get_address(acceptor.process));
        for _ in 0..if is_long_loop { 70 } else { 10 } {
            cluster.kill(backend);
            backend = cluster.add_backend_at(1, address);
            cluster.run_for(2 * SECOND);
        }
        cluster.kill(backend);
        cluster.run_for(5 * SECOND);
        cluster.evict(gateway, BACKEND);
        clear_caches(&mut cluster, gateway);
        is_reset_promptly(&mut cluster, opener)
    });
}

#[test]
#[should_panic(expected = "the lost flow has no reset")]
fn known_issue_anycast_device_behind_a_nat_is_reset_by_restarted_gateways() {
    assert_reset_with_trigger(|has_restart| {
        let (mut cluster, [first, _]) = create_cluster();
        let router = Router::install(&mut cluster, first);
        let flows = open_translated_flows(&mut cluster, NatKind::PortRestricted, 1);
        cluster.add_backend(2);
        cluster.run_for(5 * SECOND);
        cluster.kill(flows[0].acceptor.process);
        cluster.run_for(5 * SECOND);
        cluster.evict(first, BACKEND);
        cluster.run_for(SECOND);
        if has_restart {
            let gateways = restart_each_gateway(&mut cluster);
            router.route_all(cluster.get_address(gateways[0]));
        }
        is_reset_promptly(&mut cluster, flows[0].opener)
    });
}

#[test]
#[should_panic(expected = "the lost flow has no reset")]
fn known_issue_restarted_server_that_reaches_only_the_anycast_address_resets_its_flows() {
    assert_reset_with_trigger(|has_firewall| {
        let (mut cluster, [gateway, _]) = create_cluster();
        let client = cluster.add_client(1);
        let filtered_source = Rc::new(Cell::new(None));
        let source = Rc::clone(&filtered_source);
        // It must precede the router, which replaces the destination.
        (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            has_firewall && Some(datagram.source) == source.get() && datagram.destination != ANYCAST
        });
        let _router = Router::install(&mut cluster, gateway);
        let server = cluster.add_server();
        cluster.wait_until_ready();
        let connection = cluster.connect(client, SERVER);
        cluster.exchange(connection.opener, connection.acceptor);
        filtered_source.set(Some(cluster.get_address(server)));
        cluster.kill(server);
        cluster.add_server();
        is_reset_promptly(&mut cluster, connection.opener)
    });
}

#[test]
#[should_panic(expected = "the lost flow has no reset")]
fn known_issue_forced_retirement_resets_the_flows_under_the_old_secret() {
    assert_reset_with_trigger(|keeps_credential| {
        let (mut cluster, [_]) = create_cluster();
        let Connection { opener, acceptor } = open_inbound_flow(&mut cluster);
        let address = cluster.get_address(acceptor.process);
        cluster.activate_secret();
        cluster.retire_secret();
        if !keeps_credential {
            cluster.kill(acceptor.process);
            cluster.add_backend_at(1, address);
        }
        restart_each_gateway(&mut cluster);
        is_reset_promptly(&mut cluster, opener)
    });
}
