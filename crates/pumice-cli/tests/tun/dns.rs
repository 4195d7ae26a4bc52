//! When the agent looks up the names of its seeds.

use std::io::{Read, Write};
use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

use pumice_testbed::{Process, wait_until};
use pumice_tun::TunInstance;
use rustix::process::Signal;

use crate::fixture::{Network, PROGRAM, SERVICE_IPV4, format_instance_options};
use crate::streams::exchange_messages;

const RESOLVE_INTERVAL: Duration = Duration::from_millis(100);

#[test]
fn outside_agent_looks_up_its_seeds_only_after_its_gateways_fail() {
    let Some(mut network) = Network::start(&["unshare", "mount"]) else {
        return;
    };
    let seed = network.cluster.get_data_addresses()[0];
    let write_file = |name: &str, text: &str| {
        std::fs::write(network.directory.path().join(name), text).unwrap();
    };
    write_file("nsswitch.conf", "hosts: files\n");
    write_file("hosts", &format!("{} gateways.test\n", seed.ip()));
    let config = format!(
        "gateways = ['gateways.test:{}']\nresolve_interval = '{RESOLVE_INTERVAL:?}'\nrefresh_interval = '1s'\n",
        seed.port()
    );
    write_file("client.toml", &config);
    let instance = TunInstance {
        device: "client0".into(),
        state_file: Some(network.get_path("client0.state")),
    };
    let script = format!(
        "mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf && \
         exec {PROGRAM} agent --config client.toml --route 192.0.2.0/24 {}",
        format_instance_options(&instance)
    );
    let _backend_agent = network.start_backend_agent("");
    let mut agent = network.client.spawn(
        Command::new("unshare")
            .args(["--mount", "sh", "-c", &script])
            .current_dir(&network.directory)
            .env_remove("PUMICE_LOG"),
    );
    agent.wait_for_output("the agent is ready");
    let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
    exchange_messages(&client, &server);

    // A late answer leaves its gateway suspected, which permits lookups until the next list refresh.
    for index in 0..network.cluster.gateways().len() {
        network.cluster.signal_gateway(index, Signal::STOP).unwrap();
        for (mut sender, mut receiver) in [(&client, &server), (&server, &client)] {
            sender.write_all(&[0]).unwrap();
            receiver.read_exact(&mut [0]).unwrap();
        }
        network.cluster.signal_gateway(index, Signal::CONT).unwrap();
    }

    // Without an entry, each lookup logs a warning. The startup may have requested one.
    write_file("hosts", "");
    let count_lookups = || agent.read_output().matches("cannot resolve").count();
    wait_until("the idle agent makes no lookup for 20 intervals", || {
        let old_count = count_lookups();
        std::thread::sleep(20 * RESOLVE_INTERVAL);
        count_lookups() == old_count
    });

    let (_guard, old_count) = (network.gateways.enter(), count_lookups());
    for index in 0..network.cluster.gateways().len() {
        network.cluster.kill_gateway(index).unwrap();
    }
    (&client).write_all(&[0]).unwrap();
    wait_until("a timeout causes a lookup", || count_lookups() > old_count);

    let new_seed = SocketAddr::new([10, 9, 3, 3].into(), seed.port());
    network.gateways.run("ip address add 10.9.3.3/32 dev lo");
    network.cluster.get_gateway_config_mut(0).listen = new_seed;
    network.cluster.restart_gateway(0).unwrap();
    write_file("hosts", &format!("{} gateways.test\n", new_seed.ip()));
    wait_until("the agent knows the gateway's new address", || {
        (instance.fetch_status().unwrap().gateways).contains(&new_seed)
    });
}

/// Starts an outside agent with `gateways`, whose only name server is 127.0.0.1 of its own namespace.
fn start_agent_with_hosts(network: &Network, gateways: &str, hosts: &str) -> Process {
    let config = format!("gateways = [{gateways}]\nresolve_interval = '{RESOLVE_INTERVAL:?}'\n");
    let mut script = String::new();
    for (name, text) in [
        ("hosts", hosts),
        ("nsswitch.conf", "hosts: files dns\n"),
        (
            "resolv.conf",
            "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n",
        ),
    ] {
        std::fs::write(network.get_path(name), text).unwrap();
        script += &format!("mount --bind {name} /etc/{name} && ");
    }
    std::fs::write(network.get_path("client.toml"), config).unwrap();
    script += &format!(
        "exec {PROGRAM} agent --config client.toml --route 192.0.2.0/24 --state-file client0.state"
    );
    network.client.spawn(
        Command::new("unshare")
            .args(["--mount", "sh", "-c", &script])
            .current_dir(&network.directory)
            .env_remove("PUMICE_LOG"),
    )
}

#[test]
fn silent_name_server_does_not_delay_the_start() {
    let Some(network) = Network::start(&["unshare", "mount"]) else {
        return;
    };
    let _name_server = network
        .client
        .call(|| std::net::UdpSocket::bind("127.0.0.1:53").unwrap());
    let seed = network.cluster.get_data_addresses()[0];
    let gateways = format!("'silent.test:7400', 'gateways.test:{}'", seed.port());
    let hosts = format!("{} gateways.test\n", seed.ip());
    start_agent_with_hosts(&network, &gateways, &hosts).wait_for_output("the agent is ready");
}

#[test]
fn name_may_change_from_loopback_to_another_host() {
    let Some(network) = Network::start(&["unshare", "mount"]) else {
        return;
    };
    let seed = network.cluster.get_data_addresses()[0];
    let gateways = format!("'gateways.test:{}'", seed.port());
    let mut agent = start_agent_with_hosts(&network, &gateways, "127.0.0.1 gateways.test\n");
    agent.wait_for_output("the agent has started");
    std::fs::write(
        network.get_path("hosts"),
        format!("{} gateways.test\n", seed.ip()),
    )
    .unwrap();
    agent.wait_for_output("the agent is ready");
}
