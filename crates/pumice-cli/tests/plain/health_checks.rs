//! Faults of a backend's host that are no failures of its server, and so reset no connection.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use pumice_testbed::{wait_for_value, wait_until};

use crate::fixture::*;

const OPTIONS: &str =
    "--health-check tcp --health-interval 100ms --health-timeout 1h --on-unhealthy reset";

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

#[test]
fn checks_continue_at_the_last_address_while_its_name_is_not_resolved() {
    let Some(site) = Site::start(&["unshare", "mount"]) else {
        return;
    };
    let write_file = |name: &str, text: &str| std::fs::write(site.get_path(name), text).unwrap();
    write_file("nsswitch.conf", "hosts: files\n");
    write_file("hosts", "127.0.0.1 server.test\n");
    write_file(
        "start.sh",
        "mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf && exec \"$@\"",
    );
    let mut host = site.add_echo_backend(1, HostKind::Proxy);
    let checked = (host.namespace.call(|| TcpListener::bind("127.0.0.1:9000"))).unwrap();
    checked.set_nonblocking(true).unwrap();
    host.arguments = format!(
        "unshare --mount sh start.sh {} {OPTIONS} --health-address server.test:9000",
        host.arguments
    );
    site.restart_endpoint(&mut host);
    host.process.wait_for_output("the server is healthy");
    let connection = open_connection(&site);
    write_file("hosts", "");
    while checked.accept().is_ok() {}
    for _ in 0..5 {
        wait_until("a further check", || {
            assert_echo(&connection.stream);
            checked.accept().is_ok()
        });
    }
}
