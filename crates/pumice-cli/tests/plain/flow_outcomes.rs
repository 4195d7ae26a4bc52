//! What the flow log and the metrics say about each connection and each backend.

use std::io::Read;
use std::net::{Shutdown, SocketAddr};

use pumice_node::admin::AdminClient;
use pumice_node::config::AdminAddress;
use pumice_testbed::{TIMEOUT, wait_for_value, wait_until};
use serde_json::Value;

use crate::config_changes::run_command;
use crate::fixture::*;
use crate::outbound::{SERVERS, add_tun_client};

const FLOW_LOG: &str = "[flow_log]\ndirectory = 'log'";

fn list_records(site: &Site, event: &str) -> Vec<Value> {
    let files = std::fs::read_dir(site.get_path("log")).unwrap();
    let text =
        String::from_iter(files.filter_map(|file| std::fs::read_to_string(file.ok()?.path()).ok()));
    (text
        .lines()
        .filter_map(|line| serde_json::from_str::<Value>(line).ok()))
    .filter(|record| record["event"] == event)
    .collect()
}

fn wait_for_ending(site: &Site, source: SocketAddr) -> Value {
    wait_for_value("the log has the end", || {
        (list_records(site, "ended").into_iter())
            .find(|record| record["flow"]["source"] == source.to_string())
    })
}

fn count_refusals(site: &Site) -> u64 {
    let records = list_records(site, "refused");
    (records
        .iter()
        .map(|record| 1 + record["skipped_count"].as_u64().unwrap()))
    .sum()
}

#[test]
fn log_has_the_bytes_and_the_cause_of_each_end() {
    for kind in [HostKind::Tun, HostKind::Proxy] {
        let Some(site) = Site::start_with(&[], FLOW_LOG) else {
            return;
        };
        let _backend = site.add_echo_backend(1, kind);
        let connections = [0, 1, 0].map(|index| site.connect(SERVICES[index]));
        assert_echoes(&connections);
        let sources = connections
            .each_ref()
            .map(|own| own.stream.local_addr().unwrap());
        let [mut closed, reset, _ordered] = connections.map(|own| own.stream);
        closed.shutdown(Shutdown::Write).unwrap();
        assert_eq!(closed.read(&mut [0]).unwrap(), 0);
        let linger = Some(std::time::Duration::ZERO);
        socket2::SockRef::from(&reset).set_linger(linger).unwrap();
        drop(reset);
        let command = format!(
            "flows --address {} --port {} --close --yes",
            sources[2].ip(),
            sources[2].port()
        );
        assert_eq!(run_command(&site, &command).0, 0);
        for (source, cause) in sources
            .into_iter()
            .zip(["closed", "opener_reset", "ordered"])
        {
            let record = wait_for_ending(&site, source);
            let [sent, received] = ["opener_bytes", "acceptor_bytes"]
                .map(|key| record["usage"][key].as_u64().unwrap());
            // The server has also sent its greeting, and either end may have retransmitted.
            assert!(
                record["cause"] == cause && (5000..15_000).contains(&sent),
                "{record}"
            );
            assert!((5010..15_000).contains(&received), "{record}");
        }
        let answer = site.run_pumice(&format!("flow-log --public {} log", sources[1]));
        assert!(
            answer.contains("opener_reset") && !answer.contains("warning"),
            "{answer}"
        );
    }
}

#[test]
fn outbound_connection_is_logged_with_its_inner_port_and_its_duration() {
    let Some(site) = Site::start_with(&[], FLOW_LOG) else {
        return;
    };
    start_echo_server(&site.peer, 0);
    let host = add_tun_client(&site, 2);
    let start = std::time::Instant::now();
    let connection = EchoConnection::open(&host.namespace, SERVERS[0]).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(300));
    let (source, public) = (
        connection.stream.local_addr().unwrap(),
        connection.observed_source,
    );
    drop(connection);
    let record = wait_for_ending(&site, source);
    assert_eq!(record["flow"]["public_source"], public.to_string());
    assert!(
        record["usage"]["opener_bytes"] == 0 && record["usage"]["acceptor_bytes"] != 0,
        "{record}"
    );
    let duration_millis = record["usage"]["duration_ms"].as_u64().unwrap();
    assert!(
        (300..=start.elapsed().as_millis()).contains(&duration_millis.into()),
        "{record}"
    );
}

#[test]
fn each_refusal_has_a_line_or_is_counted_in_a_later_one() {
    let Some(site) = Site::start_with(&[], FLOW_LOG) else {
        return;
    };
    // A gateway without any endpoint refuses no client, since it may be cut off.
    let _host = add_tun_client(&site, 2);
    let connect = || {
        let error = EchoConnection::open(&site.peer, SERVICES[0]).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionRefused);
    };
    (0..1000).for_each(|_| connect());
    wait_until("the lines account for all refusals", || {
        connect();
        count_refusals(&site) == site.sum_counter("refusal.no_backend")
    });
    let record = &list_records(&site, "refused")[0];
    assert!(
        record["reason"] == "no_backend" && record["destination"] == SERVICES[0],
        "{record}"
    );
}

#[test]
fn metrics_have_the_connections_bytes_and_health_of_each_backend() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    site.route_through(&[0]);
    let mut backends = [1, 2].map(|id| site.add_echo_backend(id, HostKind::Tun));
    let connections = Vec::from_iter((0..40).map(|_| site.connect(SERVICES[0])));
    assert_echoes(&connections);
    let admin = AdminClient::new(AdminAddress::Unix(site.get_path("0.sock")), TIMEOUT);
    let wait_for_series = |series: String, is_expected: &dyn Fn(f64) -> bool| {
        wait_until(&series, || {
            let text = admin.fetch_text("/metrics").unwrap();
            (text
                .lines()
                .filter_map(|line| line.strip_prefix(&format!("pumice_backend_{series} "))))
            .any(|value| is_expected(value.parse().unwrap()))
        })
    };
    let format_series = |name, id| format!("{name}{{service=\"web\",endpoint_id=\"{id}\"}}");
    for id in [1, 2] {
        let count = connections.iter().filter(|own| own.server_id == id).count() as f64;
        wait_for_series(format_series("flows", id), &|value| value == count);
        wait_for_series(
            format!("connections_total{{endpoint_id=\"{id}\"}}"),
            &|value| value == count,
        );
        for name in ["received_bytes_total", "sent_bytes_total"] {
            wait_for_series(format_series(name, id), &|value| {
                (4.0..10.0).contains(&(value / count / 1000.0))
            });
        }
    }
    backends[1].process.kill();
    wait_for_series(format_series("up", 2), &|value| value == 0.0);
    wait_for_series(format_series("up", 1), &|value| value == 1.0);
}
