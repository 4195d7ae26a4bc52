//! Migrations after a reload has restricted a service.

use pumice_gateway::{Access, DropReason, Service};

use super::*;

fn reload_service(cluster: &mut TestCluster, gateway: ProcessId, update: fn(&mut Service)) {
    update(&mut cluster.settings.services[0]);
    let settings = cluster.settings.clone();
    cluster.update_gateway(gateway, |gateway, now| {
        gateway.controller.replace_settings(now, settings).unwrap()
    });
}

fn exclude_devices(service: &mut Service) {
    service.allowed_sources = Some(vec!["10.1.0.0/16".parse().unwrap()]);
}

#[test]
fn flow_migrates_to_any_address_after_its_service_has_become_inside() {
    let (mut cluster, [gateway]) = create_cluster();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    reload_service(&mut cluster, gateway, |service| {
        service.access = Access::Inside
    });
    for host in [1, 2] {
        cluster.nats[0].clear_mappings();
        cluster.nats[0].public_ip = [10, 7, 0, host].into();
        assert!(measure_exchange(&mut cluster, connection) <= 3 * ROUND_TRIP);
    }
}

#[test]
fn flow_from_an_excluded_source_migrates_only_to_its_current_ip_address() {
    let (mut cluster, [gateway]) = create_cluster();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    // The device's own backup keeps the first address.
    let first_ip = std::mem::replace(&mut cluster.nats[0].public_ip, [10, 7, 0, 2].into());
    measure_exchange(&mut cluster, connection);
    reload_service(&mut cluster, gateway, exclude_devices);
    cluster.nats[0].clear_mappings();
    assert!(measure_exchange(&mut cluster, connection) <= 4 * ROUND_TRIP);

    cluster.nats[0].public_ip = first_ip;
    cluster.send(connection.opener, b"excluded");
    cluster.run_for(5 * SECOND);
    assert!(!(cluster.get_flow(connection.acceptor).received).ends_with(b"excluded"));
    assert!(
        cluster
            .sum_counters()
            .get_drop(DropReason::SourceNotAllowed)
            > 0
    );
}

#[test]
fn flow_of_a_moved_service_migrates_within_its_allowed_sources() {
    let (mut cluster, [gateway]) = create_cluster();
    reload_service(&mut cluster, gateway, |service| {
        service.allowed_sources = Some(vec!["10.7.0.0/24".parse().unwrap()])
    });
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    reload_service(&mut cluster, gateway, |service| service.address.port += 1);
    cluster.nats[0].public_ip = [10, 7, 0, 2].into();
    measure_exchange(&mut cluster, connection);
}

#[test]
fn flow_of_a_removed_service_migrates_to_another_ip_address_only_if_any_was_allowed() {
    for is_restricted in [true, false] {
        let (mut cluster, [gateway]) = create_cluster();
        if is_restricted {
            reload_service(&mut cluster, gateway, |service| {
                service.allowed_sources = Some(vec!["10.7.0.1/32".parse().unwrap()])
            });
        }
        let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
        reload_service(&mut cluster, gateway, |service| service.address.port += 1);
        cluster.nats[0].clear_mappings();
        measure_exchange(&mut cluster, connection);

        cluster.nats[0].public_ip = [10, 7, 0, 2].into();
        cluster.send(connection.opener, b"moved");
        cluster.run_for(5 * SECOND);
        let has_arrived = (cluster.get_flow(connection.acceptor).received).ends_with(b"moved");
        assert_eq!(has_arrived, !is_restricted);
    }
}
