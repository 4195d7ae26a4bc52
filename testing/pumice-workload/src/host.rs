//! Everything behind one UDP socket.

mod catch_up;

use std::time::Duration;

use pumice_agent::{Stack, Trace};
use pumice_check::{
    DEFAULT_MIN_RTO, IdentityRecord, Micros, NEVER, Outcome, Record, Role, UnknownSessionRecord,
};
use pumice_wire::{Credential, Datagram, EndpointId, Frame, Instant, SessionId, Transmit, ZoneId};
use serde::{Deserialize, Serialize};

use self::catch_up::CatchUp;
use crate::network::{SegmentKey, iter_frames, iter_sessions};
use crate::{
    Application, EmulatedLink, HostId, IncomingDatagram, OutgoingDatagram, Plan, Progress,
    StrayDetector, Tally, Transport,
};

/// How long a backlog of input can defer the stack's timers.
const MAX_TIMER_DEFERRAL: Duration = Duration::from_millis(500);
/// The bytes of the session option, which plain TCP does not send.
const SESSION_OPTION_LENGTH: u64 = 16;
/// The underlay's IPv4 and UDP headers.
const UNDERLAY_HEADER_LENGTH: u64 = 28;

/// An event has had its full effect on one host: its flows are damaged, or the lifetime that the event
/// started is registered with every live gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// The index into the schedule's events.
    pub event: usize,
    /// When.
    pub at: Micros,
}

/// What a host has sent and received.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Inner packets.
    pub packet_count: u64,
    /// Probes of gateways.
    pub probe_count: u64,
    /// The inner packets that are neither a SYN nor a SYN-ACK.
    pub sent_segment_count: u64,
    /// Such packets that the link delivered to the host.
    pub received_segment_count: u64,
    /// Bytes beyond plain IP and TCP.
    pub overhead_bytes: u64,
    /// Datagrams that a full queue dropped, which the scenario did not ask for.
    pub overflow_count: u64,
    /// The bytes that an inside host sent and received.
    pub inside_bytes: u64,
    /// Those of them whose gateway is in another zone.
    pub cross_zone_bytes: u64,
}

impl std::ops::AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.packet_count += other.packet_count;
        self.probe_count += other.probe_count;
        self.sent_segment_count += other.sent_segment_count;
        self.received_segment_count += other.received_segment_count;
        self.overhead_bytes += other.overhead_bytes;
        self.overflow_count += other.overflow_count;
        self.inside_bytes += other.inside_bytes;
        self.cross_zone_bytes += other.cross_zone_bytes;
    }
}

/// A [`Transport`] between its [`Application`] and its [`EmulatedLink`].
///
/// In each turn, pass the socket's datagrams to [`handle_datagram`](Self::handle_datagram), call
/// [`handle_timeout`](Self::handle_timeout) if [`get_deadline`](Self::get_deadline) is due, then
/// [`flush`](Self::flush), and collect records and notices. End with [`finish`](Self::finish).
pub struct Host<'a> {
    plan: &'a Plan,
    id: HostId,
    transport: Transport,
    application: Application<'a>,
    link: EmulatedLink<'a>,
    detector: StrayDetector<'a>,
    /// When DNS next gives other seeds.
    seed_change_time: Micros,
    /// The event that started this lifetime, until the lifetime is registered.
    unreported_event: Option<usize>,
    /// The traces of one flush, each with its gateway.
    traces: Vec<(Trace, u16)>,
    /// The session and the device of each datagram since the last flush. The answer about a session
    /// that no flow has carries no trace, and must leave from the address that was asked.
    addressed_devices: Vec<(SessionId, u32)>,
    /// Present if each flow is a device of its own.
    catch_up: Option<CatchUp>,
    traffic: Traffic,
    /// The identifier in the last signed datagram that the stack sent.
    signer_id: EndpointId,
}

impl<'a> Host<'a> {
    /// Starts the host `id`. An inside endpoint needs a `credential` for [`Plan::get_claims`].
    /// `random_seed` and `wall_clock_millis` go to the stack.
    pub fn new(
        (plan, tally): (&'a Plan, &'a dyn Tally),
        id: HostId,
        credential: Option<Credential>,
        random_seed: [u8; 32],
        wall_clock_millis: u64,
        now: Instant,
    ) -> Self {
        let start = plan
            .find_lifetime(id.endpoint)
            .map_or(0, |lifetime| lifetime.start);
        let mut config = plan.get_agent_config(credential, start);
        let link = plan.get_link(id);
        config.is_plain_peer = link.is_plain;
        let zone = plan
            .schedule
            .scenario()
            .cluster
            .find_zone_name(id.endpoint.target);
        config.zone = zone.map_or_else(ZoneId::default, |name| ZoneId::from_name(&name));
        config.assume_nat = plan.has_nat(plan.get_socket(id));
        let tcp_config = pumice_tcp::Config {
            min_retransmission_timeout: link.min_rto,
            use_timestamps: link.min_rto == DEFAULT_MIN_RTO,
            ..Default::default()
        };
        let stack = Stack::new(config, tcp_config, random_seed, wall_clock_millis, now);
        Self::with_stack((plan, tally), id, stack, now)
    }

    /// Like [`new`](Self::new), on a stack whose configuration the caller has derived from
    /// [`Plan::get_agent_config`].
    pub fn with_stack(
        (plan, tally): (&'a Plan, &'a dyn Tally),
        id: HostId,
        stack: Stack,
        now: Instant,
    ) -> Self {
        let lifetime = plan.find_lifetime(id.endpoint);
        let mut application = Application::new(plan, tally, id, now);
        let mut transport = Transport::new(plan, id, stack, now);
        if id.endpoint.target.role == Role::Device {
            application.reserve_device_flows(&mut transport);
        }
        Self {
            plan,
            id,
            application,
            transport,
            link: EmulatedLink::new(plan, id),
            detector: StrayDetector::new(plan, plan.get_socket(id)),
            seed_change_time: (plan.routes)
                .get_next_change(lifetime.map_or(0, |lifetime| lifetime.start)),
            unreported_event: lifetime.and_then(|lifetime| lifetime.start_event),
            traces: Vec::new(),
            addressed_devices: Vec::new(),
            catch_up: plan.is_emulating_devices(id).then(CatchUp::default),
            traffic: Traffic::default(),
            signer_id: EndpointId::OUTSIDE,
        }
    }

    /// Sets the instant that the schedule's times count from. It may be past or future.
    pub fn start_load(&mut self, load_start: Instant) {
        self.application.start_load(load_start);
    }

    /// Converts `now` to the schedule's time, which is 0 until the load starts.
    pub fn get_time(&self, now: Instant) -> Micros {
        self.application.get_time(now)
    }

    /// Starts to load the flows of `datagrams`, unless the link is going to delay them.
    pub fn prefetch_flows<'d>(&self, datagrams: impl Iterator<Item = &'d [u8]>) {
        if self.link.get_delay() == 0 {
            (self.transport.stack)
                .prefetch_flows(datagrams, |token| self.application.prefetch_flow(token));
        }
    }

    /// Takes a datagram from the socket.
    pub fn handle_datagram(&mut self, now: Instant, datagram: IncomingDatagram<'_>) {
        let times = (now, self.application.get_time(now));
        let records = &mut self.application.records;
        if self.link.receive_datagram(times, datagram, records) {
            deliver_datagram(
                self.plan,
                self.id,
                &mut self.transport,
                &mut self.application,
                &self.detector,
                &mut self.addressed_devices,
                (now, datagram),
            );
        }
    }

    /// Does a bounded part of the work that is due.
    pub fn handle_timeout(&mut self, now: Instant) {
        let Self {
            plan,
            id,
            transport,
            application,
            detector,
            addressed_devices,
            ..
        } = self;
        let time = application.get_time(now);
        if time >= self.seed_change_time {
            transport.stack.set_seeds(now, &plan.get_seeds(time));
            self.seed_change_time = plan.routes.get_next_change(time);
        }
        self.link.deliver_due(now, |datagrams| {
            let payloads = datagrams.iter().map(|datagram| datagram.bytes);
            transport
                .stack
                .prefetch_flows(payloads, |token| application.prefetch_flow(token));
            for &datagram in datagrams {
                deliver_datagram(
                    plan,
                    *id,
                    transport,
                    application,
                    detector,
                    addressed_devices,
                    (now, datagram),
                );
            }
        });
        if let Some(catch_up) = &mut self.catch_up {
            let deadlines = [transport.get_deadline(), self.link.get_deadline()];
            let deadline = deadlines.into_iter().flatten().fold(now, Instant::min);
            let link_delay = Duration::from_micros(self.link.get_delay());
            if catch_up.update(now, deadline, link_delay, self.link.has_due_input(now)) {
                return;
            }
        }
        // A late host reads its input first, since that may cancel a timer.
        let is_overdue = |deadline| now - deadline > MAX_TIMER_DEFERRAL;
        if !self.link.has_due_input(now) || transport.get_deadline().is_some_and(is_overdue) {
            transport.handle_timeout(now);
        }
        application.handle_timeout(now, transport);
        application.handle_events(now, transport, None);
    }

    /// Passes the datagrams that must leave the socket now to `send`, in batches.
    pub fn flush(
        &mut self,
        now: Instant,
        mut send: impl FnMut(&mut dyn Iterator<Item = OutgoingDatagram<'_>>),
    ) {
        let time = self.application.get_time(now);
        self.transport.flush(now, |transmits| {
            send(&mut transmits.filter_map(|transmit| {
                let packet_count = self.traffic.count_datagram(transmit.bytes);
                let token = (transmit.traces.first().map(|trace| trace.token))
                    .or_else(|| find_addressed_device(&self.addressed_devices, transmit.bytes))
                    .unwrap_or(0);
                let datagram = Transmit {
                    destination: transmit.destination,
                    bytes: transmit.bytes,
                    is_bundled: transmit.is_bundled,
                };
                let records = &mut self.application.records;
                if let Ok(Datagram {
                    trailer: Some(trailer),
                    ..
                }) = Datagram::parse(transmit.bytes)
                    && std::mem::replace(&mut self.signer_id, trailer.endpoint_id)
                        != trailer.endpoint_id
                {
                    records.push(Record::Identity(IdentityRecord {
                        endpoint: self.id.endpoint,
                        endpoint_id: trailer.endpoint_id.0,
                    }));
                }
                let departure = self
                    .link
                    .send_datagram((now, time), datagram, token, records)?;
                if packet_count > 0 {
                    (self.traces).extend(
                        transmit
                            .traces
                            .iter()
                            .map(|&trace| (trace, departure.gateway)),
                    );
                }
                departure.is_immediate.then_some(OutgoingDatagram {
                    destination: departure.destination,
                    bytes: transmit.bytes,
                    is_bundled: transmit.is_bundled,
                    device: 0,
                })
            }));
        });
        self.addressed_devices.clear();
        (self.traces.iter()).for_each(|(trace, _)| self.application.prefetch_flow(trace.token));
        for (trace, gateway) in self.traces.drain(..) {
            let delay = self.link.get_delay_to(gateway);
            (self.application).record_transmission(now, &self.transport, trace, gateway, delay);
        }
        self.link.send_due(now, send);
        if let Some(event) = self.unreported_event
            && self.is_registered(now)
        {
            self.application.notices.push(Notice { event, at: time });
            self.unreported_event = None;
        }
    }

    /// Returns when the next turn is due even if no datagram arrives.
    pub fn get_deadline(&self) -> Option<Instant> {
        let deadlines = [
            self.transport.get_deadline(),
            self.application.get_deadline(),
            self.link.get_deadline(),
            self.application.get_instant(self.seed_change_time),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Whether the host is outside, or as many gateways as are scheduled to serve have accepted it.
    pub fn is_registered(&self, now: Instant) -> bool {
        let (plan, time) = (self.plan, self.application.get_time(now));
        let is_inside = (plan.find_lifetime(self.id.endpoint))
            .is_some_and(|lifetime| lifetime.endpoint_id.is_inside());
        let gateways = plan.routes.iter_announced_gateways(time);
        let live_count = gateways
            .filter(|&gateway| plan.routes.is_live(gateway, time))
            .count();
        !is_inside || self.transport.stack.get_status().accepted_gateway_count >= live_count.max(1)
    }

    /// See [`Application::check_settled`].
    pub fn check_settled(&mut self, now: Instant) -> bool {
        self.application.check_settled(now)
    }

    /// Removes and yields the records written so far.
    pub fn drain_records(&mut self) -> impl Iterator<Item = Record> + '_ {
        self.application.records.drain(..)
    }

    /// Removes and yields the notices so far.
    pub fn drain_notices(&mut self) -> impl Iterator<Item = Notice> + '_ {
        self.application.notices.drain(..)
    }

    /// Records every flow as `outcome` and passes all records to `write_record`. That is
    /// [`Outcome::Open`] at the end of a run and [`Outcome::Died`] at a fault. It sends nothing.
    pub fn finish(&mut self, now: Instant, outcome: Outcome, write_record: impl FnMut(Record)) {
        (self.application).finish(now, &self.transport, outcome, write_record);
    }

    /// Leaves gracefully, after [`finish`](Self::finish). Keep driving the host for about 100 ms
    /// and the round trip, so that its resets and goodbyes are sent.
    pub fn leave(&mut self, now: Instant) {
        self.seed_change_time = NEVER;
        self.transport.stack.leave(now);
    }

    /// See [`Application::set_reading_paused`].
    pub fn set_reading_paused(&mut self, now: Instant, is_paused: bool) {
        (self.application).set_reading_paused(now, &mut self.transport, is_paused);
    }

    /// See [`Application::record_closed_window`].
    pub fn record_closed_window(&mut self, now: Instant, session_id: SessionId) {
        if let Some((_, token)) = self.transport.stack.find_flow(session_id) {
            self.application.record_closed_window(now, token);
        }
    }

    /// Returns the application's totals.
    pub fn get_progress(&self) -> Progress {
        self.application.get_progress()
    }

    /// Returns the number of segments and probes that the host has sent.
    pub fn get_sent_count(&self) -> u64 {
        self.traffic.packet_count + self.traffic.probe_count
    }

    /// Returns what the host has sent and received.
    pub fn get_traffic(&self) -> Traffic {
        Traffic {
            received_segment_count: self.transport.stack.get_status().counters.segment_count,
            overflow_count: self.link.get_overflow_count(),
            inside_bytes: self.link.inside_bytes,
            cross_zone_bytes: self.link.cross_zone_bytes,
            ..self.traffic
        }
    }

    /// Returns the link, to set or read [`EmulatedLink::isolated_sends`].
    pub fn get_link_mut(&mut self) -> &mut EmulatedLink<'a> {
        &mut self.link
    }

    /// Returns the stack, for inspection.
    pub fn get_stack(&self) -> &Stack {
        &self.transport.stack
    }

    /// Returns the stack, for faults that no scenario has.
    pub fn get_stack_mut(&mut self) -> &mut Stack {
        &mut self.transport.stack
    }
}

impl Traffic {
    /// Counts one sent datagram, and returns the number of inner packets in it.
    fn count_datagram(&mut self, datagram: &[u8]) -> u64 {
        let (mut packet_count, mut udp_count, mut packet_bytes) = (0, 0, 0);
        for frame in iter_frames(datagram) {
            self.sent_segment_count += u64::from(matches!(frame, Frame::Packet { .. }));
            if let Frame::DatagramForward { packet, .. } = frame {
                udp_count += 1;
                packet_bytes += packet.len();
            }
            self.probe_count += u64::from(matches!(frame, Frame::Probe { .. }));
            if let Some(packet) = frame.get_packet() {
                packet_count += 1;
                packet_bytes += packet.len();
            }
        }
        self.packet_count += packet_count + udp_count;
        self.overhead_bytes += UNDERLAY_HEADER_LENGTH
            + (datagram.len() - packet_bytes) as u64
            + packet_count * SESSION_OPTION_LENGTH;
        packet_count + udp_count
    }
}

fn find_addressed_device(addressed_devices: &[(SessionId, u32)], answer: &[u8]) -> Option<u64> {
    addressed_devices.first()?;
    let session_id = iter_sessions(answer).next()?;
    let (_, device) = addressed_devices
        .iter()
        .rfind(|entry| entry.0 == session_id)?;
    Some((*device).into())
}

fn deliver_datagram(
    plan: &Plan,
    id: HostId,
    transport: &mut Transport,
    application: &mut Application<'_>,
    detector: &StrayDetector<'_>,
    addressed_devices: &mut Vec<(SessionId, u32)>,
    (
        now,
        IncomingDatagram {
            source,
            bytes,
            device,
        },
    ): (Instant, IncomingDatagram<'_>),
) {
    if application.is_for_vanished_device(bytes) {
        return;
    }
    if device != 0 {
        addressed_devices.extend(iter_sessions(bytes).map(|session_id| (session_id, device)));
    }
    // A segment may end its flow or complete its handshake, so its session is looked up both
    // before and after. The devices of a shard share one stack, which cannot tell them apart.
    let receiver = id.endpoint.target;
    let inspected = if receiver.role == Role::Device {
        &[]
    } else {
        bytes
    };
    let unknown_keys: Vec<_> = iter_frames(inspected)
        .filter_map(|frame| SegmentKey::from_frame(&frame))
        .filter(|key| !key.has_flow(&transport.stack))
        .collect();
    transport.handle_datagram(now, source, bytes);
    let udp_sessions = Vec::from_iter(transport.drain_unknown_sessions());
    let stack = &transport.stack;
    let has_session = |session_id| stack.find_flow(session_id).is_some();
    let at = application.get_time(now);
    let tcp_sessions = (unknown_keys.into_iter().filter(|key| !key.has_flow(stack)))
        .map(SegmentKey::get_session_id);
    for session_id in tcp_sessions.chain(
        udp_sessions
            .into_iter()
            .filter(|_| receiver.role != Role::Device),
    ) {
        (application.records).push(Record::UnknownSession(UnknownSessionRecord {
            receiver,
            session: session_id.0,
            at,
        }));
    }
    let strays = detector.find_strays(at, bytes, Some(id.endpoint), has_session);
    application.records.extend(strays.map(Record::Stray));
    application.handle_events(now, transport, plan.find_gateway(source));
}
