//! `pumice config`.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use pumice_node::config::NodeConfig;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Validate a gateway's configuration and key file, without opening a socket
    #[command(after_help = "Example:\n  pumice config check --config gateway.toml")]
    Check {
        /// The configuration file
        #[arg(long, short, value_name = "FILE")]
        config: PathBuf,
    },
}

pub fn run(Command::Check { config: path }: Command) -> anyhow::Result<ExitCode> {
    let config = NodeConfig::load(&path)?;
    config.load_admin_token()?;
    let settings = config.load_settings(&path)?;
    writeln!(
        std::io::stdout(),
        "{} is valid (services: {}, public addresses: {}, routes: {}, sealing key: {}).",
        path.display(),
        settings.services.len(),
        settings.public_addresses.len(),
        settings.routes.len(),
        settings.keys.sealing_key_id,
    )?;
    Ok(ExitCode::SUCCESS)
}
