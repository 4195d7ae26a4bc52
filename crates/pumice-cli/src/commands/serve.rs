//! `pumice serve`.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::process::ExitCode;

use pumice::HostAddress;
use pumice::offer::warn_of_unknown_service;
use pumice::proxy::{ProxySource, ServeProxy, UdpServeProxy, encode_local_header};
use pumice_config::ConfigDuration;

use super::endpoint_arguments::EndpointArguments;
use super::endpoint_metrics::MetricsArguments;
use super::endpoint_runtime::{notify_ready, run_proxy, wait_for_signals};
use super::offer_arguments::OfferArguments;
use crate::ArgumentError;

#[derive(clap::Args)]
#[command(after_help = "\
SIGTERM or Ctrl-C stops new connections and lets open ones finish. A second signal resets them.

Examples:
  pumice serve --gateway 127.0.0.1:7400 --credential backend-1.toml \\
      --service web --to 127.0.0.1:8000 --health-check /health
  pumice serve --gateway 127.0.0.1:7400 --credential backend-1.toml \\
      --service dns --protocol udp --to 127.0.0.1:53
  pumice serve --gateway 127.0.0.1:7400 --bind 127.0.0.1:7500 \\
      --address 198.51.100.1:5432 --to 127.0.0.1:5432")]
pub struct Arguments {
    /// Be a backend of this service, which the credential must name
    #[arg(long, short, value_name = "NAME", required_unless_present = "address")]
    service: Option<String>,
    /// Be the outside server at this inner address, which the gateways must route to --bind
    #[arg(long, value_name = "IP:PORT", conflicts_with = "service")]
    address: Option<SocketAddr>,
    /// The protocol of the service and of the local server [default: udp for NAME:udp/PORT, else tcp]
    #[arg(long, value_name = "PROTOCOL", ignore_case = true)]
    protocol: Option<ServerProtocol>,
    /// The local server
    #[arg(long, short, value_name = "HOST:PORT")]
    to: HostAddress,
    /// Start each connection with a PROXY protocol v2 header
    #[arg(long, value_name = "SOURCE", ignore_case = true, num_args = 0..=1, default_missing_value = "verified")]
    proxy_protocol: Option<HeaderSource>,
    /// How long connections may continue after SIGTERM
    #[arg(long, value_name = "DURATION", default_value = "30s")]
    drain_timeout: ConfigDuration,
    #[command(flatten)]
    endpoint: EndpointArguments,
    #[command(flatten)]
    metrics: MetricsArguments,
    #[command(flatten)]
    offer: OfferArguments,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum ServerProtocol {
    Tcp,
    Udp,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum HeaderSource {
    /// An inside client's own address, and the underlay address of any other (default)
    Verified,
    /// The client's own address, which an outside client can choose freely
    Client,
    /// The UDP address of the client's endpoint, which the handshake proves
    Underlay,
}

/// The protocol of `--protocol`, or that of the port in the service's `name`.
fn select_protocol(
    name: Option<&str>,
    option: Option<ServerProtocol>,
) -> Result<ServerProtocol, ArgumentError> {
    let Some((name, (_, port))) = name.and_then(|name| Some((name, name.split_once(':')?))) else {
        return Ok(option.unwrap_or(ServerProtocol::Tcp));
    };
    let protocol = match port.starts_with("udp/") {
        true => ServerProtocol::Udp,
        false => ServerProtocol::Tcp,
    };
    match option.is_none_or(|own| own == protocol) {
        true => Ok(protocol),
        false => Err(ArgumentError::from_cause(format!(
            "--service {name} and --protocol differ in their protocol"
        ))),
    }
}

/// The server of `--protocol udp`. It exits if another option needs TCP.
fn get_udp_server(arguments: &Arguments) -> SocketAddr {
    let message = match arguments.to.parse_literal() {
        _ if arguments.address.is_some() => "--protocol udp needs --service, and no --address\n",
        _ if arguments.proxy_protocol.is_some() => "--proxy-protocol needs --protocol tcp\n",
        None => "--protocol udp needs an IP address in --to, not a name\n",
        Some(address) => return address,
    };
    clap::Error::raw(clap::error::ErrorKind::ArgumentConflict, message).exit()
}

fn describe_listen_error(error: std::io::Error) -> anyhow::Error {
    match error.kind() {
        ErrorKind::PermissionDenied => ArgumentError::from_cause(error).into(),
        _ => anyhow::Error::new(error),
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let name = arguments.service.as_deref().map(str::to_ascii_lowercase);
    let protocol = select_protocol(name.as_deref(), arguments.protocol)?;
    let udp_server = (protocol == ServerProtocol::Udp).then(|| get_udp_server(&arguments));
    let config = arguments.endpoint.load_config()?;
    let proxy_protocol = arguments.proxy_protocol.map(|source| match source {
        HeaderSource::Verified => ProxySource::Verified,
        HeaderSource::Client => ProxySource::Client,
        HeaderSource::Underlay => ProxySource::Underlay,
    });
    let preamble = proxy_protocol.map_or(Vec::new(), |_| encode_local_header());
    arguments.offer.check_names(name.as_deref().as_slice())?;
    let offer = (arguments.offer).build_offer(name.as_deref(), &arguments.to, preamble)?;
    if arguments.address.is_some() && config.bind.is_none() {
        let message = "--address needs --bind: the UDP address that the gateways' route names\n";
        clap::Error::raw(clap::error::ErrorKind::MissingRequiredArgument, message).exit();
    }
    let policy = arguments.offer.build_reset_policy(name.as_deref());
    run_proxy(config, async |endpoint, stop_count| {
        let _metrics_server = arguments.metrics.start_proxy_server(&endpoint).await?;
        let listener = match arguments.address {
            Some(address) => endpoint.listen(address)?,
            None => {
                let (name, observed) = (arguments.service.unwrap_or_default(), endpoint.clone());
                let is_unknown = move |name: &str| observed.is_service_unknown(name);
                tokio::spawn(warn_of_unknown_service(name.clone(), is_unknown));
                if let Some(server) = udp_server {
                    let proxy = UdpServeProxy {
                        socket: (endpoint.bind_udp_service(&name, 0))
                            .map_err(describe_listen_error)?,
                        endpoint,
                        server,
                        offer: offer.spawn(),
                        drain_timeout: arguments.drain_timeout.0,
                    };
                    notify_ready();
                    return Ok(proxy
                        .run_with_policy(policy, wait_for_signals(stop_count, 1))
                        .await?);
                }
                (endpoint.listen_service(&name, 0)).map_err(describe_listen_error)?
            }
        };
        let proxy = ServeProxy {
            endpoint,
            listener,
            server: arguments.to,
            proxy_protocol,
            offer: offer.spawn(),
            drain_timeout: arguments
                .offer
                .extend_drain_timeout(arguments.drain_timeout.0),
        };
        notify_ready();
        Ok(proxy
            .run_with_policy(policy, wait_for_signals(stop_count, 1))
            .await?)
    })
}
