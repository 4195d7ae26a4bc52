//! The load balancers under test. Each spreads datagrams for the gateway address over the backends.

mod nftables;
mod nginx;

use std::path::Path;

use pumice_node::local_cluster::LocalCluster;
use pumice_testbed::Process;
use tempfile::TempDir;

use crate::cpu::list_threads;
use crate::topology::{GATEWAY_ADDRESS, Link, Topology};

/// A load balancer and its mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContenderKind {
    /// Pumice with one worker and no XDP program.
    Sockets,
    /// Pumice with the program in the driver.
    Xdp,
    /// Pumice with the program in the kernel's stack.
    GenericXdp,
    /// Destination and source NAT.
    Nftables,
    /// The stream module's UDP proxy.
    Nginx,
}

/// A running load balancer, which stops when this is dropped.
pub struct Contender {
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
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().to_owned();
        let mut contender = Self {
            cluster: None,
            flow_count,
            processes: Vec::new(),
            _directory: directory,
        };
        match kind {
            ContenderKind::Nftables => {
                nftables::install_rules(&topology.gateway, &path, backend_count);
                contender.flow_count = flow_count.min(nftables::read_flow_limit());
            }
            ContenderKind::Nginx => {
                contender.processes =
                    nginx::start(&topology.gateway, &path, flow_count, backend_count);
            }
            _ => {
                contender.cluster =
                    Some(topology.gateway.call(|| start_pumice(kind, program, &path)))
            }
        }
        contender
    }

    /// Its threads in user space.
    pub fn list_threads(&self) -> Vec<u32> {
        let gateways = self.cluster.iter().flat_map(LocalCluster::gateways);
        (gateways.flat_map(|gateway| gateway.get_process_id()))
            .chain(self.processes.iter().map(Process::get_id))
            .flat_map(list_threads)
            .collect()
    }
}

fn start_pumice(kind: ContenderKind, program: &Path, directory: &Path) -> LocalCluster {
    let mut template = LocalCluster::create_template();
    template.listen = GATEWAY_ADDRESS.into();
    if kind != ContenderKind::Sockets {
        template.xdp.interfaces = Link::ALL.map(Link::get_gateway_interface).into();
        template.xdp.generic = kind == ContenderKind::GenericXdp;
    }
    LocalCluster::start(program, directory, template, 1).unwrap()
}
