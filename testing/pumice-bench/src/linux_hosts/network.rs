//! Gateways, clients and backends, each with one veth link to a router.

use std::fs;
use std::net::Ipv4Addr;
use std::process::Command;

use pumice_testbed::cpu::{get_affinity, set_affinity};
use pumice_testbed::{Namespace, Process};

/// A namespace, and the cores on which its processes run.
pub struct Host {
    pub namespace: Namespace,
    pub ip: Ipv4Addr,
    /// The router's device of its link.
    pub router_device: String,
    pub cores: Vec<usize>,
}

impl Host {
    /// Calls `action` in this namespace and on these cores, which its child processes inherit.
    pub fn call<T>(&self, action: impl FnOnce() -> T) -> T {
        let previous_cores = get_affinity().unwrap();
        set_affinity(0, &self.cores).unwrap();
        let result = self.namespace.call(action);
        set_affinity(0, &previous_cores).unwrap();
        result
    }

    pub fn start_process(&self, command_line: &str) -> Process {
        self.call(|| self.namespace.start(command_line))
    }
}

/// The segments that the TCP of `host` has retransmitted, over both IP versions.
pub fn read_retransmission_count(host: &Namespace) -> u64 {
    let text = (host.call(|| fs::read_to_string("/proc/thread-self/net/snmp"))).unwrap();
    let mut rows = text
        .lines()
        .filter(|line| line.starts_with("Tcp:"))
        .map(|line| line.split(' '));
    let mut fields = rows.next().unwrap().zip(rows.next().unwrap());
    let (_, value) = fields.find(|(name, _)| *name == "RetransSegs").unwrap();
    value.parse().unwrap()
}

pub struct Network {
    pub router: Namespace,
    pub gateways: [Host; 2],
    pub clients: Vec<Host>,
    pub backends: Vec<Host>,
}

impl Network {
    /// If the two sets of cores differ, the router moves each packet to the set of its receiver, so
    /// that the kernel's work for gateways and for hosts can be told apart.
    pub fn create(host_count: usize, gateway_cores: &[usize], host_cores: &[usize]) -> Self {
        let router = Namespace::create("router");
        router.enable_forwarding();
        // It would search the sockets of all namespaces for each packet that it forwards.
        router.set_sysctl("net/ipv4/ip_early_demux", "0");
        for device in ["all", "default"] {
            router.set_sysctl(&format!("net/ipv4/conf/{device}/rp_filter"), "0");
        }
        let create_host = |subnet: usize| {
            let (cores, other_cores) = match subnet {
                0 | 1 => (gateway_cores, host_cores),
                _ => (host_cores, gateway_cores),
            };
            let (ip, router_device) = (
                Ipv4Addr::new(10, 1, subnet as u8, 2),
                format!("link{subnet}"),
            );
            let namespace = Namespace::create(&router_device);
            router.connect(
                &router_device,
                &[&format!("10.1.{subnet}.1/24")],
                &namespace,
                "eth0",
                &[&format!("{ip}/24")],
            );
            namespace.run(&format!("ip route add default via 10.1.{subnet}.1"));
            if cores != other_cores {
                let queue_cores = if subnet < 2 { cores } else { &cores[..1] };
                for (namespace, device) in [(&router, &*router_device), (&namespace, "eth0")] {
                    namespace.run(&format!(
                        "ethtool --set-channels {device} rx {0} tx {0}",
                        queue_cores.len()
                    ));
                }
                let script = format_steering_script(&router_device, queue_cores, other_cores);
                let arguments = ["netns", "exec", router.get_name(), "sh", "-c", &script];
                Process::spawn(Command::new("ip").args(arguments)).wait_for_success();
            }
            Host {
                namespace,
                ip,
                router_device,
                cores: cores.to_vec(),
            }
        };
        let mut hosts = std::thread::scope(|scope| {
            let create_host = &create_host;
            let threads: Vec<_> = (0..2 + 2 * host_count)
                .map(|subnet| scope.spawn(move || create_host(subnet)))
                .collect();
            threads
                .into_iter()
                .map(|thread| thread.join().unwrap())
                .collect::<Vec<_>>()
                .into_iter()
        });
        Self {
            gateways: [(); 2].map(|()| hosts.next().unwrap()),
            clients: hosts.by_ref().take(host_count).collect(),
            backends: hosts.collect(),
            router,
        }
    }
}

/// Shell commands that give each of `queue_cores` a transmit queue of the router's `device`, so that
/// a gateway's XDP program runs on all of them, and move received packets to `receiver_cores`.
fn format_steering_script(device: &str, queue_cores: &[usize], receiver_cores: &[usize]) -> String {
    let mut script = format!("set -e; cd /sys/class/net/{device}/queues");
    for (index, core) in queue_cores.iter().enumerate() {
        script += &format!(
            "; echo {} >rx-{index}/rps_cpus",
            format_mask(receiver_cores)
        );
        if queue_cores.len() > 1 {
            script += &format!("; echo {} >tx-{index}/xps_cpus", format_mask(&[*core]));
        }
    }
    script
}

/// A CPU mask as sysfs takes it: 32-bit words, the highest first.
pub fn format_mask(cores: &[usize]) -> String {
    let mut words = vec![0u32; cores.iter().max().unwrap() / 32 + 1];
    cores
        .iter()
        .for_each(|core| words[core / 32] |= 1 << (core % 32));
    let words: Vec<_> = words.iter().rev().map(|word| format!("{word:x}")).collect();
    words.join(",")
}
