//! A server behind `serve` whose accept queue stays full.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use pumice_testbed::{TIMEOUT, set_timeouts};
use socket2::{Domain, SockRef, Socket, Type};

use crate::fixture::*;

const CLIENT_COUNT: usize = 300;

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
    let read_counter = |name: &str| -> u64 {
        let output = host.run(&format!("nstat --ignore --noupdate --zeros {name}"));
        let mut words = output.split_whitespace().skip_while(|word| *word != name);
        words.nth(1).unwrap().parse().unwrap()
    };
    assert!(read_counter("TcpExtListenOverflows") > 0);
    // Cookies show more handshakes in flight than the queue can take. The final ACKs of the excess are dropped.
    assert_eq!(read_counter("TcpExtSyncookiesSent"), 0);
}
