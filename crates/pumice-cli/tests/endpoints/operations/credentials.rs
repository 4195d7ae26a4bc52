//! Obtaining and renewing a credential.

use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::process::Command;

use pumice_io::Signal;
use pumice_testbed::{Process, TIMEOUT, retry_on_interrupt};

use super::Site;
use crate::fixture::{PROGRAM, SERVICE_NAME, fetch_cluster};

fn spawn_serve(gateway: SocketAddr, credential: &Path) -> Process {
    let arguments = format!("serve --service {SERVICE_NAME} --to 127.0.0.1:1 --gateway {gateway}");
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split(' ')).env("PUMICE_LOG", "info");
    Process::spawn(command.arg("--credential").arg(credential))
}

fn issue_loopback_group(site: &Site) -> std::path::PathBuf {
    site.run_credential_command(&format!(
        "issue --hosts 127.0.0.0/24 --id 1000 --address 100.64.0.0 --service {SERVICE_NAME} --output group.toml"
    ));
    site.get_path("group.toml")
}

#[test]
fn endpoints_take_renewed_credentials_after_their_only_seed_has_gone() {
    let mut site = Site::start(|_| {});
    let seed = site.fixture.cluster.get_data_addresses()[2];
    let credentials = [site.fixture.issue_credential(), issue_loopback_group(&site)];
    let backends = credentials.each_ref().map(|path| spawn_serve(seed, path));
    pumice_testbed::wait_until("another gateway to know both backends", || {
        fetch_cluster(&site.fixture).endpoints.len() == 2
    });
    site.replace_last_gateway();
    for arguments in ["key add --cluster-secret", "key activate --wait 80s"] {
        site.run_command(0, arguments, 0);
        site.reload_gateways();
    }
    for (backend, path) in backends.iter().zip(credentials) {
        site.run_credential_command(&format!("renew {}", path.display()));
        backend.wait_for_line("the credential file has new keys");
    }
}

#[test]
fn host_of_a_revoked_group_exits_with_3() {
    let site = Site::start(|config| config.revoked_endpoints.push(1000));
    let gateway = site.fixture.cluster.get_data_addresses()[0];
    let mut serve = spawn_serve(gateway, &issue_loopback_group(&site));
    assert_eq!(serve.wait_for_exit().code(), Some(3));
}

#[test]
fn signal_stops_a_host_that_is_enrolling() {
    let site = Site::start(|_| {});
    let silent_gateway = UdpSocket::bind("127.0.0.1:0").unwrap();
    silent_gateway.set_read_timeout(Some(TIMEOUT)).unwrap();
    let gateway = silent_gateway.local_addr().unwrap();
    let mut serve = spawn_serve(gateway, &issue_loopback_group(&site));
    retry_on_interrupt(|| silent_gateway.recv(&mut [0])).unwrap();
    let start_time = std::time::Instant::now();
    serve.send_signal(Signal::TERM);
    assert_eq!(serve.wait_for_exit().code(), Some(0));
    assert!(start_time.elapsed() < pumice::underlay::CREDENTIAL_TIMEOUT * 5 / 6);
}

#[test]
fn unusable_credential_file_is_logged() {
    let mut site = Site::start(|_| {});
    let path = site.fixture.issue_credential();
    let serve = spawn_serve(site.fixture.cluster.get_data_addresses()[0], &path);
    serve.wait_for_line("the endpoint is ready");
    let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o644);
    std::fs::set_permissions(&path, permissions).unwrap();
    serve.wait_for_line("mode 0644");
}
