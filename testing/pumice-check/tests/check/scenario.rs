//! Parsing and validation of scenario files.

use std::path::Path;
use std::time::Duration;

use pumice_check::*;

use crate::fixture::*;

#[test]
fn example_scenarios_load_and_survive_json() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let paths = directory
        .read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let paths: Vec<_> = paths
        .filter(|path| {
            path.extension()
                .is_some_and(|extension| extension == "toml")
        })
        .collect();
    assert!(paths.len() >= 7);
    for path in paths {
        let scenario = Scenario::load(&path).unwrap();
        let json = serde_json::to_string(&scenario).unwrap();
        assert_eq!(serde_json::from_str::<Scenario>(&json).unwrap(), scenario);
    }
}

#[test]
fn udp_scenario_refuses_a_backends_fault() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/udp-faults.toml");
    let mut scenario = Scenario::load(&path).unwrap();
    let kill = r#"{"at": "1s", "action": "kill", "targets": ["backend:0"]}"#;
    scenario
        .events
        .insert(0, serde_json::from_str(kill).unwrap());
    assert_eq!(Schedule::new(scenario).unwrap_err().key, "events[0].action");
}

#[test]
fn spelling_of_a_file_does_not_change_the_scenario() {
    let clean =
        format!("{SCENARIO}[[events]]\nat = '2s'\naction = 'kill'\ntargets = ['gateway:any']");
    let typed = [
        ("\n", "\r\n\r\n"),
        ("'2s'", "'2000ms'"),
        ("inbound", "Inbound"),
        ("kill", "KILL"),
        ("gateway:any", "Gateway: Any"),
    ]
    .iter()
    .fold(format!("\u{feff}{clean}"), |text, (from, to)| {
        text.replace(from, to)
    });
    assert_eq!(parse_scenario(&typed), parse_scenario(&clean));
}

#[test]
fn class_network_overrides_only_its_own_keys() {
    let scenario = parse_scenario(&format!("{SCENARIO}network = {{ loss = 1, mtu = 1280 }}"));
    let link = scenario.get_outside_link(&scenario.flows[1]);
    assert_eq!(
        (link.rtt, link.loss, link.mtu),
        (Duration::from_millis(20), 1.0, 1280)
    );
    assert_eq!(scenario.get_outside_link(&scenario.flows[0]).mtu, 1500);
}

#[track_caller]
fn assert_refused(text: &str, key: &str, cause: &str) {
    let message = Scenario::parse(text, Path::new("bad.toml"))
        .unwrap_err()
        .to_string();
    let has_key = message.contains(&format!("key `{key}`"));
    assert!(
        message.starts_with("bad.toml") && has_key && message.contains(cause),
        "{message}"
    );
}

#[test]
fn bad_values_name_the_file_the_key_and_the_cause() {
    for (from, to, key, cause) in [
        (
            "gateways = 2",
            "gateway = 2",
            "cluster.gateway",
            "unknown field",
        ),
        (
            "gateways = 2",
            "gateways = 0",
            "cluster.gateways",
            "1 to 4096",
        ),
        (
            "backends = 2",
            "backends = 0",
            "flows[0].direction",
            "cluster.backends",
        ),
        (
            "backends = 2",
            "backends = 2, services = 3",
            "flows[0].destination",
            "no backend",
        ),
        (
            "clients = 2",
            "clients = 0",
            "flows[1].direction",
            "cluster.clients",
        ),
        (
            "servers = 1",
            "servers = 0",
            "flows[1].direction",
            "cluster.servers",
        ),
        (
            "outside.rtt = \"20ms\"",
            "outside.mtu = 1279",
            "network.outside.mtu",
            "1280",
        ),
        (
            "outside.rtt = \"20ms\"",
            "inside.loss = nan",
            "network.inside.loss",
            "0 to 1",
        ),
        (
            "outside.rtt = \"20ms\"",
            "inside.shared_hosts = true",
            "network.inside.shared_hosts",
            "outside",
        ),
        (
            "backends = 2",
            "backends = 2, weights = []",
            "cluster.weights",
            "at least one",
        ),
        (
            "\"4s\"",
            "'4s'\nmin_rto = '1s'",
            "flows[0].min_rto",
            "plain",
        ),
        (
            "\"4s\"",
            "'4s'\nprotocol = 'UDP'",
            "flows[0].protocol",
            "ECMP",
        ),
        (
            "outside.rtt",
            "outside.cross_zone_rtt",
            "network.outside.cross_zone_rtt",
            "inside",
        ),
        (
            "backends = 2",
            "backends = 2, large_service_backends = 1",
            "cluster.large_service_backends",
            "2 services",
        ),
        ("\"4s\"", "4", "flows[0].interval", "unit"),
        ("\"4s\"", "'0s'", "flows[0].interval", "found 0s"),
        ("\"1s\"", "'11s'", "flows[0].stop", "to 10s"),
        ("\"short\"", "'device'", "flows[1].name", "another class"),
        (
            "rate = 20",
            "rate = 20\ncount = 1",
            "flows[1].count",
            "exactly one",
        ),
        ("rate = 20", "rate = 1e9", "flows[1].rate", "more than"),
        (
            "rate = 20",
            "rate = 20\ndestination = 1",
            "flows[1].destination",
            "0 to 0",
        ),
    ] {
        assert_refused(&SCENARIO.replace(from, to), key, cause);
    }
}

#[test]
fn bad_events_name_the_file_the_key_and_the_cause() {
    for (event, key, cause) in [
        ("'kill'", "targets", "needs"),
        (
            "'kill'\ntargets = ['gateway:2']",
            "targets",
            "gateway:2 does not exist",
        ),
        ("'kill'\ntargets = ['router:0']", "targets[0]", "router:0"),
        (
            "'kill'\ntargets = ['gateway:0']\ncount = 1",
            "count",
            "does not apply to `kill`",
        ),
        (
            "'kill'\ntargets = ['gateway:0']\nuntil = '5s'",
            "until",
            "needs `every`",
        ),
        (
            "'kill'\ntargets = ['gateway:0']\nevery = '1us'",
            "every",
            "more than 100000",
        ),
        (
            "'add'\ntargets = ['gateway:1']",
            "targets",
            "already running",
        ),
        (
            "'add'\ntargets = ['client:2']",
            "targets",
            "gateways and backends",
        ),
        (
            "'move'\ntargets = ['gateway:0']",
            "targets",
            "applies to endpoints",
        ),
        ("'forget'\nflows = 'devise'", "flows", "no class"),
        (
            "'burst'\nflows = 'device'\nvia = ['backend:0']",
            "via",
            "not a gateway",
        ),
        ("'burst'\nflows = 'device'\noffset = 9", "offset", "0 to 8"),
    ] {
        let text = format!("{SCENARIO}[[events]]\nat = '2s'\naction = {event}");
        assert_refused(&text, &format!("events[0].{key}"), cause);
    }
}
