//! A key file from before a rotation returns, as from an outdated deployment.

use std::path::Path;

use pumice_config::ExistingFile;
use pumice_io::Signal;
use pumice_node::keys::{generate_secret, load_keys, save_keys};
use pumice_testbed::{Process, wait_until};

use crate::{build_command, create_cluster_directory, expect_exit};

const RELOAD_COMMAND: &str = "reload --config gateway.toml";

/// Returns `None` if the gateway exits instead of answering.
fn start_gateway(directory: &Path) -> Option<Process> {
    let mut gateway = Process::spawn(&mut build_command(
        directory,
        "gateway --config gateway.toml",
    ));
    wait_until("the gateway answers or exits", || {
        let output = build_command(directory, RELOAD_COMMAND).output().unwrap();
        output.status.success() || !gateway.is_running()
    });
    gateway.is_running().then_some(gateway)
}

#[test]
fn restart_refuses_a_key_file_whose_secret_is_retired() {
    let directory = create_cluster_directory();
    let (path, key_path) = (directory.path(), directory.path().join("keys.toml"));
    let config = "listen = '127.0.0.1:0'\nadmin = 'unix:admin.sock'\n";
    std::fs::write(path.join("gateway.toml"), config).unwrap();
    let mut keys = load_keys(&key_path).unwrap();
    keys.add_secret(generate_secret);
    let stale_keys = keys.clone();
    keys.activate_secret();
    keys.retire_outdated_keys();
    save_keys(&key_path, &keys, ExistingFile::Replace).unwrap();
    let mut gateway = start_gateway(path).expect("the current key file is valid");

    save_keys(&key_path, &stale_keys, ExistingFile::Replace).unwrap();
    expect_exit(path, RELOAD_COMMAND, 2, "has retired its cluster secret");
    gateway.send_signal(Signal::TERM);
    gateway.wait_for_exit();
    assert!(
        start_gateway(path).is_none(),
        "the gateway runs with the retired secret"
    );

    // The remedy for a lost key file.
    let name = format!("retired-secret-{:016x}", stale_keys.compute_retirement_id());
    expect_exit(path, "gateway --config gateway.toml", 2, &name);
    std::fs::remove_file(path.join("gateway.toml.state").join(name)).unwrap();
    assert!(start_gateway(path).is_some());
}
