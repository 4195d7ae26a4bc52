//! Loss, duplication, reordering and one-way partitions on the loopback device or at the router.

use pumice_testbed::Namespace;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::record::sleep_millis;
use crate::run::Run;
use crate::topology::Topology;

const ADD_SLOW_CLASS: &str = "tc class add dev lo parent 1: classid 1:2 htb rate 400kbit burst 100";

/// Adds the chains that faults fill, and the slow class 1:2, whose queue later datagrams pass.
pub fn prepare_network(namespace: &Namespace) {
    namespace.enable_forwarding();
    // ECMP hashes the five-tuple of the packet itself.
    namespace.set_sysctl("net/ipv4/fib_multipath_hash_fields", "0x37");
    namespace.set_sysctl("net/ipv4/fib_multipath_hash_policy", "3");
    for command_line in [
        "nft add table netdev faults",
        "nft add chain netdev faults ingress { type filter hook ingress device lo priority 0 ; }",
        "nft add table ip faults",
        "nft add chain ip faults output { type filter hook output priority 0 ; }",
        "nft add chain ip faults forward { type filter hook forward priority 0 ; }",
        "ip route add blackhole default",
        "ip link set lo txqueuelen 200",
        "tc qdisc add dev lo root handle 1: htb direct_qlen 100000",
        ADD_SLOW_CLASS,
    ] {
        namespace.run(command_line);
    }
}

/// Injects one network fault and removes it. A program's connection to its proxy is not affected.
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
    let gateway = run.topology.get_gateway_ip(gateway_number);
    let gateways = format!("{}/24", run.topology.get_gateway_ip(0));
    let slot = random.random_range(0..run.topology.get_slots().len());
    let endpoint = run.topology.format_slot_prefix(slot);
    let share = format!(
        "numgen random mod 100 lt {}",
        [2, 10, 25].choose(random).unwrap()
    );
    let [near, far] = *[["saddr", "daddr"], ["daddr", "saddr"]]
        .choose(random)
        .unwrap();
    let is_routed = run.topology == Topology::Routed;
    let (ingress, protocols) = match is_routed {
        true => ("ip faults forward", "{ tcp, udp }"),
        false => ("netdev faults ingress", "udp"),
    };
    let output = "ip faults output";
    let (chain, rule) = match random.random_range(0..7) {
        0 => (ingress, format!("{share} drop")),
        1 if is_routed => (ingress, format!("{share} dup to ip daddr")),
        1 => (ingress, format!("{share} dup to lo")),
        2 if is_routed => (ingress, format!("ip {near} {endpoint} {share} drop")),
        2 => (output, format!("{share} meta priority set 1:2")),
        3 => (ingress, format!("ip {near} {gateway} drop")),
        4 => (ingress, format!("ip {near} {endpoint} drop")),
        5 => (
            ingress,
            format!("ip {near} {gateway} ip {far} {endpoint} drop"),
        ),
        _ => (
            ingress,
            format!("ip {near} {gateway} ip {far} {gateways} drop"),
        ),
    };
    run.recorder.run_outage(|| {
        run.recorder.log_fault(rule.clone());
        run.recorder.lock_record().is_network_delaying = chain == output;
        run.hosts.router.run(&format!(
            "nft add rule {chain} meta l4proto {protocols} {rule}"
        ));
        sleep_millis(random.random_range(500..5000));
        run.hosts.router.run(&format!("nft flush chain {chain}"));
        if chain == output {
            // Deleting the class drops its queue, which could otherwise drain for many seconds.
            run.hosts.router.run("tc class delete dev lo classid 1:2");
            run.hosts.router.run(ADD_SLOW_CLASS);
            run.recorder.lock_record().is_network_delaying = false;
        }
        run.recorder.log_fault("heal the network".to_owned());
    });
}
