//! nginx's stream module as a UDP proxy, with one upstream socket for each flow.

use std::fs;
use std::path::Path;

use pumice_testbed::{Namespace, Process, wait_until};
use rustix::process::{Resource, getrlimit};

use crate::topology::{GATEWAY_ADDRESS, LAST_SOURCE_HOST, get_backend_address};

const STREAM_MODULE: &str = "/usr/lib/nginx/modules/ngx_stream_module.so";

/// Starts as few workers as the limit of open files allows, since one worker batches best. They
/// share the port as a master's workers do, and are separate so that none outlives the benchmark.
/// Without `flow_count`, a session ends with its first response.
pub(super) fn start(
    namespace: &Namespace,
    directory: &Path,
    flow_count: Option<u32>,
    backend_count: u16,
) -> Vec<Process> {
    let (flow_count, response_limit) = match flow_count {
        Some(count) => (count, ""),
        None => (1000, "proxy_requests 1; proxy_responses 1;"),
    };
    let file_limit = getrlimit(Resource::Nofile)
        .maximum
        .unwrap_or(u64::MAX)
        .min(1 << 20) as u32;
    // The kernel's hash does not spread flows exactly evenly.
    let worker_count = flow_count.div_ceil(file_limit * 19 / 20);
    let connection_count = 2 * file_limit.min(2 * flow_count + 1000);
    let servers: String = (1..=backend_count)
        .map(|number| format!("server {} max_fails=0;\n", get_backend_address(number)))
        .collect();
    let source_percent = 100 / u32::from(LAST_SOURCE_HOST);
    let sources: String = (2..=LAST_SOURCE_HOST)
        .map(|host| format!("{source_percent}% 10.1.1.{host};\n"))
        .collect();
    let path = directory.join("nginx.conf");
    let config = format!(
        "load_module {STREAM_MODULE};
        daemon off;
        master_process off;
        pid {}.pid;
        error_log stderr error;
        events {{ worker_connections {connection_count}; multi_accept on; }}
        stream {{
            upstream backends {{ {servers} }}
            split_clients $remote_addr $source {{ {sources} * 10.1.1.1; }}
            server {{
                listen {GATEWAY_ADDRESS} udp reuseport rcvbuf=4m;
                proxy_pass backends;
                proxy_bind $source;
                proxy_buffer_size 2k;
                proxy_timeout 1h;
                {response_limit}
            }}
        }}",
        path.display()
    );
    fs::write(&path, config).unwrap();
    namespace.set_sysctl("net/ipv4/ip_local_port_range", "10000 65535");
    pumice_io::raise_open_file_limit().unwrap();
    let command_line = format!("nginx -e stderr -c {}", path.display());
    let workers = (0..worker_count)
        .map(|_| namespace.start(&command_line))
        .collect();
    wait_until("every nginx worker listens", || {
        namespace
            .run("ss --udp --listening --no-header")
            .lines()
            .count()
            == worker_count as usize
    });
    workers
}
