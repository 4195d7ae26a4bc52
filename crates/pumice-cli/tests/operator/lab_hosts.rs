//! `pumice lab host`, `configure` and `merge`, with each host on its own loopback address.

use std::fs;
use std::net::UdpSocket;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use pumice_testbed::{CoreReservation, Process, check_requirements};

use crate::lab::{create_directory, run_lab};
use crate::{build_command, expect_exit};

/// The time that the processes of all hosts get to start on a busy machine.
const START_DELAY: Duration = Duration::from_secs(10);
const FILE_ARGUMENTS: &str = "scenario.toml --hosts hosts.toml --keys keys.toml";

/// Writes the keys, and a host list with each of `entries` as one host's keys. The returned socket
/// holds a free port, whose number selects a `/24` that `lab run` and other tests never take.
fn write_host_files(directory: &Path, entries: &[&str]) -> UdpSocket {
    expect_exit(directory, "init", 0, "");
    let reservation = UdpSocket::bind("127.0.0.1:0").unwrap();
    let port = reservation.local_addr().unwrap().port();
    let [high, low] = port.to_be_bytes();
    let hosts = entries.iter().zip(1..).map(|(entry, index)| {
        format!("[[hosts]]\naddress = '127.{index}.{high}.{low}'\ncores = 1\n{entry}\n")
    });
    fs::write(directory.join("hosts.toml"), hosts.collect::<String>()).unwrap();
    reservation
}

/// Runs `lab host` for each of `indices` at once. `during_load` is called at the start time.
fn run_hosts(directory: &Path, indices: &[usize], during_load: impl FnOnce()) {
    let start_time = SystemTime::now() + START_DELAY;
    let start_text = humantime::format_rfc3339_micros(start_time);
    let hosts: Vec<_> = (indices.iter())
        .map(|index| {
            let arguments = format!(
                "lab host {FILE_ARGUMENTS} --index {index} --start-time {start_text} --summary {index}.json"
            );
            build_command(directory, &arguments).stderr(Stdio::piped()).spawn().unwrap()
        })
        .collect();
    std::thread::sleep(
        start_time
            .duration_since(SystemTime::now())
            .unwrap_or_default(),
    );
    during_load();
    let outputs: Vec<_> = (hosts.into_iter())
        .map(|host| host.wait_with_output().unwrap())
        .collect();
    for output in outputs {
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
    }
}

#[test]
fn every_fault_passes_on_four_hosts_and_a_missing_summary_is_invalid() {
    let _cores = CoreReservation::acquire();
    let scenario = include_str!("../../../../scenarios/every-fault.toml");
    let scenario = scenario.replace("[cluster]", "[cluster]\nendpoints_per_process = 3");
    let directory = create_directory(&scenario);
    let entries = [
        "roles = ['Gateway']",
        "roles = ['gateway', 'backend', 'server']",
        "roles = ['device', 'backend']",
        "roles = ['device', 'client']",
    ];
    let _reservation = write_host_files(directory.path(), &entries);
    run_hosts(directory.path(), &[0, 1, 2, 3], || {});
    let report = run_lab(directory.path(), "merge 3.json 0.json 1.json 2.json", 0);
    assert!(report["flows"]["reset"].as_u64().unwrap() > 0);
    assert!(report["recovery_ms"]["count"].as_u64().unwrap() > 0);
    let report = run_lab(directory.path(), "merge 0.json 1.json 2.json", 1);
    assert_eq!(report["valid"], false);
}

#[test]
fn flows_survive_an_external_gateway_and_a_burst_has_its_count_over_all_hosts() {
    assert!(run_with_external_gateway("")["trunk"].is_null());
}

#[test]
fn trunk_carries_a_run_between_hosts_in_fewer_datagrams_than_frames() {
    if !check_requirements(&["ethtool"]) {
        return;
    }
    let trunk = &run_with_external_gateway("[trunk]\nxdp = false")["trunk"];
    assert!(trunk["datagrams"].as_u64().unwrap() < trunk["frames"].as_u64().unwrap());
}

/// Kills an external gateway before a burst, with `host_list_suffix` appended to the host list.
fn run_with_external_gateway(host_list_suffix: &str) -> serde_json::Value {
    let _cores = CoreReservation::acquire();
    let directory = create_directory(
        r#"
        duration = "6s"
        cluster = { gateways = 2, backends = 2, user_timeout = "8s" }
        flows = [{ name = "device", direction = "inbound", count = 400, stop = "200ms" }]
        events = [
            { at = "4s", action = "kill", targets = ["gateway:0"] },
            { at = "4s", action = "burst", flows = "device", via = ["gateway:0"], count = 101 },
        ]"#,
    );
    let directory = directory.path();
    let entries = [
        "roles = ['gateway']\nexternal = true",
        "",
        "roles = ['device', 'backend']",
    ];
    let _reservation = write_host_files(directory, &entries);
    let hosts = fs::read_to_string(directory.join("hosts.toml")).unwrap();
    fs::write(directory.join("hosts.toml"), hosts + host_list_suffix).unwrap();
    let arguments = format!("lab configure {FILE_ARGUMENTS} --output gateways --index");
    expect_exit(directory, &format!("{arguments} 1"), 2, "not external");
    expect_exit(directory, &format!("{arguments} 3"), 2, "must be below 3");
    let mut command = if host_list_suffix.is_empty() {
        expect_exit(directory, &format!("{arguments} 0"), 0, "gateway-0.toml");
        build_command(directory, "gateway --config gateways/gateway-0.toml")
    } else {
        expect_exit(directory, &format!("{arguments} 0"), 1, "needs --run");
        build_command(directory, &format!("{arguments} 0 --run"))
    };
    let gateway = Process::spawn(&mut command);
    run_hosts(directory, &[1, 2], || {
        std::thread::sleep(Duration::from_millis(3500));
        drop(gateway);
    });
    let report = run_lab(directory, "merge 1.json 2.json", 0);
    assert_eq!(report["flows"]["swept"], 400);
    // On a busy machine a flow may also change its gateway in its first exchange, long before the burst.
    let count_stalls = |is_in_burst: bool| -> u64 {
        let entries = report["timeline"].as_array().unwrap().iter();
        (entries.filter(|entry| (entry["at_ms"].as_f64().unwrap() >= 4000.0) == is_in_burst))
            .map(|entry| entry["stalls"].as_u64().unwrap())
            .sum()
    };
    assert_eq!(count_stalls(true), 101);
    assert_eq!(report["stall_ms"]["count"], 101 + count_stalls(false));
    assert_eq!(report["storm"]["flows"], 101);
    report
}

#[test]
fn bad_host_list_or_start_time_is_refused() {
    let directory = create_directory(include_str!("../../../../scenarios/smoke.toml"));
    let directory = directory.path();
    let _reservation = write_host_files(directory, &[""]);
    let arguments = format!(
        "lab host {FILE_ARGUMENTS} --index 0 --start-time 2020-01-01T00:00:00Z --summary 0.json"
    );
    expect_exit(directory, &arguments, 1, "the start time was");
    let host = fs::read_to_string(directory.join("hosts.toml")).unwrap();
    for (text, expected_message) in [
        (host.repeat(2), "hosts[1].address"),
        (format!("{host}external = true"), "hosts[0].roles"),
        (format!("{host}roles = ['gateway']"), "no host has a role"),
        (format!("{host}role = 'gateway'"), "role"),
    ] {
        fs::write(directory.join("hosts.toml"), text).unwrap();
        expect_exit(directory, &arguments, 2, expected_message);
    }
}
