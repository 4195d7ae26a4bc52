//! The flow log names the inside host of every outbound flow, whatever happens to the gateways.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use jiff::Timestamp;
use pumice::{Endpoint, EndpointConfig, Listener};
use pumice_config::{ConfigSize, PortRange};
use pumice_io::{PortReservation, Signal};
use pumice_node::FlowEnd;
use pumice_node::config::{FlowLogConfig, RouteConfig};
use pumice_node::flow_log::{Relation, TupleHistory};
use pumice_testbed::{Process, check_requirements, wait_for_value};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;

use crate::echo::*;
use crate::fixture::{Fixture, PROGRAM};
use crate::monitoring::{wait_for_log, wait_for_metric};

const SERVER_ADDRESS: &str = "198.51.100.1:443";
/// So few that every port passes from host to host.
const PORTS: PortRange = PortRange(1..=400);

/// What the outside server saw of one flow. The opener sends its identifier first.
#[derive(Clone, Copy, Debug)]
struct Observation {
    public_source: SocketAddr,
    time: Timestamp,
    endpoint_id: u32,
}

struct Setup {
    observations: Arc<Mutex<Vec<Observation>>>,
    /// Endpoint 1 is at index 0.
    clients: Vec<Endpoint>,
    runtime: Runtime,
    fixture: Fixture,
    _server_ports: PortReservation,
}

impl Setup {
    fn start(gateway_count: usize) -> Self {
        Self::start_with(gateway_count, FlowLogConfig::new("flow-log"), PORTS)
    }

    fn start_with(gateway_count: usize, flow_log: FlowLogConfig, public_ports: PortRange) -> Self {
        let ports = PortReservation::acquire().unwrap();
        let via = ports.get_address([127, 0, 0, 1]);
        let mut fixture = Fixture::start_with(gateway_count, |config| {
            config.public.ports = public_ports;
            config.workers = 2;
            config.cache.idle_timeout = Duration::from_millis(300).into();
            config.flow_log = Some(flow_log);
            config.routes.push(RouteConfig {
                prefix: "198.51.100.0/24".to_owned().try_into().unwrap(),
                via,
            });
        });
        let (runtime, observations) = (create_runtime(), Arc::default());
        let server = start_endpoint(
            &runtime,
            EndpointConfig {
                bind: Some(via),
                ..fixture.create_config(None)
            },
        );
        runtime.spawn(record_flows(
            server.listen(SERVER_ADDRESS.parse().unwrap()).unwrap(),
            Arc::clone(&observations),
        ));
        let credentials = [(); 4].map(|()| fixture.issue_credential());
        let clients = credentials
            .map(|path| start_endpoint(&runtime, fixture.create_config(Some(&path))))
            .into();
        Self {
            observations,
            clients,
            runtime,
            fixture,
            _server_ports: ports,
        }
    }

    fn get_directory(&self) -> PathBuf {
        self.fixture
            .cluster
            .get_config_path(0)
            .with_file_name("flow-log")
    }

    fn wait_for_more_flows(&self, count: usize) {
        let count_flows = || self.observations.lock().unwrap().len();
        let expected_count = count_flows() + count;
        wait_for_value("more flows", || {
            (count_flows() >= expected_count).then_some(())
        });
    }

    /// Each flow must have its opening record, and be the only answer for its tuple and time.
    fn assert_complete(&self) {
        let mut observations = self.observations.lock().unwrap().clone();
        observations.sort_by_key(|observation| observation.public_source);
        for group in observations.chunk_by(|left, right| left.public_source == right.public_source)
        {
            let history =
                TupleHistory::load(&[self.get_directory()], group[0].public_source).unwrap();
            for observation in group {
                let holders = history.find_holders(
                    observation.time,
                    SERVER_ADDRESS.parse().ok(),
                    Duration::ZERO,
                );
                let actual = Vec::from_iter(holders.iter().map(|holder| {
                    (
                        holder.relation,
                        holder.flow.opener,
                        holder.opened_at.is_some(),
                    )
                }));
                assert_eq!(
                    actual,
                    [(
                        Relation::Held,
                        FlowEnd::EndpointId(observation.endpoint_id),
                        true
                    )],
                    "{observation:?}: {holders:?}"
                );
            }
        }
        println!("found all {} flows", observations.len());
    }
}

async fn record_flows(mut listener: Listener, observations: Arc<Mutex<Vec<Observation>>>) {
    while let Ok(mut stream) = listener.accept().await {
        let observations = observations.clone();
        tokio::spawn(async move {
            let endpoint_id = stream.read_u32().await?;
            let observation = Observation {
                public_source: stream.peer_address(),
                time: Timestamp::now(),
                endpoint_id,
            };
            observations.lock().unwrap().push(observation);
            while stream.write_u8(0).await.is_ok() && stream.read_u8().await.is_ok() {}
            std::io::Result::Ok(())
        });
    }
}

async fn open_flow(client: &Endpoint, endpoint_id: u32) -> std::io::Result<pumice::Stream> {
    let mut stream = client.connect(SERVER_ADDRESS.parse().unwrap()).await?;
    stream.write_u32(endpoint_id).await?;
    stream.read_u8().await?;
    Ok(stream)
}

#[test]
fn every_flow_is_found_after_gateways_are_killed_under_load() {
    let mut setup = Setup::start(3);
    // These stay silent: they leave every cache, and no gateway sees them end.
    let _idle_streams = Vec::from_iter(
        (0..20).map(|_| run(&setup.runtime, open_flow(&setup.clients[0], 1)).unwrap()),
    );
    let is_stopped = Arc::new(AtomicBool::new(false));
    let tasks = Vec::from_iter((0..8).map(|index| {
        let (client, is_stopped) = (setup.clients[index % 4].clone(), is_stopped.clone());
        setup.runtime.spawn(async move {
            for count in (0..10_000).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
                match open_flow(&client, index as u32 % 4 + 1).await {
                    Ok(stream) if count % 5 == 0 => stream.reset(),
                    Ok(_) => {}
                    Err(error) => assert_eq!(
                        pumice::get_flow_error(&error),
                        Some(pumice::FlowError::Refused(
                            pumice::RefuseReason::PortsExhausted
                        ))
                    ),
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        })
    }));
    for round in 0..6 {
        setup.wait_for_more_flows(150);
        let cluster = &mut setup.fixture.cluster;
        if round % 2 == 1 {
            // The kernel ends the gateway with SIGXFSZ in its next write: after it has handled a
            // packet, and before that packet's record is in the file.
            let pid = Pid::from_raw(cluster.gateways()[round % 3].get_process_id().unwrap() as i32);
            for resource in [Resource::Core, Resource::Fsize] {
                prlimit(
                    pid,
                    resource,
                    Rlimit {
                        current: Some(0),
                        maximum: Some(0),
                    },
                )
                .unwrap();
            }
            wait_for_value("the gateway's death", || {
                cluster.reap_gateways().unwrap().pop()
            });
        }
        cluster.restart_gateway(round % 3).unwrap();
    }
    is_stopped.store(true, Ordering::Relaxed);
    tasks
        .into_iter()
        .for_each(|task| run(&setup.runtime, task).unwrap());
    (0..3).for_each(|index| setup.fixture.cluster.kill_gateway(index).unwrap());
    setup.assert_complete();

    let observation = setup.observations.lock().unwrap()[0];
    let query = |time: Timestamp| {
        let time = time.display_with_offset(jiff::tz::offset(2));
        let arguments = format!(
            "flow-log --public {} --at {time}",
            observation.public_source
        );
        Command::new(PROGRAM)
            .args(arguments.split(' '))
            .arg(setup.get_directory())
            .output()
            .unwrap()
    };
    let text =
        String::from_utf8(query(observation.time + Duration::from_secs(3600)).stdout).unwrap();
    assert!(
        text.contains("\nheld      endpoint 1  10.0.0.1:") && text.ends_with("not seen\n"),
        "{text}"
    );
    assert_eq!(
        query(observation.time - Duration::from_secs(3600))
            .status
            .code(),
        Some(1)
    );
}

#[test]
fn retention_bounds_the_directory_and_keeps_the_newest_flows() {
    const MAX_BYTES: u64 = 1 << 20;
    let flow_log = FlowLogConfig {
        max_size: ConfigSize(MAX_BYTES),
        ..FlowLogConfig::new("flow-log")
    };
    let setup = Setup::start_with(1, flow_log, PortRange(1024..=65535));
    // About three times `MAX_BYTES` of records.
    let tasks = [(); 8].map(|()| {
        let client = setup.clients[0].clone();
        setup.runtime.spawn(async move {
            for _ in 0..450 {
                open_flow(&client, 1).await.unwrap();
            }
        })
    });
    for task in tasks {
        run(&setup.runtime, task).unwrap();
    }
    wait_for_value("a directory within max_size", || {
        let entries = std::fs::read_dir(setup.get_directory()).unwrap();
        let lengths = entries.map(|entry| Some(entry.ok()?.metadata().ok()?.len()));
        lengths
            .sum::<Option<u64>>()
            .filter(|length| (MAX_BYTES / 2..=MAX_BYTES).contains(length))
    });
    wait_for_log(&setup.fixture, 0, "flow log file deleted before max_age");
    wait_for_value("the eviction counter", || {
        let status = setup.fixture.cluster.gateways()[0].fetch_status().unwrap();
        (status.counters["flow_log.evicted_files"] > 0).then_some(())
    });

    wait_for_value("the span in the summary", || {
        let cluster = crate::fixture::fetch_cluster(&setup.fixture);
        cluster.gateways[0].summary.as_ref()?.flow_log_span_s
    });

    let observations = setup.observations.lock().unwrap().clone();
    let [oldest, newest] = [0, observations.len() - 1].map(|index| {
        let Observation {
            public_source,
            time,
            ..
        } = observations[index];
        let arguments = format!("flow-log --public {public_source} --at {time} --tolerance 0");
        let mut command = Command::new(PROGRAM);
        command
            .args(arguments.split(' '))
            .arg(setup.get_directory());
        command.output().unwrap()
    });
    assert_eq!(oldest.status.code(), Some(1), "{oldest:?}");
    assert!(String::from_utf8_lossy(&oldest.stderr).contains("were deleted"));
    assert!(
        String::from_utf8_lossy(&newest.stdout).contains("endpoint 1"),
        "{newest:?}"
    );
}

#[test]
fn gateway_that_cannot_write_opens_no_flow_and_keeps_old_ones() {
    let mut setup = Setup::start(1);
    let mut old_stream = run(&setup.runtime, open_flow(&setup.clients[0], 1)).unwrap();
    // A restarted gateway has no open file, and creates none while a file replaces its directory.
    setup.fixture.cluster.restart_gateway(0).unwrap();
    let moved_directory = setup.get_directory().with_extension("moved");
    std::fs::File::create(&moved_directory).unwrap();
    let directory = setup.get_directory();
    let exchange_paths = || {
        renameat_with(
            CWD,
            &directory,
            CWD,
            &moved_directory,
            RenameFlags::EXCHANGE,
        )
        .unwrap()
    };
    exchange_paths();
    let clients = setup.clients.clone();
    let tasks = Vec::from_iter((0..40).map(|_| {
        let client = clients[1].clone();
        setup
            .runtime
            .spawn(async move { open_flow(&client, 2).await.unwrap() })
    }));
    wait_for_metric(&setup.fixture, 0, "pumice_flow_log_blocked_workers", 2.0);
    wait_for_log(&setup.fixture, 0, "cannot write the flow log");
    wait_for_value("the problem in the status", || {
        let problems = crate::fixture::fetch_cluster(&setup.fixture).problems;
        (problems
            .iter()
            .any(|problem| problem.kind.to_string() == "flow_log_blocked"))
        .then_some(())
    });
    run(&setup.runtime, old_stream.write_u8(0)).unwrap();
    run(&setup.runtime, old_stream.read_u8()).unwrap();
    assert_eq!(setup.observations.lock().unwrap().len(), 1);

    exchange_paths();
    let _streams = Vec::from_iter(
        tasks
            .into_iter()
            .map(|task| run(&setup.runtime, task).unwrap()),
    );
    wait_for_metric(&setup.fixture, 0, "pumice_flow_log_blocked_workers", 0.0);
    setup.assert_complete();
}

#[test]
fn records_go_to_new_files_after_a_rotation() {
    let mut setup = Setup::start(1);
    let directory = setup.get_directory();
    let list_files = || {
        Vec::from_iter(
            directory
                .read_dir()
                .unwrap()
                .map(|entry| entry.unwrap().path()),
        )
    };
    let mut streams = Vec::new();
    let mut check_new_flows = |setup: &Setup| {
        setup.observations.lock().unwrap().clear();
        streams
            .extend((0..20).map(|_| run(&setup.runtime, open_flow(&setup.clients[0], 1)).unwrap()));
        setup.assert_complete();
    };
    check_new_flows(&setup);
    list_files()
        .into_iter()
        .for_each(|path| std::fs::remove_file(path).unwrap());
    check_new_flows(&setup);
    for path in list_files() {
        std::fs::rename(&path, path.with_extension("jsonl.1")).unwrap();
        std::fs::File::create(path).unwrap();
    }
    check_new_flows(&setup);

    setup
        .fixture
        .cluster
        .signal_gateway(0, Signal::HUP)
        .unwrap();
    wait_for_log(&setup.fixture, 0, "configuration reloaded");
    let old_files = list_files();
    let read_lengths =
        || Vec::from_iter(old_files.iter().map(|path| path.metadata().unwrap().len()));
    let expected_lengths = read_lengths();
    check_new_flows(&setup);
    assert_eq!(read_lengths(), expected_lengths);
}

#[test]
fn start_marks_a_power_loss_and_a_clean_exit_marks_the_sync() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("20000101T000000Z-01.jsonl");
    let file = std::fs::File::create(path).unwrap();
    // The file is older than the host's boot, and the lock keeps it from retention.
    file.lock().unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    let mut setup = Setup::start_with(1, FlowLogConfig::new(directory.path()), PORTS);
    let has_marker = |prefix| {
        let mut entries = directory.path().read_dir().unwrap();
        entries.any(|entry| {
            entry
                .unwrap()
                .file_name()
                .to_string_lossy()
                .starts_with(prefix)
        })
    };
    assert!(has_marker("lost-") && !has_marker("synced-until-"));
    (setup.fixture.cluster.signal_gateway(0, Signal::TERM)).unwrap();
    wait_for_log(&setup.fixture, 0, "gateway stopped");
    assert!(has_marker("synced-until-"));
}

#[test]
fn moved_directory_is_created_again() {
    let setup = Setup::start(1);
    let _old_stream = run(&setup.runtime, open_flow(&setup.clients[0], 1)).unwrap();
    let directory = setup.get_directory();
    std::fs::rename(&directory, directory.with_extension("moved")).unwrap();
    setup.observations.lock().unwrap().clear();
    let _stream = run(&setup.runtime, open_flow(&setup.clients[1], 2)).unwrap();
    setup.assert_complete();
}

/// A file system of 16 pages and 8 inodes, in a mount namespace that ends with the process.
pub struct SmallDisk {
    pub path: PathBuf,
    _process: Process,
}

impl SmallDisk {
    pub fn mount() -> Option<Self> {
        if !check_requirements(&["unshare", "mount"]) {
            return None;
        }
        let script = "mount -t tmpfs -o nr_blocks=16,nr_inodes=8 none /mnt && echo mounted && exec sleep 600";
        let mut process =
            Process::spawn(Command::new("unshare").args(["--mount", "sh", "-c", script]));
        process.wait_for_output("mounted");
        Some(Self {
            path: format!("/proc/{}/root/mnt", process.get_id()).into(),
            _process: process,
        })
    }
}

#[test]
fn retries_on_a_full_disk_leave_no_empty_files() {
    let Some(disk) = SmallDisk::mount() else {
        return;
    };
    let setup = Setup::start_with(1, FlowLogConfig::new(&disk.path), PORTS);
    let filler_path = disk.path.join("filler");
    std::fs::write(&filler_path, vec![0; 2 << 20]).unwrap_err();
    let client = setup.clients[0].clone();
    let task = (setup.runtime).spawn(async move { open_flow(&client, 1).await.unwrap() });
    wait_for_value("three failed writes", || {
        let status = setup.fixture.cluster.gateways()[0].fetch_status().unwrap();
        (status.counters["flow_log.write_failures"] >= 3).then_some(())
    });
    wait_for_value(
        "a directory with only the filler and the writer's marker",
        || {
            let names = (disk.path.read_dir().unwrap()).map(|entry| entry.unwrap().file_name());
            let names = names.filter(|name| !name.as_encoded_bytes().starts_with(b"writer-"));
            names.eq(["filler"]).then_some(())
        },
    );
    std::fs::remove_file(filler_path).unwrap();
    run(&setup.runtime, task).unwrap();
}

#[test]
fn gateway_starts_and_deletes_old_files_without_a_free_inode() {
    let Some(disk) = SmallDisk::mount() else {
        return;
    };
    let create_file = |index: u64, text: &str, age| {
        let path = disk
            .path
            .join(format!("19700101T000000Z-{index:016x}.jsonl"));
        std::fs::write(&path, text)?;
        std::fs::File::open(&path)?.set_modified(std::time::SystemTime::now() - age)?;
        std::io::Result::Ok(path)
    };
    let mut paths = vec![create_file(0, "{}\n", Duration::from_hours(100 * 24)).unwrap()];
    paths.extend((1..).map_while(|index| create_file(index, "", Duration::from_hours(1)).ok()));
    let setup = Setup::start_with(1, FlowLogConfig::new(&disk.path), PORTS);
    wait_for_value("the deletions", || {
        paths.iter().all(|path| !path.exists()).then_some(())
    });
    let stream = run(&setup.runtime, open_flow(&setup.clients[0], 1)).unwrap();
    let history = TupleHistory::load(std::slice::from_ref(&disk.path), stream.local_address());
    assert!(history.unwrap().deleted_until.is_some());
}
