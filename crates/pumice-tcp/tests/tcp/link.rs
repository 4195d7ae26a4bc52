//! Two connections over a simulated link. Each writes a seeded stream and verifies the other's.

use std::collections::BTreeMap;
use std::time::Duration;

use pumice_tcp::{Config, Connection, Events};
use pumice_wire::{Instant, SegmentHeader, SequenceNumber, TcpFlags};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MAX_STEP_COUNT: usize = 5_000_000;

#[derive(Clone, Debug, Default)]
pub struct Scenario {
    pub seed: u64,
    pub configs: [Config; 2],
    pub stream_lengths: [usize; 2],
    pub delay_micros: u64,
    pub jitter_micros: u64,
    /// Arrival times round up to a multiple of this, so that segments arrive in batches.
    pub batch_micros: u64,
    /// The transmission time of a segment at a bottleneck that queues `queue_length` of them.
    pub segment_micros: u64,
    pub queue_length: u64,
    pub loss_rate: f64,
    pub duplication_rate: f64,
    /// The probability that an application sleeps after a step, for up to a second.
    pub stall_rate: f64,
    pub resend_rate: f64,
    pub has_no_sack: bool,
}

#[derive(Debug, Default)]
pub struct Outcome {
    pub duration: Duration,
    pub sent_bytes: usize,
    pub dropped_bytes: usize,
    pub zero_window_count: usize,
    /// The longest wait at the bottleneck.
    pub max_backlog_micros: u64,
}

#[derive(Default)]
struct Endpoint {
    connection: Option<Connection>,
    written_length: usize,
    read_length: usize,
    wake_time: Instant,
    link_free_micros: u64,
    closed_count: u32,
}

pub struct Simulation {
    scenario: Scenario,
    random: ChaCha8Rng,
    now: Instant,
    streams: [Vec<u8>; 2],
    endpoints: [Endpoint; 2],
    /// By arrival time and send order: the destination's index, the header and the payload.
    packets: BTreeMap<(Instant, usize), (usize, SegmentHeader, Vec<u8>)>,
    packet_count: usize,
    outcome: Outcome,
}

impl Simulation {
    /// Runs until both sides have closed and are idle, and panics on any wrong byte or stall.
    pub fn run(scenario: &Scenario) -> Outcome {
        let mut random = ChaCha8Rng::seed_from_u64(scenario.seed);
        let streams = scenario.stream_lengths.map(|length| {
            let mut stream = vec![0; length];
            random.fill_bytes(&mut stream);
            stream
        });
        let mut simulation = Self {
            scenario: scenario.clone(),
            random,
            now: Instant::ZERO,
            streams,
            endpoints: Default::default(),
            packets: BTreeMap::new(),
            packet_count: 0,
            outcome: Outcome::default(),
        };
        let initial_sequence = simulation.draw_initial_sequence(0);
        simulation.endpoints[0].connection =
            Some(Connection::connect(&scenario.configs[0], initial_sequence));
        for _ in 0..MAX_STEP_COUNT {
            simulation.deliver_packets();
            for index in 0..2 {
                simulation.run_application(index);
                simulation.transmit_segments(index);
            }
            match simulation.get_next_time() {
                Some(time) => simulation.now = simulation.now.max(time),
                None => return simulation.finish(),
            }
        }
        panic!("no end after {MAX_STEP_COUNT} steps: {scenario:?}");
    }

    /// The sequence numbers wrap in the middle of the stream.
    fn draw_initial_sequence(&mut self, index: usize) -> SequenceNumber {
        SequenceNumber(0)
            - self
                .random
                .random_range(0..=self.streams[index].len() as u32)
    }

    fn deliver_packets(&mut self) {
        while let Some(entry) = self
            .packets
            .first_entry()
            .filter(|entry| entry.key().0 <= self.now)
        {
            let (index, mut header, payload) = entry.remove();
            header.sack_permitted &= !self.scenario.has_no_sack;
            let initial_sequence = self.draw_initial_sequence(index);
            let (endpoint, config) = (&mut self.endpoints[index], &self.scenario.configs[index]);
            let Some(connection) = &mut endpoint.connection else {
                endpoint.connection = Some(Connection::accept(config, initial_sequence, &header));
                continue;
            };
            let events = connection.handle_segment(config, self.now, &header, &payload);
            if events.contains(Events::CLOSED) {
                endpoint.closed_count += 1;
                self.outcome.duration = self.now - Instant::ZERO;
            }
        }
    }

    fn run_application(&mut self, index: usize) {
        let (endpoint, config) = (&mut self.endpoints[index], &self.scenario.configs[index]);
        let Some(connection) = &mut endpoint.connection else {
            return;
        };
        connection.handle_timeout(config, self.now);
        if self.random.random_bool(self.scenario.resend_rate) {
            connection.resend(self.now);
        }
        if endpoint.wake_time > self.now {
            return;
        }
        let mut limit = usize::MAX;
        if self.random.random_bool(self.scenario.stall_rate) {
            endpoint.wake_time =
                self.now + Duration::from_millis(self.random.random_range(1..1000));
            limit = self.random.random_range(1..3000);
        }
        let unwritten = &self.streams[index][endpoint.written_length..];
        if !unwritten.is_empty() {
            endpoint.written_length += connection
                .write(config, &unwritten[..unwritten.len().min(limit)])
                .unwrap();
        }
        if endpoint.written_length == self.streams[index].len() {
            connection.shutdown();
        }
        assert!(connection.get_readable_length() <= config.receive_buffer_bytes as usize);
        let mut buffer = vec![0; connection.get_readable_length().min(limit)];
        assert_eq!(connection.read(config, &mut buffer), buffer.len());
        assert!(
            self.streams[1 - index][endpoint.read_length..].starts_with(&buffer),
            "wrong data: {:?}",
            self.scenario
        );
        endpoint.read_length += buffer.len();
    }

    fn transmit_segments(&mut self, index: usize) {
        let (endpoint, scenario) = (&mut self.endpoints[index], &self.scenario);
        let Some(connection) = &mut endpoint.connection else {
            return;
        };
        let segment_size = scenario.configs[0]
            .max_segment_size
            .min(scenario.configs[1].max_segment_size);
        while let Some(segment) = connection.poll_segment(&scenario.configs[index], self.now) {
            let (payload, header) = (segment.payload.concat(), segment.header);
            assert!(payload.len() + header.get_option_length() <= segment_size.into());
            assert!(
                !header.flags.contains(TcpFlags::RST),
                "unexpected RST: {scenario:?}"
            );
            self.outcome.sent_bytes += payload.len();
            self.outcome.zero_window_count += usize::from(header.window == 0);
            let backlog_micros = endpoint
                .link_free_micros
                .saturating_sub(self.now.as_micros());
            if self.random.random_bool(scenario.loss_rate)
                || backlog_micros > scenario.queue_length * scenario.segment_micros
            {
                self.outcome.dropped_bytes += payload.len();
                continue;
            }
            self.outcome.max_backlog_micros = self.outcome.max_backlog_micros.max(backlog_micros);
            endpoint.link_free_micros =
                self.now.as_micros() + backlog_micros + scenario.segment_micros;
            for _ in 0..1 + u8::from(self.random.random_bool(scenario.duplication_rate)) {
                let arrival = endpoint.link_free_micros
                    + scenario.delay_micros
                    + self.random.random_range(0..=scenario.jitter_micros);
                let arrival =
                    Instant::from_micros(arrival.next_multiple_of(scenario.batch_micros.max(1)));
                self.packets.insert(
                    (arrival, self.packet_count),
                    (1 - index, header.clone(), payload.clone()),
                );
                self.packet_count += 1;
            }
        }
        assert!(
            connection
                .get_deadline(&scenario.configs[index])
                .is_none_or(|deadline| deadline > self.now),
            "expired deadline: {scenario:?}"
        );
    }

    fn get_next_time(&self) -> Option<Instant> {
        let timers =
            self.endpoints
                .iter()
                .zip(&self.scenario.configs)
                .flat_map(|(endpoint, config)| {
                    let wake_time = Some(endpoint.wake_time).filter(|&time| time > self.now);
                    [
                        wake_time,
                        endpoint
                            .connection
                            .as_ref()
                            .and_then(|connection| connection.get_deadline(config)),
                    ]
                });
        timers
            .flatten()
            .chain(self.packets.keys().next().map(|key| key.0))
            .min()
    }

    fn finish(self) -> Outcome {
        for (index, endpoint) in self.endpoints.iter().enumerate() {
            let connection = endpoint.connection.as_ref().unwrap();
            let actual = (
                endpoint.read_length,
                endpoint.closed_count,
                connection.is_at_end_of_stream(),
                connection.get_buffer_capacity(),
            );
            assert_eq!(
                actual,
                (self.streams[1 - index].len(), 1, true, 0),
                "{:?} {connection:?}",
                self.scenario
            );
        }
        self.outcome
    }
}
