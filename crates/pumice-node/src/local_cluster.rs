//! A cluster of gateway processes on this machine, for trying Pumice out and for tests.

use std::fs::{self, File};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{io, thread};

use pumice_config::{ConfigError, CredentialFile, CredentialKind, ExistingFile};
use pumice_gateway::{ClusterKeys, issue_credential};
use pumice_io::{PortReservation, kill_on_parent_exit};
#[cfg(feature = "fault-injection")]
use pumice_io::{Signal, send_signal};
use pumice_wire::{Claims, EndpointId, GatewayState, MAX_SERVICES, ServiceId};

use crate::admin::{AdminClient, AdminError, Status};
use crate::config::{AdminAddress, NodeConfig, ServiceConfig};
use crate::keys::{generate_keys, save_keys};

const START_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Why a local cluster cannot do what was asked.
#[derive(Debug, thiserror::Error)]
pub enum LocalClusterError {
    /// A key, credential or configuration file cannot be written.
    #[error(transparent)]
    File(#[from] ConfigError),
    /// A process cannot be started or signalled.
    #[error("cannot control a gateway process")]
    Process(#[from] io::Error),
    /// A gateway exited or timed out before it was ready.
    #[error("gateway {index} did not become ready; its log:\n{log}")]
    NotReady {
        /// The gateway.
        index: usize,
        /// All that it has logged.
        log: String,
    },
}

/// Gateways that share keys and a configuration. Their files are in one directory.
///
/// The processes are killed when this is dropped, and when the thread that started them ends.
#[derive(Debug)]
pub struct LocalCluster {
    program: PathBuf,
    directory: PathBuf,
    template: NodeConfig,
    keys: ClusterKeys,
    gateways: Vec<LocalGateway>,
    credential_count: u16,
}

/// One gateway of a [`LocalCluster`], running or not.
#[derive(Debug)]
pub struct LocalGateway {
    /// Its configuration.
    pub config: NodeConfig,
    process: Option<Child>,
    _ports: PortReservation,
}

impl LocalCluster {
    /// The inner IPv4 address of the service of [`create_template`](Self::create_template).
    pub const SERVICE_ADDRESS: SocketAddr =
        SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 80);
    /// The name of that service.
    pub const SERVICE_NAME: &str = "web";

    /// A configuration for IPv4 loopback with one service, and a public address of each IP version.
    pub fn create_template() -> NodeConfig {
        let mut template = NodeConfig::default();
        template.public.addresses = vec![
            IpAddr::from([203, 0, 113, 1]).into(),
            IpAddr::from([0x2001, 0xdb8, 1, 0, 0, 0, 0, 1]).into(),
        ];
        template.services.push(ServiceConfig::new(
            Self::SERVICE_NAME,
            Self::SERVICE_ADDRESS,
        ));
        template
    }

    /// Writes new keys to the existing `directory`, and starts `gateway_count` gateways by running
    /// `program`, the `pumice` binary. Each has `template`'s settings, and reserved ports on the IP
    /// address of `template.listen`.
    pub fn start(
        program: &Path,
        directory: &Path,
        template: NodeConfig,
        gateway_count: usize,
    ) -> Result<Self, LocalClusterError> {
        let keys = generate_keys();
        save_keys(
            &directory.join(&template.key_file),
            &keys,
            ExistingFile::Refuse,
        )?;
        let mut cluster = Self {
            program: program.to_owned(),
            directory: std::path::absolute(directory)?,
            template,
            keys,
            gateways: Vec::new(),
            credential_count: 0,
        };
        for _ in 0..gateway_count {
            cluster.add_gateway()?;
        }
        Ok(cluster)
    }

    /// The configuration of the gateways that are added from now on.
    #[cfg(feature = "fault-injection")]
    pub fn get_template_mut(&mut self) -> &mut NodeConfig {
        &mut self.template
    }

    /// The cluster's keys.
    #[cfg(feature = "fault-injection")]
    pub fn get_keys(&self) -> &ClusterKeys {
        &self.keys
    }

    /// Every gateway that was ever added, by index.
    pub fn gateways(&self) -> &[LocalGateway] {
        &self.gateways
    }

    /// The data addresses of the gateways that were not killed and have not been seen to exit.
    pub fn get_data_addresses(&self) -> Vec<SocketAddr> {
        self.iter_running().map(|config| config.listen).collect()
    }

    /// The configuration that gateway `index` gets at its next restart.
    #[cfg(feature = "fault-injection")]
    pub fn get_gateway_config_mut(&mut self, index: usize) -> &mut NodeConfig {
        &mut self.gateways[index].config
    }

    /// The configuration file of gateway `index`.
    pub fn get_config_path(&self, index: usize) -> PathBuf {
        self.directory.join(format!("gateway-{index}.toml"))
    }

    /// Applies `edit` to the configuration of every gateway, and of those added later, and rewrites
    /// their files. A running gateway reads its file at the next reload.
    #[cfg(feature = "fault-injection")]
    pub fn edit_configs(&mut self, edit: impl Fn(&mut NodeConfig)) -> Result<(), ConfigError> {
        edit(&mut self.template);
        for index in 0..self.gateways.len() {
            edit(&mut self.gateways[index].config);
            (self.gateways[index].config).save(&self.get_config_path(index))?;
        }
        Ok(())
    }

    /// Starts a gateway at new addresses, waits until it is ready, and returns its index.
    pub fn add_gateway(&mut self) -> Result<usize, LocalClusterError> {
        self.add_gateway_at(self.template.listen.ip())
    }

    /// Like [`add_gateway`](Self::add_gateway), with reserved ports on `ip`.
    pub fn add_gateway_at(&mut self, ip: IpAddr) -> Result<usize, LocalClusterError> {
        let index = self.gateways.len();
        let ports = PortReservation::acquire()?;
        let config = NodeConfig {
            listen: ports.get_address(ip),
            control: None,
            admin: Some(AdminAddress::Unix(
                self.get_config_path(index).with_extension("sock"),
            )),
            ..self.template.clone()
        };
        self.gateways.push(LocalGateway {
            config,
            process: None,
            _ports: ports,
        });
        self.restart_gateway(index)?;
        Ok(index)
    }

    /// Kills gateway `index` if it runs, starts it at the same addresses, and waits until it is ready. It keeps its
    /// saved state only if its file names a `state_directory`.
    pub fn restart_gateway(&mut self, index: usize) -> Result<(), LocalClusterError> {
        self.kill_gateway(index)?;
        let peers = self
            .iter_running()
            .map(NodeConfig::get_control_address)
            .collect();
        let config_path = self.get_config_path(index);
        let log_path = config_path.with_extension("log");
        match fs::remove_dir_all(config_path.with_added_extension("state")) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
            _ => {}
        }
        let gateway = &mut self.gateways[index];
        gateway.config.peers = peers;
        gateway.config.save(&config_path)?;
        let mut command = Command::new(&self.program);
        command.arg("gateway").arg("--config").arg(&config_path);
        command.stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(File::options().create(true).append(true).open(&log_path)?);
        // In its own group, the gateway does not get the terminal's Ctrl-C.
        gateway.process = Some(kill_on_parent_exit(command.process_group(0)).spawn()?);
        if !gateway.wait_ready()? {
            self.kill_gateway(index)?;
            let log = fs::read_to_string(log_path)?;
            return Err(LocalClusterError::NotReady { index, log });
        }
        Ok(())
    }

    /// Sends SIGKILL to gateway `index` if it runs, and waits until it has exited.
    pub fn kill_gateway(&mut self, index: usize) -> io::Result<()> {
        if let Some(mut process) = self.gateways[index].process.take() {
            process.kill()?;
            process.wait()?;
        }
        Ok(())
    }

    /// Sends `signal` to gateway `index` if it runs. SIGTERM drains it.
    #[cfg(feature = "fault-injection")]
    pub fn signal_gateway(&mut self, index: usize, signal: Signal) -> io::Result<()> {
        let process = self.gateways[index].process.as_mut();
        process.map_or(Ok(()), |process| send_signal(process, signal))
    }

    /// Returns the index and exit status of each gateway that has exited since the last call.
    pub fn reap_gateways(&mut self) -> io::Result<Vec<(usize, ExitStatus)>> {
        let mut exits = Vec::new();
        for (index, gateway) in self.gateways.iter_mut().enumerate() {
            exits.extend(gateway.reap_process()?.map(|status| (index, status)));
        }
        Ok(exits)
    }

    /// Writes `NAME.credential` with a new identifier and inner addresses of both IP versions, and
    /// returns its path. It may serve `services`.
    pub fn issue_credential(
        &mut self,
        name: &str,
        services: &[&str],
    ) -> Result<PathBuf, LocalClusterError> {
        self.credential_count += 1;
        let number = self.credential_count;
        let [high_byte, low_byte] = number.to_be_bytes();
        let service_ids = services.iter().map(|name| ServiceId::from_name(name));
        let claims = Claims {
            endpoint_id: EndpointId(number.into()),
            ipv4: Some(Ipv4Addr::new(10, 0, high_byte, low_byte)),
            ipv6: Some(Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, number)),
            // With more names than this, `save` fails.
            services: service_ids.take(MAX_SERVICES).collect(),
        };
        let file = CredentialFile {
            credential: CredentialKind::Endpoint(issue_credential(
                &self.keys.cluster_secret,
                claims,
            )),
            service_names: services.iter().map(|name| (*name).to_owned()).collect(),
        };
        let path = self.directory.join(format!("{name}.credential"));
        file.save(&path, ExistingFile::Refuse)?;
        Ok(path)
    }

    fn iter_running(&self) -> impl Iterator<Item = &NodeConfig> {
        let running = self
            .gateways
            .iter()
            .filter(|gateway| gateway.process.is_some());
        running.map(|gateway| &gateway.config)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        for index in 0..self.gateways.len() {
            // Killing one's own child fails only if it is gone.
            let _ = self.kill_gateway(index);
        }
    }
}

impl LocalGateway {
    /// The id of its process, unless it was killed or has been seen to exit.
    pub fn get_process_id(&self) -> Option<u32> {
        self.process.as_ref().map(Child::id)
    }

    /// Asks its admin API. It must not be called from an async task.
    pub fn fetch_status(&self) -> Result<Status, AdminError> {
        self.create_admin_client().fetch_json("/status")
    }

    /// A client of its admin API.
    pub fn create_admin_client(&self) -> AdminClient {
        let address = self.config.admin.clone().expect("add_gateway sets `admin`");
        AdminClient::new(address, START_TIMEOUT)
    }

    fn reap_process(&mut self) -> io::Result<Option<ExitStatus>> {
        let status = self.process.as_mut().map_or(Ok(None), Child::try_wait)?;
        self.process.take_if(|_| status.is_some());
        Ok(status)
    }

    /// Returns `false` if the process exits or times out.
    fn wait_ready(&mut self) -> io::Result<bool> {
        let deadline = Instant::now() + START_TIMEOUT;
        while Instant::now() < deadline && self.reap_process()?.is_none() {
            match self.fetch_status() {
                Ok(status) if status.state == GatewayState::Ready => return Ok(true),
                _ => thread::sleep(POLL_INTERVAL),
            }
        }
        Ok(false)
    }
}
