//! Ordinary faults in a cluster that is large enough for its gateways to lengthen the heartbeat period.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use pumice_agent::FlowError;
use pumice_sim::{FilterAction, Micros, ProcessId, RuleId, SECOND, SERVICE, TestCluster};
use pumice_wire::codec::Field;
use pumice_wire::{Frame, HeartbeatAck, RefuseReason, Verdict, mix_bits};

use crate::fixtures::{exchange_all, open_flows};

const BACKEND_COUNT: u32 = 120;

struct Site {
    cluster: TestCluster,
    backends: Vec<ProcessId>,
    device: ProcessId,
}

impl Site {
    /// The cluster has the heartbeat period of `2 * period_millis` endpoints.
    fn new(period_millis: u32) -> Self {
        let mut cluster = TestCluster::new();
        cluster.network.is_recording = false;
        cluster.gateway_config.max_heartbeat_rate = BACKEND_COUNT * 1000 / period_millis;
        cluster.add_gateways::<3>();
        let backends = Vec::from_iter((1..=BACKEND_COUNT).map(|id| cluster.add_backend(id)));
        let device = cluster.add_device();
        cluster.run_for(60 * SECOND);
        Self {
            cluster,
            backends,
            device,
        }
    }

    fn get_max_period(&self) -> Duration {
        let now = pumice_wire::Instant::from_micros(self.cluster.now());
        (self.cluster.iter_gateways())
            .map(|gateway| gateway.controller.inspect().get_status(now))
            .map(|status| status.heartbeat_period)
            .max()
            .unwrap()
    }

    /// Drops `loss_percent` of the datagrams to and from the backends.
    fn add_loss(&mut self, loss_percent: u64) -> RuleId {
        let addresses =
            BTreeSet::from_iter(self.backends.iter().map(|&id| self.cluster.get_address(id)));
        let mut count = 0;
        self.cluster.network.add_rule(move |sent| {
            count += 1;
            let is_affected =
                addresses.contains(&sent.source) || addresses.contains(&sent.destination);
            match is_affected && mix_bits(count) % 100 < loss_percent {
                true => FilterAction::Drop,
                false => FilterAction::Pass,
            }
        })
    }

    fn disconnect_backends(&mut self, duration: Micros) {
        let rule = self.add_loss(100);
        self.cluster.run_for(duration);
        self.cluster.network.remove_rule(rule);
    }

    fn restart_gateways(&mut self, downtime: Micros) {
        let gateways = self.cluster.list_gateways();
        for &id in &gateways {
            self.cluster.kill(id);
        }
        self.cluster.run_for(downtime);
        for id in gateways {
            self.cluster.restart_gateway(id);
        }
    }

    /// Kills a tenth of the backends, and returns how much later the last new flow is offered to one of them.
    fn measure_crash_detection(&mut self) -> Micros {
        let victims = self.backends.split_off(BACKEND_COUNT as usize * 9 / 10);
        let addresses = Vec::from_iter(victims.iter().map(|&id| self.cluster.get_address(id)));
        for id in victims {
            self.cluster.kill(id);
        }
        let has_offer = Rc::new(Cell::new(false));
        let (observed, mut offered_flows) = (has_offer.clone(), BTreeSet::new());
        self.cluster.network.add_rule(move |sent| {
            for frame in sent.iter_frames() {
                // The IPv4 addresses, the ports and the sequence number tell a new SYN from a repeated one.
                if let Frame::Syn { packet, .. } = frame
                    && offered_flows.insert(packet[12..28].to_vec())
                    && addresses.contains(&sent.destination)
                {
                    observed.set(true);
                }
            }
            FilterAction::Pass
        });
        let (start, mut last_time) = (self.cluster.now(), None);
        for _ in 0..40 {
            for _ in 0..20 {
                self.cluster.start_connect(self.device, 0, SERVICE);
            }
            self.cluster.run_for(SECOND / 4);
            let elapsed = self.cluster.now() - start;
            last_time = has_offer.take().then_some(elapsed).or(last_time);
        }
        last_time.expect("the victims get new flows at first")
    }

    fn assert_crash_is_noticed(&mut self) {
        let delay = self.measure_crash_detection();
        assert!(
            delay <= 4 * SECOND,
            "a crashed backend gets a new flow after {delay} µs"
        );
    }
}

#[test]
fn new_flows_leave_a_crashed_backend_within_4_s_after_a_short_outage() {
    for (period_millis, outage) in [(1500, SECOND), (1500, 2 * SECOND), (5000, 2 * SECOND)] {
        let mut site = Site::new(period_millis);
        site.disconnect_backends(outage);
        site.cluster.run_for(2 * SECOND);
        site.assert_crash_is_noticed();
    }
}

#[test]
fn flows_recover_within_2_s_after_all_gateways_restart() {
    for downtime in [SECOND / 2, 3 * SECOND, 5 * SECOND] {
        let mut site = Site::new(5000);
        let connections = open_flows(&mut site.cluster, site.device, SERVICE, 60);
        site.cluster.run_for(SECOND);
        site.restart_gateways(downtime);
        let delay = exchange_all(&mut site.cluster, &connections);
        assert!(
            delay < 2 * SECOND,
            "downtime = {downtime} µs, delay = {delay} µs"
        );
    }
}

#[test]
fn repeated_heartbeats_of_registrations_do_not_lengthen_the_period() {
    let mut site = Site::new(1500);
    site.restart_gateways(6 * SECOND);
    // An acceptance takes longer than a challenge, and than the first retry of an endpoint without a lease.
    let rule = (site.cluster.network).add_filter(FilterAction::Delay(SECOND / 4), |sent| {
        sent.iter_frames().any(|frame| match frame {
            Frame::HeartbeatAck { mut body } => {
                HeartbeatAck::read(&mut body).unwrap().verdict == Verdict::Accepted
            }
            _ => false,
        })
    });
    site.cluster.run_for(SECOND);
    site.cluster.network.remove_rule(rule);
    site.cluster.run_for(SECOND);
    assert_eq!(site.get_max_period(), Duration::from_millis(1500));
}

/// The period is then 40 s, so three gateways watch an endpoint only every few seconds.
#[test]
#[should_panic(expected = "a crashed backend gets a new flow after")]
fn known_issue_new_flows_leave_a_crashed_backend_within_4_s_under_heavy_loss() {
    let mut site = Site::new(5000);
    site.add_loss(20);
    site.cluster.run_for(30 * SECOND);
    site.assert_crash_is_noticed();
}

#[test]
#[should_panic(expected = "a crashed backend gets a new flow after")]
fn known_issue_new_flows_leave_a_crashed_backend_within_4_s_after_the_period_has_grown_at_once() {
    let mut site = Site::new(1000);
    site.disconnect_backends(2 * SECOND);
    site.cluster.run_for(2 * SECOND);
    site.assert_crash_is_noticed();
}

#[test]
#[should_panic(expected = "connections are refused")]
fn known_issue_end_of_a_partition_refuses_no_connection() {
    for outage_seconds in 4..=12 {
        let mut site = Site::new(1500);
        site.disconnect_backends(outage_seconds * SECOND);
        let ends = [(); 100].map(|()| {
            site.cluster.run_for(SECOND / 10);
            site.cluster.start_connect(site.device, 0, SERVICE)
        });
        let refusal = Some(FlowError::Refused(RefuseReason::Overloaded));
        let refused_count = (ends.iter())
            .filter(|&&end| site.cluster.get_flow(end).error == refusal)
            .count();
        assert_eq!(
            refused_count, 0,
            "connections are refused after {outage_seconds} s of outage"
        );
    }
}

#[test]
#[should_panic(expected = "a crashed backend gets a new flow after")]
fn known_issue_new_flows_leave_a_crashed_backend_within_4_s_after_its_watcher_was_paused() {
    for index in 0..8 {
        let mut site = Site::new(15_000);
        site.cluster.run_for(index * SECOND / 3);
        let gateway = site.cluster.list_gateways()[0];
        site.cluster.set_paused(gateway, true);
        site.cluster.run_for(3 * SECOND);
        site.cluster.set_paused(gateway, false);
        site.cluster.run_for(2 * SECOND);
        site.assert_crash_is_noticed();
    }
}
