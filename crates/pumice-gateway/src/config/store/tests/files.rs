//! Tests of what a generation may change: a file is recorded whole, and only an explicit edit removes a value.

use std::collections::BTreeSet;

use super::*;

fn create_revoking_file(ports: &[u16], ids: &[u32]) -> Settings {
    let mut file = create_file(ports);
    file.revoked_endpoints = ids.iter().copied().map(EndpointId).collect();
    file
}

fn reload_file(store: &mut ConfigStore, file: Settings) -> Result<(), SettingsError> {
    store.reload_files(file, false, &CONTEXT)
}

/// The successor of `store`, which has its saved state and `file`, and first gets the copy of `peer`.
fn restart_store(store: &mut ConfigStore, file: Settings, peer: &mut ConfigStore) -> ConfigStore {
    let mut successor = ConfigStore::new(file, 0).unwrap();
    store.is_unsaved = true;
    (successor.restore_copy(&store.poll_copy_to_save().unwrap())).unwrap();
    copy_config(peer, &mut successor);
    successor.apply_start_file(&CONTEXT);
    successor
}

#[test]
fn reload_does_not_end_a_conflict_without_the_revocation_of_its_own_side() {
    let [mut store, mut peer] = [(); 2].map(|()| create_store(create_file(&[80])));
    reload_file(&mut store, create_revoking_file(&[80], &[5])).unwrap();
    apply_ports(&mut peer, &[80, 81]);
    apply_ports(&mut peer, &[80, 81, 82]);
    copy_config(&mut peer, &mut store);
    let result = reload_file(&mut store, create_revoking_file(&[80, 83], &[5]));
    assert!(matches!(result, Err(SettingsError::Conflict(_))));
    assert_eq!(store.settings.revoked_endpoints, [EndpointId(5)].into());
}

#[test]
fn reload_of_a_superseded_file_does_not_end_a_conflict() {
    let mut store = create_store(create_revoking_file(&[80], &[5]));
    let mut peer = create_store(create_revoking_file(&[81], &[5]));
    reload_ports(&mut peer, &[81]).unwrap();
    copy_config(&mut peer, &mut store);
    reload_file(&mut store, create_revoking_file(&[81], &[5])).unwrap();
    assert_eq!(store.settings.revoked_endpoints, [EndpointId(5)].into());
}

#[test]
fn reload_takes_back_an_edit_that_a_fork_has_kept() {
    // The other side applies the same edit, or applies or reloads one that conflicts.
    for (other_port, is_reloaded) in [(81, false), (82, false), (82, true)] {
        let [mut store, mut peer] = [(); 2].map(|()| create_store(create_file(&[80])));
        reload_ports(&mut store, &[80, 81]).unwrap();
        apply_ports(&mut peer, &[79, 80]);
        apply_ports(&mut peer, &[80]);
        match is_reloaded {
            true => reload_ports(&mut peer, &[80, other_port]).unwrap(),
            false => apply_ports(&mut peer, &[80, other_port]),
        }
        copy_config(&mut peer, &mut store);
        let expected_ports = if other_port == 81 {
            &[80][..]
        } else {
            &[80, 82]
        };
        if store.find_conflict().is_some() {
            let update = ConfigUpdate {
                resolves_conflict: true,
                ..ConfigAction::Apply(create_file(&[80, 81, 82]).shared).into()
            };
            store.apply_update(&update, &CONTEXT).unwrap();
        }
        reload_ports(&mut store, if is_reloaded { &[80, 82] } else { &[80] }).unwrap();
        assert_eq!(get_state(&store).1, expected_ports);
    }
}

#[test]
fn apply_removes_a_revocation_only_with_the_expected_version() {
    let mut store = create_store(create_revoking_file(&[80], &[5]));
    for (has_version, expected_count) in [(false, 1), (true, 0)] {
        let update = ConfigUpdate {
            expected_version: has_version.then(|| store.get_version()),
            ..ConfigAction::Apply(create_file(&[81]).shared).into()
        };
        store.apply_update(&update, &CONTEXT).unwrap();
        assert_eq!(get_state(&store).1, [81]);
        assert_eq!(store.settings.revoked_endpoints.len(), expected_count);
    }
}

#[test]
fn gateway_that_has_missed_a_file_leaves_the_next_one_to_a_peer() {
    let mut peer = create_store(create_file(&[80]));
    let mut store = start_beside(&mut peer, create_file(&[80]));
    reload_ports(&mut peer, &[80, 81]).unwrap();
    let mut store = restart_store(&mut store, create_file(&[80, 82]), &mut peer);
    assert!(store.get_start_refusal().is_some());
    assert_eq!(get_state(&store), (2, vec![80, 81]));
    let mut peer = restart_store(&mut peer, create_file(&[80, 82]), &mut store);
    copy_config(&mut peer, &mut store);
    assert_eq!(get_state(&store), (3, vec![80, 82]));
    assert!(store.get_start_refusal().is_none() && !store.is_file_outdated());
    reload_ports(&mut store, &[80]).unwrap();
    assert_eq!(get_state(&store), (4, vec![80]));
}

#[test]
fn edit_of_an_outdated_file_is_refused_until_the_file_has_the_entries_in_force() {
    let mut peer = create_store(create_file(&[80]));
    let mut store = start_beside(&mut peer, create_file(&[80]));
    reload_file(&mut peer, create_revoking_file(&[80], &[5])).unwrap();
    apply_ports(&mut peer, &[80, 81]);
    copy_config(&mut peer, &mut store);
    let error = reload_ports(&mut store, &[80, 82]).unwrap_err();
    assert!(error.to_string().contains("revoked_endpoints[5]"));
    let file = store.settings.clone();
    reload_file(&mut store, file).unwrap();
    reload_ports(&mut store, &[82]).unwrap();
    assert_eq!(*store.get_settings(), create_file(&[82]));
}

#[test]
fn image_of_any_accepted_file_does_not_take_the_cluster_back() {
    // The first file is the latest one, and the others are only a part of it.
    for ports in [&[81, 82, 83][..], &[81, 82], &[81, 83]] {
        let mut peer = create_store(create_file(&[]));
        let mut store = start_beside(&mut peer, create_file(&[]));
        for length in 1..=3 {
            reload_ports(&mut peer, &[81, 82, 83][..length]).unwrap();
        }
        copy_config(&mut peer, &mut store);
        let is_accepted = reload_ports(&mut store, ports).is_ok();
        assert_eq!(is_accepted, ports != [81, 83]);
        assert_eq!(get_state(&store), (4, vec![81, 82, 83]));
        reload_ports(&mut peer, &[84]).unwrap();
        if is_accepted {
            let successor = start_beside(&mut peer, create_file(ports));
            assert_eq!(get_state(&successor), (5, vec![84]));
        }
    }
}

/// A difference from the file before the empty one would let a file with one revocation remove every service.
#[test]
fn file_after_one_without_shared_keys_is_refused_if_it_lacks_an_entry() {
    let mut store = create_store(create_file(&[80, 81]));
    let mut file = Settings::new(create_file(&[]).keys);
    reload_file(&mut store, file.clone()).unwrap();
    assert!(!store.is_file_outdated());
    file.revoked_endpoints.insert(EndpointId(5));
    for file in [file, create_file(&[80])] {
        let error = reload_file(&mut store, file).unwrap_err();
        assert!(error.to_string().contains("services[192.0.2.1:81]"));
        assert_eq!(get_state(&store), (1, vec![80, 81]));
    }
    reload_ports(&mut store, &[80, 81, 82]).unwrap();
    assert_eq!(get_state(&store), (2, vec![80, 81, 82]));
}

#[test]
fn reload_adds_no_address_without_the_applied_values_of_its_service() {
    let create_balanced_file = |ports: &[u16], fails_closed| {
        let mut file = create_file(ports);
        let balancing = Balancing {
            algorithm: Algorithm::SourceAffinity,
            fails_closed,
            ..Balancing::default()
        };
        (file.balancing).insert(ServiceId::from_name("web"), balancing);
        file
    };
    for ports in [[80, 81], [79, 80]] {
        let mut store = create_store(create_balanced_file(&[80], false));
        let applied = create_balanced_file(&[80], true);
        apply_action(&mut store, ConfigAction::Apply(applied.shared.clone())).unwrap();
        let result = reload_file(&mut store, create_balanced_file(&ports, false));
        assert!(matches!(result, Err(SettingsError::FileConflict(_))));
        assert_eq!(*store.get_settings(), applied);
        reload_file(&mut store, create_balanced_file(&ports, true)).unwrap();
        assert_eq!(*store.get_settings(), create_balanced_file(&ports, true));
    }
}

#[test]
fn history_ends_with_the_version_that_an_update_must_name() {
    let [mut store, mut peer] = [(); 2].map(|()| create_store(create_file(&[80])));
    apply_ports(&mut store, &[81]);
    reload_ports(&mut peer, &[81]).unwrap();
    copy_config(&mut peer, &mut store);
    assert!(store.config.is_forked());
    let update = ConfigUpdate {
        expected_version: store.list_history().last().map(|line| line.version),
        ..ConfigAction::Rollback(1).into()
    };
    store.apply_update(&update, &CONTEXT).unwrap();
}

/// Bits 0 to 2 are ports of `web`, bits 3 and 4 are revocations, and bits 5 and 6 are values of `web`.
fn decode_file(bits: u8) -> Settings {
    let is_set = |index: u16| bits >> index & 1 == 1;
    let ports = Vec::from_iter(
        (0..3)
            .filter(|&index| is_set(index))
            .map(|index| 80 + index),
    );
    let ids = Vec::from_iter((3..5).filter(|&index| is_set(index)).map(u32::from));
    let mut file = create_revoking_file(&ports, &ids);
    let balancing = Balancing {
        slow_start: Duration::from_secs(is_set(5).into()),
        fails_closed: is_set(6),
        ..Balancing::default()
    };
    (file.balancing).insert(ServiceId::from_name("web"), balancing);
    file
}

#[derive(Clone, Debug)]
enum Step {
    /// Inverts these bits of the store's own file, or of the other store's.
    Reload(bool, u8),
    Restart(bool, u8),
    ReloadWithoutSharedKeys,
    Apply(u8),
    Join,
}

fn generate_step() -> impl Strategy<Value = Step> {
    let generate_edit = || (any::<bool>(), (0..9u8).prop_map(|index| 64 >> index.min(7)));
    prop_oneof![
        4 => generate_edit().prop_map(|(is_own, bits)| Step::Reload(is_own, bits)),
        2 => generate_edit().prop_map(|(is_own, bits)| Step::Restart(is_own, bits)),
        1 => Just(Step::ReloadWithoutSharedKeys),
        2 => (0..128u8).prop_map(Step::Apply),
        4 => Just(Step::Join),
    ]
}

/// The entries of the settings in force, which may differ from the stored ones.
fn get_effective_entries(store: &ConfigStore) -> Entries {
    Entries::from_shared(&store.settings)
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        cases: 1000,
        ..ProptestConfig::default()
    })]

    #[test]
    fn accepted_file_is_recorded_whole_and_changes_only_what_its_operator_has_edited(
        steps in prop::collection::vec((0..3usize, 1..3usize, generate_step()), 1..20),
    ) {
        let mut stores = [(); 3].map(|()| create_store(decode_file(1)));
        let mut file_bits = [1; 3];
        for (index, offset, step) in steps {
            let other_index = (index + offset) % 3;
            let [store, other] = stores.get_disjoint_mut([index, other_index]).unwrap();
            if let Step::Join | Step::Restart(..) = step {
                copy_config(other, store);
            }
            let (old_entries, old_version) = (get_effective_entries(store), store.get_version());
            let old_file = store.last_file.clone().unwrap();
            let old_ids = store.settings.revoked_endpoints.clone();
            let (Step::Reload(is_own, edit) | Step::Restart(is_own, edit)) = step else {
                match step {
                    Step::Apply(bits) => {
                        let update = ConfigUpdate {
                            resolves_conflict: true,
                            ..ConfigAction::Apply(decode_file(bits).shared).into()
                        };
                        store.apply_update(&update, &CONTEXT).unwrap();
                        prop_assert!(old_ids.is_subset(&store.settings.revoked_endpoints));
                    }
                    Step::ReloadWithoutSharedKeys => {
                        reload_file(store, Settings::new(create_file(&[]).keys)).unwrap();
                        prop_assert_eq!(store.get_version(), old_version);
                    }
                    _ => {}
                }
                continue;
            };
            file_bits[index] = file_bits[if is_own { index } else { other_index }] ^ edit;
            let settings = decode_file(file_bits[index]);
            let file = Entries::from_shared(&settings);
            let is_accepted = match step {
                Step::Reload(..) => reload_file(store, settings).is_ok(),
                _ => {
                    *store = restart_store(store, settings, other);
                    store.get_start_refusal().is_none()
                }
            };
            let head = store.config.get_head();
            if store.get_version() == old_version {
                // Success without a generation means that some generation has already applied this edit.
                prop_assert!(!is_accepted || file == old_file || head.has_file(&file) || store.config.get_file() == file);
                continue;
            }
            prop_assert!(is_accepted);
            prop_assert_eq!(&head.get_file(), &file);
            prop_assert_eq!(&get_effective_entries(store), &head.entries);
            let edited_keys = BTreeSet::from_iter(old_file.compute_patch(&file).into_keys());
            for (key, value) in old_entries.compute_patch(&head.entries) {
                prop_assert!(edited_keys.contains(&key) && value.as_ref() == file.get(&key), "{}", key);
            }
        }
    }
}
