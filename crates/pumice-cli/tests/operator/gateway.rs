//! The start, membership, sockets and drain of `pumice gateway`.

use std::io::{Read, Write};
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use pumice_io::{PortReservation, Signal};
use pumice_node::admin::{Status, fetch_status};
use pumice_node::config::{AdminAddress, NodeConfig};
use pumice_testbed::{Process, TIMEOUT, retry_on_interrupt};
use pumice_wire::codec::Padding;
use pumice_wire::{Datagram, DatagramFlags, DatagramHeader, Frame, GatewayState, Outbox, Route};

use crate::closed_stdout::expect_quiet_exit;
use crate::{build_command, create_cluster_directory, expect_exit};

const WORKER_COUNT: u8 = 3;

struct Gateway {
    process: Process,
    admin_path: PathBuf,
}

impl Gateway {
    /// Starts a gateway on free ports, unless `customize` names others.
    fn start(directory: &Path, name: &str, customize: impl FnOnce(&mut NodeConfig)) -> Self {
        let admin_path = directory.join(format!("{name}.sock"));
        let mut config = NodeConfig {
            listen: ([127, 0, 0, 1], 0).into(),
            admin: Some(AdminAddress::Unix(admin_path.clone())),
            workers: WORKER_COUNT.into(),
            ..NodeConfig::default()
        };
        customize(&mut config);
        config
            .save(&directory.join(format!("{name}.toml")))
            .unwrap();
        let arguments = format!("gateway --config {name}.toml");
        let process = Process::spawn(&mut build_command(directory, &arguments));
        Self {
            process,
            admin_path,
        }
    }

    #[track_caller]
    fn wait_for_status(&self, condition: impl Fn(&Status) -> bool) -> Status {
        let (address, start) = (AdminAddress::Unix(self.admin_path.clone()), Instant::now());
        loop {
            match fetch_status(&address, TIMEOUT) {
                Ok(status) if condition(&status) => return status,
                result => assert!(start.elapsed() < TIMEOUT, "{result:?}"),
            }
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// Waits until this gateway lists exactly `member_count` gateways, all ready.
    #[track_caller]
    fn wait_for_members(&self, member_count: usize) -> Status {
        self.wait_for_status(|status| {
            let states = status.members.iter().map(|member| member.state);
            states.eq(vec![GatewayState::Ready; member_count])
        })
    }

    fn fetch_status_code(&self, path: &str) -> String {
        let mut stream = UnixStream::connect(&self.admin_path).unwrap();
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        response.split(' ').nth(1).unwrap().into()
    }
}

/// Returns the source and the lane of the reply.
fn send_probe(address: SocketAddr, flags: DatagramFlags, lane: u8) -> (SocketAddr, u8) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let header = DatagramHeader {
        flags,
        lane,
        ..DatagramHeader::default()
    };
    let route = Route {
        address,
        header,
        is_bundled: false,
        signer: None,
    };
    let mut outbox = Outbox::new(1232);
    outbox.push_frame(
        &route,
        &Frame::Probe {
            token: 42,
            padding: Padding(32),
        },
    );
    socket
        .send_to(outbox.finish().next().unwrap().bytes, address)
        .unwrap();
    let mut buffer = [0; 1500];
    let (length, source) = retry_on_interrupt(|| socket.recv_from(&mut buffer)).unwrap();
    let reply = Datagram::parse(&buffer[..length]).unwrap();
    let frame = reply.iter_frames().next();
    assert!(
        matches!(frame, Some(Ok(Frame::ProbeReply { token: 42, .. }))),
        "{frame:?}"
    );
    (source, reply.header.lane)
}

#[test]
fn every_worker_answers_from_the_data_address_on_every_socket() {
    let directory = create_cluster_directory();
    let ports = PortReservation::acquire().unwrap();
    let anycast = ports.get_address([127, 0, 0, 2]);
    let gateway = Gateway::start(directory.path(), "a", |config| {
        config.anycast = Some(anycast)
    });
    let data_address = gateway.wait_for_members(1).data_address;
    for address in [data_address, anycast] {
        for flags in [DatagramFlags::empty(), DatagramFlags::PRIORITY] {
            for lane in 0..5 {
                assert_eq!(
                    send_probe(address, flags, lane),
                    (data_address, lane % WORKER_COUNT)
                );
            }
        }
    }
    let counters = gateway.wait_for_members(1).counters;
    assert_eq!(
        (
            counters["data_socket.received"],
            counters["data_socket.sent"]
        ),
        (20, 20)
    );
}

#[test]
fn second_process_on_the_data_address_fails() {
    let directory = create_cluster_directory();
    let gateway = Gateway::start(directory.path(), "a", |_| ());
    let config = NodeConfig {
        listen: gateway.wait_for_members(1).data_address,
        ..NodeConfig::default()
    };
    config.save(&directory.path().join("b.toml")).unwrap();
    expect_exit(
        directory.path(),
        "gateway --config b.toml",
        1,
        "(key `listen`): Address already in use",
    );
}

#[test]
fn cluster_follows_a_restart_a_drain_and_a_kill() {
    let directory = create_cluster_directory();
    let seed_ports = PortReservation::acquire().unwrap();
    let start_seed = || {
        Gateway::start(directory.path(), "a", |config| {
            config.listen = seed_ports.get_address([127, 0, 0, 1])
        })
    };
    let start_gateway =
        |name, peers| Gateway::start(directory.path(), name, |config| config.peers = peers);
    let seed = start_seed();
    let seed_status = seed.wait_for_members(1);
    let mut draining = start_gateway("b", vec![seed_status.control_address]);
    let observer = start_gateway("c", vec![seed_status.control_address]);
    observer.wait_for_members(3);

    drop(seed);
    let seed = start_seed();
    for gateway in [&seed, &draining, &observer] {
        gateway.wait_for_members(3);
    }

    draining.process.send_signal(Signal::TERM);
    assert_eq!(draining.process.wait_for_exit().code(), Some(0));
    assert!(!draining.admin_path.exists());
    observer.wait_for_members(2);
    drop(seed);
    // With no peer and no endpoint, it cannot tell the seed's death from its own isolation.
    observer.wait_for_status(|status| {
        let states = status.members.iter().map(|member| member.state);
        states.eq([GatewayState::Starting])
    });
}

#[test]
fn waiting_gateways_log_the_cause_and_advise_no_eviction_of_a_running_peer() {
    let directory = create_cluster_directory();
    let path = directory.path();
    let ports = PortReservation::acquire().unwrap();
    let mut drained = Gateway::start(path, "a", |config| {
        config.listen = ports.get_address([127, 0, 0, 1])
    });
    let status = drained.wait_for_members(1);
    let set_peers = |config: &mut NodeConfig| config.peers = vec![status.control_address];
    let peer = Gateway::start(path, "b", set_peers);
    let peer_address = peer.wait_for_members(2).data_address;
    drained.wait_for_members(2);
    // A gateway accepts a change only after its discovery, and only then records the peers at its stop.
    std::fs::write(path.join("site.toml"), "revoked_endpoints = [1]\n").unwrap();
    pumice_testbed::wait_until("the discovery ends", || {
        let mut command = build_command(path, "config apply site.toml --config a.toml");
        command.output().unwrap().status.success()
    });
    drained.process.send_signal(Signal::TERM);
    drained.process.wait_for_success();
    drop(peer);

    let start_with_log = |name| {
        let mut command = build_command(path, &format!("gateway --config {name}.toml"));
        Process::spawn(command.env("PUMICE_LOG", "warn"))
    };
    let restarted = start_with_log("a");
    restarted.wait_for_line(&format!("missed a change through {peer_address};"));
    // With another IP address, it cannot get the data address of the dead peer.
    let mut config = NodeConfig {
        listen: ([127, 0, 0, 2], 0).into(),
        ..NodeConfig::default()
    };
    set_peers(&mut config);
    config.save(&path.join("c.toml")).unwrap();
    let replacement = start_with_log("c");
    let line = replacement.wait_for_line(&format!("its running peers {} ", status.data_address));
    assert!(!line.contains("evict"), "{line}");
}

#[test]
fn gateway_with_another_cluster_secret_is_not_a_member() {
    let (directory, other_directory) = (create_cluster_directory(), create_cluster_directory());
    let gateway = Gateway::start(directory.path(), "a", |_| ());
    let peers = vec![gateway.wait_for_members(1).control_address];
    let outsider = Gateway::start(other_directory.path(), "b", |config| config.peers = peers);
    // It would be ready as a cluster of one after 2 s.
    let status = outsider.wait_for_status(|status| status.uptime_s > 3.0);
    assert_eq!(
        (status.members.len(), status.state),
        (1, GatewayState::Starting)
    );
    // The outsider has received nothing but the rejections of its secret.
    assert_eq!(status.counters["drop.unauthenticated"], 0);
    let status = gateway.wait_for_status(|status| status.counters["control_socket.received"] >= 3);
    assert_eq!(
        (status.members.len(), status.state),
        (1, GatewayState::Ready)
    );
}

#[test]
fn readiness_follows_the_state() {
    let directory = create_cluster_directory();
    let mut gateway = Gateway::start(directory.path(), "a", |config| {
        // The drain then lasts until the second signal.
        config.drain_timeout = Duration::from_secs(3600).into();
        config.drain_quiet_period = config.drain_timeout;
    });
    gateway.wait_for_members(1);
    let codes = ["/live", "/ready", "/unknown"].map(|path| gateway.fetch_status_code(path));
    assert_eq!(codes, ["200", "200", "404"]);
    gateway.process.send_signal(Signal::TERM);
    gateway.wait_for_status(|status| status.state == GatewayState::Draining);
    assert_eq!(gateway.fetch_status_code("/ready"), "503");
    assert_eq!(gateway.fetch_status_code("/live"), "200");
    gateway.process.send_signal(Signal::INT);
    assert_eq!(gateway.process.wait_for_exit().code(), Some(0));
}

#[test]
fn sigpipe_ends_a_status_command_but_not_its_gateway() {
    let directory = create_cluster_directory();
    let mut gateway = Gateway::start(directory.path(), "first", |_| {});
    gateway.wait_for_members(1);
    // A write to a closed socket raises this signal.
    gateway.process.send_signal(Signal::PIPE);
    for command in ["status", "status --watch 1s", "flows", "reload"] {
        expect_quiet_exit(directory.path(), &format!("{command} --config first.toml"));
    }
    gateway.wait_for_members(1);
}

#[test]
fn gateways_of_one_directory_each_save_their_state_beside_their_file() {
    let directory = create_cluster_directory();
    for (name, endpoint_id) in [("a", 7), ("b", 8)] {
        let gateway = Gateway::start(directory.path(), name, |_| {});
        gateway.wait_for_members(1);
        let arguments = format!("evict --config {name}.toml --endpoint {endpoint_id}");
        expect_exit(directory.path(), &arguments, 0, "");
    }
    let read_file = |name| std::fs::read(directory.path().join(name)).unwrap();
    assert_ne!(
        read_file("a.toml.state/evictions.bin"),
        read_file("b.toml.state/evictions.bin")
    );
}

#[test]
fn gateway_with_the_arguments_of_the_systemd_unit_saves_its_state_unless_its_file_names_a_directory()
 {
    let unit = include_str!("../../../../packaging/systemd/pumice-gateway.service");
    let arguments = (unit
        .lines()
        .find_map(|line| line.strip_prefix("ExecStart=/usr/bin/pumice ")))
    .unwrap()
    .replace("/etc/pumice/", "")
    .replace("/var/lib/pumice", "default");
    for own_name in [None, Some("own")] {
        let directory = create_cluster_directory();
        let config = NodeConfig {
            listen: ([127, 0, 0, 1], 0).into(),
            admin: Some(AdminAddress::Unix("admin.sock".into())),
            state_directory: own_name.map(PathBuf::from),
            ..NodeConfig::default()
        };
        config.save(&directory.path().join("gateway.toml")).unwrap();
        let gateway = Gateway {
            process: Process::spawn(&mut build_command(directory.path(), &arguments)),
            admin_path: directory.path().join("admin.sock"),
        };
        gateway.wait_for_members(1);
        expect_exit(
            directory.path(),
            "evict --config gateway.toml --endpoint 7",
            0,
            "",
        );
        let has_file = |name: &str| directory.path().join(name).join("evictions.bin").exists();
        assert_eq!(
            ["default", "own"].map(has_file),
            [own_name.is_none(), own_name.is_some()]
        );
    }
}
