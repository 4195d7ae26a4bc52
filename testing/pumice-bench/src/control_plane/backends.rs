//! Backends that send heartbeats as an agent does, accept every SYN, and deny or return every other segment.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::time::{Duration, Instant};

use pumice_gateway::ClusterKeys;
use pumice_io::{ReceiveBatch, SocketOptions, UdpSocket, wait_readable};
use pumice_testbed::scripted::{ScriptedBackend, create_segment_header};
use pumice_wire::codec::Field;
use pumice_wire::{
    Claims, Datagram, EndpointId, FlowHashKind, Frame, HeartbeatAck, LeaseNonce, Packet,
    PacketBuilder, SegmentClaim, ServiceId, TcpFlags, Threshold, Verdict, WatchPlan, mix_bits,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::net::{SendFlags, ipproto, sendto};

use super::client::create_raw_socket;
use super::{
    Arguments, FAST_REPLACEMENT_RATE, RAMP_DURATION, Schedule, format_service_name,
    get_gateway_address,
};

const FIRST_PORT: u16 = 7000;
const FIRST_UNDERLAY_IP: Ipv4Addr = Ipv4Addr::new(127, 16, 0, 0);
const FIRST_INNER_IP: Ipv4Addr = Ipv4Addr::new(10, 128, 0, 0);
const FLOW_COUNT: u32 = 4000;
/// The candidates of a lookup if each backend has [`FLOW_COUNT`] flows.
const CANDIDATE_COUNT: u32 = 9;
/// It doubles up to half a period.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The inputs of one thread.
pub(super) struct GroupPlan<'a> {
    pub arguments: &'a Arguments,
    pub schedule: Schedule,
    pub keys: &'a ClusterKeys,
    pub index: u32,
}

impl GroupPlan<'_> {
    /// The watch period, if the gateway is one of the watchers of the backend `id`.
    fn find_watch_period(&self, id: u32, gateway_index: u8, period: Duration) -> Option<Duration> {
        let gateway_count = u32::from(self.arguments.gateways);
        let plan = WatchPlan::new(period, gateway_count)?;
        let rank = (mix_bits(id.into()) as u32 / 2 + u32::from(gateway_index)) % gateway_count;
        (!self.arguments.no_watchers && (rank as usize) < plan.watcher_count).then_some(plan.period)
    }
}

/// What one thread has seen of the first gateway during the measurement.
#[derive(Default)]
pub(super) struct GroupReport {
    /// From a heartbeat to the answer that accepts it or one of its repetitions.
    pub heartbeat_delays: Vec<Duration>,
    pub leased_count: usize,
    pub period: Duration,
    /// The time from `--crashes` to the last SYN for one of those backends.
    pub last_misplaced_syn: Duration,
}

/// A backend's state for one gateway.
#[derive(Clone)]
struct Lease {
    nonce: LeaseNonce,
    period: Duration,
    /// Present if the last heartbeat has asked the gateway to be a watcher.
    watch_period: Option<Duration>,
    next_heartbeat_at: Instant,
    sent_at: Instant,
    /// As an agent, a backend sends no two heartbeats within its last round trip.
    round_trip: Duration,
    unanswered_since: Option<Instant>,
    retry_count: u32,
    accepted_at: Option<Instant>,
    leased_count: u32,
}

struct Backend {
    script: ScriptedBackend,
    leases: Vec<Lease>,
}

/// The backends of one thread. Each has an underlay address of its own, and all have one port.
pub(super) struct BackendGroup<'a> {
    plan: GroupPlan<'a>,
    sender: OwnedFd,
    receiver: UdpSocket,
    /// The identifier of each slot's backend. A successor has the service of its slot.
    slots: Vec<u32>,
    backends: HashMap<u32, Backend>,
    /// The backends of `--crashes`.
    crashed_ids: Vec<u32>,
    /// The next heartbeats, with the backend's identifier and the gateway's index. Some are outdated.
    timers: BinaryHeap<Reverse<(Instant, u32, u8)>>,
    started_count: u32,
    rng: SmallRng,
    report: GroupReport,
}

impl<'a> BackendGroup<'a> {
    /// Binds its sockets in the calling thread's namespace.
    pub fn new(plan: GroupPlan<'a>) -> Self {
        let address = (Ipv4Addr::UNSPECIFIED, FIRST_PORT + plan.index as u16).into();
        Self {
            sender: create_raw_socket(ipproto::RAW),
            receiver: UdpSocket::bind(address, SocketOptions::default()).unwrap(),
            slots: Vec::new(),
            backends: HashMap::new(),
            crashed_ids: Vec::new(),
            timers: BinaryHeap::new(),
            started_count: 0,
            rng: SmallRng::from_os_rng(),
            report: GroupReport::default(),
            plan,
        }
    }

    pub fn run(mut self) -> GroupReport {
        let (arguments, schedule) = (self.plan.arguments, self.plan.schedule);
        let mut batch = ReceiveBatch::new(64, 2048);
        let (mut replaced_count, mut crashed_count) = (0, 0);
        // This thread's share of the events of a period with `rate` events a second.
        let count_events = |rate: u32, start: Instant, end: Instant| {
            ((end - start).as_secs_f64() * f64::from(rate) / f64::from(arguments.threads)) as u32
        };
        let (slot_count, churn_start) = (
            arguments.backends / arguments.threads,
            schedule.start + RAMP_DURATION,
        );
        while let now = Instant::now()
            && now < schedule.end
        {
            let ramp_share = (now - schedule.start).div_duration_f64(RAMP_DURATION);
            while (self.slots.len() as f64) < f64::from(slot_count) * ramp_share.min(1.0) {
                self.slots.push(0);
                self.start_backend(now, self.slots.len() - 1);
            }
            let due_count = count_events(arguments.replacement_rate, churn_start, now)
                + count_events(
                    FAST_REPLACEMENT_RATE,
                    schedule.departures,
                    now.min(schedule.pause),
                );
            for _ in std::mem::replace(&mut replaced_count, due_count)..due_count {
                self.replace_backend(now, true);
            }
            let due_count = count_events(arguments.crash_rate, churn_start, now);
            for _ in std::mem::replace(&mut crashed_count, due_count)..due_count {
                self.replace_backend(now, false);
            }
            if now >= schedule.measurement {
                self.crash_first_service();
            }
            self.send_due_heartbeats(now);
            wait_readable([self.receiver.as_fd()], Some(Duration::from_millis(1))).unwrap();
            // A thread that is short of CPU must not repeat heartbeats whose answers are in its queue.
            while batch.receive(&self.receiver).unwrap() > 0 {
                for (source, datagram) in batch.iter() {
                    self.handle_datagram(source, &Datagram::parse(datagram).unwrap());
                }
            }
        }
        let leases = self.backends.values().map(|backend| &backend.leases[0]);
        self.report.leased_count = leases
            .filter(|lease| (lease.accepted_at).is_some_and(|at| at.elapsed() < lease.period * 3))
            .count();
        self.report
    }

    fn get_service_index(&self, slot: usize) -> u32 {
        slot as u32 % self.plan.arguments.services
    }

    fn start_backend(&mut self, now: Instant, slot: usize) {
        let id = 1 + self.started_count * self.plan.arguments.threads + self.plan.index;
        let service_name = format_service_name(self.get_service_index(slot));
        let claims = Claims {
            endpoint_id: EndpointId(id),
            ipv4: Some(Ipv4Addr::from_bits(FIRST_INNER_IP.to_bits() + id)),
            ipv6: None,
            services: [ServiceId::from_name(&service_name)].into_iter().collect(),
        };
        let lease = Lease {
            nonce: LeaseNonce::default(),
            period: Duration::from_secs(1),
            watch_period: None,
            next_heartbeat_at: now,
            sent_at: now,
            round_trip: Duration::ZERO,
            unanswered_since: None,
            retry_count: 0,
            accepted_at: None,
            leased_count: 0,
        };
        let gateway_count = self.plan.arguments.gateways;
        let backend = Backend {
            script: ScriptedBackend::with_claims(self.plan.keys, claims, 1),
            leases: vec![lease; gateway_count.into()],
        };
        self.backends.insert(id, backend);
        (self.timers).extend((0..gateway_count).map(|index| Reverse((now, id, index))));
        self.slots[slot] = id;
        self.started_count += 1;
    }

    /// Replaces a random backend. Without a goodbye, it is none of the first service.
    fn replace_backend(&mut self, now: Instant, is_goodbye: bool) {
        let mut slot = self.rng.random_range(0..self.slots.len());
        if !is_goodbye && self.get_service_index(slot) == 0 {
            slot = (slot + 1) % self.slots.len();
        }
        let id = self.slots[slot];
        if is_goodbye && self.backends.contains_key(&id) {
            for gateway_index in 0..self.plan.arguments.gateways {
                self.send_heartbeat(id, gateway_index, true);
            }
        }
        self.backends.remove(&id);
        self.start_backend(now, slot);
    }

    fn crash_first_service(&mut self) {
        let arguments = self.plan.arguments;
        while self.crashed_ids.len() < arguments.crashes.div_ceil(arguments.threads) as usize {
            let id = self.slots[self.crashed_ids.len() * arguments.services as usize];
            self.backends.remove(&id);
            self.crashed_ids.push(id);
        }
    }

    fn send_due_heartbeats(&mut self, now: Instant) {
        while let Some(&Reverse((time, id, gateway_index))) = self.timers.peek()
            && time <= now
        {
            self.timers.pop();
            let Some(lease) = (self.backends.get_mut(&id))
                .map(|backend| &mut backend.leases[usize::from(gateway_index)])
                .filter(|lease| lease.next_heartbeat_at == time)
            else {
                continue;
            };
            let interval = FIRST_RETRY_INTERVAL * (1 << lease.retry_count.min(10));
            lease.next_heartbeat_at = now + interval.min(lease.period / 2).max(lease.round_trip);
            (lease.sent_at, lease.retry_count) = (now, lease.retry_count + 1);
            lease.watch_period = self.plan.find_watch_period(id, gateway_index, lease.period);
            lease.unanswered_since.get_or_insert_with(Instant::now);
            (self.timers).push(Reverse((lease.next_heartbeat_at, id, gateway_index)));
            self.send_heartbeat(id, gateway_index, false);
        }
    }

    fn send_heartbeat(&self, id: u32, gateway_index: u8, is_goodbye: bool) {
        let (arguments, backend) = (self.plan.arguments, &self.backends[&id]);
        let lease = &backend.leases[usize::from(gateway_index)];
        let mut heartbeat = backend.script.build_heartbeat(lease.nonce, is_goodbye);
        let service_size = arguments.backends / arguments.services;
        heartbeat.thresholds.push(Threshold {
            service_id: heartbeat.claims.services[0],
            kind: FlowHashKind::Tuple,
            max_draw: (u32::MAX / service_size).saturating_mul(CANDIDATE_COUNT),
        });
        (heartbeat.flow_count, heartbeat.socket_identity) = (FLOW_COUNT, id.into());
        heartbeat.watch_period_millis =
            (lease.watch_period).map_or(0, |own| own.as_millis() as u16);
        let answering = || (backend.leases.iter()).filter(|lease| lease.retry_count <= 1);
        heartbeat.answering_gateway_count = answering().count() as u8;
        heartbeat.max_leased_count = answering().fold(0, |max, own| max.max(own.leased_count));
        self.send_datagram(
            id,
            gateway_index,
            &backend.script.sign_heartbeat(&heartbeat),
        );
    }

    fn send_datagram(&self, id: u32, gateway_index: u8, payload: &[u8]) {
        let gateway = get_gateway_address(gateway_index);
        let source_ip = Ipv4Addr::from_bits(FIRST_UNDERLAY_IP.to_bits() + id);
        let mut packet = Vec::new();
        etherparse::PacketBuilder::ipv4(source_ip.octets(), gateway.ip().octets(), 64)
            .udp(self.receiver.local_address().port(), gateway.port())
            .write(&mut packet, payload)
            .unwrap();
        sendto(&self.sender, &packet, SendFlags::empty(), &gateway).unwrap();
    }

    fn handle_datagram(&mut self, source: SocketAddr, datagram: &Datagram<'_>) {
        let SocketAddr::V4(source) = source else {
            return;
        };
        let gateway_index = source.ip().octets()[3] - 1;
        for frame in datagram.iter_frames().flatten() {
            let id = match (&frame, datagram.trailer) {
                (Frame::Plain { token, .. }, _) => token.endpoint_id.0,
                (_, Some(trailer)) => trailer.endpoint_id.0,
                _ => continue,
            };
            let Some(Backend { script, .. }) = self.backends.get(&id) else {
                if matches!(frame, Frame::PlainSyn { .. }) && self.crashed_ids.contains(&id) {
                    self.report.last_misplaced_syn = self.plan.schedule.measurement.elapsed();
                }
                continue;
            };
            let answer = match frame {
                Frame::HeartbeatAck { mut body } => {
                    self.handle_ack(id, gateway_index, &HeartbeatAck::read(&mut body).unwrap());
                    continue;
                }
                Frame::PlainQuery { lookup_id, .. } => {
                    let claim = SegmentClaim::Denied;
                    let answer = Frame::PlainAnswer { lookup_id, claim };
                    script.encode_signed(datagram.header.lane, answer)
                }
                Frame::Plain { token, packet } => {
                    script.encode_signed(datagram.header.lane, Frame::PlainReturn { token, packet })
                }
                Frame::PlainSyn { packet, .. } => {
                    let tuple = Packet::parse(packet).unwrap().tuple.reverse();
                    let header = create_segment_header(TcpFlags::SYN | TcpFlags::ACK, 0);
                    let answer = Frame::Plain {
                        token: script.link_token,
                        packet: &PacketBuilder::for_plain_header(tuple, &header).to_vec(),
                    };
                    script.encode_signed(datagram.header.lane, answer)
                }
                _ => continue,
            };
            self.send_datagram(id, gateway_index, &answer);
        }
    }

    fn handle_ack(&mut self, id: u32, gateway_index: u8, ack: &HeartbeatAck) {
        let (now, backend) = (Instant::now(), self.backends.get_mut(&id).unwrap());
        let lease = &mut backend.leases[usize::from(gateway_index)];
        (lease.nonce, lease.retry_count) = (ack.nonce, 0);
        lease.period = Duration::from_millis(ack.period_millis.into());
        if ack.echoed_uptime_millis != 0 {
            let uptime_millis = backend.script.get_uptime_millis();
            lease.round_trip =
                Duration::from_millis(uptime_millis - ack.echoed_uptime_millis).min(lease.period);
        }
        let is_new_watcher = lease.watch_period.is_none()
            && (self.plan.find_watch_period(id, gateway_index, lease.period)).is_some();
        let interval = lease.watch_period.unwrap_or(lease.period);
        lease.next_heartbeat_at = match ack.verdict == Verdict::Challenge || is_new_watcher {
            true => lease.sent_at + lease.round_trip,
            false => lease.sent_at + interval.mul_f32(self.rng.random_range(0.85..1.0)),
        };
        (self.timers).push(Reverse((lease.next_heartbeat_at, id, gateway_index)));
        if ack.verdict != Verdict::Accepted {
            return;
        }
        (lease.accepted_at, lease.leased_count) = (Some(now), ack.leased_count);
        if let Some(sent_at) = lease.unanswered_since.take()
            && gateway_index == 0
            && now >= self.plan.schedule.measurement
        {
            self.report.heartbeat_delays.push(now - sent_at);
            self.report.period = lease.period;
        }
    }
}
