//! Retired entries must not block the updates that end a conflict or revoke an endpoint.

use super::*;

/// A service with as many ports as a file may have. Their retired entries take over half of the limit of an update.
fn create_large_file(host: u8) -> Settings {
    let mut file = create_file(&Vec::from_iter(1..=32_000));
    for service in &mut file.services {
        service.address.ip = [192, 0, 2, host].into();
        service.service_id = ServiceId::from_name(&format!("web:{}", service.address.port));
    }
    file
}

#[test]
fn largest_conflict_is_resolved_with_a_revocation_and_dormant_entries_make_room() {
    let [mut store, mut peer] = [2, 3].map(|host| {
        let mut store = create_store(create_large_file(1));
        apply_action(
            &mut store,
            ConfigAction::Apply(create_large_file(host).shared),
        )
        .unwrap();
        store
    });
    copy_config(&mut peer, &mut store);
    let mut shared = store.settings.shared.clone();
    shared.revoked_endpoints.insert(EndpointId(5));
    let update = ConfigUpdate {
        resolves_conflict: true,
        ..ConfigAction::Apply(shared).into()
    };
    store.apply_update(&update, &CONTEXT).unwrap();
    let removal = ConfigAction::Apply(create_file(&[]).shared);
    let result = apply_action(&mut store, removal.clone());
    assert!(matches!(result, Err(SettingsError::ConfigTooLarge(_))));
    let evidence = Evidence {
        completeness: Completeness::Presumed,
        ..Evidence::default()
    };
    store.release_entries(Instant::ZERO, &evidence);
    assert_eq!(
        (store.config.retired.len(), store.list_retired(&[])),
        (64_000, vec![])
    );
    apply_action(&mut store, removal).unwrap();
}
