//! Unmodified programs that use UDP and ping, while every gateway is killed and replaced, and the backends double.

use pumice_testbed::{Namespace, Process, wait_until};

use crate::fixture::{PEER_IPS, Site};
use crate::udp_fixture::*;

/// Starts Unbound on `port` of `ips`. `big.example` has an answer of over 3,000 bytes.
fn start_resolver(
    site: &Site,
    namespace: &Namespace,
    name: &str,
    ips: [&str; 2],
    port: u16,
) -> Process {
    let texts = String::from_iter(
        (0..15).map(|index| format!("local-data: 'big.example. TXT {index:0200}'\n")),
    );
    let config = format!(
        "server:\ninterface: {0}\ninterface: {1}\nport: {port}\nusername: ''\nchroot: ''\ndirectory: ''\npidfile: ''\n\
         use-syslog: no\nverbosity: 1\nmodule-config: iterator\nmax-udp-size: 4096\ndo-tcp: no\n\
         access-control: 0.0.0.0/0 refuse_non_local\naccess-control: ::/0 refuse_non_local\n\
         local-zone: example. static\nlocal-data: 'small.example. A 192.0.2.77'\n\
         local-data: 'backend.example. A {0}'\n{texts}",
        ips[0], ips[1]
    );
    std::fs::write(site.get_path(name), config).unwrap();
    let mut process = site.start_program(namespace, &format!("unbound -d -c {name}"));
    process.wait_for_output("start of service");
    process
}

#[test]
fn dig_queries_unbound_through_a_service_and_through_an_egress_rule() {
    let Some(mut site) = start_site(&["dig", "unbound"]) else {
        return;
    };
    let host = add_udp_backend(&site, 1, ALL_ROUTES);
    let _resolvers = [
        start_resolver(
            &site,
            &host.namespace,
            "inside.conf",
            ["10.0.0.1", "fd00::1"],
            UDP_PORT,
        ),
        start_resolver(&site, &site.peer, "outside.conf", PEER_IPS, 53),
    ];
    let mut added_backend = None;
    for round in 0..2 {
        for (client, server) in [
            (&site.peer, "@192.0.2.1 -p 80"),
            (&site.peer, "@2001:db8:2::1 -p 80"),
            (&host.namespace, "@10.9.1.2"),
            (&host.namespace, "@fd09:1::2"),
        ] {
            let command =
                format!("dig {server} +short +notcp +ignore +bufsize=4096 +timeout=1 +tries=20");
            assert!(
                client
                    .run(&format!("{command} small.example"))
                    .ends_with("192.0.2.77\n")
            );
            let answer = client.run(&format!("{command} big.example TXT"));
            assert_eq!(
                answer.lines().filter(|line| line.len() == 202).count(),
                15,
                "{answer}"
            );
        }
        assert!(site.sum_counter("event.packet_reassembled") >= 2);
        if round == 0 {
            let host = add_udp_backend(&site, 2, "");
            let ips = ["10.0.0.2", "fd00::2"];
            let resolver = start_resolver(&site, &host.namespace, "added.conf", ips, UDP_PORT);
            added_backend = Some((host, resolver));
            site.replace_gateways();
        }
    }
    // Each query has another port, so both backends answer.
    wait_until("the added backend answers", || {
        (site.peer).run("dig @192.0.2.1 -p 80 +short +notcp +timeout=1 +tries=20 backend.example")
            == "10.0.0.2\n"
    });
    drop(added_backend);
}

#[test]
fn chrony_measures_through_a_service_and_through_an_egress_rule() {
    let Some(mut site) = start_site(&["chronyd"]) else {
        return;
    };
    let host = add_udp_backend(&site, 1, ALL_ROUTES);
    // Neither `-x` nor `-Q` touches the clock.
    let start_chrony =
        |site: &Site, namespace: &Namespace, name: &str, option: &str, lines: String| {
            let config = format!(
                "cmdport 0\nbindcmdaddress /\npidfile {}.pid\n{lines}\n",
                site.get_path(name).display()
            );
            std::fs::write(site.get_path(name), config).unwrap();
            site.start_program(
                namespace,
                &format!(
                    "chronyd -d {option} -u root -f {}",
                    site.get_path(name).display()
                ),
            )
        };
    let build_server_lines = |port| format!("port {port}\nallow\nlocal stratum 3");
    let _servers = [
        start_chrony(
            &site,
            &host.namespace,
            "inside.conf",
            "-x",
            build_server_lines(UDP_PORT),
        ),
        start_chrony(
            &site,
            &site.peer,
            "outside.conf",
            "-x",
            build_server_lines(123),
        ),
    ];
    let added_host = add_udp_backend(&site, 2, "");
    let _added_server = start_chrony(
        &site,
        &added_host.namespace,
        "added.conf",
        "-x",
        build_server_lines(UDP_PORT),
    );
    site.replace_gateways();
    let clients = [
        (&site.peer, "192.0.2.1 port 80"),
        (&site.peer, "2001:db8:2::1 port 80"),
        (&host.namespace, "10.9.1.2"),
        (&host.namespace, "fd09:1::2"),
    ];
    let clients = Vec::from_iter(
        clients
            .iter()
            .enumerate()
            .map(|(index, (namespace, server))| {
                let lines = format!("server {server} iburst minpoll -2 maxpoll -2");
                start_chrony(&site, namespace, &format!("{index}.conf"), "-Q", lines)
            }),
    );
    for mut client in clients {
        let output = client.wait_for_success();
        assert!(output.contains("System clock wrong by"), "{output}");
    }
    assert!(site.sum_counter("event.mapping_granted") >= 2);
}

#[test]
fn iperf3_streams_resume_after_every_gateway_is_killed() {
    let Some(mut site) = Site::start_edited(&["iperf3"], "", |config| set_affinity(config, ""))
    else {
        return;
    };
    let host = add_udp_backend(&site, 1, &format!("{ALL_ROUTES} --service web={UDP_PORT}"));
    // A new cluster opens no flow at first, and iperf3 never repeats its first datagram.
    for indexes in [&[0][..], &[1], &[0, 1]] {
        site.route_through(indexes);
        read_refusal(&site.peer, UDP_SERVICES[0]);
    }
    let mut processes = Vec::new();
    for (server_host, options, client_host, address) in [
        (
            &host.namespace,
            "--bind 10.0.0.1 --port 8000",
            &site.peer,
            "192.0.2.1 --port 80",
        ),
        (
            &site.peer,
            "--port 8001",
            &host.namespace,
            "fd09:1::2 --port 8001",
        ),
    ] {
        let mut server = server_host.start(&format!("iperf3 --server --forceflush {options}"));
        server.wait_for_output("Server listening");
        let client = client_host.start(&format!(
            "iperf3 --client {address} --udp --bidir --bitrate 2M --length 1400 --time 120 --forceflush"
        ));
        processes.extend([server, client]);
    }
    // Only a receiver's line has the share of lost datagrams.
    let count_busy_intervals = |process: &Process| {
        let output = process.read_output();
        (output
            .lines()
            .filter(|line| line.contains("%)") && !line.contains("0.00 Bytes")))
        .count()
    };
    let mut added_hosts = Vec::new();
    for round in 0..3 {
        if round > 0 {
            // These have no server, so a stream that moved would end.
            added_hosts.extend((round + 1..=2 * round).map(|id| add_udp_backend(&site, id, "")));
            site.replace_gateways();
        }
        let old_counts = Vec::from_iter(processes.iter().map(count_busy_intervals));
        for (process, old_count) in processes.iter().zip(old_counts) {
            wait_until(process.get_description(), || {
                count_busy_intervals(process) >= old_count + 2
            });
        }
    }
}

#[test]
fn ping_and_tracepath_cross_the_cluster() {
    let Some(mut site) = start_site(&["ping", "tracepath"]) else {
        return;
    };
    let host = add_agent(&site, 1, ALL_ROUTES);
    let _backend = add_echo_backend(&site, 2, "");
    let check_paths = |site: &Site| {
        for ip in [
            "192.0.2.1",
            "2001:db8:2::1",
            "198.51.100.1",
            "2001:db8:3::5",
        ] {
            site.peer.run(&format!("ping -c 1 -w 20 -s 3000 {ip}"));
        }
        for (ip, router_ip) in PEER_IPS.into_iter().zip(["10.9.1", "fd09:1"]) {
            let route = host.namespace.run(&format!("tracepath -n -m 6 {ip}"));
            let hops = Vec::from_iter(route.lines().filter(|line| line.contains(router_ip)));
            assert!(
                hops.len() >= 3 && route.contains("reached") && route.contains("pmtu 1500"),
                "{route}"
            );
        }
        for ip in ["192.0.2.1", "2001:db8:2::1"] {
            let route = site.peer.run(&format!("tracepath -n -m 6 {ip}"));
            assert!(
                (route.lines()).any(|line| line.contains(ip) && line.contains("reached")),
                "{route}"
            );
        }
    };
    let pings = PEER_IPS.map(|ip| host.namespace.start(&format!("ping -i 0.1 -w 120 {ip}")));
    for round in 0..2 {
        if round > 0 {
            site.replace_gateways();
        }
        for ping in &pings {
            ping.wait_for_nth_line(
                "bytes from",
                ping.read_output().matches("bytes from").count() + 3,
            );
            assert!(!ping.read_output().contains("DUP"));
        }
        check_paths(&site);
        assert!(site.sum_counter("event.connectionless_forwarded") >= 12);
    }
}
