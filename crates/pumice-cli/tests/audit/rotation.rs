//! The key rotations of docs/operations.md, run while gateways, endpoints and links fail.

use std::fs;

use pumice_io::Signal;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::run::Run;
use crate::topology::Role;

/// The exit status of a phase that refuses, or that cannot reach its gateway.
const REFUSED_STATUS: i32 = 1;

/// Tries the next phase of a rotation at a random gateway, and reloads every gateway if it succeeds.
/// No phase excuses a reset or a delay.
pub fn advance_rotation(run: &Run, random: &mut StdRng) {
    let (gateway_number, gateway_count) = {
        let gateways = &run.cluster.lock().unwrap().gateways;
        (gateways.choose(random).unwrap().number, gateways.len())
    };
    let text = fs::read_to_string(run.directory.join("keys.toml")).unwrap();
    let keys: toml::Table = text.parse().unwrap();
    let conditions = format!("--wait 1s --gateway-count {gateway_count}");
    let arguments = if keys.contains_key("next_cluster_secret") {
        format!("key activate {conditions}")
    } else if keys.contains_key("previous_cluster_secret") {
        renew_credentials(run);
        let endpoint_count = run.topology.find_slots(Role::is_inside).len();
        format!("key retire {conditions} --endpoint-count {endpoint_count}")
    } else {
        "key add --cluster-secret".to_owned()
    };
    let gateway_ip = run.topology.get_gateway_ip(gateway_number);
    let namespace = run.hosts.get_namespace(gateway_ip);
    let _namespace_guard = namespace.enter();
    let mut process = run.spawn_pumice(&arguments);
    if process.wait_for_exit().code() == Some(REFUSED_STATUS) {
        return run.save_output(&arguments, &process);
    }
    run.expect_exit(&arguments, &mut process, 0);
    run.recorder.lock_record().rotation_count += usize::from(arguments.starts_with("key retire"));
    run.recorder.log_fault(arguments);
    let mut cluster = run.cluster.lock().unwrap();
    for index in 0..cluster.gateways.len() {
        cluster.signal_gateway(run, index, Signal::HUP);
    }
}

pub fn renew_credentials(run: &Run) {
    let file_names = String::from_iter(
        (run.recorder.lock_record().incarnations.iter())
            .map(|incarnation| incarnation.identity.1)
            .filter(|&endpoint_id| endpoint_id != 0)
            .map(|endpoint_id| format!(" credential-{endpoint_id}.toml")),
    );
    run.spawn_pumice(&format!("credential renew{file_names}"))
        .wait_for_success();
}
