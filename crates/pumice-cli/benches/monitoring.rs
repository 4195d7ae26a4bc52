//! What scrapes, flow scans and the flow log cost a gateway. It needs about 5 GB of memory.
//!
//! `cargo bench -p pumice-cli --bench monitoring`

#[path = "../tests/endpoints/echo.rs"]
mod echo;
#[path = "../tests/endpoints/fixture.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod fixture;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use pumice::{Endpoint, Stream};
use pumice_bench::CpuMeter;
use pumice_node::admin::FlowQuery;
use pumice_node::config::FlowLogConfig;
use tokio::runtime::Runtime;

use crate::echo::*;
use crate::fixture::{Fixture, SERVICE_ADDRESS};

const CONCURRENCY: usize = 100;
const PHASE_DURATION: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Arguments {
    /// Run only this part
    part: Option<Part>,
    /// Passed by cargo
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Part {
    FlowLog,
    Requests,
}

struct Setup {
    client: Endpoint,
    _backend: Endpoint,
    runtime: Runtime,
    fixture: Fixture,
}

impl Setup {
    fn start(flow_log: Option<FlowLogConfig>) -> Self {
        let mut fixture = Fixture::start_with(1, |config| {
            config.flow_log = flow_log;
            // Polling would count as CPU time of the flows.
            config.busy_poll = Duration::ZERO.into();
            config.public.addresses = vec!["100.64.0.0/22".to_owned().try_into().unwrap()];
        });
        let (runtime, credential) = (create_runtime(), fixture.issue_credential());
        let _backend = start_echo_backend(&runtime, fixture.create_config(Some(&credential)));
        let client = start_endpoint(&runtime, fixture.create_config(None));
        open_streams(&runtime, &client, SERVICE_ADDRESS, 1);
        Self {
            client,
            _backend,
            runtime,
            fixture,
        }
    }

    fn open_flows(&self, count: usize) -> Vec<Stream> {
        let tasks = Vec::from_iter((0..CONCURRENCY).map(|index| {
            let client = self.client.clone();
            self.runtime.spawn(async move {
                let (source, mut streams) = (([10, 9, 0, index as u8], 0).into(), Vec::new());
                for _ in 0..count / CONCURRENCY {
                    streams.push(client.connect_from(source, SERVICE_ADDRESS).await.unwrap());
                }
                streams
            })
        }));
        (tasks.into_iter())
            .flat_map(|task| self.runtime.block_on(task).unwrap())
            .collect()
    }

    /// Prints the round trips of `streams[0]` while another thread repeats `request`.
    fn print_round_trips(&self, label: &str, streams: &mut [Stream], request: impl Fn() + Sync) {
        let is_done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let requests = scope.spawn(|| {
                (0..)
                    .take_while(|_| !is_done.load(Ordering::Relaxed))
                    .map(|_: u64| request())
                    .count()
            });
            let (start, mut times) = (Instant::now(), Vec::new());
            while start.elapsed() < PHASE_DURATION {
                let send_time = Instant::now();
                assert_echoes(&self.runtime, &mut streams[..1]);
                times.push(send_time.elapsed());
            }
            is_done.store(true, Ordering::Relaxed);
            let request_time = start.elapsed() / requests.join().unwrap().max(1) as u32;
            times.sort();
            let [median, p99, p999] =
                [500, 990, 999].map(|rank| times[times.len() * rank / 1000].as_micros());
            println!(
                "{label}: round trip {median} us, p99 {p99} us, p99.9 {p999} us; {request_time:.1?} a request"
            );
        });
    }
}

fn measure_scrapes_and_scans() {
    let setup = Setup::start(None);
    let admin = setup.fixture.cluster.gateways()[0].create_admin_client();
    let mut streams = Vec::new();
    for count in [1000, 1_999_000] {
        streams.extend(setup.open_flows(count));
        println!("{} flows", streams.len());
        for _ in 0..3 {
            setup.print_round_trips("no requests", &mut streams, || {
                std::thread::sleep(Duration::from_millis(10))
            });
            setup.print_round_trips("scrapes", &mut streams, || {
                drop(admin.fetch_text("/metrics").unwrap())
            });
            setup.print_round_trips("whole scans", &mut streams, || {
                let mut query = FlowQuery {
                    endpoint: Some(9),
                    ..FlowQuery::default()
                };
                while let Some(cursor) = admin.fetch_flows(&query).unwrap().next_cursor {
                    query.cursor = Some(cursor);
                }
            });
        }
    }
}

fn measure_flow_log() {
    const FLOW_COUNT: usize = 100_000;
    for sync in [None, Some(false), Some(true)].repeat(3) {
        let setup = Setup::start(sync.map(|sync| FlowLogConfig {
            sync,
            ..FlowLogConfig::new("flow-log")
        }));
        let process_id = setup.fixture.cluster.gateways()[0].get_process_id();
        let (start, meter) = (Instant::now(), CpuMeter::start_for_processes(process_id));
        let _streams = setup.open_flows(FLOW_COUNT);
        let rate = FLOW_COUNT as f64 / start.elapsed().as_secs_f64();
        let cpu_micros = meter.read_seconds() * 1e6 / FLOW_COUNT as f64;
        println!("sync {sync:?}: {rate:.0} flows/s, {cpu_micros:.1} us of gateway CPU a flow");
    }
}

fn main() {
    let part = Arguments::parse().part;
    if part != Some(Part::Requests) {
        measure_flow_log();
    }
    if part != Some(Part::FlowLog) {
        measure_scrapes_and_scans();
    }
}
