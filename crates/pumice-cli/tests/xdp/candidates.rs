//! The program and a worker ask the same backend first, with zones, weights, thresholds and new backends.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use pumice_node::local_cluster::LocalCluster;
use pumice_testbed::scripted::{ScriptedBackend, create_segment_header};
use pumice_testbed::wait_until;
use pumice_wire::codec::Field;
use pumice_wire::{
    CandidateClass, Datagram, Frame, HeartbeatAck, LeaseNonce, OFFLOADED_LOOKUP_BIT, Packet,
    PacketBuilder, SegmentClaim, TcpFlags, Threshold, Verdict, ZoneId,
};

use crate::fixture::Options;
use crate::plain_fixture::{PlainFixture, encode_segment};

/// The gateway is in the first.
const ZONE_NAMES: [&str; 3] = ["a", "b", "c"];
/// The weight, the flow count and the threshold of each backend of a zone. Those without flows are new.
const PROFILES: [(u16, u32, u32); 5] = [
    (100, 1000, u32::MAX),
    (300, 3000, u32::MAX),
    (200, 2000, u32::MAX / 8),
    (100, 0, u32::MAX),
    (400, 0, u32::MAX / 2),
];
/// A lookup asks no second candidate within this time, unless the first denies.
const FIRST_QUERY_DURATION: Duration = Duration::from_millis(100);
const HEARTBEAT_PERIOD: Duration = Duration::from_millis(500);
const COMPARED_FLOW_COUNT: usize = 40;

struct Backend {
    script: ScriptedBackend,
    socket: UdpSocket,
    class: CandidateClass,
    weight: u16,
    flow_count: u32,
}

/// A query that the backend at `backend_index` has received.
struct Query {
    backend_index: usize,
    client_port: u16,
    lane: u8,
    lookup_id: u64,
}

struct Site {
    fixture: PlainFixture,
    backends: Vec<Backend>,
    heartbeat_time: Instant,
    client_port: u16,
}

impl Site {
    fn start(options: Options) -> Option<Self> {
        let fixture = PlainFixture::start_with(options, |config| {
            config.zone = Some(ZONE_NAMES[0].into());
        })?;
        let base = &fixture.base;
        base.send_heartbeat(
            0,
            base.send_heartbeat(0, LeaseNonce::default(), false).nonce,
            true,
        );
        let (keys, ip) = (
            base.cluster.get_keys(),
            base.sockets[1].local_addr().unwrap().ip(),
        );
        let mut backends = Vec::new();
        for zone in ZONE_NAMES.map(ZoneId::from_name) {
            for (weight, flow_count, max_draw) in PROFILES {
                let number = 10 + backends.len() as u16;
                let mut script = ScriptedBackend::new(keys, LocalCluster::SERVICE_NAME, number, 1);
                script.threshold =
                    (base.backend.threshold).map(|own| Threshold { max_draw, ..own });
                let socket = (base.endpoint_namespace).call(|| UdpSocket::bind((ip, 0)).unwrap());
                socket.set_nonblocking(true).unwrap();
                let is_established = flow_count > 0;
                let class = CandidateClass {
                    zone,
                    is_established,
                };
                backends.push(Backend {
                    script,
                    socket,
                    class,
                    weight,
                    flow_count,
                });
            }
        }
        Some(Self {
            fixture,
            backends,
            heartbeat_time: Instant::now(),
            client_port: 1000,
        })
    }

    fn send_heartbeat(&self, backend: &Backend, nonce: LeaseNonce) {
        let mut heartbeat = backend.script.build_heartbeat(nonce, false);
        heartbeat.zone = backend.class.zone;
        heartbeat.offers[0].weight = backend.weight;
        heartbeat.offers[0].flow_count = backend.flow_count;
        let address = self.fixture.base.cluster.gateways()[0]
            .config
            .get_control_address();
        (backend.socket)
            .send_to(&backend.script.sign_heartbeat(&heartbeat), address)
            .unwrap();
    }

    fn send_datagram(&self, backend: &Backend, datagram: &[u8]) {
        let address = self.fixture.base.cluster.gateways()[0].config.listen;
        backend.socket.send_to(datagram, address).unwrap();
    }

    /// Renews the leases, and returns the new queries and the client's port and the receiver's class of each
    /// delivered packet.
    fn poll_backends(&mut self) -> (Vec<Query>, Vec<(u16, CandidateClass)>) {
        std::thread::sleep(Duration::from_micros(200));
        if Instant::now() >= self.heartbeat_time {
            self.heartbeat_time = Instant::now() + HEARTBEAT_PERIOD;
            (self.backends.iter()).for_each(|own| self.send_heartbeat(own, LeaseNonce::default()));
        }
        let (mut queries, mut deliveries, mut buffer) = (Vec::new(), Vec::new(), [0; 2048]);
        for (backend_index, backend) in self.backends.iter().enumerate() {
            while let Ok(length) = backend.socket.recv(&mut buffer) {
                let datagram = Datagram::parse(&buffer[..length]).unwrap();
                for frame in datagram.iter_frames().map(Result::unwrap) {
                    match frame {
                        Frame::HeartbeatAck { mut body } => {
                            let ack = HeartbeatAck::read(&mut body).unwrap();
                            if ack.verdict == Verdict::Challenge {
                                self.send_heartbeat(backend, ack.nonce);
                            }
                        }
                        Frame::PlainQuery { lookup_id, segment } => queries.push(Query {
                            backend_index,
                            client_port: segment.tuple.source.port,
                            lane: datagram.header.lane,
                            lookup_id,
                        }),
                        Frame::Plain { packet, .. } => {
                            let client_port = Packet::parse(packet).unwrap().tuple.source.port;
                            deliveries.push((client_port, backend.class));
                        }
                        _ => {}
                    }
                }
            }
        }
        (queries, deliveries)
    }

    /// Sends two segments of a new flow, which any backend of `holder_class` claims. Returns the indexes of the backends
    /// that the program and the worker have asked first, unless the program had no permit or this thread was late.
    fn recover_flow(&mut self, holder_class: CandidateClass) -> Option<[usize; 2]> {
        self.client_port += 1;
        let (tuple, start) = (
            self.fixture.create_inbound_tuple(self.client_port),
            Instant::now(),
        );
        self.fixture
            .send_from_peer(&encode_segment(tuple, b"short"));
        // The program cannot park this one. With the first one's numbers, it could join that one's lookup.
        let header = create_segment_header(TcpFlags::ACK, 1);
        let long_segment = PacketBuilder {
            payload: [&[7; 1000], &[]],
            ..PacketBuilder::for_plain_header(tuple, &header)
        };
        self.fixture.send_from_peer(&long_segment.to_vec());
        let mut queries = Vec::new();
        while queries.len() < 2 && start.elapsed() < FIRST_QUERY_DURATION {
            queries.extend(self.poll_backends().0);
            queries.retain(|query| query.client_port == self.client_port);
        }
        let find_index = |bit| {
            let query = (queries.iter()).find(|own| own.lookup_id & OFFLOADED_LOOKUP_BIT == bit)?;
            (start.elapsed() < FIRST_QUERY_DURATION).then_some(query.backend_index)
        };
        let indexes = find_index(OFFLOADED_LOOKUP_BIT).zip(find_index(0));
        self.answer_queries(queries, holder_class, 2);
        indexes.map(Into::into)
    }

    /// Answers `queries` and the later ones until `packet_count` packets are delivered, for at most a heartbeat period.
    /// Any backend of `holder_class` claims. Returns all queries, if those packets were delivered.
    fn answer_queries(
        &mut self,
        mut queries: Vec<Query>,
        holder_class: CandidateClass,
        packet_count: usize,
    ) -> Option<Vec<Query>> {
        let (start, mut answered_count, mut delivered_count) = (Instant::now(), 0, 0);
        while delivered_count < packet_count && start.elapsed() < HEARTBEAT_PERIOD {
            for query in &queries[answered_count..] {
                let backend = &self.backends[query.backend_index];
                let claim = match backend.class == holder_class {
                    true => SegmentClaim::Held,
                    false => SegmentClaim::Denied,
                };
                let lookup_id = query.lookup_id;
                let answer = Frame::PlainAnswer { lookup_id, claim };
                self.send_datagram(backend, &backend.script.encode_signed(query.lane, answer));
            }
            answered_count = queries.len();
            let (new_queries, deliveries) = self.poll_backends();
            queries.extend(new_queries);
            delivered_count += deliveries.len();
            for (client_port, class) in deliveries {
                assert!(
                    client_port != self.client_port || class == holder_class,
                    "a backend of {class:?} received a payload that only {holder_class:?} claims"
                );
            }
        }
        (delivered_count >= packet_count).then_some(queries)
    }

    /// Sends a short segment of a new flow, which any backend of `holder_class` claims. Returns the zones that were
    /// asked, if the program has delivered it with no query of a worker.
    fn recover_in_program(&mut self, holder_class: CandidateClass) -> Option<Vec<ZoneId>> {
        self.client_port += 1;
        let tuple = self.fixture.create_inbound_tuple(self.client_port);
        (self.fixture).send_from_peer(&encode_segment(tuple, b"short"));
        (self.answer_queries(Vec::new(), holder_class, 1)?.iter())
            .filter(|query| query.client_port == self.client_port)
            .map(|query| {
                (query.lookup_id & OFFLOADED_LOOKUP_BIT != 0)
                    .then(|| self.backends[query.backend_index].class.zone)
            })
            .collect()
    }
}

#[test]
fn program_asks_the_workers_first_candidate_as_the_holders_class_changes() {
    for is_inner_ipv6 in [false, true] {
        let Some(mut site) = Site::start(Options {
            is_inner_ipv6,
            ..Options::default()
        }) else {
            return;
        };
        // The own zone, another one, and then its new backends, whose class has all backends of the zone.
        for (first_index, is_established, expected_count) in
            [(0, true, 3), (5, true, 3), (5, false, 5)]
        {
            let holder_class = CandidateClass {
                is_established,
                ..site.backends[first_index].class
            };
            let (expected_indexes, mut indexes) =
                (first_index..first_index + expected_count, Vec::new());
            // The class follows the claims, and the program's table follows the heartbeats within 200 ms.
            wait_until("both ask the same backends of the expected class", || {
                match site.recover_flow(holder_class) {
                    Some([index, workers_index])
                        if index == workers_index && expected_indexes.contains(&index) =>
                    {
                        indexes.push(index)
                    }
                    Some(_) => indexes.clear(),
                    None => {}
                }
                indexes.len() >= COMPARED_FLOW_COUNT
                    && BTreeSet::from_iter(&indexes).len() == expected_count
            });
        }
    }
}

#[test]
fn program_asks_each_zone_in_turn_and_then_begins_with_the_holders() {
    for is_inner_ipv6 in [false, true] {
        let Some(mut site) = Site::start(Options {
            is_inner_ipv6,
            ..Options::default()
        }) else {
            return;
        };
        let classes = [0, 5, 10].map(|index| site.backends[index].class);
        // The third zone claims nothing yet, so no worker has a reason to give its backends a grant.
        let mut holder_classes = classes[..2].iter().copied().cycle();
        wait_until("the program asks all three zones", || {
            (site.recover_in_program(holder_classes.next().unwrap()))
                .is_some_and(|zones| zones.len() == 3 && BTreeSet::from_iter(zones).len() == 3)
        });
        for class in classes {
            wait_until("the program asks the holders' zone first", || {
                site.recover_in_program(class) == Some(vec![class.zone])
            });
        }
    }
}
