//! The full-size cluster at a hundredth of its flows, backends and link capacity.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use pumice_agent::{ConnectError, FlowError};
use pumice_check::Initiator;
use pumice_gateway::Event;
use pumice_sim::{
    Connection, End, FilterAction, Micros, ProcessId, Processor, SECOND, SERVICE, TestCluster,
};
use pumice_wire::{Frame, Horizon, SessionId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixtures::Router;

const BACKEND_COUNT: u32 = 30;
const FLOW_COUNT: usize = 120_000;
/// The links of all gateways together pass this many datagrams a second in each direction.
const LINK_CAPACITY: u64 = 30_000;
/// The outside hosts take new inner addresses after this many flows, before their ports run out.
const FLOWS_PER_ADDRESS: usize = FLOW_COUNT;
const TICK: Micros = 1000;
const WARM_UP_TIME: Micros = 3 * SECOND;

/// A short connection costs about this many datagrams on the [`Processor`] of a gateway, and half of
/// that on an endpoint's.
const CONNECTION_COST: u64 = 16;

/// What a backend's heartbeats cost it each second. They are not scaled down, as on a machine with many backends.
const HEARTBEAT_COST: u64 = 110;

/// The resource that is finite.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bottleneck {
    /// Nothing is finite.
    None,
    /// The links of all gateways, which about 5,000 connections a second fill.
    Links,
    /// The CPU of this many gateways, counted from the last.
    Gateways(usize),
    /// The CPU of this many backends.
    Backends(usize),
    /// The CPU of one outside host.
    Host,
    /// The link of one outside host.
    HostLink,
}

/// The connections a second, over the whole cluster, that fill each [`Bottleneck`] but the links.
pub const CPU_CAPACITY: u64 = 1000;

/// Gateways die, and each of their flows does one exchange.
#[derive(Clone, Copy, Debug)]
pub struct Storm {
    pub gateway_count: usize,
    pub victim_count: usize,
    pub initiator: Initiator,
    /// The gateways advertise at least this. They cannot know that the model is scaled down.
    pub min_horizon: Micros,
    /// The longest random delay of what a backend sends.
    pub backend_jitter: Micros,
    /// Of a thousand datagrams after the kill, the network drops this many.
    pub loss_permille: u32,
    pub burst_time: Micros,
    /// Short connections a second, before, during and after the storm.
    pub connection_rate: u64,
    /// The exchanges a second of the other long flows, for as long as there are short connections.
    pub exchange_rate: u64,
    pub bottleneck: Bottleneck,
    pub max_queue_delay: Micros,
    /// From the kill until the last short connection starts.
    pub duration: Micros,
    /// Whether routers choose the gateways of devices. They drop the victims at the kill.
    pub is_routed: bool,
    /// Whether routers spread the datagrams without a segment. Otherwise one gateway gets them all.
    pub are_control_datagrams_spread: bool,
    /// Whether the flows of each of the four outside hosts share its knowledge of gateways.
    pub has_shared_hosts: bool,
    /// Scales the gateways' `shedding_syn_count` down. With 1, no queue of the model reaches it.
    pub shedding_divisor: u32,
    /// Whether each worker has a model of the XDP program.
    pub has_offload: bool,
    pub user_timeout: Micros,
}

/// What the applications saw.
#[derive(Debug, Default)]
pub struct Outcome {
    /// The established flows that failed, and the long flows that did not finish their exchange.
    pub broken_count: usize,
    pub median_stall: Micros,
    pub p99_stall: Micros,
    pub max_stall: Micros,
    /// The longest time from a flow's first segment to a survivor until its last segment.
    pub max_recovery: Micros,
    /// The 85th percentile of the stalls in the burst's last tenth, less that of its first fiftieth.
    pub stall_growth: Micros,
    /// The segments that both ends sent for each flow of the burst, and all probes.
    pub packets_per_flow: f32,
    /// The longest time until a short connection was established or refused.
    pub max_connect_time: Micros,
    pub refused_count: usize,
    /// Those of them that got no answer within `user_timeout`.
    pub timeout_count: usize,
    /// The short connections that closed cleanly.
    pub completed_count: usize,
    /// From the kill to the start of the last short connection that failed or took over a second.
    pub disturbed_time: Micros,
    /// The probes sent from the kill until the last short connection starts.
    pub probe_count: usize,
    /// The sessions that the survivors recovered.
    pub recovery_count: u64,
    /// The SYNs that their models of the XDP program refused.
    pub offloaded_refusal_count: usize,
}

/// What the endpoints have sent since the kill.
#[derive(Default)]
struct Traffic {
    probe_count: usize,
    segment_count: usize,
    /// For each flow of the burst, the ticks of its first segment to a survivor and of its last segment.
    spans: HashMap<SessionId, Option<(Micros, Micros)>>,
}

struct Model {
    cluster: TestCluster,
    gateways: Vec<ProcessId>,
    backends: Vec<ProcessId>,
    devices: [ProcessId; 4],
    router: Option<Router>,
    /// The start of the current tick, for network rules.
    tick_time: Rc<Cell<Micros>>,
}

impl Model {
    fn new(storm: Storm) -> Self {
        let mut cluster = TestCluster::new();
        cluster.network.latency = 5000;
        cluster.network.is_recording = false;
        cluster.is_emulating_devices = !storm.has_shared_hosts;
        cluster.gateway_config.min_horizon =
            Horizon::from_duration(Duration::from_micros(storm.min_horizon));
        cluster.agent_config.user_timeout = Duration::from_micros(storm.user_timeout);
        cluster.gateway_config.initial_query_window /= 16;
        cluster.gateway_config.shedding_syn_count /= storm.shedding_divisor;
        cluster.gateway_config.requests_unbundled = storm.has_offload;
        let gateways =
            Vec::from_iter((0..storm.gateway_count).flat_map(|_| cluster.add_gateways::<1>()));
        let router = storm
            .is_routed
            .then(|| Router::install(&mut cluster, gateways[0]));
        let backends: Vec<_> = (1..=BACKEND_COUNT)
            .map(|endpoint_id| cluster.add_backend(endpoint_id))
            .collect();
        for &backend in &backends {
            cluster.update_endpoint(backend, |endpoint, _| endpoint.is_echoing = true);
        }
        let devices = std::array::from_fn(|_| cluster.add_device());
        let model = Self {
            cluster,
            gateways,
            backends,
            devices,
            router,
            tick_time: Rc::default(),
        };
        model.route_around(storm, 0);
        model
    }

    /// Hashes each direction's inner source port over the gateways from `victim_count` on.
    fn route_around(&self, storm: Storm, victim_count: usize) {
        let Some(router) = &self.router else { return };
        let addresses =
            Vec::from_iter(self.gateways.iter().map(|&id| self.cluster.get_address(id)));
        let gateway_count = addresses.len();
        let control_hash = Cell::new(0);
        router.set_routing(move |datagram| {
            let step = 7919 * usize::from(storm.are_control_datagrams_spread);
            control_hash.set((control_hash.get() + step) % 65_536);
            let packet = datagram.iter_packets().next();
            let hash = packet.map_or(control_hash.get(), |packet| {
                usize::from(packet.tuple.source.port ^ packet.tuple.destination.port)
            });
            let survivor = victim_count + hash / gateway_count % (gateway_count - victim_count);
            let index = hash % gateway_count;
            addresses[if index < victim_count {
                survivor
            } else {
                index
            }]
        });
    }

    /// Returns `None` if the host refuses the connection itself.
    fn start_connect(&mut self, index: usize) -> Option<End> {
        let device = self.devices[index % self.devices.len()];
        if index >= FLOWS_PER_ADDRESS && index % FLOWS_PER_ADDRESS < self.devices.len() {
            self.cluster.update_endpoint(device, |endpoint, _| {
                let address = endpoint.claims.ipv4.as_mut().unwrap();
                *address = (address.to_bits() + 256).into();
            });
        }
        let result = self.cluster.try_start_connect(device, 0, SERVICE);
        result
            .map_err(|error| assert_eq!(error, ConnectError::Overloaded))
            .ok()
    }

    fn limit_capacity(&mut self, storm: Storm) {
        let cluster = &mut self.cluster;
        for &backend in &self.backends {
            let host = cluster.get_address(backend).ip();
            cluster.network.set_jitter(host, storm.backend_jitter);
        }
        let (processes, share_divisor, cost) = match storm.bottleneck {
            Bottleneck::None => return,
            Bottleneck::Links => {
                let datagram_time = SECOND * storm.gateway_count as u64 / LINK_CAPACITY;
                for &gateway in &self.gateways {
                    let host = cluster.get_address(gateway).ip();
                    (cluster.network).limit_links(host, datagram_time, storm.max_queue_delay);
                }
                return;
            }
            Bottleneck::HostLink => {
                let host = cluster.get_address(self.devices[0]).ip();
                let datagram_time = SECOND * self.devices.len() as u64 / CPU_CAPACITY / 4;
                return (cluster.network).limit_links(host, datagram_time, storm.max_queue_delay);
            }
            Bottleneck::Gateways(count) => (
                &self.gateways[storm.gateway_count - count..],
                storm.gateway_count,
                CONNECTION_COST,
            ),
            Bottleneck::Backends(count) => (
                &self.backends[..count],
                self.backends.len(),
                CONNECTION_COST / 2,
            ),
            Bottleneck::Host => (&self.devices[..1], self.devices.len(), CONNECTION_COST / 2),
        };
        let heartbeat_cost = match storm.bottleneck {
            Bottleneck::Backends(_) => HEARTBEAT_COST,
            _ => 0,
        };
        let datagram_time = SECOND / (CPU_CAPACITY * cost / share_divisor as u64 + heartbeat_cost);
        // A datagram that is read causes about one that is sent, and each has a frame.
        let socket_capacity = storm.max_queue_delay * 2 / 5 / datagram_time;
        for &process in processes {
            cluster.set_processor(
                process,
                Processor::new(datagram_time, socket_capacity as usize),
            );
        }
    }

    /// Opens the long flows, and returns those of the first `victim_count` gateways and the others.
    fn open_long_flows(&mut self, victim_count: usize) -> (Vec<Connection>, Vec<Connection>) {
        self.cluster.wait_until_ready();
        let mut openers = Vec::new();
        for index in 0..FLOW_COUNT {
            openers.push(self.start_connect(index).unwrap());
            self.cluster.run_for(20);
        }
        self.cluster.run_for(2 * SECOND);
        let cluster = &self.cluster;
        let mut acceptors = HashMap::new();
        for &process in &self.backends {
            let flows = cluster.get_endpoint(process).unwrap().flows.iter();
            acceptors.extend(
                (flows.enumerate()).map(|(index, log)| (log.session_id, End { process, index })),
            );
        }
        let is_victim = |opener| match self.router {
            Some(_) => {
                let tuple = cluster.get_flow(opener).tuple.unwrap();
                usize::from(tuple.source.port ^ SERVICE.port) % self.gateways.len() < victim_count
            }
            None => self.gateways[..victim_count].contains(&cluster.find_gateway(opener).unwrap()),
        };
        (openers.into_iter())
            .map(|opener| Connection {
                opener,
                acceptor: acceptors[&cluster.get_flow(opener).session_id],
            })
            .partition(|connection| is_victim(connection.opener))
    }

    /// From `start` until `opener` read its byte.
    fn get_stall(&self, opener: End, start: Micros) -> Option<Micros> {
        let (cluster, log) = (&self.cluster, self.cluster.get_flow(opener));
        let age = cluster.read_clock(opener.process) - log.last_read_time;
        (log.received == b"x").then(|| cluster.now() - age.as_micros() as u64 - start)
    }

    fn is_finished(&self, exchanges: &[(End, Micros)], short_flows: &[(End, Micros)]) -> bool {
        let get_log = |&(opener, _): &(End, Micros)| self.cluster.get_flow(opener);
        (exchanges.iter().map(get_log)).all(|log| log.error.is_some() || !log.received.is_empty())
            && (short_flows.iter().map(get_log)).all(|log| log.error.is_some() || log.is_closed)
    }

    fn run_tick(&mut self) {
        self.tick_time.set(self.cluster.now());
        self.cluster.run_for(TICK);
    }

    /// Records the probes, and the segments of `connections`, that are sent from now on.
    fn record_traffic(&mut self, connections: &[Connection]) -> Rc<RefCell<Traffic>> {
        let cluster = &mut self.cluster;
        let spans = (connections.iter())
            .filter_map(|connection| Some((cluster.get_flow(connection.opener).session_id?, None)))
            .collect();
        let is_running: HashMap<_, _> = (self.gateways.iter())
            .map(|&id| (cluster.get_address(id), cluster.get_gateway(id).is_some()))
            .collect();
        let result = Rc::new(RefCell::new(Traffic {
            spans,
            ..Traffic::default()
        }));
        let (traffic, tick_time) = (Rc::clone(&result), Rc::clone(&self.tick_time));
        cluster.network.add_rule(move |datagram| {
            let Some(&is_survivor) = is_running.get(&datagram.destination) else {
                return FilterAction::Pass;
            };
            let (traffic, now) = (&mut *traffic.borrow_mut(), tick_time.get());
            for frame in datagram.iter_frames() {
                traffic.probe_count += usize::from(matches!(frame, Frame::Probe { .. }));
                if let Frame::Packet { .. } = frame
                    && let Some(span) =
                        (frame.peek_session_id()).and_then(|id| traffic.spans.get_mut(&id))
                {
                    traffic.segment_count += 1;
                    let start = span.map(|span| span.0).or(is_survivor.then_some(now));
                    *span = start.map(|start| (start, now));
                }
            }
            FilterAction::Pass
        });
        result
    }
}

impl Storm {
    /// Runs until every flow has its result.
    pub fn run_to_end(self) -> Outcome {
        let mut model = Model::new(self);
        let (connections, bystanders) = model.open_long_flows(self.victim_count);
        model.limit_capacity(self);
        let (mut storm_count, mut bystander_count) = (0, 0);
        let (mut short_flows, mut exchanges) = (Vec::new(), Vec::new());
        let kill_time = model.cluster.now() + WARM_UP_TIME;
        let (mut outcome, mut traffic) = (Outcome::default(), Rc::default());
        for time in (0..WARM_UP_TIME + self.duration).step_by(TICK as usize) {
            let now = model.cluster.now();
            if now == kill_time {
                for &victim in &model.gateways[..self.victim_count] {
                    model.cluster.kill(victim);
                }
                model.route_around(self, self.victim_count);
                traffic = model.record_traffic(&connections);
                let mut random = ChaCha8Rng::seed_from_u64(0);
                (model.cluster.network).add_filter(FilterAction::Drop, move |_| {
                    random.random_ratio(self.loss_permille, 1000)
                });
            } else if now == kill_time + 2 * SECOND {
                model.cluster.update_membership();
            }
            while ((short_flows.len() + outcome.refused_count) as u64)
                < time * self.connection_rate / SECOND
            {
                let Some(opener) = model.start_connect(short_flows.len() + outcome.refused_count)
                else {
                    outcome.refused_count += 1;
                    outcome.disturbed_time = now.saturating_sub(kill_time);
                    continue;
                };
                model.cluster.send(opener, b"x");
                model.cluster.shutdown(opener);
                short_flows.push((opener, now));
            }
            let elapsed = now.saturating_sub(kill_time).min(self.burst_time);
            let due_count = connections.len() * elapsed as usize / self.burst_time as usize;
            let due_bystander_count = (time * self.exchange_rate / SECOND) as usize;
            let due = connections[storm_count..due_count]
                .iter()
                .chain(&bystanders[bystander_count..due_bystander_count]);
            (storm_count, bystander_count) = (due_count, due_bystander_count);
            for connection in due {
                let initiator = match (self.initiator, exchanges.len() % 2) {
                    (Initiator::Opener, _) | (Initiator::Alternate, 0) => connection.opener,
                    _ => connection.acceptor,
                };
                model.cluster.send(initiator, b"x");
                exchanges.push((connection.opener, now));
            }
            model.run_tick();
        }
        outcome.probe_count = traffic.borrow().probe_count;
        let end = model.cluster.now() + 250 * SECOND;
        while model.cluster.now() < end && !model.is_finished(&exchanges, &short_flows) {
            (0..SECOND / TICK).for_each(|_| model.run_tick());
        }

        outcome.recovery_count = (model.cluster.sum_counters()).get_event(Event::SessionRecovered);
        outcome.offloaded_refusal_count = (model.cluster.iter_gateways())
            .map(|gateway| gateway.count_offloaded_refusals())
            .sum();
        let mut stalls: Vec<_> = (exchanges.iter())
            .filter(|(opener, _)| model.cluster.get_flow(*opener).error.is_none())
            .filter_map(|&(opener, start)| model.get_stall(opener, start))
            .collect();
        let traffic = traffic.borrow();
        let packet_count = traffic.probe_count + traffic.segment_count;
        let spans = traffic.spans.values().flatten();
        outcome.max_recovery = spans.map(|(start, end)| end - start).max().unwrap_or(0);
        outcome.packets_per_flow = packet_count as f32 / connections.len() as f32;
        let count = stalls.len();
        outcome.stall_growth = compute_percentile(&mut stalls[count - count / 10..], 85)
            .saturating_sub(compute_percentile(&mut stalls[..count / 50], 85));
        outcome.broken_count = exchanges.len() - stalls.len();
        [outcome.median_stall, outcome.p99_stall, outcome.max_stall] =
            [50, 99, 100].map(|percent| compute_percentile(&mut stalls, percent));
        for (opener, start) in short_flows {
            let log = model.cluster.get_flow(opener);
            outcome.completed_count += usize::from(log.is_closed);
            let age = model.cluster.read_clock(opener.process) - log.connect_end_time;
            let connect_time = (model.cluster.now() - start).saturating_sub(age.as_micros() as u64);
            outcome.max_connect_time = outcome.max_connect_time.max(connect_time);
            match log.error {
                Some(FlowError::Refused(_)) => outcome.refused_count += 1,
                Some(_) if log.session_id.is_none() => {
                    outcome.refused_count += 1;
                    outcome.timeout_count += 1
                }
                _ => outcome.broken_count += usize::from(!log.is_closed),
            }
            if (model.get_stall(opener, start)).is_none_or(|stall| stall > SECOND) {
                outcome.disturbed_time =
                    outcome.disturbed_time.max(start.saturating_sub(kill_time));
            }
        }
        outcome
    }
}

fn compute_percentile(values: &mut [Micros], percent: usize) -> Micros {
    values.sort_unstable();
    let index = values.len().saturating_sub(1) * percent / 100;
    values.get(index).copied().unwrap_or(0)
}
