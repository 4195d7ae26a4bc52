//! Gateways at each of which an operator has run `pumice key add --cluster-secret`.

use std::fs;

use pumice_testbed::wait_until;

use crate::fixture::Fixture;
use crate::monitoring::run_command;

/// Waits until each command that compares the gateways exits with `expected_code`.
fn wait_for_exit_code(fixture: &Fixture, expected_code: i32) {
    for arguments in [
        "status",
        "status --wait-for-agreement 0s",
        "config check --cluster",
    ] {
        wait_until(arguments, || {
            let output = run_command(fixture, 0, arguments);
            output.status.code() == Some(expected_code)
                && (expected_code == 0
                    || String::from_utf8_lossy(&output.stdout).contains("key_file"))
        });
    }
}

#[test]
fn different_next_secrets_are_reported_until_one_file_is_copied() {
    let mut fixture = Fixture::start(2);
    let key_paths = [0, 1].map(|index| {
        let config_path = fixture.cluster.get_config_path(index);
        let key_path = config_path.with_extension("keys");
        fs::copy(config_path.with_file_name("keys.toml"), &key_path).unwrap();
        let config = fixture.cluster.get_gateway_config_mut(index);
        config.key_file.clone_from(&key_path);
        config.save(&config_path).unwrap();
        for arguments in ["key add --cluster-secret", "reload"] {
            let output = run_command(&fixture, index, arguments);
            assert!(output.status.success(), "{output:?}");
        }
        key_path
    });
    // The restart discards the peer's report from before its reload, which would differ too.
    fixture.cluster.restart_gateway(0).unwrap();
    wait_for_exit_code(&fixture, 1);

    fs::copy(&key_paths[0], &key_paths[1]).unwrap();
    assert!(run_command(&fixture, 1, "reload").status.success());
    wait_for_exit_code(&fixture, 0);
}
