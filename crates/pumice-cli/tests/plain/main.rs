//! Peers without an agent, on Linux's TCP, behind a router with ECMP. Each test needs root.

mod announce;
mod backend_hosts;
mod blocked_worker;
mod client_ports;
mod config_changes;
mod cookie_servers;
mod cookie_timestamps;
mod demoted_gateways;
mod device;
mod diagnostics;
mod egress_changes;
mod failover_fixture;
mod fixture;
mod floating;
mod floating_limit;
mod flow_outcomes;
mod gateway_hosts;
mod handshake_options;
mod health_checks;
mod held_flows;
mod host_datagrams;
mod inbound;
mod ip_fields;
mod many_services;
mod offer_protocols;
mod outbound;
mod path_mtu;
mod pauses;
mod port_reuse;
mod programs;
mod restarts;
mod restored_sockets;
mod serve_reconnects;
mod site_guide;
mod slow_server;
#[path = "../tun/streams.rs"]
#[allow(dead_code, reason = "the TUN agent's tests use the rest")]
mod streams;
mod trace;
mod udp;
mod udp_affinity;
mod udp_fixture;
mod udp_library;
mod udp_programs;
mod udp_routing;
mod zones;
