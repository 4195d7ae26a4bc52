//! Sees at the switch and the router which gateway gets each flow, without asking the gateways.

use std::collections::HashMap;
use std::net::SocketAddr;

use pumice_testbed::{Namespace, RoutingMonitor};
use serde_json::Value;

/// The port of gateway 0 has this number, and the router's has 1.
const FIRST_GATEWAY_PORT: usize = 2;

/// Runs `action`, and returns the gateway to which `switch` has passed each client's segments meanwhile.
pub fn record_gateways(switch: &Namespace, action: impl FnOnce()) -> HashMap<SocketAddr, usize> {
    let versions = [("ip", "ipv4_addr"), ("ip6", "ipv6_addr")];
    switch.run("nft add table bridge survey ; add chain bridge survey forward { type filter hook forward priority 0 ; }");
    for (name, address_type) in versions {
        switch.run(&format!(
            "nft add set bridge survey {name}_flows {{ type {address_type} . inet_service . ifname ; size 1000000 ; flags dynamic ; }} ; \
             add rule bridge survey forward iifname port1 tcp dport 80 add @{name}_flows {{ {name} saddr . tcp sport . oifname }}"
        ));
    }
    action();
    switch.run("nft flush chain bridge survey forward");
    let listing = switch.run("nft --json list table bridge survey");
    switch.run("nft delete table bridge survey");
    let listing: Value = serde_json::from_str(&listing).unwrap();
    let objects = listing["nftables"].as_array().unwrap().iter();
    let elements = objects.filter_map(|object| object["set"]["elem"].as_array());
    let parse_element = |element: &Value| {
        let fields = &element["concat"];
        let (ip, port) = (fields[0].as_str()?.parse().ok()?, fields[1].as_u64()?);
        let number: usize = fields[2].as_str()?.strip_prefix("port")?.parse().ok()?;
        Some((
            SocketAddr::new(ip, port as u16),
            number - FIRST_GATEWAY_PORT,
        ))
    };
    (elements.flatten().map(parse_element).collect::<Option<_>>()).expect("a malformed element")
}

/// The packets that each device of `host` has dropped in each direction. Routed links share one name.
pub fn list_device_drops(host: &Namespace) -> Vec<(String, u64)> {
    let links: Vec<Value> = serde_json::from_str(&host.run("ip -json -stats link")).unwrap();
    let drops = links.iter().flat_map(|link| {
        let name = link["ifname"].as_str().unwrap();
        let name = if name.starts_with("link") {
            "link"
        } else {
            name
        };
        ["rx", "tx"].map(|direction| {
            let count = link["stats64"][direction]["dropped"].as_u64().unwrap();
            (format!("{name} {direction}"), count)
        })
    });
    drops.collect()
}

/// Counts the changes of `router`'s choice of gateways since the start of `monitor`, however brief.
pub fn count_router_changes(router: &Namespace, monitor: RoutingMonitor) -> usize {
    let first_state = monitor.first_state.clone();
    count_changes(&(first_state.clone() + &monitor.stop(router))) - count_changes(&first_state)
}

/// The lines of `output` about BIRD's table, and those that give a neighbour another MAC address.
fn count_changes(output: &str) -> usize {
    let mut mac_addresses = HashMap::new();
    let is_change = |line: &&str| {
        let Some((key, rest)) = line.split_once(" lladdr ") else {
            return line.contains(" table 74 ");
        };
        let new = rest.split(' ').next().map(str::to_owned);
        (mac_addresses.insert(key.to_owned(), new.clone())).is_some_and(|old| old != new)
    };
    output.lines().filter(is_change).count()
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_new_mac_addresses_and_birds_routes_are_changes() {
        let output = "10.1.1.128 dev eth0 lladdr 02:00:00:00:00:02 REACHABLE\n\
            10.1.1.129 dev eth0 lladdr 02:00:00:00:00:03 REACHABLE\n\
            10.1.1.128 dev eth0 lladdr 02:00:00:00:00:02 STALE\n\
            10.1.1.128 dev eth0 lladdr 02:00:00:00:00:04 STALE\n\
            blackhole 100.64.0.0/10\n\
            192.0.2.1 via 10.1.1.3 dev eth0 table 74 proto bird metric 32\n";
        assert_eq!(super::count_changes(output), 2);
    }
}
