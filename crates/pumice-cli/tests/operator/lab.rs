//! `pumice lab`.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Stdio};

use pumice_check::{History, Outcome};
use pumice_io::{Signal, send_signal};
use pumice_testbed::{CoreReservation, wait_until};
use serde_json::Value;

use crate::closed_stdout::expect_quiet_exit;
use crate::{build_command, expect_exit};

const SMALL_SCENARIO: &str = r#"
duration = "1s"
cluster = { gateways = 2, backends = 2, user_timeout = "5s" }
flows = [{ name = "device", direction = "inbound", count = 20, stop = "200ms" }]
"#;

/// Runs `pumice lab ARGUMENTS`, checks its exit status, and returns its report.
#[track_caller]
pub fn run_lab(directory: &Path, arguments: &str, expected_code: i32) -> Value {
    let mut command = build_command(directory, &format!("lab {arguments} --report report.json"));
    let output = command.output().unwrap();
    let [summary, log] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert_eq!(output.status.code(), Some(expected_code), "{log}{summary}");
    serde_json::from_slice(&fs::read(directory.join("report.json")).unwrap()).unwrap()
}

pub fn create_directory(scenario: &str) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    directory
}

#[test]
fn smoke_passes_and_its_history_gives_the_same_report() {
    let _cores = CoreReservation::acquire();
    let directory = create_directory(include_str!("../../../../scenarios/smoke.toml"));
    let report = run_lab(directory.path(), "run scenario.toml --history history", 0);
    assert_eq!(report["flows"]["swept"], 4050);
    assert!(report["stall_ms"]["count"].as_u64().unwrap() > 0);
    assert!(report["gateways"]["packets_forwarded"].as_u64().unwrap() > 0);
    assert_eq!(run_lab(directory.path(), "check history", 0), report);
    expect_quiet_exit(directory.path(), "lab check history --report piped.json");
    assert!(directory.path().join("piped.json").exists());

    fs::write(directory.path().join("history/backend-0.0.records"), "").unwrap();
    assert_eq!(
        run_lab(directory.path(), "check history", 1)["valid"],
        false
    );
}

#[test]
fn every_fault_passes_in_shared_processes() {
    let _cores = CoreReservation::acquire();
    let scenario = include_str!("../../../../scenarios/every-fault.toml");
    let scenario = scenario.replace("[cluster]", "[cluster]\nendpoints_per_process = 5");
    let report = run_lab(create_directory(&scenario).path(), "run scenario.toml", 0);
    for class in ["device", "outbound", "internal"] {
        assert!(
            report["classes"][class]["flows"]["reset"].as_u64().unwrap() > 0,
            "{class}"
        );
    }
}

#[test]
fn seeded_random_faults_pass() {
    let _cores = CoreReservation::acquire();
    let directory = create_directory(include_str!("../../../../scenarios/random-faults.toml"));
    let report = run_lab(directory.path(), "run scenario.toml", 0);
    assert!(report["recovery_ms"]["count"].as_u64().unwrap() > 0);
    assert!(report["flows"]["reset"].as_u64().unwrap() > 0);
}

#[test]
fn run_whose_burst_finds_too_few_flows_exits_with_1() {
    let burst = r#"events = [
        { at = "900ms", action = "burst", flows = "device", via = ["gateway:0"], count = 20 }]"#;
    let directory = create_directory(&format!("{SMALL_SCENARIO}{burst}"));
    let report = run_lab(directory.path(), "run scenario.toml", 1);
    assert_eq!([&report["passed"], &report["valid"]], [true, false]);
}

#[test]
fn burst_finds_its_count_although_a_backend_restarts_during_it() {
    let _cores = CoreReservation::acquire();
    let scenario = r#"
duration = "3s"
cluster = { gateways = 1, backends = 4, user_timeout = "5s" }
flows = [{ name = "device", direction = "inbound", count = 400, stop = "200ms", initiator = "acceptor" }]
events = [
    { at = "2s", action = "burst", flows = "device", via = ["gateway:0"], count = 100, over = "500ms" },
    { at = "2100ms", action = "restart", targets = ["backend:0"] },
]"#;
    run_lab(create_directory(scenario).path(), "run scenario.toml", 0);
}

#[test]
fn vanished_devices_answer_nothing_so_their_backends_time_out() {
    let _cores = CoreReservation::acquire();
    let scenario = r#"
duration = "6s"
cluster = { gateways = 2, backends = 2, weights = [1, 3], user_timeout = "3s" }
flows = [{ name = "device", direction = "inbound", count = 40, stop = "200ms" }]
events = [
    { at = "1500ms", action = "vanish", flows = "device", count = 10 },
    { at = "2s", action = "burst", flows = "device", initiator = "acceptor" },
]"#;
    let directory = create_directory(scenario);
    let report = run_lab(directory.path(), "run scenario.toml --history history", 0);
    assert_eq!(report["flows"]["swept"], 30);
    let ends = History::load(&directory.path().join("history"))
        .unwrap()
        .ends;
    let timeouts = ends.iter().filter(|end| end.outcome == Outcome::TimedOut);
    assert_eq!(timeouts.count(), 10);
}

#[test]
fn flows_survive_configuration_changes_and_a_rotation_that_gateways_really_apply() {
    let _cores = CoreReservation::acquire();
    let scenario = r#"
duration = "14s"
cluster = { gateways = 2, backends = 5, services = 2, large_service_backends = 4, user_timeout = "5s" }
flows = [{ name = "device", direction = "inbound", count = 200, stop = "500ms" }]
events = [
    { at = "1s", action = "reconfigure", every = "1s", until = "2s" },
    { at = "1s", action = "rotate_secret", every = "1s", until = "3s" },
    { at = "11s", action = "rotate_secret" },
    { at = "13s", action = "kill", targets = ["gateway:0"] },
]"#;
    let directory = create_directory(scenario);
    let report = run_lab(directory.path(), "run scenario.toml --history history", 0);
    assert_eq!(report["flows"]["swept"], 200);
    let mut resealed_count = 0;
    for index in 0..2 {
        let path = directory
            .path()
            .join(format!("history/gateway-{index}.0.json"));
        let status: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        assert_eq!(status["counters"]["config.reloads"], 3);
        assert_eq!(status["gauges"]["config.generation"], 3);
        resealed_count += status["counters"]["event.backup_resealed"]
            .as_u64()
            .unwrap();
    }
    assert!(resealed_count >= 200, "resealed_count = {resealed_count}");
}

#[test]
fn product_is_told_the_zones_so_most_bytes_stay_in_them() {
    let _cores = CoreReservation::acquire();
    let scenario = r#"
duration = "2s"
cluster = { gateways = 3, backends = 6, zones = 3, user_timeout = "5s" }
flows = [{ name = "device", direction = "inbound", count = 300, stop = "500ms", interval = "200ms", request_bytes = 1000 }]"#;
    let report = run_lab(create_directory(scenario).path(), "run scenario.toml", 0);
    // Without zones it would be two thirds. Heartbeats always cross.
    let fraction = report["cross_zone_fraction"].as_f64().unwrap();
    assert!(fraction > 0.0 && fraction < 0.33, "fraction = {fraction}");
}

#[test]
fn bad_scenario_exits_with_2() {
    let directory = create_directory(&SMALL_SCENARIO.replace("backends", "backend"));
    expect_exit(
        directory.path(),
        "lab run scenario.toml",
        2,
        "cluster.backend",
    );
    expect_exit(directory.path(), "lab run absent.toml", 2, "absent.toml");
}

/// Starts a long run, and returns its supervisor and the `/proc` entries of its children.
fn start_long_run(directory: &Path) -> (Child, Vec<String>) {
    let mut command = build_command(directory, "lab run scenario.toml");
    let mut supervisor = command
        .env("TMPDIR", directory)
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(supervisor.stderr.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("load starts")));
    let parent_line = format!("\nPPid:\t{}\n", supervisor.id());
    let children: Vec<_> = (fs::read_dir("/proc").unwrap())
        .map(|entry| format!("{}/status", entry.unwrap().path().display()))
        .filter(|path| fs::read_to_string(path).is_ok_and(|text| text.contains(&parent_line)))
        .collect();
    assert_eq!(children.len(), 5);
    (supervisor, children)
}

#[test]
fn no_process_outlives_an_interrupted_or_killed_supervisor() {
    let directory = create_directory(&SMALL_SCENARIO.replace("\"1s\"", "\"60s\""));
    for (signal, expected_code) in [(Signal::INT, Some(1)), (Signal::KILL, None)] {
        let (mut supervisor, children) = start_long_run(directory.path());
        send_signal(&mut supervisor, signal).unwrap();
        assert_eq!(
            supervisor.wait_with_output().unwrap().status.code(),
            expected_code
        );
        let is_running =
            |path: &String| fs::read_to_string(path).is_ok_and(|text| !text.contains("(zombie)"));
        wait_until("every child has ended", || !children.iter().any(is_running));
    }
}

/// Every host of a group is replaced in ten batches, of which the fourth crashes, and a gateway dies half-way.
fn replace_group(host_count: u64, seconds_per_batch: u64) {
    let _cores = CoreReservation::acquire();
    let (batch_length, duration) = (host_count / 10, 6 + 10 * seconds_per_batch);
    let mut scenario = format!(
        r#"duration = "{duration}s"
        cluster = {{ gateways = 4, backends = {host_count}, endpoints_per_process = 6000, group_credential = true, user_timeout = "10s" }}
        flows = [
            {{ name = "long", direction = "inbound", count = {}, interval = "2s", initiator = "alternate" }},
            {{ name = "short", direction = "inbound", rate = {host_count} }},
        ]
        events = [{{ at = "{}500ms", action = "kill", targets = ["gateway:0"] }},"#,
        20 * host_count,
        duration / 2,
    );
    for batch_index in 0..10 {
        let time = 2 + batch_index * seconds_per_batch;
        let stop_action = if batch_index == 3 { "kill" } else { "drain" };
        for (action, first_index, time) in [("add", host_count, time), (stop_action, 0, time + 1)] {
            let targets = Vec::from_iter((0..batch_length).map(|index| {
                format!(
                    "backend:{}",
                    first_index + batch_index * batch_length + index
                )
            }));
            scenario +=
                &format!("{{ at = '{time}s', action = '{action}', targets = {targets:?} }},\n");
        }
    }
    let report = run_lab(
        create_directory(&(scenario + "]")).path(),
        "run scenario.toml",
        0,
    );
    println!(
        "flows: {}\nrecovery_ms: {}",
        report["flows"], report["recovery_ms"]
    );
    for count in [
        &report["flows"]["reset"],
        &report["flows"]["swept"],
        &report["recovery_ms"]["count"],
    ] {
        assert!(count.as_u64().unwrap() > 0, "{report}");
    }
}

#[test]
fn promises_hold_while_a_group_is_replaced() {
    replace_group(40, 1);
}

#[test]
#[ignore = "needs eight idle cores and --release"]
fn promises_hold_while_a_group_of_three_thousand_is_replaced() {
    replace_group(3000, 2);
}
