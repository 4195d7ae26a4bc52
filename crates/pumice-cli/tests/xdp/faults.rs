//! The lab's fault scenarios and its checker, with each gateway in a namespace of its own.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use pumice_node::admin::fetch_status;
use pumice_node::config::AdminAddress;
use pumice_testbed::{CoreReservation, Namespace, Process, check_requirements, wait_until};

const GATEWAY_HOST_COUNT: usize = 4;
/// The time that the processes of all hosts get to start on a busy machine.
const START_DELAY: Duration = Duration::from_secs(10);

/// Flows that send throughout, so that each fault meets entries that the program is using.
const BUSY_SCENARIO: &str = r#"
seed = 4
duration = "16s"
cluster = { gateways = 3, workers = 2, backends = 6, clients = 2, servers = 2, user_timeout = "10s" }
flows = [
    { name = "device", direction = "inbound", count = 120, stop = "1s", interval = "200ms", initiator = "alternate" },
    { name = "outbound", direction = "outbound", count = 40, stop = "1s", interval = "200ms" },
    { name = "internal", direction = "internal", count = 20, stop = "1s", interval = "400ms", response_bytes = 9000 },
    { name = "short", direction = "inbound", rate = 50 },
]
events = [
    { at = "2s", action = "kill", targets = ["gateway:0"] },
    { at = "3s", action = "add", targets = ["gateway:3"] },
    { at = "3s", action = "restart", targets = ["backend:0"] },
    { at = "4s", action = "pause", targets = ["gateway:1", "backend:1"] },
    { at = "5s", action = "move", targets = ["backend:2"] },
    { at = "5s", action = "replace", targets = ["backend:3"] },
    { at = "6s", action = "restart", targets = ["gateway:0"] },
    { at = "9s", action = "resume", targets = ["gateway:1", "backend:1"] },
    { at = "10s", action = "kill", targets = ["backend:4"] },
    { at = "11s", action = "restart", targets = ["gateway:3"] },
    { at = "12s", action = "drain", targets = ["gateway:2", "backend:5"] },
]"#;

fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_pumice"));
    // The lab puts the gateways' admin sockets in a temporary directory.
    command.current_dir(directory).env("TMPDIR", directory);
    command.args(arguments.split_whitespace());
    command
}

/// Runs `scenario`, asserts that the checker passes it, and returns for each gateway the highest
/// count of packets that its program forwarded, with the count of all that it forwarded then.
fn run_scenario(scenario: &str) -> Vec<(u64, u64)> {
    let _cores = CoreReservation::acquire();
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    Process::spawn(&mut build_command(directory, "init")).wait_for_success();
    let mut namespaces = vec![Namespace::create("endpoints")];
    namespaces[0].enable_forwarding();
    namespaces[0].run("ip address add 10.9.0.1 dev lo");
    let mut hosts = String::from(
        "[[hosts]]\naddress = '10.9.0.1'\ncores = 2\nroles = ['device', 'backend', 'client', 'server']\n",
    );
    for index in 1..=GATEWAY_HOST_COUNT {
        let (gateway, link) = (Namespace::create("gateway"), format!("link{index}"));
        let [router_ip, gateway_ip] = [1, 2].map(|host| format!("10.9.{index}.{host}"));
        let [near, far] = [&gateway_ip, &router_ip].map(|ip| format!("{ip}/24"));
        gateway.connect("eth0", &[&near], &namespaces[0], &link, &[&far]);
        gateway.run(&format!("ip route add default via {router_ip}"));
        namespaces[0].enable_napi(&link);
        namespaces.push(gateway);
        hosts += &format!(
            "[[hosts]]\naddress = '{gateway_ip}'\ncores = 1\nroles = ['gateway']\nxdp_interfaces = ['eth0']\n"
        );
    }
    fs::write(directory.join("hosts.toml"), hosts).unwrap();
    fs::write(directory.join("scenario.toml"), scenario).unwrap();

    let start_time = humantime::format_rfc3339_micros(SystemTime::now() + START_DELAY);
    let start_host = |(index, namespace): (usize, &Namespace)| {
        let arguments = format!(
            "lab host scenario.toml --hosts hosts.toml --keys keys.toml --index {index} \
             --start-time {start_time} --summary {index}.json"
        );
        namespace.spawn(&mut build_command(directory, &arguments))
    };
    let mut processes: Vec<_> = namespaces.iter().enumerate().map(start_host).collect();
    let mut counts = BTreeMap::new();
    wait_until("every host has finished", || {
        for (index, count) in read_counts(directory) {
            let highest = counts.entry(index).or_default();
            *highest = count.max(*highest);
        }
        std::thread::sleep(Duration::from_millis(200));
        !processes.iter_mut().any(Process::is_running)
    });
    for process in &mut processes {
        process.wait_for_success();
    }
    let summaries: String = (0..namespaces.len())
        .map(|index| format!(" {index}.json"))
        .collect();
    let mut merge = build_command(directory, &format!("lab merge{summaries}"));
    println!("{}", Process::spawn(&mut merge).wait_for_success());
    println!("packets forwarded by the program, and in all: {counts:?}");
    counts.into_values().collect()
}

fn read_counts(directory: &Path) -> Vec<(usize, (u64, u64))> {
    let mut counts = Vec::new();
    for run_directory in fs::read_dir(directory).unwrap().flatten() {
        for index in 0..GATEWAY_HOST_COUNT {
            let address =
                AdminAddress::Unix(run_directory.path().join(format!("gateway-{index}.sock")));
            if let Ok(status) = fetch_status(&address, Duration::from_millis(100)) {
                counts.push((
                    index,
                    (status.counters["xdp.forwarded"], status.packets_forwarded),
                ));
            }
        }
    }
    counts
}

#[test]
fn busy_flows_keep_every_promise_and_mostly_stay_in_the_kernel() {
    if !check_requirements(&["ethtool"]) {
        return;
    }
    let counts = run_scenario(BUSY_SCENARIO);
    assert_eq!(counts.len(), GATEWAY_HOST_COUNT);
    assert!(
        counts
            .iter()
            .all(|&(kernel_count, total_count)| kernel_count > total_count / 2)
    );
}
