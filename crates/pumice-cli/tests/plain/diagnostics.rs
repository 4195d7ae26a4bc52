//! The answers of `explain`, `trace`, `status` and the dry runs, compared with what the gateways do.

use std::net::UdpSocket;

use pumice_testbed::{expect_failure, wait_until};

use crate::config_changes::run_command;
use crate::fixture::*;
use crate::udp_fixture::*;

#[test]
fn explain_applies_the_rules_of_the_data_path_to_pings_forged_sources_and_mapped_addresses() {
    let Some(site) = start_site(&[]) else {
        return;
    };
    let _backend = add_echo_backend(&site, 1, "");
    let udp_options = "--protocol udp --to 192.0.2.1:80 --from";
    wait_until("the service has a backend", || {
        run_command(&site, &format!("explain {udp_options} 10.9.1.2:9")).0 == 0
    });
    let ping_options = "--protocol icmp --from 10.9.1.2:9 --to";
    for (options, expected_code, expected_text) in [
        (format!("{ping_options} 192.0.2.1:0"), 0, "answers the ping"),
        (format!("{ping_options} 192.0.2.9:0"), 1, "refused"),
        (format!("{udp_options} 10.0.0.1:9"), 1, "refused"),
        (format!("{udp_options} 127.0.0.1:9"), 1, "refused"),
        (
            format!("{udp_options} [::ffff:10.9.1.2]:9"),
            0,
            "(endpoint 1)",
        ),
        (
            "--public [::ffff:198.51.100.9]:10000".into(),
            0,
            "belongs to 10.0.0.2",
        ),
    ] {
        let (code, output) = run_command(&site, &format!("explain {options}"));
        assert!(
            code == expected_code && output.contains(expected_text),
            "{options}: {output}"
        );
    }
}

#[test]
fn explain_refuses_an_agent_if_the_pool_has_no_address_of_its_ip_version() {
    let remove_address = |config: String| config.replace(", \"2001:db8:1::1\"", "");
    let Some(site) = Site::start_edited(&[], "", remove_address) else {
        return;
    };
    let _backend = site.add_echo_backend(1, HostKind::Tun);
    let command = format!("explain --from [fd09:1::2]:9 --to {}", SERVICES[1]);
    wait_until("a plain client would be forwarded", || {
        run_command(&site, &format!("{command} --plain")).0 == 0
    });
    let (code, output) = run_command(&site, &command);
    assert!(code == 1 && output.contains("refused"), "{output}");
}

#[test]
fn trace_prints_the_flows_of_an_egress_rule() {
    let Some(site) = start_site(&[]) else {
        return;
    };
    let host = add_agent(&site, 3, ALL_ROUTES);
    let command_line = format!("{PROGRAM} trace --admin unix:0.sock --client 10.0.0.3");
    let mut trace = site.start_program(&site.router, &command_line);
    trace.wait_for_output("on every gateway");
    let server_address = format!("{}:{SERVER_PORT}", PEER_IPS[0]);
    start_echo_server(&site.peer, 9);
    EchoConnection::open(&host.namespace, &server_address).unwrap();
    let receiver = site.peer.call(|| UdpSocket::bind(&server_address)).unwrap();
    let socket = connect_socket(&host.namespace, &server_address);
    transfer_message(&receiver, b"request", |bytes| _ = socket.send(bytes));
    for protocol in ["tcp", "udp"] {
        wait_until(&format!("the trace has the {protocol} flow"), || {
            trace.read_output().lines().any(|line| {
                line.contains(&format!("{protocol} 10.0.0.3:"))
                    && line.contains(&format!("{server_address} placed (egress_rule)"))
            })
        });
    }
}

/// Gateway 0 has never heard backend 2, which gateway 1 hears.
fn start_site_with_an_unheard_backend() -> Option<([InsideHost; 2], Site)> {
    let mut site = Site::start(&[])?;
    let backends = [1, 2].map(|id| site.add_echo_backend(id, HostKind::Tun));
    site.kill_gateway(0);
    (site.router).run("ip rule add from 10.9.22.2 to 10.9.10.2 blackhole");
    site.start_gateway(0);
    wait_until("gateway 0 has backend 1", || {
        run_command(&site, "status").1.contains("leased")
    });
    Some((backends, site))
}

#[test]
fn dry_run_of_an_eviction_warns_at_a_gateway_that_lacks_a_backend() {
    let Some((_backends, site)) = start_site_with_an_unheard_backend() else {
        return;
    };
    let has_warning = || {
        let (code, output) = run_command(&site, "evict --zone a --dry-run");
        assert_eq!(code, 0, "{output}");
        output.contains("may not hear every endpoint")
    };
    wait_until("the dry run warns", has_warning);
    (site.router).run("ip rule del from 10.9.22.2 to 10.9.10.2 blackhole");
    wait_until("the warning ends", || !has_warning());
}

#[test]
fn status_reports_a_backend_that_only_a_peer_hears() {
    let Some((_backends, site)) = start_site_with_an_unheard_backend() else {
        return;
    };
    let warning = "may not hear every endpoint";
    assert!(run_command(&site, "flows").1.contains(warning));
    let (_, output) = run_command(&site, "status");
    assert!(output.contains("10.9.21.2"), "{output}");
    let has_warning = || run_command(&site, "status").1.contains(warning);
    wait_until("`status` warns", has_warning);
    (site.router).run("ip rule del from 10.9.22.2 to 10.9.10.2 blackhole");
    wait_until("the warning ends", || !has_warning());
    assert!(run_command(&site, "status").1.contains("10.9.22.2"));
}

#[test]
fn known_issue_close_succeeds_at_the_gateway_that_hears_every_backend() {
    const MESSAGE: &str = "the gateway with every backend warns";
    let Some((_backends, site)) = start_site_with_an_unheard_backend() else {
        return;
    };
    // Each gateway has compared its directory with the other's by the end of this command's wait.
    assert_eq!(run_command(&site, "flows --port 9 --close --yes").0, 1);
    let command_line = format!("{PROGRAM} flows --port 9 --close --yes --admin unix:1.sock");
    // A gateway ignores a peer whose digest is late, so one success shows nothing.
    expect_failure(MESSAGE, || {
        for _ in 0..5 {
            let mut process = site.start_program(&site.router, &command_line);
            let (status, output) = (process.wait_for_exit(), process.read_output());
            assert!(output.contains("Closed flows: 0."), "{output}");
            assert!(status.success(), "{MESSAGE}: {output}");
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
    });
}

#[test]
fn rule_with_the_broadcast_address_of_a_gateway_is_refused() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let is_accepted = |prefix: &str| {
        let text = format!(
            "public.addresses = ['203.0.113.1']\negress = [{{ inner = '10.0.1.0/28', public = '{prefix}' }}]"
        );
        std::fs::write(site.get_path("site.toml"), text).unwrap();
        run_command(&site, "config apply --dry-run site.toml").0 == 0
    };
    // The gateway has the address 10.9.10.2/24.
    assert!(is_accepted("10.9.10.224/28") && !is_accepted("10.9.10.0/28"));
    assert!(!is_accepted("10.9.10.240/28"));
}
