//! The endpoints of a seeded run, which are the lab's hosts.

use std::net::SocketAddr;

use pumice_agent::Stack;
use pumice_check::{Endpoint, Micros, Outcome, Record, Role, Target};
use pumice_gateway::issue_credential;
use pumice_wire::{Instant, SessionId, TcpFlags};
use pumice_workload::{Host, HostId, IncomingDatagram, LISTEN_PORT};

use super::addresses::get_socket_address;
use super::answers::AnswerMonitor;
use super::epochs::EpochAnswer;
use super::run::{Run, Task};
use super::script::MILLISECOND;
use super::stale_nodes::StaleNode;
use super::windows::WindowMonitor;
use crate::{Datagram, Gateway, Nat, NatKind, Process, ProcessId, Program};

pub(super) const WALL_CLOCK_ORIGIN_MILLIS: u64 = 1_800_000_000_000;

/// What makes the incarnation, the epoch and the uptime of a process.
#[derive(Clone, Copy)]
pub struct ProcessStart {
    pub id: HostId,
    pub time: Micros,
    clock: Instant,
    wall_clock_millis: u64,
    random_seed: [u8; 32],
}

pub struct LoadEndpoint<'a> {
    pub host: Host<'a>,
    pub address: SocketAddr,
    /// Absent unless the seed stops applications reading.
    pub window_monitor: Option<WindowMonitor>,
    answer_monitor: AnswerMonitor,
    /// The answers to its heartbeats until its epoch was fixed.
    epoch_answers: Vec<EpochAnswer>,
    /// The sessions that it has accepted since it was superseded. Absent until then.
    pub late_sessions: Option<Vec<SessionId>>,
    pub endpoint: Endpoint,
}

impl Process for LoadEndpoint<'_> {
    fn run_turn(&mut self, now: Instant, inbox: &[Datagram], outbox: &mut Vec<Datagram>) {
        let (time, first_sent_index) = (self.host.get_time(now), outbox.len());
        for datagram in inbox {
            self.answer_monitor.record_received(time, datagram);
            if self
                .host
                .get_stack()
                .get_agent()
                .get_saved_order()
                .is_none()
                && datagram.is_lease_traffic()
            {
                self.epoch_answers.push((time, datagram.source.ip()));
            }
            if let Some(monitor) = &mut self.window_monitor {
                for session_id in monitor.record_received(time, datagram) {
                    self.host.record_closed_window(now, session_id);
                }
            }
            self.host
                .handle_datagram(now, IncomingDatagram::new(datagram.source, &datagram.bytes));
        }
        if self
            .host
            .get_deadline()
            .is_some_and(|deadline| deadline <= now)
        {
            self.host.handle_timeout(now);
        }
        self.host.flush(now, |transmits| {
            outbox.extend(
                transmits.map(|transmit| {
                    Datagram::new(self.address, transmit.destination, transmit.bytes)
                }),
            );
        });
        if let Some(sessions) = &mut self.late_sessions {
            let syn_acks = (outbox[first_sent_index..].iter())
                .flat_map(Datagram::iter_packets)
                .filter(|packet| packet.get_flags().contains(TcpFlags::SYN | TcpFlags::ACK));
            let options = syn_acks.filter_map(|packet| packet.get_session_option().ok());
            sessions.extend(options.map(|option| option.session_id));
        }
        if let Some(monitor) = &mut self.window_monitor {
            (outbox[first_sent_index..].iter())
                .for_each(|datagram| monitor.record_sent(time, datagram));
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        self.host.get_deadline()
    }
}

impl Run<'_> {
    pub fn start_hosts(
        &mut self,
        target: Target,
        generation: u32,
    ) -> Vec<(ProcessId, Option<HostId>)> {
        let endpoint = Endpoint { target, generation };
        (0..self.plan.get_profile_count(target.role))
            .map(|profile| HostId { endpoint, profile })
            .map(|id| (self.start_host(id), Some(id)))
            .collect()
    }

    /// A host reports only the announced gateways, but one that is still starting forwards too.
    pub fn poll_registration(&mut self, id: ProcessId, event: usize) {
        let is_pending =
            self.cluster
                .get_endpoint(id)
                .is_some_and(|LoadEndpoint { host, address, .. }| {
                    let has_accepted = |(.., gateway): (_, _, &Gateway)| {
                        let link = (gateway.get_addresses()[0].ip(), *address);
                        self.cluster.network.acceptances.get(&link)
                            == Some(&host.get_stack().get_incarnation())
                    };
                    self.iter_gateways().next().is_none() || !self.iter_gateways().all(has_accepted)
                });
        let (now, fault) = (
            self.cluster.now(),
            self.faults.get_mut(&event).expect("the event is logged"),
        );
        fault.finished_at = now;
        if is_pending {
            let interval = ((now - fault.started_at) / 8).clamp(MILLISECOND, 100 * MILLISECOND);
            // The run may end before the next poll.
            fault.finished_at += interval;
            self.schedule_task(now + interval, Task::PollRegistration { id, event });
        }
    }

    /// Runs the process that `start` describes, at its socket's port plus `port_offset`.
    pub fn spawn_host(&mut self, start: ProcessStart, port_offset: u16) -> ProcessId {
        let (plan, tuning) = (self.plan, &self.script.tuning);
        let ProcessStart {
            id, time, clock, ..
        } = start;
        let credential = (plan.get_claims(id.endpoint))
            .map(|claims| issue_credential(&self.settings.keys.cluster_secret, claims));
        let mut config = plan.get_agent_config(credential, time);
        config.keepalive_interval = tuning.keepalive_interval;
        config.zone = self.get_zone(id.endpoint.target);
        let mut address = get_socket_address(plan.get_socket(id), tuning.is_underlay_ipv6);
        address.set_port(address.port() + port_offset);
        if config.credential.is_some() {
            config.socket_identity = crc32fast::hash(address.to_string().as_bytes())
                .max(1)
                .into();
        }
        if let Some(count) = tuning.max_unvalidated_count {
            config.max_unvalidated_count = count;
        }
        if let Some(kind) = self
            .script
            .nat_kind
            .filter(|_| id.endpoint.target.role == pumice_check::Role::Device)
        {
            config.socket_identity = 1;
            // The product's ratio, which leaves a push the time to arrive.
            (config.nat_keepalive_interval, config.assume_nat) =
                (config.user_timeout * 28 / 120, true);
            // Routers have replaced the anycast address before this NAT sees a datagram.
            let kind = if config.anycast.is_some() {
                NatKind::FullCone
            } else {
                kind
            };
            let address = get_socket_address(plan.get_socket(id), tuning.is_underlay_ipv6);
            self.cluster
                .nats
                .push(Nat::new(kind, address, address.ip()).with_port_reuse());
        }
        let mut tcp_config = pumice_tcp::Config::default();
        if let Some(bytes) = tuning.tcp_buffer_bytes {
            (
                tcp_config.send_buffer_bytes,
                tcp_config.receive_buffer_bytes,
            ) = (bytes, bytes);
        }
        let mut stack = Stack::new(
            config,
            tcp_config,
            start.random_seed,
            start.wall_clock_millis,
            clock,
        );
        let has_dead_server = tuning.stale_node == Some(StaleNode::DeadServers)
            && id.endpoint.target.role == Role::Backend
            && id.endpoint.target.index > 0;
        stack.set_deferred_port(LISTEN_PORT, has_dead_server);
        let mut host = Host::with_stack((plan, self.tally), id, stack, clock);
        host.get_link_mut().isolated_sends = Some(Vec::new());
        host.start_load(Instant::from_micros(clock.as_micros() - time));
        let endpoint = LoadEndpoint {
            window_monitor: (tuning.has_closed_windows)
                .then(|| WindowMonitor::new(id.endpoint.target.role.get_side())),
            answer_monitor: AnswerMonitor::new(id.endpoint.target.role.get_side()),
            epoch_answers: Vec::new(),
            late_sessions: None,
            endpoint: id.endpoint,
            host,
            address,
        };
        let program = Program::Endpoint(endpoint.into());
        let clock = Instant::from_micros(clock.as_micros() + self.cluster.now() - time);
        self.cluster.spawn(program, &[address], clock)
    }

    fn start_host(&mut self, id: HostId) -> ProcessId {
        let (plan, time, clock) = (self.plan, self.cluster.now(), self.draw_clock());
        let lifetime = plan
            .find_lifetime(id.endpoint)
            .filter(|lifetime| lifetime.endpoint_id.is_inside());
        let instance = self.instances.entry(id.endpoint.target).or_default();
        let mut start = ProcessStart {
            id,
            time,
            clock,
            wall_clock_millis: (WALL_CLOCK_ORIGIN_MILLIS + time / MILLISECOND)
                .saturating_add_signed(instance.wall_clock_offset_millis),
            random_seed: self.generator.draw_seed(),
        };
        if let Some(snapshot) = instance.start
            && self.script.tuning.stale_node == Some(StaleNode::RestoredVm)
            && !self.script.tuning.has_superseded_processes
            && id.endpoint.target.role == Role::Backend
            && instance.has_crashed_to_move
        {
            start = ProcessStart {
                id,
                time,
                clock,
                ..snapshot
            };
        }
        instance.start = Some(start);
        let process = self.spawn_host(start, 0);
        if let Some(event) = lifetime.and_then(|lifetime| lifetime.start_event) {
            self.schedule_task(time, Task::PollRegistration { id: process, event });
        }
        process
    }

    /// Starts a process without load that succeeds the last backend, outside the schedule.
    pub fn start_idle_backend(&mut self) {
        let backends = (self.instances.iter()).filter(|(target, _)| target.role == Role::Backend);
        let Some(last) = backends
            .filter_map(|(_, instance)| instance.start)
            .max_by_key(|start| start.time)
        else {
            return;
        };
        let start = ProcessStart {
            id: last.id,
            time: self.cluster.now(),
            clock: self.draw_clock(),
            wall_clock_millis: last.wall_clock_millis
                + (self.cluster.now() - last.time) / MILLISECOND,
            random_seed: self.generator.draw_seed(),
        };
        let id = self.spawn_host(start, 0);
        self.cluster.update_endpoint(id, |endpoint, now| {
            endpoint.host.finish(now, Outcome::Died, drop)
        });
    }

    /// Makes the hosts of `target` leave, and returns how long they keep running.
    pub fn drain_hosts(&mut self, target: Target) -> Micros {
        for id in self.iter_processes(target) {
            self.finish_host(id, Outcome::Died);
            self.cluster
                .update_endpoint(id, |endpoint, now| endpoint.host.leave(now));
        }
        100 * MILLISECOND + 2 * (self.script.tuning.latency + self.script.tuning.batch_delay)
    }

    /// Collects the records and notices of a host, with `outcome` for the flows that it still has.
    /// If that is [`Outcome::Open`], it then closes those flows.
    pub fn finish_host(&mut self, id: ProcessId, outcome: Outcome) {
        let mut isolated_sends = Vec::new();
        self.cluster.update_endpoint(id, |endpoint, now| {
            let sends = endpoint
                .host
                .get_link_mut()
                .isolated_sends
                .replace(Vec::new());
            let sender = endpoint.address.ip();
            isolated_sends
                .extend((sends.into_iter().flatten()).map(|(at, sessions)| (at, sender, sessions)));
            if let Some(order) = endpoint.host.get_stack().get_agent().get_saved_order() {
                let answers = endpoint.epoch_answers.clone();
                (self.epoch_log).record_epoch(endpoint.endpoint, order.epoch, answers);
            }
            let late_sessions = endpoint.late_sessions.iter().flatten();
            (self.late_acceptors).extend(late_sessions.map(|&id| (id, endpoint.endpoint)));
            let LoadEndpoint {
                host,
                window_monitor,
                answer_monitor,
                ..
            } = endpoint;
            self.history.answers.append(&mut answer_monitor.records);
            (self.history.windows).extend(
                window_monitor
                    .iter_mut()
                    .flat_map(WindowMonitor::take_records),
            );
            let mut open_sessions = Vec::new();
            host.finish(now, outcome, |record| {
                if let Record::End(end) = record
                    && end.outcome == Outcome::Open
                {
                    open_sessions.push(SessionId(end.session));
                }
                self.history.push(record);
            });
            for notice in host.drain_notices() {
                if let Some(fault) = self.faults.get_mut(&notice.event) {
                    fault.finished_at = fault.finished_at.max(notice.at);
                }
            }
            let stack = host.get_stack_mut();
            for session_id in open_sessions {
                if let Some((flow, _)) = stack.find_flow(session_id) {
                    stack.close(now, flow);
                }
            }
        });
        self.cluster
            .network
            .loss_log
            .undelivered_sends
            .extend(isolated_sends);
    }

    pub fn list_hosts(&self) -> Vec<(ProcessId, HostId)> {
        let instances = self.instances.range(Target::new(Role::Backend, 0)..);
        let processes = instances.flat_map(|(_, instance)| &instance.processes);
        processes
            .filter_map(|&(id, host)| Some((id, host?)))
            .collect()
    }
}
