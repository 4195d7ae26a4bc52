//! The text files of version 1.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use pumice_config::CredentialFile;

use crate::expect_exit;

/// A copy, because git does not keep the mode that secrets need.
fn copy_golden_files() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/v1");
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let path = directory.path().join(entry.file_name());
        fs::copy(entry.path(), &path).unwrap();
        fs::set_permissions(path, PermissionsExt::from_mode(0o600)).unwrap();
    }
    directory
}

#[test]
fn configurations_are_valid() {
    let directory = copy_golden_files();
    for (arguments, expected_text) in [
        (
            "--config gateway.toml",
            "services: 2, public addresses: 9, routes: 1, keys: 7bc6* 1 2",
        ),
        (
            "--endpoint endpoint.toml",
            r#"gateways: 2, endpoint: 7, addresses: [10.0.0.7, fd00::7], services: ["api", "web"]"#,
        ),
        ("--scenario scenario.toml", "flow classes: 4, events: 4"),
    ] {
        let arguments = format!("config check {arguments}");
        expect_exit(directory.path(), &arguments, 0, expected_text);
    }
}

#[test]
fn rotated_key_file_has_the_former_keys_only_for_resets() {
    let directory = copy_golden_files();
    let [mut expected, rotated] = ["keys.toml", "rotated-keys.toml"]
        .map(|name| pumice_node::keys::load_keys(&directory.path().join(name)).unwrap());
    expected.add_secret(|| rotated.cluster_secret.clone());
    expected.activate_secret();
    expected.retire_outdated_keys();
    assert_eq!(rotated, expected);
}

#[test]
fn marker_of_a_retired_secret_stops_a_start_with_it() {
    let directory = copy_golden_files();
    let (path, state_path) = (directory.path(), directory.path().join("bare.toml.state"));
    fs::write(path.join("bare.toml"), "listen = '127.0.0.1:0'\n").unwrap();
    let name = include_str!("../../../../golden/v3/retired-secret-marker.txt").trim_end();
    let rotated = pumice_node::keys::load_keys(&path.join("rotated-keys.toml")).unwrap();
    let ids = rotated.iter_retirement_ids();
    assert!(ids.map(|id| format!("retired-secret-{id:016x}")).eq([name]));
    fs::create_dir(&state_path).unwrap();
    fs::write(state_path.join(name), "").unwrap();
    expect_exit(path, "gateway --config bare.toml", 2, name);
}

#[test]
fn key_file_still_yields_its_credential() {
    let directory = copy_golden_files();
    let arguments = "credential issue --id 7 --address 10.0.0.7 --address fd00::7 \
        --service web --service api --output new.toml";
    expect_exit(directory.path(), arguments, 0, "endpoint 7");
    let [old, new] = ["credential.toml", "new.toml"]
        .map(|name| CredentialFile::load(&directory.path().join(name)).unwrap());
    assert_eq!(old.credential, new.credential);
}

#[test]
fn flow_log_names_the_holder() {
    let directory = copy_golden_files();
    let arguments =
        "flow-log --public 203.0.113.7:25962 --at 2027-01-08T07:13:54.372Z flow-log.jsonl";
    expect_exit(directory.path(), arguments, 0, "127.0.0.1:36057");
}

#[test]
fn flow_log_names_the_holder_of_a_udp_port_only_for_udp() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/v3");
    let arguments =
        "flow-log --public 203.0.113.16:25216 --at 2027-01-10T07:50:09Z udp-flow-log.jsonl";
    expect_exit(
        &directory,
        &format!("{arguments} --protocol udp"),
        0,
        "endpoint 3",
    );
    expect_exit(&directory, arguments, 1, "no flow had");
}

#[test]
fn flow_log_has_the_end_of_a_holder_and_takes_no_refusal_for_damage() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/v3/outcome-flow-log.jsonl");
    let arguments =
        "flow-log --public 203.0.113.0:7449 --at 2027-01-10T12:14:56.8Z outcome-flow-log.jsonl";
    let ending = "closed after 0.006s, 78 bytes from the opener and 190 to it";
    expect_exit(path.parent().unwrap(), arguments, 0, ending);
    let refused_source = "127.0.0.1:53448".parse().unwrap();
    let history = pumice_node::flow_log::TupleHistory::load(&[path], refused_source).unwrap();
    assert_eq!(history.damaged_line_count, 0);
}
