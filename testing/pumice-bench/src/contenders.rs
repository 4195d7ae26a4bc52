//! The load balancers under test. Each spreads datagrams for the gateway address over the backends.

mod conntrackd;
mod haproxy;
mod nftables;
mod nginx;

use std::path::Path;

use pumice_node::config::{NodeConfig, PlainConfig};
use pumice_node::local_cluster::LocalCluster;
use pumice_testbed::Process;
use tempfile::TempDir;

pub use self::conntrackd::Replication;
pub(crate) use self::conntrackd::{format_standby_command, read_external_count, start_conntrackd};
use crate::cpu::list_threads;
use crate::topology::{GATEWAY_ADDRESS, Side, Topology};

/// A load balancer and its mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContenderKind {
    /// Pumice with one worker and no XDP program.
    Sockets,
    /// Pumice with the program in the driver.
    Xdp,
    /// Pumice with the program in the kernel's stack.
    GenericXdp,
    /// Pumice with the program in the driver, for devices without an agent.
    PlainXdp,
    /// Pumice without a program, for devices without an agent.
    PlainSockets,
    /// Destination and source NAT.
    Nftables,
    /// The stream module's UDP proxy.
    Nginx,
    /// The same, which ends a session with its first response, as for DNS.
    NginxQueries,
    /// NAT whose connections one conntrackd replicates to another.
    Conntrackd,
    /// HAProxy in TCP mode, with one thread.
    Haproxy,
}

impl ContenderKind {
    fn has_plain_peers(self) -> bool {
        matches!(self, Self::PlainXdp | Self::PlainSockets)
    }
}

/// A running load balancer, which stops when this is dropped.
pub struct Contender {
    /// What it is.
    pub kind: ContenderKind,
    /// The two daemons, if it has conntrackd.
    pub replication: Option<Replication>,
    /// The gateway, if it is Pumice.
    pub cluster: Option<LocalCluster>,
    /// The flows that it can hold, at most as many as were asked for.
    pub flow_count: u32,
    processes: Vec<Process>,
    _directory: TempDir,
}

impl Contender {
    /// Starts `kind` in the gateway namespace. `program` is the `pumice` binary.
    pub fn start(
        kind: ContenderKind,
        topology: &Topology,
        program: &Path,
        flow_count: u32,
        backend_count: u16,
    ) -> Self {
        Self::start_with(kind, topology, program, flow_count, backend_count, |_| {})
    }

    /// Like [`Self::start`]. `configure` changes Pumice's configuration.
    pub fn start_with(
        kind: ContenderKind,
        topology: &Topology,
        program: &Path,
        flow_count: u32,
        backend_count: u16,
        configure: impl FnOnce(&mut NodeConfig),
    ) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().to_owned();
        let mut contender = Self {
            kind,
            replication: None,
            cluster: None,
            flow_count,
            processes: Vec::new(),
            _directory: directory,
        };
        match kind {
            ContenderKind::Nftables | ContenderKind::Conntrackd => {
                nftables::install_rules(&topology.gateway, &path, backend_count);
                contender.flow_count = flow_count.min(nftables::read_flow_limit());
                contender.replication = (kind == ContenderKind::Conntrackd)
                    .then(|| Replication::start(&topology.gateway, &path));
            }
            ContenderKind::Haproxy => {
                contender.processes = vec![haproxy::start(&topology.gateway, &path, backend_count)]
            }
            ContenderKind::Nginx | ContenderKind::NginxQueries => {
                let flow_count = (kind == ContenderKind::Nginx).then_some(flow_count);
                contender.processes =
                    nginx::start(&topology.gateway, &path, flow_count, backend_count);
            }
            _ => {
                if kind.has_plain_peers() {
                    topology.gateway.enable_forwarding();
                }
                contender.cluster = Some(
                    topology
                        .gateway
                        .call(|| start_pumice(kind, program, &path, configure)),
                )
            }
        }
        contender
    }

    /// The counter or gauge `name`, if it is Pumice and has one.
    pub fn fetch_metric(&self, name: &str) -> Option<u64> {
        let status = self.cluster.as_ref()?.gateways()[0].fetch_status().unwrap();
        (status.counters.get(name).or(status.gauges.get(name))).copied()
    }

    /// Its threads in user space.
    pub fn list_threads(&self) -> Vec<u32> {
        self.list_processes()
            .into_iter()
            .flat_map(list_threads)
            .collect()
    }

    /// The ids of its processes.
    pub fn list_processes(&self) -> Vec<u32> {
        let daemons = self
            .replication
            .iter()
            .flat_map(|replication| &replication.daemons);
        let gateways = self.cluster.iter().flat_map(LocalCluster::gateways);
        (gateways.flat_map(|gateway| gateway.get_process_id()))
            .chain(self.processes.iter().chain(daemons).map(Process::get_id))
            .collect()
    }
}

fn start_pumice(
    kind: ContenderKind,
    program: &Path,
    directory: &Path,
    configure: impl FnOnce(&mut NodeConfig),
) -> LocalCluster {
    let mut template = LocalCluster::create_template();
    template.listen = GATEWAY_ADDRESS.into();
    if !matches!(kind, ContenderKind::Sockets | ContenderKind::PlainSockets) {
        template.xdp.interfaces = Side::ALL.map(Side::get_gateway_interface).into();
        template.xdp.generic = kind == ContenderKind::GenericXdp;
    }
    template.plain = kind.has_plain_peers().then(PlainConfig::default);
    configure(&mut template);
    LocalCluster::start(program, directory, template, 1).unwrap()
}
