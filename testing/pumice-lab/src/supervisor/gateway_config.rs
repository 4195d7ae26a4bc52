//! The configuration files of a machine's gateways.

use std::path::{Path, PathBuf};
use std::time::Duration;

use pumice_check::{Role, Target};
use pumice_gateway::DatagramService;
use pumice_node::config::{
    AdminAddress, EgressConfig, NodeConfig, PlainConfig, Prefix, ProtocolName, RouteConfig,
    ServiceConfig,
};
use pumice_wire::Protocol;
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
        zone: cluster.find_zone_name(Target::new(Role::Gateway, index)),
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
        Some((topology, node)) if topology.options.xdp => list_interfaces(topology, node).concat(),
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
        if plan.schedule.scenario().has_udp() {
            config.egress[0].protocols =
                Some([Protocol::Tcp, Protocol::Udp].map(ProtocolName).into());
        }
        // No flow may end while it waits for the sweep.
        let idle_timeout =
            DatagramService::DEFAULT_IDLE_TIMEOUT.max(Duration::from_micros(plan.get_time_limit()));
        (config.services).extend(
            plan.iter_udp_services()
                .map(|(name, address)| ServiceConfig {
                    protocol: Protocol::Udp,
                    idle_timeout: Some(idle_timeout.into()),
                    ..ServiceConfig::new(name, address.into())
                }),
        );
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
    let defaults = NodeConfig {
        plain: Some(PlainConfig::default()),
        services: vec![toml::from_str("name = ''\naddress = '0.0.0.0:1'")?],
        ..NodeConfig::default()
    };
    let mut document = toml::Value::try_from(&config)?;
    remove_defaults(&mut document, &toml::Value::try_from(defaults)?);
    std::fs::write(&config_path, toml::to_string(&document)?)?;
    anyhow::ensure!(
        document.try_into::<NodeConfig>()? == config,
        "{} lacks a key that is not a default",
        config_path.display()
    );
    Ok((config, config_path))
}

/// Removes the keys of `value` that equal those of `defaults`, since an older gateway refuses a key that it
/// does not know. The first item of an array in `defaults` has the defaults of every item.
fn remove_defaults(value: &mut toml::Value, defaults: &toml::Value) {
    match value {
        toml::Value::Table(table) => table.retain(|key, value| {
            let Some(default) = defaults.get(key) else {
                return true;
            };
            // The presence of this table enables plain peers.
            let is_needed = value != default || key == "plain";
            remove_defaults(value, default);
            is_needed
        }),
        toml::Value::Array(items) => {
            if let Some(default) = defaults.get(0) {
                items
                    .iter_mut()
                    .for_each(|item| remove_defaults(item, default));
            }
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_changed_keys_and_the_plain_table_remain() {
        let parse = |text: &str| toml::Value::Table(text.parse().unwrap());
        let defaults = parse(
            "a = 1\nb = 1\nplain = { c = 1 }\ncache = { d = 1 }\nservices = [{ e = 1, f = 1 }]",
        );
        let mut value = parse(
            "a = 1\nb = 2\nplain = { c = 1 }\ncache = { d = 1 }\nservices = [{ e = 1, f = 2 }]",
        );
        remove_defaults(&mut value, &defaults);
        assert_eq!(value, parse("b = 2\nplain = {}\nservices = [{ f = 2 }]"));
    }
}
