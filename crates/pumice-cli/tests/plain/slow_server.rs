//! Servers that accept or answer late.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use pumice_io::get_send_queue_length;
use pumice_testbed::{Namespace, TIMEOUT, set_timeouts, wait_until};
use socket2::{Domain, SockRef, Socket, Type};

use crate::fixture::*;

const CLIENT_COUNT: usize = 300;

fn read_counter(host: &Namespace, name: &str) -> u64 {
    let output = host.run(&format!("nstat --ignore --noupdate --zeros {name}"));
    let mut words = output.split_whitespace().skip_while(|word| *word != name);
    words.nth(1).unwrap().parse().unwrap()
}

#[test]
fn full_accept_queue_drops_no_final_ack_of_serve() {
    let Some(site) = Site::start(&["nstat"]) else {
        return;
    };
    let backend = site.add_backend(1, HostKind::Proxy);
    let host = &backend.namespace;
    let listener = (host.call(|| TcpListener::bind(("127.0.0.1", SERVER_PORT)))).unwrap();
    SockRef::from(&listener).listen(4).unwrap();
    (SockRef::from(&listener).set_read_timeout(Some(TIMEOUT))).unwrap();
    let service: SocketAddr = SERVICES[0].parse().unwrap();
    std::thread::scope(|scope| {
        for _ in 0..CLIENT_COUNT {
            let create_socket = || Socket::new(Domain::IPV4, Type::STREAM, None);
            let socket = site.peer.call(create_socket).unwrap();
            scope.spawn(move || {
                socket.connect_timeout(&service.into(), TIMEOUT).unwrap();
                let mut client = set_timeouts(TcpStream::from(socket));
                client.write_all(&[7]).unwrap();
                client.read_exact(&mut [0]).unwrap();
            });
        }
        for _ in 0..CLIENT_COUNT {
            std::thread::sleep(Duration::from_millis(20));
            let (mut server, _) = listener.accept().unwrap();
            server.read_exact(&mut [0]).unwrap();
            server.write_all(&[7]).unwrap();
        }
    });
    assert!(read_counter(host, "TcpExtListenOverflows") > 0);
    // Cookies show more handshakes in flight than the queue can take. The final ACKs of the excess are dropped.
    assert_eq!(read_counter(host, "TcpExtSyncookiesSent"), 0);
}

#[test]
fn tun_agent_leaves_the_delayed_acks_for_a_plain_client_to_the_kernel() {
    let Some(site) = Site::start(&["nstat"]) else {
        return;
    };
    let backend = site.add_backend(1, HostKind::Tun);
    let host = &backend.namespace;
    let listener = (host.call(|| TcpListener::bind(("0.0.0.0", SERVER_PORT)))).unwrap();
    let mut client = set_timeouts(site.peer.call(|| TcpStream::connect(SERVICES[0])).unwrap());
    let mut server = set_timeouts(listener.accept().unwrap().0);
    let mut exchange_bytes = |is_response_late: bool| {
        client.write_all(&[7]).unwrap();
        server.read_exact(&mut [0]).unwrap();
        wait_until("the request is acknowledged", || {
            !is_response_late || get_send_queue_length(&client).unwrap() == 0
        });
        server.write_all(&[7]).unwrap();
        client.read_exact(&mut [0]).unwrap();
    };
    exchange_bytes(false);
    let old_count = read_counter(host, "TcpExtDelayedACKLost");
    // A prompt response makes the kernel delay its next ACK.
    ([false, false, true].repeat(10).into_iter()).for_each(exchange_bytes);
    let duplicate_count = read_counter(host, "TcpExtDelayedACKLost") - old_count;
    let retransmission_count = read_counter(&site.peer, "TcpRetransSegs");
    assert!(
        duplicate_count <= retransmission_count,
        "{duplicate_count} duplicates"
    );
}
