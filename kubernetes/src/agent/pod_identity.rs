//! The kernel's evidence that an address still belongs to the same pod, which needs no API server.

use std::net::IpAddr;

use pumice_io::tun::PeerNamespace;
use serde::{Deserialize, Serialize};

use super::pod_interface::PodInterface;

/// An object that a CNI plugin deletes with the pod, and creates anew for the address's next pod.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PodIdentity {
    Interface(PodInterface),
    /// The address in the pod's own network namespace, for a pod behind a device that others share. The next pod
    /// can have the same `namespace_id`, but not the same `assignment_time`.
    Address {
        ip: IpAddr,
        namespace_id: i32,
        assignment_time: u32,
    },
}

impl PodIdentity {
    pub fn find(ip: IpAddr) -> Option<Self> {
        (PodInterface::find(ip).map(Self::Interface)).or_else(|| Self::find_address(ip))
    }

    /// `None` unless exactly one namespace has `ip`.
    fn find_address(ip: IpAddr) -> Option<Self> {
        let namespaces = PeerNamespace::list_all().ok()?;
        let mut identities = namespaces.into_iter().filter_map(|namespace| {
            Some(Self::Address {
                ip,
                namespace_id: namespace.0,
                assignment_time: namespace.find_assignment_time(ip).ok()??,
            })
        });
        identities.next().filter(|_| identities.next().is_none())
    }

    /// Whether the kernel reports that the object no longer exists.
    pub fn is_deleted(&self) -> bool {
        match *self {
            Self::Interface(ref interface) => interface.is_deleted(),
            Self::Address {
                ip,
                namespace_id,
                assignment_time,
            } => (PeerNamespace(namespace_id).find_assignment_time(ip))
                .is_ok_and(|time| time != Some(assignment_time)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;
    use std::time::Duration;

    use pumice_testbed::{Namespace, check_requirements, wait_until};

    use super::*;

    #[test]
    fn next_pod_behind_a_shared_device_has_another_identity() {
        if !check_requirements(&[]) {
            return;
        }
        let ips = ["10.244.0.2", "fd44::2"].map(|ip| ip.parse::<IpAddr>().unwrap());
        // No route leads to a port of Open vSwitch. A macvlan has no end on the node.
        for kind in ["veth peer", "macvlan"] {
            let node = Namespace::create("node");
            let _guard = node.enter();
            node.run("ip link add shared up type veth");
            node.run("ip address add 10.244.0.1/24 dev shared");
            node.run("ip address add fd44::1/64 dev shared");
            let mut former_identities = Vec::<PodIdentity>::new();
            for _ in 0..2 {
                let pod = Namespace::create("pod");
                let name = pod.get_name();
                if kind == "macvlan" {
                    node.run(&format!(
                        "ip link add eth0 link shared netns {name} type {kind}"
                    ));
                    let file = std::fs::File::open(format!("/run/netns/{name}")).unwrap();
                    PeerNamespace::assign_id(file.as_fd()).unwrap();
                } else {
                    node.run(&format!("ip link add port type {kind} eth0 netns {name}"));
                }
                for ip in ips {
                    pod.run(&format!("ip address add {ip} dev eth0"));
                }
                assert!(former_identities.iter().all(PodIdentity::is_deleted));
                former_identities = Vec::from(ips.map(|ip| PodIdentity::find(ip).unwrap()));
                assert!(!former_identities.iter().any(PodIdentity::is_deleted));
                // Two ticks of the clock of `assignment_time`.
                std::thread::sleep(Duration::from_millis(20));
                pod.run("ip link delete eth0");
                assert!(former_identities.iter().all(PodIdentity::is_deleted));
                drop(pod);
                wait_until("the identifier is free for the next pod", || {
                    PeerNamespace::list_all().unwrap().is_empty()
                });
                assert!(former_identities.iter().all(PodIdentity::is_deleted));
            }
        }
    }
}
