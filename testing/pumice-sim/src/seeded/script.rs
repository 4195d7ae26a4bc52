//! Everything that a seed decides before the run: the topology, the load and the limits.

use std::ops::RangeInclusive;
use std::time::Duration;

use pumice_check::{
    Action, Cluster, Direction, Event, FlowClass, Initiator, Micros, Role, SECOND, Scenario, Sides,
    Steering, Target,
};
use pumice_config::{ConfigDuration, PortRange};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::faults::add_faults;
use super::network::{Disturbance, Effect};
use super::stale_nodes::{StaleNode, WrongKeyFile};
use super::storm::{STORM_SEEDS, add_storm};
use super::updates::add_updates;
use super::vanish::add_vanished_devices;
use crate::NatKind;

pub const MILLISECOND: Micros = 1000;
const DAY: Micros = 86_400 * SECOND;

/// A fault that scenario files cannot express.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The gateway with this index loses its session cache.
    ClearCache(u32),
    /// It starts or stops refusing new connections.
    SetOverloaded(u32, bool),
    /// Its membership protocol wrongly declares every peer dead.
    ForgetPeers(u32),
    /// Each gateway's membership becomes correct.
    UpdateMembership,
    /// The endpoint's wall clock steps by this many milliseconds.
    ShiftWallClock(Target, i64),
    /// The endpoint's application stops or resumes reading.
    SetReadingPaused(Target, bool),
    /// The gateway with this index gets a wrong key file, or the right one.
    SetKeyFile(u32, Option<WrongKeyFile>),
    /// A second process starts with the incarnation of this endpoint.
    Clone(Target),
    /// The identities that `replace` has ended are revoked.
    RevokeReplaced,
    /// A rotation of the cluster secret starts, and each process takes each phase up to `lag` later. With
    /// `activates_at_once`, the second phase starts early, so that some gateways meet a secret that they do not know yet.
    RotateKey {
        lag: Micros,
        activates_at_once: bool,
    },
    /// An operator applies an edit or a rollback through some gateway.
    UpdateConfig,
    /// Every NAT forgets its mappings.
    ClearNatMappings,
    /// The clock skips to this time, through a silence in which no flow has anything to send.
    SkipTo(Micros),
}

/// A quarter of the seeds run as a large cluster. Adding this to a seed repeats its script with the other size.
pub const OTHER_SIZE_OFFSET: u64 = 1_000_000_000;
/// Adding this to any seed below it repeats its script with the devices behind NATs.
pub const NAT_OFFSET: u64 = 4 * OTHER_SIZE_OFFSET;
/// Adding this to any seed below it repeats its script with further devices, which lose power.
pub const VANISH_OFFSET: u64 = 1000 * OTHER_SIZE_OFFSET;
/// Adding this to any seed below it repeats its script with a model of the XDP program in each gateway.
pub const OFFLOAD_OFFSET: u64 = 2 * VANISH_OFFSET;
/// Adding this to any seed below it repeats its script with zones, and evicts each process that stops.
/// In half of those seeds, inside endpoints choose gateways themselves also behind routers.
pub const ZONE_OFFSET: u64 = 2 * OFFLOAD_OFFSET;
/// Adding this to any seed below it repeats its script with changes of the cluster configuration.
pub const UPDATE_OFFSET: u64 = 2 * ZONE_OFFSET;

/// Settings that scenario files cannot express.
#[derive(Clone, Debug, PartialEq)]
pub struct Tuning {
    pub is_underlay_ipv6: bool,
    pub latency: Micros,
    pub batch_delay: Micros,
    pub heartbeat_period: Micros,
    /// How long the membership protocol takes to notice a change.
    pub membership_delay: Micros,
    pub max_recovery_count: Option<usize>,
    pub max_held_bytes: Option<usize>,
    pub tcp_buffer_bytes: Option<u32>,
    pub keepalive_interval: Duration,
    /// The handshakes that a backend holds before it requires cookies.
    pub max_unvalidated_count: Option<usize>,
    /// Whether applications stop reading, with receive buffers that one message fills.
    pub has_closed_windows: bool,
    /// Whether an inside endpoint's old process keeps running after a `move`.
    pub has_superseded_processes: bool,
    pub stale_node: Option<StaleNode>,
    /// Whether gateways advertise the horizon of a full-size cluster.
    pub is_cluster_large: bool,
    /// Whether the heartbeats of many backends are late.
    pub has_congestion: bool,
    /// What a datagram costs a gateway whose CPU is finite.
    pub datagram_time: Option<Micros>,
}

/// The whole input of one run.
#[derive(Clone, Debug, PartialEq)]
pub struct Script {
    /// What the lab could run too.
    pub scenario: Scenario,
    pub tuning: Tuning,
    pub disturbances: Vec<Disturbance>,
    pub steps: Vec<(Micros, Step)>,
    /// What stands in front of each device socket.
    pub nat_kind: Option<NatKind>,
    /// Whether each gateway has a model of the XDP program.
    pub has_offload: bool,
}

/// The source of a seed's choices.
pub struct Generator(ChaCha8Rng);

impl Generator {
    /// `stream` separates the users of one seed.
    pub fn new(seed: u64, stream: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(stream);
        Self(random)
    }

    pub fn draw_flag(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    pub fn draw_number(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub fn draw_count(&mut self, range: RangeInclusive<u32>) -> u32 {
        self.0.random_range(range)
    }

    /// Draws from a log-uniform distribution, so that each order of magnitude is equally likely.
    pub fn draw_scale(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let limit = 2 << self.draw_count(low.ilog2()..=high.ilog2());
        self.draw_number(low.max(limit / 2)..=high.min(limit))
    }

    pub fn draw_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.0).expect("items is not empty")
    }

    pub fn draw_seed(&mut self) -> [u8; 32] {
        self.0.random()
    }

    fn draw_option<T>(&mut self, probability: f64, draw: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.draw_flag(probability).then(|| draw(self))
    }
}

pub fn to_duration(micros: Micros) -> ConfigDuration {
    Duration::from_micros(micros).into()
}

impl Script {
    /// Derives the script of `seed`.
    pub fn generate(seed: u64) -> Self {
        if let Some(seed) = seed.checked_sub(UPDATE_OFFSET) {
            let mut script = Self::generate(seed % UPDATE_OFFSET);
            add_updates(&mut script);
            return script;
        }
        if let Some(seed) = seed.checked_sub(ZONE_OFFSET) {
            let mut script = Self::generate(seed % ZONE_OFFSET);
            script.scenario.cluster.zones = 2 + seed as u32 % 2;
            return script;
        }
        if let Some(seed) = seed.checked_sub(OFFLOAD_OFFSET) {
            return Self {
                has_offload: true,
                ..Self::generate(seed % OFFLOAD_OFFSET)
            };
        }
        let (has_vanished_devices, seed) = (
            seed >= VANISH_OFFSET,
            seed.checked_sub(VANISH_OFFSET).unwrap_or(seed),
        );
        let (has_nats, seed) = (
            seed >= NAT_OFFSET,
            seed.checked_sub(NAT_OFFSET).unwrap_or(seed),
        );
        let is_storm = STORM_SEEDS.contains(&seed);
        let is_cluster_large = (seed % 4 == 3) != (seed >= OTHER_SIZE_OFFSET && !is_storm);
        let seed = seed.checked_sub(OTHER_SIZE_OFFSET).unwrap_or(seed);
        let generator = &mut Generator::new(seed, 0);
        let fault_span = generator.draw_number(2 * SECOND..=8 * SECOND);
        let has_silence = generator.draw_flag(0.1);
        // The promises assume that a path returns within `user_timeout`. Every fault ends within
        // `fault_span`, and a retransmission timer that doubles may then wait as long again.
        let user_timeout = 2 * fault_span + generator.draw_number(4 * SECOND..=8 * SECOND);
        let mut scenario = Scenario {
            seed,
            cluster: draw_cluster(generator, user_timeout),
            ..Scenario::default()
        };
        scenario.network.outside.shared_hosts = Some(generator.draw_flag(0.3));
        for index in 0..generator.draw_count(1..=3) {
            let class = draw_class(generator, &scenario.cluster, index, fault_span, has_silence);
            scenario.flows.push(class);
        }
        let mut script = Self {
            scenario,
            tuning: draw_tuning(generator, has_silence),
            disturbances: Vec::new(),
            steps: Vec::new(),
            has_offload: false,
            nat_kind: None,
        };
        script.tuning.is_cluster_large = is_cluster_large;
        if is_storm {
            add_storm(&mut script, generator);
            if has_vanished_devices {
                add_vanished_devices(&mut script, generator);
            }
            script.nat_kind = has_nats.then_some(NatKind::Symmetric);
            return script;
        }
        script.select_variants(seed, generator);
        script.limit_load_to_window();
        let mut windows = Vec::from_iter(Some(100 * MILLISECOND..fault_span));
        if has_silence {
            let resume_at = generator.draw_number(DAY / 8..=30 * DAY);
            script.steps.push((
                fault_span + 2 * user_timeout + 5 * SECOND,
                Step::SkipTo(resume_at),
            ));
            windows.push(resume_at..resume_at + fault_span);
        }
        let end = windows[windows.len() - 1].end;
        script.scenario.duration =
            to_duration(end + generator.draw_scale(MILLISECOND..=4 * SECOND));
        add_faults(&mut script, generator, &windows);
        if matches!(seed % 47, 1 | 19 | 23) || script.tuning.stale_node == Some(StaleNode::Replay) {
            script.add_abort(generator);
        }
        if has_nats {
            script.nat_kind = Some(generator.draw_item(&NatKind::ALL));
            for window in &windows {
                for _ in 0..generator.draw_count(0..=3) {
                    let time = generator.draw_number(window.start..=window.end);
                    script.steps.push((time, Step::ClearNatMappings));
                }
            }
        }
        script.add_stale_node(generator, &windows[0]);
        if has_vanished_devices {
            add_vanished_devices(&mut script, generator);
        }
        script.steps.sort_by_key(|step| step.0);
        script
    }

    /// Makes one end abort the flows of the first class, just after a gateway fault if there is one.
    fn add_abort(&mut self, generator: &mut Generator) {
        let scenario = &mut self.scenario;
        let times: Vec<_> = (scenario.events.iter())
            .filter(|event| {
                event
                    .targets
                    .iter()
                    .any(|target| target.has_role(Role::Gateway))
            })
            .map(|event| event.at)
            .chain([to_duration(SECOND)])
            .collect();
        scenario.events.push(Event {
            flows: Some(scenario.flows[0].name.clone()),
            side: Some(generator.draw_item(&[Sides::Opener, Sides::Acceptor])),
            ..Event::new(generator.draw_item(&times), Action::Abort)
        });
    }

    /// Remainders select these variants, because a draw would change the script of every regression
    /// seed.
    fn select_variants(&mut self, seed: u64, generator: &mut Generator) {
        self.scenario.cluster.attach_backup = seed % 17 == 15;
        let tuning = &mut self.tuning;
        tuning.stale_node = StaleNode::from_seed(seed);
        tuning.has_superseded_processes =
            matches!(seed % 29, 9 | 10) || tuning.stale_node == Some(StaleNode::SuspendedVm);
        if matches!(seed % 28, 6 | 18) {
            tuning.max_unvalidated_count = Some(generator.draw_item(&[0, 0, 1]));
        }
        if tuning.stale_node == Some(StaleNode::DeadServers) {
            (
                self.scenario.cluster.backends,
                self.scenario.cluster.services,
            ) = (5, 1);
        }
        if seed % 31 == 7 {
            (tuning.has_congestion, tuning.is_cluster_large) = (true, true);
            self.scenario.cluster.backends = 17;
        }
        if matches!(seed % 37, 20 | 23 | 33) {
            tuning.has_closed_windows = true;
            tuning.tcp_buffer_bytes = Some(2000);
            let class = &mut self.scenario.flows[0];
            class.request_bytes = generator.draw_number(2000..=8000);
            class.response_bytes = generator.draw_number(2000..=8000);
        }
    }

    /// The load is open-loop, so it must fit what a tiny TCP window carries in a round trip.
    fn limit_load_to_window(&mut self) {
        let Some(window) = self.tuning.tcp_buffer_bytes.map(u64::from) else {
            return;
        };
        for class in &mut self.scenario.flows {
            if class.request_bytes.max(class.response_bytes) > 2 * window {
                class.request_bytes = class.request_bytes.min(4 * window);
                class.response_bytes = class.response_bytes.min(4 * window);
                class.interval = None;
            }
        }
    }

    /// The longest extra delay that the network can give a datagram.
    pub fn get_max_delay(&self) -> Micros {
        let delays = self
            .disturbances
            .iter()
            .map(|disturbance| match disturbance.effect {
                Effect::Delay(limit)
                | Effect::Duplicate(limit)
                | Effect::Latency(limit)
                | Effect::Replay(limit) => limit,
                Effect::Drop | Effect::Unserved => 0,
            });
        delays.max().unwrap_or(0)
    }

    /// The highest probability with which the network drops a datagram.
    pub fn get_max_loss(&self) -> Option<f64> {
        let drops = self
            .disturbances
            .iter()
            .filter(|disturbance| disturbance.effect == Effect::Drop);
        drops
            .map(|disturbance| disturbance.probability)
            .reduce(f64::max)
    }

    /// Prints what the trace does not show as it happens.
    pub fn print(&self) {
        println!(
            "{:?}\n{:?}\n{:?}",
            self.scenario.cluster, self.scenario.network.outside, self.tuning
        );
        self.scenario
            .flows
            .iter()
            .for_each(|class| println!("{class:?}"));
        self.disturbances
            .iter()
            .for_each(|disturbance| println!("{disturbance:?}"));
    }
}

fn draw_cluster(generator: &mut Generator, user_timeout: Micros) -> Cluster {
    let backends = generator.draw_count(1..=3);
    let port_count = generator.draw_item(&[2, 4, 16, 60_000]);
    Cluster {
        gateways: generator.draw_item(&[1, 2, 2, 3, 3, 4]),
        workers: generator.draw_item(&[1, 1, 2, 3]),
        steering: generator.draw_item(&[
            Steering::Endpoint,
            Steering::Endpoint,
            Steering::Ecmp,
            Steering::EcmpModulo,
        ]),
        detection_delay: to_duration(generator.draw_scale(10 * MILLISECOND..=SECOND)),
        backends,
        services: generator.draw_count(1..=backends.min(2)),
        clients: generator.draw_count(0..=2),
        servers: generator.draw_count(1..=2),
        ipv6: generator.draw_flag(0.3),
        public_addresses: generator.draw_count(1..=2),
        public_ports: PortRange(2000..=2000 + port_count - 1),
        cache_idle_timeout: Some(to_duration(
            generator.draw_scale(100 * MILLISECOND..=20 * SECOND),
        )),
        cache_capacity: Some(generator.draw_item(&[1, 4, 1000, 1000])),
        user_timeout: Some(to_duration(user_timeout)),
        ..Cluster::default()
    }
}

fn draw_class(
    generator: &mut Generator,
    cluster: &Cluster,
    index: u32,
    fault_span: Micros,
    has_silence: bool,
) -> FlowClass {
    let direction = match cluster.clients {
        0 => Direction::Inbound,
        _ => generator.draw_item(&[Direction::Inbound, Direction::Outbound, Direction::Internal]),
    };
    let mut class = FlowClass::new(format!("class{index}"), direction);
    let start = generator.draw_scale(20 * MILLISECOND..=fault_span / 2);
    let stop = generator.draw_number(start + MILLISECOND..=fault_span);
    (class.start, class.stop) = (to_duration(start), Some(to_duration(stop)));
    let is_bulk = generator.draw_flag(0.1);
    let flow_count = generator.draw_number(1..=if is_bulk { 2 } else { 8 });
    if generator.draw_flag(0.3) {
        class.rate = Some(2.0 * flow_count as f64 * 1e6 / (stop - start) as f64);
    } else {
        class.count = Some(flow_count);
        let interval = generator.draw_option(0.5, |generator| {
            generator.draw_scale(300 * MILLISECOND..=3 * SECOND)
        });
        class.interval = interval.filter(|_| !has_silence).map(to_duration);
    }
    let sizes = if is_bulk { 1000..=40_000 } else { 1..=3000 };
    class.request_bytes = generator.draw_scale(sizes.clone());
    class.response_bytes = generator.draw_scale(sizes);
    class.think_time =
        to_duration(generator.draw_item(&[0, 0, 0, 30 * MILLISECOND, 700 * MILLISECOND]));
    class.initiator =
        generator.draw_item(&[Initiator::Opener, Initiator::Acceptor, Initiator::Alternate]);
    class.allow_refused = true;
    class
}

fn draw_tuning(generator: &mut Generator, has_silence: bool) -> Tuning {
    let keepalive_seconds = match has_silence {
        true => generator.draw_item(&[7200, 100 * 86_400]),
        false => generator.draw_item(&[2, 7200, 7200, 7200]),
    };
    Tuning {
        is_underlay_ipv6: generator.draw_flag(0.3),
        latency: generator.draw_scale(20..=25 * MILLISECOND),
        batch_delay: generator.draw_item(&[0, 0, 50, 2 * MILLISECOND]),
        heartbeat_period: generator.draw_item(&[SECOND, SECOND, SECOND, SECOND / 2]),
        membership_delay: generator.draw_scale(10 * MILLISECOND..=5 * SECOND),
        max_recovery_count: generator.draw_option(0.15, |generator| generator.draw_item(&[3, 10])),
        max_held_bytes: generator
            .draw_option(0.15, |generator| generator.draw_item(&[6000, 20_000])),
        tcp_buffer_bytes: generator
            .draw_option(0.2, |generator| generator.draw_item(&[2000, 8000])),
        keepalive_interval: Duration::from_secs(keepalive_seconds),
        max_unvalidated_count: None,
        has_closed_windows: false,
        has_superseded_processes: false,
        stale_node: None,
        is_cluster_large: false,
        has_congestion: false,
        datagram_time: None,
    }
}
