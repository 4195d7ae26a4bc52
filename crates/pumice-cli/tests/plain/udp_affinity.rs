//! UDP services with tuple affinity, while every gateway is killed and the backends double.

use std::net::UdpSocket;
use std::time::Duration;

use pumice_testbed::{Namespace, Process, wait_until};

use crate::fixture::{InsideHost, Site};
use crate::udp_fixture::*;

/// Its UDP services have the default affinity.
fn start_affine_site(programs: &[&str]) -> Option<Site> {
    Site::start_edited(programs, "", |config| set_affinity(config, ""))
}

/// Doubles the two `backends` and kills every gateway, twice. `check_progress` runs before and after each step.
fn run_faults<T>(
    site: &mut Site,
    backends: &mut Vec<(InsideHost, T)>,
    add_backend: impl Fn(&Site, usize) -> (InsideHost, T),
    mut check_progress: impl FnMut(),
) {
    check_progress();
    backends.extend([3, 4].map(|id| add_backend(site, id)));
    for round in 0..2 {
        site.replace_gateways();
        if round == 1 {
            site.restart_endpoint(&mut backends[0].0);
            site.restart_endpoint(&mut backends[1].0);
        }
        check_progress();
        assert!(site.sum_counter("event.session_recovered") > 0);
    }
}

#[test]
fn flows_keep_their_backends_through_new_gateways_new_backends_and_restarted_agents() {
    let Some(mut site) = start_affine_site(&[]) else {
        return;
    };
    let add_backend = |site: &Site, id| add_echo_backend(site, id, "");
    let mut backends = Vec::from([1, 2].map(|id| add_backend(&site, id)));
    let open_sockets = |site: &Site| -> [UdpSocket; 40] {
        std::array::from_fn(|index| connect_socket(&site.peer, UDP_SERVICES[index % 2]))
    };
    let sockets = open_sockets(&site);
    assert_echo(&sockets[0], 1);
    let explanation = site.run_pumice(&format!(
        "explain --admin unix:0.sock --protocol udp --from 10.9.1.2:5000 --to {}",
        UDP_SERVICES[0]
    ));
    assert!(explanation.contains("tuple affinity"), "{explanation}");
    run_faults(&mut site, &mut backends, add_backend, || {
        for (socket, length) in sockets.iter().zip([1, 1400, 5000].into_iter().cycle()) {
            assert_echo(socket, length);
        }
    });
    let mut holder_indexes = std::collections::BTreeMap::new();
    for (index, (_, server)) in backends.iter().enumerate() {
        for source in server.sources.try_iter() {
            assert_eq!(
                *holder_indexes.entry(source).or_insert(index),
                index,
                "{source}"
            );
        }
    }
    assert!(holder_indexes.len() == 40 && holder_indexes.values().all(|&index| index < 2));
    open_sockets(&site)
        .iter()
        .for_each(|socket| assert_echo(socket, 1));
    assert!((backends[2..].iter()).any(|(_, server)| server.sources.try_recv().is_ok()));
}

/// Waits until each client has printed `text` twice more.
fn wait_for_more_lines(clients: &[Process], text: &str) {
    let count_lines = |client: &Process| client.read_output().matches(text).count();
    let old_counts = Vec::from_iter(clients.iter().map(count_lines));
    for (client, old_count) in clients.iter().zip(old_counts) {
        wait_until(client.get_description(), || {
            count_lines(client) >= old_count + 2
        });
    }
}

/// Runs clients behind a NAT, and returns their output. If `is_rebinding`, it changes their ports at each check.
fn run_faults_behind_nat(
    site: &mut Site,
    add_backend: impl Fn(&Site, usize) -> (InsideHost, Process),
    client_command: &str,
    progress_text: &str,
    is_rebinding: bool,
) -> Vec<String> {
    let mut backends = Vec::from([1, 2].map(|id| add_backend(site, id)));
    let (nat, _link) = (site.router).add_distant_host("nat", 91, Duration::from_millis(20));
    let client_host = Namespace::create("clients");
    nat.connect(
        "inside",
        &["172.31.0.1/24"],
        &client_host,
        "eth0",
        &["172.31.0.2/24"],
    );
    client_host.run("ip route add default via 172.31.0.1");
    add_masquerade(&nat, "eth0", "fully-random");
    nat.run("nft add chain inet nat zones { type filter hook prerouting priority raw ; }");
    let mut zone = 0;
    let clients = [(); 8].map(|()| client_host.start(client_command));
    run_faults(site, &mut backends, add_backend, || {
        wait_for_more_lines(&clients, progress_text);
        if is_rebinding {
            // Former ports still pass replies, since a QUIC client that only waits for one would never send again.
            zone += 1;
            nat.run(&format!(
                "nft add rule inet nat zones iifname inside ct original zone set {zone}"
            ));
            // An exchange may have been in flight.
            (0..2).for_each(|_| wait_for_more_lines(&clients, progress_text));
        }
    });
    Vec::from_iter(clients.iter().map(Process::read_output))
}

/// `suffix` is that of libcoap's programs.
fn run_libcoap(edit_config: fn(String) -> String, suffix: &str, has_connection_ids: bool) {
    let [server, client] = ["server", "client"].map(|role| format!("coap-{role}-{suffix}"));
    let Some(mut site) = Site::start_edited(&[&server, &client, "nft"], "", edit_config) else {
        return;
    };
    // The server takes the port after that of its option for DTLS.
    let add_backend = |site: &Site, id: usize| {
        let host = add_udp_backend(site, id, "");
        let command = format!("{server} -A 10.0.0.{id} -p {} -k secret", UDP_PORT - 1);
        let server = host.namespace.start(&command);
        (host, server)
    };
    // Each sends a request a second in one session, which another backend could not decrypt. The option that
    // negotiates an id also changes the client's own port, after this many packets.
    let id_option = if has_connection_ids { "-d 250" } else { "" };
    let command = format!(
        "stdbuf -oL {client} {id_option} -k secret -u user -G 250 -B 250 -v 6 coaps://192.0.2.1:80/time"
    );
    run_faults_behind_nat(
        &mut site,
        add_backend,
        &command,
        "c:2.05",
        has_connection_ids,
    );
}

const DTLS_KEYS: &str = ", affinity = 'dtls', connection_id_length = 4";

#[test]
fn libcoap_keeps_its_dtls_sessions() {
    run_libcoap(|config| set_affinity(config, ""), "openssl", false);
}

#[test]
fn libcoap_without_connection_ids_keeps_its_sessions_by_tuple() {
    run_libcoap(|config| set_affinity(config, DTLS_KEYS), "openssl", false);
}

/// Build libcoap with `cmake -DDTLS_BACKEND=mbedtls`, and put its programs on `PATH` with the suffix `-mbedtls`.
#[test]
#[ignore = "it needs libcoap 4.3.5 with Mbed TLS 3.6, which Debian lacks"]
fn libcoap_keeps_its_dtls_sessions_through_changes_of_port() {
    run_libcoap(|config| set_affinity(config, DTLS_KEYS), "mbedtls", true);
}

fn run_ngtcp2(edit_config: fn(String) -> String, is_rebinding: bool) {
    let programs = ["gtlsserver", "gtlsclient", "openssl", "nft"];
    let Some(mut site) = Site::start_edited(&programs, "", edit_config) else {
        return;
    };
    let command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -keyout key.pem -out certificate.pem";
    site.start_program(&site.peer, command).wait_for_success();
    std::fs::write(site.get_path("file"), [7; 3000]).unwrap();
    // With one stream at a time, the requests of a connection outlast the faults.
    let add_backend = |site: &Site, id: usize| {
        let host = add_udp_backend(site, id, "");
        let command = format!(
            "gtlsserver --quiet --max-streams-bidi=1 --timeout=120s 10.0.0.{id} {UDP_PORT} key.pem certificate.pem"
        );
        let server = site.start_program(&host.namespace, &command);
        (host, server)
    };
    // A server sends a new address at most thrice what it has received. A lost ACK can then stall both ends for good.
    let loss = if is_rebinding { 0.0 } else { 0.1 };
    let command = &format!(
        "gtlsclient --no-quic-dump --no-http-dump --tx-loss={loss} --timeout=120s --handshake-timeout=60s \
         --nstreams=1000000 192.0.2.1 80 https://test/file"
    );
    for output in run_faults_behind_nat(
        &mut site,
        add_backend,
        command,
        "[:status: 200]",
        is_rebinding,
    ) {
        assert_eq!(output.matches("QUIC handshake has completed").count(), 1);
        // The server validates each new address.
        assert_eq!(output.contains("PATH_CHALLENGE"), is_rebinding);
    }
}

#[test]
fn ngtcp2_keeps_its_quic_connections() {
    run_ngtcp2(|config| set_affinity(config, ""), false);
}

#[test]
fn ngtcp2_keeps_its_quic_connections_through_changes_of_port() {
    run_ngtcp2(
        |config| set_affinity(config, ", affinity = 'quic', connection_id_length = 8"),
        true,
    );
}

#[test]
fn flows_leave_a_backend_that_resets_them_when_its_check_fails() {
    let commands = [
        format!("agent --state-file 1.state --service udp=udp/{UDP_PORT}"),
        format!("serve --service udp --protocol udp --to 127.0.0.1:{UDP_PORT}"),
    ];
    for command in commands {
        let Some(site) = start_affine_site(&[]) else {
            return;
        };
        let options = "--health-check tcp --health-address 127.0.0.1:9000 --health-interval 100ms --on-unhealthy reset";
        let mut host = site.add_inside_host(1, &format!("{command} {options}"));
        let listen = || std::net::TcpListener::bind("127.0.0.1:9000");
        let checked = host.namespace.call(listen).unwrap();
        let accepter = checked.try_clone().unwrap();
        std::thread::spawn(move || while accepter.accept().is_ok() {});
        host.process.wait_for_output("the server is healthy");
        let ip = if command.starts_with("agent") {
            "10.0.0.1"
        } else {
            "127.0.0.1"
        };
        let _server = EchoServer::start(&host.namespace, &[format!("{ip}:{UDP_PORT}")]);
        let socket = connect_socket(&site.peer, UDP_SERVICES[0]);
        assert_echo(&socket, 8);
        let (_other_host, other_server) = add_echo_backend(&site, 2, "");
        assert_echo(&socket, 8);
        assert!(other_server.sources.try_recv().is_err());
        (socket2::SockRef::from(&checked).shutdown(std::net::Shutdown::Both)).unwrap();
        wait_until("the healthy backend has the flow", || {
            assert_echo(&socket, 8);
            other_server.sources.try_recv().is_ok()
        });
    }
}
