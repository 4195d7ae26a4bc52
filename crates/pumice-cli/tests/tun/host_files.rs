//! The state file and the query socket, on a host that misbehaves.

use std::fs;
use std::io::Read;
use std::os::unix::fs::{FileExt, PermissionsExt, lchown, symlink};
use std::os::unix::net::UnixStream;

use pumice_io::Signal;
use pumice_node::admin::ClusterStatus;
use pumice_testbed::wait_until;

use crate::fixture::{Network, PROGRAM, SERVICE_IPV4};
use crate::streams::exchange_messages;

const PAGE_LENGTH: usize = 4096;
const OTHER_USER_ID: u32 = 65_534;

#[test]
fn flows_outlive_a_key_rotation_that_cannot_be_saved() {
    let Some(mut network) = Network::start(&["mount"]) else {
        return;
    };
    let directory = network.get_path("small");
    fs::create_dir(&directory).unwrap();
    let mount_point = directory.display();
    (network.backend).run(&format!("mount -t tmpfs -o size=8k none {mount_point}"));
    let (state_path, filler_path) = (directory.join("state"), directory.join("filler"));
    symlink(&state_path, network.get_path("backend0.state")).unwrap();
    let [_client_agent, mut agent] = network.start_agents();
    let state_file = fs::File::options()
        .read(true)
        .write(true)
        .open(&state_path)
        .unwrap();
    let filler = fs::File::create(filler_path).unwrap();
    (network.backend).run(&format!("umount --lazy {mount_point}"));
    let listener = network.listen();
    let pairs = [SERVICE_IPV4; 10].map(|address| network.open_pair(&listener, address));
    let exchange_all = || {
        pairs
            .iter()
            .for_each(|(client, server)| exchange_messages(client, server))
    };
    exchange_all();
    // The last four slots lose their page, as each write does on a full copy-on-write file system.
    state_file.set_len(PAGE_LENGTH as u64).unwrap();
    filler.write_all_at(&[1; PAGE_LENGTH], 0).unwrap();

    let config_path = network.cluster.get_config_path(0);
    for phase in [
        "add --cluster-secret",
        "activate --gateway-count 2 --wait 80s",
    ] {
        (network.gateways).run(&format!(
            "{PROGRAM} key {phase} --config {}",
            config_path.display()
        ));
        for index in 0..2 {
            network.cluster.signal_gateway(index, Signal::HUP).unwrap();
        }
    }
    (network.gateways).run(&format!(
        "{PROGRAM} credential renew --keys {} {}",
        network.get_path("keys.toml").display(),
        network.get_path("backend.credential").display()
    ));
    wait_until("the writes have failed", || {
        agent.get_status().counters.state_file_errors >= 4
    });
    exchange_all();
    let wait_for_backup_counts = |old_count: u32| {
        let client = network.cluster.gateways()[0].create_admin_client();
        wait_until("the agent has reported its backups' keys", || {
            let status: ClusterStatus = client.fetch_json("/cluster").unwrap();
            let keys: pumice_gateway::ClusterKeyReports = client.fetch_json("/keys").unwrap();
            status.endpoints[0].backup_counts == [(0, 10 + old_count)].into()
                && (keys.reports.iter())
                    .all(|report| report.old_backup_count == u64::from(old_count))
        });
    };
    // A restarted agent would need the old key for the slots that were not written.
    wait_for_backup_counts(4);
    filler.set_len(0).unwrap();
    wait_until("the slots are written", || {
        let mut slots = [[0; 512]; 4];
        let result = state_file.read_exact_at(slots.as_flattened_mut(), PAGE_LENGTH as u64);
        result.is_ok() && slots.iter().all(|slot| slot.starts_with(b"PUMA"))
    });
    wait_for_backup_counts(0);
    agent.process.kill();
    let mut contents = Vec::new();
    (&state_file).read_to_end(&mut contents).unwrap();
    fs::write(state_path, contents).unwrap();
    agent.restart(&network.backend);
    exchange_all();
}

#[test]
fn state_file_or_link_of_another_user_is_refused() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let [link, file, target] = ["link", "file", "target"].map(|name| network.get_path(name));
    symlink(&target, &link).unwrap();
    fs::write(&file, "").unwrap();
    for path in [&link, &file] {
        lchown(path, Some(OTHER_USER_ID), None).unwrap();
        let mut process = network.client.start(&format!(
            "{PROGRAM} agent --gateway 10.9.3.2:1 --route 192.0.2.1 --state-file {}",
            path.display()
        ));
        wait_until("the agent has exited", || {
            assert!(!process.read_output().contains("the agent has started"));
            !process.is_running()
        });
        process.wait_for_line("belongs to user 65534");
    }
    assert!(!target.exists());
    assert_eq!(fs::read(&file).unwrap(), b"");
}

#[test]
fn state_file_is_used_if_its_mode_cannot_be_reduced() {
    let Some(network) = Network::start(&["setpriv"]) else {
        return;
    };
    let directory = network.get_path("service");
    let path = directory.join("state");
    fs::create_dir(&directory).unwrap();
    fs::write(&path, "").unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o660)).unwrap();
    for path in [&directory, &path] {
        lchown(path, Some(OTHER_USER_ID), None).unwrap();
    }
    let mut process = network.client.start(&format!(
        "setpriv --bounding-set -fowner --inh-caps -fowner \
         {PROGRAM} agent --gateway 10.9.3.2:1 --route 192.0.2.1 --state-file {}",
        path.display()
    ));
    process.wait_for_output("cannot reduce the state file's mode");
    process.wait_for_output("the agent has started");
}

#[test]
fn idle_query_clients_do_not_delay_a_query() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let agent = network.start_client_agent("");
    pumice_io::raise_open_file_limit().unwrap();
    let connect = |_| UnixStream::connect(agent.instance.get_socket_path()).unwrap();
    // An idle client is closed after 2 s, so an agent that waits for that never has 255 open.
    wait_until("a query passes the idle clients", || {
        let clients = Vec::from_iter((0..300).map(connect));
        agent.get_status();
        let is_open = |mut client: &UnixStream| {
            client.set_nonblocking(true).unwrap();
            client.read(&mut [0]).is_err()
        };
        clients.iter().filter(|client| is_open(client)).count() >= 255
    });
}
