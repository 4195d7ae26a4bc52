//! Plain clients of a backend whose host rejects them or connects slowly, or whose agent drains another service.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{TIMEOUT, expect_failure, retry_on_interrupt, wait_for_value, wait_until};
use socket2::{Domain, Socket, Type};

use crate::fixture::*;
use crate::udp_fixture::add_agent;

/// Starts so many connects at once that some hash to each of two backends, and counts those that fail.
fn count_failed_connects(site: &Site, timeout: Duration) -> usize {
    let address = SERVICES[0].parse().unwrap();
    let connect = || {
        site.peer
            .call(|| TcpStream::connect_timeout(&address, timeout))
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..40).map(|_| scope.spawn(connect)));
        let results = threads.into_iter().map(|thread| thread.join().unwrap());
        results.filter(Result::is_err).count()
    })
}

#[test]
fn known_issue_plain_client_leaves_a_backend_whose_firewall_rejects_with_icmp() {
    const MESSAGE: &str = "connects have timed out";
    let Some(site) = Site::start(&["nft"]) else {
        return;
    };
    let backends = [1, 2].map(|id| site.add_echo_backend(id, HostKind::Tun));
    for id in [1, 2] {
        wait_until("the backend serves", || {
            EchoConnection::open(&site.peer, SERVICES[0]).is_ok_and(|own| own.server_id == id)
        });
    }
    let reject_with = |answer: &str| {
        backends[0].namespace.run(&format!(
            "nft add table inet host ; add chain inet host input {{ type filter hook input priority 0 ; }} ; \
             flush chain inet host input ; add rule inet host input tcp dport {SERVER_PORT} reject with {answer}"
        ))
    };
    reject_with("icmpx admin-prohibited");
    let failure_count = count_failed_connects(&site, Duration::from_secs(4));
    reject_with("tcp reset");
    assert_eq!(count_failed_connects(&site, TIMEOUT), 0);
    expect_failure(MESSAGE, || assert_eq!(failure_count, 0, "{MESSAGE}"));
}

#[test]
fn known_issue_close_over_of_one_service_leaves_the_drain_timeout_to_the_others() {
    const MESSAGE: &str = "the connection has outlasted --drain-timeout";
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let read_after_stop = |id, extra_options: &str, timeout| {
        let options = format!(
            "--service web={SERVER_PORT} --service web:81 --drain-timeout 200ms {extra_options}"
        );
        let mut host = add_agent(&site, id, &options);
        start_echo_server(&host.namespace, id);
        let mut stream = wait_for_value("a connection", || {
            EchoConnection::open(&site.peer, SERVICES[0]).ok()
        })
        .stream;
        host.process.send_signal(Signal::TERM);
        stream.set_read_timeout(Some(timeout)).unwrap();
        retry_on_interrupt(|| stream.read(&mut [0])).map_err(|error| error.kind())
    };
    let expected = Err(ErrorKind::ConnectionReset);
    assert_eq!(read_after_stop(1, "", TIMEOUT), expected);
    let result = read_after_stop(2, "--close-over web:81=1h", Duration::from_secs(4));
    expect_failure(MESSAGE, || assert_eq!(result, expected, "{MESSAGE}"));
}

/// `strace` delays each `connect`, as Linux does when it scans a full range of ephemeral ports.
#[test]
fn known_issue_slow_connects_of_serve_do_not_stall_an_established_flow() {
    const MESSAGE: &str = "the request has waited behind the new clients' connects";
    const CLIENT_COUNT: usize = 500;
    const MAX_CONNECT_COUNT: usize = 20;
    let Some(site) = Site::start(&["strace"]) else {
        return;
    };
    let mut host = site.add_backend(1, HostKind::Proxy);
    let listener = (host
        .namespace
        .call(|| TcpListener::bind(("127.0.0.1", SERVER_PORT))))
    .unwrap();
    listener.set_nonblocking(true).unwrap();
    host.arguments = format!(
        "strace --daemonize --follow-forks --seccomp-bpf --output=/dev/null --trace=connect \
         --inject=connect:delay_enter=50ms {}",
        host.arguments
    );
    site.restart_endpoint(&mut host);
    let address: SocketAddr = SERVICES[0].parse().unwrap();
    let mut client = wait_for_value("a connection", || {
        (site
            .peer
            .call(|| TcpStream::connect_timeout(&address, TIMEOUT)))
        .ok()
    });
    let accept_stream = || wait_for_value("a connect of serve", || listener.accept().ok()).0;
    let mut server = accept_stream();
    server.set_nonblocking(true).unwrap();
    client.set_nodelay(true).unwrap();
    client.write_all(b"1").unwrap();
    wait_until("the first request arrives", || {
        server.read(&mut [0]).is_ok()
    });

    let start_connect = |_| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None).unwrap();
        _ = socket.connect(&address.into());
        socket
    };
    let _new_clients = (site.peer).call(|| Vec::from_iter((0..CLIENT_COUNT).map(start_connect)));
    let mut streams = Vec::new();
    // The first requests may precede the pass that takes most of the clients.
    let has_stalled = (0..10).any(|_| {
        streams.push(accept_stream());
        streams.extend(std::iter::from_fn(|| listener.accept().ok()).map(|(stream, _)| stream));
        client.write_all(b"2").unwrap();
        let max_count = streams.len() + MAX_CONNECT_COUNT;
        wait_for_value("the request, or further connects", || {
            streams.extend(listener.accept().map(|(stream, _)| stream));
            let has_arrived = server.read(&mut [0]).is_ok();
            (has_arrived || streams.len() > max_count).then_some(!has_arrived)
        })
    });
    expect_failure(MESSAGE, || assert!(!has_stalled, "{MESSAGE}"));
}
