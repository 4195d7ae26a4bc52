//! Gateways whose configuration files differ.

use std::process::Output;

use pumice_node::config::ServiceConfig;
use pumice_node::keys::{generate_keys, save_keys};
use pumice_testbed::wait_until;

use crate::fixture::*;
use crate::monitoring::{run_command, wait_for_metric};

fn get_result(output: Output) -> (i32, String) {
    (
        output.status.code().unwrap(),
        String::from_utf8(output.stdout).unwrap(),
    )
}

fn swap_service_addresses(fixture: &mut Fixture, index: usize) {
    let path = fixture.cluster.get_config_path(index);
    let config = fixture.cluster.get_gateway_config_mut(index);
    let [first, second] = &mut config.services[..] else {
        panic!("expected two services");
    };
    std::mem::swap(&mut first.address, &mut second.address);
    config.save(&path).unwrap();
}

#[test]
fn differing_keys_are_named_until_the_gateways_agree() {
    let mut fixture = Fixture::start_with(3, |config| {
        (config.services).push(ServiceConfig::new("db", "192.0.2.2:80".parse().unwrap()));
    });
    let addresses = fixture.cluster.get_data_addresses();
    let run =
        |fixture: &Fixture, index, arguments| get_result(run_command(fixture, index, arguments));
    assert_eq!(run(&fixture, 0, "status --wait-for-agreement 90s").0, 0);
    assert_eq!(run(&fixture, 2, "config check --cluster").0, 0);

    swap_service_addresses(&mut fixture, 2);
    let (code, text) = run(&fixture, 2, "config check --cluster");
    assert!(
        code == 1 && text.contains("services[192.0.2.2:80].name: "),
        "{text}"
    );
    assert_eq!(run(&fixture, 2, "reload").0, 0);
    let (first, second) = (
        addresses[0].min(addresses[1]),
        addresses[0].max(addresses[1]),
    );
    let expected = format!(
        "settings_differ services[192.0.2.1:80].name: \"db\" at {}; \"web\" at {first}, {second}\n",
        addresses[2]
    );
    wait_until("status names the key", || {
        let (code, text) = run(&fixture, 0, "status");
        code == 1 && text.contains(&expected)
    });
    let series = r#"pumice_problem{kind="settings_differ",subject="services[192.0.2.2:80].name"}"#;
    wait_for_metric(&fixture, 1, series, 1.0);
    let series = format!(
        r#"pumice_differing_setting{{key="services[192.0.2.2:80].name",sides="{} against {first}, {second}"}}"#,
        addresses[2]
    );
    wait_for_metric(&fixture, 1, &series, 1.0);
    assert_eq!(run(&fixture, 0, "status --wait-for-agreement 1s").0, 1);

    swap_service_addresses(&mut fixture, 2);
    assert_eq!(run(&fixture, 2, "reload").0, 0);
    assert_eq!(run(&fixture, 0, "status --wait-for-agreement 90s").0, 0);
}

#[test]
fn config_check_finds_another_key_file() {
    let mut fixture = Fixture::start(1);
    let path = fixture.cluster.get_config_path(0);
    let config = fixture.cluster.get_gateway_config_mut(0);
    config.key_file = path.with_file_name("other-keys.toml");
    save_keys(
        &config.key_file,
        &generate_keys(),
        pumice_config::ExistingFile::Refuse,
    )
    .unwrap();
    config.save(&path).unwrap();
    let (code, text) = get_result(run_command(&fixture, 0, "config check --cluster"));
    assert!(code == 1 && text.contains("has other keys"), "{text}");
}
