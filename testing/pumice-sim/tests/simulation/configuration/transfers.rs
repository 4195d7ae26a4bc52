//! How copies reach gateways and endpoints.

use pumice_gateway::{ClusterKeys, EndpointCoverage, RotationBlocker, Service};
use pumice_wire::Frame;

use super::*;
use crate::fixtures::count_frames;

fn add_services(settings: &mut Settings, count: u32) {
    for index in 0..count {
        let (name, ip) = (
            format!("service-{index}"),
            (0x6440_0000 + index).to_be_bytes(),
        );
        let service_id = ServiceId::from_name(&name);
        let address = InnerAddress {
            ip: ip.into(),
            port: 443,
        };
        settings
            .services
            .push(Service::new_public(service_id, address));
        settings.service_names.insert(service_id, name);
    }
}

fn wait_for_version(cluster: &mut TestCluster, version: ConfigVersion) -> u64 {
    cluster.wait_until(|cluster| {
        (cluster.iter_gateways()).all(|gateway| gateway.controller.get_config_version() == version)
    })
}

#[test]
fn update_with_10_000_services_reaches_40_gateways_within_a_second() {
    let (mut site, connection) = create_inbound_site();
    site.cluster.network.is_recording = false;
    site.cluster.add_gateways::<38>();
    site.cluster.run_for(5 * SECOND);
    let version = site.apply_edit(0, |own| add_services(own, 10_000)).unwrap();
    let delay = wait_for_version(&mut site.cluster, version);
    println!("delay = {delay} us");
    assert!(delay < SECOND);
    site.assert_request_arrives(connection);
}

#[test]
fn endpoint_returns_10_000_services_to_new_gateways_despite_lost_pages() {
    let (mut site, connection) = create_inbound_site();
    let mut page_count = 0;
    (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        let is_page =
            (datagram.iter_frames()).any(|frame| matches!(frame, Frame::ConfigPage { .. }));
        page_count += u32::from(is_page);
        is_page && page_count % 20 == 0
    });
    let version = site.apply_edit(0, |own| add_services(own, 10_000)).unwrap();
    site.cluster.run_for(10 * SECOND);
    site.restart_all_gateways();
    wait_for_version(&mut site.cluster, version);
    site.assert_request_arrives(connection);
}

#[test]
fn copy_that_no_gateway_has_signed_is_refused_and_replaced() {
    let (mut site, connection) = create_inbound_site();
    let backend = connection.acceptor.process;
    let get_copy = |site: &Site, id| {
        let agent = site.cluster.get_endpoint(id).unwrap().stack.get_agent();
        agent.get_config_copy().unwrap().to_vec()
    };
    let own_copy = get_copy(&site, backend);
    let mut later_copy = own_copy.clone();
    later_copy[7] = 9;
    let mut other_site =
        Site::with_config(|own| own.settings.keys = ClusterKeys::from_seed([2; 32]));
    let other_host = other_site.cluster.add_client(1);
    other_site.cluster.run_for(5 * SECOND);
    other_site.apply_edit(0, rename_service).unwrap();
    other_site.cluster.run_for(SECOND);
    for copy in [later_copy, get_copy(&other_site, other_host)] {
        let result = (site.cluster)
            .update_stack(backend, |stack, now| stack.replace_config_copy(now, &copy));
        result.unwrap();
        site.cluster.run_for(3 * SECOND);
        let refusals =
            [0, 1].map(|index| site.call_gateway(index, |own, _| own.poll_copy_refusal()));
        assert!(
            refusals
                .iter()
                .any(|own| matches!(own, Some(SettingsError::InvalidConfigCopy(_))))
        );
        assert_eq!(get_copy(&site, backend), own_copy);
        site.assert_in_force(&site.cluster.settings);
        site.assert_request_arrives(connection);
    }
}

#[test]
fn retirement_of_a_secret_waits_for_every_copy_that_it_has_signed() {
    let mut site = Site::new();
    let host = site.cluster.add_client(1);
    site.cluster.run_for(2 * SECOND);
    let version = site.apply_edit(0, rename_service).unwrap();
    site.cluster.run_for(SECOND);
    let save_config = |own: &mut Controller, _| {
        let bytes = own.poll_config_to_save().unwrap();
        own.record_saved_config(&bytes);
    };
    let list_blockers = |site: &mut Site| {
        site.cluster.run_for(10 * SECOND);
        let reports = site.call_gateway(0, |own, now| own.inspect().get_key_reports(now));
        reports.find_retirement_blockers(&site.cluster.settings.keys, 2, EndpointCoverage::Count(1))
    };
    site.call_gateway(1, save_config);
    let rule = (site.cluster.network).add_filter(FilterAction::Drop, |datagram| {
        (datagram.iter_frames()).any(|frame| matches!(frame, Frame::ConfigOffer { .. }))
    });
    site.cluster.activate_secret();
    site.cluster.renew_credential(host);
    assert_eq!(list_blockers(&mut site), [RotationBlocker::OldBackups(2)]);
    site.cluster.network.remove_rule(rule);
    assert_eq!(list_blockers(&mut site), [RotationBlocker::OldBackups(1)]);
    site.call_gateway(1, save_config);
    assert_eq!(list_blockers(&mut site), []);
    site.cluster.settings.keys.standby_secret = None;
    site.restart_all_gateways();
    assert_eq!(site.get_status(0).version, version);
}

#[test]
fn endpoint_sends_few_heartbeats_during_a_fetch_and_registers_at_its_end() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    cluster.add_backend(1);
    cluster.run_for(5 * SECOND);
    let rule = (cluster.network).add_filter(FilterAction::Hold, |datagram| {
        (datagram.iter_frames()).any(|frame| matches!(frame, Frame::ConfigPage { .. }))
    });
    let gateway = cluster.restart_gateway(gateway);
    cluster.network.sent.clear();
    cluster.run_for(SECOND + SECOND / 2);
    let is_registered = |cluster: &TestCluster| {
        let controller = &cluster.get_gateway(gateway).unwrap().controller;
        controller
            .inspect()
            .iter_endpoints(cluster.read_clock(gateway))
            .next()
            .is_some()
    };
    let heartbeat_count = count_frames(&cluster, |_, frame| {
        matches!(frame, Frame::Heartbeat { .. })
    });
    assert!(
        !is_registered(&cluster) && heartbeat_count < 40,
        "heartbeat_count = {heartbeat_count}"
    );
    cluster.network.remove_rule(rule);
    cluster.release_held();
    cluster.run_for(SECOND / 100);
    assert!(is_registered(&cluster));
}
