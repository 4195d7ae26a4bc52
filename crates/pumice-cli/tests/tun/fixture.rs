//! A client, a backend and the gateways, each in a namespace on its own link to a router.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;

use pumice_io::Signal;
use pumice_node::admin::Status;
use pumice_node::config::{NodeConfig, RouteConfig, ServiceConfig};
use pumice_node::local_cluster::LocalCluster;
use pumice_testbed::{
    Namespace, Process, TIMEOUT, check_requirements, retry_on_interrupt, set_timeouts, wait_until,
};
use pumice_tun::{TunInstance, TunStatus};
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_pumice");
pub const SERVICE_IPV4: &str = "192.0.2.1:80";
pub const SERVICE_IPV6: &str = "[2001:db8:2::1]:80";
/// Where backends listen.
pub const SERVER_PORT: u16 = 8000;
/// The underlay address of the client's namespace.
pub const CLIENT_IP: &str = "10.9.1.2";
/// The gateways route this inner address to port 7500 of the client's namespace.
pub const OUTSIDE_SERVER_IP: &str = "198.51.100.1";

/// Fields drop in order, so processes end before their namespaces.
pub struct Network {
    pub cluster: LocalCluster,
    pub client: Namespace,
    pub backend: Namespace,
    pub gateways: Namespace,
    pub router: Namespace,
    pub directory: TempDir,
}

pub struct Agent {
    pub process: Process,
    pub instance: TunInstance,
    pub arguments: Vec<String>,
}

impl Network {
    /// Returns `None` if the test is skipped for lack of root or of one of `programs`.
    pub fn start(programs: &[&str]) -> Option<Self> {
        Self::start_with(programs, |_| {})
    }

    pub fn start_with(programs: &[&str], configure: impl FnOnce(&mut NodeConfig)) -> Option<Self> {
        if !check_requirements(programs) {
            return None;
        }
        let router = Namespace::create("router");
        router.enable_forwarding();
        let hosts = [(1, "client"), (2, "backend"), (3, "gateways")];
        let [client, backend, gateways] = hosts.map(|(subnet, name)| router.add_host(name, subnet));
        let mut template = LocalCluster::create_template();
        template.listen = "10.9.3.2:0".parse().unwrap();
        template.services.push(ServiceConfig::new(
            LocalCluster::SERVICE_NAME,
            SERVICE_IPV6.parse().unwrap(),
        ));
        template.routes.push(RouteConfig {
            prefix: OUTSIDE_SERVER_IP.to_owned().try_into().unwrap(),
            via: format!("{CLIENT_IP}:7500").parse().unwrap(),
        });
        configure(&mut template);
        let directory = tempfile::tempdir().unwrap();
        // The placeholder is replaced by `--gateway`.
        let endpoint_config = format!(
            "gateways = ['10.9.3.2:1']\nrefresh_interval = '500ms'\npath_mtu = {}\n",
            template.path_mtu
        );
        std::fs::write(directory.path().join("endpoint.toml"), endpoint_config).unwrap();
        let start = || LocalCluster::start(Path::new(PROGRAM), directory.path(), template, 2);
        let mut cluster = gateways.call(start).unwrap();
        for name in ["backend", "second"] {
            cluster
                .issue_credential(name, &[LocalCluster::SERVICE_NAME])
                .unwrap();
        }
        Some(Self {
            cluster,
            client,
            backend,
            gateways,
            router,
            directory,
        })
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn get_credential_option(&self, name: &str) -> String {
        format!("--credential {}.credential", self.get_path(name).display())
    }

    /// Starts an agent in `namespace` on the device `device`, and waits until it knows the cluster.
    pub fn start_agent(&self, namespace: &Namespace, device: &str, options: &str) -> Agent {
        let instance = TunInstance {
            device: device.into(),
            state_file: Some(self.get_path(&format!("{device}.state"))),
        };
        let addresses = self.cluster.get_data_addresses();
        let seeds: Vec<_> = addresses.iter().map(SocketAddr::to_string).collect();
        let arguments = format!(
            "agent --config {} --gateway {} {} {options}",
            self.get_path("endpoint.toml").display(),
            seeds.join(","),
            format_instance_options(&instance)
        );
        let arguments: Vec<_> = arguments.split_whitespace().map(String::from).collect();
        let agent = Agent {
            process: spawn_agent(namespace, &arguments),
            instance,
            arguments,
        };
        agent.wait_for_gateways(&addresses);
        agent
    }

    pub fn start_client_agent(&self, options: &str) -> Agent {
        let options = format!("--route 192.0.2.0/24 --route 2001:db8:2::1 {options}");
        self.start_agent(&self.client, "client0", &options)
    }

    pub fn start_backend_agent(&self, options: &str) -> Agent {
        let credential = self.get_credential_option("backend");
        let options = format!("{credential} --service web={SERVER_PORT} {options}");
        self.start_agent(&self.backend, "backend0", &options)
    }

    /// The agents of the client and of the backend.
    pub fn start_agents(&self) -> [Agent; 2] {
        [self.start_client_agent(""), self.start_backend_agent("")]
    }

    /// A dual-stack listener in the backend's namespace.
    pub fn listen(&self) -> TcpListener {
        (self.backend.call(|| TcpListener::bind(("::", SERVER_PORT)))).unwrap()
    }

    pub fn connect(&self, address: &str) -> std::io::Result<TcpStream> {
        let address = address.parse().unwrap();
        (self
            .client
            .call(|| TcpStream::connect_timeout(&address, TIMEOUT)))
        .map(set_timeouts)
    }

    /// The client's and the server's socket of a new connection.
    pub fn open_pair(&self, listener: &TcpListener, address: &str) -> (TcpStream, TcpStream) {
        (self.connect(address).unwrap(), accept_stream(listener))
    }

    /// Kills all gateways at once, starts new ones at their addresses, and returns their indexes.
    pub fn restart_gateways(&mut self) -> Vec<usize> {
        let _guard = self.gateways.enter();
        let is_running = |index: &usize| self.cluster.gateways()[*index].get_process_id().is_some();
        let indexes: Vec<_> = (0..self.cluster.gateways().len())
            .filter(is_running)
            .collect();
        for &index in &indexes {
            self.cluster.kill_gateway(index).unwrap();
        }
        for &index in &indexes {
            self.cluster.restart_gateway(index).unwrap();
        }
        indexes
    }

    /// Restarts the gateways, adds as many at new addresses, and kills the restarted ones too.
    pub fn replace_gateways(&mut self, agents: &[Agent]) {
        let _guard = self.gateways.enter();
        let old_indexes = self.restart_gateways();
        for _ in &old_indexes {
            self.cluster.add_gateway().unwrap();
        }
        for agent in agents {
            agent.wait_for_gateways(&self.cluster.get_data_addresses());
        }
        for index in old_indexes {
            self.cluster.kill_gateway(index).unwrap();
        }
    }

    /// The sum of `get_value` over the running gateways.
    pub fn sum_statuses(&self, get_value: impl Fn(Status) -> u64) -> u64 {
        let gateways = self.cluster.gateways().iter();
        let running = gateways.filter(|gateway| gateway.get_process_id().is_some());
        running
            .map(|gateway| get_value(gateway.fetch_status().unwrap()))
            .sum()
    }
}

impl Agent {
    pub fn get_status(&self) -> TunStatus {
        self.instance.fetch_status().unwrap()
    }

    pub fn wait_for_gateways(&self, addresses: &[SocketAddr]) {
        wait_until("the agent knows the gateways", || {
            let gateways = self.get_status().gateways;
            addresses.iter().all(|address| gateways.contains(address))
        });
    }

    /// Sends SIGKILL if the agent runs, and starts it again with the same arguments.
    pub fn restart(&mut self, namespace: &Namespace) {
        self.process.kill();
        self.process = spawn_agent(namespace, &self.arguments);
    }

    pub fn stop(&mut self) {
        self.process.send_signal(Signal::TERM);
        self.process.wait_for_success();
    }
}

fn spawn_agent(namespace: &Namespace, arguments: &[String]) -> Process {
    let mut process = namespace.spawn(
        Command::new(PROGRAM)
            .args(arguments)
            .env_remove("PUMICE_LOG"),
    );
    process.wait_for_output("the agent has started");
    process
}

pub fn format_instance_options(instance: &TunInstance) -> String {
    let path = instance.get_state_path();
    format!(
        "--device {} --state-file {}",
        instance.device,
        path.display()
    )
}

pub fn accept_stream(listener: &TcpListener) -> TcpStream {
    socket2::SockRef::from(listener)
        .set_read_timeout(Some(TIMEOUT))
        .unwrap();
    set_timeouts(retry_on_interrupt(|| listener.accept()).unwrap().0)
}
