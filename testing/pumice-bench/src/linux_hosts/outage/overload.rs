//! Offers every gateway a multiple of the packets that it can read.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use pumice_testbed::cpu::get_affinity;
use pumice_testbed::{Namespace, Process};

use super::site::Site;
use crate::linux_hosts::flood::{Flood, FloodKind};
use crate::linux_hosts::network::format_mask;
use crate::{list_threads, pin_thread};

const FIRST_RATE: u32 = 100_000;
const STEP_DURATION: Duration = Duration::from_millis(500);
/// The gateways are saturated once they read less than this share of the packets.
const MIN_READ_SHARE: f64 = 0.9;

/// Confines each gateway, its BIRD and its kernel's receive path to one core, finds the rate that
/// saturates them, and sends `load_factor` times that for `duration`.
pub fn overload_gateways(site: &Site, load_factor: f64, duration: Duration) {
    let (network, cores) = (&site.network, get_affinity().unwrap());
    let (gateway_cores, flood_cores) = cores.split_at(network.gateways.len());
    for (index, gateway) in &network.gateways {
        let mask = format_mask(&[gateway_cores[*index]]);
        let script = format!("echo {mask} >/sys/class/net/eth0/queues/rx-0/rps_cpus");
        let name = network.gateway_hosts[*index].get_name();
        let arguments = ["netns", "exec", name, "sh", "-c", &script];
        Process::spawn(Command::new("ip").args(arguments)).wait_for_success();
        let bird = network.gateway_birds.get(index).map(|bird| &bird.process);
        let processes = bird.into_iter().chain([gateway]);
        for thread_id in processes.flat_map(|process| list_threads(process.get_id())) {
            pin_thread(thread_id, &[gateway_cores[*index]]);
        }
    }
    let flood_host = site.add_flood_host();
    // The packets a second that the gateways have been offered, and have read.
    let send_flood = |rate: u32, duration: Duration| {
        let count_reads = || {
            network
                .gateway_hosts
                .iter()
                .map(count_device_reads)
                .sum::<u64>()
        };
        let (old_count, start) = (count_reads(), Instant::now());
        let (hosts, load) = ([&network.router, &flood_host], (rate, duration));
        let flood = Flood::start(hosts, FloodKind::Ack, flood_cores, load);
        std::thread::sleep(duration);
        let sent_rate = flood.stop();
        let read_rate = (count_reads() - old_count) as f64 / start.elapsed().as_secs_f64();
        (sent_rate, read_rate)
    };
    let (mut rate, mut capacity) = (FIRST_RATE, 0f64);
    loop {
        let (sent_rate, read_rate) = send_flood(rate, STEP_DURATION);
        capacity = capacity.max(read_rate);
        if read_rate < MIN_READ_SHARE * sent_rate {
            break;
        }
        assert!(
            sent_rate > f64::from(rate) / 2.0,
            "{} cores cannot saturate the gateways",
            flood_cores.len()
        );
        rate += rate / 5;
    }
    let (sent_rate, read_rate) = send_flood((load_factor * capacity) as u32, duration);
    eprintln!(
        "packets a second: capacity {capacity:.0}, offered {sent_rate:.0}, read {read_rate:.0}"
    );
}

/// A TUN device counts a packet as transmitted when the gateway reads it.
fn count_device_reads(host: &Namespace) -> u64 {
    let text = host.call(|| fs::read_to_string("/proc/thread-self/net/dev"));
    let text = text.unwrap();
    let (_, columns) = text.split_once("pumice-plain:").unwrap();
    columns.split_whitespace().nth(9).unwrap().parse().unwrap()
}
