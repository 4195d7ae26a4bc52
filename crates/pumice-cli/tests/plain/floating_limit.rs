//! `[floating]` at its limit of prefixes on one link.

use std::net::{IpAddr, UdpSocket};
use std::time::{Duration, Instant};

use pumice_testbed::{
    FailoverSettings, FailoverSite, TIMEOUT, check_requirements, expect_failure, wait_until,
};

use crate::fixture::{HAS_XDP, PROGRAM};

const EGRESS_IP: &str = "10.1.1.224";
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(3);

/// No two are adjacent, so each is one prefix.
fn format_service_ip(index: usize) -> String {
    format!("10.1.1.{}", 20 + 2 * index)
}

fn format_config(service_count: usize) -> String {
    let services = String::from_iter((0..service_count).map(|index| {
        let ip = format_service_ip(index);
        format!("{{ name = 'web{index}', address = '{ip}:80', access = 'public' }},")
    }));
    format!(
        "services = [{services}]
        egress = [{{ inner = '10.0.0.0/28', public = '{EGRESS_IP}/28' }}]
        [plain]\n[floating]"
    )
}

/// Whether a gateway answers the router's new request for `ip` within `timeout`.
fn can_resolve(site: &FailoverSite, ip: &str, timeout: Duration) -> bool {
    let (ip, deadline): (IpAddr, _) = (ip.parse().unwrap(), Instant::now() + timeout);
    let socket = site.router.call(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    site.router.run("ip neighbour flush dev eth0");
    while Instant::now() < deadline {
        _ = socket.send_to(b"", (ip, 9));
        if site.list_neighbor_gateways().contains_key(&ip) {
            return true;
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    false
}

#[test]
fn known_issue_added_service_displaces_no_floating_prefix() {
    const MESSAGE: &str = "no gateway answers for the egress prefix";
    if !check_requirements(&[]) {
        return;
    }
    let mut site = FailoverSite::start(FailoverSettings {
        program: PROGRAM.into(),
        gateway_count: 1,
        shared_config: format_config(62),
        has_bird: false,
        has_xdp: HAS_XDP,
    });
    assert!(can_resolve(&site, EGRESS_IP, TIMEOUT));
    // Waits until the change to `service_count` services is refused or in force, and resolves the egress address.
    let mut change_services = |service_count, timeout| {
        site.settings.shared_config = format_config(service_count);
        site.write_config(0);
        let mut process = site.start_pumice(&site.router, "reload --config 0.toml");
        if process.wait_for_exit().success() {
            let ip = format_service_ip(service_count - 1);
            wait_until("the new address floats", || {
                can_resolve(&site, &ip, RESOLUTION_TIMEOUT)
            });
        }
        can_resolve(&site, EGRESS_IP, timeout)
    };
    assert!(
        change_services(63, TIMEOUT),
        "the 64th prefix is within the limit"
    );
    let is_resolved = change_services(64, RESOLUTION_TIMEOUT);
    expect_failure(MESSAGE, || assert!(is_resolved, "{MESSAGE}"));
}
