//! Pumice in Kubernetes: the controller, the node agent, the tuner and the gateway's launcher.
//!
//! Each command is a blocking loop on the main thread. A tokio runtime beside it follows the API server.

mod agent;
mod controller;
mod files;
mod gateway;
mod nodes;
mod probes;
mod programs;
mod service_spec;
mod settings;
mod tuner;
mod watches;

use std::process::ExitCode;

use clap::Parser;

/// Runs Pumice in Kubernetes. The Helm chart passes all options.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Give Services their addresses, and keep the gateways' configuration up to date
    Controller(controller::Arguments),
    /// Connect this node's pods to the gateways. A stop keeps all flows for the next process
    Agent(agent::Arguments),
    /// Write this node's gateway configuration, and run `pumice gateway` with it
    Gateway(gateway::Arguments),
    /// Raise the kernel settings of this node and its pods that keep a closed socket's data while no agent runs
    Tuner(tuner::Arguments),
    /// Remove the devices, rules and files that a node's stopped agent and gateway have left
    Cleanup(agent::StateArguments),
}

fn main() -> ExitCode {
    tracing_subscriber::fmt()
        .with_target(false)
        .with_writer(std::io::stderr)
        .init();
    let result = match Command::parse() {
        Command::Controller(arguments) => controller::run(&arguments),
        Command::Agent(arguments) => agent::run(&arguments),
        Command::Gateway(arguments) => gateway::run(&arguments),
        Command::Tuner(arguments) => tuner::run(&arguments),
        Command::Cleanup(arguments) => {
            agent::clean_up(&arguments).and_then(|()| gateway::clean_up())
        }
    };
    if let Err(error) = &result {
        tracing::error!("{error:#}");
    }
    ExitCode::from(u8::from(result.is_err()))
}
