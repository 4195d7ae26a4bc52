//! Limits and consistency rules of a scenario. Targets are checked when events are expanded.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use pumice_config::ConfigDuration;

use crate::{Action, Direction, Event, FlowClass, Network, Role, Scenario, TargetPattern};

/// The longest accepted duration. The simulator runs days of silence.
pub const MAX_DURATION: Duration = Duration::from_secs(366 * 86_400);
/// The most gateways, added ones included.
pub const MAX_GATEWAYS: u32 = 4096;
/// The most zones.
pub const MAX_ZONES: u32 = 16;
/// The most backends, clients, servers or services.
pub const MAX_ENDPOINTS: u32 = 1_000_000;
/// The most flow classes.
pub const MAX_CLASSES: usize = 1024;
/// The most flows in one class.
pub const MAX_FLOWS_PER_CLASS: u64 = u32::MAX as u64;
/// The most events, after `every` and `targets` are expanded.
pub const MAX_EVENTS: usize = 100_000;
/// The largest request or response.
pub const MAX_MESSAGE_BYTES: u64 = 1 << 36;
/// The largest `min_rto`, which is lwIP's initial timeout.
const MAX_MIN_RTO: Duration = Duration::from_secs(3);

/// A key of a scenario whose value is out of range or inconsistent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScenarioError {
    /// The path of the key, such as `flows[1].count`.
    pub key: String,
    /// What is wrong with it.
    pub cause: String,
}

impl fmt::Display for ScenarioError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "key `{}`: {}", self.key, self.cause)
    }
}

impl std::error::Error for ScenarioError {}

type Validation = Result<(), ScenarioError>;

/// The path of a table, ending in a dot unless it is the top level.
pub(crate) struct Table(pub String);

impl Table {
    pub(crate) fn require(&self, holds: bool, key: &str, cause: impl fmt::Display) -> Validation {
        holds.then_some(()).ok_or_else(|| ScenarioError {
            key: format!("{}{key}", self.0),
            cause: cause.to_string(),
        })
    }

    fn require_range<T: PartialOrd + fmt::Display>(
        &self,
        key: &str,
        value: impl Into<Option<T>>,
        range: RangeInclusive<T>,
    ) -> Validation {
        let Some(value) = value.into() else {
            return Ok(());
        };
        let cause = format_args!(
            "expected {} to {}, found {value}",
            range.start(),
            range.end()
        );
        self.require(range.contains(&value), key, cause)
    }

    fn require_duration(&self, key: &str, value: impl Into<Option<ConfigDuration>>) -> Validation {
        self.require_range(key, value, Duration::ZERO.into()..=MAX_DURATION.into())
    }

    fn require_period(&self, key: &str, value: impl Into<Option<ConfigDuration>>) -> Validation {
        let range = Duration::from_micros(1).into()..=MAX_DURATION.into();
        self.require_range(key, value, range)
    }
}

pub(crate) fn validate_scenario(scenario: &Scenario) -> Validation {
    let top = Table(String::new());
    top.require_period("duration", scenario.duration)?;
    let cause = format_args!("more than {MAX_CLASSES} classes");
    top.require(scenario.flows.len() <= MAX_CLASSES, "flows", cause)?;
    validate_cluster(scenario)?;
    validate_outside_network(&Table("network.outside.".into()), &scenario.network.outside)?;
    let inside = Table("network.inside.".into());
    validate_network(&inside, &scenario.network.inside)?;
    let is_shared = scenario.network.inside.shared_hosts.is_some();
    inside.require(!is_shared, "shared_hosts", "applies only to the outside")?;

    let mut names = BTreeSet::new();
    for (index, class) in scenario.flows.iter().enumerate() {
        let table = Table(format!("flows[{index}]."));
        let cause = format_args!("another class is named {:?}", class.name);
        table.require(names.insert(&class.name), "name", cause)?;
        validate_load(&table, class, scenario.duration)?;
        validate_endpoints(&table, class, scenario)?;
        validate_outside_network(&Table(format!("{}network.", table.0)), &class.network)?;
    }
    for (index, event) in scenario.events.iter().enumerate() {
        validate_event(&Table(format!("events[{index}].")), event, scenario)?;
    }
    Ok(())
}

fn validate_cluster(Scenario { cluster, .. }: &Scenario) -> Validation {
    let table = Table("cluster.".into());
    for (key, value, range) in [
        ("gateways", cluster.gateways, 1..=MAX_GATEWAYS),
        ("workers", cluster.workers, 1..=255),
        (
            "gateway_cores",
            cluster.gateway_cores.unwrap_or(1),
            1..=1024,
        ),
        ("zones", cluster.zones, 1..=MAX_ZONES),
        (
            "large_service_backends",
            cluster.large_service_backends,
            0..=cluster.backends,
        ),
        ("backends", cluster.backends, 0..=MAX_ENDPOINTS),
        ("services", cluster.services, 0..=MAX_ENDPOINTS),
        ("clients", cluster.clients, 0..=MAX_ENDPOINTS),
        ("servers", cluster.servers, 0..=MAX_ENDPOINTS),
        (
            "endpoints_per_process",
            cluster.endpoints_per_process,
            1..=MAX_ENDPOINTS,
        ),
        ("public_addresses", cluster.public_addresses, 1..=65_536),
    ] {
        table.require_range(key, value, range)?;
    }
    let has_other_services = cluster.large_service_backends == 0 || cluster.services > 1;
    table.require(
        has_other_services,
        "large_service_backends",
        "needs at least 2 services",
    )?;
    let has_weights = !cluster.weights.is_empty() && !cluster.weights.contains(&0);
    let cause = "expected at least one weight, each from 1 to 65535";
    table.require(has_weights, "weights", cause)?;
    let has_service = cluster.services > 0 || cluster.backends == 0;
    table.require(has_service, "services", "backends need at least 1 service")?;
    table.require_range("cache_capacity", cluster.cache_capacity, 1..=1_u64 << 32)?;
    table.require_duration("detection_delay", cluster.detection_delay)?;
    table.require_period("cache_idle_timeout", cluster.cache_idle_timeout)?;
    table.require_period("user_timeout", cluster.user_timeout)
}

fn validate_outside_network(table: &Table, network: &Network) -> Validation {
    table.require(
        network.cross_zone_rtt.is_none(),
        "cross_zone_rtt",
        "applies only to the inside",
    )?;
    validate_network(table, network)
}

fn validate_network(table: &Table, network: &Network) -> Validation {
    table.require_duration("cross_zone_rtt", network.cross_zone_rtt)?;
    table.require_duration("rtt", network.rtt)?;
    table.require_duration("jitter", network.jitter)?;
    table.require_range("loss", network.loss, 0.0..=1.0)?;
    table.require_range("duplicate", network.duplicate, 0.0..=1.0)?;
    table.require_range("reorder", network.reorder, 0.0..=1.0)?;
    table.require_range("mtu", network.mtu, 1280..=u16::MAX)
}

fn validate_load(table: &Table, class: &FlowClass, duration: ConfigDuration) -> Validation {
    let has_valid_name = (1..=256).contains(&class.name.len());
    table.require(has_valid_name, "name", "expected 1 to 256 bytes")?;
    let has_one_size = class.count.is_some() != class.rate.is_some();
    table.require(
        has_one_size,
        "count",
        "set exactly one of `count` and `rate`",
    )?;
    table.require_range("count", class.count, 0..=MAX_FLOWS_PER_CLASS)?;
    table.require_range("start", class.start, Duration::ZERO.into()..=duration)?;
    table.require_range("request_bytes", class.request_bytes, 1..=MAX_MESSAGE_BYTES)?;
    table.require_range(
        "response_bytes",
        class.response_bytes,
        1..=MAX_MESSAGE_BYTES,
    )?;
    table.require_duration("think_time", class.think_time)?;
    table.require_period("interval", class.interval)?;
    table.require_range("skew", class.skew, 0.0..=100.0)?;
    let Some(rate) = class.rate else {
        return table.require_range("stop", class.stop, class.start..=duration);
    };
    table.require_range("rate", rate, 0.0..=1e9)?;
    table.require_range("stop", class.stop, class.start..=MAX_DURATION.into())?;
    let span = class.stop.unwrap_or(duration).min(duration).0 - class.start.0;
    let cause = format_args!("the class would have more than {MAX_FLOWS_PER_CLASS} flows");
    table.require(
        rate * span.as_secs_f64() <= MAX_FLOWS_PER_CLASS as f64,
        "rate",
        cause,
    )?;
    let cause = "a `rate` flow closes after one exchange, so it has no interval";
    table.require(class.interval.is_none(), "interval", cause)
}

fn validate_endpoints(table: &Table, class: &FlowClass, scenario: &Scenario) -> Validation {
    let cluster = &scenario.cluster;
    let is_routed = class.direction != Direction::Internal
        && cluster.steering != super::Steering::Endpoint
        && !cluster.ipv6;
    table.require(
        class.peer == super::PeerKind::Agent || is_routed,
        "peer",
        "plain peers need an inbound or outbound class, ECMP steering and IPv4",
    )?;
    table.require(
        !class.is_udp() || is_routed && !cluster.group_credential,
        "protocol",
        "UDP needs an inbound or outbound class, ECMP steering, IPv4 and no `group_credential`",
    )?;
    let is_tcp_key_absent = !class.is_udp() || class.min_rto.is_none();
    table.require(is_tcp_key_absent, "min_rto", "does not apply to UDP")?;
    let is_applicable = class.min_rto.is_none() || class.peer == super::PeerKind::Plain;
    table.require(is_applicable, "min_rto", "needs `peer = \"plain\"`")?;
    let min_rto_range = ConfigDuration::from(super::DEFAULT_MIN_RTO)..=MAX_MIN_RTO.into();
    table.require_range("min_rto", class.min_rto, min_rto_range)?;
    let has_opener = class.direction == Direction::Inbound || cluster.clients > 0;
    table.require(
        has_opener,
        "direction",
        "these flows need `cluster.clients` of at least 1",
    )?;
    if class.direction == Direction::Outbound {
        let cause = "these flows need `cluster.servers` of at least 1";
        table.require(cluster.servers > 0, "direction", cause)?;
        return table.require_range("destination", class.destination, 0..=cluster.servers - 1);
    }
    let adds_backends = (scenario.events.iter())
        .filter(|event| event.action == Action::Add)
        .any(|event| {
            event
                .targets
                .iter()
                .any(|target| target.has_role(Role::Backend))
        });
    let has_backend = cluster.services > 0 && (cluster.backends > 0 || adds_backends);
    let cause = "these flows need `cluster.backends` and `cluster.services` of at least 1";
    table.require(has_backend, "direction", cause)?;
    table.require_range("destination", class.destination, 0..=cluster.services - 1)?;
    let last_service = class.destination.unwrap_or(cluster.services - 1);
    let first_backend = match last_service {
        0 => 0,
        index => index + cluster.large_service_backends.saturating_sub(1),
    };
    table.require(
        first_backend < cluster.backends || adds_backends || class.allow_refused,
        "destination",
        format_args!("service {last_service} has no backend; raise `cluster.backends`"),
    )
}

fn validate_event(table: &Table, event: &Event, scenario: &Scenario) -> Validation {
    let action = event.action;
    table.require_range("at", event.at, Duration::ZERO.into()..=scenario.duration)?;
    table.require_period("every", event.every)?;
    table.require_range("until", event.until, event.at..=MAX_DURATION.into())?;
    table.require(
        event.until.is_none() || event.every.is_some(),
        "until",
        "needs `every`",
    )?;
    table.require_duration("over", event.over)?;

    let (selects_flows, is_burst) = (action.is_flow_action(), action == Action::Burst);
    let selects_targets = !selects_flows && !action.is_cluster_action();
    for (key, is_set, applies) in [
        ("targets", !event.targets.is_empty(), selects_targets),
        ("flows", event.flows.is_some(), selects_flows),
        ("offset", event.offset.is_some(), selects_flows),
        ("count", event.count.is_some(), selects_flows),
        ("over", event.over.is_some(), is_burst),
        ("initiator", event.initiator.is_some(), is_burst),
        ("via", !event.via.is_empty(), is_burst),
        (
            "side",
            event.side.is_some(),
            selects_flows && !is_burst && action != Action::Vanish,
        ),
        (
            "mode",
            event.mode.is_some(),
            action == Action::DamageBackups,
        ),
    ] {
        table.require(
            applies || !is_set,
            key,
            format_args!("does not apply to `{action}`"),
        )?;
    }
    let cause = "`rotate_secret` does not renew a group credential";
    table.require(
        action != Action::RotateSecret || !scenario.cluster.group_credential,
        "action",
        cause,
    )?;
    for (key, patterns) in [("targets", &event.targets), ("via", &event.via)] {
        for pattern in patterns {
            if let &TargetPattern::Zone(zone) = pattern {
                table.require_range(key, zone, 0..=scenario.cluster.zones - 1)?;
            }
        }
    }
    let missing = format!("`{action}` needs this key");
    if !selects_flows {
        return table.require(
            !selects_targets || !event.targets.is_empty(),
            "targets",
            missing,
        );
    }
    let Some(name) = &event.flows else {
        return table.require(false, "flows", missing);
    };
    let class = scenario.flows.iter().find(|class| &class.name == name);
    table.require(
        class.is_some(),
        "flows",
        format_args!("no class is named {name:?}"),
    )?;
    let has_own_devices = class.is_some_and(|class| {
        let link = scenario.get_outside_link(class);
        class.direction == Direction::Inbound && (link.is_plain || !link.shared_hosts)
    });
    let cause = "`vanish` needs an inbound class without `shared_hosts`";
    table.require(action != Action::Vanish || has_own_devices, "flows", cause)?;
    let flow_count = class.and_then(|class| class.count);
    let flow_count = flow_count.unwrap_or(MAX_FLOWS_PER_CLASS);
    table.require_range("offset", event.offset, 0..=flow_count)?;
    // A burst that cannot find its count makes the run invalid; the scenario itself is accepted.
    table.require_range("count", event.count, 0..=MAX_FLOWS_PER_CLASS)
}
