//! One gateway process: what the runtime does around the controller and the workers.

use std::net::SocketAddr;

use pumice_gateway::{
    Controller, Counters, DropReason, EndpointState, GatewayConfig, Settings, SettingsError, Worker,
};
use pumice_wire::{
    DatagramFlags, DatagramHeader, Frame, Incarnation, Instant, Outbox, Packet, Route, SessionId,
    is_heartbeat_datagram,
};
use pumice_workload::{unwrap_plain_packets, wrap_plain_packet};

use super::PLAIN_PEER_PORT;
use super::forwarder::Forwarder;
use super::syn_refuser::RefuserModel;
use crate::{Backlog, Datagram, Process};

/// The real controller and workers of one gateway. Membership comes from
/// [`Controller::set_peers`], which the caller drives in place of SWIM.
pub struct Gateway {
    /// Owns the directory and the control address.
    pub controller: Controller,
    /// Share the data address.
    pub workers: Vec<Worker>,
    /// The sessions of each datagram from which a full recovery table dropped a packet.
    pub overflows: Vec<(Instant, SessionId)>,
    /// The addresses of clones, each with the incarnation of its host's current
    /// process. The controller hears one only while it serves that incarnation at another address.
    pub superseded_addresses: Vec<(SocketAddr, Incarnation)>,
    has_plain_peers: bool,
    /// One for each worker, or none.
    forwarders: Vec<Forwarder>,
    /// Likewise.
    refusers: Vec<RefuserModel>,
    /// The source of datagrams with the flag ANYCAST.
    pub anycast_address: SocketAddr,
    data_address: SocketAddr,
    control_address: SocketAddr,
}

impl Gateway {
    /// Starts a gateway with empty state. With `requests_unbundled`, each worker has a model of the XDP program.
    pub fn new(
        config: GatewayConfig,
        settings: Settings,
        random_seed: [u8; 32],
        now: Instant,
    ) -> Result<Self, SettingsError> {
        let (data_address, control_address) = (config.data_address, config.control_address);
        let (worker_count, has_plain_peers) =
            (config.worker_count, config.holder_timeout.is_some());
        let has_forwarders = config.requests_unbundled;
        let controller = Controller::new(config, settings, random_seed, now)?;
        let mut workers: Vec<_> = (0..worker_count)
            .map(|index| controller.create_worker(index, now))
            .collect();
        let add_refuser = |worker: &mut Worker| {
            let refuser = RefuserModel::default();
            worker.set_syn_refuser(Box::new(refuser.clone()));
            refuser
        };
        Ok(Self {
            controller,
            refusers: (workers.iter_mut().filter(|_| has_forwarders))
                .map(add_refuser)
                .collect(),
            forwarders: (workers.iter_mut().filter(|_| has_forwarders))
                .map(Forwarder::new)
                .collect(),
            workers,
            overflows: Vec::new(),
            superseded_addresses: Vec::new(),
            has_plain_peers,
            anycast_address: data_address,
            data_address,
            control_address,
        })
    }

    /// Counts the misses that the models of the XDP program have forwarded.
    pub fn count_forwarded_copies(&self) -> usize {
        (self
            .forwarders
            .iter()
            .map(|forwarder| forwarder.forwarded_count))
        .sum()
    }

    /// Counts the SYNs that those models have refused.
    pub fn count_offloaded_refusals(&self) -> usize {
        self.refusers
            .iter()
            .map(RefuserModel::get_refused_count)
            .sum()
    }

    /// The data address and the control address.
    pub fn get_addresses(&self) -> [SocketAddr; 2] {
        [self.data_address, self.control_address]
    }

    /// Sums the counters of the controller and the workers.
    pub fn sum_counters(&self) -> Counters {
        let mut counters = self.controller.get_counters().clone();
        for worker in &self.workers {
            counters += worker.get_counters();
        }
        counters
    }

    fn is_hidden(&self, now: Instant, source: SocketAddr) -> bool {
        let mut addresses = self.superseded_addresses.iter();
        (addresses.find(|(address, _)| *address == source)).is_some_and(|&(_, incarnation)| {
            !self
                .controller
                .inspect()
                .iter_endpoints(now)
                .any(|endpoint| {
                    endpoint.state == EndpointState::Leased
                        && endpoint.incarnation == incarnation
                        && endpoint.address != source
                })
        })
    }

    /// Counts the cached sessions of all workers.
    pub fn count_cached_flows(&self) -> usize {
        self.workers
            .iter()
            .map(|worker| worker.get_gauges().cached_flow_count)
            .sum()
    }
}

impl Process for Gateway {
    fn run_turn(&mut self, now: Instant, inbox: &[Datagram], outbox: &mut Vec<Datagram>) {
        let iter_inbox = |address| {
            inbox
                .iter()
                .filter(move |datagram| datagram.destination == address)
        };
        for datagram in iter_inbox(self.control_address) {
            (self.controller).handle_datagram(now, datagram.source, &datagram.bytes);
        }
        for datagram in iter_inbox(self.data_address) {
            if is_heartbeat_datagram(&datagram.bytes) && !self.is_hidden(now, datagram.source) {
                (self.controller).handle_data_datagram(now, datagram.source, &datagram.bytes);
            }
        }
        if self.controller.get_deadline() <= now {
            self.controller.handle_timeout(now);
        }
        drain_outbox(self.controller.flush(now), self.control_address, outbox);
        drain_outbox(self.controller.get_ack_outbox(), self.data_address, outbox);

        let worker_count = self.workers.len();
        for (index, worker) in self.workers.iter_mut().enumerate() {
            let mut is_due = worker
                .get_deadline()
                .is_some_and(|deadline| deadline <= now);
            let mut forwarder = self.forwarders.get_mut(index);
            if let Some(forwarder) = &mut forwarder
                && forwarder.poll_at.is_some_and(|time| time <= now)
            {
                forwarder.report_sessions(worker, now);
                is_due = true;
            }
            for datagram in iter_inbox(self.data_address) {
                let lane = datagram.bytes.get(2).copied().unwrap_or(0);
                if usize::from(lane) % worker_count == index
                    && !is_heartbeat_datagram(&datagram.bytes)
                {
                    if let Some(refusal) =
                        (self.refusers.get(index)).and_then(|own| own.try_refuse(now, datagram))
                    {
                        let is_anycast = datagram.has_flags(DatagramFlags::ANYCAST);
                        let mut header = DatagramHeader {
                            flags: self.controller.get_datagram_flags(),
                            lane: index as u8,
                            lane_count: worker_count as u8,
                            ..DatagramHeader::default()
                        };
                        header.flags.set(DatagramFlags::ANYCAST, is_anycast);
                        let source =
                            [self.data_address, self.anycast_address][usize::from(is_anycast)];
                        push_frame(source, (datagram.source, header), &refusal, outbox);
                        continue;
                    }
                    let overflow_count = count_overflows(worker);
                    match datagram.source.port() {
                        PLAIN_PEER_PORT if self.has_plain_peers => {
                            unwrap_plain_packets(&datagram.bytes)
                                .for_each(|packet| worker.handle_plain_packet(now, &packet))
                        }
                        _ if let Some(forwarder) = &mut forwarder => {
                            forwarder.handle_datagram(worker, now, datagram)
                        }
                        _ => worker.handle_datagram(now, datagram.source, &datagram.bytes),
                    }
                    if count_overflows(worker) > overflow_count {
                        let sessions = datagram.list_sessions().into_iter();
                        self.overflows
                            .extend(sessions.map(|session_id| (now, session_id)));
                    }
                    is_due = true;
                }
            }
            if is_due {
                worker.handle_timeout(now);
                let first_index = outbox.len();
                let pending = worker.flush_with_forwarder(now, forwarder);
                drain_outbox(pending, self.data_address, outbox);
                for datagram in &mut outbox[first_index..] {
                    if datagram.has_flags(DatagramFlags::ANYCAST) {
                        datagram.source = self.anycast_address;
                    }
                }
                outbox.extend(
                    (worker.drain_wake_datagrams())
                        .map(|wake| Datagram::new(wake.source, wake.destination, &wake.payload)),
                );
                worker.drain_plain_packets(
                    || now,
                    |bytes| {
                        // No emulated peer has UDP, so a network rule takes such a packet as it is.
                        if pumice_wire::DatagramPacket::is_connectionless(bytes) {
                            let ip = pumice_wire::IpPacket::parse(bytes)
                                .expect("a worker sends valid packets");
                            let destination = (ip.destination, PLAIN_PEER_PORT).into();
                            return outbox.push(Datagram::new(
                                self.data_address,
                                destination,
                                bytes,
                            ));
                        }
                        let packet = Packet::parse(bytes).expect("a worker sends valid packets");
                        let mut datagram = Datagram::new(
                            self.data_address,
                            (packet.tuple.destination.ip, PLAIN_PEER_PORT).into(),
                            &[],
                        );
                        wrap_plain_packet(&packet, &mut datagram.bytes);
                        outbox.push(datagram);
                    },
                );
            }
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        let deadlines = self.workers.iter().filter_map(Worker::get_deadline);
        let poll_times = self
            .forwarders
            .iter()
            .filter_map(|forwarder| forwarder.poll_at);
        deadlines
            .chain(poll_times)
            .chain([self.controller.get_deadline()])
            .min()
    }

    fn has_backlog(&self) -> bool {
        self.workers.iter().any(Worker::has_backlog)
    }

    fn should_drain_syns(&self, now: Instant) -> bool {
        self.workers
            .iter()
            .any(|worker| worker.should_drain_syns(now))
    }

    fn record_backlog(&mut self, _now: Instant, backlog: Backlog) {
        for worker in &mut self.workers {
            worker.set_unread_input(backlog.has_input, backlog.has_packets);
        }
    }
}

fn count_overflows(worker: &Worker) -> u64 {
    let counters = worker.get_counters();
    counters.get_drop(DropReason::RecoveryFull) + counters.get_drop(DropReason::HoldFull)
}

fn push_frame(
    source: SocketAddr,
    (address, header): (SocketAddr, DatagramHeader),
    frame: &Frame<'_>,
    outbox: &mut Vec<Datagram>,
) {
    let route = Route {
        address,
        header,
        is_bundled: false,
        signer: None,
    };
    let mut pending = Outbox::new(0);
    pending.push_frame(&route, frame);
    drain_outbox(&mut pending, source, outbox);
}

fn drain_outbox(pending: &mut Outbox, source: SocketAddr, outbox: &mut Vec<Datagram>) {
    outbox.extend(
        pending
            .finish()
            .map(|transmit| Datagram::new(source, transmit.destination, transmit.bytes)),
    );
    pending.clear();
}
