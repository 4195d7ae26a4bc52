//! The node's device for one pod, such as its end of a veth pair. It identifies the pod without the API server, since a CNI plugin deletes it
//! with the pod, and gives the address's next pod another one.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};

use pumice_io::tun::Device;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::programs::run_program;

/// The port of the discard service (RFC 863).
const DISCARD_PORT: u16 = 9;

/// Some plugins repeat a name, and others an index, so both must match.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PodInterface {
    pub name: String,
    pub index: u32,
}

impl PodInterface {
    /// The device through which the node reaches `ip`, directly or as the port of a bridge, unless pods may share it.
    pub fn find(ip: IpAddr) -> Option<Self> {
        let route = query_first_object(&format!("ip -json route get fibmatch {ip}"))?;
        if route.get("gateway").or(route.get("via")).is_some() {
            return None;
        }
        let mut link = query_link(route["dev"].as_str()?)?;
        let is_bridged = link["linkinfo"]["info_kind"] == "bridge";
        if is_bridged {
            let bridge = link["ifname"].as_str()?;
            link = find_bridge_port(bridge, ip).or_else(|| {
                solicit_neighbour(ip).ok()?;
                find_bridge_port(bridge, ip)
            })?;
        }
        let is_exclusive = match link["linkinfo"]["info_kind"].as_str()? {
            // A pair with both ends in the node's namespace leads to no particular pod.
            "veth" | "netkit" => link.get("link_netnsid").is_some(),
            // A route for a whole prefix can lead to a switch in user space.
            "tun" => is_bridged || route["dst"].as_str()?.parse() == Ok(ip),
            _ => false,
        };
        is_exclusive.then_some(Self {
            name: link["ifname"].as_str()?.to_owned(),
            index: link["ifindex"].as_u64()?.try_into().ok()?,
        })
    }

    /// Whether the kernel reports that the device no longer exists.
    pub fn is_deleted(&self) -> bool {
        Device::find(&self.name)
            .is_ok_and(|device| device.is_none_or(|own| own.get_index() != self.index))
    }
}

fn find_bridge_port(bridge: &str, ip: IpAddr) -> Option<Value> {
    let neighbour = query_first_object(&format!("ip -json neighbour show {ip} dev {bridge}"))?;
    let mac_address = neighbour["lladdr"].as_str()?;
    let entry = query_first_object(&format!("bridge -json fdb get {mac_address} br {bridge}"))?;
    query_link(entry["ifname"].as_str()?)
}

/// Sends an empty datagram to `ip`, so that the kernel and the bridge learn a silent pod's MAC address.
fn solicit_neighbour(ip: IpAddr) -> std::io::Result<usize> {
    let source: IpAddr = match ip {
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    UdpSocket::bind((source, 0))?.send_to(&[], (ip, DISCARD_PORT))
}

fn query_link(name: &str) -> Option<Value> {
    query_first_object(&format!("ip -json -details link show dev {name}"))
}

/// The first element of the JSON array that `command_line` prints.
fn query_first_object(command_line: &str) -> Option<Value> {
    let output = run_program(command_line, "").ok()?;
    (serde_json::from_str::<Vec<Value>>(&output)
        .ok()?
        .into_iter())
    .next()
}

#[cfg(test)]
mod tests {
    use pumice_testbed::{Namespace, check_requirements};

    use super::*;

    #[test]
    fn next_pod_with_an_address_has_another_interface() {
        if !check_requirements(&["bridge"]) {
            return;
        }
        let node_addresses = ["10.244.0.1/24", "fd44::1/64"];
        let pod_ips = ["10.244.0.2", "fd44::2"].map(|ip| ip.parse::<IpAddr>().unwrap());
        for has_bridge in [false, true] {
            let node = Namespace::create("node");
            let _guard = node.enter();
            node.run("ip link add pods up type bridge");
            for address in node_addresses.iter().filter(|_| has_bridge) {
                node.run(&format!("ip address add {address} dev pods"));
            }
            let mut former_interface: Option<PodInterface> = None;
            for _ in 0..2 {
                let pod = Namespace::create("pod");
                let addresses = if has_bridge { &[][..] } else { &node_addresses };
                let pod_addresses = ["10.244.0.2/24", "fd44::2/64"];
                node.connect("pod", addresses, &pod, "eth0", &pod_addresses);
                if has_bridge {
                    node.run("ip link set pod master pods");
                }
                let [interface, ipv6_interface] = pod_ips.map(|ip| {
                    pumice_testbed::wait_for_value("the interface is found", || {
                        PodInterface::find(ip)
                    })
                });
                assert_eq!((&*interface.name, &interface), ("pod", &ipv6_interface));
                assert!(!interface.is_deleted());
                assert!(former_interface.is_none_or(|own| own.is_deleted()));
                node.run("ip link delete pod");
                assert_eq!(pod_ips.map(PodInterface::find), [None, None]);
                node.run("ip neighbour flush dev pods");
                former_interface = Some(interface);
            }
        }
    }
}
