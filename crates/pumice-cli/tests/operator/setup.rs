//! `init`, `config check` and `credential issue`.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use pumice_config::{CredentialFile, CredentialKind};
use pumice_gateway::issue_credential;
use pumice_node::config::NodeConfig;
use pumice_node::keys::load_keys;

use crate::{build_command, create_cluster_directory, expect_exit};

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

#[test]
fn forced_credential_never_replaces_a_key_file() {
    let directory = create_cluster_directory();
    let path = directory.path();
    let expected_text = fs::read_to_string(path.join("keys.toml")).unwrap();
    fs::write(path.join("copy.toml"), &expected_text).unwrap();
    symlink("keys.toml", path.join("link.toml")).unwrap();
    let issue = "credential issue --id 7 --address 10.0.0.7 --force --output";
    for name in ["keys.toml", "copy.toml", "link.toml"] {
        expect_exit(path, &format!("{issue} {name}"), 2, "is a key file");
        assert_eq!(fs::read_to_string(path.join(name)).unwrap(), expected_text);
    }
    fs::write(path.join("empty.toml"), "").unwrap();
    expect_exit(path, &format!("{issue} empty.toml"), 0, "endpoint 7");
}

#[test]
fn key_file_is_rewritten_through_its_symbolic_link() {
    let directory = create_cluster_directory();
    let path = directory.path();
    fs::create_dir(path.join("secrets")).unwrap();
    let target_path = path.join("secrets/keys.toml");
    fs::rename(path.join("keys.toml"), &target_path).unwrap();
    symlink("secrets/keys.toml", path.join("keys.toml")).unwrap();
    expect_exit(
        path,
        "key add --cluster-secret --config gateway.toml",
        0,
        "",
    );
    assert!(path.join("keys.toml").is_symlink());
    assert!(load_keys(&target_path).unwrap().standby_secret.is_some());
}

#[test]
fn key_add_without_the_cluster_secret_prints_the_steps_and_changes_nothing() {
    let directory = create_cluster_directory();
    let (path, key_path) = (directory.path(), directory.path().join("keys.toml"));
    let old_file = fs::read(&key_path).unwrap();
    expect_exit(path, "key add", 2, "pumice credential renew");
    assert_eq!(fs::read(&key_path).unwrap(), old_file);
}

#[test]
fn one_command_renews_3000_credentials_or_none() {
    use pumice_config::{CredentialFile, CredentialKind, ExistingFile};

    let directory = create_cluster_directory();
    let (path, key_path) = (directory.path(), directory.path().join("keys.toml"));
    let mut keys = load_keys(&key_path).unwrap();
    let create_file = |secret: &_, id| {
        let claims = pumice_wire::Claims {
            endpoint_id: pumice_wire::EndpointId(id),
            ipv4: Some(id.into()),
            ipv6: None,
            services: Default::default(),
        };
        CredentialFile {
            credential: CredentialKind::Endpoint(pumice_gateway::issue_credential(secret, claims)),
            service_names: Vec::new(),
        }
    };
    let get_path = |id| path.join(format!("{id}.toml"));
    let (ids, old_secret) = (1..=3000_u32, keys.cluster_secret.clone());
    for id in ids.clone() {
        create_file(&old_secret, id)
            .save(&get_path(id), ExistingFile::Refuse)
            .unwrap();
    }
    keys.add_secret(pumice_node::keys::generate_secret);
    keys.activate_secret();
    pumice_node::keys::save_keys(&key_path, &keys, ExistingFile::Replace).unwrap();
    let file_names = String::from_iter(ids.clone().map(|id| format!(" {id}.toml")));
    for (last_name, status, text, secret) in [
        (" gateway.toml", 2, "gateway.toml", &old_secret),
        ("", 0, "Renewed 3000.toml.", &keys.cluster_secret),
    ] {
        expect_exit(
            path,
            &format!("credential renew{file_names}{last_name}"),
            status,
            text,
        );
        for id in ids.clone() {
            assert_eq!(
                CredentialFile::load(&get_path(id)).unwrap(),
                create_file(secret, id)
            );
        }
    }
}

#[test]
fn renewal_is_complete_or_absent_despite_an_unwritable_file_or_a_closed_output() {
    let directory = create_cluster_directory();
    let (path, key_path) = (directory.path(), directory.path().join("keys.toml"));
    for id in [1, 2] {
        let arguments =
            format!("credential issue --id {id} --address 10.0.0.{id} --output {id}.toml");
        expect_exit(path, &arguments, 0, "Wrote");
    }
    let mut keys = load_keys(&key_path).unwrap();
    keys.add_secret(pumice_node::keys::generate_secret);
    keys.activate_secret();
    pumice_node::keys::save_keys(&key_path, &keys, pumice_config::ExistingFile::Replace).unwrap();
    let read_files = || ["1.toml", "2.toml"].map(|name| fs::read(path.join(name)).unwrap());
    let (old_files, entry_count) = (read_files(), path.read_dir().unwrap().count());

    // This path can be read, and not even root can replace it, since its directory is gone.
    let removed_directory = tempfile::tempdir().unwrap();
    let removed_path = removed_directory.path().join("3.toml");
    fs::copy(path.join("2.toml"), &removed_path).unwrap();
    let input = fs::File::open(removed_path).unwrap();
    drop(removed_directory);
    let mut command = crate::build_command(path, "credential renew 1.toml /dev/stdin 2.toml");
    let output = command.stdin(input).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(2) && message.contains("cannot write"),
        "{output:?}"
    );
    assert!(read_files() == old_files);
    assert_eq!(path.read_dir().unwrap().count(), entry_count);

    let (_, closed_pipe) = std::io::pipe().unwrap();
    let mut command = crate::build_command(path, "credential renew 1.toml 2.toml");
    command.stdout(closed_pipe).status().unwrap();
    assert!((read_files().iter().zip(&old_files)).all(|(new, old)| new != old));
}

#[test]
fn ambiguous_max_age_is_read_as_months_with_a_warning() {
    let directory = create_cluster_directory();
    let path = directory.path().join("a.toml");
    for (max_age, expected, is_ambiguous) in [
        ("1y 6M", "1y 6months", true),
        ("1Y6M", "1y 6months", true),
        ("1y 6m", "1y 6months", true),
        ("1w 3M", "3months 1w", true),
        ("6m 15d", "6months 15d", true),
        ("1d 6M", "6months 1d", true),
        ("1y 6months", "1y 6months", false),
        ("1y 6min", "1y 6min", false),
        ("1d 30m", "1d 30min", false),
        ("2w 30m", "2w 30min", false),
        ("90D 12H 30M", "90d 12h 30min", false),
        ("2880m", "2d", false),
        ("1440m 1d", "2d", false),
        ("1D 1440M", "2d", false),
    ] {
        let text = format!("flow_log = {{directory = 'a', max_age = '{max_age}'}}");
        fs::write(&path, text).unwrap();
        let flow_log = NodeConfig::load(&path).unwrap().flow_log.unwrap();
        assert_eq!(flow_log.max_age, expected.parse().unwrap(), "{max_age}");
        let mut command = build_command(directory.path(), "config check --config a.toml");
        let output = command.env("PUMICE_LOG", "warn").output().unwrap();
        let has_warning = String::from_utf8_lossy(&output.stderr).contains("`months` or `min`");
        assert!(output.status.success(), "{output:?}");
        assert_eq!(has_warning, is_ambiguous, "{output:?}");
    }
}

#[test]
fn credential_is_not_mistaken_for_a_key_file() {
    let directory = create_cluster_directory();
    let issue = "credential issue --id 7 --address 10.0.0.7 --force --output a.toml";
    for service in ["cluster_secret_store", "web"] {
        let command = format!("{issue} --service {service}");
        expect_exit(directory.path(), &command, 0, "endpoint 7");
    }
}

#[test]
fn forced_credential_creates_the_target_of_a_dangling_link() {
    let directory = create_cluster_directory();
    let path = directory.path();
    fs::create_dir(path.join("secrets")).unwrap();
    symlink("secrets/link.toml", path.join("a.toml")).unwrap();
    symlink("target.toml", path.join("secrets/link.toml")).unwrap();
    symlink("cycle.toml", path.join("cycle.toml")).unwrap();
    let issue = "credential issue --id 7 --address 10.0.0.7 --force --output";
    expect_exit(path, &format!("{issue} a.toml"), 0, "endpoint 7");
    CredentialFile::load(&path.join("secrets/target.toml")).unwrap();
    expect_exit(path, &format!("{issue} cycle.toml"), 2, "cannot write");
}

#[test]
fn endpoint_arguments_that_can_never_work_exit_with_2() {
    let directory = create_cluster_directory();
    let path = directory.path();
    let issue = "credential issue --id 1 --address 10.0.0.1 --service web --output a.toml";
    expect_exit(path, issue, 0, "endpoint 1");
    fs::write(path.join("endpoint.toml"), "credential = 'a.toml'").unwrap();
    let silent_gateway = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let (serve, inside) = ("serve --to 127.0.0.1:1 --service", "--credential a.toml");
    for (arguments, expected_text) in [
        (format!("{serve} wbe {inside}"), "wbe"),
        (format!("{serve} web"), "no credential"),
        // `--gateway` completes the file.
        (format!("{serve} wbe --config endpoint.toml"), "wbe"),
        (
            format!("{serve} web {inside} --metrics 0.0.0.0:0"),
            "--metrics-token-file",
        ),
        (
            format!("connect --listen 0 --to [2001:db8::1]:80 {inside}"),
            "no inner address",
        ),
        ("agent --service web=80".into(), "needs --credential"),
        (
            "agent --route 192.0.2.1 --device this-name-is-too-long".into(),
            "1 to 15",
        ),
        (
            "agent --route 192.0.2.1 --state-file a.state --inner-address 10.9.0.1 --inner-address 10.9.0.2".into(),
            "inner_addresses",
        ),
    ] {
        let gateway = silent_gateway.local_addr().unwrap();
        expect_exit(
            path,
            &format!("{arguments} --gateway {gateway}"),
            2,
            expected_text,
        );
    }
}
