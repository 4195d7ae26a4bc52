//! The arguments and the runtime that the endpoint commands share.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::ExitCode;

use pumice::health::{HealthCheck, HttpPath};
use pumice::{Endpoint, EndpointConfig, HostAddress};
use pumice_config::ConfigDuration;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

/// How long an endpoint may go unanswered before a warning says so.
const READY_WARNING_DELAY: std::time::Duration = std::time::Duration::from_secs(3);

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
    /// The UDP address to bind [default: a free port, on loopback if the gateways are there]
    #[arg(long, value_name = "IP:PORT")]
    bind: Option<SocketAddr>,
}

impl EndpointArguments {
    pub fn load_config(self) -> anyhow::Result<EndpointConfig> {
        let file_config = self
            .config
            .as_deref()
            .map(EndpointConfig::load)
            .transpose()?;
        let mut config = file_config.unwrap_or_default();
        if !self.gateways.is_empty() {
            config.gateways = self.gateways;
        }
        config.credential = self.credential.or(config.credential);
        config.bind = self.bind.or(config.bind);
        Ok(config)
    }
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Health")]
pub struct HealthArguments {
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

impl HealthArguments {
    /// The configured check. `preamble` is sent only if the check goes to `server`.
    pub fn build_check(self, server: &HostAddress, preamble: Vec<u8>) -> Option<HealthCheck> {
        let address = self.health_address.unwrap_or_else(|| server.clone());
        Some(HealthCheck {
            http_path: self.health_check?.0,
            preamble: if address == *server {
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

/// The first SIGTERM or SIGINT.
pub struct ShutdownSignal(watch::Receiver<bool>);

impl ShutdownSignal {
    pub async fn wait(mut self) {
        // The sender is dropped only with the runtime.
        let _ = self.0.wait_for(|is_requested| *is_requested).await;
    }
}

/// Runs `command` until it ends or a second signal arrives.
///
/// One thread carries all connections: they share the endpoint's one socket and lock, so more
/// threads would only add wake-ups.
pub fn run_until_second_signal<F>(
    command: impl FnOnce(ShutdownSignal) -> F,
) -> anyhow::Result<ExitCode>
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    pumice_io::raise_open_file_limit()?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let mut terminations = signal(SignalKind::terminate())?;
        let mut interrupts = signal(SignalKind::interrupt())?;
        let (sender, receiver) = watch::channel(false);
        let mut task = tokio::spawn(command(ShutdownSignal(receiver)));
        loop {
            tokio::select! {
                result = &mut task => return result?.map(|()| ExitCode::SUCCESS),
                _ = terminations.recv() => {}
                _ = interrupts.recv() => {}
            }
            anyhow::ensure!(
                !sender.send_replace(true),
                "a second signal interrupted the drain"
            );
        }
    })
}

/// Starts an endpoint, and logs when the cluster has answered it or fails to.
pub async fn start_endpoint(config: EndpointConfig) -> anyhow::Result<Endpoint> {
    let endpoint = Endpoint::start(config).await?;
    let observed = endpoint.clone();
    tokio::spawn(async move {
        if tokio::time::timeout(READY_WARNING_DELAY, observed.wait_ready())
            .await
            .is_err()
        {
            tracing::warn!(
                "no gateway has answered yet; check the gateway addresses, and that the \
                 credential is from this cluster"
            );
        }
        if observed.wait_ready().await.is_ok() {
            tracing::info!(underlay = %observed.underlay_address(), "the endpoint is ready");
        }
    });
    Ok(endpoint)
}
