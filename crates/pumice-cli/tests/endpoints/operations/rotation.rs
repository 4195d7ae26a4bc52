//! Key rotation with `pumice key`. The gateways share one key file, so a reload distributes it.

use std::fs;
use std::path::PathBuf;

use pumice_gateway::{ClusterKeyReports, ClusterKeys};
use pumice_io::Signal;
use pumice_node::admin::AdminClient;
use pumice_node::keys::load_keys;
use pumice_testbed::{TIMEOUT, wait_until};
use pumice_wire::GatewayState;
use tokio::net::TcpListener;

use super::fleet::{create_host_config, issue_group};
use super::load::{echo_bytes, serve_flows};
use super::{Site, start_site};

fn get_key_path(site: &Site) -> PathBuf {
    site.get_path("keys.toml")
}

fn read_keys(site: &Site) -> ClusterKeys {
    load_keys(&get_key_path(site)).unwrap()
}

/// Repeats `pumice key ARGUMENTS`, which must fail and leave the file, until it names each cause.
#[track_caller]
fn wait_for_refusal(site: &Site, arguments: &str, causes: &[&str]) {
    let keys = read_keys(site);
    wait_until(causes[0], || {
        let output = site.run_command(0, &format!("key {arguments} --wait 0s"), 1);
        causes.iter().all(|cause| output.contains(cause))
    });
    assert_eq!(read_keys(site), keys);
}

pub fn add_and_activate_secret(site: &Site) {
    for arguments in [
        "key add --cluster-secret",
        "key activate --wait 80s --gateway-count 3",
    ] {
        site.run_command(0, arguments, 0);
        site.reload_gateways();
    }
}

#[test]
fn each_phase_waits_for_every_gateway_and_no_flow_breaks() {
    let mut site = start_site(2, |_| {});
    let load = site.start_load();
    site.run_command(0, "key add --cluster-secret", 0);
    let added_keys = read_keys(&site);
    site.run_command(0, "key add --cluster-secret", 0);
    assert_eq!(read_keys(&site), added_keys);
    site.run_command(0, "reload", 0);
    wait_for_refusal(&site, "activate", &["does not have the new cluster secret"]);
    site.replace_last_gateway();
    site.reload_gateways();
    wait_for_refusal(&site, "activate --gateway-count 5", &["expected 5 gate"]);
    site.run_command(0, "key activate --wait 80s --gateway-count 3", 0);

    site.run_command(0, "reload", 0);
    let retire = "retire --endpoint-count 2";
    wait_for_refusal(&site, retire, &["has not activated"]);
    site.replace_last_gateway();
    site.reload_gateways();
    wait_for_refusal(&site, retire, &["are still sealed", "such as 1, 2"]);
    site.run_credential_command("renew backend-1.credential backend-2.credential");
    wait_for_refusal(&site, "retire", &["no gateway has run long enough"]);
    site.run_command(0, &format!("key {retire} --wait 80s"), 0);
    site.reload_gateways();
    assert_eq!(read_keys(&site).iter_opening_keys().count(), 1);
    let output = site.run_command(0, "key status", 0);
    assert!(output.contains("; 0 backups"), "{output}");
    site.finish_load(load);
}

#[test]
fn idle_flows_of_a_paused_backend_block_retirement_also_at_cold_gateways() {
    let mut site = Site::start(|_| {});
    let server = site.run(TcpListener::bind("127.0.0.1:0")).unwrap();
    let mut backend = site.fixture.spawn_serve(server.local_addr().unwrap(), "");
    site.runtime.spawn(async move {
        while let Ok((socket, _)) = server.accept().await {
            tokio::spawn(echo_bytes(socket, 1));
        }
    });
    wait_until("every gateway to know the backend", || {
        (0..3).all(|index| site.run_command(index, "status", 0).contains("web=1"))
    });
    let mut flows = site.open_flows(20);
    let admin = site.fixture.cluster.gateways()[0].config.admin.clone();
    let client = AdminClient::new(admin.unwrap(), TIMEOUT);
    wait_until("a heartbeat that counts the flows", || {
        let cluster: pumice_node::admin::ClusterStatus = client.fetch_json("/cluster").unwrap();
        cluster.endpoints[0].flow_count == 20
    });
    backend.send_signal(Signal::STOP);
    add_and_activate_secret(&site);
    let retire = "retire --endpoint-count 1";
    // One is the backend's copy of the cluster configuration.
    let causes = [
        "21 backups or saved copies",
        "neither reported nor departed: 1",
    ];
    wait_for_refusal(&site, retire, &causes);

    let key_file = fs::read(get_key_path(&site)).unwrap();
    site.run_command(0, "key retire --force", 0);
    let output = site.run_command(0, "reload", 2);
    assert!(output.contains("credential of endpoint 1 is"), "{output}");
    fs::write(get_key_path(&site), key_file).unwrap();

    for index in 0..3 {
        site.fixture.cluster.restart_gateway(index).unwrap();
    }
    wait_for_refusal(&site, "retire", &["0 endpoints have reported, but no"]);
    wait_for_refusal(&site, retire, &["expected reports of 1 endpoints, found 0"]);

    site.run_credential_command("renew endpoint-1.credential");
    backend.send_signal(Signal::CONT);
    site.run_command(0, &format!("key {retire} --wait 80s"), 0);
    site.reload_gateways();
    wait_until("the retirement in every report", || {
        let cluster: ClusterKeyReports = client.fetch_json("/keys").unwrap();
        cluster
            .reports
            .iter()
            .all(|report| report.secrets.len() == 1)
    });
    for flow in &mut flows {
        site.run(flow.exchange()).unwrap();
    }
}

#[test]
fn backend_that_has_just_crashed_is_not_counted_in_place_of_a_paused_one() {
    let mut site = Site::start(|_| {});
    let [mut paused, crashed] =
        [(); 2].map(|()| (site.fixture).spawn_serve("127.0.0.1:1".parse().unwrap(), ""));
    wait_until("every gateway to know both backends", || {
        (0..3).all(|index| {
            let admin = site.fixture.cluster.gateways()[index].config.admin.clone();
            let client = AdminClient::new(admin.unwrap(), TIMEOUT);
            let cluster: ClusterKeyReports = client.fetch_json("/keys").unwrap();
            cluster
                .reports
                .iter()
                .all(|report| report.leased_count == 2)
        })
    });
    paused.send_signal(Signal::STOP);
    add_and_activate_secret(&site);
    wait_for_refusal(
        &site,
        "retire --endpoint-count 2",
        &["at least 1 endpoints"],
    );
    drop(crashed);
    let output = site.run_command(0, "key retire --endpoint-count 1 --wait 0s", 1);
    assert!(output.contains("neither reported nor departed"), "{output}");
}

#[test]
fn gateway_that_missed_a_rotation_is_not_ready_until_it_has_the_key() {
    let mut site = start_site(1, |_| {});
    let stale_path = get_key_path(&site).with_file_name("stale-keys.toml");
    fs::copy(get_key_path(&site), &stale_path).unwrap();
    add_and_activate_secret(&site);
    site.run_credential_command("renew backend-1.credential");
    site.run_command(0, "key retire --endpoint-count 1 --wait 80s", 0);
    site.reload_gateways();

    let config_path = site.fixture.cluster.get_config_path(2);
    site.fixture.cluster.kill_gateway(2).unwrap();
    // A gateway that has missed the retirement has no marker of it.
    let id = pumice_node::keys::load_keys(&stale_path)
        .unwrap()
        .compute_retirement_id();
    let state_path = config_path.with_added_extension("state");
    let _ = fs::remove_file(state_path.join(format!("retired-secret-{id:016x}")));
    let text = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, text.replace("keys.toml", "stale-keys.toml")).unwrap();
    let mut command = std::process::Command::new(crate::fixture::PROGRAM);
    let mut process = pumice_testbed::Process::spawn(
        command
            .env("PUMICE_LOG", "info")
            .args(["gateway", "-c"])
            .arg(config_path),
    );
    process.wait_for_output("has another cluster secret");
    process.wait_for_output("admin API listening");
    let get_state = |index: usize| {
        let status = site.fixture.cluster.gateways()[index].fetch_status();
        status.unwrap().state
    };
    assert_eq!(get_state(2), GatewayState::Starting);
    assert_eq!(get_state(0), GatewayState::Ready);
    let log = process.read_output();
    assert!(!log.contains("gateway state state=Ready"), "{log}");
    fs::copy(get_key_path(&site), &stale_path).unwrap();
    site.run_command(2, "reload", 0);
    process.wait_for_output("gateway state state=Ready");
}

#[test]
fn cluster_secret_rotates_under_load_and_a_crashed_backend_does_not_block_it() {
    let mut site = start_site(1, |_| {});
    let host_config = create_host_config(&site, &issue_group(&site), 5);
    let host = site.run(pumice::Endpoint::start(host_config)).unwrap();
    (site.runtime).spawn(serve_flows(host.listen_service("web", 1).unwrap(), 2));
    let crashed = (site.fixture).spawn_serve("127.0.0.1:1".parse().unwrap(), "--weight 0");
    let load = site.start_load();
    drop(crashed);
    let old_keys = read_keys(&site);
    site.run_command(0, "key add --cluster-secret", 0);
    wait_for_refusal(&site, "activate", &["does not have the new cluster secret"]);
    site.reload_gateways();
    site.run_command(0, "key activate --wait 80s", 0);
    site.run_command(0, "reload", 0);
    site.replace_last_gateway();
    site.reload_gateways();

    let retire = "retire --endpoint-count 2";
    wait_for_refusal(
        &site,
        retire,
        &["previous cluster secret, such as 1, 2, 100006"],
    );
    site.run_credential_command("renew backend-1.credential group.toml");
    site.run_command(0, &format!("key {retire} --wait 80s"), 0);
    site.reload_gateways();
    let leaked_keys = Vec::from_iter(old_keys.iter_opening_keys());
    assert!((read_keys(&site).iter_opening_keys()).all(|key| !leaked_keys.contains(&key)));
    site.finish_load(load);
}
