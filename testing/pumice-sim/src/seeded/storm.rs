//! Seeds in which gateways with finite CPUs take a burst far above their rate.

use pumice_check::{
    Action, Cluster, Direction, Event, FlowClass, Initiator, Micros, Role, SECOND, Steering, Target,
};

use super::script::{Generator, MILLISECOND, Script, to_duration};

/// The seeds that are storms.
pub const STORM_SEEDS: std::ops::Range<u64> = 2_000_000_000..3_000_000_000;
const KILL_TIME: Micros = 12 * SECOND;
/// An exchange that needs a recovery costs about this many datagram times on a `Processor`.
const FLOW_COST: u64 = 12;

/// Replaces the load and the faults of `script`. The survivors need 100 to 400 ms for the burst, which
/// arrives up to 20 times faster, so P4 applies with no exemption.
pub fn add_storm(script: &mut Script, generator: &mut Generator) {
    let gateway_count = generator.draw_count(2..=6);
    let victim_count = generator.draw_count(1..=gateway_count - 1);
    let flow_count = generator.draw_scale(100..=400);
    let floor = generator.draw_number(100 * MILLISECOND..=400 * MILLISECOND);
    let scenario = &mut script.scenario;
    scenario.duration = to_duration(KILL_TIME + 4 * SECOND);
    scenario.cluster = Cluster {
        gateways: gateway_count,
        workers: 1,
        backends: generator.draw_count(1..=8),
        clients: 2,
        servers: 1,
        steering: generator.draw_item(&[Steering::Endpoint, Steering::Ecmp]),
        detection_delay: to_duration(generator.draw_scale(10 * MILLISECOND..=200 * MILLISECOND)),
        cache_idle_timeout: Some(to_duration(20 * SECOND)),
        user_timeout: Some(to_duration(12 * SECOND)),
        ..Cluster::default()
    };
    let direction = generator.draw_item(&[Direction::Inbound, Direction::Outbound]);
    let mut long_flows = FlowClass::new("long".to_owned(), direction);
    (long_flows.start, long_flows.stop) =
        (to_duration(SECOND), Some(to_duration(KILL_TIME - SECOND)));
    long_flows.count = Some(flow_count);
    let mut short_flows = FlowClass::new("short".to_owned(), Direction::Inbound);
    (short_flows.start, short_flows.rate) = (to_duration(KILL_TIME - SECOND), Some(10.0));
    scenario.flows = vec![long_flows, short_flows];

    let victims = (0..victim_count).map(|index| Target::new(Role::Gateway, index).into());
    scenario.events = vec![
        Event {
            targets: victims.collect(),
            ..Event::new(to_duration(KILL_TIME), Action::Kill)
        },
        Event {
            flows: Some("long".to_owned()),
            over: Some(to_duration(floor / generator.draw_scale(1..=20))),
            initiator: Some(generator.draw_item(&[Initiator::Opener, Initiator::Acceptor])),
            ..Event::new(to_duration(KILL_TIME), Action::Burst)
        },
    ];
    let survivor_count = u64::from(gateway_count - victim_count);
    let tuning = &mut script.tuning;
    tuning.datagram_time = Some(floor * survivor_count / (flow_count * FLOW_COST));
    (tuning.max_recovery_count, tuning.max_held_bytes) = (None, None);
    tuning.keepalive_interval = pumice_agent::AgentConfig::default().keepalive_interval;
}
