//! `pumice connect`.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::process::ExitCode;

use anyhow::Context;
use pumice::proxy::ConnectProxy;
use pumice_config::ConfigDuration;
use tokio::net::{TcpListener, TcpSocket};

use super::endpoint_arguments::EndpointArguments;
use super::endpoint_metrics::MetricsArguments;
use super::endpoint_runtime::{notify_ready, run_proxy, wait_for_signals};
use crate::ArgumentError;

/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG_LENGTH: u32 = 4096;

#[derive(clap::Args)]
#[command(after_help = "\
SIGTERM or Ctrl-C lets open connections finish, and a second signal resets them.

Example:
  pumice connect --gateway 127.0.0.1:7400 --listen 8080 --to 192.0.2.1:80
  curl http://127.0.0.1:8080/")]
pub struct Arguments {
    /// The TCP address that local programs connect to. A port alone is on 127.0.0.1
    #[arg(long, short, value_name = "[IP:]PORT", value_parser = parse_listen_address)]
    listen: SocketAddr,
    /// A service address or, with a credential, an outside server
    #[arg(long, short, value_name = "IP:PORT")]
    to: SocketAddr,
    /// How long connections may continue after SIGTERM
    #[arg(long, value_name = "DURATION", default_value = "30s")]
    drain_timeout: ConfigDuration,
    #[command(flatten)]
    endpoint: EndpointArguments,
    #[command(flatten)]
    metrics: MetricsArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.endpoint.load_config()?;
    run_proxy(config, async |endpoint, stop_count| {
        let listener = bind_listener(arguments.listen)
            .with_context(|| format!("--listen: cannot bind {}", arguments.listen))?;
        let proxy = ConnectProxy {
            endpoint,
            listener,
            destination: arguments.to,
            drain_timeout: arguments.drain_timeout.0,
        };
        tracing::info!(address = %proxy.listener.local_addr()?, to = %arguments.to, "listening");
        let _metrics_server = arguments
            .metrics
            .start_proxy_server(&proxy.endpoint)
            .await?;
        notify_ready();
        (proxy.run(wait_for_signals(stop_count, 1)).await).map_err(|error| match error.kind() {
            // The credential has no address with the IP version of `--to`.
            ErrorKind::AddrNotAvailable => ArgumentError::from_cause(error).into(),
            _ => error.into(),
        })
    })
}

fn parse_listen_address(text: &str) -> Result<SocketAddr, String> {
    (text
        .parse()
        .map(|port: u16| (Ipv4Addr::LOCALHOST, port).into()))
    .or_else(|_| text.parse())
    .map_err(|_| "expected PORT, IP:PORT or [IPV6]:PORT".to_owned())
}

fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()?
    } else {
        TcpSocket::new_v6()?
    };
    socket.set_reuseaddr(true)?;
    ConnectProxy::prepare_listener(&socket)?;
    socket.bind(address)?;
    socket.listen(BACKLOG_LENGTH)
}
