//! `pumice lab run --xdp`.

use std::fs;
use std::path::Path;
use std::process::Command;

use pumice_testbed::{CoreReservation, Process, check_requirements};
use serde_json::Value;

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

#[test]
fn every_fault_passes_and_the_programs_forward() {
    if !check_requirements(&["ethtool"]) {
        return;
    }
    let _cores = CoreReservation::acquire();
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let scenario = include_str!("../../../../scenarios/every-fault.toml");
    fs::write(directory.join("scenario.toml"), scenario).unwrap();
    let arguments = "lab run scenario.toml --xdp --history history --report report.json";
    let mut command = Command::new(env!("CARGO_BIN_EXE_pumice"));
    let mut lab = Process::spawn(command.current_dir(directory).args(arguments.split(' ')));
    lab.wait_for_success();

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
