//! Tests of one store, and of several that exchange copies.

mod egress;
mod files;
mod size_limit;

use std::time::Duration;

use proptest::prelude::*;
use pumice_wire::{Claims, ConfigReport, EndpointId, InnerAddress, ServiceId};

use super::*;
use crate::config::{Completeness, Owner};
use crate::{
    Algorithm, Balancing, EgressRule, Limits, OutsideRoute, Secret, Service, StandbySecret,
};

const CONTEXT: UpdateContext = UpdateContext {
    unix_seconds: 1_800_000_000,
    is_catching_up: false,
    underlay: None,
};
const GOLDEN_COPY: &[u8] = include_bytes!("../../../../../golden/v3/cluster-config.bin");

fn get_address(port: u16) -> InnerAddress {
    InnerAddress {
        ip: [192, 0, 2, 1].into(),
        port,
    }
}

/// Settings with the service `web` on each of `ports`.
fn create_file(ports: &[u16]) -> Settings {
    let mut settings = Settings::new(ClusterKeys::from_seed([1; 32]));
    let create_service =
        |&port| Service::new_public(ServiceId::from_name("web"), get_address(port));
    settings.services = ports.iter().map(create_service).collect();
    settings.public_addresses = vec![[203, 0, 113, 1].into()];
    settings
}

/// Settings in which no key has its default.
fn create_full_file() -> Settings {
    let (mut settings, service_id) = (create_file(&[80]), ServiceId::from_name("web"));
    let limits = Limits {
        rate: 5.try_into().ok(),
        ..Limits::default()
    };
    let balancing = Balancing {
        algorithm: Algorithm::SourceAffinity,
        slow_start: Duration::from_secs(3),
        fails_closed: true,
        holder_timeout: None,
    };
    settings.services[0].allowed_sources = Some(vec!["10.0.0.0/8".parse().unwrap()]);
    (settings.services[0].limits, settings.outbound_limits) = (limits, limits);
    settings.balancing.insert(service_id, balancing);
    settings.service_names.insert(service_id, "web".into());
    settings
        .public_addresses
        .push("2001:db8::1".parse().unwrap());
    settings.public_ports = 2000..=2999;
    settings.routes.push(OutsideRoute {
        prefix: "198.51.100.0/24".parse().unwrap(),
        underlay: "10.3.0.1:7000".parse().unwrap(),
    });
    settings.egress_rules.push(EgressRule {
        destinations: Some(vec![
            ipnet::IpNet::new_assert([100, 64, 0, 0].into(), 10).into(),
        ]),
        is_draining: true,
        ..EgressRule::new(
            "172.16.0.0/25".parse().unwrap(),
            "192.0.2.128/31".parse().unwrap(),
            1024..=2047,
        )
    });
    settings.revoked_endpoints.insert(EndpointId(5));
    settings.drained_endpoints.insert(EndpointId(6));
    settings
}

fn create_store(file: Settings) -> ConfigStore {
    let mut store = ConfigStore::new(file, CONTEXT.unix_seconds).unwrap();
    store.confirm_file();
    store
}

/// A store that has started without saved state beside `peer`.
fn start_beside(peer: &mut ConfigStore, file: Settings) -> ConfigStore {
    let mut store = ConfigStore::new(file, 0).unwrap();
    copy_config(peer, &mut store);
    store.apply_start_file(&CONTEXT);
    store
}

fn copy_config(sender: &mut ConfigStore, receiver: &mut ConfigStore) {
    receiver.add_copy(&sender.get_copy().unwrap()).unwrap();
}

fn apply_action(store: &mut ConfigStore, action: ConfigAction) -> Result<(), SettingsError> {
    store.apply_update(&action.into(), &CONTEXT)
}

fn apply_ports(store: &mut ConfigStore, ports: &[u16]) {
    apply_action(store, ConfigAction::Apply(create_file(ports).shared)).unwrap();
}

fn reload_ports(store: &mut ConfigStore, ports: &[u16]) -> Result<(), SettingsError> {
    store.reload_files(create_file(ports), false, &CONTEXT)
}

/// The generation and the ports in force.
fn get_state(store: &ConfigStore) -> (u64, Vec<u16>) {
    let ports = store.settings.services.iter().map(|own| own.address.port);
    (store.get_version().generation, ports.collect())
}

#[test]
fn every_key_survives_a_copy() {
    let store = start_beside(
        &mut create_store(create_full_file()),
        Settings::new(create_file(&[]).keys),
    );
    assert_eq!(*store.get_settings(), create_full_file());
}

#[test]
fn saved_copy_of_this_format_opens_and_has_the_same_digests() {
    let mut expected = create_store(create_full_file());
    let update = ConfigUpdate {
        expected_version: Some(expected.get_version()),
        ..ConfigAction::Apply(SharedConfig::default()).into()
    };
    expected.apply_update(&update, &CONTEXT).unwrap();
    apply_action(&mut expected, ConfigAction::ResetRetiredFlows).unwrap();
    // Version 0.4.0 has stored no protocols.
    for entry in &mut expected.config.retired {
        if let Some(reservation) = entry.get_egress_reservation() {
            reservation.protocols = Default::default();
        }
    }
    let mut store = ConfigStore::new(create_full_file(), 0).unwrap();
    store.restore_copy(GOLDEN_COPY).unwrap();
    assert_eq!(
        (&store.config, store.config.retired.len()),
        (&expected.config, 3)
    );
    apply_action(&mut store, ConfigAction::Rollback(1)).unwrap();
    assert_eq!(*store.get_settings(), create_full_file());
}

#[test]
fn truncated_or_altered_copy_changes_nothing() {
    let mut store = create_store(create_file(&[80]));
    for index in 0..GOLDEN_COPY.len() {
        let mut altered = GOLDEN_COPY.to_vec();
        altered[index] ^= 1;
        for bytes in [&altered, &GOLDEN_COPY[..index]] {
            assert!(matches!(
                store.add_copy(bytes),
                Err(CopyError::Unverified(_))
            ));
            assert!(store.restore_copy(bytes).is_err());
        }
    }
    assert_eq!(get_state(&store), (1, vec![80]));
}

#[test]
fn copy_with_an_entry_of_a_later_release_is_refused() {
    let patch = [("zones".into(), Some("[]".into()))].into();
    let config = ClusterConfig::new(Entries::default().apply_patch(&patch), 0);
    let mut store = create_store(create_file(&[80]));
    let result = store.add_copy(&sign_copy(
        &config,
        None,
        None,
        &store.settings.keys.cluster_secret,
    ));
    assert!(
        matches!(result, Err(CopyError::Unsupported(error)) if error.to_string().contains("zones"))
    );
}

#[test]
fn durable_copy_has_its_golden_bytes_and_opens_only_from_a_disk_after_any_rotation() {
    const DURABLE_COPY: &[u8] = include_bytes!("../../../../../golden/v3/durable-config.bin");
    let mut file = create_full_file();
    let mut store = ConfigStore::new(file.clone(), 0).unwrap();
    store.restore_copy(GOLDEN_COPY).unwrap();
    assert_eq!(store.build_durable_copy(GOLDEN_COPY).unwrap(), DURABLE_COPY);
    file.keys.cluster_secret = Secret([9; 32]);
    let mut successor = ConfigStore::new(file, 0).unwrap();
    assert!(successor.restore_copy(GOLDEN_COPY).is_err());
    assert!(successor.add_copy(DURABLE_COPY).is_err());
    successor.restore_copy(DURABLE_COPY).unwrap();
    assert_eq!(successor.config, store.config);
}

#[test]
fn activation_of_a_secret_signs_the_copies_again() {
    let mut file = create_file(&[80]);
    let mut store = create_store(file.clone());
    let (old_copy, old_version) = (store.poll_copy_to_save().unwrap(), store.get_version());
    let old_secret = std::mem::replace(&mut file.keys.cluster_secret, Secret([9; 32]));
    file.keys.standby_secret = Some(StandbySecret::Previous(old_secret));
    store.reload_files(file.clone(), false, &CONTEXT).unwrap();
    file.keys.standby_secret = None;
    let mut successor = ConfigStore::new(file, 0).unwrap();
    assert!(successor.restore_copy(&old_copy).is_err());
    successor
        .restore_copy(&store.poll_copy_to_save().unwrap())
        .unwrap();
    assert_eq!(
        successor.add_copy(&store.get_copy().unwrap()).unwrap(),
        old_version
    );
}

#[test]
fn reload_applies_only_the_difference_of_the_file() {
    let mut store = create_store(create_file(&[80]));
    apply_ports(&mut store, &[80, 81]);
    reload_ports(&mut store, &[80]).unwrap();
    assert_eq!(get_state(&store), (2, vec![80, 81]));
    reload_ports(&mut store, &[82]).unwrap();
    assert_eq!(get_state(&store), (3, vec![81, 82]));
    reload_ports(&mut store, &[80]).unwrap();
    assert_eq!(get_state(&store), (4, vec![80, 81]));
}

#[test]
fn late_reload_of_the_same_file_does_not_undo_a_rollback() {
    let mut first = create_store(create_file(&[80]));
    let mut second = start_beside(&mut first, create_file(&[80]));
    reload_ports(&mut first, &[81]).unwrap();
    apply_action(&mut first, ConfigAction::Rollback(1)).unwrap();
    copy_config(&mut first, &mut second);
    reload_ports(&mut second, &[81]).unwrap();
    assert_eq!(get_state(&second), (3, vec![80]));
}

#[test]
fn reload_of_an_entry_that_has_changed_otherwise_names_it_and_changes_nothing() {
    let mut store = create_store(create_file(&[80]));
    let [mut applied, mut reloaded] = [create_file(&[80]), create_file(&[80, 81])];
    (applied.public_ports, reloaded.public_ports) = (2000..=2999, 3000..=3999);
    apply_action(&mut store, ConfigAction::Apply(applied.shared)).unwrap();
    let result = store.reload_files(reloaded, false, &CONTEXT);
    assert_eq!(
        result,
        Err(SettingsError::FileConflict("public.ports".into()))
    );
    assert_eq!(get_state(&store), (2, vec![80]));
}

#[test]
fn conflict_of_two_files_ends_when_one_gateway_reloads_the_other_file() {
    for ports in [[80, 81], [81, 80]] {
        let [mut store, mut peer] = ports.map(|port| create_store(create_file(&[port])));
        copy_config(&mut peer, &mut store);
        assert!(store.find_conflict().is_some());
        reload_ports(&mut store, &ports[1..]).unwrap();
        assert_eq!(
            (get_state(&store), store.find_conflict()),
            ((2, vec![ports[1]]), None)
        );
    }
}

#[test]
fn reload_discards_no_side_of_a_conflict_that_came_through_the_api() {
    let [mut store, mut peer] = [(); 2].map(|()| create_store(create_file(&[80])));
    apply_ports(&mut store, &[80, 81]);
    apply_ports(&mut peer, &[80, 82]);
    copy_config(&mut peer, &mut store);
    assert!(matches!(
        reload_ports(&mut store, &[80, 83]),
        Err(SettingsError::Conflict(_))
    ));
}

#[test]
fn start_applies_only_a_new_file_and_only_its_difference_from_the_last_one() {
    let mut peer = create_store(create_file(&[80]));
    reload_ports(&mut peer, &[81]).unwrap();
    apply_ports(&mut peer, &[81, 82]);
    let mut start_with = |ports: &[u16]| get_state(&start_beside(&mut peer, create_file(ports)));
    assert_eq!(start_with(&[80]), (3, vec![81, 82]));
    assert_eq!(start_with(&[83]), (4, vec![82, 83]));
}

#[test]
fn start_with_saved_state_applies_a_reverted_edit_only_if_it_has_read_the_revert() {
    for (has_read_revert, expected) in [(false, (3, vec![80])), (true, (4, vec![80, 81]))] {
        let mut peer = create_store(create_file(&[80]));
        let mut store = start_beside(&mut peer, create_file(&[80]));
        reload_ports(&mut peer, &[80, 81]).unwrap();
        reload_ports(&mut peer, &[80]).unwrap();
        copy_config(&mut peer, &mut store);
        if has_read_revert {
            reload_ports(&mut store, &[80]).unwrap();
        }
        let mut successor = ConfigStore::new(create_file(&[80, 81]), 0).unwrap();
        successor
            .restore_copy(&store.poll_copy_to_save().unwrap())
            .unwrap();
        successor.apply_start_file(&CONTEXT);
        assert_eq!(get_state(&successor), expected);
    }
}

#[test]
fn rollback_removes_a_revocation_only_with_the_expected_version() {
    let (mut store, mut file) = (create_store(create_file(&[80])), create_file(&[81]));
    file.revoked_endpoints.insert(EndpointId(5));
    apply_action(&mut store, ConfigAction::Apply(file.shared)).unwrap();
    for (has_version, expected_count) in [(false, 1), (true, 0)] {
        let update = ConfigUpdate {
            expected_version: has_version.then(|| store.get_version()),
            ..ConfigAction::Rollback(1).into()
        };
        store.apply_update(&update, &CONTEXT).unwrap();
        assert_eq!(get_state(&store).1, [80]);
        assert_eq!(store.settings.revoked_endpoints.len(), expected_count);
    }
}

#[test]
fn rollback_reaches_over_the_removal_of_ten_thousand_services() {
    let ports = Vec::from_iter(1..=10_000);
    let mut store = create_store(create_file(&ports));
    apply_ports(&mut store, &[]);
    apply_ports(&mut store, &[80]);
    apply_action(&mut store, ConfigAction::Rollback(1)).unwrap();
    assert!(store.settings == create_store(create_file(&ports)).settings);
}

#[test]
fn update_needs_the_expected_version_and_a_known_generation() {
    let mut store = create_store(create_file(&[80]));
    let update = ConfigUpdate {
        expected_version: Some(store.get_version()),
        ..ConfigAction::Rollback(1).into()
    };
    apply_ports(&mut store, &[81]);
    let result = store.apply_update(&update, &CONTEXT);
    assert_eq!(
        result,
        Err(SettingsError::VersionMismatch(store.get_version()))
    );
    let result = apply_action(&mut store, ConfigAction::Rollback(3));
    assert_eq!(result, Err(SettingsError::UnknownGeneration(3)));
}

#[test]
fn gateway_that_has_missed_more_than_the_history_follows_without_a_conflict() {
    let mut store = create_store(create_file(&[80]));
    let mut absent = start_beside(&mut store, create_file(&[80]));
    (0..300).for_each(|index| apply_ports(&mut store, &[81 + index % 2]));
    copy_config(&mut absent, &mut store);
    copy_config(&mut store, &mut absent);
    assert_eq!(
        (get_state(&absent), absent.find_conflict()),
        ((301, vec![82]), None)
    );
    assert_eq!(absent.list_history().len(), 256);
}

#[test]
fn edit_of_a_side_that_is_further_behind_than_the_history_is_a_conflict() {
    let mut store = create_store(create_file(&[80]));
    let mut absent = start_beside(&mut store, create_file(&[80]));
    apply_ports(&mut absent, &[83]);
    // The second total exceeds the remembered ancestors too.
    for change_count in [300, 8_300] {
        (0..change_count).for_each(|index| apply_ports(&mut store, &[81 + index % 2]));
        let mut peer = start_beside(&mut store, create_file(&[80]));
        copy_config(&mut absent, &mut peer);
        assert!(peer.find_conflict().is_some(), "{change_count}");
        assert_eq!(get_state(&peer), get_state(&store));
    }
}

#[test]
fn entry_is_released_only_on_the_counts_of_all_possible_holders() {
    let mut store = create_store(create_file(&[80]));
    let create_report = |store: &ConfigStore| ConfigReport {
        version: store.get_version(),
        ..ConfigReport::default()
    };
    let old_report = create_report(&store);
    apply_ports(&mut store, &[]);
    let (report, copy) = (create_report(&store), store.get_copy().unwrap());
    let claims = Claims {
        endpoint_id: EndpointId(1),
        ipv4: None,
        ipv6: None,
        services: [ServiceId::from_name("web")].into_iter().collect(),
    };
    for (report, is_leased, flow_count, is_complete, expected) in [
        (Some(&report), true, 5, true, true),
        (Some(&report), false, 5, true, true),
        (Some(&report), true, 0, false, false),
        (Some(&old_report), true, 0, true, false),
        // An endpoint of an earlier release counts only all its flows.
        (None, true, 0, true, true),
        (None, true, 1, true, false),
        (None, false, 0, true, false),
    ] {
        let mut store = ConfigStore::new(create_file(&[]), 0).unwrap();
        store.add_copy(&copy).unwrap();
        let holder = Holder {
            claims: &claims,
            group_id: None,
            is_leased,
            flow_count,
            mapping_count: 0,
            offers: &[],
            udp_service_ids: &Default::default(),
            report,
            partial_reports: &Default::default(),
        };
        let completeness = if is_complete {
            Completeness::Observed
        } else {
            Completeness::Partial
        };
        let evidence = Evidence {
            holders: vec![holder],
            completeness,
            ..Evidence::default()
        };
        store.release_entries(Instant::ZERO, &evidence);
        let case = (report, is_leased, flow_count, is_complete);
        assert_eq!(!store.has_retired_entries(), expected, "{case:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    /// Each step updates one of four stores, or gives it the copy of another.
    #[test]
    fn stores_converge_and_keep_an_entry_for_every_address_that_any_has_served(
        steps in prop::collection::vec((0..4usize, 0..4usize, prop::collection::btree_set(80..86u16, 0..3)), 1..24),
    ) {
        let mut stores = [(); 4].map(|()| create_store(create_file(&[])));
        let mut served_ports = std::collections::BTreeSet::new();
        for (index, other_index, ports) in steps {
            if let Ok([receiver, sender]) = stores.get_disjoint_mut([index, other_index])
                && ports.len() < 2
            {
                copy_config(sender, receiver);
                continue;
            }
            served_ports.extend(ports.iter().copied());
            let update = ConfigUpdate {
                resolves_conflict: true,
                ..ConfigAction::Apply(create_file(&Vec::from_iter(ports)).shared).into()
            };
            stores[index].apply_update(&update, &CONTEXT).unwrap();
        }
        // Each store joins the others in another order.
        let copies = stores.each_mut().map(|store| store.get_copy().unwrap());
        for (index, store) in stores.iter_mut().enumerate() {
            (1..4).for_each(|offset| _ = store.add_copy(&copies[(index + offset) % 4]).unwrap());
        }
        for store in &stores {
            prop_assert_eq!(store.get_version(), stores[0].get_version());
            prop_assert_eq!(store.get_settings(), stores[0].get_settings());
            let (retired, (_, ports)) = (store.build_retired_index(), get_state(store));
            for port in served_ports.iter().filter(|port| !ports.contains(port)) {
                let mut owners = retired.iter_owners(get_address(*port), get_address(1));
                prop_assert_eq!(owners.next(), Some((Owner::Service(ServiceId::from_name("web")), false)));
            }
        }
    }
}
