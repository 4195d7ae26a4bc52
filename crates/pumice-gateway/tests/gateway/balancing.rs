//! The shares that slow start and least-connections give, on the virtual clock.

use std::time::Duration;

use pumice_gateway::{Algorithm, Balancing, Prediction};
use pumice_wire::*;

use crate::fixture::*;

const SAMPLE_COUNT: u16 = 4000;

/// A gateway and backends that send a heartbeat every second.
struct Service {
    gateway: Gateway,
    backends: Vec<Peer>,
}

impl Service {
    fn new(algorithm: Algorithm, slow_start: Duration, backend_count: u16) -> Self {
        let mut gateway = Gateway::new(10, |_| {});
        gateway.replace_settings(|settings| {
            let balancing = Balancing {
                fails_closed: false,
                holder_timeout: None,
                algorithm,
                slow_start,
            };
            settings.balancing.insert(SERVICE_ID, balancing);
        });
        let mut backends = Vec::from_iter((1..=backend_count).map(Peer::create_inside));
        for backend in &mut backends {
            gateway.register(backend);
        }
        Self { gateway, backends }
    }

    fn run_seconds(&mut self, count: u32) {
        for _ in 0..count {
            for backend in &mut self.backends {
                self.gateway.send_heartbeat(backend);
            }
            self.gateway.advance(SECOND);
        }
    }

    /// The index of the backend for each of a fixed set of SYNs.
    fn place_flows(&mut self) -> Vec<usize> {
        let destination = parse_inner(SERVICE);
        let place_flow = |port| {
            let tuple = Tuple {
                source: InnerAddress {
                    port,
                    ..destination
                },
                destination,
            };
            let (now, worker) = (self.gateway.now, &mut self.gateway.worker);
            match worker.predict_placement(now, tuple, EndpointId::OUTSIDE, destination.ip) {
                Prediction::Offered(locator, _) => locator.get_endpoint_id().0 as usize - 1,
                other => panic!("expected an offer, found {other:?}"),
            }
        };
        (1..=SAMPLE_COUNT).map(place_flow).collect()
    }

    fn measure_shares(&mut self) -> Vec<f64> {
        let mut shares = vec![0.0; self.backends.len()];
        for index in self.place_flows() {
            shares[index] += 1.0 / f64::from(SAMPLE_COUNT);
        }
        shares
    }

    #[track_caller]
    fn assert_share(&mut self, index: usize, expected: f64) {
        let share = self.measure_shares()[index];
        assert!((share - expected).abs() < 0.03, "{share}, not {expected}");
    }

    /// One second in which 2,000 flows open, and each backend's flows last `lifetimes` seconds.
    fn carry_load(&mut self, lifetimes: [f64; 4]) {
        let shares = self.measure_shares();
        for (index, backend) in self.backends.iter_mut().enumerate() {
            let survival = (-1.0 / lifetimes[index]).exp();
            let steady_count = 2000.0 * shares[index] * lifetimes[index];
            backend.flow_count =
                (f64::from(backend.flow_count) * survival + steady_count * (1.0 - survival)) as u32;
        }
        self.run_seconds(1);
    }

    /// The highest flow count over the mean.
    fn get_imbalance(&self) -> f64 {
        let counts = (self.backends.iter()).map(|backend| f64::from(backend.flow_count));
        counts.clone().fold(0.0, f64::max) * self.backends.len() as f64 / counts.sum::<f64>()
    }
}

#[test]
fn slow_start_is_linear_from_the_start_of_a_process_or_of_its_health() {
    let mut service = Service::new(Algorithm::ConsistentHash, SECOND * 20, 2);
    // These processes are older than the ramp, although the gateway has only now met them.
    let mut new_backend = Peer::create_inside(3);
    new_backend.started_at = service.gateway.now;
    service.gateway.register(&mut new_backend);
    service.backends.push(new_backend);
    service.run_seconds(1);
    service.assert_share(2, 0.05 / 2.05);
    service.run_seconds(9);
    service.assert_share(2, 0.5 / 2.5);
    service.run_seconds(11);
    service.assert_share(2, 1.0 / 3.0);

    for weight in [0, 1] {
        service.backends[0].weight = weight;
        service.run_seconds(5);
    }
    service.assert_share(0, 0.25 / 2.25);
    // A change of weight starts no ramp.
    service.backends[1].weight = 3;
    service.run_seconds(5);
    service.assert_share(1, 3.0 / 4.5);
}

#[test]
fn least_connections_relieves_a_slow_backend() {
    let measure_imbalance = |algorithm| {
        let mut service = Service::new(algorithm, Duration::ZERO, 4);
        (0..40).for_each(|_| service.carry_load([8.0, 2.0, 2.0, 2.0]));
        println!("{algorithm:?}: {:.2}", service.get_imbalance());
        service.get_imbalance()
    };
    assert!(measure_imbalance(Algorithm::ConsistentHash) > 2.0);
    assert!(measure_imbalance(Algorithm::LeastConnections) < 1.3);
}

#[test]
fn least_connections_does_not_oscillate_with_short_flows() {
    let mut service = Service::new(Algorithm::LeastConnections, Duration::ZERO, 4);
    service.backends[0].flow_count = 1000;
    service.run_seconds(3);
    (0..20).for_each(|_| service.carry_load([0.1; 4]));
    for _ in 0..10 {
        let before = service.place_flows();
        service.carry_load([0.1; 4]);
        assert!(service.get_imbalance() < 1.1);
        // These would reach another backend if their SYN were retransmitted after a second.
        let after = service.place_flows();
        let moved_count = before.iter().zip(&after).filter(|(a, b)| a != b).count();
        println!("moved {moved_count} of {SAMPLE_COUNT}");
        assert!(moved_count < usize::from(SAMPLE_COUNT) / 20);
    }
}

#[test]
fn least_connections_sends_no_herd_to_an_empty_backend() {
    let mut service = Service::new(Algorithm::LeastConnections, Duration::ZERO, 10);
    for backend in &mut service.backends[1..] {
        backend.flow_count = 10_000;
    }
    service.run_seconds(60);
    let share = service.measure_shares()[0];
    assert!((0.3..0.45).contains(&share), "{share}");
}
