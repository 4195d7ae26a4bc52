//! What a host with a standing queue does about it: it sheds new connections, so that its
//! established flows keep their answers.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{Instant, RefuseReason, SessionId};

use super::{Agent, Arrival};
use crate::FlowError;
use crate::flow::Phase;
use crate::queue_monitor::STORM_TIME;
use crate::steering::Evidence;

/// Outside a storm, a host defers 500 connections a second, in bursts of up to 50, and refuses the rest.
const DEFERRAL_INTERVAL: Duration = Duration::from_millis(2);
const DEFERRAL_BURST_TIME: Duration = Duration::from_millis(100);

impl Agent {
    /// Passes a valid frame to the queue monitor, and sends the probe that it asks for.
    #[inline]
    pub(super) fn monitor_queue(&mut self, arrival: &Arrival, evidence: Evidence) {
        if self.is_cluster_large() && self.monitor.count_frame(arrival.now, evidence) {
            self.probe_queue(arrival);
        }
    }

    #[cold]
    fn probe_queue(&mut self, arrival: &Arrival) {
        let lateness = arrival.now - self.timers.get_deadline();
        if self.monitor.check_timers(arrival.now, lateness) {
            return;
        }
        // A peer could send valid frames from any address, and fake a queue by not answering. Only an
        // outside host behind routers has no list, and its peers are inside.
        let has_list = self.endpoint_id.is_inside() || self.config.anycast.is_none();
        let listed = self
            .view
            .get_list()
            .find(arrival.key)
            .map(|gateway| gateway.address);
        if let Some(address) = listed.or((!has_list).then_some(arrival.sender.address)) {
            self.send_queue_probe(arrival.now, address);
        }
    }

    pub(super) fn send_queue_probe(&mut self, now: Instant, address: SocketAddr) {
        self.monitor.start_probe(now, address);
        self.io.get_prober(now, None).send_probe(address);
    }

    /// Passes the answer to a request that the shared view sent to `address` to the queue monitor.
    pub(super) fn note_probe_answered(&mut self, now: Instant, address: SocketAddr, age: Duration) {
        let was_congested = self.monitor.is_congested(now);
        self.monitor.handle_answer(now, address, age);
        if was_congested && !self.monitor.is_congested(now) {
            self.view.clear_overload();
        }
    }

    /// Whether to shed the new connection with the session id or nonce `id`. A new draw for each of its
    /// SYNs would admit nearly all connections at any share.
    #[inline]
    pub(super) fn should_shed_connection(&self, now: Instant, id: SessionId) -> bool {
        (id.0 as u8) < self.get_shed_share(now)
    }

    /// The share of new connections that gateways should not send here, in 256ths.
    pub(super) fn get_shed_share(&self, now: Instant) -> u8 {
        ((1.0 - self.monitor.get_admitted_share(now)) * 256.0) as u8
    }

    /// Decides whether to refuse the connection with `nonce` before it has a flow. Deferring one costs
    /// the host about as much as opening it, so after a storm that is limited.
    pub(super) fn try_refuse_connection(&mut self, now: Instant, nonce: SessionId) -> bool {
        if !self.should_shed_connection(now, nonce) || now < self.monitor.admission.storm_end {
            return false;
        }
        let is_refused = self.deferral_budget_end > now + DEFERRAL_BURST_TIME;
        if is_refused {
            self.counters.shed_count += 1;
        } else {
            self.deferral_budget_end = self.deferral_budget_end.max(now) + DEFERRAL_INTERVAL;
        }
        is_refused
    }

    /// Decides whether to hold back the first SYN of the flow at `index`, which costs no datagram.
    pub(super) fn try_defer_syn(&mut self, now: Instant, index: u32) -> bool {
        let Phase::Opening {
            syn_count: 0,
            is_deferred: was_deferred,
            ..
        } = self.flows[index].phase
        else {
            return false;
        };
        let should_defer = self.should_shed_connection(now, self.flows[index].session_id);
        let flow = &mut self.flows[index];
        if let Phase::Opening { is_deferred, .. } = &mut flow.phase {
            *is_deferred = should_defer;
        }
        if should_defer {
            self.schedule_flow(index);
            return true;
        }
        if was_deferred {
            flow.liveness.restart_wait(now);
        }
        self.monitor.admission.count_connection();
        false
    }

    /// Offers the deferred SYN of the flow at `index` again, or refuses the connection.
    pub(super) fn retry_deferred_syn(&mut self, now: Instant, index: u32) {
        if self.flows[index].liveness.get_waiting_time(now) < STORM_TIME {
            return self.resend_segment(now, index);
        }
        self.counters.shed_count += 1;
        self.fail_flow(index, FlowError::Refused(RefuseReason::Overloaded));
    }
}
