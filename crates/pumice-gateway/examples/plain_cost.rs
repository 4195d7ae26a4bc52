//! Measures one worker's path for plain clients without I/O: `plain_cost BACKEND_COUNT`.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/gateway/fixture/mod.rs"]
mod fixture;

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant as Clock};

use fixture::*;
use pumice_gateway::Event;
use pumice_wire::{
    FlowHashKind, Frame, PacketBuilder, SegmentClaim, SegmentHeader, TcpFlags, Threshold, Tuple,
};

const FLOW_COUNT: u32 = 100_000;
/// The packets of one turn.
const BATCH_LENGTH: usize = 64;

/// One segment for each flow of the set `set_index`.
fn create_segments(set_index: u32, flags: TcpFlags, payload: &[u8]) -> Vec<Vec<u8>> {
    let header = SegmentHeader {
        flags,
        ..SegmentHeader::default()
    };
    let client_ips = (0..FLOW_COUNT).map(|index| 0x6440_0000 + set_index * FLOW_COUNT + index);
    Vec::from_iter(client_ips.map(|bits| {
        let tuple = Tuple {
            source: SocketAddr::from((Ipv4Addr::from_bits(bits), 5000)).into(),
            destination: parse_inner(SERVICE),
        };
        let segment = PacketBuilder {
            payload: [payload, &[]],
            ..PacketBuilder::for_plain_header(tuple, &header)
        };
        segment.to_vec()
    }))
}

/// The worker's time for `batch`, of whose queries about each flow the backends deny `denial_count`.
fn run_batch(
    gateway: &mut Gateway,
    backends: &[Peer],
    batch: &[Vec<u8>],
    denial_count: u32,
) -> Duration {
    let (mut query_counts, mut duration) = (HashMap::<Tuple, u32>::new(), Duration::ZERO);
    let mut start = Clock::now();
    // A worker does the same for a batch from its ring.
    (batch.iter()).for_each(|packet| gateway.worker.prefetch_plain_packet(packet));
    for packet in batch {
        gateway.worker.handle_plain_packet(gateway.now, packet);
    }
    loop {
        let outbox = gateway.worker.flush(gateway.now);
        _ = outbox.finish();
        duration += start.elapsed();
        let mut answers = Vec::new();
        for datagram in Output::take(outbox).0 {
            let backend = &backends[usize::from(datagram.0.port() - backends[0].address.port())];
            for frame in Output(vec![datagram]).get_frames(backend) {
                if let Frame::PlainQuery { lookup_id, segment } = frame {
                    let count = query_counts.entry(segment.tuple).or_default();
                    *count += 1;
                    let claim = match *count > denial_count {
                        true => SegmentClaim::Held,
                        false => SegmentClaim::Denied,
                    };
                    let answer = backend.encode(&[Frame::PlainAnswer { lookup_id, claim }]);
                    answers.push((backend.address, answer));
                }
            }
        }
        if answers.is_empty() {
            return duration;
        }
        start = Clock::now();
        for (source, bytes) in &answers {
            gateway.worker.handle_datagram(gateway.now, *source, bytes);
        }
    }
}

fn main() {
    let argument = std::env::args().nth(1);
    let backend_count: u16 = argument.map_or(3000, |text| text.parse().expect("a backend count"));
    let mut gateway = Gateway::new(10, |config| config.holder_timeout = Some(SECOND * 120));
    gateway.advance(SECOND * 4);
    // The highest draw among 4,000 flows is about nine times their mean.
    let threshold = Some(Threshold {
        service_id: SERVICE_ID,
        kind: FlowHashKind::Tuple,
        max_draw: (u32::MAX / u32::from(backend_count)).saturating_mul(9),
    });
    let mut backends = Vec::from_iter((1..=backend_count).map(|number| Peer {
        threshold,
        ..Peer::create_inside(number)
    }));
    for _ in 0..3 {
        for backend in &mut backends {
            gateway.now += SECOND / 4 / u32::from(backend_count);
            gateway.send_heartbeat(backend);
        }
    }
    gateway.advance(SECOND / 2);
    for (name, set_index, flags, payload_length, denial_count) in [
        ("SYN", 0, TcpFlags::SYN, 0, 0),
        ("miss", 1, TcpFlags::ACK, 100, 0),
        ("hit", 1, TcpFlags::ACK, 100, 0),
        ("miss, one denial", 2, TcpFlags::ACK, 100, 1),
    ] {
        let count_forwarded = |gateway: &Gateway| {
            gateway.get_event(Event::PacketForwarded) + gateway.get_event(Event::SynForwarded)
        };
        let old_count = count_forwarded(&gateway);
        let duration: Duration = (create_segments(set_index, flags, &vec![0; payload_length])
            .chunks(BATCH_LENGTH))
        .map(|batch| run_batch(&mut gateway, &backends, batch, denial_count))
        .sum();
        println!(
            "{backend_count} backends: {name:<17} {:>6} ns each, {} of {FLOW_COUNT} forwarded",
            (duration / FLOW_COUNT).as_nanos(),
            count_forwarded(&gateway) - old_count,
        );
    }
}
