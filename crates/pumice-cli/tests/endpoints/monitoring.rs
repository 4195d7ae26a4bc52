//! What an operator sees of a running cluster: metrics, logs, `status`, `flows` and `explain`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::process::{Command, Output};

use pumice_config::PortRange;
use pumice_node::FlowEnd;
use pumice_node::admin::{ClusterStatus, Explanation, FlowEntry, Outcome};
use pumice_node::config::RouteConfig;
use pumice_testbed::{Process, wait_for_value};
use serde_json::from_slice;

use crate::echo::*;
use crate::fixture::*;

/// Runs `pumice ARGUMENTS` against gateway `index`.
pub fn run_command(fixture: &Fixture, index: usize, arguments: &str) -> Output {
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split(' ')).arg("--config");
    command
        .arg(fixture.cluster.get_config_path(index))
        .output()
        .unwrap()
}

fn read_stdout(fixture: &Fixture, index: usize, arguments: &str) -> String {
    String::from_utf8(run_command(fixture, index, arguments).stdout).unwrap()
}

pub fn list_flows(fixture: &Fixture, index: usize, options: &str) -> Vec<FlowEntry> {
    let output = run_command(
        fixture,
        index,
        format!("flows --cached --json --limit 0 {options}").trim(),
    );
    assert!(output.status.success(), "{output:?}");
    serde_json::Deserializer::from_slice(&output.stdout)
        .into_iter()
        .map(Result::unwrap)
        .collect()
}

fn fetch_metrics_text(fixture: &Fixture, index: usize) -> String {
    let client = fixture.cluster.gateways()[index].create_admin_client();
    client.fetch_text("/metrics").unwrap()
}

/// The samples by name and labels.
pub fn fetch_metrics(fixture: &Fixture, index: usize) -> BTreeMap<String, f64> {
    let text = fetch_metrics_text(fixture, index);
    let samples = text.lines().filter(|line| !line.starts_with('#'));
    (samples.map(|line| line.rsplit_once(' ').unwrap()))
        .map(|(series, value)| (series.replace("{}", ""), value.parse().unwrap()))
        .collect()
}

#[track_caller]
pub fn wait_for_metric(fixture: &Fixture, index: usize, series: &str, expected: f64) {
    wait_for_value(&format!("{series} = {expected}"), || {
        (fetch_metrics(fixture, index).get(series) == Some(&expected)).then_some(())
    });
}

#[track_caller]
pub fn wait_for_log(fixture: &Fixture, index: usize, text: &str) {
    let path = fixture.cluster.get_config_path(index).with_extension("log");
    wait_for_value(text, || {
        std::fs::read_to_string(&path)
            .unwrap()
            .contains(text)
            .then_some(())
    });
}

#[test]
fn survivor_shows_a_failover_in_its_metrics_and_logs() {
    const FLOW_COUNT: usize = 3000;
    let (mut fixture, runtime) = (Fixture::start(2), create_runtime());
    let credential = fixture.issue_credential();
    let backend = start_echo_backend(&runtime, fixture.create_config(Some(&credential)));
    let client = start_endpoint(&runtime, fixture.create_config(None));
    let mut streams = open_streams(&runtime, &client, SERVICE_ADDRESS, FLOW_COUNT);
    assert_echoes(&runtime, &mut streams);
    assert!(run(&runtime, client.connect(([192, 0, 2, 9], 80).into())).is_err());
    let before = [0, 1].map(|index| fetch_metrics(&fixture, index));
    assert!(
        before
            .iter()
            .map(|metrics| metrics[r#"pumice_refusals_total{reason="no_route"}"#])
            .sum::<f64>()
            >= 1.0
    );

    // The gateway that has fewer of the flows survives.
    let survivor = usize::from(before[1]["pumice_cache_flows"] < before[0]["pumice_cache_flows"]);
    fixture.cluster.kill_gateway(1 - survivor).unwrap();
    assert_echoes(&runtime, &mut streams);
    let (before, after) = (&before[survivor], fetch_metrics(&fixture, survivor));
    let recovered_count = after[r#"pumice_events_total{event="session_recovered"}"#];
    assert!(after["pumice_cache_flows"] >= FLOW_COUNT as f64);
    assert!(
        recovered_count > 0.0
            && after["pumice_packets_forwarded_total"] > before["pumice_packets_forwarded_total"]
    );
    assert_eq!(
        after["pumice_recovery_latency_seconds_count"],
        recovered_count
    );
    assert_eq!(
        after[r#"pumice_recovery_latency_seconds_bucket{le="+Inf"}"#],
        recovered_count
    );
    for (series, expected) in [
        (r#"pumice_members{state="ready"}"#, 1),
        (
            r#"pumice_service_backends{service="web",state="active"}"#,
            1,
        ),
        (r#"pumice_service_flows{service="web"}"#, FLOW_COUNT),
        (r#"pumice_key_backups{key_id="0"}"#, FLOW_COUNT),
    ] {
        wait_for_metric(&fixture, survivor, series, expected as f64);
    }

    // A second process with the backend's credential fences the first, and then leaves.
    let successor = start_endpoint(&runtime, fixture.create_config(Some(&credential)));
    run(&runtime, backend.wait_stopped());
    run(&runtime, successor.close(std::time::Duration::ZERO)).unwrap();
    for text in [
        "member joined",
        "member left",
        "endpoint registered endpoint_id=1",
        "recovery storm began",
        "recovery storm ended",
        "endpoint fenced endpoint_id=1",
        "endpoint departed endpoint_id=1",
    ] {
        wait_for_log(&fixture, survivor, text);
    }
}

#[test]
fn alert_rules_name_only_metrics_that_exist() {
    let flow_log = pumice_node::config::FlowLogConfig::new("flow-log");
    let fixture = Fixture::start_with(1, |config| config.flow_log = Some(flow_log));
    wait_for_metric(&fixture, 0, r#"pumice_key_backups{key_id="unknown"}"#, 0.0);
    let text = fetch_metrics_text(&fixture, 0);
    assert!(text.ends_with("# EOF\n"));
    let rules = include_str!("../../../../packaging/prometheus/alerts.yml");
    let words = rules.split(|character: char| !character.is_ascii_lowercase() && character != '_');
    let missing_names = BTreeSet::from_iter(words.filter(|word| {
        word.starts_with("pumice_")
            && ![' ', '{']
                .iter()
                .any(|end| text.contains(&format!("\n{word}{end}")))
    }));
    // These have no series without a conflict, a difference or an egress rule. Their own tests wait for them.
    assert_eq!(
        missing_names,
        [
            "pumice_destination_pool_use_estimate_ratio",
            "pumice_differing_setting",
            "pumice_egress_block_use_ratio",
            "pumice_egress_recent_refusals"
        ]
        .into()
    );
}

#[test]
fn pool_use_is_estimated_from_conflicts_and_bounded_from_heartbeats() {
    let mut fixture = Fixture::start_with(1, |config| config.public.ports = PortRange(1..=1000));
    let (runtime, credential) = (create_runtime(), fixture.issue_credential());
    let _backend = start_echo_backend(&runtime, fixture.create_config(Some(&credential)));
    let client = start_endpoint(&runtime, fixture.create_config(None));
    // The pool fills evenly from 0 to 80%, so an offer meets 40% on average.
    let _streams = open_streams(&runtime, &client, SERVICE_ADDRESS, 800);
    let metrics = fetch_metrics(&fixture, 0);
    let estimate =
        metrics[r#"pumice_destination_pool_use_estimate_ratio{destination="10.0.0.1:1"}"#];
    println!("estimate: {estimate}");
    assert!((0.3..0.8).contains(&estimate), "{estimate}");
    wait_for_metric(
        &fixture,
        0,
        r#"pumice_backend_pool_use_bound_ratio{endpoint_id="1"}"#,
        0.8,
    );
}

#[test]
fn status_shows_the_whole_cluster_from_every_gateway() {
    let (mut fixture, runtime) = (Fixture::start(3), create_runtime());
    let credentials = [fixture.issue_credential(), fixture.issue_credential()];
    let _active = start_echo_backend(&runtime, fixture.create_config(Some(&credentials[0])));
    let _inactive = start_endpoint(&runtime, fixture.create_config(Some(&credentials[1])));
    let client = start_endpoint(&runtime, fixture.create_config(None));
    let _streams = open_streams(&runtime, &client, SERVICE_ADDRESS, 30);
    for index in 0..3 {
        wait_for_value("every gateway's figures", || {
            let cluster: ClusterStatus =
                from_slice(&run_command(&fixture, index, "status --json").stdout).unwrap();
            let summaries =
                Vec::from_iter(cluster.gateways.iter().flat_map(|entry| &entry.summary));
            let service = &cluster.services[0];
            (summaries.len() == 3
                && summaries
                    .iter()
                    .map(|summary| summary.cached_flow_count)
                    .sum::<u64>()
                    >= 30
                && (
                    service.active_backend_count,
                    service.inactive_backend_count,
                    service.flow_count,
                ) == (1, 1, 30))
                .then_some(())
        });
    }
    let table = read_stdout(&fixture, 0, "status --limit 1");
    for address in fixture.cluster.get_data_addresses() {
        assert!(table.contains(&format!("\n{address} ")), "{table}");
    }
    assert!(
        table.contains("web=1\nand 1 more") && !table.contains("warning"),
        "{table}"
    );

    let mut command = Command::new(PROGRAM);
    command.args(["status", "--watch", "100ms", "--config"]);
    let watch = Process::spawn(command.arg(fixture.cluster.get_config_path(0)));
    watch.wait_for_line("Cluster as seen by");
    fixture.cluster.kill_gateway(0).unwrap();
    watch.wait_for_line("error: request to the admin API");
    fixture.cluster.get_gateway_config_mut(0).path_mtu = 1400;
    fixture.cluster.restart_gateway(0).unwrap();
    watch.wait_for_line("problem: settings_differ path_mtu");
    wait_for_metric(&fixture, 1, "pumice_members_with_other_settings", 1.0);
}

#[test]
fn flows_are_listed_across_pages_and_filtered() {
    let mut fixture = Fixture::start_with(1, |config| config.workers = 2);
    let (runtime, credentials) = (
        create_runtime(),
        [fixture.issue_credential(), fixture.issue_credential()],
    );
    let _backends =
        credentials.map(|path| start_echo_backend(&runtime, fixture.create_config(Some(&path))));
    let client = start_endpoint(&runtime, fixture.create_config(None));
    let streams = open_streams(&runtime, &client, SERVICE_ADDRESS, 2500);
    let list_sources = |options: &str| {
        BTreeSet::from_iter(
            list_flows(&fixture, 0, options)
                .iter()
                .map(|entry| entry.flow.source),
        )
    };
    let sources = BTreeSet::from_iter(streams.iter().map(|stream| stream.local_address()));
    assert_eq!(list_sources(""), sources);
    assert_eq!(list_sources("--underlay 127.0.0.2"), BTreeSet::new());
    assert_eq!(
        list_sources("--service WEB --address 203.0.113.0/24 --underlay 127.0.0.1"),
        sources
    );
    assert_eq!(
        &list_sources("--endpoint 1") | &list_sources("--endpoint 2"),
        sources
    );
    assert_eq!(list_sources("--endpoint 3"), [].into());
    let source = streams[7].local_address();
    assert_eq!(
        list_sources(&format!(
            "--address {} --port {}",
            source.ip(),
            source.port()
        )),
        [source].into()
    );
    assert_eq!(
        read_stdout(&fixture, 0, "flows --limit 5").lines().count(),
        1 + 5
    );

    let error =
        String::from_utf8(run_command(&fixture, 0, "flows --service a&b\x1b[2J").stderr).unwrap();
    assert!(
        error.contains(r#"no service is named "a&b\u{1b}[2J""#),
        "{error}"
    );
    let admin = fixture.cluster.gateways()[0].create_admin_client();
    for (query, expected) in [
        ("cursor=x", Some(400)),
        ("prot=1", Some(400)),
        ("cursor=0.255.7", None),
        ("cursor=9.0.0", None),
    ] {
        let result = admin.fetch_text(&format!("/flows?{query}"));
        assert_eq!(
            result.err().map(|error| error.get_status_code().unwrap()),
            expected,
            "{query}"
        );
    }
}

#[test]
fn explain_predicts_where_real_connections_go() {
    let server = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let via = server.local_addr().unwrap();
    let mut fixture = Fixture::start_with(1, |config| {
        config.routes.push(RouteConfig {
            prefix: "198.51.100.0/24".to_owned().try_into().unwrap(),
            via,
        })
    });
    let (runtime, credentials) = (
        create_runtime(),
        [(); 3].map(|()| fixture.issue_credential()),
    );
    let _backends =
        credentials.map(|path| start_echo_backend(&runtime, fixture.create_config(Some(&path))));
    wait_for_metric(
        &fixture,
        0,
        r#"pumice_service_backends{service="web",state="active"}"#,
        3.0,
    );
    let client = start_endpoint(&runtime, fixture.create_config(None));
    let _streams = open_streams(&runtime, &client, SERVICE_ADDRESS, 30);
    let explain = |options: &str| -> Explanation {
        from_slice(&run_command(&fixture, 0, &format!("explain --json {options}")).stdout).unwrap()
    };
    let flows = list_flows(&fixture, 0, "");
    let match_count = (flows.iter().map(|entry| &entry.flow))
        .filter(|flow| {
            let expected = Outcome::Forward {
                acceptor: flow.acceptor,
                address: flow.public_destination,
            };
            explain(&format!("--from {} --to {}", flow.source, flow.destination)).outcome
                == expected
        })
        .count();
    // On a busy machine a repeated SYN or an overdue heartbeat picks another backend. Chance gives 10.
    assert!(match_count >= 25, "{match_count} of {}", flows.len());

    let address: SocketAddr = "198.51.100.1:443".parse().unwrap();
    let expected = Outcome::Forward {
        acceptor: FlowEnd::Underlay(via),
        address,
    };
    assert_eq!(
        explain(&format!("--endpoint 1 --from 10.0.0.1:5 --to {address}")).outcome,
        expected
    );
    for (destination, is_outbound) in [("198.51.100.1:443", true), ("192.0.2.1:80", false)] {
        let options = format!("--endpoint 1 --from 10.0.0.1:5 --to {destination}");
        let text = explain(&options).reasons.join(" ");
        assert!(text.contains("public source"), "{text}");
        assert_eq!(text.contains("outbound flows"), is_outbound, "{text}");
    }
    for (options, expected_verdict, expected_reason) in [
        (
            "--from 10.0.0.1:5 --to 198.51.100.1:443",
            "refused",
            "only for inside endpoints",
        ),
        (
            "--from 10.0.0.1:5 --to 192.0.2.1:81",
            "refused",
            "no route matches",
        ),
        (
            "--endpoint 1 --from 10.0.0.2:5 --to 192.0.2.1:80",
            "refused",
            "and not 10.0.0.2",
        ),
        (
            "--endpoint 9 --from 10.0.0.9:5 --to 192.0.2.1:80",
            "redirected",
            "not in this gateway's directory",
        ),
    ] {
        let output = run_command(&fixture, 0, &format!("explain {options}"));
        let text = String::from_utf8(output.stdout).unwrap();
        assert_eq!(output.status.code(), Some(1));
        assert!(
            text.contains(&format!("would be {expected_verdict}"))
                && text.contains(expected_reason),
            "{text}"
        );
    }
}

#[test]
fn explain_and_status_follow_source_affinity_and_drained_backends() {
    let mut fixture = Fixture::start_with(1, |config| {
        config.services[0].algorithm = Some(pumice_gateway::Algorithm::SourceAffinity);
        config.drained_endpoints = vec![1];
    });
    let (runtime, credentials) = (
        create_runtime(),
        [(); 6].map(|()| fixture.issue_credential()),
    );
    let _backends =
        credentials.map(|path| start_echo_backend(&runtime, fixture.create_config(Some(&path))));
    wait_for_metric(
        &fixture,
        0,
        r#"pumice_service_backends{service="web",state="active"}"#,
        5.0,
    );
    assert!(read_stdout(&fixture, 0, "status").contains("leased,drained"));
    let client = start_endpoint(&runtime, fixture.create_config(None));
    for number in 1..=5 {
        let source = SocketAddr::from(([198, 51, 100, number], 9));
        let _stream = run(&runtime, client.connect_from(source, SERVICE_ADDRESS)).unwrap();
        let acceptor = list_flows(&fixture, 0, &format!("--address {}", source.ip()))[0]
            .flow
            .acceptor;
        let arguments = format!("explain --from {source} --to {SERVICE_ADDRESS}");
        assert!(!run_command(&fixture, 0, &arguments).status.success());
        let text = read_stdout(&fixture, 0, &format!("{arguments} --underlay 127.0.0.1"));
        assert!(text.contains(&format!("({acceptor})")), "{text}");
    }
}

#[test]
fn explain_applies_limits_and_allowed_sources() {
    let mut fixture = Fixture::start_with(1, |config| {
        let service = &mut config.services[0];
        service.limits.connections = std::num::NonZeroU32::new(3);
        service.allowed_sources = Some(vec!["127.0.0.0/8".to_owned().try_into().unwrap()]);
    });
    let (runtime, credential) = (create_runtime(), fixture.issue_credential());
    let _backend = start_echo_backend(&runtime, fixture.create_config(Some(&credential)));
    let explain = |options: &str| {
        let arguments = format!("explain --from 198.51.100.7:9 --to {SERVICE_ADDRESS}{options}");
        run_command(&fixture, 0, &arguments)
    };
    wait_for_value("an admission", || {
        explain(" --underlay 127.0.0.1")
            .status
            .success()
            .then_some(())
    });
    let client = start_endpoint(&runtime, fixture.create_config(None));
    let _streams = open_streams(&runtime, &client, SERVICE_ADDRESS, 3);
    let expected_text = pumice::RefuseReason::LimitReached.to_string();
    wait_for_value("a refusal", || {
        let output = explain(" --underlay 127.0.0.1");
        String::from_utf8_lossy(&output.stdout)
            .contains(&expected_text)
            .then_some(())
    });
    let output = explain("");
    assert_eq!(output.status.code(), Some(2), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("underlay"));
}

#[test]
fn ipv4_mapped_addresses_match_ipv4_clients() {
    let mut fixture = Fixture::start_with(1, |config| {
        let prefix = "::ffff:127.0.0.0/104".to_owned().try_into().unwrap();
        config.services[0].allowed_sources = Some(vec![prefix]);
    });
    let (runtime, credential) = (create_runtime(), fixture.issue_credential());
    let _backend = start_echo_backend(&runtime, fixture.create_config(Some(&credential)));
    let is_admitted = |ip: &str| {
        let arguments =
            format!("explain --from 198.51.100.7:9 --to {SERVICE_ADDRESS} --underlay {ip}");
        run_command(&fixture, 0, &arguments).status.success()
    };
    wait_for_value("an admission", || is_admitted("127.0.0.1").then_some(()));
    assert!(is_admitted("::ffff:127.0.0.1") && !is_admitted("::ffff:128.0.0.1"));
    let client = start_endpoint(&runtime, fixture.create_config(None));
    let _streams = open_streams(&runtime, &client, SERVICE_ADDRESS, 1);
    let options = "--address ::ffff:203.0.113.0/120 --underlay ::ffff:127.0.0.1";
    assert!(!list_flows(&fixture, 0, options).is_empty());
}

#[test]
fn flows_of_a_dead_backend_leave_the_totals() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let _sockets = server.open_connection(proxy);
    let wait_for_totals = |expected_count| {
        for series in [
            r#"pumice_service_flows{service="web"}"#,
            "pumice_endpoint_flows",
        ] {
            wait_for_metric(&fixture, 0, series, expected_count);
        }
    };
    wait_for_totals(1.0);
    serve.kill();
    wait_for_totals(0.0);
}
