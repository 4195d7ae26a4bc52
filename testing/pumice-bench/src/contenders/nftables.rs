//! Linux NAT. Only a flow's first packet runs the rules, and conntrack translates the others.

use std::fs;
use std::path::Path;

use pumice_testbed::Namespace;

use crate::topology::{GATEWAY_ADDRESS, get_backend_address};

/// The flows that conntrack holds. The limit is the machine's, which the benchmark does not change.
pub(super) fn read_flow_limit() -> u32 {
    let text = fs::read_to_string("/proc/sys/net/netfilter/nf_conntrack_max").unwrap();
    text.trim().parse::<u32>().unwrap() / 1000 * 1000
}

pub(super) fn install_rules(namespace: &Namespace, directory: &Path, backend_count: u16) {
    let format_element = |number| format!("{} : {}", number - 1, get_backend_address(number).ip());
    let elements: Vec<_> = (1..=backend_count).map(format_element).collect();
    let (elements, backend_port) = (elements.join(", "), get_backend_address(1).port());
    let (ip, port) = (GATEWAY_ADDRESS.ip(), GATEWAY_ADDRESS.port());
    let rules = format!(
        "table ip balancer {{
            chain prerouting {{
                type nat hook prerouting priority dstnat;
                ip daddr {ip} meta l4proto {{ tcp, udp }} th dport {port} dnat to jhash ip saddr mod {backend_count} map {{ {elements} }} : {backend_port}
            }}
            chain postrouting {{
                type nat hook postrouting priority srcnat;
                snat to 10.1.1.1
            }}
        }}"
    );
    let path = directory.join("rules.nft");
    fs::write(&path, rules).unwrap();
    namespace.run(&format!("nft --file {}", path.display()));
    namespace.enable_forwarding();
    for (key, value) in [
        ("netfilter/nf_conntrack_udp_timeout", "3600"),
        ("netfilter/nf_conntrack_udp_timeout_stream", "3600"),
        // As short as Pumice's, since the default of 120 s would fill the table.
        ("netfilter/nf_conntrack_tcp_timeout_time_wait", "1"),
        ("netfilter/nf_conntrack_checksum", "0"),
        ("netfilter/nf_conntrack_events", "0"),
        ("ipv4/ip_early_demux", "0"),
    ] {
        namespace.set_sysctl(&format!("net/{key}"), value);
    }
}
