//! The options of the commands that use a gateway's admin API.

use std::path::{Path, PathBuf};
use std::time::Duration;

use pumice_config::ConfigError;
use pumice_node::admin::{AdminClient, AdminToken};
use pumice_node::config::{AdminAddress, NodeConfig};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A gateway may delay a change until a release, and its answer until its disk has it.
pub const CHANGE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
#[command(next_help_heading = "Gateway")]
pub struct AdminArguments {
    /// The gateway's admin API: IP:PORT or unix:PATH
    #[arg(long, short, value_name = "ADDRESS", default_value = "127.0.0.1:7402")]
    admin: AdminAddress,
    /// A file with the admin token, if the gateway requires one
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Take the address and the token from this gateway configuration
    #[arg(long, short, value_name = "FILE", conflicts_with_all = ["admin", "token_file"])]
    config: Option<PathBuf>,
}

impl AdminArguments {
    pub fn get_config_path(&self) -> Option<&Path> {
        self.config.as_deref()
    }

    pub fn create_client(&self) -> Result<AdminClient, ConfigError> {
        match &self.config {
            Some(path) => create_client_for(path, &NodeConfig::load(path)?, None),
            None => create_client(self.admin.clone(), self.token_file.as_deref()),
        }
    }
}

/// A client with the token of `config`, from the file at `path`, for `address` or else for its own admin API.
pub fn create_client_for(
    path: &Path,
    config: &NodeConfig,
    address: Option<AdminAddress>,
) -> Result<AdminClient, ConfigError> {
    let address = (address.or(config.admin.clone()))
        .ok_or_else(|| ConfigError::for_key(path, "admin", "the gateway has no admin API"))?;
    create_client(address, config.admin_token_file.as_deref())
}

fn create_client(
    address: AdminAddress,
    token_path: Option<&Path>,
) -> Result<AdminClient, ConfigError> {
    Ok(AdminClient {
        address,
        token: token_path.map(AdminToken::load).transpose()?,
        timeout: REQUEST_TIMEOUT,
    })
}
