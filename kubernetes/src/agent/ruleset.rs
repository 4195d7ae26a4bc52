//! The nftables scripts that translate between the TUN devices and the pods.
//!
//! Each connection through a device has that group's mark. Packets toward the device get it too, and a policy
//! rule routes by it, since a pod's packet is routed before its source becomes the inner address.

use std::collections::BTreeSet;
use std::net::IpAddr;

use pumice_wire::{Protocol, ServiceId};

use super::plan::{LocalService, Plan};
use super::routing::{MARK_MASK, format_device_name, get_mark};
use crate::programs::{format_family, format_table_deletion};
use crate::settings::{EgressRule, SERVICE_GROUP, Settings, is_ipv4};

pub const TABLE_NAME: &str = "pumice";
pub const TIMEOUT_TABLE_NAME: &str = "pumice-timeouts";
/// A service's default `idle_timeout`, which exceeds an outbound flow's. The kernel's own timeouts are 30 s and 120 s.
const UDP_TIMEOUT_SECONDS: u32 = 300;
const HASH_RANGE: usize = 1 << 16;

/// The script that replaces the whole table.
pub fn format_table(settings: &Settings, plan: &Plan) -> String {
    let device = format_device_name(SERVICE_GROUP);
    let format_marking = |group, direction| {
        let mark = get_mark(group);
        let statement = format_mark_statement("meta", group);
        format!("ct direction {direction} ct mark & {MARK_MASK} == {mark} {statement}\n")
    };
    let reply_marking = format_marking(SERVICE_GROUP, "reply");
    let [mut egress_marking, mut egress_chains, mut masquerading] = [const { String::new() }; 3];
    let mut input_filter = format!("iifname {device:?} jump untranslated\n");
    let mut output_filter = String::new();
    for rule in &settings.egress {
        let (device, mark) = (format_device_name(rule.id), get_mark(rule.id));
        for family in ["ip", "ip6"] {
            egress_marking += &format!(
                "ct mark & {MARK_MASK} == {mark} ct original {family} saddr @unconfirmed-{family} jump unconfirmed\n"
            );
        }
        egress_marking += &format_marking(rule.id, "original");
        egress_chains += &format_egress_chain(rule);
        masquerading += &format!("oifname {device:?} masquerade\n");
        input_filter += &format!("iifname {device:?} jump untranslated\n");
        output_filter += &format!("oifname {device:?} ct mark & {MARK_MASK} != {mark} drop\n");
    }
    let exemptions = String::from_iter(settings.iter_exempt_prefixes().map(|prefix| {
        format!(
            "{} daddr {} return\n",
            format_family(is_ipv4(prefix)),
            prefix.0
        )
    }));
    let node_family = format_family(is_ipv4(settings.node_subnet));
    let node_subnet = settings.node_subnet.0;
    let (deletion, service_marking) = (
        format_table_deletion(TABLE_NAME),
        format_mark_statement("ct", SERVICE_GROUP),
    );
    // Services are translated before kube-proxy's rules, and egress is selected after them, by the real
    // destination. `untranslated` keeps clients from the node's own servers, and its RST sends a SYN to
    // another node. `unconfirmed` spares established TCP, which another pod cannot continue.
    let table = format!(
        "{deletion}table inet {TABLE_NAME} {{
            map services {{ type inet_proto . inet_service : verdict; }}
            map egress-ip {{ type ipv4_addr : verdict; }}
            map egress-ip6 {{ type ipv6_addr : verdict; }}
            set cluster-hosts {{ typeof {node_family} daddr; flags interval; elements = {{ {node_subnet} }}; }}
            set unconfirmed-ip {{ type ipv4_addr; }}
            set unconfirmed-ip6 {{ type ipv6_addr; }}
            chain unconfirmed {{
                ct state new drop
                ct state established meta l4proto != tcp drop
            }}
            chain untranslated {{
                ct status dnat return
                ct state invalid drop
                meta l4proto tcp reject with tcp reset
                meta l4proto udp reject
            }}
            chain refused {{
                meta l4proto tcp reject with tcp reset
                reject with icmpx admin-prohibited
            }}
            {egress_chains}
            chain select-egress {{
                fib daddr type != unicast return
                {exemptions}
                {node_family} daddr @cluster-hosts return
                ip saddr vmap @egress-ip
                ip6 saddr vmap @egress-ip6
            }}
            chain translate {{
                type nat hook prerouting priority dstnat - 10;
                iifname {device:?} {service_marking} meta l4proto . th dport vmap @services
            }}
            chain mark-forwarded {{
                type filter hook prerouting priority dstnat + 10;
                ct state new ct mark & {MARK_MASK} == 0 jump select-egress
                {reply_marking}{egress_marking}
            }}
            chain mark-local {{
                type route hook output priority mangle;
                {reply_marking}
            }}
            chain filter-input {{
                type filter hook input priority filter;
                {input_filter}
            }}
            chain filter-egress {{
                type filter hook postrouting priority filter;
                {output_filter}
            }}
            chain translate-egress {{
                type nat hook postrouting priority srcnat - 10;
                {masquerading}
            }}
        }}\n"
    );
    table + &format_timeout_table() + &format_changes(settings, &Plan::default(), plan)
}

/// The script that makes the tracking entry of each marked UDP flow last as long as the flow. This table is
/// never replaced, since existing entries lose a timeout policy that is deleted.
fn format_timeout_table() -> String {
    format!(
        "add table inet {TIMEOUT_TABLE_NAME}
        flush table inet {TIMEOUT_TABLE_NAME}
        table inet {TIMEOUT_TABLE_NAME} {{
            ct timeout udp-flow {{
                protocol udp;
                policy = {{ unreplied: {UDP_TIMEOUT_SECONDS}, replied: {UDP_TIMEOUT_SECONDS} }};
            }}
            chain set-timeout {{
                type filter hook prerouting priority dstnat + 20;
                meta l4proto udp ct state new ct mark & {MARK_MASK} != 0 ct timeout set \"udp-flow\"
            }}
        }}\n"
    )
}

/// The script that turns the table of `old` into that of `new`. It is empty if they have the same.
pub fn format_changes(settings: &Settings, old: &Plan, new: &Plan) -> String {
    let (table, mut script) = (format!("inet {TABLE_NAME}"), String::new());
    let format_key =
        |service: &LocalService| format!("{} . {}", service.protocol as u8, service.local_port);
    for (name, service) in &old.services {
        if !new.services.contains_key(name) {
            let (key, chain) = (
                format_key(service),
                format!("{table} port-{}", service.local_port),
            );
            script += &format!("delete element {table} services {{ {key} }}\n");
            script += &format!("flush chain {chain}\ndelete chain {chain}\n");
        }
    }
    for (name, service) in &new.services {
        let (key, chain) = (format_key(service), format!("port-{}", service.local_port));
        script += &match old.services.get(name) {
            Some(old_service) if old_service == service => continue,
            Some(_) => format!("flush chain {table} {chain}\n"),
            None => format!(
                "add chain {table} {chain}\nadd element {table} services {{ {key} : goto {chain} }}\n"
            ),
        };
        for rule in iter_pod_rules(service) {
            script += &format!("add rule {table} {chain} {rule}\n");
        }
    }
    let addresses: BTreeSet<&IpAddr> = old
        .egress_pods
        .keys()
        .chain(new.egress_pods.keys())
        .collect();
    for ip in
        (addresses.into_iter()).filter(|ip| old.egress_pods.get(ip) != new.egress_pods.get(ip))
    {
        let map = format!("{table} egress-{}", format_family(ip.is_ipv4()));
        if old.egress_pods.contains_key(ip) {
            script += &format!("delete element {map} {{ {ip} }}\n");
        }
        if let Some(&group) = new.egress_pods.get(ip) {
            // A saved plan can name a rule that the settings no longer have.
            let rule = settings.egress.iter().find(|rule| Some(rule.id) == group);
            let chain = rule.map_or("refused".to_owned(), |rule| format!("egress-{}", rule.id));
            script += &format!("add element {map} {{ {ip} : goto {chain} }}\n");
        }
    }
    if old.cluster_hosts != new.cluster_hosts {
        let mut elements = Vec::from_iter(
            (new.cluster_hosts.iter())
                // A saved plan can be of another `nodeSubnet`.
                .filter(|ip| settings.node_subnet.0.contains(*ip))
                .map(IpAddr::to_string),
        );
        if elements.is_empty() {
            elements.push(settings.node_subnet.0.to_string());
        }
        let (set, elements) = (format!("{table} cluster-hosts"), elements.join(", "));
        script += &format!("flush set {set}\nadd element {set} {{ {elements} }}\n");
    }
    let [old_addresses, new_addresses] = [old, new].map(Plan::list_unconfirmed_addresses);
    for ip in old_addresses.symmetric_difference(&new_addresses) {
        let verb = if new_addresses.contains(ip) {
            "add"
        } else {
            "delete"
        };
        let family = format_family(ip.is_ipv4());
        script += &format!("{verb} element {table} unconfirmed-{family} {{ {ip} }}\n");
    }
    script
}

/// Each pod in turn takes its share of the flows that remain, by a hash with a seed of its own. So a flow whose
/// tracking entry has expired returns to its pod, and a change of the pods moves few clients.
fn iter_pod_rules(service: &LocalService) -> impl Iterator<Item = String> {
    let remaining_counts = (1..=usize::from(service.get_weight())).rev();
    (service.iter_ready_pods().zip(remaining_counts)).map(|(pod, remaining_count)| {
        let (family, protocol) = (format_family(pod.is_ipv4()), service.protocol as u8);
        let port_key = if service.has_affinity { "" } else { " . th sport" };
        let seed = ServiceId::from_name(&pod.ip().to_string()).0 as u32;
        let threshold = HASH_RANGE / remaining_count - 1;
        format!(
            "meta l4proto {protocol} jhash {family} saddr{port_key} mod {HASH_RANGE} seed {seed} <= {threshold} dnat {family} to {pod}"
        )
    })
}

fn format_mark_statement(kind: &str, group: u8) -> String {
    format!(
        "{kind} mark set {kind} mark & {:#x} | {}",
        !MARK_MASK,
        get_mark(group)
    )
}

/// The chain that marks the flows of `rule`. It leaves other protocols and destinations on their former path.
fn format_egress_chain(rule: &EgressRule) -> String {
    let mut rules = String::new();
    let statement = format_mark_statement("ct", rule.id);
    for protocol in rule.list_protocols() {
        let protocol_names = match protocol {
            Protocol::Tcp => "tcp",
            Protocol::Udp => "udp",
            Protocol::Icmp => "{ icmp, ipv6-icmp }",
        };
        let mut add_rule = |selector: &str| {
            rules += &format!("meta l4proto {protocol_names} {selector} {statement}\n");
        };
        let Some(destinations) = &rule.destinations else {
            add_rule("");
            continue;
        };
        for destination in destinations {
            let prefix = destination.prefix.to_canonical();
            let selector = format!("{} daddr {prefix}", format_family(prefix.addr().is_ipv4()));
            match destination
                .ports
                .as_ref()
                .map(|ports| (ports.0.start(), ports.0.end()))
            {
                None => add_rule(&selector),
                Some(_) if protocol == Protocol::Icmp => {}
                Some((first, last)) => add_rule(&format!(
                    "{selector} th dport >= {first} th dport <= {last}"
                )),
            }
        }
    }
    format!("chain egress-{} {{\n{rules}}}\n", rule.id)
}
