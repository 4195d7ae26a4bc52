//! A network namespace that is deleted on drop.

use std::fs::File;
use std::marker::PhantomData;
use std::os::fd::AsFd;
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::{DelayedLink, Process};

/// A network namespace with a unique name and a running loopback device.
#[derive(Debug)]
pub struct Namespace {
    name: String,
    file: File,
    has_name: bool,
}

/// Returns the thread to its previous namespace on drop.
#[must_use]
pub struct NamespaceGuard {
    previous: File,
    not_send: PhantomData<*const ()>,
}

impl Namespace {
    /// Creates a namespace whose name ends with `label`.
    pub fn create(label: &str) -> Self {
        Self::try_create(label).unwrap_or_else(|cause| panic!("cannot create {label}: {cause}"))
    }

    /// Like [`create`](Self::create), but returns the cause of a failure.
    pub fn try_create(label: &str) -> Result<Self, String> {
        static NEXT_NUMBER: AtomicU32 = AtomicU32::new(0);
        let number = NEXT_NUMBER.fetch_add(1, Ordering::Relaxed);
        let name = format!("pumice-{}-{number}-{label}", std::process::id());
        let output = Command::new("ip").args(["netns", "add", &name]).output();
        let output = output.map_err(|error| format!("cannot run `ip`: {error}"))?;
        if !output.status.success() {
            return Err(String::from_utf8_lossy(&output.stderr).into_owned());
        }
        let namespace = Self {
            file: File::open(format!("/run/netns/{name}")).map_err(|error| error.to_string())?,
            name,
            has_name: true,
        };
        namespace.run("ip link set lo up");
        namespace.set_sysctl("net/ipv6/conf/default/accept_dad", "0");
        Ok(namespace)
    }

    /// The name that `ip netns` knows.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Deletes the name. The kernel then removes the namespace even if this process is killed.
    pub fn delete_name(&mut self) {
        if std::mem::take(&mut self.has_name) {
            // A panic in `drop` would hide the failure of a test.
            let _ = Command::new("ip")
                .args(["netns", "delete", &self.name])
                .status();
        }
    }

    /// Moves the calling thread here. Its new sockets, threads and child processes stay here.
    pub fn enter(&self) -> NamespaceGuard {
        let previous = File::open("/proc/thread-self/ns/net").unwrap();
        move_into_link_name_space(self.file.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
        NamespaceGuard {
            previous,
            not_send: PhantomData,
        }
    }

    /// Calls `action` on the calling thread, inside this namespace.
    pub fn call<T>(&self, action: impl FnOnce() -> T) -> T {
        let _guard = self.enter();
        action()
    }

    /// Starts `command` here. The calling thread must outlive the process.
    pub fn spawn(&self, command: &mut Command) -> Process {
        self.call(|| Process::spawn(command))
    }

    /// Starts the words of `command_line` here, without a shell.
    pub fn start(&self, command_line: &str) -> Process {
        self.spawn(&mut parse_command(command_line))
    }

    /// Runs the words of `command_line` here, asserts success, and returns the output.
    #[track_caller]
    pub fn run(&self, command_line: &str) -> String {
        let spawn = || Process::spawn_without_fork(&mut parse_command(command_line));
        self.call(spawn).wait_for_success()
    }

    /// Writes `value` to `/proc/sys/{key}`, where `key` starts with `net/`.
    pub fn set_sysctl(&self, key: &str, value: &str) {
        assert!(key.starts_with("net/"), "{key} is not per namespace");
        let result = self.call(|| std::fs::write(format!("/proc/sys/{key}"), value));
        result.unwrap_or_else(|error| panic!("cannot set {key}: {error}"));
    }

    /// Makes this namespace a router for both IP versions.
    pub fn enable_forwarding(&self) {
        self.set_sysctl("net/ipv4/ip_forward", "1");
        self.set_sysctl("net/ipv6/conf/all/forwarding", "1");
    }

    /// Gives the veth `device` a receive ring, without which it drops the frames of its peer's XDP program.
    pub fn enable_napi(&self, device: &str) {
        self.run(&format!("ethtool --offload {device} gro on"));
    }

    /// Creates a host at `10.9.subnet.2` and `fd09:subnet::2`, with strict reverse-path filtering, whose
    /// default routes lead to this namespace's `device`.
    pub fn add_host(&self, device: &str, subnet: usize) -> Self {
        let host = Self::create(device);
        let [near, far] = list_subnet_addresses(subnet);
        self.connect(
            device,
            &[&near[0], &near[1]],
            &host,
            "eth0",
            &[&far[0], &far[1]],
        );
        host.add_default_routes(subnet);
        host
    }

    /// Like [`Self::add_host`], over a link with `round_trip`.
    pub fn add_distant_host(
        &self,
        device: &str,
        subnet: usize,
        round_trip: Duration,
    ) -> (Self, DelayedLink) {
        let host = Self::create(device);
        let ends = [(self, device), (&host, "eth0")];
        let link = DelayedLink::start(ends, round_trip);
        for ((namespace, device), addresses) in ends.iter().zip(list_subnet_addresses(subnet)) {
            for address in addresses {
                namespace.run(&format!("ip address add {address} dev {device}"));
            }
        }
        host.add_default_routes(subnet);
        (host, link)
    }

    fn add_default_routes(&self, subnet: usize) {
        self.run(&format!("ip route add default via 10.9.{subnet}.1"));
        self.run(&format!("ip route add default via fd09:{subnet}::1"));
        self.set_sysctl("net/ipv4/conf/all/rp_filter", "1");
    }

    /// Joins this namespace and `peer` with a veth pair. Each address has a prefix length.
    pub fn connect(
        &self,
        device: &str,
        addresses: &[&str],
        peer: &Self,
        peer_device: &str,
        peer_addresses: &[&str],
    ) {
        self.run(&format!(
            "ip link add {device} type veth peer name {peer_device} netns {}",
            peer.name
        ));
        let ends = [
            (self, device, addresses),
            (peer, peer_device, peer_addresses),
        ];
        for (namespace, device, addresses) in ends {
            for address in addresses {
                namespace.run(&format!("ip address add {address} dev {device}"));
            }
            namespace.run(&format!("ip link set {device} up"));
        }
        for (namespace, device, _) in ends {
            let command_line = format!("ip link show {device}");
            crate::wait_until("the link has carrier", || {
                namespace.run(&command_line).contains("state UP")
            });
        }
    }
}

/// The router's addresses, and the host's.
fn list_subnet_addresses(subnet: usize) -> [[String; 2]; 2] {
    [1, 2].map(|number| {
        [
            format!("10.9.{subnet}.{number}/24"),
            format!("fd09:{subnet}::{number}/64"),
        ]
    })
}

fn parse_command(command_line: &str) -> Command {
    let mut words = command_line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    command.args(words);
    command
}

impl Drop for Namespace {
    fn drop(&mut self) {
        self.delete_name();
    }
}

impl Drop for NamespaceGuard {
    fn drop(&mut self) {
        move_into_link_name_space(self.previous.as_fd(), Some(LinkNameSpaceType::Network))
            .expect("cannot return to the previous network namespace");
    }
}
