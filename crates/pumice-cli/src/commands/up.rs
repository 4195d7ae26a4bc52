//! `pumice up`.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Context;
use pumice::EndpointConfig;
use pumice_config::{ConfigDuration, ConfigError};
use pumice_node::local_cluster::LocalCluster;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
#[command(after_help = "\
It prints the commands that put a server behind the cluster and connect to it. Kill any of its
gateways: connections carry on, and the gateway is restarted empty.

Example:
  pumice up --gateways 3")]
pub struct Arguments {
    /// The number of gateway processes, up to 64
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=64))]
    gateways: u8,
    /// A new or empty directory for keys, configurations and logs [default: a temporary one]
    #[arg(long, short)]
    directory: Option<PathBuf>,
    /// How long a gateway that has exited stays down
    #[arg(long, value_name = "DURATION", default_value = "2s")]
    restart_delay: ConfigDuration,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let is_stopping = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, is_stopping.clone())?;
    }
    let temporary_directory;
    let directory = match &arguments.directory {
        Some(directory) => create_empty_directory(directory)?,
        None => {
            temporary_directory = tempfile::Builder::new().prefix("pumice-").tempdir()?;
            temporary_directory.path()
        }
    };
    let (program, template) = (std::env::current_exe()?, LocalCluster::create_template());
    let mut cluster =
        LocalCluster::start(&program, directory, template, arguments.gateways.into())?;
    let client = EndpointConfig {
        gateways: cluster
            .get_data_addresses()
            .into_iter()
            .map(Into::into)
            .collect(),
        ..EndpointConfig::default()
    };
    let backend = EndpointConfig {
        credential: Some(cluster.issue_credential("backend", &[LocalCluster::SERVICE_NAME])?),
        ..client.clone()
    };
    for (name, config) in [("client.toml", client), ("backend.toml", backend)] {
        fs::write(directory.join(name), toml::to_string(&config)?)?;
    }
    print_instructions(&cluster, directory)?;

    let mut pending_restarts = Vec::new();
    while !is_stopping.load(Ordering::Relaxed) {
        thread::sleep(POLL_INTERVAL);
        for (index, status) in cluster.reap_gateways()? {
            writeln!(std::io::stdout(), "gateway {index} exited ({status})")?;
            pending_restarts.push((index, Instant::now()));
        }
        let is_due =
            |(_, exit_time): &mut (_, Instant)| exit_time.elapsed() >= arguments.restart_delay.0;
        for (index, _) in pending_restarts.extract_if(.., is_due) {
            cluster.restart_gateway(index)?;
            print_gateway(&cluster, index)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn create_empty_directory(directory: &Path) -> anyhow::Result<&Path> {
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    if directory.read_dir()?.next().is_some() {
        return Err(ConfigError::for_file(directory, "the directory is not empty").into());
    }
    Ok(directory)
}

fn print_gateway(cluster: &LocalCluster, index: usize) -> std::io::Result<()> {
    let gateway = &cluster.gateways()[index];
    let (address, process_id) = (gateway.config.listen, gateway.get_process_id().unwrap_or(0));
    writeln!(
        std::io::stdout(),
        "gateway {index} is ready at {address}, pid {process_id}"
    )
}

fn print_instructions(cluster: &LocalCluster, directory: &Path) -> anyhow::Result<()> {
    (0..cluster.gateways().len()).try_for_each(|index| print_gateway(cluster, index))?;
    let quote_path = |path: &Path| -> anyhow::Result<String> {
        Ok(shlex::try_quote(&std::path::absolute(path)?.to_string_lossy())?.into_owned())
    };
    let program = quote_path(&std::env::current_exe()?)?;
    let backend = quote_path(&directory.join("backend.toml"))?;
    let client = quote_path(&directory.join("client.toml"))?;
    let (service, address) = (LocalCluster::SERVICE_NAME, LocalCluster::SERVICE_ADDRESS);
    let (directory, process_id) = (directory.display(), cluster.gateways()[0].get_process_id());
    writeln!(
        std::io::stdout(),
        "\nKeys, configurations and logs are in {directory}\n\n\
         With any TCP server on port 8000, run each of these in its own terminal:\n  \
         {program} serve --config {backend} --service {service} --to 127.0.0.1:8000\n  \
         {program} connect --config {client} --listen 8080 --to {address}\n\n\
         Port 8080 then reaches that server through the cluster. Kill gateways while you use it:\n  \
         kill -KILL {}\n\n\
         A gateway that exits is restarted empty. Ctrl-C stops the cluster.",
        process_id.unwrap_or(0),
    )?;
    Ok(())
}
