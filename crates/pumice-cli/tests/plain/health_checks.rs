//! Faults of a backend's host that are no failures of its server, and so reset no connection.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use pumice_testbed::{wait_for_value, wait_until};

use crate::fixture::*;

const OPTIONS: &str =
    "--health-check tcp --health-interval 100ms --health-timeout 1h --on-unhealthy reset";
const HOSTS: &str = "127.0.0.1 server.test\n";

fn assert_echo(mut stream: &TcpStream) {
    stream.write_all(b"?").unwrap();
    stream.read_exact(&mut [0]).unwrap();
}

fn open_connection(site: &Site) -> EchoConnection {
    wait_for_value("a connection", || {
        EchoConnection::open(&site.peer, SERVICES[0]).ok()
    })
}

#[test]
fn exhausted_ephemeral_ports_change_no_health() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let command = format!("serve --service web --to 127.0.0.1:{SERVER_PORT} {OPTIONS}");
    let mut host = site.add_inside_host(1, &command);
    start_echo_server(&host.namespace, 1);
    host.process.wait_for_output("the server is healthy");
    let connection = open_connection(&site);
    let _holder = host.namespace.call(|| {
        let holder = TcpListener::bind("0.0.0.0:20000").unwrap();
        std::fs::write("/proc/sys/net/ipv4/ip_local_port_range", "20000 20000").unwrap();
        holder
    });
    host.process.wait_for_output("keeping its health");
    assert_echo(&connection.stream);
}

/// Restarts `host` with `arguments`, and with the site's file `hosts` as its only source of names.
fn restart_with_hosts_file(site: &Site, host: &mut InsideHost, arguments: &str) {
    write_file(site, "nsswitch.conf", "hosts: files\n");
    write_file(site, "hosts", HOSTS);
    write_file(
        site,
        "start.sh",
        "mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf && exec \"$@\"",
    );
    host.arguments = format!("unshare --mount sh start.sh {arguments}");
    site.restart_endpoint(host);
    host.process.wait_for_output("the server is healthy");
}

fn write_file(site: &Site, name: &str, text: &str) {
    std::fs::write(site.get_path(name), text).unwrap();
}

#[test]
fn checks_continue_at_the_last_address_while_its_name_is_not_resolved() {
    let Some(site) = Site::start(&["unshare", "mount"]) else {
        return;
    };
    let mut host = site.add_echo_backend(1, HostKind::Proxy);
    let checked = (host.namespace.call(|| TcpListener::bind("127.0.0.1:9000"))).unwrap();
    checked.set_nonblocking(true).unwrap();
    let arguments = format!(
        "{} {OPTIONS} --health-address server.test:9000",
        host.arguments
    );
    restart_with_hosts_file(&site, &mut host, &arguments);
    let connection = open_connection(&site);
    write_file(&site, "hosts", "");
    while checked.accept().is_ok() {}
    for _ in 0..5 {
        wait_until("a further check", || {
            assert_echo(&connection.stream);
            checked.accept().is_ok()
        });
    }
}

#[test]
fn serve_is_unhealthy_but_resets_nothing_while_its_servers_name_is_not_resolved() {
    let Some(site) = Site::start(&["unshare", "mount"]) else {
        return;
    };
    let mut host = site.add_echo_backend(1, HostKind::Proxy);
    let arguments = (host.arguments).replace("--to 127.0.0.1:", "--to server.test:");
    restart_with_hosts_file(&site, &mut host, &format!("{arguments} {OPTIONS}"));
    let connection = open_connection(&site);
    write_file(&site, "hosts", "");
    wait_until("the backend is unhealthy", || is_unhealthy(&site));
    assert_echo(&connection.stream);
    write_file(&site, "hosts", HOSTS);
    wait_until("the backend is healthy", || !is_unhealthy(&site));
    assert_echo(&connection.stream);
}

#[test]
fn agent_that_restarts_while_its_checks_name_is_not_resolved_resets_nothing() {
    let Some(site) = Site::start(&["unshare", "mount"]) else {
        return;
    };
    let mut host = site.add_echo_backend(1, HostKind::Tun);
    let checked = (host.namespace.call(|| TcpListener::bind("127.0.0.1:9000"))).unwrap();
    std::thread::spawn(move || while checked.accept().is_ok() {});
    let arguments = format!(
        "{} {OPTIONS} --health-address server.test:9000",
        host.arguments
    );
    restart_with_hosts_file(&site, &mut host, &arguments);
    let connection = open_connection(&site);
    write_file(&site, "hosts", "");
    site.restart_endpoint(&mut host);
    host.process.wait_for_output("the server is unhealthy");
    wait_until("the backend is unhealthy", || is_unhealthy(&site));
    // More checks than `--health-fall` fail meanwhile.
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert_echo(&connection.stream);
}

fn is_unhealthy(site: &Site) -> bool {
    (site.run_pumice("status --admin unix:0.sock")).contains("web=unhealthy")
}
