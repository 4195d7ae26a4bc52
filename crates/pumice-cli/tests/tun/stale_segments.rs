//! Segments of a live session that its socket must not take: late copies and inexact resets.

use std::io::{BufReader, ErrorKind, Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use pumice_testbed::{FilterAction, LinkFilter, wait_for_value, wait_until};
use pumice_wire::{Datagram, Frame, Packet, PacketBuilder, SackBlock, SegmentHeader, TcpFlags};
use socket2::SockRef;

use crate::fixture::{Agent, CLIENT_IP, Network, SERVICE_IPV4};
use crate::streams::{assert_reset, exchange_messages};

const CLIENT_PORT: u16 = 7500;

/// A connection whose datagrams are captured on the client's link.
struct CapturedFlow {
    client: TcpStream,
    server: TcpStream,
    datagrams: Receiver<Vec<u8>>,
    socket: UdpSocket,
    _filter: LinkFilter,
    agents: [Agent; 2],
}

impl CapturedFlow {
    fn open(network: &Network) -> Self {
        let agents = [
            network.start_client_agent(&format!("--bind {CLIENT_IP}:{CLIENT_PORT}")),
            network.start_backend_agent(""),
        ];
        let (sender, datagrams) = mpsc::channel();
        let filter = LinkFilter::start(&network.router, CLIENT_IP, move |bytes| {
            let _ = sender.send(bytes.to_vec());
            FilterAction::Pass
        });
        let (client, server) = network.open_pair(&network.listen(), SERVICE_IPV4);
        let socket = network
            .client
            .call(|| UdpSocket::bind((CLIENT_IP, 0)))
            .unwrap();
        Self {
            client,
            server,
            datagrams,
            socket,
            _filter: filter,
            agents,
        }
    }

    fn assert_next_bytes(&self, expected: &[u8; 4]) {
        let mut received = [0; 4];
        (&self.client).read_exact(&mut received).unwrap();
        assert_eq!(&received, expected);
    }

    /// Sends `message` to the client, and returns the datagram that carried it, without later frames.
    fn send_message(&self, message: &[u8; 4]) -> Vec<u8> {
        // Linux's timestamps tick every millisecond, and it tolerates one tick of reordering.
        std::thread::sleep(Duration::from_millis(50));
        (&self.server).write_all(message).unwrap();
        self.assert_next_bytes(message);
        self.datagrams
            .try_iter()
            .find_map(|datagram| {
                let start = datagram.windows(4).position(|bytes| bytes == message)?;
                Some(datagram[..start + 4].to_vec())
            })
            .unwrap()
    }

    /// Delivers `datagram` to the client's agent again, with its last segment's header changed.
    fn repeat_datagram(&self, datagram: &[u8], edit_header: impl FnOnce(&mut SegmentHeader)) {
        let Some(Ok(Frame::Packet { packet: bytes })) =
            Datagram::parse(datagram).unwrap().iter_frames().last()
        else {
            panic!("expected a Packet frame");
        };
        let packet = Packet::parse(bytes).unwrap();
        let mut header = packet.parse_header().unwrap();
        edit_header(&mut header);
        let builder = PacketBuilder {
            tuple: packet.tuple,
            session: packet.get_session_option().ok(),
            header: &header,
            payload: [packet.payload, &[]],
        };
        let mut copy = datagram.to_vec();
        builder.write(&mut copy[datagram.len() - bytes.len()..]);
        self.socket
            .send_to(&copy, (CLIENT_IP, CLIENT_PORT))
            .unwrap();
    }
}

/// After 4 GiB an old segment has the expected sequence number again, and only its timestamp is old.
#[test]
fn old_segment_at_the_expected_sequence_number_is_discarded() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let flow = CapturedFlow::open(&network);
    let old_datagram = flow.send_message(b"old ");
    flow.send_message(b"next");
    flow.repeat_datagram(&old_datagram, |header| header.sequence += 8);
    let new_datagram = flow.send_message(b"new ");
    // The control: with a current timestamp, such a copy is delivered.
    flow.repeat_datagram(&new_datagram, |header| header.sequence += 4);
    flow.assert_next_bytes(b"new ");
}

/// An agent of 0.3.0 does not continue the timestamps that its predecessor has added.
#[test]
fn peer_may_stop_sending_timestamps_before_a_wrap() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let flow = CapturedFlow::open(&network);
    let datagram = flow.send_message(b"data");
    flow.repeat_datagram(&datagram, |header| {
        header.sequence += 4;
        // An option of the same length.
        let (start, end) = (header.acknowledgment - 1, header.acknowledgment);
        header.sack_blocks.push(SackBlock { start, end });
        header.timestamps = None;
    });
    flow.assert_next_bytes(b"data");
}

#[test]
fn old_segment_is_discarded_after_a_wrap_on_hosts_without_timestamps() {
    const TRANSFER_LENGTH: u32 = 3 << 30;
    const PATH_MTU: u16 = 9000;
    let Some(network) = Network::start_with(&[], |config| config.path_mtu = PATH_MTU) else {
        return;
    };
    for (host, link) in [
        (&network.client, "client"),
        (&network.backend, "backend"),
        (&network.gateways, "gateways"),
    ] {
        host.set_sysctl("net/ipv4/tcp_timestamps", "0");
        host.run(&format!("ip link set eth0 mtu {PATH_MTU}"));
        (network.router).run(&format!("ip link set {link} mtu {PATH_MTU}"));
    }
    let mut flow = CapturedFlow::open(&network);
    let old_datagram = flow.send_message(b"old ");
    // The transfer bypasses the link's filter.
    (network.router).run("ip rule add priority 0 lookup main");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let chunk = vec![0; 1 << 20];
            (0..TRANSFER_LENGTH >> 20).for_each(|_| (&flow.server).write_all(&chunk).unwrap());
        });
        let mut reader =
            BufReader::with_capacity(1 << 20, (&flow.client).take(TRANSFER_LENGTH.into()));
        std::io::copy(&mut reader, &mut std::io::sink()).unwrap();
    });
    (network.router).run("ip rule delete priority 0 lookup main");
    flow.agents[0].restart(&network.client);
    flow.repeat_datagram(&old_datagram, |header| {
        header.sequence += TRANSFER_LENGTH + 4
    });
    let new_datagram = flow.send_message(b"new ");
    // The control: with a current timestamp, such a copy is delivered.
    flow.repeat_datagram(&new_datagram, |header| header.sequence += 4);
    flow.assert_next_bytes(b"new ");
}

#[test]
fn flow_has_timestamps_if_one_host_uses_none() {
    for index in 0..2 {
        let Some(network) = Network::start(&[]) else {
            return;
        };
        let host = [&network.client, &network.backend][index];
        host.set_sysctl("net/ipv4/tcp_timestamps", "0");
        let mut flow = CapturedFlow::open(&network);
        exchange_messages(&flow.client, &flow.server);
        flow.agents[index].restart(host);
        exchange_messages(&flow.client, &flow.server);
        flow.repeat_datagram(&flow.send_message(b"last"), |header| {
            assert!(header.timestamps.is_some())
        });
    }
}

#[test]
fn only_a_reset_with_the_exact_sequence_number_ends_a_flow() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    let flow = CapturedFlow::open(&network);
    for distance in [0, 5, 1000, 1 << 31, 4] {
        flow.repeat_datagram(
            &flow.send_message(&u32::to_be_bytes(distance ^ 0x5555_5555)),
            |header| {
                (header.sequence, header.flags) = (header.sequence + distance, TcpFlags::RST);
            },
        );
    }
    assert_reset(&flow.client);
}

#[test]
fn replay_does_not_reopen_a_reset_flow_whose_syn_got_a_cookie() {
    let Some(network) = Network::start(&[]) else {
        return;
    };
    network.backend.set_sysctl("net/ipv4/tcp_syncookies", "2");
    let mut client_agent = network.start_client_agent(&format!("--bind {CLIENT_IP}:{CLIENT_PORT}"));
    let backend_agent = network.start_backend_agent("");
    let (sender, datagrams) = mpsc::channel();
    let _filter = LinkFilter::start(&network.router, CLIENT_IP, move |bytes| {
        let _ = sender.send(bytes.to_vec());
        FilterAction::Pass
    });
    let listener = network.listen();
    let (mut client, mut server) = network.open_pair(&listener, SERVICE_IPV4);
    client.write_all(b"request").unwrap();
    server.read_exact(&mut [0; 7]).unwrap();
    let capture = Vec::from_iter(datagrams.try_iter());
    SockRef::from(&client)
        .set_linger(Some(Duration::ZERO))
        .unwrap();
    drop(client);
    assert_reset(&server);
    drop(server);
    wait_until("the flow is gone", || backend_agent.get_status().flows == 0);

    client_agent.process.kill();
    let bind = || {
        network
            .client
            .call(|| UdpSocket::bind((CLIENT_IP, CLIENT_PORT)))
            .ok()
    };
    let socket = wait_for_value("the agent's port is free", bind);
    let replay_capture = || {
        for datagram in &capture {
            socket
                .send_to(datagram, network.cluster.get_data_addresses()[0])
                .unwrap();
            std::thread::sleep(Duration::from_millis(20));
        }
    };
    wait_until("the replayed SYN is offered", || {
        replay_capture();
        backend_agent.get_status().flows == 1
    });
    (0..3).for_each(|_| replay_capture());
    listener.set_nonblocking(true).unwrap();
    assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}
