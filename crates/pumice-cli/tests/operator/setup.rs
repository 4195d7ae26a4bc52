//! `init`, `config check` and `credential issue`.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use pumice_config::{CredentialFile, CredentialKind};
use pumice_gateway::issue_credential;
use pumice_node::keys::load_keys;

use crate::{create_cluster_directory, expect_exit};

#[test]
fn init_writes_a_valid_configuration_and_never_replaces_keys() {
    let directory = create_cluster_directory();
    let path = directory.path();
    let keys = load_keys(&path.join("keys.toml")).unwrap();
    expect_exit(path, "init", 2, "the file exists");
    assert_eq!(load_keys(&path.join("keys.toml")).unwrap(), keys);

    expect_exit(path, "init nested/other", 0, "gateway.toml");
    expect_exit(
        path,
        "config check --config nested/other/gateway.toml",
        0,
        "is valid",
    );
    let other_keys = load_keys(&path.join("nested/other/keys.toml")).unwrap();
    assert_ne!(other_keys.cluster_secret, keys.cluster_secret);
}

#[test]
fn bad_files_stop_the_check_and_the_gateway_with_status_2() {
    let directory = create_cluster_directory();
    let path = directory.path();
    fs::write(
        path.join("bad.toml"),
        "\u{feff}\r\n[cache]\r\nidle_timeout = 30\r\n",
    )
    .unwrap();
    fs::set_permissions(path.join("keys.toml"), PermissionsExt::from_mode(0o644)).unwrap();
    for command in ["config check", "gateway"] {
        for (file, expected_text) in [
            (
                "bad.toml",
                "bad.toml:3: key `cache.idle_timeout`: expected a duration",
            ),
            ("missing.toml", "missing.toml: cannot open"),
            ("gateway.toml", "keys.toml: mode 0644"),
        ] {
            expect_exit(
                path,
                &format!("{command} --config {file}"),
                2,
                expected_text,
            );
        }
    }
}

#[test]
fn issued_credential_has_the_keys_that_a_gateway_derives() {
    let directory = create_cluster_directory();
    let path = directory.path();
    let issue = "credential issue --output a.toml --id 7 --address 10.0.0.7";
    expect_exit(
        path,
        &format!("{issue} --address 10.0.0.8"),
        2,
        "second of its IP version",
    );
    expect_exit(path, &format!("{issue} --service a/b"), 2, "ASCII letters");
    expect_exit(path, issue, 0, "endpoint 7");
    expect_exit(path, issue, 2, "a.toml: cannot write");
    let replace = format!("{issue} --address fd00::7 --service Web --service web --force");
    expect_exit(path, &replace, 0, "endpoint 7");

    let file = CredentialFile::load(&path.join("a.toml")).unwrap();
    let (claims, keys) = (
        file.credential.get_claims().clone(),
        load_keys(&path.join("keys.toml")).unwrap(),
    );
    assert_eq!(file.service_names, ["web"]);
    assert_eq!(claims.ipv6, "fd00::7".parse().ok());
    assert_eq!(
        file.credential,
        CredentialKind::Endpoint(issue_credential(&keys.cluster_secret, claims))
    );
}
