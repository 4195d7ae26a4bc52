//! Gateways that save the cluster configuration. While no inside endpoint runs, the disks have the only copies.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use pumice_testbed::wait_until;

use super::cluster_config::create_service;
use super::rotation::add_and_activate_secret;
use super::{Site, start_site};
use crate::fixture::SERVICE_NAME;
use crate::flow_log::SmallDisk;
use crate::monitoring::{run_command, wait_for_log, wait_for_metric};

pub fn start_saving_site() -> Site {
    let mut site = start_site(0, |_| {});
    for index in 0..3 {
        site.edit_file(index, |config| {
            config.state_directory = Some(format!("state-{index}").into())
        });
        site.fixture.cluster.restart_gateway(index).unwrap();
    }
    site
}

/// Kills all gateways, and starts only the one with `index`.
pub fn restart_alone(site: &mut Site, index: usize) {
    (0..3).for_each(|index| site.fixture.cluster.kill_gateway(index).unwrap());
    site.fixture.cluster.restart_gateway(index).unwrap();
}

fn has_save_problem(site: &Site) -> bool {
    let output = run_command(&site.fixture, 0, "status").stdout;
    String::from_utf8(output)
        .unwrap()
        .contains("config_not_saved")
}

#[test]
fn confirmed_update_outlives_a_kill_of_all_gateways() {
    let mut site = start_saving_site();
    site.apply_edit(0, |keys| keys.drained_endpoints.push(7));
    restart_alone(&mut site, 0);
    assert_eq!(site.fetch_shared_keys(0).drained_endpoints, [7]);
    site.run_command(0, "config rollback 1", 0);
    assert_eq!(site.list_generations(0), [1, 2, 3]);
}

#[test]
fn restart_with_saved_state_reverts_to_a_former_file() {
    let mut site = start_saving_site();
    site.edit_file(0, |config| config.drained_endpoints.push(7));
    site.run_command(0, "reload", 0);
    site.edit_file(0, |config| config.drained_endpoints.clear());
    site.fixture.cluster.restart_gateway(0).unwrap();
    wait_for_metric(&site.fixture, 1, "pumice_config_generation", 3.0);
    assert!(site.fetch_shared_keys(1).drained_endpoints.is_empty());
}

#[test]
fn damaged_file_is_renamed_and_the_gateway_catches_up() {
    let mut site = start_saving_site();
    site.apply_edit(0, |keys| keys.revoked_endpoints.push(7));
    let path = site.get_path("state-0/cluster-config.bin");
    let bytes = fs::read(&path).unwrap();
    let mut changed_bytes = bytes.clone();
    changed_bytes[bytes.len() / 3] ^= 1;
    for damaged_bytes in [&bytes[..bytes.len() / 2], &changed_bytes, &[]] {
        site.fixture.cluster.kill_gateway(0).unwrap();
        fs::write(&path, damaged_bytes).unwrap();
        site.fixture.cluster.restart_gateway(0).unwrap();
        assert_eq!(
            fs::read(path.with_extension("refused")).unwrap(),
            damaged_bytes
        );
        assert_eq!(site.fetch_shared_keys(0).revoked_endpoints, [7]);
    }
    wait_for_log(&site.fixture, 0, "cannot restore the cluster configuration");
}

#[test]
fn saved_configuration_opens_after_a_rotation_of_the_cluster_secret() {
    let mut site = start_saving_site();
    site.add_backend(SERVICE_NAME, 1);
    site.apply_edit(0, |keys| keys.revoked_endpoints.push(7));
    add_and_activate_secret(&site);
    site.run_credential_command("renew backend-1.credential");
    site.run_command(0, "key retire --endpoint-count 1 --wait 80s", 0);
    site.run(site.backends[0].close(std::time::Duration::ZERO))
        .ok();
    for index in 0..3 {
        restart_alone(&mut site, index);
        assert_eq!(site.fetch_shared_keys(index).revoked_endpoints, [7]);
    }
}

/// No gateway has signed its saved file with the only secret that remains.
#[test]
fn saved_configuration_opens_after_a_forced_retirement_without_a_reload() {
    let mut site = start_saving_site();
    site.apply_edit(0, |keys| keys.revoked_endpoints.push(7));
    site.run_command(0, "key add --cluster-secret", 0);
    site.reload_gateways();
    site.run_command(0, "key activate --wait 80s --gateway-count 3", 0);
    site.run_command(0, "key retire --force", 0);
    restart_alone(&mut site, 0);
    assert_eq!(site.fetch_shared_keys(0).revoked_endpoints, [7]);
}

#[test]
fn saved_state_outlasts_a_start_with_the_key_file_of_another_cluster() {
    let mut site = start_saving_site();
    site.apply_edit(0, |keys| keys.revoked_endpoints.push(7));
    site.run_command(0, "evict --endpoint 8", 0);
    let (key_path, eviction_path) = (
        site.get_path("keys.toml"),
        site.get_path("state-0/evictions.bin"),
    );
    let (keys, evictions) = (
        fs::read(&key_path).unwrap(),
        fs::read(&eviction_path).unwrap(),
    );
    let other_site = start_site(0, |_| {});
    fs::copy(other_site.get_path("keys.toml"), &key_path).unwrap();
    restart_alone(&mut site, 0);
    site.apply_edit(0, |keys| keys.revoked_endpoints.push(9));

    fs::write(&key_path, keys).unwrap();
    restart_alone(&mut site, 0);
    assert_eq!(site.fetch_shared_keys(0).revoked_endpoints, [7]);
    wait_until("the evictions are saved again", || {
        fs::read(&eviction_path).is_ok_and(|bytes| bytes == evictions)
    });
}

#[test]
fn drained_gateway_that_starts_alone_waits_until_its_former_members_are_evicted() {
    let mut site = start_saving_site();
    site.run_command(0, "status --wait-for-agreement 90s", 0);
    let cluster = &mut site.fixture.cluster;
    cluster.signal_gateway(0, pumice_io::Signal::TERM).unwrap();
    wait_until("the gateway has exited", || {
        !cluster.reap_gateways().unwrap().is_empty()
    });
    restart_alone(&mut site, 0);
    let addresses = [1, 2].map(|index| site.fixture.cluster.gateways()[index].config.listen);
    let is_awaited = |address: SocketAddr| {
        let output = String::from_utf8(run_command(&site.fixture, 0, "status").stdout).unwrap();
        (output.lines())
            .any(|line| line.contains("stale_config") && line.contains(&address.to_string()))
    };
    for address in addresses {
        wait_until("status names the former member", || is_awaited(address));
        site.run_command(0, &format!("evict --gateway {address}"), 0);
    }
    site.apply_edit(0, |keys| keys.drained_endpoints.push(7));
}

#[test]
fn update_fails_if_no_gateway_can_save_it() {
    let mut site = start_site(0, |_| {});
    fs::write(site.get_path("volume"), "").unwrap();
    site.edit_file(0, |config| {
        config.state_directory = Some("volume/state".into())
    });
    restart_alone(&mut site, 0);
    let update = site.prepare_update(0, |keys| keys.revoked_endpoints.push(7));
    let output = site.run_command(0, &update, 1);
    assert!(output.contains("no gateway has saved it"), "{output}");
    assert_eq!(site.fetch_shared_keys(0).revoked_endpoints, [7]);
}

/// Gateway 0 cannot save in the directory at `path` until `repair` has run.
fn check_failed_saves(path: &Path, repair: impl FnOnce()) {
    let mut site = start_site(1, |_| {});
    let load = site.start_load();
    site.edit_file(0, |config| config.state_directory = Some(path.into()));
    site.fixture.cluster.restart_gateway(0).unwrap();
    let output = site.apply_edit(0, |keys| keys.services.push(create_service(2)));
    assert!(output.contains("has not saved it"), "{output}");
    site.open_flow(&site.client, create_service(2).address)
        .unwrap();
    wait_until("status names the problem", || has_save_problem(&site));
    site.run(load.finish());
    site.run(site.backends[0].close(std::time::Duration::ZERO))
        .ok();

    repair();
    wait_until("the problem has ended", || !has_save_problem(&site));
    wait_until(
        "the directory has only both copies and last-run.bin",
        || path.read_dir().unwrap().count() == 3,
    );
    restart_alone(&mut site, 0);
    assert_eq!(site.fetch_shared_keys(0).services.len(), 2);
}

/// Nothing can be created below a regular file, even by root.
#[test]
fn unwritable_directory_stops_no_traffic_and_no_update() {
    let directory = tempfile::tempdir().unwrap();
    let file_path = directory.path().join("volume");
    fs::write(&file_path, "").unwrap();
    check_failed_saves(&file_path.join("state"), || {
        fs::remove_file(&file_path).unwrap()
    });
}

#[test]
fn full_directory_stops_no_traffic_and_no_update() {
    let Some(disk) = SmallDisk::mount() else {
        return;
    };
    let filler_path = disk.path.join("filler");
    fs::write(&filler_path, vec![0; 2 << 20]).unwrap_err();
    check_failed_saves(&disk.path, || fs::remove_file(filler_path).unwrap());
}

/// Gateways 0 and 1 each run alone for one update, as on two sides of a partition.
#[test]
fn concurrent_updates_are_a_named_conflict_until_one_command_resolves_it() {
    let mut site = start_saving_site();
    for index in 0..2 {
        restart_alone(&mut site, index);
        site.apply_edit(index, |keys| {
            keys.services.push(create_service(2 + index as u8))
        });
    }
    site.fixture.cluster.restart_gateway(0).unwrap();
    for index in 0..2 {
        wait_for_metric(&site.fixture, index, "pumice_config_conflict", 1.0);
    }
    for (arguments, code) in [("status", 1), ("config show --conflict", 0)] {
        let output = site.run_command(0, arguments, code);
        let is_named = |host| output.contains(&format!("services[192.0.2.{host}:443]"));
        assert!(
            is_named(2) && is_named(3) && output.contains("--resolve"),
            "{output}"
        );
    }
    let mut keys = site.fixture.cluster.gateways()[0].config.get_shared_keys();
    keys.services.extend([2, 3].map(create_service));
    let path = site.get_path("merged.toml");
    fs::write(&path, keys.format_toml().unwrap()).unwrap();
    let update = format!("config apply {}", path.display());
    site.run_command(0, &update, 1);
    site.run_command(0, &format!("{update} --resolve"), 0);
    site.fixture.cluster.restart_gateway(2).unwrap();
    site.run_command(2, "status --wait-for-agreement 90s", 0);
    for index in 0..3 {
        assert_eq!(site.fetch_shared_keys(index).services, keys.services);
    }
}
