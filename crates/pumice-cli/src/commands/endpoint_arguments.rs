//! The options that the endpoint commands share.

use std::net::SocketAddr;
use std::path::PathBuf;

use pumice::{EndpointConfig, HostAddress};

#[derive(clap::Args)]
#[command(next_help_heading = "Endpoint")]
pub struct EndpointArguments {
    /// An endpoint configuration file. The options below override its keys
    #[arg(long, short, value_name = "FILE", required_unless_present = "gateways")]
    config: Option<PathBuf>,
    /// A gateway's data address or DNS name. Repeatable; one that is running is enough
    #[arg(
        long = "gateway",
        short,
        value_name = "HOST:PORT",
        value_delimiter = ','
    )]
    gateways: Vec<HostAddress>,
    /// The credential of an inside endpoint. Without one the endpoint is outside
    #[arg(long, value_name = "FILE")]
    credential: Option<PathBuf>,
    /// The zone of an inside endpoint, as in its gateways' `zone`
    #[arg(long, value_name = "NAME", value_parser = pumice_config::parse_name)]
    zone: Option<String>,
    /// The UDP address to bind [default: a free port, on loopback if the gateways are there]
    #[arg(long, value_name = "IP:PORT")]
    bind: Option<SocketAddr>,
}

impl EndpointArguments {
    pub fn load_config(self) -> anyhow::Result<EndpointConfig> {
        let mut config = match &self.config {
            Some(path) => EndpointConfig::load_with_gateways(path, self.gateways)?,
            None => EndpointConfig {
                gateways: self.gateways,
                ..EndpointConfig::default()
            },
        };
        config.credential = self.credential.or(config.credential);
        config.zone = self.zone.or(config.zone);
        config.bind = self.bind.or(config.bind);
        config
            .busy_poll
            .get_or_insert(pumice_io::BusyPoll::DEFAULT_TIMEOUT.into());
        Ok(config)
    }
}
