//! HAProxy in TCP mode, without logs or health checks, and with the options that save ACKs.

use std::fs;
use std::path::Path;

use pumice_testbed::{Namespace, Process, wait_until};

use crate::topology::{GATEWAY_ADDRESS, get_backend_address};

pub(super) fn start(namespace: &Namespace, directory: &Path, backend_count: u16) -> Process {
    let servers: String = (1..=backend_count)
        .map(|number| format!("server backend{number} {}\n", get_backend_address(number)))
        .collect();
    let config = format!(
        "global
            nbthread 1
            maxconn 4000
            tune.maxaccept -1
        listen service
            mode tcp
            bind {GATEWAY_ADDRESS}
            option tcp-smart-accept
            option tcp-smart-connect
            timeout connect 1m
            timeout client 1h
            timeout server 1h
            balance roundrobin
            {servers}"
    );
    let path = directory.join("haproxy.cfg");
    fs::write(&path, config).unwrap();
    namespace.set_sysctl("net/ipv4/ip_local_port_range", "10000 65535");
    // The load has no state, so it would answer a tail loss probe as a new segment.
    namespace.set_sysctl("net/ipv4/tcp_early_retrans", "0");
    let process = namespace.start(&format!("haproxy -db -f {}", path.display()));
    wait_until("HAProxy listens", || {
        !namespace.run("ss --tcp --listening --no-header").is_empty()
    });
    process
}
