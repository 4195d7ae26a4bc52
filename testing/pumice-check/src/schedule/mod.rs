//! Every flow and event of a scenario, as a pure function of its seed.

mod events;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use events::*;

use crate::random::{Purpose, draw_bits, scale_bits};
use crate::scenario::validate_scenario;
use crate::{
    Direction, FlowClass, Initiator, Micros, Payload, Role, Scenario, ScenarioError, Target,
    to_micros,
};

/// A `rate` class is cut into windows of this many flows, whose open times are independent and
/// uniform within the window. That is a Poisson process conditioned on its count, and it gives any
/// flow's open time in constant time.
const WINDOW_FLOWS: u64 = 1 << 16;

/// A flow's class index and its index within the class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FlowId(pub u64);

impl FlowId {
    /// The flow `index` of `scenario.flows[class]`.
    pub const fn new(class: usize, index: u64) -> Self {
        Self((class as u64) << 32 | index)
    }

    /// The index into `scenario.flows`.
    pub const fn class(self) -> usize {
        (self.0 >> 32) as usize
    }

    /// The index within the class.
    pub const fn index(self) -> u64 {
        self.0 & 0xffff_ffff
    }
}

impl fmt::Display for FlowId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.class(), self.index())
    }
}

/// One end of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Side {
    /// The end that sends the SYN.
    Opener,
    /// The end that answers it.
    Acceptor,
}

impl Side {
    /// The other end.
    pub const fn opposite(self) -> Self {
        match self {
            Self::Opener => Self::Acceptor,
            Self::Acceptor => Self::Opener,
        }
    }
}

impl Initiator {
    /// Returns the end of `flow` that sends requests.
    pub fn get_side(self, flow: FlowId) -> Side {
        match self {
            Self::Opener => Side::Opener,
            Self::Alternate if flow.index().is_multiple_of(2) => Side::Opener,
            Self::Acceptor | Self::Alternate => Side::Acceptor,
        }
    }
}

/// A UDP flow opens elsewhere when it loses an end, and has no backup, so the checker cannot judge such faults.
fn check_udp_events(scenario: &Scenario, events: &[ScheduledEvent]) -> Result<(), ScenarioError> {
    let is_refused = |event: &&ScheduledEvent| match &event.operation {
        Operation::Process { action, target } => {
            scenario.has_udp()
                && target.role != crate::Role::Gateway
                && *action != crate::Action::Add
        }
        operation => {
            operation.is_flow_fault()
                && (operation.get_flows()).is_some_and(|flows| scenario.flows[flows.class].is_udp())
        }
    };
    match events.iter().find(is_refused) {
        Some(event) => Err(ScenarioError {
            key: format!("events[{}].action", event.source_index),
            cause: "with `protocol = \"udp\"`, only gateways and TCP flows may have faults".into(),
        }),
        None => Ok(()),
    }
}

#[derive(Clone, Debug)]
struct ClassSchedule {
    flow_count: u64,
    start: Micros,
    stop: Micros,
    /// Cumulative Zipf weights of the destinations, scaled to `u64::MAX`. Empty when uniform.
    thresholds: Vec<u64>,
}

/// A validated scenario with its events expanded. Every query about a flow takes constant or
/// logarithmic time, and panics unless [`Schedule::contains_flow`] holds for the flow.
#[derive(Clone, Debug)]
pub struct Schedule {
    scenario: Scenario,
    classes: Vec<ClassSchedule>,
    events: Vec<ScheduledEvent>,
}

impl Schedule {
    /// Validates `scenario` and expands its events.
    pub fn new(scenario: Scenario) -> Result<Self, ScenarioError> {
        validate_scenario(&scenario)?;
        let classes: Vec<_> = (scenario.flows.iter())
            .map(|class| schedule_class(&scenario, class))
            .collect();
        let flow_counts: Vec<_> = classes.iter().map(|class| class.flow_count).collect();
        let events = expand_events(&scenario, &flow_counts)?;
        check_udp_events(&scenario, &events)?;
        Ok(Self {
            scenario,
            classes,
            events,
        })
    }

    /// The scenario.
    pub fn scenario(&self) -> &Scenario {
        &self.scenario
    }

    /// The events in time order; ties keep the order of the file.
    pub fn events(&self) -> &[ScheduledEvent] {
        &self.events
    }

    /// When the load stops.
    pub fn duration(&self) -> Micros {
        to_micros(self.scenario.duration)
    }

    /// Whether `flow` is a flow of this schedule.
    pub fn contains_flow(&self, flow: FlowId) -> bool {
        (self.classes.get(flow.class())).is_some_and(|class| flow.index() < class.flow_count)
    }

    /// Returns the class of `flow`.
    pub fn get_class(&self, flow: FlowId) -> &FlowClass {
        &self.scenario.flows[flow.class()]
    }

    /// Returns the number of flows of `class`.
    pub fn get_flow_count(&self, class: usize) -> u64 {
        self.classes[class].flow_count
    }

    /// Returns the span in which the flows of `class` open.
    pub fn get_open_span(&self, class: usize) -> std::ops::Range<Micros> {
        self.classes[class].start..self.classes[class].stop
    }

    /// Returns when `flow` sends its SYN.
    pub fn get_open_time(&self, flow: FlowId) -> Micros {
        let class = &self.classes[flow.class()];
        let get_even_time =
            |index| class.start + scale_span(class.stop - class.start, index, class.flow_count);
        if !self.get_class(flow).is_short() {
            return get_even_time(flow.index());
        }
        let first = flow.index() / WINDOW_FLOWS * WINDOW_FLOWS;
        let start = get_even_time(first);
        let stop = get_even_time((first + WINDOW_FLOWS).min(class.flow_count));
        start + scale_bits(self.draw_bits(Purpose::OpenTime, flow), stop - start)
    }

    /// Yields, in time order, the open time of each flow of `class` whose index is `shard` modulo
    /// `shard_count`. The flows of client `c` are shard `c` of `cluster.clients`.
    pub fn iter_opens(
        &self,
        class: usize,
        shard: u64,
        shard_count: u64,
    ) -> impl Iterator<Item = (Micros, FlowId)> + Send + '_ {
        let flow_count = self.get_flow_count(class);
        let windows = (0..flow_count).step_by(WINDOW_FLOWS as usize);
        windows.flat_map(move |window_start| {
            let first = window_start
                .saturating_sub(shard)
                .next_multiple_of(shard_count)
                + shard;
            let mut opens: Vec<_> = (first..(window_start + WINDOW_FLOWS).min(flow_count))
                .step_by(shard_count as usize)
                .map(|index| FlowId::new(class, index))
                .map(|flow| (self.get_open_time(flow), flow))
                .collect();
            opens.sort_unstable();
            opens
        })
    }

    /// Returns the opener of `flow`: a client in round-robin order, or the device whose index is
    /// the flow's.
    pub fn get_opener(&self, flow: FlowId) -> Target {
        let index = flow.index() as u32;
        match self.get_class(flow).direction {
            Direction::Inbound => Target::new(Role::Device, index),
            _ => Target::new(Role::Client, index % self.scenario.cluster.clients),
        }
    }

    /// Returns the index of the server (outbound) or service (otherwise) that `flow` connects to.
    pub fn get_destination(&self, flow: FlowId) -> u32 {
        let class = self.get_class(flow);
        let thresholds = &self.classes[flow.class()].thresholds;
        let bits = self.draw_bits(Purpose::Destination, flow);
        class.destination.unwrap_or_else(|| match thresholds.len() {
            0 => scale_bits(bits, count_destinations(&self.scenario, class).into()) as u32,
            length => thresholds[..length - 1].partition_point(|&limit| limit <= bits) as u32,
        })
    }

    /// Returns the end that starts the opening exchange and the periodic ones.
    pub fn get_initiator(&self, flow: FlowId) -> Side {
        self.get_class(flow).initiator.get_side(flow)
    }

    /// Returns the end that starts the sweep exchange. The pattern is opener, acceptor, acceptor,
    /// opener, so that it is independent of [`Initiator::Alternate`].
    pub fn get_sweep_initiator(&self, flow: FlowId) -> Side {
        match flow.index() % 4 {
            0 | 3 => Side::Opener,
            _ => Side::Acceptor,
        }
    }

    /// Returns the time of the first periodic exchange later than `after`, if there is one before
    /// the load stops. Start with `after` at the establishment.
    pub fn get_next_exchange_time(&self, flow: FlowId, after: Micros) -> Option<Micros> {
        let (first, interval) = self.get_phase(flow)?;
        let time = first + (after + 1).saturating_sub(first).next_multiple_of(interval);
        (time < self.duration()).then_some(time)
    }

    /// Counts the periodic exchanges later than `after` and earlier than `before`.
    pub fn count_periodic_exchanges(&self, flow: FlowId, after: Micros, before: Micros) -> u64 {
        let next = self.get_next_exchange_time(flow, after);
        next.zip(self.get_phase(flow))
            .map_or(0, |(next, (_, interval))| {
                before
                    .min(self.duration())
                    .saturating_sub(next)
                    .div_ceil(interval)
            })
    }

    /// Returns the bytes that `sender` writes on `flow`.
    pub fn get_payload(&self, flow: FlowId, sender: Side) -> Payload {
        Payload::new(self.scenario.seed, flow, sender)
    }

    /// Returns the time of the first periodic exchange, and the period.
    fn get_phase(&self, flow: FlowId) -> Option<(Micros, Micros)> {
        let interval = to_micros(self.get_class(flow).interval?);
        let phase = scale_bits(self.draw_bits(Purpose::Phase, flow), interval);
        Some((self.get_open_time(flow) + phase, interval))
    }

    fn draw_bits(&self, purpose: Purpose, flow: FlowId) -> u64 {
        draw_bits(self.scenario.seed, purpose, flow.0)
    }
}

/// Returns `span * index / count`.
fn scale_span(span: Micros, index: u64, count: u64) -> Micros {
    (u128::from(span) * u128::from(index) / u128::from(count.max(1))) as Micros
}

fn count_destinations(scenario: &Scenario, class: &FlowClass) -> u32 {
    match class.direction {
        Direction::Outbound => scenario.cluster.servers,
        Direction::Inbound | Direction::Internal => scenario.cluster.services,
    }
}

/// `limit`, or the end of the scenario if that is earlier or there is no limit.
fn get_end_time(scenario: &Scenario, limit: Option<pumice_config::ConfigDuration>) -> Micros {
    to_micros(limit.unwrap_or(scenario.duration).min(scenario.duration))
}

fn schedule_class(scenario: &Scenario, class: &FlowClass) -> ClassSchedule {
    let start = to_micros(class.start);
    let stop = get_end_time(scenario, class.stop);
    let short_count = class.rate.unwrap_or(0.0) * (stop - start) as f64 / 1e6;
    let mut thresholds = Vec::new();
    if class.skew > 0.0 {
        let weights =
            (1..=count_destinations(scenario, class)).map(|rank| f64::from(rank).powf(-class.skew));
        let scale = u64::MAX as f64 / weights.clone().sum::<f64>();
        thresholds.extend(weights.scan(0.0, |sum, weight| {
            *sum += weight;
            Some((*sum * scale) as u64)
        }));
    }
    ClassSchedule {
        flow_count: class.count.unwrap_or(short_count.round() as u64),
        start,
        stop,
        thresholds,
    }
}
