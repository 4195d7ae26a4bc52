//! Loss, duplication, reordering and one-way partitions on the namespace's loopback device.

use pumice_testbed::Namespace;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::endpoints::SLOT_COUNT;
use crate::record::sleep_millis;
use crate::run::Run;

const ADD_SLOW_CLASS: &str = "tc class add dev lo parent 1: classid 1:2 htb rate 400kbit burst 100";

/// Adds the chains that faults fill, and the slow class 1:2, whose queue later datagrams pass.
pub fn prepare_network(namespace: &Namespace) {
    for command_line in [
        "nft add table netdev faults",
        "nft add chain netdev faults ingress { type filter hook ingress device lo priority 0 ; }",
        "nft add table ip faults",
        "nft add chain ip faults output { type filter hook output priority 0 ; }",
        "ip link set lo txqueuelen 200",
        "tc qdisc add dev lo root handle 1: htb direct_qlen 100000",
        ADD_SLOW_CLASS,
    ] {
        namespace.run(command_line);
    }
}

/// Injects one network fault and removes it. Only UDP is affected.
pub fn inject_network_fault(run: &Run, random: &mut StdRng) {
    let _guard = run.discovery_lock.read().unwrap();
    let gateway_number = run
        .cluster
        .lock()
        .unwrap()
        .gateways
        .choose(random)
        .unwrap()
        .number;
    let gateway = format!("127.1.0.{gateway_number}");
    let endpoint = format!("127.2.{}.0/24", random.random_range(0..SLOT_COUNT));
    let share = format!(
        "numgen random mod 100 lt {}",
        [2, 10, 25].choose(random).unwrap()
    );
    let [near, far] = *[["saddr", "daddr"], ["daddr", "saddr"]]
        .choose(random)
        .unwrap();
    let (ingress, output) = ("netdev faults ingress", "ip faults output");
    let (chain, rule) = match random.random_range(0..7) {
        0 => (ingress, format!("{share} drop")),
        1 => (ingress, format!("{share} dup to lo")),
        2 => (output, format!("{share} meta priority set 1:2")),
        3 => (ingress, format!("ip {near} {gateway} drop")),
        4 => (ingress, format!("ip {near} {endpoint} drop")),
        5 => (
            ingress,
            format!("ip {near} {gateway} ip {far} {endpoint} drop"),
        ),
        _ => (
            ingress,
            format!("ip {near} {gateway} ip {far} 127.1.0.0/24 drop"),
        ),
    };
    run.recorder.run_outage(|| {
        run.recorder.log_fault(rule.clone());
        run.recorder.lock_record().is_network_delaying = chain == output;
        run.namespace
            .run(&format!("nft add rule {chain} meta l4proto udp {rule}"));
        sleep_millis(random.random_range(500..5000));
        run.namespace.run(&format!("nft flush chain {chain}"));
        if chain == output {
            // Deleting the class drops its queue, which could otherwise drain for many seconds.
            run.namespace.run("tc class delete dev lo classid 1:2");
            run.namespace.run(ADD_SLOW_CLASS);
            run.recorder.lock_record().is_network_delaying = false;
        }
        run.recorder.log_fault("heal the network".to_owned());
    });
}
