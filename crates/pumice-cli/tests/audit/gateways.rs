//! The gateway processes and their faults.

use std::fs;

use pumice_io::Signal;
use pumice_testbed::Process;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::endpoints::{OUTSIDE_SERVER, SERVICE_ADDRESS};
use crate::record::{HOLDER_TIMEOUT, sleep_millis};
use crate::router::{ADMIN_ADDRESS, EGRESS_PREFIX, fetch_admin_page};
use crate::run::Run;
use crate::topology::{Role, Topology};

const GATEWAY_COUNT: usize = 3;
/// Longer than the endpoints' `refresh_interval`, as docs/endpoints.md requires of a replacement.
const OVERLAP_DURATION: u64 = 2500;
/// Longer than the endpoints need to take a renewed credential.
const WRONG_KEY_DURATION: u64 = 5000;

pub struct Gateway {
    pub number: u8,
    process: Option<Process>,
}

pub struct Cluster {
    pub gateways: Vec<Gateway>,
    /// The keys of the configuration that the seed chose.
    settings: String,
    revoked_ids: Vec<u32>,
    last_number: u8,
}

impl Cluster {
    pub fn generate(random: &mut StdRng) -> Self {
        let workers = random.random_range(1..=2);
        let capacity = [4, 64, 100_000].choose(random).unwrap();
        let idle_timeout = ["20ms", "2s", "5m"].choose(random).unwrap();
        let prefix_length = random.random_range(31..=32);
        let last_port = [1063, 1123, 65535].choose(random).unwrap();
        let settings = format!(
            "workers = {workers}\ndrain_timeout = '3s'\n\
             cache = {{ capacity = {capacity}, idle_timeout = '{idle_timeout}' }}\n\
             public = {{ addresses = ['203.0.113.0/{prefix_length}'], ports = '1024-{last_port}' }}\n"
        );
        Self {
            gateways: Vec::new(),
            settings,
            revoked_ids: Vec::new(),
            last_number: 0,
        }
    }

    /// The TOML array of every gateway's address with `port`.
    pub fn format_addresses(&self, topology: Topology, port: u16) -> String {
        let format_address =
            |gateway: &Gateway| format!("{}:{port}", topology.get_gateway_ip(gateway.number));
        format!(
            "{:?}",
            Vec::from_iter(self.gateways.iter().map(format_address))
        )
    }

    fn write_config(&self, run: &Run, number: u8) -> String {
        let mut config = format!(
            "listen = '{}:7400'\npeers = {}\nrevoked_endpoints = {:?}\n{}\
             services = [{{ name = 'web', address = '{SERVICE_ADDRESS}', access = 'public' }}]\n",
            run.topology.get_gateway_ip(number),
            self.format_addresses(run.topology, 7401),
            self.revoked_ids,
            self.settings,
        );
        let server_slot = run.topology.find_slots(|role| role == Role::OutsideServer)[0];
        config += &match run.topology {
            Topology::Loopback => format!(
                "routes = [{{ prefix = '{}', via = '{}' }}]\n",
                OUTSIDE_SERVER.ip(),
                run.topology.get_underlay_address(server_slot, 0)
            ),
            // With the feature, two of three gateways use XDP, so flows move between both paths.
            Topology::Routed => format!(
                "admin = '{ADMIN_ADDRESS}'\nplain.holder_timeout = '{HOLDER_TIMEOUT}ms'\n\
                 egress = [{{ inner = '10.0.0.0/24', public = '{EGRESS_PREFIX}' }}]\n\
                 xdp = {{ interfaces = {:?}, ipv4_capacity = 1000, ipv6_capacity = 1000 }}\n",
                (cfg!(feature = "xdp") && !number.is_multiple_of(3))
                    .then_some("eth0")
                    .as_slice()
            ),
        };
        let file_name = format!("gateway-{number}.toml");
        fs::write(run.directory.join(&file_name), config).unwrap();
        file_name
    }

    /// Starts each gateway that is down.
    fn start_gateways(&mut self, run: &Run) {
        for index in 0..self.gateways.len() {
            if self.gateways[index].process.is_none() {
                let file_name = self.write_config(run, self.gateways[index].number);
                let ip = run.topology.get_gateway_ip(self.gateways[index].number);
                let _namespace_guard = run.hosts.get_namespace(ip).enter();
                run.gateway_ips.lock().unwrap().insert(ip);
                let mut process = run.spawn_pumice(&format!("gateway --config {file_name}"));
                process.wait_for_output("gateway state");
                self.gateways[index].process = Some(process);
            }
        }
    }

    /// Starts `count` gateways at new addresses.
    fn add_gateways(&mut self, run: &Run, count: usize) {
        for _ in 0..count {
            self.last_number += 1;
            self.gateways.push(Gateway {
                number: self.last_number,
                process: None,
            });
        }
        run.recorder
            .log_fault(format!("add {count} gateways, up to {}", self.last_number));
        self.start_gateways(run);
    }

    pub fn start(&mut self, run: &Run) {
        run.recorder.log_fault(self.settings.replace('\n', "; "));
        self.add_gateways(run, GATEWAY_COUNT);
    }

    pub fn signal_gateway(&mut self, run: &Run, index: usize, signal: Signal) {
        let Gateway { number, process } = &mut self.gateways[index];
        run.recorder
            .log_fault(format!("{signal:?} to gateway {number}"));
        if let Some(process) = process {
            process.send_signal(signal);
        }
    }

    pub fn kill_gateways(&mut self, run: &Run, indices: impl IntoIterator<Item = usize>) {
        for index in indices {
            let Gateway { number, process } = &mut self.gateways[index];
            if run.topology == Topology::Routed {
                let metrics =
                    fetch_admin_page(run, run.topology.get_gateway_ip(*number), "/metrics");
                let lines = metrics
                    .lines()
                    .filter(|line| line.starts_with("pumice_xdp_forwarded"));
                let counts = lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok());
                run.recorder.lock_record().xdp_packet_count += counts.sum::<f64>() as u64;
            }
            run.recorder.log_fault(format!("kill gateway {number}"));
            run.kill_process(&format!("gateway {number}"), &mut process.take().unwrap());
        }
    }

    pub fn revoke_endpoint(&mut self, run: &Run, endpoint_id: u32) {
        self.revoked_ids.push(endpoint_id);
        for index in 0..self.gateways.len() {
            self.write_config(run, self.gateways[index].number);
            self.signal_gateway(run, index, Signal::HUP);
        }
    }
}

/// Injects one gateway fault and repairs it.
pub fn inject_gateway_fault(run: &Run, random: &mut StdRng) {
    let lock_cluster = || run.cluster.lock().unwrap();
    let first_index = random.random_range(0..GATEWAY_COUNT);
    let victim_count = random.random_range(1..GATEWAY_COUNT);
    let victims = (0..victim_count).map(|offset| (first_index + offset) % GATEWAY_COUNT);
    let pause_gateways = |indices: Vec<usize>, duration| {
        for (signal, duration) in [(Signal::STOP, duration), (Signal::CONT, 0)] {
            indices
                .iter()
                .for_each(|index| lock_cluster().signal_gateway(run, *index, signal));
            sleep_millis(duration);
        }
    };
    match random.random_range(0..10) {
        0..3 => {
            lock_cluster().kill_gateways(run, victims);
            sleep_millis(random.random_range(0..2) * random.random_range(0..2500));
        }
        3..5 => pause_gateways(
            victims.collect(),
            *[100, 1500, 4000, 12_000].choose(random).unwrap(),
        ),
        5 => {
            run.recorder
                .log_fault(format!("drain the gateway at index {first_index}"));
            let mut process = lock_cluster().gateways[first_index].process.take().unwrap();
            process.send_signal(Signal::TERM);
            run.expect_exit("a drained gateway", &mut process, 0);
        }
        6 => run.recorder.run_outage(|| {
            lock_cluster().kill_gateways(run, 0..GATEWAY_COUNT);
            sleep_millis(random.random_range(0..3500));
            lock_cluster().start_gateways(run);
        }),
        7 => run.recorder.run_outage(|| {
            pause_gateways((0..GATEWAY_COUNT).collect(), random.random_range(100..5000));
        }),
        _ => {
            let _guard = run.discovery_lock.write().unwrap();
            lock_cluster().add_gateways(run, GATEWAY_COUNT);
            sleep_millis(OVERLAP_DURATION);
            let mut cluster = lock_cluster();
            cluster.kill_gateways(run, 0..GATEWAY_COUNT);
            cluster.gateways.drain(..GATEWAY_COUNT);
        }
    }
    lock_cluster().start_gateways(run);
}

/// Renews the credentials under a new secret, and restarts every gateway with only that one, which is no
/// evidence about any flow. Then restarts them with the old secret retired, so that no backup verifies.
pub fn lose_sealing_key(run: &Run) {
    let path = run.directory.join("keys.toml");
    let mut keys: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let old_secret = keys
        .insert("cluster_secret".into(), "5a".repeat(32).into())
        .unwrap();
    keys.insert("hash_secret".into(), old_secret.clone());
    // As `key activate` does, so that `key retire` removes the key with which version 0.3 has sealed.
    keys.remove("sealing_key_id").unwrap();
    let mut unrelated_keys = keys.clone();
    unrelated_keys.remove("sealing_keys").unwrap();
    keys.insert("previous_cluster_secret".into(), old_secret);
    run.recorder.run_outage(|| {
        let mut cluster = run.cluster.lock().unwrap();
        cluster.kill_gateways(run, 0..GATEWAY_COUNT);
        run.recorder.lock_record().key_change_time = Some(run.recorder.read_clock());
        fs::write(&path, keys.to_string()).unwrap();
        crate::rotation::renew_credentials(run);
        fs::write(&path, unrelated_keys.to_string()).unwrap();
        cluster.start_gateways(run);
        sleep_millis(WRONG_KEY_DURATION);
        cluster.kill_gateways(run, 0..GATEWAY_COUNT);
        fs::write(&path, keys.to_string()).unwrap();
        run.spawn_pumice("key retire --force").wait_for_success();
        run.recorder.lock_record().key_loss_time = Some(run.recorder.read_clock());
        cluster.start_gateways(run);
    });
}
