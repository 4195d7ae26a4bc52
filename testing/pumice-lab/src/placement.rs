//! Which machine, process, thread and underlay address each role gets.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, bail};
use pumice_check::{Direction, Role, Schedule, Target};
use pumice_workload::{GatewayAddresses, Plan, PlanOptions, SocketId, Timeline};

use crate::trunk::{IPS_PER_NODE, NodeAddress, Topology};
use crate::{HostList, Machine, group_credential};

/// Fewer inbound flows than this do not justify another thread.
const MIN_FLOWS_PER_DEVICE_SHARD: u64 = 10_000;

/// The endpoints or device shards of one process.
#[derive(Clone, Debug, PartialEq)]
pub struct Group {
    /// The index of its machine.
    pub machine: usize,
    /// Its members, all of one role.
    pub targets: Vec<Target>,
    /// The number of threads that drive hosts.
    pub worker_count: usize,
    /// Whether it is one endpoint, with a new process for each lifetime.
    pub is_own_process: bool,
}

impl Group {
    /// Yields the members that the thread `worker_index` runs. They are dealt forwards and
    /// backwards in turn, so the first servers, which `skew` loads most, share with the last.
    pub fn iter_worker_targets(&self, worker_index: usize) -> impl Iterator<Item = Target> {
        let positions = [worker_index, self.worker_count - 1 - worker_index];
        (self.targets.chunks(self.worker_count).enumerate())
            .filter_map(move |(round, targets)| targets.get(positions[round % 2]).copied())
    }

    /// Returns the sockets of each thread that ever runs. An endpoint with a process of its own has
    /// another thread for each address that it moves to.
    fn list_thread_sockets(&self, plan: &Plan) -> Vec<Vec<SocketId>> {
        let mut threads = Vec::new();
        for worker_index in 0..self.worker_count {
            let targets = self.iter_worker_targets(worker_index);
            let sockets = Vec::from_iter(targets.flat_map(|target| plan.iter_sockets(target)));
            let chunks =
                sockets.chunk_by(|a, b| !self.is_own_process || a.address_index == b.address_index);
            threads.extend(chunks.map(Vec::from));
        }
        threads
    }

    /// Returns a name such as `backend-20`, after its first member.
    pub fn get_name(&self) -> String {
        format!("{}-{}", self.targets[0].role, self.targets[0].index)
    }
}

/// A scenario laid out on machines.
#[derive(Debug)]
pub struct Placement {
    /// The plan, with the gateways' addresses.
    pub plan: Plan,
    /// The machine of each gateway, by index.
    pub gateway_machines: BTreeMap<u32, usize>,
    /// The endpoint processes of all machines.
    pub groups: Vec<Group>,
    /// The address of every endpoint socket.
    pub sockets: BTreeMap<SocketId, SocketAddr>,
    /// If it is set, the addresses of gateways and endpoints are those of the emulated underlay.
    pub(crate) trunk: Option<Topology>,
}

impl Placement {
    /// Deals gateways and endpoint processes in turn to the machines that have their role.
    pub fn new(schedule: Schedule, hosts: &HostList) -> anyhow::Result<Self> {
        let machines = &hosts.machines;
        let timeline = Timeline::new(&schedule);
        let mut allocators: Vec<_> = machines.iter().map(AddressAllocator::new).collect();
        let anycast = allocators
            .first_mut()
            .context("no machine is listed")?
            .allocate_address()?;
        let mut trunk = None;
        if let Some(options) = hosts.trunk {
            let relays = allocators
                .iter_mut()
                .map(AddressAllocator::allocate_address);
            trunk = Some(Topology::new(options, relays.collect::<Result<_, _>>()?));
        }
        let cluster = &schedule.scenario().cluster;
        let queue_count = (cluster.workers).min(cluster.gateway_cores.unwrap_or(u32::MAX));
        let (mut gateways, mut gateway_machines) = (BTreeMap::new(), BTreeMap::new());
        for target in timeline
            .iter_targets()
            .filter(|target| target.role == Role::Gateway)
        {
            let machine = select_machine(machines, Role::Gateway, target.index as usize)?;
            let allocator = &mut allocators[machine];
            let [data, control] = match &mut trunk {
                Some(trunk) => {
                    let addresses = (0..queue_count).map(|_| allocator.allocate_address());
                    let node =
                        trunk.add_node(machine, true, addresses.collect::<Result<_, _>>()?)?;
                    [0, IPS_PER_NODE].map(|socket_number| get_emulated_address(node, socket_number))
                }
                None => [allocator.allocate_address()?, allocator.allocate_address()?],
            };
            gateways.insert(target.index, GatewayAddresses { data, control });
            gateway_machines.insert(target.index, machine);
        }
        let mut groups = group_devices(&schedule, machines)?;
        let device_shard_count: usize = groups.iter().map(|group| group.targets.len()).sum();
        for role in [Role::Backend, Role::Client, Role::Server] {
            groups.extend(group_endpoints(&schedule, &timeline, machines, role)?);
        }
        let options = PlanOptions {
            gateways,
            anycast,
            device_shard_count: device_shard_count.max(1) as u32,
            sweep_rate: hosts.sweep_rate,
        };
        let mut plan = Plan::new(schedule, options);
        // No supervisor sees an external gateway become ready.
        for (&index, &machine) in &gateway_machines {
            if !machines[machine].is_external {
                plan.routes.require_readiness(index as u16);
            }
        }
        let mut sockets = BTreeMap::new();
        for group in &groups {
            let allocator = &mut allocators[group.machine];
            for thread_sockets in group.list_thread_sockets(&plan) {
                let node = (trunk.as_mut())
                    .map(|trunk| {
                        trunk.add_node(group.machine, false, vec![allocator.allocate_address()?])
                    })
                    .transpose()?;
                for (socket_number, socket) in (0..).zip(thread_sockets) {
                    let address = match node {
                        _ if group_credential::is_member(&plan, socket.target) => {
                            group_credential::get_member_address(&plan, hosts, socket)?
                        }
                        Some(node) => get_emulated_address(node, socket_number),
                        None => allocator.allocate_address()?,
                    };
                    sockets.insert(socket, address);
                }
            }
        }
        Ok(Self {
            plan,
            gateway_machines,
            groups,
            sockets,
            trunk,
        })
    }

    /// Returns the trunk and the index of its node that has `address`, if the run has a trunk.
    pub(crate) fn find_trunk_node(&self, address: SocketAddr) -> Option<(&Topology, usize)> {
        match address {
            SocketAddr::V4(address) => {
                Some((self.trunk.as_ref()?, NodeAddress::from(address).node))
            }
            SocketAddr::V6(_) => None,
        }
    }

    /// Yields the indices of the gateways of the machine `machine_index`.
    pub fn iter_gateways(&self, machine_index: usize) -> impl Iterator<Item = u32> {
        (self.gateway_machines.iter())
            .filter_map(move |(&index, &machine)| (machine == machine_index).then_some(index))
    }
}

fn get_emulated_address(node: usize, socket_number: u32) -> SocketAddr {
    SocketAddr::V4(
        NodeAddress {
            node,
            socket_number,
        }
        .into(),
    )
}

struct AddressAllocator {
    first_port: u16,
    last_port: u16,
    last_address: SocketAddr,
}

impl AddressAllocator {
    fn new(machine: &Machine) -> Self {
        Self {
            first_port: machine.address.port(),
            last_port: machine.last_port,
            last_address: machine.address,
        }
    }

    fn allocate_address(&mut self) -> anyhow::Result<SocketAddr> {
        self.last_address = match (self.last_address.ip(), self.last_address.port()) {
            (ip, port) if port < self.last_port => (ip, port + 1).into(),
            (IpAddr::V4(ip), _) if ip.is_loopback() && ip.octets()[3] < 254 => {
                (Ipv4Addr::from_bits(ip.to_bits() + 1), self.first_port).into()
            }
            (ip, _) => bail!(
                "the machine {ip} needs more ports than {}-{}",
                self.first_port,
                self.last_port
            ),
        };
        Ok(self.last_address)
    }
}

fn list_machines(machines: &[Machine], role: Role) -> anyhow::Result<Vec<usize>> {
    let indices: Vec<_> = (0..machines.len())
        .filter(|&index| machines[index].roles.contains(&role))
        .collect();
    if indices.is_empty() {
        bail!("the scenario needs a machine with the role {role}");
    }
    Ok(indices)
}

fn select_machine(machines: &[Machine], role: Role, rank: usize) -> anyhow::Result<usize> {
    list_machines(machines, role).map(|indices| indices[rank % indices.len()])
}

/// Returns one process for each machine that runs devices, with a shard for each thread.
fn group_devices(schedule: &Schedule, machines: &[Machine]) -> anyhow::Result<Vec<Group>> {
    let classes = schedule.scenario().flows.iter().enumerate();
    let flow_count: u64 = (classes.filter(|(_, class)| class.direction == Direction::Inbound))
        .map(|(index, _)| schedule.get_flow_count(index))
        .sum();
    if flow_count == 0 {
        return Ok(Vec::new());
    }
    let indices = list_machines(machines, Role::Device)?;
    let useful_count = flow_count.div_ceil(MIN_FLOWS_PER_DEVICE_SHARD * indices.len() as u64);
    let mut shards = (0..).map(|shard| Target::new(Role::Device, shard));
    let groups = indices.into_iter().map(|machine| {
        let worker_count = useful_count.min(machines[machine].get_thread_budget().into()) as usize;
        let targets = shards.by_ref().take(worker_count).collect();
        Group {
            machine,
            targets,
            worker_count,
            is_own_process: false,
        }
    });
    Ok(groups.collect())
}

/// Returns the fraction of the scenario's flows that have an end at `role`.
fn get_flow_share(schedule: &Schedule, role: Role) -> f64 {
    let (mut role_count, mut total_count) = (0, 0);
    for (index, class) in schedule.scenario().flows.iter().enumerate() {
        let roles = match class.direction {
            Direction::Inbound => [Role::Device, Role::Backend],
            Direction::Outbound => [Role::Client, Role::Server],
            Direction::Internal => [Role::Client, Role::Backend],
        };
        total_count += schedule.get_flow_count(index);
        role_count += schedule.get_flow_count(index) * u64::from(roles.contains(&role));
    }
    role_count as f64 / total_count.max(1) as f64
}

fn group_endpoints(
    schedule: &Schedule,
    timeline: &Timeline,
    machines: &[Machine],
    role: Role,
) -> anyhow::Result<Vec<Group>> {
    let mut targets: Vec<_> = timeline
        .iter_targets()
        .filter(|target| target.role == role)
        .collect();
    if targets.is_empty() {
        return Ok(Vec::new());
    }
    let indices = list_machines(machines, role)?;
    let group_size = schedule.scenario().cluster.endpoints_per_process as usize;
    // Where roles share a machine, threads beyond a role's share of the flows only preempt others.
    let flow_share = get_flow_share(schedule, role);
    let group_count = targets.len().div_ceil(group_size);
    let groups_per_machine = group_count.div_ceil(indices.len());
    // With `skew`, the first servers get most of the load, so they go to different processes.
    if role == Role::Server {
        targets.sort_by_key(|target| target.index as usize % group_count);
    }
    let groups =
        targets
            .chunks(group_size)
            .zip(indices.iter().cycle())
            .map(|(targets, &machine)| {
                let mut thread_budget = f64::from(machines[machine].get_thread_budget());
                if machines[machine].roles.len() > 1 {
                    thread_budget = (thread_budget * flow_share).ceil();
                }
                let thread_share = thread_budget as usize / groups_per_machine;
                Group {
                    machine,
                    targets: targets.to_vec(),
                    worker_count: thread_share.clamp(1, targets.len()),
                    is_own_process: group_size == 1,
                }
            });
    Ok(groups.collect())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::path::Path;

    use pumice_check::Scenario;

    use super::*;

    fn load_full_size() -> Schedule {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/full-size.toml");
        Schedule::new(Scenario::load(&path).unwrap()).unwrap()
    }

    fn list_addresses(placement: &Placement) -> Vec<SocketAddr> {
        let gateways = placement.plan.options.gateways.values();
        (gateways.flat_map(|gateway| [gateway.data, gateway.control]))
            .chain(placement.sockets.values().copied())
            .collect()
    }

    #[test]
    fn loopback_addresses_are_distinct_when_the_ports_run_out() {
        let machine = Machine::new("127.9.9.1:32000".parse().unwrap(), 32);
        let addresses = list_addresses(
            &Placement::new(load_full_size(), &HostList::new(vec![machine])).unwrap(),
        );
        assert_eq!(addresses.len(), 42 * 2 + 3000 + 300 + 200 + 12);
        assert_eq!(
            addresses.iter().collect::<BTreeSet<_>>().len(),
            addresses.len()
        );
        assert!(addresses.iter().all(|address| address.port() <= 32_767));
    }

    #[test]
    fn the_busiest_servers_are_in_different_processes() {
        let machine = Machine::new("127.9.9.1:10000".parse().unwrap(), 32);
        let placement = Placement::new(load_full_size(), &HostList::new(vec![machine])).unwrap();
        let first_servers: Vec<_> = (placement.groups.iter())
            .filter(|group| group.targets[0].role == Role::Server)
            .map(|group| group.targets[0].index)
            .collect();
        assert_eq!(first_servers, [0, 1, 2, 3, 4, 5, 6, 7]);
    }

    #[test]
    fn the_busiest_server_shares_no_thread_while_others_can() {
        let group = Group {
            machine: 0,
            targets: (0..5)
                .map(|index| Target::new(Role::Server, index))
                .collect(),
            worker_count: 3,
            is_own_process: false,
        };
        let indexes = [0, 1, 2].map(|worker_index| {
            Vec::from_iter(
                group
                    .iter_worker_targets(worker_index)
                    .map(|target| target.index),
            )
        });
        assert_eq!(indexes, [vec![0], vec![1, 4], vec![2, 3]]);
    }

    #[test]
    fn each_role_runs_only_on_its_machines() {
        let mut machines: Vec<_> = (1..=5)
            .map(|index| Machine::new(([192, 0, 2, index], 10_000).into(), 4))
            .collect();
        for machine in &mut machines[..2] {
            machine.roles = vec![Role::Gateway];
        }
        let error =
            Placement::new(load_full_size(), &HostList::new(machines[..2].to_vec())).unwrap_err();
        assert!(error.to_string().contains("role device"), "{error}");
        for machine in &mut machines[2..] {
            machine.roles.retain(|&role| role != Role::Gateway);
        }
        let placement = Placement::new(load_full_size(), &HostList::new(machines.clone())).unwrap();
        let gateway_machines: BTreeSet<_> = placement.gateway_machines.values().copied().collect();
        assert_eq!(gateway_machines, [0, 1].into());
        for group in &placement.groups {
            assert!(group.machine >= 2);
            let socket = placement
                .plan
                .iter_sockets(group.targets[0])
                .next()
                .unwrap();
            assert_eq!(
                placement.sockets[&socket].ip(),
                machines[group.machine].address.ip()
            );
        }
    }
}
