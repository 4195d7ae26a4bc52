//! Transfers over a slow link with a deep queue, on which no answer is timely.

use std::time::Duration;

use pumice_agent::FlowError;
use pumice_sim::{FilterAction, Micros, NatKind, SECOND, SERVICE, TestCluster};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixtures::{exchange_all, get_full_size_horizon, open_flows, open_inbound_flow};
use crate::migration::add_translated_device;

/// Linux's default queue of 1,000 full packets.
const QUEUE_BYTE_COUNT: u64 = 1000 * 1300;

#[derive(Clone, Copy, Debug)]
struct Transfer {
    kilobit_rate: u64,
    flow_count: usize,
    message_length: usize,
    /// Each flow sends a message when its peer has read the previous one.
    message_count: usize,
    is_download: bool,
    is_full_size: bool,
    nat_kind: Option<NatKind>,
}

impl Transfer {
    /// Returns the duration as a multiple of the time that the link needs for the payload alone.
    fn measure_slowdown(self) -> f64 {
        self.measure_slowdown_with_losses(QUEUE_BYTE_COUNT, 0.0)
    }

    /// The same with a queue of `queue_byte_count`, on a link that loses datagrams with `loss_probability`.
    fn measure_slowdown_with_losses(self, queue_byte_count: u64, loss_probability: f64) -> f64 {
        let result = self.run_transfers(TestCluster::new(), queue_byte_count, loss_probability);
        result.unwrap_or_else(|error| panic!("a transfer failed with {error:?}: {self:?}"))
    }

    /// Returns the slowdown in `cluster`, which has no process yet, or the first error of a sender.
    fn run_transfers(
        self,
        mut cluster: TestCluster,
        queue_byte_count: u64,
        loss_probability: f64,
    ) -> Result<f64, FlowError> {
        cluster.network.is_recording = false;
        if self.is_full_size {
            cluster.gateway_config.min_horizon = get_full_size_horizon();
        }
        cluster.add_gateways::<2>();
        let (device, ip) = if let Some(kind) = self.nat_kind {
            let device = add_translated_device(&mut cluster, kind);
            (device, cluster.nats[0].public_ip)
        } else {
            cluster.add_backend(1);
            let device = cluster.add_device();
            cluster.wait_until_ready();
            (device, cluster.get_address(device).ip())
        };
        let byte_time = 8000 / self.kilobit_rate;
        (cluster.network).limit_byte_rate(ip, byte_time, queue_byte_count * byte_time);
        let connections = open_flows(&mut cluster, device, SERVICE, self.flow_count);
        cluster.run_for(10 * SECOND);
        let mut random = ChaCha8Rng::seed_from_u64(0);
        (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            [datagram.source.ip(), datagram.destination.ip()].contains(&ip)
                && random.random_bool(loss_probability)
        });

        let (message, start) = (vec![7; self.message_length], cluster.now());
        let total_length = self.message_length * self.message_count;
        let payload_time: Micros = (total_length * self.flow_count) as u64 * byte_time;
        let mut sent_lengths = vec![0; self.flow_count];
        loop {
            let mut is_complete = true;
            for (flow, sent_length) in connections.iter().zip(&mut sent_lengths) {
                let (sender, receiver) = match self.is_download {
                    true => (flow.acceptor, flow.opener),
                    false => (flow.opener, flow.acceptor),
                };
                if let Some(error) = cluster.get_flow(sender).error {
                    return Err(error);
                }
                let received_length = cluster.get_flow(receiver).received.len();
                if received_length == *sent_length && received_length < total_length {
                    cluster.send(sender, &message);
                    *sent_length += message.len();
                }
                is_complete &= received_length == total_length;
            }
            if is_complete || cluster.now() - start > 10 * payload_time {
                return Ok((cluster.now() - start) as f64 / payload_time as f64);
            }
            cluster.run_for(SECOND / 20);
        }
    }
}

#[test]
fn resends_leave_a_slow_link_to_the_payload() {
    for (kilobit_rate, flow_count, message_length, message_count) in [
        (64, 10, 50_000, 1),
        (64, 10, 500_000, 1),
        (256, 40, 50_000, 1),
        (10, 1, 30_000, 1),
        (1000, 40, 200_000, 1),
        (64, 10, 1000, 50),
        (64, 100, 1000, 20),
        (64, 100, 100, 50),
    ] {
        for index in 0..4 {
            let transfer = Transfer {
                kilobit_rate,
                flow_count,
                message_length,
                message_count,
                is_download: index < 2,
                is_full_size: index % 2 == 1,
                nat_kind: None,
            };
            let slowdown = transfer.measure_slowdown();
            println!("{transfer:?}: slowdown = {slowdown:.2}");
            assert!(slowdown < 3.0, "{transfer:?}");
        }
    }
}

#[test]
fn resends_leave_a_slow_link_behind_a_nat_to_the_payload() {
    for (kilobit_rate, flow_count, message_length) in
        [(64, 10, 50_000), (64, 4, 100_000), (20, 1, 100_000)]
    {
        for (nat_kind, is_download) in [
            (NatKind::PortRestricted, true),
            (NatKind::PortRestricted, false),
            (NatKind::FullCone, true),
            (NatKind::Symmetric, true),
        ] {
            let transfer = Transfer {
                kilobit_rate,
                flow_count,
                message_length,
                message_count: 1,
                is_download,
                is_full_size: false,
                nat_kind: Some(nat_kind),
            };
            let slowdown = transfer.measure_slowdown();
            println!("{transfer:?}: slowdown = {slowdown:.2}");
            assert!(slowdown < 3.0, "{transfer:?}");
        }
    }
}

#[test]
fn slow_link_that_loses_datagrams_carries_mostly_payload() {
    for (kilobit_rate, flow_count) in [(64, 10), (256, 40)] {
        for (queue_length, loss_probability) in [(20, 0.0), (100, 0.0), (300, 0.02), (300, 0.1)] {
            let transfer = Transfer {
                kilobit_rate,
                flow_count,
                message_length: 100_000,
                message_count: 1,
                is_download: true,
                is_full_size: false,
                nat_kind: None,
            };
            let slowdown =
                transfer.measure_slowdown_with_losses(queue_length * 1300, loss_probability);
            println!("{transfer:?}, {queue_length}, {loss_probability}: slowdown = {slowdown:.2}");
            assert!(slowdown < 3.0, "{transfer:?}");
        }
    }
}

#[test]
fn flow_fails_over_promptly_once_its_link_is_fast_again() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<3>();
    let flow = open_inbound_flow(&mut cluster);
    let ip = cluster.get_address(flow.opener.process).ip();
    cluster
        .network
        .limit_byte_rate(ip, 1000, QUEUE_BYTE_COUNT * 1000);
    cluster.transfer(flow.opener, flow.acceptor, &[7; 100_000]);
    cluster.run_for(30 * SECOND);
    cluster.network.limit_byte_rate(ip, 0, 0);
    exchange_all(&mut cluster, &[flow]);
    let gateway = cluster.find_gateway(flow.opener).unwrap();
    cluster.kill(gateway);
    let stall = exchange_all(&mut cluster, &[flow]);
    assert!(stall < SECOND / 2, "stall = {stall} µs");
}

#[test]
fn first_resends_of_many_flows_keep_a_slow_queue_within_user_timeout() {
    let transfer = Transfer {
        kilobit_rate: 64,
        flow_count: 40,
        message_length: 15_000,
        message_count: 1,
        is_download: true,
        is_full_size: false,
        nat_kind: None,
    };
    assert!(transfer.measure_slowdown() < 10.0);
}

const FORTY_DOWNLOADS: Transfer = Transfer {
    kilobit_rate: 64,
    flow_count: 40,
    message_length: 50_000,
    message_count: 1,
    is_download: true,
    is_full_size: false,
    nat_kind: None,
};

#[test]
fn forty_transfers_complete_on_a_slow_link_whose_queue_overflows() {
    for is_download in [true, false] {
        for (queue_length, loss_probability) in [(20, 0.0), (100, 0.0), (300, 0.0), (300, 0.02)] {
            let transfer = Transfer {
                is_download,
                ..FORTY_DOWNLOADS
            };
            let slowdown =
                transfer.measure_slowdown_with_losses(queue_length * 1300, loss_probability);
            assert!(
                slowdown < 2.0,
                "{transfer:?}, {queue_length}, {loss_probability}: slowdown = {slowdown:.2}"
            );
        }
    }
}

#[test]
fn forty_downloads_complete_behind_a_queue_of_over_a_minute() {
    let slowdown = FORTY_DOWNLOADS.measure_slowdown();
    assert!(slowdown < 2.0, "slowdown = {slowdown:.2}");
}

#[test]
fn slow_path_ends_its_flow_a_user_timeout_after_the_last_answer_or_two_without_progress() {
    for (max_length, expected_seconds) in [(0, 120), (1000, 240)] {
        let mut cluster = TestCluster::new();
        cluster.network.is_recording = false;
        cluster.add_gateways::<2>();
        let flow = open_inbound_flow(&mut cluster);
        let ip = cluster.get_address(flow.opener.process).ip();
        (cluster.network).limit_byte_rate(ip, 1000, QUEUE_BYTE_COUNT * 1000);
        cluster.send(flow.acceptor, &[7; 200_000]);
        cluster.run_for(40 * SECOND);
        (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            datagram.destination.ip() == ip && datagram.bytes.len() > max_length
        });
        // The queue drains within a minute.
        let mut stall_seconds = 0;
        for _ in 0..expected_seconds + 60 {
            let length = cluster.get_flow(flow.opener).received.len();
            cluster.run_for(SECOND);
            let has_progress = cluster.get_flow(flow.opener).received.len() > length;
            stall_seconds = if has_progress { 0 } else { stall_seconds + 1 };
            if cluster.get_flow(flow.acceptor).error.is_some() {
                break;
            }
        }
        // Queued segments behind a gap draw answers for a few seconds after the last progress.
        assert!(
            (expected_seconds..expected_seconds + 5).contains(&stall_seconds),
            "max_length = {max_length}, stall_seconds = {stall_seconds}"
        );
        let error = cluster.get_flow(flow.acceptor).error;
        assert_eq!(
            error,
            Some(FlowError::TimedOut),
            "max_length = {max_length}"
        );
    }
}

#[test]
fn sixty_downloads_behind_a_queue_of_over_two_minutes_need_a_longer_user_timeout() {
    let run_downloads = |user_timeout_seconds| {
        let mut cluster = TestCluster::new();
        cluster.agent_config.user_timeout = Duration::from_secs(user_timeout_seconds);
        let transfer = Transfer {
            flow_count: 60,
            ..FORTY_DOWNLOADS
        };
        transfer.run_transfers(cluster, QUEUE_BYTE_COUNT, 0.0)
    };
    assert_eq!(run_downloads(120), Err(FlowError::TimedOut));
    let slowdown = run_downloads(300).unwrap();
    assert!(slowdown < 2.0, "slowdown = {slowdown:.2}");
}

#[test]
fn transfer_regains_its_window_once_its_overflowing_link_is_fast_again() {
    for slow_seconds in [20, 30, 40, 50] {
        let mut cluster = TestCluster::new();
        cluster.network.is_recording = false;
        cluster.network.latency = 10_000;
        cluster.add_gateways::<2>();
        let flow = open_inbound_flow(&mut cluster);
        let ip = cluster.get_address(flow.opener.process).ip();
        (cluster.network).limit_byte_rate(ip, 1000, 8 * SECOND);
        let expected_length = cluster.get_flow(flow.acceptor).received.len() + 2_000_000;
        cluster.send(flow.opener, &vec![7; 2_000_000]);
        cluster.run_for(slow_seconds * SECOND);
        cluster.network.limit_byte_rate(ip, 0, 0);
        let wait = cluster.wait_until(|cluster| {
            cluster.get_flow(flow.acceptor).received.len() == expected_length
        });
        // The queue drains within 8 s. Two segments in each round trip would take 35 s.
        assert!(wait < 15 * SECOND, "the transfer took {wait} µs");
    }
}

#[test]
fn flow_repeats_a_lost_flight_promptly_once_its_link_is_fast_again() {
    for slow_seconds in [20, 30, 40, 50, 54, 58] {
        let mut cluster = TestCluster::new();
        cluster.network.is_recording = false;
        cluster.add_gateways::<2>();
        let flow = open_inbound_flow(&mut cluster);
        let ip = cluster.get_address(flow.opener.process).ip();
        (cluster.network).limit_byte_rate(ip, 1000, QUEUE_BYTE_COUNT * 1000);
        let expected_length = cluster.get_flow(flow.acceptor).received.len() + 200_000;
        cluster.send(flow.opener, &[7; 200_000]);
        cluster.run_for(slow_seconds * SECOND);
        let rule = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            datagram.source.ip() == ip && datagram.bytes.len() > 1000
        });
        cluster.run_for(45 * SECOND);
        cluster.network.remove_rule(rule);
        cluster.network.limit_byte_rate(ip, 0, 0);
        let wait = cluster.wait_until(|cluster| {
            cluster.get_flow(flow.acceptor).received.len() == expected_length
        });
        // Resends are at most a twelfth of `user_timeout` apart.
        assert!(wait < 12 * SECOND, "the lost flight waited {wait} µs");
    }
}

/// For each of 120 streams, the time from the end of 30 s with 60% loss until it receives more, and for how long its
/// sender had by then received no segment.
fn measure_waits_after_heavy_loss(get_latency: impl Fn(u64) -> Micros) -> Vec<(Micros, Micros)> {
    Vec::from_iter((0..120).map(|seed| {
        let mut cluster = TestCluster::new();
        cluster.network.is_recording = false;
        cluster.network.latency = get_latency(seed);
        cluster.add_gateways::<4>();
        let flow = open_inbound_flow(&mut cluster);
        let write_stream = |cluster: &mut TestCluster, duration: Micros| {
            for _ in 0..duration / (SECOND / 20) {
                cluster.send(flow.opener, &[7; 1500]);
                cluster.run_for(SECOND / 20);
            }
        };
        write_stream(&mut cluster, 2 * SECOND);
        let ip = cluster.get_address(flow.opener.process).ip();
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let rule = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            [datagram.source.ip(), datagram.destination.ip()].contains(&ip)
                && random.random_bool(0.6)
        });
        write_stream(&mut cluster, 30 * SECOND);
        cluster.network.remove_rule(rule);
        cluster.send(flow.opener, b"last");
        let id = cluster.get_flow(flow.opener).flow;
        let silence = cluster.update_stack(flow.opener.process, |stack, now| {
            now - stack
                .get_agent()
                .get_flow_info(id)
                .unwrap()
                .last_receive_time
        });
        let old_length = cluster.get_flow(flow.acceptor).received.len();
        let wait = cluster
            .wait_until(|cluster| cluster.get_flow(flow.acceptor).received.len() > old_length);
        (wait, silence.as_micros() as Micros)
    }))
}

#[test]
fn heavy_loss_is_no_slow_path() {
    for get_latency in [|_| 100, |seed| 2000 + 150 * seed] as [fn(u64) -> Micros; 2] {
        let mut waits = measure_waits_after_heavy_loss(get_latency);
        waits.retain(|&(wait, _)| wait > 2 * SECOND);
        // Only a flow that has lost every answer for many seconds has backed off, as in an outage.
        assert!(
            waits.len() <= 8 && waits.iter().all(|&(wait, silence)| wait < silence / 4),
            "waits over 2 s, with their silences: {waits:?} µs"
        );
    }
}

#[test]
#[should_panic(expected = "a stream has resumed late")]
fn known_issue_stream_that_has_lost_every_answer_resumes_within_2_s() {
    let waits = measure_waits_after_heavy_loss(|seed| 2000 + 150 * seed);
    let (wait, _) = waits.into_iter().max().unwrap();
    assert!(wait <= 2 * SECOND, "a stream has resumed late: {wait} µs");
}
