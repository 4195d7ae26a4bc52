//! The figures and the three renderings of a report.

use pumice_check::*;
use serde_json::json;

use crate::fixture::*;

#[test]
fn json_has_every_documented_key() {
    let mut run = Run::new();
    run.add_stall(30 * MILLISECOND);
    run.0.log.resources = Resources {
        inside_bytes: 400,
        cross_zone_bytes: 100,
        endpoint_overflow_drops: 7,
        gateway_cpu_s: 1.5,
        packets_forwarded: 7,
        gateway_peak_rss_bytes: 8,
        endpoint_cpu_s: 2.5,
        endpoint_peak_rss_bytes: 9,
        endpoint_packets: 4,
        segments_sent: 3,
        segments_received: 2,
        endpoint_overhead_bytes: 206,
        trunk: TrunkUsage::default(),
    };
    let report = run.check_alone();
    let json = serde_json::to_value(&report).unwrap();
    let create_percentiles = |count: usize, ms: f64| json!({"count": count, "p50": ms, "p99": ms, "p999": ms, "max": ms});
    let bystander_count = run.0.exchanges.len() - 8 - 1;
    for (pointer, expected) in [
        ("/passed", json!(true)),
        ("/valid", json!(true)),
        (
            "/violations",
            json!({"P1": 0, "P2": 0, "P3": 0, "P4": 0, "P5": 0, "P6": 0, "examples": []}),
        ),
        ("/flows/established", json!(208)),
        ("/stall_ms", create_percentiles(1, 250.0)),
        ("/recovery_ms", create_percentiles(1, 30.0)),
        ("/bystander_ms", create_percentiles(bystander_count, 20.0)),
        ("/connect_ms", create_percentiles(208, 20.0)),
        ("/storm_arrival_ms", json!(0.0)),
        ("/connections_per_s", json!(20.0)),
        (
            "/gateways",
            json!({"cpu_s": 1.5, "packets_forwarded": 7, "peak_rss_bytes": 8}),
        ),
        (
            "/endpoints",
            json!({"cpu_s": 2.5, "peak_rss_bytes": 9, "overhead_bytes_per_packet": 51.5, "overflow_drops": 7,
                "segments_sent": 3, "segments_received": 2}),
        ),
        (
            "/classes/device/flows",
            json!({"established": 8, "peak_live": 8, "broken": 0, "reset": 0, "refused": 0, "swept": 8}),
        ),
        ("/classes/device/stall_ms/count", json!(1)),
        ("/classes/short/stall_ms/count", json!(0)),
        ("/timeline/52/at_ms", json!(5200)),
        ("/timeline/52/stall_max_ms", json!(250.0)),
        (
            "/events",
            json!([{"at_ms": 5000.0, "description": "kill gateway:0"}]),
        ),
    ] {
        assert_eq!(json.pointer(pointer), Some(&expected), "{pointer}");
    }
    let exchange_count: u64 = report.timeline.iter().map(|bin| bin.exchanges).sum();
    assert_eq!(exchange_count, run.0.exchanges.len() as u64);
    assert_eq!(serde_json::from_value::<Report>(json).unwrap(), report);
}

#[test]
fn only_the_first_exchange_after_a_failure_is_a_stall_and_think_time_is_subtracted() {
    let mut run =
        Run::from_scenario(&SCENARIO.replace("count = 8", "count = 8\nthink_time = '10ms'"));
    let stall = *run.add_stall(SECOND);
    let expected_bystanders = run.check_alone().total.bystander_ms;
    run.0.exchanges.push(ExchangeRecord {
        scheduled_at: 5500 * MILLISECOND,
        completed_at: Some(6300 * MILLISECOND),
        ..stall
    });
    let total = run.check_alone().total;
    assert_eq!((total.stall_ms.count, total.stall_ms.max), (1, 1210.0));
    assert_eq!(total.bystander_ms, expected_bystanders);
}

#[test]
fn restarted_gateway_stalls_a_flow_that_keeps_it() {
    let mut run = Run::new();
    run.add_fault(Action::Restart, GATEWAY, 20 * SECOND);
    let exchange = create_exchange(FLOW, Side::Opener, ExchangeKind::Periodic, 21 * SECOND);
    run.0.exchanges.push(ExchangeRecord {
        previous_at: 19 * SECOND,
        ..exchange
    });
    assert_eq!(run.check_alone().total.stall_ms.count, 1);
}

#[test]
fn class_names_stay_text_in_the_terminal_and_in_html() {
    let name = r"<script>&\u001b[2J";
    let burst = format!("[[events]]\nat = '9s'\naction = 'burst'\nflows = \"{name}\"\ncount = 5");
    let mut run = Run::from_scenario(&(SCENARIO.replace("device", name) + &burst));
    run.add_stall(3 * SECOND);
    let report = run.check_alone();
    let text = report.to_string();
    assert!(
        text.contains("VIOLATED (1)") && text.ends_with("FAILED and INVALID\n"),
        "{text}"
    );
    assert!(!text.contains('\x1b'));
    let html = render_html(&report);
    assert!(html.contains("burst &lt;script&gt;&amp;") && !html.contains("<script"));
    assert_eq!(html.matches("<svg").count(), 3);
    assert!(!html.contains("NaN"));
}

/// A storm of one flow at 5 s, which costs 4 packets and 15 µs of the survivor. In addition, each counter
/// rises by `get_background_rate(sample_time)` a microsecond.
fn create_storm_run(get_background_rate: impl Fn(Micros) -> u64) -> Run {
    create_storm_run_with("", get_background_rate)
}

fn create_storm_run_with(later_events: &str, get_background_rate: impl Fn(Micros) -> u64) -> Run {
    let events = "[[events]]\nat = '5s'\naction = 'kill'\ntargets = ['gateway:0']\n\
        [[events]]\nat = '5s'\naction = 'burst'\nflows = 'device'\ncount = 1";
    let mut run = Run::from_scenario(&format!("{SCENARIO}{events}{later_events}"));
    let stall = run.add_stall(30 * MILLISECOND);
    (stall.kind, stall.first_sent_at) = (ExchangeKind::Burst(1), Some(5007 * MILLISECOND));
    let schedule = Schedule::new(run.0.log.scenario.clone()).unwrap();
    let mut previous_time = 0;
    while previous_time < 10 * SECOND {
        let at = schedule.get_next_sample_time(previous_time);
        let is_during_storm = at == 5100 * MILLISECOND;
        for (counter, excess) in [
            (Counter::SentPackets, 4),
            (Counter::GatewayCpuMicros(0), 1000),
            (Counter::GatewayCpuMicros(1), 15),
        ] {
            let steady_increase = (at - previous_time) * get_background_rate(at);
            let increase = steady_increase + excess * u64::from(is_during_storm);
            (run.0.samples).push(SampleRecord {
                at,
                counter,
                increase,
            });
        }
        previous_time = at;
    }
    run
}

/// Refuses the first connection after `start`, and returns its scheduled time.
fn refuse_connection(run: &mut Run, start: Micros) -> Micros {
    let schedule = Schedule::new(run.0.log.scenario.clone()).unwrap();
    let (refused_at, refused_flow) = (schedule.iter_opens(1, 0, 1))
        .find(|&(at, _)| at > start)
        .unwrap();
    let end = run.get_end(refused_flow, Side::Opener);
    (end.established_at, end.outcome) = (None, Outcome::Refused);
    refused_at
}

#[test]
fn storm_costs_are_absent_if_the_other_traffic_does_not_keep_its_rate() {
    let slower_run = create_storm_run(|at| 1 + u64::from(at <= 5 * SECOND));
    let mut refusing_run = create_storm_run(|_| 1);
    refuse_connection(&mut refusing_run, 5 * SECOND);
    for run in [slower_run, refusing_run] {
        let report = run.check_alone();
        assert_eq!(report.storm.packets_per_flow, None);
        assert_eq!(report.storm.gateway_cpu_us_per_flow, None);
        assert!(report.to_string().contains("cost not measurable"));
    }
}

#[test]
fn refusal_does_not_hide_the_cost_of_a_storm_without_other_traffic() {
    let mut run = create_storm_run(|_| 0);
    refuse_connection(&mut run, 5 * SECOND);
    assert_eq!(run.check_alone().storm.packets_per_flow, Some(4.0));
}

#[test]
fn storm_figures_subtract_the_rates_before_the_fault_and_count_only_survivors() {
    let mut run = create_storm_run(|at| 1 + u64::from(at > 6 * SECOND));
    let refused_at = refuse_connection(&mut run, 7 * SECOND);
    for (start_ms, latency_ms) in [(2000, 90), (4000, 30), (5000, 45), (5300, 90)] {
        let bystander = (run.0.exchanges.iter_mut())
            .find(|exchange| {
                exchange.flow.class() == 1 && exchange.scheduled_at >= start_ms * MILLISECOND
            })
            .unwrap();
        bystander.completed_at = Some(bystander.scheduled_at + latency_ms * MILLISECOND);
    }
    let admitted_from_ms = (refused_at / MILLISECOND / 100 + 1) * 100;
    let storm = run.check_alone().storm;
    assert_eq!((storm.stall_ms.count, storm.stall_ms.max), (1, 250.0));
    assert_eq!(storm.bystander_ms.max, 45.0);
    let class_stalls = [("device".to_owned(), storm.stall_ms)];
    assert_eq!(storm.class_stall_ms, class_stalls.into());
    let expected = StormReport {
        at_ms: 5000.0,
        duration_ms: 250.0,
        flows: 1,
        gateway_cpu_us_per_flow: Some(15.0),
        packets_per_flow: Some(4.0),
        generator_lateness_ms: 7.0,
        admission_recovery_ms: (admitted_from_ms - 5250) as f64,
        bystander_before_ms: 30.0,
        bystander_during_ms: 45.0,
        ..storm.clone()
    };
    assert_eq!(storm, expected);
}

#[test]
fn overlapping_bursts_share_the_cost_of_one_storm() {
    let burst = "\n[[events]]\nat = '5s'\naction = 'burst'\nflows = 'device'\ncount = 1";
    let mut run = create_storm_run_with(burst, |_| 0);
    let stall = run.add_stall(30 * MILLISECOND);
    (stall.kind, stall.first_sent_at) = (ExchangeKind::Burst(2), Some(5007 * MILLISECOND));
    let storm = run.check_alone().storm;
    assert_eq!((storm.flows, storm.packets_per_flow), (2, Some(2.0)));
}
