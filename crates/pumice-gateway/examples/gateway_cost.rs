//! Measures one worker and the controller without I/O: `gateway_cost [FLOW_COUNT [BACKEND_COUNT]]`.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/gateway/fixture/mod.rs"]
mod fixture;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant as Clock};

use fixture::*;
use pumice_gateway::Event;
use pumice_wire::{Frame, Packet, TcpFlags};

/// The datagrams of one turn.
const BATCH_LENGTH: usize = 64;

type Datagrams = Vec<(SocketAddr, Vec<u8>)>;

/// The duration of each turn of one stage.
#[derive(Default)]
struct Stage(Vec<Duration>);

impl Stage {
    fn run_turns(
        &mut self,
        gateway: &mut Gateway,
        datagrams: &[(SocketAddr, Vec<u8>)],
    ) -> Datagrams {
        let mut output = Vec::new();
        for batch in datagrams.chunks(BATCH_LENGTH) {
            let start = Clock::now();
            for (source, bytes) in batch {
                gateway.worker.handle_datagram(gateway.now, *source, bytes);
            }
            let outbox = gateway.worker.flush(gateway.now);
            _ = outbox.finish();
            self.0.push(start.elapsed());
            output.extend(Output::take(outbox).0);
        }
        output
    }

    fn print(mut self, name: &str, item_count: usize) {
        self.0.sort_unstable();
        let mean_nanos = self.0.iter().sum::<Duration>().as_nanos() / item_count as u128;
        let (high, longest) = (self.0[self.0.len() * 999 / 1000], self.0[self.0.len() - 1]);
        println!(
            "{name:<14} {mean_nanos:>6} ns each; turn p99.9 {high:.1?}, longest {longest:.1?}"
        );
    }
}

/// Each stage takes half a second of virtual time, since balancer rebuilds are paced by it.
fn measure_controller(gateway: &mut Gateway, backends: &mut [Peer]) {
    let interval = SECOND / 2 / backends.len() as u32;
    for name in ["challenge", "join", "renewal"] {
        let mut stage = Stage::default();
        for backend in &mut *backends {
            gateway.now += interval;
            let heartbeat = backend.encode_heartbeat(gateway.now);
            let start = Clock::now();
            let output = gateway.send_control(backend.address, &heartbeat);
            stage.0.push(start.elapsed());
            backend.nonce = output.get_acks(backend)[0].nonce;
        }
        stage.print(name, backends.len());
    }
}

fn main() {
    let get_argument = |index, default| {
        std::env::args()
            .nth(index)
            .map_or(default, |text| text.parse().unwrap())
    };
    let (flow_count, backend_count): (usize, usize) =
        (get_argument(1, 300_000), get_argument(2, 200));
    let mut gateway = Gateway::new(10, |_| {});
    let mut backends: Vec<_> = (1..=backend_count as u16)
        .map(Peer::create_inside)
        .collect();
    measure_controller(&mut gateway, &mut backends);

    let (mut open_stage, mut accept_stage) = (Stage::default(), Stage::default());
    let (mut requests, mut answers) = (Datagrams::new(), Datagrams::new());
    let mut attached_requests = Datagrams::new();
    for start in (0..flow_count).step_by(BATCH_LENGTH) {
        let device = Peer::create_outside(100 + (start >> 16) as u16);
        let encode_open = |index| (device.address, device.encode_open(index as u16, SERVICE, 0));
        let opens: Datagrams = (start..flow_count.min(start + BATCH_LENGTH))
            .map(encode_open)
            .collect();
        let mut accepts = Datagrams::new();
        for datagram in open_stage.run_turns(&mut gateway, &opens) {
            let backend = &backends[usize::from(datagram.0.port()) - 1001];
            for offer in Output(vec![datagram])
                .get_frames(backend)
                .into_iter()
                .map(Offer::parse)
            {
                accepts.push((backend.address, offer.encode_accept(backend)));
            }
        }
        for frame in Output(accept_stage.run_turns(&mut gateway, &accepts)).get_frames(&device) {
            let Frame::Accept { backup, packet, .. } = frame else {
                continue;
            };
            let packet = Packet::parse(packet).unwrap();
            let option = packet.get_session_option().unwrap();
            let backend = &backends[option.endpoint_id.0 as usize - 1];
            let packet = &create_packet(
                packet.tuple.reverse(),
                TcpFlags::ACK,
                option.endpoint_id,
                option.session_id,
                &[0; 100],
            );
            requests.push((device.address, device.encode(&[Frame::Packet { packet }])));
            let frames = [Frame::Backup { backup }, Frame::Packet { packet }];
            attached_requests.push((device.address, device.encode(&frames)));
            answers.push((backend.address, backend.encode(&frames[..1])));
        }
    }
    let backend_ids = gateway
        .worker
        .iter_sessions()
        .map(|session| session.acceptor.get_endpoint_id());
    println!(
        "backends used  {}",
        backend_ids.collect::<BTreeSet<_>>().len()
    );
    open_stage.print("open", flow_count);
    accept_stage.print("accept", flow_count);
    let gauges = gateway.worker.get_gauges();
    println!(
        "cache          {:.1} B a flow",
        gauges.cache_bytes as f64 / gauges.cached_flow_count as f64
    );

    // A stride that is prime visits the flows in another order than they were cached.
    let mut measure_shuffled = |name, datagrams: &Datagrams, is_cached: bool| {
        if !is_cached {
            gateway.worker.clear_cache();
        }
        let shuffled: Datagrams = (0..flow_count)
            .map(|index| datagrams[index * 1_000_003 % flow_count].clone())
            .collect();
        let mut stage = Stage::default();
        for batch in shuffled.chunks(4096) {
            stage.run_turns(&mut gateway, batch);
        }
        stage.print(name, flow_count);
    };
    measure_shuffled("hit", &requests, true);
    measure_shuffled("hit, attached", &attached_requests, true);
    measure_shuffled("miss, attached", &attached_requests, false);
    let attached_length = attached_requests[0].1.len() - requests[0].1.len();
    println!("attachment     {attached_length} B");

    gateway.worker.clear_cache();
    let (mut miss_stage, mut answer_stage) = (Stage::default(), Stage::default());
    for (requests, answers) in requests.chunks(2048).zip(answers.chunks(2048)) {
        miss_stage.run_turns(&mut gateway, requests);
        answer_stage.run_turns(&mut gateway, answers);
    }
    miss_stage.print("miss", flow_count);
    answer_stage.print("answer", flow_count);
    assert_eq!(
        gateway.get_event(Event::PacketForwarded),
        4 * flow_count as u64
    );

    let mut sweep_stage = Stage::default();
    while let Some(deadline) = gateway.worker.get_deadline() {
        gateway.now = gateway.now.max(deadline);
        let start = Clock::now();
        gateway.worker.handle_timeout(gateway.now);
        sweep_stage.0.push(start.elapsed());
    }
    sweep_stage.print("idle eviction", flow_count);
}
