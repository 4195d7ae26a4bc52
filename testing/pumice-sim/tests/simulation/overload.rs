//! Storms that exceed the capacity of the survivors. Times are virtual, so they are exact.

use pumice_sim::{Connection, FilterAction, Micros, Processor, SECOND, SERVICE, TestCluster};

use crate::fixtures::*;

const DEVICE_COUNT: usize = 1500;
/// Each survivor forwards 100 segments a second.
const SERVICE_TIME: Micros = 10_000;
/// With its ACK, each device's message at this period uses a quarter of the capacity.
const MESSAGE_PERIOD: Micros = 40 * SECOND;

/// What limits a survivor.
#[derive(Clone, Copy, Debug)]
enum Bottleneck {
    /// Its CPU, on which a bundled frame is cheap and the worker sees its backlog.
    Processor,
    /// A queue before it, in which every frame costs the same.
    FrameQueue,
}

/// Kills one of four gateways as every device sends a message, and continues with a light load.
/// Returns the time until nearly no device waits, or `None` if that is over 300 s.
fn run_storm(bottleneck: Bottleneck, max_queue_delay: Micros) -> Option<Micros> {
    let mut cluster = TestCluster::new();
    cluster.network.latency = 5000;
    cluster.network.is_recording = false;
    let [victim, survivors @ ..] = cluster.add_gateways::<4>();
    cluster.add_backend(1);
    let devices: Vec<_> = (0..DEVICE_COUNT).map(|_| cluster.add_device()).collect();
    cluster.wait_until_ready();
    let openers: Vec<_> = (devices.iter())
        .map(|&device| cluster.start_connect(device, 0, SERVICE))
        .collect();
    cluster.run_for(SECOND);
    let connections: Vec<_> = openers
        .into_iter()
        .map(|opener| cluster.finish_connect(opener))
        .collect();
    exchange_all(&mut cluster, &connections);
    for survivor in survivors {
        match bottleneck {
            Bottleneck::Processor => {
                // A forwarded segment is two datagrams and two frames.
                let socket_capacity = (max_queue_delay / SERVICE_TIME) as usize;
                let processor = Processor::new(SERVICE_TIME * 2 / 5, socket_capacity);
                cluster.set_processor(survivor, processor);
            }
            Bottleneck::FrameQueue => {
                let address = cluster.get_address(survivor);
                (cluster.network).limit_frame_rate(address, SERVICE_TIME, max_queue_delay);
            }
        }
    }
    cluster.kill(victim);
    let mut sent_lengths: Vec<_> = (connections.iter())
        .map(|connection| cluster.get_flow(connection.acceptor).received.len() + 1)
        .collect();

    let start = cluster.now();
    for connection in &connections {
        cluster.send(connection.opener, b"x");
        cluster.run_for(SECOND / DEVICE_COUNT as u64);
    }

    for index in (0..DEVICE_COUNT).cycle() {
        cluster.send(connections[index].opener, b"x");
        sent_lengths[index] += 1;
        cluster.run_for(MESSAGE_PERIOD / DEVICE_COUNT as u64);
        let is_waiting = |(connection, sent_length): &(&Connection, usize)| {
            assert_eq!(cluster.get_flow(connection.opener).error, None);
            cluster.get_flow(connection.acceptor).received.len() < *sent_length
        };
        if connections
            .iter()
            .zip(sent_lengths.iter().copied())
            .filter(is_waiting)
            .count()
            <= 3
        {
            return Some(cluster.now() - start);
        } else if cluster.now() - start > 300 * SECOND {
            break;
        }
    }
    None
}

#[track_caller]
fn assert_storm_drains(max_queue_delay: Micros) {
    for bottleneck in [Bottleneck::Processor, Bottleneck::FrameQueue] {
        let duration = run_storm(bottleneck, max_queue_delay);
        println!(
            "{bottleneck:?}, max_queue_delay = {max_queue_delay} µs: duration = {duration:?} µs"
        );
        assert!(duration.is_some_and(|duration| duration < 100 * SECOND));
    }
}

#[test]
fn overload_of_deep_queues_drains_before_any_flow_times_out() {
    assert_storm_drains(3 * SECOND);
}

#[test]
fn overload_of_shallow_queues_drains() {
    assert_storm_drains(SECOND / 10);
}

#[test]
fn path_that_returns_after_a_short_outage_is_found_at_once() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let connection = open_inbound_flow(&mut cluster);
    let rule = cluster.cut_link(connection.opener.process, gateway);
    cluster.send(connection.opener, b"x");
    cluster.run_for(5 * SECOND / 2);
    cluster.network.remove_rule(rule);
    let elapsed = cluster.wait_until(|cluster| {
        cluster
            .get_flow(connection.acceptor)
            .received
            .ends_with(b"x")
    });
    assert!(elapsed < SECOND / 2, "elapsed = {elapsed} µs");
}

#[test]
fn device_leaves_a_gateway_that_dies_just_after_an_overload_within_two_seconds() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<3>();
    let connection = open_inbound_flow(&mut cluster);
    let device = cluster.get_address(connection.opener.process);
    let rule = cluster
        .network
        .add_filter(FilterAction::Delay(SECOND), move |datagram| {
            datagram.destination == device
        });
    cluster.send(connection.opener, b"x");
    cluster.run_for(5 * SECOND);
    cluster.network.remove_rule(rule);
    let gateway = cluster.find_gateway(connection.opener).unwrap();
    cluster.kill(gateway);
    let stall = transfer_all(&mut cluster, vec![(connection.opener, connection.acceptor)]);
    assert!(stall < 2 * SECOND, "stall = {stall} µs");
}
