//! The configuration files of a machine's gateways.

use std::path::{Path, PathBuf};

use pumice_node::config::{
    AdminAddress, EgressConfig, NodeConfig, PlainConfig, Prefix, RouteConfig, ServiceConfig,
};
use pumice_workload::Plan;

use crate::trunk::{PlainRoutes, list_interfaces};
use crate::{HostList, Placement};

/// Returns the admin socket of gateway `index`, whose configuration is in `directory`.
pub(super) fn get_admin_address(directory: &Path, index: u32) -> AdminAddress {
    AdminAddress::Unix(directory.join(format!("gateway-{index}.sock")))
}

/// Writes the configuration of gateway `index`: the defaults with the scenario's overrides.
pub(super) fn write_gateway_config(
    placement: &Placement,
    hosts: &HostList,
    index: u32,
    key_file: &Path,
    directory: &Path,
) -> anyhow::Result<(NodeConfig, PathBuf)> {
    let (plan, sockets) = (&placement.plan, &placement.sockets);
    let cluster = &plan.schedule.scenario().cluster;
    let mut config = NodeConfig {
        listen: plan.options.gateways[&index].data,
        control: Some(plan.options.gateways[&index].control),
        admin: Some(get_admin_address(directory, index)),
        peers: plan
            .options
            .gateways
            .values()
            .map(|gateway| gateway.control)
            .collect(),
        workers: cluster.workers as usize,
        key_file: key_file.into(),
        services: (plan.iter_services())
            .map(|(name, address)| ServiceConfig::new(name, address.into()))
            .collect(),
        routes: (plan.iter_server_routes())
            .map(|(address, socket)| RouteConfig {
                prefix: address.into(),
                via: sockets[&socket],
            })
            .collect(),
        ..NodeConfig::default()
    };
    let machine = &hosts.machines[placement.gateway_machines[&index]];
    config.xdp.interfaces = match placement.find_trunk_node(config.listen) {
        Some((topology, node)) if topology.options.xdp => list_interfaces(topology, node),
        _ => machine.xdp_interfaces.clone(),
    };
    if !PlainRoutes::new(placement).0.is_empty() {
        anyhow::ensure!(
            placement.find_trunk_node(config.listen).is_some(),
            "plain peers need `--xdp`, or a host list with a trunk"
        );
        let [inner, public] = Plan::EGRESS_PREFIXES.map(|(ip, length)| {
            Prefix::try_from(format!("{ip}/{length}")).map_err(anyhow::Error::msg)
        });
        config.egress = vec![EgressConfig::new(inner?, public?)];
        config.plain = Some(PlainConfig {
            holder_timeout: plan.schedule.scenario().get_user_timeout().into(),
            ..PlainConfig::default()
        });
    }
    config.public.addresses = plan.iter_public_addresses().map(Into::into).collect();
    config.public.ports = cluster.public_ports.clone();
    config.cache.idle_timeout = cluster
        .cache_idle_timeout
        .unwrap_or(config.cache.idle_timeout);
    config.cache.capacity =
        (cluster.cache_capacity).map_or(config.cache.capacity, |count| count as usize);
    config.max_batch_delay = cluster.max_batch_delay.unwrap_or(config.max_batch_delay);
    let config_path = directory.join(format!("gateway-{index}.toml"));
    config.validate(&config_path)?;
    config.save(&config_path)?;
    Ok((config, config_path))
}
