//! The healed phase that ends a run, and the verdict on it.

use pumice_check::{
    Action, Micros, NEVER, Operation, Outcome, Record, Role, SECOND, Side, check_history, to_micros,
};
use pumice_gateway::{EndpointState, UnreadyCause};
use pumice_wire::{GatewayState, SessionId};
use pumice_workload::StrayDetector;

use super::SeedResult;
use super::addresses::get_socket_address;
use super::run::Run;
use crate::Gateway;

const POLL_INTERVAL: Micros = SECOND / 4;

impl Run<'_> {
    /// Runs the load and the sweep, closes every flow, and judges the run.
    pub fn run_to_end(mut self) -> SeedResult {
        self.run_to(self.plan.get_sweep_end());
        self.poll_until(self.plan.get_time_limit(), Self::check_settled);
        self.cluster.trace(format_args!("== closing every flow"));
        self.close_flows();
        let superseded_hosts = Vec::from_iter(self.iter_superseded_hosts());
        for &(_, id) in &superseded_hosts {
            self.finish_host(id, Outcome::Died);
        }
        let mut result = self.evaluate_history();
        self.cluster.network.disturbances.clear();

        // A late SYN makes a half-open flow, which may outlast both of its opener's timeouts.
        let scenario = &self.script.scenario;
        let limit = self.cluster.now()
            + self.script.get_max_delay()
            + 2 * to_micros(scenario.get_user_timeout())
            + 2 * scenario.cluster.cache_idle_timeout.map_or(0, to_micros)
            + 5 * SECOND;
        self.poll_until(limit, |run| {
            // A late segment or a superseded process may still complete a handshake.
            run.close_flows();
            run.restore_config();
            run.list_leaks().is_empty()
                && run.list_divergences().is_empty()
                && run.list_config_divergences().is_empty()
        });
        result.failures.extend(self.list_leaks());
        result.failures.extend(self.list_divergences());
        self.add_update_results(&mut result);
        result.failures.extend(self.list_unready_gateways());

        let mut counters = self.counters.clone();
        self.iter_gateways()
            .for_each(|(.., gateway)| counters += &gateway.sum_counters());
        let marks = counters
            .iter()
            .map(|(family, label, count)| ((family, label), count));
        result.marks.extend(marks);
        let network = &self.cluster.network;
        let closed_window_counts = (self.list_hosts().into_iter())
            .filter_map(|(id, _)| self.cluster.get_endpoint(id)?.window_monitor.as_ref())
            .map(|monitor| monitor.zero_window_count);
        result.marks.extend([
            (("run", "wrong_key_files"), self.wrong_key_file_count),
            (("run", "retired_keys"), self.retired_key_count),
            (("run", "evictions"), self.eviction_count),
            (("run", "fenced_processes"), superseded_hosts.len() as u64),
            (("run", "closed_windows"), closed_window_counts.sum()),
            (("run", "datagrams"), network.datagram_count),
        ]);
        result.digest = self.cluster.network.digest.finalize();
        result
    }

    fn close_flows(&mut self) {
        for (id, _) in self.list_hosts() {
            self.finish_host(id, Outcome::Open);
        }
    }

    fn poll_until(&mut self, limit: Micros, mut condition: impl FnMut(&mut Self) -> bool) {
        while self.cluster.now() < limit && !condition(self) {
            self.run_to(limit.min(self.cluster.now() + POLL_INTERVAL));
        }
    }

    fn check_settled(&mut self) -> bool {
        self.instances
            .values()
            .all(|instance| instance.drain_event.is_none())
            && self.list_hosts().into_iter().all(|(id, _)| {
                (self
                    .cluster
                    .update_endpoint(id, |endpoint, now| endpoint.host.check_settled(now)))
                    != Some(false)
            })
    }

    fn list_leaks(&self) -> Vec<String> {
        let hosts = self.list_hosts().into_iter().filter_map(|(id, host)| {
            let count = self
                .cluster
                .get_endpoint(id)?
                .host
                .get_stack()
                .get_status()
                .flow_count;
            (count > 0).then(|| format!("leak: {} still holds {count} flows", host.endpoint.target))
        });
        let gateways = self.iter_gateways().flat_map(|(index, _, gateway)| {
            let gauges = gateway.workers.iter().map(|worker| worker.get_gauges());
            gauges
                .filter(|gauges| {
                    gauges.cached_flow_count + gauges.recovery_count + gauges.held_bytes > 0
                })
                .map(move |gauges| format!("leak: gateway:{index} still has {gauges:?}"))
        });
        hosts.chain(gateways).collect()
    }

    /// Every gateway must end ready. If one awaits an inside endpoint, this first starts a backend.
    fn list_unready_gateways(&mut self) -> Vec<String> {
        let list_failures = |run: &mut Self| {
            let gateways = run.iter_gateways().filter_map(|(index, _, gateway)| {
                let cause = gateway.controller.get_unready_cause()?;
                Some(format!("divergence: gateway:{index} ends unready: {cause}"))
            });
            Vec::from_iter(gateways)
        };
        if !list_failures(self).is_empty() {
            self.start_idle_backend();
            let limit = self.cluster.now() + 2 * self.history.log.lease;
            self.poll_until(limit, |run| list_failures(run).is_empty());
        }
        list_failures(self)
    }

    /// Whether every inside endpoint ran for three leases after the last change of a gateway or a link, or
    /// ended that long before the first. Their heartbeats have then shown each gateway that no other one is behind a partition.
    fn have_endpoints_outlived_faults(&self) -> bool {
        let timeline = &self.plan.timeline;
        let fault_spans = (self.faults.values()).filter_map(|fault| match fault.operation {
            Operation::Process { action, target } => (target.role == Role::Gateway
                || matches!(action, Action::Pause | Action::Resume))
            .then_some(fault.started_at..fault.finished_at),
            _ => None,
        });
        let isolations =
            (timeline.iter_targets()).flat_map(|target| timeline.get_isolations(target));
        let spans = (self.script.disturbances.iter()).map(|disturbance| &disturbance.span);
        let spans = Vec::from_iter(fault_spans.chain(spans.chain(isolations).cloned()));
        let first_start = spans.iter().map(|span| span.start).min().unwrap_or(0);
        let last_end = spans.iter().map(|span| span.end).max().unwrap_or(0);
        let min_duration = 3 * self.history.log.lease;
        let mut lifetimes = (timeline.iter_targets())
            .flat_map(|target| timeline.get_lifetimes(target))
            .filter(|lifetime| lifetime.endpoint_id.is_inside())
            .filter(|lifetime| first_start.saturating_sub(lifetime.end) <= min_duration)
            .peekable();
        lifetimes.peek().is_some()
            && lifetimes.all(|lifetime| {
                lifetime.end.saturating_sub(lifetime.start.max(last_end)) > min_duration
            })
    }

    /// Every gateway must serve exactly the inside endpoints that run, and be ready if there are any.
    /// If there are none and a peer is gone, it cannot tell that peer's death from its own isolation, but
    /// must stay in reach as the last resort. With inside endpoints, only a sole survivor may be that.
    fn list_divergences(&self) -> Vec<String> {
        let mut expected: Vec<_> = (self.list_hosts().into_iter())
            .filter_map(|(id, host)| {
                let endpoint_id = self.plan.find_lifetime(host.endpoint)?.endpoint_id;
                let address = self.cluster.get_endpoint(id)?.address;
                let has_offer = host.endpoint.target.role == Role::Backend;
                endpoint_id
                    .is_inside()
                    .then_some((endpoint_id, address, has_offer))
            })
            .collect();
        expected.sort_unstable();
        // A configured peer that has never started is as silent as a dead one.
        let gateway_count = self.iter_gateways().count();
        let is_peer_gone = gateway_count < self.plan.options.gateways.len();
        let may_withdraw =
            expected.is_empty() && is_peer_gone && !self.have_endpoints_outlived_faults();
        let may_be_last_resort = expected.is_empty() || is_peer_gone && gateway_count == 1;
        let divergences = self.iter_gateways().filter_map(|(index, id, Gateway { controller, .. })| {
            let mut actual: Vec<_> = (controller.inspect().iter_endpoints(self.cluster.read_clock(id)))
                .filter(|endpoint| endpoint.state == EndpointState::Leased)
                .map(|endpoint| (endpoint.endpoint_id, endpoint.address, !endpoint.offers.is_empty()))
                .collect();
            actual.sort_unstable();
            let state = controller.get_state();
            let is_idle = may_withdraw
                && controller.is_last_resort()
                && controller.get_unready_cause() == Some(UnreadyCause::Isolated);
            if controller.is_last_resort() && !may_be_last_resort {
                return Some(format!("divergence: gateway:{index} is the last resort"));
            }
            (state != GatewayState::Ready && !is_idle || actual != expected).then(|| {
                format!("divergence: gateway:{index} is {state:?} and serves {actual:?}, not {expected:?}")
            })
        });
        divergences.chain(self.list_unfenced_hosts()).collect()
    }

    /// A `connect` may be delayed or refused, but only an acceptor that is gone leaves it unanswered.
    fn list_unanswered_connects(&self) -> Vec<String> {
        let timeline = &self.plan.timeline;
        let has_acceptor = |flow, ended_at| {
            let acceptors = timeline
                .iter_targets()
                .filter(|&target| self.plan.is_destination(target, flow));
            // A server that moves takes another inner address.
            acceptors
                .filter_map(|target| timeline.get_lifetimes(target).last())
                .any(|lifetime| {
                    lifetime.end == NEVER
                        && lifetime.start + self.history.log.lease < ended_at
                        && (lifetime.endpoint_id.is_inside() || lifetime.address_index == 0)
                })
        };
        (self.history.ends.iter())
            .filter(|end| {
                end.established_at.is_none()
                    && matches!(end.outcome, Outcome::Open | Outcome::TimedOut)
            })
            .filter_map(|end| {
                Some((
                    end.flow.filter(|&flow| has_acceptor(flow, end.ended_at))?,
                    end.opened_at,
                ))
            })
            .map(|(flow, at)| format!("the connect of flow {flow} at {at} µs was never answered"))
            .collect()
    }

    /// Adds the P6 evidence from addresses at which no process was running.
    fn record_strays(&mut self) {
        let plan = self.plan;
        for socket in plan
            .timeline
            .iter_targets()
            .flat_map(|target| plan.iter_sockets(target))
        {
            let address = get_socket_address(socket, self.script.tuning.is_underlay_ipv6);
            let detector = StrayDetector::new(plan, socket);
            for (at, datagram) in &self.cluster.network.unbound {
                if datagram.destination == address {
                    let strays = detector.find_strays(*at, &datagram.bytes, None, |_| false);
                    strays.for_each(|stray| self.history.push(Record::Stray(stray)));
                }
            }
        }
    }

    fn evaluate_history(&mut self) -> SeedResult {
        for stray in &mut self.history.strays {
            let key = (stray.departed.target, stray.at, stray.session);
            stray.at = *self.backlog_arrivals.get(&key).unwrap_or(&stray.at);
        }
        // An acceptor that gets no segment leaves no record, and the schedule does not say that a superseded one ran.
        for end in &mut self.history.ends {
            if let Some(&acceptor) = self.late_acceptors.get(&SessionId(end.session))
                && end.side == Side::Opener
                && (end.peer)
                    .is_none_or(|peer| peer.target == acceptor.target && peer.generation.is_none())
            {
                end.peer = Some(acceptor.into());
            }
        }
        self.history.misordered_successors = self.epoch_log.list_misordered_successors();
        self.record_strays();
        for id in Vec::from_iter(self.iter_gateways().map(|(_, id, _)| id)) {
            self.record_overflows(id);
        }
        let (network, history) = (&mut self.cluster.network, &mut self.history);
        let loss_log = std::mem::take(&mut network.loss_log);
        history.log.faults = self.faults.values().cloned().collect();
        loss_log.exempt_flows(self.plan, history, &network.unbound);
        let (log, tuning) = (&mut self.history.log, &self.script.tuning);
        // A goodbye and then a packet may each be delayed.
        log.delivery_allowance =
            2 * (self.script.get_max_delay() + tuning.latency + tuning.batch_delay);
        // A gateway that may have missed a goodbye has only the lease as its bound.
        log.scenario.network.inside.loss = self.script.get_max_loss();

        let report = check_history(&mut self.history).expect("generated scenarios are valid");
        let mut result = SeedResult::default();
        result
            .failures
            .extend(report.violations.examples.iter().map(ToString::to_string));
        result.failures.extend(self.list_unanswered_connects());
        result.failures.extend(self.list_needless_refusals());
        result.waivers = report.waivers;
        let flows = report.total.flows;
        let vanished_ends =
            (self.history.ends.iter()).filter(|end| end.outcome == Outcome::Vanished);
        result.marks.extend([
            (("flow", "recoveries"), report.total.recovery_ms.count),
            (("flow", "established"), flows.established),
            (("flow", "swept"), flows.swept),
            (("flow", "reset"), flows.reset),
            (("flow", "refused"), flows.refused),
            (("flow", "vanished"), vanished_ends.count() as u64),
        ]);
        if self.cluster.is_tracing {
            self.history.ends.iter().for_each(|end| println!("{end:?}"));
            self.history
                .exchanges
                .iter()
                .for_each(|exchange| println!("{exchange:?}"));
        }
        result
    }
}
