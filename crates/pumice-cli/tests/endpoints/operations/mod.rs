//! Changes to a running cluster, each under load and with a gateway killed half-way.

mod balancing;
mod cluster_config;
mod credentials;
mod eviction;
mod fleet;
mod load;
mod reload;
mod rotation;
mod state_directory;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::process::Command;

use pumice::{Endpoint, FlowError, RefuseReason, get_flow_error};
use pumice_node::config::NodeConfig;
use pumice_testbed::{TIMEOUT, wait_until};
use tokio::runtime::Runtime;

use self::load::{Flow, Load, serve_flows};
use crate::fixture::{Fixture, PROGRAM, SERVICE_ADDRESS, SERVICE_NAME};

/// Three gateways, an outside client and any number of echo backends.
struct Site {
    fixture: Fixture,
    runtime: Runtime,
    client: Endpoint,
    backends: Vec<Endpoint>,
}

impl Site {
    fn start(configure: impl FnOnce(&mut NodeConfig)) -> Self {
        let fixture = Fixture::start_with(3, configure);
        let runtime = (tokio::runtime::Builder::new_multi_thread())
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        let client = runtime.block_on(Endpoint::start(fixture.create_config(None)));
        Self {
            client: client.unwrap(),
            fixture,
            runtime,
            backends: Vec::new(),
        }
    }

    #[track_caller]
    fn run<T>(&self, future: impl Future<Output = T>) -> T {
        let result = (self.runtime).block_on(async { tokio::time::timeout(TIMEOUT, future).await });
        result.expect("timeout")
    }

    /// Starts a backend and returns its identifier, which it sends on each connection.
    fn add_backend(&mut self, service: &str, weight: u16) -> u8 {
        let id = self.backends.len() as u8 + 1;
        let cluster = &mut self.fixture.cluster;
        let credential = cluster.issue_credential(&format!("backend-{id}"), &[service]);
        let config = self.fixture.create_config(Some(&credential.unwrap()));
        let backend = self.run(async {
            let backend = Endpoint::start(config).await.unwrap();
            let listener = backend.listen_service(service, weight).unwrap();
            tokio::spawn(serve_flows(listener, id));
            backend
        });
        let gateway_count = self.list_gateways().len();
        wait_until("every gateway to accept the backend", || {
            backend.get_status().accepted_gateway_count >= gateway_count
        });
        self.backends.push(backend);
        id
    }

    fn start_load(&self) -> Load {
        self.run(Load::start(&self.client, SERVICE_ADDRESS))
    }

    /// Restarts every gateway, so that each flow needs its backup, and then checks all flows.
    fn finish_load(&mut self, load: Load) {
        for index in self.list_gateways() {
            self.fixture.cluster.restart_gateway(index).unwrap();
        }
        self.run(load.finish());
    }

    fn list_gateways(&self) -> Vec<usize> {
        let gateways = self.fixture.cluster.gateways().iter().enumerate();
        gateways
            .filter_map(|(index, gateway)| gateway.get_process_id().map(|_| index))
            .collect()
    }

    /// Runs `pumice ARGUMENTS` on the configuration of gateway `index`, checks its exit status,
    /// and returns all its output.
    #[track_caller]
    fn run_command(&self, index: usize, arguments: &str, expected_code: i32) -> String {
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split(' ')).arg("--config");
        let output = (command.arg(self.fixture.cluster.get_config_path(index))).output();
        let output = output.unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{text}");
        text
    }

    /// A file in the cluster's directory.
    fn get_path(&self, name: &str) -> std::path::PathBuf {
        self.fixture.cluster.get_config_path(0).with_file_name(name)
    }

    /// Runs `pumice credential ARGUMENTS` in the cluster's directory.
    #[track_caller]
    fn run_credential_command(&self, arguments: &str) {
        let mut command = Command::new(PROGRAM);
        command.arg("credential").args(arguments.split(' '));
        pumice_testbed::Process::spawn(command.current_dir(self.get_path(""))).wait_for_success();
    }

    fn reload_gateways(&self) {
        for index in self.list_gateways() {
            self.run_command(index, "reload", 0);
        }
    }

    /// Rolls `edit` out. After the first reload, the last gateway is killed and replaced.
    fn roll_out(&mut self, edit: impl Fn(&mut NodeConfig)) {
        self.fixture.cluster.edit_configs(edit).unwrap();
        self.run_command(self.list_gateways()[0], "reload", 0);
        self.replace_last_gateway();
        self.reload_gateways();
    }

    fn replace_last_gateway(&mut self) {
        let index = self.list_gateways().pop().unwrap();
        self.fixture.replace_gateway(index);
    }

    fn open_flow(&self, opener: &Endpoint, destination: SocketAddr) -> io::Result<Flow> {
        self.run(async { Flow::start(opener.connect(destination).await?).await })
    }

    fn open_flows(&self, count: usize) -> Vec<Flow> {
        let open_flow = |_| self.open_flow(&self.client, SERVICE_ADDRESS).unwrap();
        (0..count).map(open_flow).collect()
    }

    #[track_caller]
    fn assert_refused(&self, opener: &Endpoint, destination: SocketAddr, reason: RefuseReason) {
        let error = self.open_flow(opener, destination).err().unwrap();
        assert_eq!(get_flow_error(&error), Some(FlowError::Refused(reason)));
    }
}

/// The number of `flows` at each backend.
fn count_flows(flows: &[Flow]) -> BTreeMap<u8, usize> {
    let mut counts = BTreeMap::new();
    for flow in flows {
        *counts.entry(flow.backend_id).or_default() += 1;
    }
    counts
}

/// A site with `backend_count` backends of weight 1.
fn start_site(backend_count: usize, configure: impl FnOnce(&mut NodeConfig)) -> Site {
    let mut site = Site::start(configure);
    for _ in 0..backend_count {
        site.add_backend(SERVICE_NAME, 1);
    }
    site
}
