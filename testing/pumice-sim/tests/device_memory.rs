//! The heap of a one-flow device. This is its own binary because `allocation_counter` replaces the allocator.

use pumice_agent::Stack;
use pumice_sim::{SECOND, SERVICE, TestCluster};

/// Returns the bytes of a stack with `flow_count` idle flows, after one of 40 gateways has failed
/// and the list has been fetched again. If `is_emulated`, each flow is a device.
fn measure_stack_bytes(flow_count: usize, is_emulated: bool, reserved_count: usize) -> usize {
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    cluster.is_emulating_devices = is_emulated;
    let gateways = cluster.add_gateways::<40>();
    let backend = cluster.add_backend(1);
    cluster.update_endpoint(backend, |endpoint, _| endpoint.is_echoing = true);
    cluster.wait_until_ready();
    cluster.update_membership();
    cluster.agent_config.seeds =
        Vec::from_iter(gateways[..3].iter().map(|&id| cluster.get_address(id)));
    let device = cluster.add_device();
    cluster.update_stack(device, |stack, _| {
        stack.reserve_device_flows(reserved_count)
    });
    let openers = Vec::from_iter((0..flow_count).map(|_| {
        cluster.run_for(SECOND / 1000);
        cluster.start_connect(device, 0, SERVICE)
    }));
    cluster.run_for(5 * SECOND);
    let victim = cluster.find_gateway(openers[0]).unwrap();
    cluster.kill(victim);
    cluster.update_membership();
    for &opener in &openers {
        cluster.send(opener, b"x");
        cluster.run_for(SECOND / 1000);
    }
    cluster.run_for(10 * SECOND);
    assert!((openers.iter()).all(|&opener| cluster.get_flow(opener).received == b"x"));
    let stack = cluster.update_stack(device, |stack, now| {
        let config = stack.get_agent().get_config().clone();
        std::mem::replace(
            stack,
            Stack::new(config, Default::default(), [0; 32], 0, now),
        )
    });
    let freed_bytes = -allocation_counter::measure(|| drop(stack)).bytes_current;
    size_of::<Stack>() + freed_bytes as usize
}

#[test]
fn emulated_device_takes_under_1500_bytes() {
    // The tables double at 4,096 entries. The second figure includes their unused, untouched half.
    let [full_bytes, doubled_bytes] =
        [4000, 4200].map(|count| measure_stack_bytes(count, true, 0) / count);
    println!("full_bytes = {full_bytes}, doubled_bytes = {doubled_bytes}");
    assert!(full_bytes < 1500, "full_bytes = {full_bytes}");
}

#[test]
fn reserved_tables_do_not_grow() {
    // Only the hash indexes and the timers grow.
    let [first_bytes, last_bytes] = [1, 1100].map(|count| measure_stack_bytes(count, true, 1100));
    let added_bytes = (last_bytes - first_bytes) / 1100;
    println!("added_bytes = {added_bytes}");
    assert!(added_bytes < 250, "added_bytes = {added_bytes}");
}

#[test]
fn whole_stack_of_one_device_takes_under_20_kilobytes() {
    let stack_bytes = measure_stack_bytes(1, false, 0);
    println!("stack_bytes = {stack_bytes}");
    assert!(stack_bytes < 20_000, "stack_bytes = {stack_bytes}");
}
