//! When the program stops forwarding a flow, and how the gateway accounts for its traffic.

use std::thread::sleep;
use std::time::{Duration, Instant};

use pumice_io::Signal;
use pumice_node::local_cluster::LocalCluster;
use pumice_testbed::scripted::ScriptedBackend;
use pumice_testbed::wait_until;
use pumice_wire::{DatagramFlags, DenyReason, EndpointId, Frame, LeaseNonce, TcpFlags};

use crate::fixture::{End, Fixture, Options, select_packet};

const LEASE: Duration = Duration::from_secs(3);

fn start_fixture() -> Option<Fixture> {
    Fixture::start(Options::default(), |_| {})
}

/// The program refuses a packet of each direction for lack of a lease.
fn assert_no_lease(fixture: &Fixture) {
    let get_counts =
        || ["xdp.forwarded", "xdp.passed_no_lease"].map(|name| fixture.get_metric(name));
    let [forwarded_count, passed_count] = get_counts();
    for sender in End::ALL {
        fixture.send(sender, 0, &fixture.encode(sender, TcpFlags::ACK, b""));
    }
    wait_until("the program has seen both packets", || {
        get_counts().iter().sum::<u64>() == forwarded_count + passed_count + 2
    });
    assert_eq!(get_counts(), [forwarded_count, passed_count + 2]);
}

/// Exchanges packets, all through the program, for `duration`.
fn exchange_in_kernel(fixture: &Fixture, duration: Duration) {
    let start = Instant::now();
    while start.elapsed() < duration {
        fixture.renew_lease(0);
        assert_eq!(fixture.exchange_packets(), 2);
        sleep(Duration::from_millis(20));
    }
}

fn wait_for_eviction(fixture: &Fixture) {
    wait_until("both caches are empty", || {
        fixture.get_metric("cache.flows") + fixture.get_metric("xdp.ipv4_flows") == 0
    });
}

#[test]
fn silent_backend_is_served_for_one_lease_and_again_after_a_heartbeat() {
    let Some(fixture) = start_fixture() else {
        return;
    };
    sleep(LEASE);
    assert_no_lease(&fixture);
    fixture.wait_for_offload();
}

#[test]
fn goodbye_takes_effect_before_it_is_acknowledged() {
    let Some(fixture) = start_fixture() else {
        return;
    };
    fixture.discard_received(End::Backend);
    fixture.send_heartbeat(0, LeaseNonce::default(), true);
    assert_no_lease(&fixture);
}

#[test]
fn successor_at_the_same_address_gets_no_packet_of_the_old_incarnation() {
    // The first has the same identifier, and the second takes only the address.
    for number in [1, 2] {
        let Some(mut fixture) = start_fixture() else {
            return;
        };
        let keys = fixture.cluster.get_keys();
        let successor = ScriptedBackend::new(keys, LocalCluster::SERVICE_NAME, number, 2);
        let predecessor = std::mem::replace(&mut fixture.backend, successor);
        fixture.renew_lease(0);
        fixture.backend = predecessor;
        assert_no_lease(&fixture);
    }
}

#[test]
fn paused_gateway_forwards_until_the_lease_ends() {
    let Some(mut fixture) = start_fixture() else {
        return;
    };
    let is_forwarded = |fixture: &Fixture, sender: End| {
        fixture.send(sender, 0, &fixture.encode(sender, TcpFlags::ACK, b""));
        (fixture.try_receive(sender.get_opposite(), LEASE / 3, select_packet)).is_some()
    };
    fixture.renew_lease(0);
    fixture.cluster.signal_gateway(0, Signal::STOP).unwrap();
    sleep(LEASE / 30);
    assert_eq!(End::ALL.map(|end| is_forwarded(&fixture, end)), [true; 2]);
    sleep(LEASE);
    assert_eq!(End::ALL.map(|end| is_forwarded(&fixture, end)), [false; 2]);
    fixture.cluster.signal_gateway(0, Signal::CONT).unwrap();
    fixture.wait_for_offload();
}

#[test]
fn drain_sets_the_flag_and_waits_for_the_programs_traffic() {
    let Some(mut fixture) = start_fixture() else {
        return;
    };
    fixture.cluster.signal_gateway(0, Signal::TERM).unwrap();
    // Twice the quiet period that ends a drain.
    exchange_in_kernel(&fixture, Duration::from_secs(3));
    fixture.send(
        End::Backend,
        0,
        &fixture.encode(End::Backend, TcpFlags::ACK, b""),
    );
    let (header, _) = fixture.receive(End::Device, select_packet);
    assert!(header.flags.contains(DatagramFlags::NOT_READY));
    wait_until("the gateway exits", || {
        let exits = fixture.cluster.reap_gateways().unwrap();
        exits.iter().any(|(_, status)| status.success())
    });
}

#[test]
fn flow_is_idle_only_when_the_program_has_not_used_it() {
    let idle_timeout = Duration::from_secs(2);
    let configure = |config: &mut pumice_node::config::NodeConfig| {
        config.cache.idle_timeout = idle_timeout.into()
    };
    let Some(fixture) = Fixture::start(Options::default(), configure) else {
        return;
    };
    exchange_in_kernel(&fixture, 2 * idle_timeout);
    assert_eq!(fixture.get_metric("event.idle_eviction"), 0);
    wait_for_eviction(&fixture);
}

#[test]
fn half_closed_flow_stays_while_it_sends_and_then_leaves_both_caches() {
    let Some(fixture) = start_fixture() else {
        return;
    };
    let fin = fixture.encode(End::Device, TcpFlags::ACK | TcpFlags::FIN, b"");
    fixture.send(End::Device, 0, &fin);
    fixture.receive(End::Backend, select_packet);
    assert_eq!(fixture.get_metric("xdp.passed_control_flag"), 0);
    exchange_in_kernel(&fixture, Duration::from_secs(2));
    wait_for_eviction(&fixture);
}

#[test]
fn fin_goes_to_a_worker_if_there_is_a_flow_log() {
    let directory = tempfile::tempdir().unwrap();
    let Some(fixture) = Fixture::start(Options::default(), |config| {
        config.flow_log = Some(pumice_node::config::FlowLogConfig::new(directory.path()));
    }) else {
        return;
    };
    let fin = fixture.encode(End::Device, TcpFlags::ACK | TcpFlags::FIN, b"");
    fixture.send(End::Device, 0, &fin);
    fixture.receive(End::Backend, select_packet);
    assert_eq!(fixture.get_metric("xdp.passed_control_flag"), 1);
    wait_for_eviction(&fixture);
}

#[test]
fn denied_flow_leaves_both_caches() {
    let Some(fixture) = start_fixture() else {
        return;
    };
    let deny = Frame::Deny {
        session_id: fixture.flow.session_id,
        peer_id: EndpointId::OUTSIDE,
        reason: DenyReason::Unknown,
    };
    fixture.send(End::Backend, 0, &fixture.backend.encode_signed(1, deny));
    fixture.receive(End::Device, |_, frame| {
        matches!(frame, Frame::Reset { .. }).then_some(())
    });
    wait_for_eviction(&fixture);
}

#[test]
fn interface_that_is_taken_or_missing_stops_the_start() {
    let Some(mut fixture) = start_fixture() else {
        return;
    };
    for name in ["inside", "missing"] {
        fixture.cluster.get_template_mut().xdp.interfaces = vec![name.into()];
        let result = fixture
            .gateway_namespace
            .call(|| fixture.cluster.add_gateway());
        let message = result.unwrap_err().to_string();
        assert!(
            message.contains(&format!("interface `{name}`")),
            "{message}"
        );
    }
}
