//! `pumice lab run --xdp`.

use std::fs;
use std::path::Path;
use std::process::Command;

use pumice_testbed::{CoreReservation, Process, check_requirements};
use serde_json::Value;

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// Runs `scenario` in `directory`, which must pass, and returns the ended process.
fn run_scenario(directory: &Path, scenario: &str) -> Process {
    let _cores = CoreReservation::acquire();
    fs::write(directory.join("scenario.toml"), scenario).unwrap();
    let arguments = "lab run scenario.toml --xdp --history history --report report.json";
    let mut command = Command::new(env!("CARGO_BIN_EXE_pumice"));
    let mut lab = Process::spawn(command.current_dir(directory).args(arguments.split(' ')));
    lab.wait_for_success();
    lab
}

#[test]
fn plain_site_passes_and_resets_the_flows_of_its_lost_zone() {
    if !check_requirements(&["ethtool"]) {
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    run_scenario(
        directory.path(),
        include_str!("../../../../scenarios/plain-site-tiny.toml"),
    );
    let report = read_json(&directory.path().join("report.json"));
    assert_eq!(report["storms"].as_array().unwrap().len(), 3);
    for class in ["linux", "lwip", "agent"] {
        for key in ["stall_ms", "reset_ms"] {
            assert!(
                report["classes"][class][key]["count"].as_u64() > Some(0),
                "{class}: {key}"
            );
        }
    }
    assert!(report["cross_zone_fraction"].as_f64() > Some(0.0));
}

#[test]
fn udp_flows_keep_their_backends_and_ports_through_every_gateways_death() {
    if !check_requirements(&["ethtool"]) {
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    run_scenario(
        directory,
        include_str!("../../../../scenarios/udp-faults.toml"),
    );
    let report = read_json(&directory.join("report.json"));
    for (class, flow_count) in [("sensor", 300), ("uplink", 100)] {
        let class = &report["classes"][class];
        assert_eq!(class["flows"]["swept"], flow_count);
        assert!(class["recovery_ms"]["count"].as_u64() > Some(0), "{class}");
    }
}

#[test]
fn every_fault_passes_and_the_programs_forward() {
    if !check_requirements(&["ethtool"]) {
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let lab = run_scenario(
        directory,
        include_str!("../../../../scenarios/every-fault.toml"),
    );
    for index in 0..3 {
        let status = read_json(&directory.join(format!("history/gateway-{index}.0.json")));
        assert!(status["counters"]["xdp.forwarded"].as_u64() > Some(0));
    }
    let report = read_json(&directory.join("report.json"));
    let forwarded_count = report["gateways"]["packets_forwarded"].as_u64().unwrap();
    assert!(report["trunk"]["frames"].as_u64() > Some(forwarded_count));
    assert_eq!(report["trunk"]["lost_frames"], 0);
    let namespaces = Process::spawn(Command::new("ip").arg("netns")).wait_for_success();
    assert!(!namespaces.contains(&format!("pumice-{}-", lab.get_id())));
}
