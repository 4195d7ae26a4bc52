//! One thread of a load. Any thread plays any device and any backend.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use pumice_io::PacketSocket;
use pumice_node::local_cluster::LocalCluster;
use pumice_testbed::scripted::{
    create_device_header, create_inside_header, create_segment_header, encode_open,
};
use pumice_wire::codec::Field;
use pumice_wire::{
    DEFAULT_PATH_MTU, Datagram, DatagramFlags, DatagramHeader, EndpointId, Frame, HeartbeatAck,
    Outbox, Packet, PacketBuilder, Route, SegmentHeader, SessionId, SessionOption, TcpFlags, Tuple,
    Verdict, get_datagram_limit,
};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use super::frames::{Arrival, FrameQueue, convert_to_v4, parse_frame};
use super::{Binding, Bundling, Lane, Load, Workload};
use crate::Side;
use crate::topology::{get_backend_address, get_backend_number, get_device_address};

pub(super) const PAYLOAD_LENGTH: usize = 100;
const MAX_BURST_LENGTH: u64 = 64;
/// With the requests, these must fit a ring even if a thread stalls. A gateway answers heartbeats
/// every 8 ms, so this allows 4,000 a second.
const MAX_OPEN_HEARTBEAT_COUNT: u64 = 32;
/// A prime, which scatters consecutive ranks over the order of creation.
const SCATTER_FACTOR: u64 = 2_654_435_761;
const PROXY_COUNT: u32 = 16;
const FIRST_CLIENT_IP: Ipv4Addr = Ipv4Addr::new(172, 16, 0, 0);

pub(super) struct Generator<'a> {
    /// By [`Side`].
    sockets: [PacketSocket; 2],
    endpoints: Endpoints<'a>,
    /// Only the first generator sends heartbeats.
    heartbeat_count: Option<u128>,
    start: Instant,
}

pub(super) struct Endpoints<'a> {
    pub load: &'a Load,
    pub lane_index: usize,
    pub queues: [FrameQueue; 2],
    /// The bundles of each link, by their source address.
    pub outboxes: [Outbox; 2],
    packet_buffer: Vec<u8>,
    /// The sum of the indexes of the replies, the datagrams and the replies, not yet added to the lane's.
    pub counts: [u64; 3],
}

impl<'a> Generator<'a> {
    pub fn new(load: &'a Load, index: usize, sockets: [PacketSocket; 2]) -> Self {
        Self {
            sockets,
            endpoints: Endpoints {
                load,
                lane_index: index % load.lanes.len(),
                queues: Default::default(),
                outboxes: Side::ALL.map(|_| Outbox::new(get_datagram_limit(DEFAULT_PATH_MTU))),
                packet_buffer: Vec::new(),
                counts: [0; 3],
            },
            heartbeat_count: (index == 0).then_some(0),
            start: Instant::now(),
        }
    }

    pub fn run(mut self) {
        let load = self.endpoints.load;
        let (lane_index, lane_count) = (self.endpoints.lane_index, load.lanes.len() as u64);
        let lane = &load.lanes[lane_index];
        let is_plain = load.options.has_plain_devices;
        let is_udp = load.options.workload.is_udp();
        while !load.is_stopped.load(Relaxed) {
            for side in Side::ALL {
                for frame in self.sockets[side as usize].receive().unwrap() {
                    if is_plain && (side == Side::Outside || load.control_address.is_none()) {
                        match is_udp {
                            true => self.endpoints.handle_udp_frame(side, frame),
                            false => self.endpoints.handle_tcp_frame(side, frame),
                        }
                        continue;
                    }
                    let arrival =
                        parse_frame(frame).unwrap_or_else(|| panic!("invalid frame {frame:02x?}"));
                    self.endpoints.handle_datagram(side, &arrival);
                }
            }
            let totals = [
                &lane.reply_index_sum,
                &lane.datagram_count,
                &lane.reply_count,
            ];
            for (total, count) in totals
                .into_iter()
                .zip(std::mem::take(&mut self.endpoints.counts))
            {
                if count > 0 {
                    total.fetch_add(count, std::sync::atomic::Ordering::Release);
                }
            }
            self.push_heartbeat();
            if self.endpoints.queues[Side::Outside as usize].is_empty() {
                for index in claim_requests(lane, load.options.window) {
                    let number = index * lane_count + lane_index as u64;
                    match load.options.workload.opens_connections() {
                        false if is_udp => self.endpoints.push_udp_request(number),
                        false if is_plain => self.endpoints.push_plain_request(number),
                        false => self.endpoints.push_request(number),
                        true => self.endpoints.open_connection(number),
                    }
                }
            }
            for side in Side::ALL {
                self.endpoints.finish_bundles(side);
                self.endpoints.queues[side as usize].send(&self.sockets[side as usize]);
            }
        }
    }

    /// Each backend sends one a second.
    fn push_heartbeat(&mut self) {
        let load = self.endpoints.load;
        let (Some(count), Some(control_address)) =
            (&mut self.heartbeat_count, load.control_address)
        else {
            return;
        };
        if *count < self.start.elapsed().as_micros() * load.backends.len() as u128 / 1_000_000
            && load.open_heartbeat_count.load(Relaxed) < MAX_OPEN_HEARTBEAT_COUNT
        {
            let index = *count as usize % load.backends.len();
            let (backend, lease) = &load.backends[index];
            let (nonce, is_open) = &mut *lease.lock().unwrap();
            if !std::mem::replace(is_open, true) {
                load.open_heartbeat_count.fetch_add(1, Relaxed);
            }
            let heartbeat = backend.encode_heartbeat(*nonce, false);
            let source = get_backend_address(index as u16 + 1);
            self.endpoints.queues[Side::Inside as usize].push(source, control_address, &heartbeat);
            *count += 1;
        }
    }
}

/// The indexes of the requests that fit `window` and the limit.
fn claim_requests(lane: &Lane, window: u64) -> Range<u64> {
    let start = lane.request_count.load(Relaxed);
    let end = (lane.reply_count.load(Relaxed) + window)
        .min(lane.request_limit.load(Relaxed))
        .min(start + MAX_BURST_LENGTH);
    let is_claimed = start < end
        && (lane
            .request_count
            .compare_exchange(start, end, Relaxed, Relaxed))
        .is_ok();
    if is_claimed { start..end } else { 0..0 }
}

impl Endpoints<'_> {
    /// The flow and the payload of request `number`. The first two rounds take the flows in turn.
    pub fn derive_request(&self, number: u64) -> (u32, [u8; PAYLOAD_LENGTH]) {
        let (options, flow_count) = (&self.load.options, self.load.flows.bindings.len() as u64);
        let lane_count = options.lane_count as u64;
        let mut random = SmallRng::seed_from_u64(options.seed ^ number);
        let index = if number < 2 * flow_count && options.workload.has_open_flows() {
            number / lane_count
        } else if matches!(options.workload, Workload::Storm { .. }) {
            (number + options.seed % flow_count) * SCATTER_FACTOR
        } else if options.is_uniform {
            random.next_u64()
        } else {
            ((flow_count / lane_count) as f64 + 1.0).powf(random.random()) as u64 * SCATTER_FACTOR
        };
        let mut payload = [0; PAYLOAD_LENGTH];
        random.fill_bytes(&mut payload);
        payload[..8].copy_from_slice(&number.to_be_bytes());
        let flow = index % (flow_count / lane_count) * lane_count + number % lane_count;
        (flow as u32, payload)
    }

    /// The underlay address, datagram header and inner tuple of a flow's device.
    pub fn describe_device(&self, flow: u32) -> (SocketAddrV4, DatagramHeader, Tuple) {
        let tuple = Tuple {
            source: SocketAddr::from((Ipv4Addr::from_bits(FIRST_CLIENT_IP.to_bits() + flow), 5000))
                .into(),
            destination: LocalCluster::SERVICE_ADDRESS.into(),
        };
        match self.load.options.bundling {
            Bundling::All => (
                get_device_address(flow % PROXY_COUNT),
                DatagramHeader {
                    lane: self.lane_index as u8,
                    ..DatagramHeader::default()
                },
                tuple,
            ),
            _ => (
                get_device_address(flow),
                create_device_header(self.lane_index as u8),
                tuple,
            ),
        }
    }

    fn push_request(&mut self, number: u64) {
        let (flow, payload) = self.derive_request(number);
        let (address, header, tuple) = self.describe_device(flow);
        let option = match (
            self.load.control_address,
            self.load.flows.bindings[flow as usize].get(),
        ) {
            (Some(_), None) => {
                let open = encode_open(header, tuple, flow);
                return self.queues[Side::Outside as usize].push(
                    address,
                    self.load.data_address,
                    &open,
                );
            }
            (Some(_), Some(binding)) => SessionOption {
                endpoint_id: EndpointId(binding.backend_number.into()),
                session_id: binding.session_id,
            },
            (None, _) => create_outside_option(SessionId(flow.into())),
        };
        let (packet, flows) = (create_packet((tuple, option), &payload), &self.load.flows);
        if self.load.options.workload
            == (Workload::Storm {
                attach_backup: true,
            })
            && number < flows.bindings.len() as u64
        {
            let (route, frame) = (
                create_route(address, header),
                flows.create_backup_frame(flow),
            );
            let outbox = &mut self.outboxes[Side::Outside as usize];
            return packet.write(outbox.allocate_packet_after(&route, &frame, packet.get_length()));
        }
        self.push_packet(
            Side::Outside,
            (address, self.load.data_address),
            header,
            &packet,
        );
    }

    pub fn push_packet(
        &mut self,
        side: Side,
        (source, destination): (SocketAddrV4, SocketAddrV4),
        header: DatagramHeader,
        packet: &PacketBuilder<'_>,
    ) {
        let route = create_route(source, header);
        let outbox = &mut self.outboxes[side as usize];
        packet.write(outbox.allocate_packet(&route, packet.get_length()));
        if destination != self.load.data_address {
            // A translating contender has a source address for each flow.
            self.packet_buffer.clear();
            self.packet_buffer
                .extend(outbox.finish().flat_map(|datagram| datagram.bytes));
            outbox.clear();
            self.queues[side as usize].push(source, destination, &self.packet_buffer);
        }
    }

    fn finish_bundles(&mut self, side: Side) {
        let (outbox, queue) = (
            &mut self.outboxes[side as usize],
            &mut self.queues[side as usize],
        );
        for datagram in outbox.finish() {
            queue.push(
                convert_to_v4(datagram.destination),
                self.load.data_address,
                datagram.bytes,
            );
        }
        outbox.clear();
    }

    fn handle_datagram(&mut self, side: Side, arrival: &Arrival<'_>) {
        let datagram = Datagram::parse(arrival.payload).unwrap();
        let mut packet_count = 0;
        for frame in datagram.iter_frames() {
            let frame = frame.unwrap();
            assert!(
                !matches!(frame, Frame::Unreachable { .. }),
                "received {frame:?}: a backend's lease ends if the load's heartbeats are 1 s late"
            );
            let options = &self.load.options;
            if (options.has_plain_devices || options.workload.opens_connections())
                && !matches!(frame, Frame::HeartbeatAck { .. })
            {
                packet_count += 1;
                match options.has_plain_devices {
                    true if options.workload.is_udp() => {
                        self.handle_datagram_frame(arrival, &frame)
                    }
                    true => self.handle_plain_frame(arrival, &frame),
                    false => self.handle_connection_frame(side, arrival, &frame),
                }
                continue;
            }
            match (side, frame) {
                (_, Frame::Packet { packet }) => {
                    packet_count += 1;
                    self.handle_packet(side, arrival, &Packet::parse(packet).unwrap());
                }
                (Side::Outside, Frame::Accept { nonce, .. }) => self.count_reply(nonce.0),
                (Side::Inside, frame) => self.handle_control_frame(arrival, &frame),
                (_, frame) => panic!("a device received {frame:?}"),
            }
        }
        let is_device = side == Side::Outside && self.load.options.bundling != Bundling::All;
        assert!(
            !is_device || packet_count <= 1,
            "a device received a bundle"
        );
        self.counts[1] += u64::from(packet_count > 0);
    }

    fn handle_control_frame(&mut self, arrival: &Arrival<'_>, frame: &Frame<'_>) {
        let backend_number = get_backend_number(arrival.destination).unwrap();
        let (backend, lease) = &self.load.backends[usize::from(backend_number) - 1];
        match *frame {
            Frame::HeartbeatAck { mut body } => {
                let ack = HeartbeatAck::read(&mut body).unwrap();
                let (nonce, is_open) = &mut *lease.lock().unwrap();
                *nonce = ack.nonce;
                // A gateway may challenge all backends at once, and so many answers would overflow
                // its ring. The backend's next heartbeat answers instead, within the window.
                if ack.echoed_uptime_millis == 0 && !*is_open {
                    return;
                }
                if ack.verdict == Verdict::Accepted && std::mem::take(is_open) {
                    self.load.open_heartbeat_count.fetch_sub(1, Relaxed);
                }
            }
            Frame::Syn { packet, backup, .. } => {
                let syn = Packet::parse(packet).unwrap();
                let flow = syn.parse_header().unwrap().sequence.0;
                self.verify_binding(flow, arrival, &syn);
                self.load.flows.backups[flow as usize].get_or_init(|| backup.0.into());
            }
            Frame::Query { session_id } => self.answer_query(arrival, backend_number, session_id),
            _ => panic!("a backend received {frame:?}"),
        }
        if let Some(answer) = backend.answer_frame(self.lane_index as u8, frame) {
            self.queues[Side::Inside as usize].push(arrival.destination, arrival.source, &answer);
        }
    }

    pub fn verify_binding(&self, flow: u32, arrival: &Arrival<'_>, packet: &Packet<'_>) -> Binding {
        let actual = Binding {
            session_id: packet.get_session_option().unwrap().session_id,
            backend_number: get_backend_number(arrival.destination).unwrap(),
            underlay_source: arrival.source,
            tuple: packet.tuple,
        };
        assert_eq!(
            &actual,
            self.load.flows.bindings[flow as usize].get_or_init(|| actual),
            "flow {flow} has moved"
        );
        actual
    }

    fn handle_packet(&mut self, side: Side, arrival: &Arrival<'_>, packet: &Packet<'_>) {
        if side == Side::Inside && packet.payload.is_empty() {
            return self.handle_acknowledgment(arrival, packet);
        }
        let number = u64::read(&mut &*packet.payload).unwrap();
        let (flow, payload) = self.derive_request(number);
        assert_eq!(
            (packet.payload, packet.verify_checksums()),
            (&payload[..], Ok(()))
        );
        let option = packet.get_session_option().unwrap();
        if side == Side::Inside {
            let binding = self.verify_binding(flow, arrival, packet);
            assert_eq!(option.endpoint_id, EndpointId::OUTSIDE);
            let addresses = (arrival.destination, arrival.source);
            let reply = create_packet((binding.tuple.reverse(), option), &payload);
            return self.push_packet(side, addresses, self.create_backend_header(), &reply);
        }
        let (address, _, tuple) = self.describe_device(flow);
        let binding = self.load.flows.bindings[flow as usize].get().unwrap();
        let mut expected_option = create_outside_option(binding.session_id);
        if self.load.control_address.is_some() {
            expected_option.endpoint_id = EndpointId(binding.backend_number.into());
        }
        assert_eq!(
            (arrival.source, arrival.destination, packet.tuple, option),
            (
                self.load.data_address,
                address,
                tuple.reverse(),
                expected_option
            )
        );
        if matches!(self.load.options.workload, Workload::Storm { .. }) {
            self.acknowledge_reply(flow, packet);
        }
        self.count_reply(number);
    }

    pub fn create_backend_header(&self) -> DatagramHeader {
        let lane = self.lane_index as u8;
        // Only Pumice has registered backends.
        let mut header = (self.load.backends.first())
            .map_or(create_inside_header(lane), |(backend, _)| {
                backend.create_header(lane)
            });
        (header.flags).set(
            DatagramFlags::UNBUNDLED,
            self.load.options.bundling == Bundling::None,
        );
        header
    }

    pub fn count_reply(&mut self, number: u64) {
        let lane_count = self.load.lanes.len() as u64;
        assert_eq!(
            number % lane_count,
            self.lane_index as u64,
            "reply {number} came through another lane's queue"
        );
        self.counts[0] += number / lane_count;
        self.counts[2] += 1;
    }
}

/// The route of an outbox that bundles by `source`.
pub(super) fn create_route(source: SocketAddrV4, header: DatagramHeader) -> Route<'static> {
    Route {
        address: source.into(),
        header,
        is_bundled: !header.flags.contains(DatagramFlags::UNBUNDLED),
        signer: None,
    }
}

fn create_packet((tuple, option): (Tuple, SessionOption), payload: &[u8]) -> PacketBuilder<'_> {
    static HEADER: LazyLock<SegmentHeader> =
        LazyLock::new(|| create_segment_header(TcpFlags::ACK | TcpFlags::PSH, 1));
    PacketBuilder {
        tuple,
        session: Some(option),
        header: &HEADER,
        payload: [payload, &[]],
    }
}

pub(super) fn create_outside_option(session_id: SessionId) -> SessionOption {
    SessionOption {
        endpoint_id: EndpointId::OUTSIDE,
        session_id,
    }
}
