//! The gateways of an external host, to which the lab applies no event.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use pumice_check::{Scenario, Schedule};
use pumice_io::kill_on_parent_exit;

use super::gateway_config::write_gateway_config;
use crate::trunk::GatewayNetwork;
use crate::{HostList, Placement};

/// Writes, for each gateway of the machine `machine_index`, a configuration file in
/// `output_directory`. Returns their paths in the order of the gateways' indices.
pub fn write_gateway_configs(
    scenario: &Scenario,
    (hosts, machine_index): (&HostList, usize),
    key_file: &Path,
    output_directory: &Path,
) -> anyhow::Result<Vec<PathBuf>> {
    let placement = Placement::new(Schedule::new(scenario.clone())?, hosts)?;
    let key_file = std::path::absolute(key_file)?;
    let directory = std::path::absolute(output_directory)?;
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    (placement.iter_gateways(machine_index))
        .map(|index| Ok(write_gateway_config(&placement, hosts, index, &key_file, &directory)?.1))
        .collect()
}

/// Runs `executable` as a gateway for each of the `config_paths` that [`write_gateway_configs`]
/// returned, behind the trunk if `hosts` has one, until all have exited.
pub fn run_external_gateways(
    scenario: &Scenario,
    (hosts, machine_index): (&HostList, usize),
    executable: &Path,
    config_paths: &[PathBuf],
) -> anyhow::Result<()> {
    let placement = Placement::new(Schedule::new(scenario.clone())?, hosts)?;
    let mut gateways = Vec::new();
    for (index, path) in placement.iter_gateways(machine_index).zip(config_paths) {
        let network = GatewayNetwork::create(&placement, index)?;
        let _namespace = network.as_ref().map(GatewayNetwork::connect_gateway);
        let mut command = Command::new(executable);
        command.args(["gateway", "--config"]).arg(path);
        gateways.push((index, kill_on_parent_exit(&mut command).spawn()?, network));
    }
    for (index, child, _) in &mut gateways {
        let status = child.wait()?;
        ensure!(status.success(), "gateway {index} ended with {status}");
    }
    Ok(())
}
