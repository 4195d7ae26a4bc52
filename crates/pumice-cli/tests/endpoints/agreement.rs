//! Gateways whose configuration files differ.

use std::process::Output;

use pumice_config::ExistingFile;
use pumice_gateway::ClusterKeys;
use pumice_node::config::ServiceConfig;
use pumice_node::keys::{generate_keys, generate_secret, load_keys, save_keys};
use pumice_testbed::wait_until;

use crate::fixture::*;
use crate::monitoring::{run_command, wait_for_metric};

fn get_result(output: Output) -> (i32, String) {
    (
        output.status.code().unwrap(),
        String::from_utf8(output.stdout).unwrap(),
    )
}

fn run(fixture: &Fixture, index: usize, arguments: &str) -> (i32, String) {
    get_result(run_command(fixture, index, arguments))
}

#[test]
fn config_check_names_the_shared_keys_that_differ_from_the_cluster() {
    let mut fixture = Fixture::start_with(3, |config| {
        (config.services).push(ServiceConfig::new("db", "192.0.2.2:80".parse().unwrap()));
    });
    assert_eq!(run(&fixture, 0, "status --wait-for-agreement 90s").0, 0);
    assert_eq!(run(&fixture, 2, "config check --cluster").0, 0);

    let path = fixture.cluster.get_config_path(2);
    let config = fixture.cluster.get_gateway_config_mut(2);
    config.services[1].name = "cache".into();
    config.save(&path).unwrap();
    let assert_difference = |index| {
        let (code, text) = run(&fixture, index, "config check --cluster");
        let is_named = text.contains("services[192.0.2.2:80]: ") && text.contains("cache");
        assert!(code == 1 && is_named, "{text}");
    };
    assert_difference(2);
    assert_eq!(run(&fixture, 2, "reload").0, 0);
    assert_eq!(run(&fixture, 0, "status --wait-for-agreement 90s").0, 0);
    assert_eq!(run(&fixture, 2, "config check --cluster").0, 0);
    assert_difference(0);
    wait_until("status marks the other two files", || {
        run(&fixture, 2, "status").1.matches("old-file").count() == 2
    });
    wait_for_metric(&fixture, 0, "pumice_config_file_outdated", 1.0);
}

#[test]
fn differing_keys_are_named_until_the_gateways_agree() {
    let mut fixture = Fixture::start(3);
    let addresses = fixture.cluster.get_data_addresses();
    fixture.cluster.get_gateway_config_mut(2).path_mtu = 1400;
    fixture.cluster.restart_gateway(2).unwrap();
    let (first, second) = (
        addresses[0].min(addresses[1]),
        addresses[0].max(addresses[1]),
    );
    let expected = format!(
        "settings_differ path_mtu: 1400 at {}; 1280 at {first}, {second}\n",
        addresses[2]
    );
    wait_until("status names the key", || {
        let (code, text) = run(&fixture, 0, "status");
        code == 1 && text.contains(&expected)
    });
    let series = r#"pumice_problem{kind="settings_differ",subject="path_mtu"}"#;
    wait_for_metric(&fixture, 1, series, 1.0);
    let series = format!(
        r#"pumice_differing_setting{{key="path_mtu",sides="{} against {first}, {second}"}}"#,
        addresses[2]
    );
    wait_for_metric(&fixture, 1, &series, 1.0);
    assert_eq!(run(&fixture, 0, "status --wait-for-agreement 1s").0, 1);

    fixture.cluster.get_gateway_config_mut(2).path_mtu = 1280;
    fixture.cluster.restart_gateway(2).unwrap();
    assert_eq!(run(&fixture, 0, "status --wait-for-agreement 90s").0, 0);
}

#[test]
fn config_check_finds_another_key_file() {
    let mut fixture = Fixture::start(1);
    let path = fixture.cluster.get_config_path(0);
    let config = fixture.cluster.get_gateway_config_mut(0);
    config.key_file = path.with_file_name("other-keys.toml");
    save_keys(&config.key_file, &generate_keys(), ExistingFile::Refuse).unwrap();
    config.save(&path).unwrap();
    let (code, text) = get_result(run_command(&fixture, 0, "config check --cluster"));
    assert!(code == 1 && text.contains("has other keys"), "{text}");
}

#[test]
fn every_difference_of_key_files_is_reported() {
    let mut fixture = Fixture::start(2);
    let key_path = fixture
        .cluster
        .get_config_path(0)
        .with_file_name("keys.toml");
    let initial_keys = load_keys(&key_path).unwrap();
    let mut install_keys = |all_keys: [&ClusterKeys; 2], expected_code| {
        for (index, keys) in all_keys.into_iter().enumerate() {
            let path = fixture.cluster.get_config_path(index);
            let config = fixture.cluster.get_gateway_config_mut(index);
            config.key_file = path.with_extension("keys");
            save_keys(&config.key_file, keys, ExistingFile::Replace).unwrap();
            config.save(&path).unwrap();
            assert_eq!(get_result(run_command(&fixture, index, "reload")).0, 0);
        }
        for arguments in [
            "status",
            "config check --cluster",
            "status --wait-for-agreement 0s",
        ] {
            wait_until(arguments, || {
                let (code, text) = get_result(run_command(&fixture, 0, arguments));
                code == expected_code && (code == 0 || text.contains("key_file"))
            });
        }
    };
    let [first_keys, mut second_keys] = [(); 2].map(|()| {
        let mut keys = initial_keys.clone();
        keys.numbered_keys
            .insert(pumice_wire::KeyId(2), generate_secret());
        keys
    });
    install_keys([&first_keys, &second_keys], 1);
    install_keys([&first_keys, &first_keys], 0);
    second_keys = first_keys.clone();
    second_keys.add_secret(generate_secret);
    install_keys([&first_keys, &second_keys], 1);
    install_keys([&second_keys, &second_keys], 0);
    let mut activated_keys = second_keys.clone();
    activated_keys.activate_secret();
    install_keys([&second_keys, &activated_keys], 1);
}

#[test]
fn reload_reaches_the_gateway_despite_an_invalid_file() {
    let fixture = Fixture::start(1);
    let path = fixture.cluster.get_config_path(0);
    let text = std::fs::read_to_string(&path).unwrap();
    for (count, line) in [(1, "revoked_endpoint = [2]"), (2, "revoked_endpoints = [2")] {
        std::fs::write(&path, format!("{line}\n{text}")).unwrap();
        assert_eq!(get_result(run_command(&fixture, 0, "reload")).0, 2);
        let status = fixture.cluster.gateways()[0].fetch_status().unwrap();
        assert_eq!(status.counters["config.reload_failures"], count);
    }
}

#[test]
fn reload_with_another_file_says_that_it_was_not_applied() {
    let fixture = Fixture::start(1);
    let mut config = fixture.cluster.gateways()[0].config.clone();
    config.revoked_endpoints.push(2);
    let path = fixture
        .cluster
        .get_config_path(0)
        .with_file_name("new.toml");
    config.save(&path).unwrap();
    let mut command = std::process::Command::new(PROGRAM);
    let output = command
        .args(["reload", "--config"])
        .arg(path)
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("revoked_endpoints"));
}
