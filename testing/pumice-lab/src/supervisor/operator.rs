//! Gives the scenario's commands to the gateways, through the interfaces that an operator uses.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;
use std::{fs, process, thread};

use anyhow::{Context as _, ensure};
use pumice_check::{Command, Micros, Operation, Role, RotationStep, Target};
use pumice_config::ExistingFile;
use pumice_gateway::ClusterKeys;
use pumice_io::kill_on_parent_exit;
use pumice_node::admin::AdminClient;
use pumice_node::keys::{load_keys, save_keys};

use super::gateway_config::get_admin_address;
use super::{Context, Input};
use crate::rotation::apply_rotation_step;
use crate::{HostList, Placement};

const RELOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the key file of this machine's gateways. It is a copy, since a rotation rewrites it.
pub(super) fn get_key_path(run_directory: &Path) -> PathBuf {
    run_directory.join("gateway-keys.toml")
}

#[derive(Clone)]
pub(super) struct Operator {
    placement: Arc<Placement>,
    hosts: HostList,
    machine_index: usize,
    executable: PathBuf,
    run_directory: PathBuf,
    keys: ClusterKeys,
}

impl Operator {
    /// Writes the gateways' key file, and starts a thread that takes the indices of events with commands.
    /// It answers each with an [`Input::CommandResult`]. They run in turn, but an eviction delays no other.
    pub fn start(context: &Context) -> anyhow::Result<Sender<usize>> {
        let mut operator = Self {
            placement: Arc::clone(&context.placement),
            hosts: context.spec.hosts.clone(),
            machine_index: context.spec.machine_index,
            executable: context.executable.clone(),
            run_directory: context.run_directory.clone(),
            keys: load_keys(&context.spec.key_file)?,
        };
        operator.write_keys()?;
        let ((sender, events), inputs) = (channel::<usize>(), context.input_sender.clone());
        thread::spawn(move || {
            for event in events {
                let inputs = inputs.clone();
                let run_command = move |operator: &mut Self| {
                    // The supervisor has ended if nothing receives the result.
                    let _ = inputs.send(Input::CommandResult(event, operator.run_event(event)));
                };
                let operation = &operator.placement.plan.schedule.events()[event].operation;
                if matches!(operation, Operation::Command(Command::Evict { .. })) {
                    let mut operator = operator.clone();
                    thread::spawn(move || run_command(&mut operator));
                } else {
                    run_command(&mut operator);
                }
            }
        });
        Ok(sender)
    }

    fn run_event(&mut self, index: usize) -> anyhow::Result<()> {
        let event = self.placement.plan.schedule.events()[index].clone();
        match event.operation {
            Operation::Command(Command::Evict { targets, zone }) => {
                self.evict_target(event.at, targets[0], zone.is_some())
            }
            Operation::Command(Command::Reconfigure(number)) => {
                self.reconfigure_cluster(event.at, number)
            }
            Operation::Command(Command::RotateSecret(step)) => self.rotate_secret(event.at, step),
            _ => Ok(()),
        }
        .with_context(|| format!("the command of events[{}] failed", event.source_index))
    }

    /// Evicts `target`, or with `is_whole_zone` its zone.
    fn evict_target(
        &self,
        time: Micros,
        target: Target,
        is_whole_zone: bool,
    ) -> anyhow::Result<()> {
        let Some(gateway) = self.select_gateway(time)? else {
            return Ok(());
        };
        let plan = &self.placement.plan;
        let zone = plan.schedule.scenario().cluster.find_zone_name(target);
        let (option, value) = match (zone.filter(|_| is_whole_zone), target.role) {
            (Some(name), _) => ("--zone", name),
            (None, Role::Gateway) => (
                "--gateway",
                plan.options.gateways[&target.index].data.to_string(),
            ),
            (None, _) => {
                let lifetime = (plan.timeline.find_latest_lifetime(target, time))
                    .with_context(|| format!("{target} has not run"))?;
                ("--endpoint", lifetime.endpoint_id.0.to_string())
            }
        };
        self.run_pumice(gateway, &["evict", option, &value])
            .map(drop)
    }

    /// Adds a service, and removes the one that the previous change added.
    fn reconfigure_cluster(&self, time: Micros, number: u32) -> anyhow::Result<()> {
        let Some(gateway) = self.select_gateway(time)? else {
            return Ok(());
        };
        let mut config: toml::Table = self.run_pumice(gateway, &["config", "show"])?.parse()?;
        let plan = &self.placement.plan;
        let service_count = plan.schedule.scenario().cluster.services;
        let name = format!("added-{number}");
        let address = plan.get_service_address(service_count + number).to_string();
        let services = config
            .entry("services")
            .or_insert(toml::Value::Array(Vec::new()));
        let services = services
            .as_array_mut()
            .context("`services` is not an array")?;
        let is_added = |service: &toml::Value| {
            service["name"]
                .as_str()
                .is_some_and(|name| name.starts_with("added-"))
        };
        services.retain(|service| !is_added(service));
        services.push(
            toml::toml! { name = name
            address = address }
            .into(),
        );
        let path = self.run_directory.join("cluster.toml");
        fs::write(&path, config.to_string())?;
        self.run_pumice(gateway, &["config", "apply", &path.to_string_lossy()])
            .map(drop)
    }

    fn rotate_secret(&mut self, time: Micros, step: RotationStep) -> anyhow::Result<()> {
        if !apply_rotation_step(&mut self.keys, step) {
            return Ok(());
        }
        self.write_keys()?;
        let serving_gateways = self.iter_serving_gateways(time);
        // One failure must not leave the later gateways with the old keys.
        let mut result = Ok(());
        for gateway in serving_gateways.filter(|&gateway| self.is_local(gateway)) {
            let reload = AdminClient::new(
                get_admin_address(&self.run_directory, gateway),
                RELOAD_TIMEOUT,
            )
            .post_json::<serde_json::Value>("/reload", &())
            .with_context(|| format!("gateway:{gateway} did not reload for the step `{step}`"));
            result = result.and(reload.map(drop));
        }
        result
    }

    fn write_keys(&self) -> anyhow::Result<()> {
        Ok(save_keys(
            &get_key_path(&self.run_directory),
            &self.keys,
            ExistingFile::Replace,
        )?)
    }

    /// Yields the gateways that are announced at `time`, and neither killed nor paused.
    fn iter_serving_gateways(&self, time: Micros) -> impl Iterator<Item = u32> {
        let routes = &self.placement.plan.routes;
        let gateways = routes.iter_announced_gateways(time);
        (gateways.filter(move |&gateway| routes.is_live(gateway, time))).map(u32::from)
    }

    fn is_local(&self, gateway: u32) -> bool {
        self.placement.gateway_machines[&gateway] == self.machine_index
    }

    /// Returns the one gateway of the cluster that takes a command at `time`, if it is on this machine.
    fn select_gateway(&self, time: Micros) -> anyhow::Result<Option<u32>> {
        let is_supervised = |gateway: &u32| {
            !self.hosts.machines[self.placement.gateway_machines[gateway]].is_external
        };
        let gateway = (self
            .iter_serving_gateways(time)
            .filter(is_supervised)
            .last())
        .context("no gateway that the lab started is running")?;
        Ok(self.is_local(gateway).then_some(gateway))
    }

    /// Runs a subcommand against `gateway`, and returns its output.
    fn run_pumice(&self, gateway: u32, arguments: &[&str]) -> anyhow::Result<String> {
        let mut command = process::Command::new(&self.executable);
        let address = get_admin_address(&self.run_directory, gateway).to_string();
        command.args(arguments).args(["--admin", &address]);
        let output = kill_on_parent_exit(&mut command).output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "`pumice {}` ended with {}: {}",
            arguments.join(" "),
            output.status,
            message.trim()
        );
        Ok(String::from_utf8(output.stdout)?)
    }
}
