//! Finds the link of each floating address.

use std::collections::BTreeMap;
use std::net::IpAddr;

use ipnet::IpNet;

use super::heartbeat::MAX_PREFIX_COUNT;
use super::neighbor::{MacAddress, Request};
use crate::config::check_floating_prefixes;
use crate::failover::host_links::HostLinks;

/// What a gateway does on one link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct LinkPlan {
    pub interface_name: String,
    pub mac_address: MacAddress,
    pub prefixes: Vec<IpNet>,
    /// For each default router on the link, a request for its address from one of the host's own.
    pub router_queries: Vec<Request>,
}

/// The plans by interface index, and the reason why a prefix is left out. A prefix that is on no link is
/// an error only if `is_each_required`, or if all are.
pub(super) fn plan_links(
    prefixes: &[IpNet],
    is_each_required: bool,
    host: &HostLinks,
) -> (BTreeMap<u32, LinkPlan>, Option<String>) {
    let (mut plans, mut failure) = (BTreeMap::<u32, LinkPlan>::new(), None);
    let routers = host
        .default_paths
        .iter()
        .flatten()
        .filter_map(|path| path.router);
    let taken_ips =
        Vec::from_iter((host.addresses.iter().map(|address| address.prefix.addr())).chain(routers));
    for &prefix in prefixes {
        let link = host.addresses.iter().find_map(|address| {
            let interface = host.interfaces.get(&address.device_index)?;
            let mac_address =
                (interface.mac_address).filter(|_| address.prefix.contains(&prefix))?;
            Some((address.device_index, interface, mac_address))
        });
        let Some((index, interface, mac_address)) = link else {
            if is_each_required {
                failure = Some(format!("{prefix} is in no subnet of an Ethernet interface"));
            }
            continue;
        };
        if let Some(ip) = taken_ips.iter().find(|ip| prefix.contains(*ip)) {
            failure = Some(format!(
                "{prefix} contains {ip}, an address of this host or its router"
            ));
            continue;
        }
        let plan = plans.entry(index).or_insert_with(|| LinkPlan {
            interface_name: interface.name.clone(),
            mac_address,
            prefixes: Vec::new(),
            router_queries: list_router_queries(index, host),
        });
        plan.prefixes.push(prefix);
    }
    if plans.is_empty() && !prefixes.is_empty() {
        failure.get_or_insert_with(|| {
            "no service or egress address is in a subnet of this host; set `floating.next_hops`"
                .into()
        });
    }
    for plan in plans.values_mut() {
        // Small prefixes come first, so that one oversized egress prefix does not displace the services.
        plan.prefixes = IpNet::aggregate(&plan.prefixes);
        plan.prefixes
            .sort_by_key(|prefix| prefix.max_prefix_len() - prefix.prefix_len());
        while let Err(cause) = check_floating_prefixes(&plan.prefixes) {
            failure = Some(format!(
                "{}: {cause}; set `floating.next_hops`",
                plan.interface_name
            ));
            plan.prefixes
                .truncate((plan.prefixes.len() - 1).min(MAX_PREFIX_COUNT));
        }
    }
    (plans, failure)
}

fn list_router_queries(interface_index: u32, host: &HostLinks) -> Vec<Request> {
    let paths = (host.default_paths.iter().flatten())
        .filter(|path| path.interface_index == interface_index);
    let build_query = |target: IpAddr| {
        let source = host.addresses.iter().find(|address| {
            address.device_index == interface_index && address.prefix.contains(&target)
        })?;
        let source = source.prefix.addr();
        Some(Request { source, target })
    };
    Vec::from_iter(paths.filter_map(|path| build_query(path.router?)))
}

#[cfg(test)]
mod tests {
    use pumice_io::tun::{HostAddress, Interface, RoutePath};

    use super::*;

    /// The planned prefixes, and the failure.
    fn run_plan(prefixes: &str, is_each_required: bool) -> (String, String) {
        let addresses = ["10.1.1.2/24", "fd01:1::2/64"].map(|prefix| HostAddress {
            device_index: 2,
            prefix: prefix.parse().unwrap(),
        });
        let path = RoutePath {
            interface_index: 2,
            router: "10.1.1.1".parse().ok(),
        };
        let interface = Interface {
            name: "eth0".into(),
            has_carrier: true,
            mac_address: Some([2; 6]),
        };
        let host = HostLinks {
            addresses: addresses.into(),
            default_paths: [vec![path], Vec::new()],
            interfaces: [(2, interface)].into(),
        };
        let prefixes = Vec::from_iter(
            prefixes
                .split_whitespace()
                .map(|text| text.parse().unwrap()),
        );
        let (plans, failure) = plan_links(&prefixes, is_each_required, &host);
        assert!(plans.values().all(|plan| plan.router_queries.len() == 1));
        let planned = plans
            .values()
            .flat_map(|plan| &plan.prefixes)
            .map(IpNet::to_string);
        (
            Vec::from_iter(planned).join(" "),
            failure.unwrap_or_default(),
        )
    }

    #[test]
    fn each_unusable_prefix_is_left_out_with_its_cause() {
        for (prefixes, is_each_required, expected, cause) in [
            ("", false, "", ""),
            (
                "10.1.1.8/32 10.1.1.8/32 10.1.1.9/32 192.0.2.1/32",
                false,
                "10.1.1.8/31",
                "",
            ),
            (
                "10.1.1.8/32 192.0.2.1/32",
                true,
                "10.1.1.8/32",
                "192.0.2.1/32 is in no subnet",
            ),
            ("192.0.2.1/32", false, "", "set `floating.next_hops`"),
            (
                "10.1.1.0/31 10.1.1.8/32",
                true,
                "10.1.1.8/32",
                "contains 10.1.1.1",
            ),
            (
                "fd01:1::1:0/112 10.1.1.8/32",
                false,
                "10.1.1.8/32",
                "at most 1024 addresses",
            ),
        ] {
            let (planned, failure) = run_plan(prefixes, is_each_required);
            assert_eq!(planned, expected);
            assert!(
                failure.contains(cause) && failure.is_empty() == cause.is_empty(),
                "{failure}"
            );
        }
    }

    #[test]
    #[should_panic(expected = "the oldest services no longer float")]
    fn known_issue_removal_of_services_leaves_the_others_floating() {
        let count_addresses = |host_numbers: &[u8]| {
            let ips = host_numbers.iter().map(|own| format!("10.1.1.{own}/32 "));
            let (planned, _) = run_plan(&String::from_iter(ips), false);
            (planned.split(' '))
                .map(|text| 1 << (32 - text.parse::<IpNet>().unwrap().prefix_len()))
                .sum::<usize>()
        };
        let mut host_numbers = Vec::from_iter(16..152);
        assert_eq!(count_addresses(&host_numbers), 136);
        // The first eight stay adjacent, and 64 single addresses remain.
        host_numbers.retain(|&own| own < 24 || own % 2 == 1);
        assert_eq!(
            count_addresses(&host_numbers),
            72,
            "the oldest services no longer float"
        );
    }
}
