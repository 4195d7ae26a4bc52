//! The router of [`Topology::Routed`](crate::topology::Topology): ECMP for plain peers, and a NAT.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;

use crate::record::{Millis, sleep_millis};
use crate::run::Run;
use crate::topology::Role;

/// In each gateway's own namespace.
pub const ADMIN_ADDRESS: &str = "127.0.0.1:7402";
pub const EGRESS_PREFIX: &str = "203.0.113.16/28";
const POLL_INTERVAL: Millis = 100;
const ADMIN_TIMEOUT: Duration = Duration::from_millis(300);

/// The response to a GET of `path`, or an empty string if the gateway at `ip` does not answer.
pub fn fetch_admin_page(run: &Run, ip: Ipv4Addr, path: &str) -> String {
    let fetch_page = || -> std::io::Result<String> {
        let mut stream =
            TcpStream::connect_timeout(&ADMIN_ADDRESS.parse().unwrap(), ADMIN_TIMEOUT)?;
        stream.set_read_timeout(Some(ADMIN_TIMEOUT))?;
        stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n").as_bytes())?;
        let mut response = String::new();
        stream.read_to_string(&mut response)?;
        Ok(response)
    };
    run.hosts
        .get_namespace(ip)
        .call(fetch_page)
        .unwrap_or_default()
}

/// Routes plain peers' packets to the gateways whose `/ready` succeeds, until `is_finished`.
pub fn maintain_routes(run: &Run, is_finished: &AtomicBool) {
    let (mut routed_ips, mut poll_time) = (BTreeSet::new(), 0);
    while !is_finished.load(Ordering::Relaxed) {
        let previous_poll_time = std::mem::replace(&mut poll_time, run.recorder.read_clock());
        let mut ready_ips = run.gateway_ips.lock().unwrap().clone();
        ready_ips.retain(|ip| fetch_admin_page(run, *ip, "/ready").contains(" 200 "));
        if ready_ips != routed_ips {
            run.recorder
                .log_fault(format!("route through {ready_ips:?}"));
            let hops = String::from_iter(ready_ips.iter().map(|ip| format!(" nexthop via {ip}")));
            let kind = if hops.is_empty() {
                "blackhole"
            } else {
                "unicast"
            };
            for prefix in ["192.0.2.0/24", EGRESS_PREFIX] {
                run.hosts
                    .router
                    .run(&format!("ip route replace {kind} {prefix}{hops}"));
            }
            if !routed_ips.is_subset(&ready_ips) {
                let period = previous_poll_time..run.recorder.read_clock();
                run.recorder.lock_record().stale_routes.push(period);
            }
            routed_ips = ready_ips;
        }
        sleep_millis(POLL_INTERVAL);
    }
}

/// Makes the NAT forget every mapping, and gives it one of two public addresses. It draws a port
/// for each destination, and drops what matches no mapping. It also drops the router's own
/// duplicates, which are untracked and would leave with the private address.
pub fn rebind_nat(run: &Run, random: &mut StdRng) {
    let slots = run
        .topology
        .find_slots(|role| role == Role::DeviceBehindNat);
    let prefixes = Vec::from_iter(
        slots
            .iter()
            .map(|slot| run.topology.format_slot_prefix(*slot)),
    );
    let from_devices = format!("ip saddr {{ {} }}", prefixes.join(", "));
    // Connection tracking keeps the mappings of different zones apart.
    let zone = random.random_range(1..=u16::MAX);
    let public_ip = Ipv4Addr::new(10, 4, 0, random.random_range(1..=2));
    run.recorder
        .log_fault(format!("rebind the NAT, at {public_ip}"));
    run.hosts.router.run(&format!(
        "nft add table ip nat ; delete table ip nat ; table ip nat {{ \
           chain zones {{ type filter hook prerouting priority raw ; \
             {from_devices} ct zone set {zone} accept ; \
             ip daddr {public_ip} ct zone set {zone} accept ; notrack ; }} ; \
           chain sources {{ type nat hook postrouting priority srcnat ; \
             {from_devices} snat to {public_ip} fully-random ; }} ; \
           chain untranslated {{ type filter hook postrouting priority 200 ; \
             {from_devices} drop ; }} ; \
         }}"
    ));
}
