//! Two namespaces joined by two veth pairs, which behave as much like network cards as veth can.
//!
//! Each of the four devices receives on a kernel thread of its own (threaded NAPI). Otherwise a
//! sender would run the receiver's network stack, and no CPU time could be attributed.
//!
//! A card gives its driver bare frames. A veth gives the sender's `sk_buff`, which is free for the
//! network stack and which XDP must copy and release. So the load normally sends through a third
//! pair whose XDP program turns each `sk_buff` into a bare frame.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::OwnedFd;
use std::process::Command;

use pumice_testbed::Namespace;

use crate::cpu::pin_thread;

/// The address to which devices send.
pub const GATEWAY_ADDRESS: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 1, 0, 1), 7400);
/// The source addresses of a translating contender, of which the last has this host number.
pub const LAST_SOURCE_HOST: u8 = 16;
pub const GATEWAY_MAC: [u8; 6] = [2, 0, 0, 0, 0, 1];
/// No device has this address, so the load namespace's own stack ignores the frames.
pub const ROUTER_MAC: [u8; 6] = [2, 0, 0, 0, 0, 2];
const LOAD_POLL_INTERVAL_NANOS: u32 = 10_000;
const FIRST_DEVICE_IP: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 0);
const FIRST_BACKEND_IP: Ipv4Addr = Ipv4Addr::new(10, 2, 0, 0);

/// The side of one of the gateway's two links. All endpoints there are behind a router.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// To the devices.
    Outside,
    /// To the backends.
    Inside,
}

impl Side {
    /// Both sides.
    pub const ALL: [Self; 2] = [Self::Outside, Self::Inside];

    /// The gateway's interface. Names are unique on the machine, as they identify the NAPI threads.
    pub fn get_gateway_interface(self) -> String {
        format!("g{}x{}", self as u8, std::process::id())
    }

    /// The interface on which the load receives.
    pub fn get_load_interface(self) -> String {
        format!("l{}x{}", self as u8, std::process::id())
    }
}

/// The underlay address of device `index`.
pub fn get_device_address(index: u32) -> SocketAddrV4 {
    let port = 1024 + (index.wrapping_mul(40_503) % 64_000) as u16;
    SocketAddrV4::new(Ipv4Addr::from_bits(FIRST_DEVICE_IP.to_bits() + index), port)
}

/// The underlay address of backend `number`, which counts from 1.
pub fn get_backend_address(number: u16) -> SocketAddrV4 {
    SocketAddrV4::new(
        Ipv4Addr::from_bits(FIRST_BACKEND_IP.to_bits() + u32::from(number)),
        7000,
    )
}

/// The inverse of [`get_backend_address`].
pub fn get_backend_number(address: SocketAddrV4) -> Option<u16> {
    let number = address.ip().to_bits() as u16;
    (get_backend_address(number) == address).then_some(number)
}

/// The namespaces of one run. A process has at most one at a time.
pub struct Topology {
    /// Has the contender.
    pub gateway: Namespace,
    /// Has the devices and the backends, and no address.
    pub load: Namespace,
    /// Empty if the gateway receives `sk_buff`s.
    redirects: Vec<OwnedFd>,
}

impl Topology {
    /// Creates the namespaces, links and routes. `has_bare_frames` says what the gateway receives.
    pub fn create(has_bare_frames: bool) -> Self {
        Self::create_with_queues(has_bare_frames, 1, LOAD_POLL_INTERVAL_NANOS)
    }

    /// Like [`Self::create`]. Core `n` sends through queue `n % queue_count` of each device,
    /// and the load polls each of its queues every `poll_interval_nanos`.
    pub fn create_with_queues(
        has_bare_frames: bool,
        queue_count: usize,
        poll_interval_nanos: u32,
    ) -> Self {
        let mut redirects = Vec::new();
        let (gateway, load) = (Namespace::create("gateway"), Namespace::create("load"));
        let format_mac = |mac: [u8; 6]| mac.map(|byte| format!("{byte:02x}")).join(":");
        for (side, prefix) in [
            (Side::Outside, "100.64.0.0/10"),
            (Side::Inside, "10.2.0.0/16"),
        ] {
            let (near, far, network) = (
                side.get_gateway_interface(),
                side.get_load_interface(),
                side as u8,
            );
            gateway.connect(&near, &[&format!("10.1.{network}.1/24")], &load, &far, &[]);
            let router = format!("10.1.{network}.254");
            gateway.run(&format!(
                "ip link set {near} address {}",
                format_mac(GATEWAY_MAC)
            ));
            gateway.run(&format!(
                "ip neighbour add {router} lladdr {} dev {near}",
                format_mac(ROUTER_MAC)
            ));
            gateway.run(&format!("ip route add {prefix} via {router}"));
            for (namespace, device) in [(&gateway, &near), (&load, &far)] {
                // With TSO a veth bypasses its peer's ring. Without the other, no GSO run crosses whole.
                namespace.run(&format!(
                    "ethtool --offload {device} tso off tx-udp-segmentation off"
                ));
                set_queue_count(namespace, device, queue_count);
                namespace.enable_napi(device);
                set_device_attribute(namespace, device, "threaded", 1);
            }
            // The load polls on a timer. Waking it would cost the gateway an IPI for each packet.
            set_device_attribute(&load, &far, "gro_flush_timeout", poll_interval_nanos);
            set_device_attribute(&load, &far, "napi_defer_hard_irqs", 1_000_000);
            if has_bare_frames {
                let (sender, converter) = (format!("{far}s"), format!("{far}c"));
                load.connect(&sender, &[], &load, &converter, &[]);
                set_queue_count(&load, &sender, queue_count);
                set_queue_count(&load, &converter, queue_count);
                redirects.push(
                    load.call(|| pumice_io::attach_redirect(&converter, &far))
                        .unwrap(),
                );
            }
        }
        for host in 2..=LAST_SOURCE_HOST {
            gateway.run(&format!(
                "ip address add 10.1.1.{host}/24 dev {}",
                Side::Inside.get_gateway_interface()
            ));
        }
        Self {
            gateway,
            load,
            redirects,
        }
    }

    /// Moderates the interrupts of the gateway's devices as a card does: after its last frame, a
    /// queue is polled twice more, `micros` apart, and no frame wakes its thread meanwhile.
    pub fn moderate_interrupts(&self, micros: u32) {
        for device in Side::ALL.map(Side::get_gateway_interface) {
            set_device_attribute(&self.gateway, &device, "gro_flush_timeout", 1000 * micros);
            set_device_attribute(&self.gateway, &device, "napi_defer_hard_irqs", 2);
        }
    }

    /// The interface of the load namespace through which frames are sent on `side`.
    pub fn get_sending_interface(&self, side: Side) -> String {
        side.get_load_interface() + if self.redirects.is_empty() { "" } else { "s" }
    }

    /// The kernel threads that receive for the gateway, and so run XDP, netfilter and forwarding.
    /// They are in the order of link and then queue.
    pub fn list_gateway_threads(&self) -> Vec<u32> {
        Side::ALL
            .map(|side| list_napi_threads(&side.get_gateway_interface()))
            .concat()
    }

    /// The kernel threads that receive for the load, in the same order.
    pub fn list_load_threads(&self) -> Vec<u32> {
        Side::ALL
            .map(|side| list_napi_threads(&side.get_load_interface()))
            .concat()
    }

    /// Gives the load's receive thread of each link one of `cores`.
    pub fn pin_load_threads(&self, cores: [usize; 2]) {
        for (thread_id, core) in self.list_load_threads().into_iter().zip(cores) {
            pin_thread(thread_id, &[core]);
        }
    }
}

impl Drop for Topology {
    fn drop(&mut self) {
        // A deleted namespace loses its devices later, and the next run would find their threads.
        for side in Side::ALL {
            (self
                .gateway
                .start(&format!("ip link delete {}", side.get_gateway_interface())))
            .wait_for_exit();
        }
    }
}

fn set_queue_count(namespace: &Namespace, device: &str, queue_count: usize) {
    if queue_count == 1 {
        return;
    }
    namespace.run(&format!(
        "ethtool --set-channels {device} rx {queue_count} tx {queue_count}"
    ));
    for queue in 0..queue_count {
        let mask: u32 = (queue..32).step_by(queue_count).map(|core| 1 << core).sum();
        set_device_attribute(
            namespace,
            device,
            &format!("queues/tx-{queue}/xps_cpus"),
            format!("{mask:x}"),
        );
    }
}

fn set_device_attribute(
    namespace: &Namespace,
    device: &str,
    name: &str,
    value: impl std::fmt::Display,
) {
    // Only `ip netns exec` mounts the namespace's own sysfs.
    let script = format!("echo {value} > /sys/class/net/{device}/{name}");
    let mut command = Command::new("ip");
    command.args(["netns", "exec", namespace.get_name(), "sh", "-c", &script]);
    namespace.spawn(&mut command).wait_for_success();
}

fn list_napi_threads(device: &str) -> Vec<u32> {
    let thread_ids = pumice_testbed::cpu::list_napi_threads(device);
    assert!(!thread_ids.is_empty(), "{device} has no NAPI thread");
    thread_ids
}
