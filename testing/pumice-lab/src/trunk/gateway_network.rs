//! The network namespace of one gateway, with an interface and an adapter for each receive queue.
//!
//! A veth with several queues does not spread frames as a card does, so each queue is a veth of its
//! own. It receives on a kernel thread (threaded NAPI), whose CPU time is the gateway's.
//!
//! The gateway sends through a TAP device for each queue. A veth's ring of 256 frames is emptied only by the core that
//! has sent first, so it drops the other cores' frames whenever a hypervisor preempts that one.

use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddrV4;
use std::os::fd::{AsRawFd, OwnedFd};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, anyhow, ensure};
use pumice_check::Resources;
use pumice_io::{FrameInjector, open_tap, set_shortest_time_slice};
use pumice_testbed::cpu::{CpuMeter, list_napi_threads};
use pumice_testbed::{Namespace, NamespaceGuard};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

use super::adapter::{
    GATEWAY_MAC, InputAdapter, OutputAdapter, ROUTER_MAC, ReceiveRing, TransmitRing,
};
use super::topology::NODE_PREFIX_LENGTH;
use super::{NodeAddress, PlainRoutes, Topology, TrunkSocket, TrunkThread};
use crate::Placement;

const ROUTER_IP: &str = "169.254.0.1";
/// The most that Linux 6.18 accepts: 40 ms of frames at 800,000 a second. The kernel drops and counts further ones.
const TRANSMIT_RING_CAPACITY: usize = 32_767;
/// Interrupt moderation as on a card: a queue is polled again 100 µs after its last frame. Unlike a card's, this
/// timer costs CPU time, about 15 µs in a VM. Without it, a queue's thread can preempt its adapter for each frame.
const INTERFACE_ATTRIBUTES: [(&str, &str); 3] = [
    ("threaded", "1"),
    ("gro_flush_timeout", "100000"),
    ("napi_defer_hard_irqs", "1"),
];

pub(crate) struct GatewayNetwork {
    namespace: Namespace,
    /// The kernel threads that receive on the gateway's interfaces.
    pub napi_threads: Vec<u32>,
    napi_meter: CpuMeter,
    adapters: Vec<TrunkThread>,
    is_gateway_running: Arc<AtomicBool>,
}

impl GatewayNetwork {
    /// Creates the namespace of a gateway and starts its adapters, if the run has a trunk.
    pub fn create(placement: &Placement, gateway_index: u32) -> anyhow::Result<Option<Self>> {
        let address = placement.plan.options.gateways[&gateway_index].data;
        let Some((topology, node)) = placement.find_trunk_node(address) else {
            return Ok(None);
        };
        let mut namespace = Namespace::try_create("gateway").map_err(|cause| {
            anyhow!(
                "cannot create a network namespace, which needs root: {}",
                cause.trim()
            )
        })?;
        namespace.delete_name();
        let [inputs, outputs] = list_interfaces(topology, node);
        let is_gateway_running = Arc::default();
        let plain_routes = PlainRoutes::new(placement);
        let mut adapters = Vec::new();
        for (queue, (input, output)) in inputs.iter().zip(&outputs).enumerate() {
            let ring = (namespace.call(|| create_input_interface(input, queue)))
                .with_context(|| format!("cannot create the gateway interface {input}"))?;
            let transmit_ring = (namespace.call(|| create_output_interface(output)))
                .with_context(|| format!("cannot create the gateway interface {output}"))?;
            let mut socket = TrunkSocket::bind_node(topology, node, queue)?;
            let output = OutputAdapter {
                socket: socket.split_sender(),
                ring: transmit_ring,
                plain_routes: plain_routes.clone(),
                gateway_address: SocketAddrV4::from(NodeAddress {
                    node,
                    socket_number: 0,
                }),
                frame_count: 0,
            };
            let has_plain_peers = !plain_routes.0.is_empty();
            let input = InputAdapter::new(
                socket,
                ring,
                has_plain_peers,
                Arc::clone(&is_gateway_running),
            );
            adapters.push(TrunkThread::start("trunk-input", input)?);
            adapters.push(TrunkThread::start("trunk-output", output)?);
        }
        namespace.call(|| add_routes(topology, node, &outputs))?;
        namespace.enable_forwarding();
        let commands = plain_routes.0.iter().zip(outputs.iter().cycle()).map(
            |(((ip, length), _), interface)| {
                format!("route add {ip}/{length} via {ROUTER_IP} dev {interface} onlink\n")
            },
        );
        namespace.call(|| run_ip_commands(&String::from_iter(commands)))?;
        let napi_threads = Vec::from_iter(inputs.iter().flat_map(|name| list_napi_threads(name)));
        if napi_threads.is_empty() {
            eprintln!("warning: kernel threads are not visible, so gateway CPU excludes receiving");
        }
        // Like a softirq, they preempt the workers, and under overload share the core with them.
        (napi_threads.iter().copied()).try_for_each(set_shortest_time_slice)?;
        Ok(Some(Self {
            namespace,
            napi_meter: CpuMeter::start(napi_threads.clone()),
            napi_threads,
            adapters,
            is_gateway_running,
        }))
    }

    /// Starts to deliver packets, and enters the namespace so that the caller can spawn the gateway.
    pub fn connect_gateway(&self) -> NamespaceGuard {
        self.is_gateway_running.store(true, Ordering::Relaxed);
        self.namespace.enter()
    }

    /// Discards the gateway's packets from now on, as a dead machine would.
    pub fn disconnect_gateway(&self) {
        self.is_gateway_running.store(false, Ordering::Relaxed);
    }

    /// Stops the adapters, and adds their use and that of the NAPI threads to `resources`.
    pub fn finish(self, resources: &mut Resources) -> anyhow::Result<()> {
        resources.gateway_cpu_s += self.napi_meter.read_seconds();
        for adapter in self.adapters {
            resources.trunk.add(&adapter.finish()?);
        }
        Ok(())
    }
}

/// Returns the input and the output interfaces of the gateway `node`. The former's names identify their NAPI
/// threads, so they are unique on the machine.
pub(crate) fn list_interfaces(topology: &Topology, node: usize) -> [Vec<String>; 2] {
    ['g', 'o'].map(|prefix| {
        (0..topology.get_addresses(node).len())
            .map(|queue| format!("{prefix}{:x}x{node:x}x{queue:x}", std::process::id()))
            .collect()
    })
}

fn format_mac(mac: [u8; 6]) -> String {
    mac.map(|byte| format!("{byte:02x}")).join(":")
}

/// Creates the TAP device `interface` in the calling thread's namespace.
fn create_output_interface(interface: &str) -> anyhow::Result<TransmitRing> {
    let tap = open_tap(interface)?;
    let [gateway_mac, router_mac] = [GATEWAY_MAC, ROUTER_MAC].map(format_mac);
    run_ip_commands(&format!(
        "link set {interface} address {gateway_mac} txqueuelen {TRANSMIT_RING_CAPACITY} up
         neighbour add {ROUTER_IP} lladdr {router_mac} dev {interface}\n"
    ))?;
    let sysfs = mount_sysfs()?;
    let directory = format!("/proc/self/fd/{}/class/net/{interface}", sysfs.as_raw_fd());
    Ok(TransmitRing {
        tap,
        dropped_counter: File::open(format!("{directory}/statistics/tx_dropped"))?,
    })
}

/// Creates the veth `interface`, its peer and a TAP device in the calling thread's namespace.
fn create_input_interface(interface: &str, queue: usize) -> anyhow::Result<ReceiveRing> {
    let (peer, tap) = (format!("peer{queue}"), format!("tap{queue}"));
    let gateway_mac = format_mac(GATEWAY_MAC);
    run_ip_commands(&format!(
        "link add {interface} address {gateway_mac} numrxqueues 1 numtxqueues 1 type veth \
             peer name {peer} numrxqueues 1 numtxqueues 1
         link set {interface} up
         link set {peer} up\n"
    ))?;
    // With GRO a veth has a receive ring even while no XDP program is attached.
    run_command(
        Command::new("ethtool").args(["--offload", interface, "gro", "on"]),
        "",
    )?;
    let injector = FrameInjector::create(&tap, &peer)?;
    run_ip_commands(&format!("link set {tap} up\n"))?;
    let sysfs = mount_sysfs()?;
    let directory = format!("/proc/self/fd/{}/class/net/{interface}", sysfs.as_raw_fd());
    for (name, value) in INTERFACE_ATTRIBUTES {
        fs::write(format!("{directory}/{name}"), value)
            .with_context(|| format!("cannot set {name}"))?;
    }
    let received_counter = File::open(format!("{directory}/statistics/rx_packets"))?;
    Ok(ReceiveRing::new(injector, received_counter))
}

/// Gives the gateway `node` its address, and a route to each other node through the one of `interfaces`
/// whose queue receives that node's packets.
fn add_routes(topology: &Topology, node: usize, interfaces: &[String]) -> anyhow::Result<()> {
    let get_first_ip = |node| {
        *SocketAddrV4::from(NodeAddress {
            node,
            socket_number: 0,
        })
        .ip()
    };
    let mut commands = format!(
        "address add {}/32 dev {}\n",
        get_first_ip(node),
        interfaces[0]
    );
    for peer in (0..topology.get_node_count()).filter(|&peer| peer != node) {
        let (ip, interface) = (
            get_first_ip(peer),
            &interfaces[topology.select_address(node, peer)],
        );
        commands += &format!(
            "route add {ip}/{NODE_PREFIX_LENGTH} via {ROUTER_IP} dev {interface} onlink\n"
        );
    }
    run_ip_commands(&commands)
}

/// Returns the sysfs of the calling thread's network namespace, attached to no directory.
fn mount_sysfs() -> std::io::Result<OwnedFd> {
    let context = fsopen("sysfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    Ok(fsmount(
        &context,
        FsMountFlags::FSMOUNT_CLOEXEC,
        MountAttrFlags::empty(),
    )?)
}

fn run_ip_commands(lines: &str) -> anyhow::Result<()> {
    run_command(Command::new("ip").args(["-batch", "-"]), lines)
}

fn run_command(command: &mut Command, input: &str) -> anyhow::Result<()> {
    let mut child = (command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn())
        .with_context(|| format!("cannot start {command:?}"))?;
    // A command that fails stops reading, and its own message says more than the broken pipe.
    let _ = (child.stdin.take()).map(|mut pipe| pipe.write_all(input.as_bytes()));
    let output = child.wait_with_output()?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        message.trim()
    );
    Ok(())
}
