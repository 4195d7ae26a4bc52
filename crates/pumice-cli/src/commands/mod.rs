//! One module for each command group.

mod admin_arguments;
mod agent;
mod completions;
mod config;
mod connect;
mod credential;
mod endpoint_arguments;
pub mod endpoint_metrics;
mod endpoint_runtime;
mod evict;
mod explain;
mod flow_log;
mod flows;
mod gateway;
mod init;
mod key;
#[cfg(feature = "lab")]
mod lab;
#[cfg(not(feature = "lab"))]
mod lab_program;
mod offer_arguments;
mod reload;
mod resilient_routes;
mod serve;
#[cfg(feature = "lab")]
mod sim;
mod status;
mod trace;
mod up;

use std::process::ExitCode;

#[cfg(not(feature = "lab"))]
use self::{lab_program as lab, lab_program as sim};

/// The command groups.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Write new cluster keys and a gateway configuration
    Init(init::Arguments),
    /// Run a gateway
    Gateway(gateway::Arguments),
    /// Hold the routes of a gateway's `[announce]` table. The gateway starts this itself
    #[command(name = pumice_node::WATCHDOG_COMMAND, hide = true)]
    Watchdog,
    /// On a Linux router, keep other gateways' flows where they are when one gateway leaves
    ResilientRoutes(resilient_routes::Arguments),
    /// Run a local cluster to try the proxy pair with
    Up(up::Arguments),
    /// Carry local TCP connections through the cluster
    Connect(connect::Arguments),
    /// Carry connections from the cluster to a local TCP server
    Serve(Box<serve::Arguments>),
    /// Carry the connections of unmodified programs through a TUN device
    Agent(Box<agent::Arguments>),
    /// Show the gateways, services and backends of a cluster
    Status(status::Arguments),
    /// List the flows of the cluster, or reset them
    Flows(flows::Arguments),
    /// Say where a connection would go, and why
    Explain(explain::Arguments),
    /// Print every gateway's decisions about one client, live
    Trace(trace::Arguments),
    /// Find who held a public address and port at a given time
    FlowLog(flow_log::Arguments),
    /// Make a running gateway read its configuration and key file again
    Reload(reload::Arguments),
    /// Declare an endpoint, a gateway or a zone dead, so that its flows are reset at once
    Evict(evict::Arguments),
    /// Rotate the cluster secret
    #[command(subcommand)]
    Key(key::Command),
    /// Manage the credentials of inside endpoints
    #[command(subcommand)]
    Credential(credential::Command),
    /// Change, show or roll back the cluster configuration, and check files
    #[command(subcommand)]
    Config(config::Command),
    /// Kill every gateway of a local cluster under load, and check that no flow breaks
    #[command(after_help = "Example:\n  pumice demo --html report.html")]
    Demo(lab::RunOutputs),
    /// Rehearse failures on real processes
    #[command(after_help = "Example:\n  pumice lab run scenarios/smoke.toml")]
    Lab(lab::Arguments),
    /// Check the promises on simulated clusters with random faults
    Sim(sim::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    /// Runs the command. An error exits with 2 if a `ConfigError` caused it, and with 1 otherwise.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Init(arguments) => init::run(arguments),
            Self::Gateway(arguments) => gateway::run(arguments),
            Self::Watchdog => gateway::run_watchdog(),
            Self::ResilientRoutes(arguments) => resilient_routes::run(arguments),
            Self::Up(arguments) => up::run(arguments),
            Self::Connect(arguments) => connect::run(arguments),
            Self::Serve(arguments) => serve::run(*arguments),
            Self::Agent(arguments) => agent::run(*arguments),
            Self::Status(arguments) => status::run(arguments),
            Self::Flows(arguments) => flows::run(arguments),
            Self::Explain(arguments) => explain::run(arguments),
            Self::Trace(arguments) => trace::run(arguments),
            Self::FlowLog(arguments) => flow_log::run(arguments),
            Self::Reload(arguments) => reload::run(arguments),
            Self::Evict(arguments) => evict::run(arguments),
            Self::Key(command) => key::run(command),
            Self::Credential(command) => credential::run(command),
            Self::Config(command) => config::run(command),
            Self::Demo(outputs) => lab::run_demo(outputs),
            Self::Lab(arguments) => lab::run(arguments),
            Self::Sim(arguments) => sim::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
