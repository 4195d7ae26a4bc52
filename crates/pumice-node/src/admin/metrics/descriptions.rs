//! The help text of each metric.

/// `name` lacks the prefix and, for a counter, the suffix `_total`.
pub(super) fn find_help(name: &str) -> &'static str {
    match name {
        "backend_pool_use_bound_ratio" => {
            "Upper bound of the share of the public pool that one of the ten fullest backends uses."
        }
        "cache_bytes" => "Memory of the session cache.",
        "cache_capacity_flows" => "The limit of cached flows.",
        "cache_flows" => "Flows in the session cache.",
        "config_conflict" => "1 while two updates of the cluster configuration conflict.",
        "config_file_outdated" => "1 if another gateway has read a later file than this one's.",
        "config_generation" => "The generation of the cluster configuration in force.",
        "config_retired_entries" => {
            "Removed or changed entries that still serve established flows."
        }
        "config_retired_flows" => "The flows that endpoints report on retired entries.",
        "config_stale" => "1 while the gateway knows of a generation that it lacks.",
        "config_reload_failed" => "1 if the latest reload failed.",
        "config_reload_failures" => "Reloads that failed, and so changed nothing.",
        "config_reloads" => "Successful reloads.",
        "control_socket_queue_capacity_bytes" | "data_socket_queue_capacity_bytes" => {
            "Capacity of the receive queues."
        }
        "control_socket_queued_bytes" | "data_socket_queued_bytes" => {
            "Bytes in the receive queues."
        }
        "control_socket_receive_overflows" | "data_socket_receive_overflows" => {
            "Datagrams that the kernel dropped at a full receive queue."
        }
        "control_socket_received" | "data_socket_received" => "Datagrams received.",
        "control_socket_send_failures" | "data_socket_send_failures" => {
            "Datagrams that the kernel did not take."
        }
        "control_socket_sent" | "data_socket_sent" => "Datagrams sent.",
        "cpu_seconds" => "User and kernel CPU time of the process.",
        "destination_pool_use_estimate_ratio" => {
            "Share of recent first offers to a destination whose public tuple was in use."
        }
        "destination_pool_use_samples" => {
            "The offers behind the estimate, halved every 30 seconds."
        }
        "directory_departed_endpoints" => "Directory entries that have departed.",
        "egress_block_use_ratio" => {
            "Share of an egress rule's fullest block that is in use toward one server."
        }
        "egress_ports_in_use" => "Flows of an egress rule, each of which has a public port.",
        "egress_recent_refusals" => {
            "Connections of the last minute that found no free port of an egress rule."
        }
        "directory_endpoints" => "Directory entries in any state.",
        "directory_lapsed_endpoints" => {
            "Directory entries whose lease has ended without a goodbye."
        }
        "directory_leased_endpoints" => "Directory entries in lease.",
        "directory_shedding_endpoints" => {
            "Inside endpoints that shed new connections because of a standing queue."
        }
        "drops" => "Datagrams, frames and packets that the gateway dropped.",
        "endpoint_flows" => "Flows that the inside endpoints in lease report, idle ones included.",
        "events" => "Steps of forwarding, handshakes, recoveries and the directory.",
        "failover_floating_addresses" => "Floating addresses that this gateway owns.",
        "failover_rank" => {
            "1 if the gateway is preferred, 2 to 5 if it drains or has a fault, 6 if withdrawn."
        }
        "flow_log_blocked_workers" => {
            "Workers that cannot write the flow log, and so open no flow."
        }
        "flow_log_bytes" => "The size of the flow log's files, at most a minute old.",
        "flow_log_deletion_failures" => "Failed passes of the flow log's retention.",
        "flow_log_evicted_files" => "Flow log files deleted before max_age, because of max_size.",
        "flow_log_expired_files" => "Flow log files deleted because of max_age.",
        "flow_log_records" => "Records for the flow log.",
        "flow_log_span_seconds" => "How far back the flow log has every record.",
        "flow_log_write_failures" => "Failed writes to the flow log.",
        "gateway_info" => "The version and the data address.",
        "gateway_state" => "1 for the current state of this gateway.",
        "key_backups" => "Backups under each key id, as inside endpoints report them.",
        "members" => "Gateways of the cluster in each state, this one included.",
        "members_with_other_settings" => "Gateways whose shared settings differ from this one's.",
        "membership_gateways" => "Gateways of the cluster, this one included.",
        "membership_refused_messages" => "Authenticated gossip that could not be used.",
        "packets_forwarded" => "Inner packets forwarded.",
        "peak_resident_bytes" => "The largest resident set of the process.",
        "pool_tuples" => "Public addresses times ports, which each destination can use in full.",
        "recovery_waiting_flows" => {
            "Flows whose segment is remembered until their silent holder returns, times out or is evicted."
        }
        "recovery_held_bytes" => "Memory of the packets that wait for a recovery.",
        "recovery_held_packets" => "Packets that wait for a recovery.",
        "recovery_latency_seconds" => "Time from a cache miss to the forwarding of its packet.",
        "recovery_sessions" => "Recoveries in progress.",
        "refusals" => "Connections refused.",
        "resets" => "Resets sent to endpoints.",
        "service_backends" => {
            "Backends that take new flows (active), and those that are unhealthy, draining or silent."
        }
        "service_received_bytes" => {
            "TCP payload that the backends of a service report having received."
        }
        "service_sent_bytes" => "TCP payload that the backends of a service report having sent.",
        "differing_setting" => {
            "1 for each shared key that differs, with the gateways that have each value."
        }
        "service_datagrams" => "Datagrams of a UDP service's clients: `forwarded`, or why not.",
        "service_flows" => "Flows that the backends of a service report while in lease.",
        "uptime_seconds" => "Time since the start.",
        "workers" => "Forwarding threads.",
        "workers_congested" => {
            "Workers that delay or refuse new connections because the network is saturated."
        }
        "workers_overloaded" => {
            "Workers that delay or refuse new connections because of a backlog."
        }
        "problem" => "1 for each problem that `pumice status` lists.",
        "backend_handshake_seconds" => {
            "Recent median time from a SYN to its answer, rounded down to a power of two of milliseconds, for the 100 slowest backends."
        }
        "backend_up" => {
            "Whether a backend has a lease, and passes the health check of this service."
        }
        "backend_flows" => "Flows of a service that a backend reports while in lease.",
        "backend_received_bytes" => "Payload of a service that a backend reports having received.",
        "backend_sent_bytes" => "Payload of a service that a backend reports having sent.",
        "backend_connections" => "Handshakes that a backend has completed through this gateway.",
        "backends_omitted" => "Pairs of a service and a backend beyond the 1,000 that have series.",
        "service_connections" => "Completed handshakes, by service.",
        "service_drops" => "Segments that did not match their record, by service.",
        "service_refusals" => "Refused connections, by service and reason.",
        "service_resets" => "Resets sent, by service and reason.",
        "xdp_bytes" => "Kernel memory of the XDP program's directory and hash buckets.",
        "xdp_dropped_syns" => "SYNs that the XDP program dropped because a worker's ring was full.",
        "xdp_endpoints" => "Directory entries that the XDP program has.",
        "xdp_forwarded" => "Packets that the XDP program forwarded.",
        "xdp_ipv4_flows" | "xdp_ipv6_flows" => "Entries of a flow table of the XDP program.",
        "xdp_next_hops" => "Routes and neighbours that the XDP program has.",
        "xdp_guessed" => {
            "Bare ACKs that the XDP program sent to their best candidate without a query."
        }
        "xdp_queried" => "Misses for which the XDP program sent the query.",
        "xdp_queued_handshakes" => "An alias of xdp_raw_received.",
        "xdp_recovered" => {
            "Backups that the XDP program opened, and claims of plain flows that it handled."
        }
        "xdp_raw_received" => "Datagrams that the XDP program copied to a worker's ring.",
        "xdp_raw_sent" => "Datagrams that workers sent as whole frames.",
        _ if name.starts_with("xdp_passed_") => "Datagrams that the XDP program left to a worker.",
        _ => "A value of the gateway's /status.",
    }
}
