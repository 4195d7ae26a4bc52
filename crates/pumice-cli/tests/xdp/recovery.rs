//! The recoveries that the program makes, and those that it leaves to a worker.

use std::net::UdpSocket;
use std::process::Command;
use std::time::Duration;

use pumice_config::ExistingFile;
use pumice_io::Signal;
use pumice_node::keys::{generate_secret, save_keys};
use pumice_testbed::scripted::{create_device_header, create_inside_header, encode_datagram};
use pumice_testbed::{Process, retry_on_interrupt, wait_for_value, wait_until};
use pumice_wire::{
    AddressCounter, Backup, Datagram, DenyReason, EndpointId, FRAME_HEADER_LENGTH, Frame,
    HEADER_LENGTH, Packet, TcpFlags,
};

use crate::fixture::{End, Fixture, LANE, Options, select_packet};

/// Makes [`Fixture::flow`] a flow that the gateway has not cached, and has the worker permit recoveries.
fn start_cold_flow(fixture: &mut Fixture) {
    fixture.renew_lease(0);
    let old_answer = encode_answer(fixture, &fixture.flow.backup);
    fixture.send(End::Backend, 0, &old_answer);
    // The worker renews the permit at its next poll of the table.
    std::thread::sleep(Duration::from_millis(5));
    fixture.flow = fixture.send_syn(fixture.flow.tuples[0].source.port + 1);
}

fn encode_answer(fixture: &Fixture, backup: &[u8]) -> Vec<u8> {
    fixture.backend.encode_signed(
        LANE,
        Frame::Backup {
            backup: Backup(backup),
        },
    )
}

/// A datagram of `backup` and a packet with `payload`.
fn encode_attachment(fixture: &Fixture, sender: End, backup: &[u8], payload: &[u8]) -> Vec<u8> {
    let datagram = fixture.encode(sender, TcpFlags::ACK, payload);
    let packet = Datagram::parse(&datagram).unwrap().iter_frames().next();
    let frames = [
        Frame::Backup {
            backup: Backup(backup),
        },
        packet.unwrap().unwrap(),
    ];
    match sender {
        End::Device => encode_datagram(create_device_header(LANE), None, &frames),
        End::Backend => encode_datagram(
            create_inside_header(LANE),
            Some(&fixture.backend.signer),
            &frames,
        ),
    }
}

/// Waits for a query for the flow, and asserts that its tag is valid and that no packet precedes it.
fn receive_query(fixture: &Fixture) {
    let (socket, mut buffer) = (&fixture.sockets[End::Backend as usize], [0; 2048]);
    socket
        .set_read_timeout(Some(pumice_testbed::TIMEOUT))
        .unwrap();
    let query = Frame::Query {
        session_id: fixture.flow.session_id,
    };
    loop {
        let length = retry_on_interrupt(|| socket.recv(&mut buffer)).unwrap();
        let datagram = Datagram::parse(&buffer[..length]).unwrap();
        let frames: Vec<_> = datagram.iter_frames().map(Result::unwrap).collect();
        assert!(
            !frames
                .iter()
                .any(|frame| matches!(frame, Frame::Packet { .. }))
        );
        if frames.contains(&query) {
            return assert!(fixture.backend.credential.gateway_key.verify(&datagram));
        }
    }
}

/// Asserts that the next packet for `receiver` is the flow's, with `payload`.
fn assert_delivery(fixture: &Fixture, receiver: End, payload: &[u8]) {
    let (_, bytes) = fixture.receive(receiver, select_packet);
    let packet = Packet::parse(&bytes).unwrap();
    assert_eq!(
        (
            packet.tuple.reverse(),
            packet.payload,
            packet.verify_checksums()
        ),
        (fixture.flow.tuples[receiver as usize], payload, Ok(()))
    );
}

/// Runs `action` on new flows until it raises the counter `name`. On a busy machine, a permit or a
/// parked packet can time out first.
fn repeat_until_counted(fixture: &mut Fixture, name: &str, action: impl Fn(&Fixture)) {
    wait_until(name, || {
        let old_count = fixture.get_metric(name);
        start_cold_flow(fixture);
        action(fixture);
        fixture.get_metric(name) > old_count
    });
}

fn send_miss(fixture: &Fixture, sender: End, payload: &[u8]) {
    fixture.send(sender, 0, &fixture.encode(sender, TcpFlags::ACK, payload));
    receive_query(fixture);
}

fn send_answer(fixture: &Fixture) {
    fixture.send(
        End::Backend,
        0,
        &encode_answer(fixture, &fixture.flow.backup),
    );
}

#[test]
fn program_recovers_flows_of_each_ip_version_and_the_worker_adopts_them() {
    for bits in 0..5 {
        let options = Options {
            is_underlay_ipv6: bits & 1 != 0,
            is_inner_ipv6: bits & 2 != 0,
            is_generic: bits == 4,
            is_one_armed: bits == 1,
        };
        let Some(mut fixture) = Fixture::start(options, |_| {}) else {
            return;
        };
        for (sender, payload) in [(End::Device, &[7; 101][..]), (End::Backend, b"")] {
            repeat_until_counted(&mut fixture, "xdp.recovered", |fixture| {
                send_miss(fixture, sender, payload);
                send_answer(fixture);
                assert_delivery(fixture, sender.get_opposite(), payload);
            });
            repeat_until_counted(&mut fixture, "xdp.recovered", |fixture| {
                // The second datagram finds the entry of the first.
                for _ in 0..2 {
                    fixture.send(
                        sender,
                        0,
                        &encode_attachment(fixture, sender, &fixture.flow.backup, payload),
                    );
                    assert_delivery(fixture, sender.get_opposite(), payload);
                }
            });
        }
        let flow_count = u64::from(fixture.flow.tuples[0].source.port - 4999);
        wait_until("the worker has every flow", || {
            fixture.get_metric("cache.flows") == flow_count
        });
        fixture.wait_for_offload();
    }
}

#[test]
fn worker_completes_what_the_program_has_started() {
    let Some(mut fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    // A lost query or answer.
    repeat_until_counted(&mut fixture, "xdp.queried", |fixture| {
        send_miss(fixture, End::Device, b"first");
        receive_query(fixture);
        send_answer(fixture);
        assert_delivery(fixture, End::Backend, b"first");
    });
    // A second packet, which must not overtake the parked one.
    repeat_until_counted(&mut fixture, "xdp.queried", |fixture| {
        send_miss(fixture, End::Backend, b"first");
        fixture.send(
            End::Backend,
            0,
            &fixture.encode(End::Backend, TcpFlags::ACK, b"second"),
        );
        receive_query(fixture);
        send_answer(fixture);
        assert_delivery(fixture, End::Device, b"first");
        assert_delivery(fixture, End::Device, b"second");
    });
    // A bundle of answers.
    repeat_until_counted(&mut fixture, "xdp.queried", |fixture| {
        send_miss(fixture, End::Device, b"first");
        let frames = [(); 2].map(|()| Frame::Backup {
            backup: Backup(&fixture.flow.backup),
        });
        let bundle = encode_datagram(
            create_inside_header(LANE),
            Some(&fixture.backend.signer),
            &frames,
        );
        fixture.send(End::Backend, 0, &bundle);
        assert_delivery(fixture, End::Backend, b"first");
    });
    // A packet for which a veth's frame of the answer is too small.
    repeat_until_counted(&mut fixture, "xdp.queried", |fixture| {
        send_miss(fixture, End::Device, &[7; 476]);
        send_answer(fixture);
        assert_delivery(fixture, End::Backend, &[7; 476]);
    });
    // A denial.
    repeat_until_counted(&mut fixture, "xdp.queried", |fixture| {
        send_miss(fixture, End::Device, b"first");
        let deny = Frame::Deny {
            session_id: fixture.flow.session_id,
            peer_id: EndpointId::OUTSIDE,
            reason: DenyReason::Closed,
        };
        wait_for_value("the device is reset", || {
            fixture.send(
                End::Backend,
                0,
                &fixture.backend.encode_signed(LANE, deny.clone()),
            );
            fixture.try_receive(End::Device, Duration::from_millis(10), |_, frame| {
                matches!(*frame, Frame::Reset { session_id, .. } if session_id == fixture.flow.session_id).then_some(())
            })
        });
    });
}

#[test]
fn program_opens_the_answers_for_misses_that_the_worker_has_queued() {
    let Some(mut fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    let mut ports = 10_000..;
    // On a busy machine, a parked packet can time out first.
    wait_until("the program has recovered a whole burst", || {
        fixture.renew_lease(0);
        let flows = Vec::from_iter(ports.by_ref().take(20).map(|port| fixture.send_syn(port)));
        let read_counts = |fixture: &Fixture| {
            ["xdp.queried", "xdp.recovered"].map(|name| fixture.get_metric(name))
        };
        let [old_query_count, old_recovery_count] = read_counts(&fixture);
        // The permit ends during the pause, so every miss takes the ring.
        fixture.cluster.signal_gateway(0, Signal::STOP).unwrap();
        std::thread::sleep(Duration::from_millis(200));
        for flow in &flows {
            fixture.flow = flow.clone();
            fixture.send(
                End::Device,
                0,
                &fixture.encode(End::Device, TcpFlags::ACK, &flow.backup),
            );
        }
        fixture.cluster.signal_gateway(0, Signal::CONT).unwrap();
        fixture.flow = flows[0].clone();
        receive_query(&fixture);
        for flow in flows {
            fixture.flow = flow;
            send_answer(&fixture);
            assert_delivery(&fixture, End::Backend, &fixture.flow.backup);
        }
        read_counts(&fixture) == [old_query_count, old_recovery_count + 20]
    });
}

/// The program returns such a packet as a new miss. If it were parked again, each answer would cause the next query.
#[test]
fn packet_that_its_backup_does_not_let_pass_is_parked_once() {
    const MAX_ANSWER_COUNT: usize = 100;
    let Some(mut fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    for has_other_tuple in [true, false] {
        // On a busy machine, a parked packet can time out first.
        let recovery_count = wait_for_value("the program has opened an answer", || {
            start_cold_flow(&mut fixture);
            let old_count = fixture.get_metric("xdp.recovered");
            fixture.flow.tuples[0].destination.port += u16::from(has_other_tuple);
            let mut datagram = fixture.encode(End::Device, TcpFlags::ACK, b"miss");
            fixture.flow.tuples[0].destination.port -= u16::from(has_other_tuple);
            if !has_other_tuple {
                let packet = &mut datagram[HEADER_LENGTH + FRAME_HEADER_LENGTH..];
                AddressCounter(AddressCounter::INITIAL.0 + 1).write_to_packet(packet, true);
            }
            fixture.send(End::Device, 0, &datagram);
            let session_id = fixture.flow.session_id;
            let select =
                |_, frame: &Frame<'_>| (*frame == Frame::Query { session_id }).then_some(());
            std::iter::from_fn(|| {
                fixture.try_receive(End::Backend, Duration::from_millis(100), select)
            })
            .take(MAX_ANSWER_COUNT)
            .for_each(|()| send_answer(&fixture));
            Some(fixture.get_metric("xdp.recovered") - old_count).filter(|&count| count > 0)
        });
        assert_eq!(recovery_count, 1, "has_other_tuple = {has_other_tuple}");
    }
}

#[test]
fn fin_or_rst_does_not_overtake_a_miss_of_the_same_turn() {
    let Some(mut fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    for last_flag in [TcpFlags::FIN, TcpFlags::RST] {
        start_cold_flow(&mut fixture);
        let all_flags = [TcpFlags::ACK, TcpFlags::ACK | last_flag];
        let [first, second] = all_flags.map(|flags| fixture.encode(End::Backend, flags, b""));
        fixture.send(
            End::Backend,
            0,
            &[&first, &second[HEADER_LENGTH..]].concat(),
        );
        receive_query(&fixture);
        send_answer(&fixture);
        let received_flags = [(); 2].map(|()| {
            let (_, bytes) = fixture.receive(End::Device, select_packet);
            Packet::parse(&bytes).unwrap().get_flags()
        });
        assert_eq!(received_flags, all_flags);
    }
}

#[test]
fn changed_or_misaddressed_backup_releases_no_packet() {
    let Some(mut fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    let unknown_sender =
        (fixture.endpoint_namespace).call(|| UdpSocket::bind("10.1.1.2:0").unwrap());
    let data_address = fixture.cluster.gateways()[0].config.listen;
    // While the gateway is paused, only the program can handle the datagrams.
    wait_until("the program has parked a packet", || {
        start_cold_flow(&mut fixture);
        fixture.cluster.signal_gateway(0, Signal::STOP).unwrap();
        std::thread::sleep(Duration::from_millis(30));
        fixture.send(
            End::Device,
            0,
            &fixture.encode(End::Device, TcpFlags::ACK, b"parked"),
        );
        let query = Frame::Query {
            session_id: fixture.flow.session_id,
        };
        let select = |_, frame: &Frame<'_>| (*frame == query).then_some(());
        fixture
            .try_receive(End::Backend, Duration::from_millis(200), select)
            .is_some()
            || fixture.cluster.signal_gateway(0, Signal::CONT).is_err()
    });
    let backup = &fixture.flow.backup;
    let answer = encode_answer(&fixture, backup);
    let flip_bit = |bytes: &[u8], offset: usize| {
        let mut bytes = bytes.to_vec();
        bytes[offset] ^= 1;
        bytes
    };
    (0..answer.len()).for_each(|offset| fixture.send(End::Backend, 0, &flip_bit(&answer, offset)));
    // The last four bytes are the CRC, which protects nothing that the seal does not.
    for offset in 0..backup.len() - 4 {
        fixture.send(
            End::Backend,
            0,
            &encode_answer(&fixture, &flip_bit(backup, offset)),
        );
    }
    let unsigned = encode_datagram(
        create_inside_header(LANE),
        None,
        &[Frame::Backup {
            backup: Backup(backup),
        }],
    );
    fixture.send(End::Backend, 0, &unsigned);
    for datagram in [&answer, &unsigned] {
        unknown_sender.send_to(datagram, data_address).unwrap();
    }
    assert_eq!(
        fixture.try_receive(End::Backend, Duration::from_millis(200), select_packet),
        None
    );
    send_answer(&fixture);
    assert_delivery(&fixture, End::Backend, b"parked");
}

#[test]
fn program_sends_no_query_for_a_guessed_session_or_after_its_permit() {
    let Some(mut fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    start_cold_flow(&mut fixture);
    let datagram = fixture.encode(End::Device, TcpFlags::ACK, b"late");
    fixture.flow.session_id.0 ^= 1;
    fixture.send(
        End::Device,
        0,
        &fixture.encode(End::Device, TcpFlags::ACK, b""),
    );
    fixture.cluster.signal_gateway(0, Signal::STOP).unwrap();
    std::thread::sleep(Duration::from_millis(500));
    fixture.send(End::Device, 0, &datagram);
    fixture.cluster.signal_gateway(0, Signal::CONT).unwrap();
    wait_until("the worker has both packets", || {
        fixture.get_metric("xdp.passed_flow_miss") == 2
    });
    assert_eq!(fixture.get_metric("xdp.queried"), 0);
}

#[test]
fn program_follows_a_key_rotation() {
    let Some(mut fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    let old_flow = fixture.send_syn(4000);
    let mut keys = fixture.cluster.get_keys().clone();
    let old_key = keys
        .cluster_secret
        .derive_backup_secret()
        .derive_sealing_key();
    keys.add_secret(generate_secret);
    keys.activate_secret();
    let config_path = fixture.cluster.get_config_path(0);
    let reload_keys = |keys: &_| {
        save_keys(
            &config_path.with_file_name("keys.toml"),
            keys,
            ExistingFile::Replace,
        )
        .unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_pumice"));
        Process::spawn(command.args(["reload", "--config"]).arg(&config_path)).wait_for_success();
    };
    reload_keys(&keys);
    // The derived keys of both secrets, and the numbered key.
    for (key_id, secret) in keys.iter_opening_keys() {
        repeat_until_counted(&mut fixture, "xdp.recovered", |fixture| {
            let mut contents = Backup(&fixture.flow.backup).parse().unwrap();
            let (mut body, mut buffer) = ([0; _], [0; _]);
            contents.sealed_record = old_key.open_backup(contents.write_body(&mut body)).unwrap();
            contents.key_id = key_id;
            let backup = secret
                .derive_sealing_key()
                .seal_backup(&contents, &mut buffer);
            let datagram = encode_attachment(fixture, End::Device, backup.0, b"any key");
            fixture.send(End::Device, 0, &datagram);
            assert_delivery(fixture, End::Backend, b"any key");
        });
    }
    let service_name = pumice_node::local_cluster::LocalCluster::SERVICE_NAME;
    fixture.backend = pumice_testbed::scripted::ScriptedBackend::new(&keys, service_name, 1, 1);
    fixture.renew_lease(0);
    keys.retire_outdated_keys();
    reload_keys(&keys);
    let old_backup = old_flow.backup.clone();
    let new_flow = std::mem::replace(&mut fixture.flow, old_flow);
    let retired = encode_attachment(&fixture, End::Device, &old_backup, b"retired key");
    fixture.flow = new_flow;
    repeat_until_counted(&mut fixture, "xdp.recovered", |fixture| {
        fixture.send(End::Device, 0, &retired);
        fixture.send(
            End::Device,
            0,
            &encode_attachment(fixture, End::Device, &fixture.flow.backup, b"new key"),
        );
        assert_delivery(fixture, End::Backend, b"new key");
    });
}
