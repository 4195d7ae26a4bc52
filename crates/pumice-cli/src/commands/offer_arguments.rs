//! The weight and health check options of `serve` and `agent`.

use std::num::NonZeroU32;
use std::path::PathBuf;

use pumice::DEFAULT_WEIGHT;
use pumice::HostAddress;
use pumice::health::{HealthCheck, HttpPath};
use pumice::offer::OfferSource;
use pumice_config::ConfigDuration;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Weight and health")]
pub struct OfferArguments {
    /// This backend's share of new connections
    #[arg(long, default_value_t = DEFAULT_WEIGHT)]
    weight: u16,
    /// A file whose number replaces --weight while it exists. It is read every second
    #[arg(long, value_name = "FILE")]
    weight_file: Option<PathBuf>,
    /// Take new connections only while the server passes a check: `tcp`, or an HTTP path such as /health
    #[arg(long, value_name = "tcp|PATH", value_parser = parse_check_kind)]
    health_check: Option<CheckKind>,
    /// The TCP address to check [default: the server's]
    #[arg(long, value_name = "HOST:PORT", requires = "health_check")]
    health_address: Option<HostAddress>,
    /// The time between checks
    #[arg(
        long,
        value_name = "DURATION",
        default_value = "2s",
        requires = "health_check"
    )]
    health_interval: ConfigDuration,
    /// A check that takes longer has failed
    #[arg(
        long,
        value_name = "DURATION",
        default_value = "2s",
        requires = "health_check"
    )]
    health_timeout: ConfigDuration,
    /// The consecutive passes that make the server healthy
    #[arg(
        long,
        value_name = "COUNT",
        default_value = "2",
        requires = "health_check"
    )]
    health_rise: NonZeroU32,
    /// The consecutive failures that make the server unhealthy
    #[arg(
        long,
        value_name = "COUNT",
        default_value = "3",
        requires = "health_check"
    )]
    health_fall: NonZeroU32,
}

#[derive(Clone)]
struct CheckKind(Option<HttpPath>);

fn parse_check_kind(text: &str) -> Result<CheckKind, String> {
    match text.eq_ignore_ascii_case("tcp") {
        true => Ok(CheckKind(None)),
        false => text.parse().map(|path| CheckKind(Some(path))),
    }
}

impl OfferArguments {
    /// The check is of `server` unless another address is given, and starts with `preamble`.
    pub fn build_offer(self, server: &HostAddress, preamble: Vec<u8>) -> OfferSource {
        OfferSource {
            weight: self.weight,
            weight_file: self.weight_file.clone(),
            health_check: self.build_check(server, preamble),
        }
    }

    /// The configured check. `preamble` is sent only if the check goes to the port of `server`.
    fn build_check(self, server: &HostAddress, preamble: Vec<u8>) -> Option<HealthCheck> {
        let address = self.health_address.unwrap_or_else(|| server.clone());
        Some(HealthCheck {
            http_path: self.health_check?.0,
            preamble: if address.get_port() == server.get_port() {
                preamble
            } else {
                Vec::new()
            },
            address,
            interval: self.health_interval.0,
            timeout: self.health_timeout.0,
            rise_count: self.health_rise,
            fall_count: self.health_fall,
        })
    }
}
