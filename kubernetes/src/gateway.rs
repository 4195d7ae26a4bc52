//! `pumice-kubernetes gateway`, which starts a gateway on a node's own network.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, ensure};
use pumice_config::{ExistingFile, load_toml, write_secret_file};
use pumice_node::config::PlainConfig;
use serde_json::json;

use crate::nodes::NodeArguments;
use crate::programs::{format_family, format_table_deletion, run_nft};
use crate::settings::{ADMIN_PORT, CONTROL_PORT, DATA_PORT, Settings, is_ipv4};
use crate::watches::ApiServer;

const TABLE_NAME: &str = "pumice-gateway";

#[derive(clap::Args)]
pub struct Arguments {
    /// The chart's settings
    #[arg(long, value_name = "FILE")]
    settings: PathBuf,
    /// Further keys of the gateway, such as [floating]
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The cluster's key file
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// The token of the admin API
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// Where the gateway saves the cluster configuration
    #[arg(long, value_name = "DIRECTORY")]
    state_directory: PathBuf,
    /// Where to write gateway.toml, and admin.curl for the probes
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    #[command(flatten)]
    node: NodeArguments,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let settings = Settings::load(&arguments.settings)?;
    let zone = (arguments.node).load_zone(&ApiServer::new()?, &arguments.state_directory)?;
    let admin_address = SocketAddr::new(arguments.node.node_address, ADMIN_PORT);
    let peers = (settings.gateway_addresses.iter()).map(|&ip| SocketAddr::new(ip, CONTROL_PORT));
    let derived_keys = json!({
        "listen": SocketAddr::new(arguments.node.node_address, DATA_PORT),
        "peers": Vec::from_iter(peers),
        "admin": admin_address,
        "admin_token_file": arguments.token_file,
        "key_file": arguments.key_file,
        "state_directory": arguments.state_directory,
        "path_mtu": settings.path_mtu,
    });
    let mut config: toml::Table = load_toml(&arguments.config)?;
    let zone_key = zone.map(|zone| ("zone".to_owned(), zone.into()));
    let derived_keys: toml::Table = serde_json::from_value(derived_keys)?;
    for (key, value) in derived_keys.into_iter().chain(zone_key) {
        ensure!(
            config.insert(key.clone(), value).is_none(),
            "gateways.config: the chart sets `{key}` itself"
        );
    }
    let plain = config.entry("plain").or_insert(toml::Table::new().into());
    let plain: PlainConfig = (plain.clone().try_into()).context("gateways.config: `plain`")?;
    run_nft(&format_untracked_rules(&settings, &plain.device))?;

    // A probe's HTTP headers cannot come from a Secret.
    let token = pumice_config::load_secret_text(&arguments.token_file)?;
    let curl_options = format!(
        "header = \"Authorization: Bearer {}\"\nconnect-to = \"::{admin_address}\"\n",
        token.trim()
    );
    let directory = &arguments.output_directory;
    let config_path = directory.join("gateway.toml");
    for (path, text) in [
        (&directory.join("admin.curl"), curl_options),
        (&config_path, toml::to_string(&config)?),
    ] {
        write_secret_file(path, &text, ExistingFile::Replace)?;
    }
    let mut command = Command::new("pumice");
    Err(command
        .args(["gateway", "--config"])
        .arg(config_path)
        .exec())
    .context("cannot run `pumice gateway`")
}

pub fn clean_up() -> anyhow::Result<()> {
    pumice_node::clean_up_host(&PlainConfig::default().device)
        .context("cannot clean up after the gateway")?;
    run_nft(&format_table_deletion(TABLE_NAME))
}

/// A gateway sees flows in midstream and in one direction. Connection tracking would call their packets
/// invalid, which many nodes' firewalls drop. The chain precedes the reassembly at priority -400, which would hold
/// the fragments that routers spread over gateways.
/// The gateway's routes select the TCP and ICMP of the addresses that `settings` lack, such as retired ones.
fn format_untracked_rules(settings: &Settings, device: &str) -> String {
    let rules = String::from_iter(settings.iter_public_prefixes().map(|prefix| {
        format!(
            "{} daddr {} notrack\n",
            format_family(is_ipv4(prefix)),
            prefix.0
        )
    }));
    format!(
        "{}table inet {TABLE_NAME} {{
            chain prerouting {{
                type filter hook prerouting priority -450;
                iifname {device:?} notrack
                {rules}
                fib daddr oifname {device:?} notrack
            }}
        }}\n",
        format_table_deletion(TABLE_NAME)
    )
}
