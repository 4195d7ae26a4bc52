//! Measures the CPU cost of the TCP alone: both ends on one thread, with no I/O.
//!
//! `cargo run --release -p pumice-tcp --example cpu_cost`

use std::time::Duration;

use pumice_tcp::{Config, Connection};
use pumice_wire::{Instant, SequenceNumber};

const CONNECTION_COUNT: usize = 1_000_000;
const STREAM_LENGTH: usize = 4 << 30;
/// The receiver reads and acknowledges after this many segments, like an event loop.
const BATCH_LENGTH: usize = 32;

struct Channel {
    config: Config,
    now: Instant,
    /// Every segment whose number is a multiple of this is dropped.
    loss_period: u64,
    segment_count: u64,
    payload: Vec<u8>,
}

impl Channel {
    fn new(loss_period: u64) -> Self {
        let config = Config {
            max_segment_size: 1400,
            ..Config::default()
        };
        Self {
            config,
            now: Instant::ZERO,
            loss_period,
            segment_count: 0,
            payload: Vec::new(),
        }
    }

    fn open_pair(&mut self) -> (Connection, Connection) {
        let mut client = Connection::connect(&self.config, SequenceNumber(1));
        let syn = client
            .poll_segment(&self.config, self.now)
            .expect("a SYN is due")
            .header;
        let mut server = Connection::accept(&self.config, SequenceNumber(2), &syn);
        self.forward_batch(&mut server, &mut client);
        self.forward_batch(&mut client, &mut server);
        (client, server)
    }

    fn forward_batch(&mut self, source: &mut Connection, destination: &mut Connection) {
        source.handle_timeout(&self.config, self.now);
        for _ in 0..BATCH_LENGTH {
            let Some(segment) = source.poll_segment(&self.config, self.now) else {
                return;
            };
            self.payload.clear();
            for slice in segment.payload {
                self.payload.extend_from_slice(slice);
            }
            self.segment_count += 1;
            if !self.segment_count.is_multiple_of(self.loss_period) {
                destination.handle_segment(&self.config, self.now, &segment.header, &self.payload);
            }
        }
    }
}

fn measure_exchanges() {
    let mut channel = Channel::new(u64::MAX);
    let config = channel.config.clone();
    let mut pairs: Vec<_> = (0..CONNECTION_COUNT).map(|_| channel.open_pair()).collect();
    let mut message = [1; 64];
    let start_time = std::time::Instant::now();
    for (client, server) in &mut pairs {
        assert_eq!(client.write(&config, &message), Ok(64));
        channel.forward_batch(client, server);
        assert_eq!(server.read(&config, &mut message), 64);
        assert_eq!(server.write(&config, &message), Ok(64));
        channel.forward_batch(server, client);
        assert_eq!(client.read(&config, &mut message), 64);
        client.request_ack();
        channel.forward_batch(client, server);
    }
    let nanos = start_time.elapsed().as_nanos() / CONNECTION_COUNT as u128;
    println!("64-byte exchange on each of {CONNECTION_COUNT} connections: {nanos} ns");
}

fn measure_stream(name: &str, loss_period: u64) {
    let mut channel = Channel::new(loss_period);
    let config = channel.config.clone();
    let (mut client, mut server) = channel.open_pair();
    let mut buffer = vec![1; 1 << 16];
    let mut received_length = 0;
    let start_time = std::time::Instant::now();
    while received_length < STREAM_LENGTH {
        channel.now += Duration::from_micros(50);
        client
            .write(&config, &buffer)
            .expect("the connection is open");
        channel.forward_batch(&mut client, &mut server);
        received_length += server.read(&config, &mut buffer);
        channel.forward_batch(&mut server, &mut client);
    }
    let gigabits = received_length as f64 * 8e-9 / start_time.elapsed().as_secs_f64();
    println!("stream, {name}: {gigabits:.1} Gbit/s");
}

fn main() {
    measure_exchanges();
    measure_stream("no loss", u64::MAX);
    measure_stream("1% loss", 100);
}
