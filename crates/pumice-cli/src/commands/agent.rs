//! `pumice agent`.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::process::ExitCode;

use pumice::StartError;
use pumice_config::{ConfigDuration, ServicePorts, parse_service_name};
use pumice_node::config::Prefix;
use pumice_tun::{TunAgent, TunConfig, TunError, TunInstance, TunListener, remove_instance};
use pumice_wire::{EnrollmentError, Protocol};

use super::endpoint_arguments::EndpointArguments;
use super::endpoint_metrics::MetricsArguments;
use super::endpoint_runtime::{notify_ready, run_with_stop_count, wait_for_signals};
use super::offer_arguments::OfferArguments;
use crate::ArgumentError;

#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    after_help = "\
The inside end of a connection needs the agent, the proxy or the library. The other may be plain.

SIGTERM or Ctrl-C lets open connections finish and removes the device. A second signal resets them.
To restart or upgrade the agent without breaking them, send SIGKILL and start it again.

Examples:
  pumice agent --gateway 10.1.0.1:7400 --credential db-1.toml --service db=5432 --health-check tcp
  pumice agent --gateway 10.1.0.1:7400 --route 192.0.2.1"
)]
pub struct Arguments {
    #[command(subcommand)]
    query: Option<Query>,
    /// Send connections to this address or prefix through the cluster. Repeatable
    #[arg(long = "route", short, value_name = "PREFIX", value_parser = parse_prefix,
          required_unless_present_any = ["services", "ports"])]
    routes: Vec<Prefix>,
    /// The protocols that --route takes: any of tcp, udp and icmp. The others keep their former path
    #[arg(
        long,
        value_name = "LIST",
        value_delimiter = ',',
        default_value = "tcp",
        requires = "routes"
    )]
    route_protocols: Vec<Protocol>,
    /// Be a backend of NAME, with the local server on PORT or udp/PORT, or of the ports in NAME:443,udp/53-54. Repeatable
    #[arg(long = "service", short, value_name = "NAME=PORT", value_parser = parse_services)]
    services: Vec<LocalServices>,
    /// Be the outside server on this port of --inner-address, which the gateways route to --bind
    #[arg(long = "accept", value_name = "PORT", conflicts_with = "services")]
    ports: Vec<NonZeroU16>,
    /// An outside endpoint's address on the device [default: 192.0.0.8, 100::8]
    #[arg(long = "inner-address", value_name = "IP")]
    inner_addresses: Vec<IpAddr>,
    /// Queues of the device, each with a thread if there are several. Raise it above about 3 Gbit/s
    #[arg(long, value_name = "COUNT", default_value_t = 1,
          value_parser = clap::value_parser!(u8).range(1..=64))]
    queues: u8,
    /// The longest that a packet waits for its batch, while over 5,000 idle connections resume each second
    #[arg(long, value_name = "DURATION", default_value = "1ms", value_parser = parse_batch_delay)]
    max_batch_delay: ConfigDuration,
    /// How long connections may continue after SIGTERM
    #[arg(long, value_name = "DURATION", default_value = "30s")]
    drain_timeout: ConfigDuration,
    #[command(flatten)]
    instance: InstanceArguments,
    #[command(flatten)]
    endpoint: EndpointArguments,
    #[command(flatten)]
    metrics: MetricsArguments,
    #[command(flatten)]
    offer: OfferArguments,
}

#[derive(Clone, clap::Args)]
struct InstanceArguments {
    /// The name of the TUN device
    #[arg(long, short, value_name = "NAME", default_value = "pumice0")]
    device: String,
    /// The file that lets a restarted agent continue its flows [default: /run/pumice/DEVICE.state]
    #[arg(long, value_name = "FILE")]
    state_file: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Query {
    /// Print the state and counters of a running agent as JSON
    #[command(after_help = "Example:\n  pumice agent status --device pumice0")]
    Status(InstanceArguments),
    /// Print the original client of a connection that a local server has accepted, as JSON
    #[command(after_help = "Example:\n  pumice agent lookup 203.0.113.1:40000")]
    Lookup {
        /// The peer address that the server sees
        #[arg(value_name = "IP:PORT")]
        peer: SocketAddr,
        /// The server's own address of that connection, needed only if several services match
        #[arg(long, value_name = "IP:PORT")]
        local: Option<SocketAddr>,
        #[command(flatten)]
        instance: InstanceArguments,
    },
    /// Remove the device, routes and files that a killed agent has left. Its connections end
    #[command(after_help = "Example:\n  pumice agent cleanup --device pumice0")]
    Cleanup(InstanceArguments),
}

impl From<InstanceArguments> for TunInstance {
    fn from(InstanceArguments { device, state_file }: InstanceArguments) -> Self {
        Self { device, state_file }
    }
}

fn parse_prefix(text: &str) -> Result<Prefix, String> {
    text.to_owned().try_into()
}

fn parse_batch_delay(text: &str) -> Result<ConfigDuration, &'static str> {
    (text.parse().ok())
        .filter(|delay: &ConfigDuration| delay.0.as_micros() <= 5000)
        .ok_or("expected a duration from 0s to 5ms")
}

/// The name, the protocol and the local port of each service of one `--service`.
#[derive(Clone)]
struct LocalServices(Vec<(String, Protocol, u16)>);

fn parse_services(text: &str) -> Result<LocalServices, String> {
    let build_error = || {
        "expected NAME=PORT with a port from 1 to 65535, such as db=5432 or dns=udp/53, or NAME:PORTS, such as web:80,udp/443-444".to_owned()
    };
    if let Some((name, port)) = text.split_once('=') {
        let name = parse_service_name(name.trim())?;
        let ports = (port.parse::<ServicePorts>().ok()).filter(|own| own.range.0.len() == 1);
        let ServicePorts { protocol, range } = ports.ok_or_else(build_error)?;
        if name.contains(':') && name.contains(":udp/") == protocol.is_tcp() {
            return Err(format!("{name} and {port} differ in their protocol"));
        }
        return Ok(LocalServices(vec![(name, protocol, *range.0.start())]));
    }
    let (name, lists) = text.split_once(':').ok_or_else(build_error)?;
    let (name, mut services) = (pumice_config::parse_name(name.trim())?, Vec::new());
    for list in lists.split(',') {
        let ports: ServicePorts = list.parse().map_err(|_| build_error())?;
        services
            .extend((ports.iter_services(&name)).map(|(name, port)| (name, ports.protocol, port)));
    }
    Ok(LocalServices(services))
}

pub fn run(mut arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.query.take() {
        None => {
            let instance = arguments.instance.clone().into();
            return run_agent(arguments).inspect_err(|error| {
                // A group's host learns of its revocation before it has restored anything.
                if let Some(TunError::Start(StartError::Enrollment(EnrollmentError::Revoked))) =
                    error.downcast_ref()
                    && let Err(error) = remove_instance(&instance)
                {
                    tracing::error!(%error, "cannot remove the device of the revoked agent");
                }
            });
        }
        Some(Query::Status(instance)) => {
            let status = TunInstance::from(instance).fetch_status()?;
            println!("{}", serde_json::to_string_pretty(&status)?);
        }
        Some(Query::Lookup {
            peer,
            local,
            instance,
        }) => match TunInstance::from(instance).lookup_client(peer, local)?[..] {
            [] => anyhow::bail!("the agent has accepted no connection from {peer}"),
            [client] => println!("{}", serde_json::to_string_pretty(&client)?),
            _ => anyhow::bail!("several services have a connection from {peer}; add --local"),
        },
        Some(Query::Cleanup(instance)) => remove_instance(&instance.into())?,
    }
    Ok(ExitCode::SUCCESS)
}

fn run_agent(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (metrics, offer) = (arguments.metrics.clone(), arguments.offer.clone());
    let config = build_config(arguments)?;
    let policies = Vec::from_iter(config.listeners.iter().map(|own| {
        let policy = offer.build_reset_policy(own.service.as_deref());
        (own.protocol.is_tcp(), own.port, policy)
    }));
    let start_and_run = |config| {
        run_with_stop_count(async |stop_count| {
            // After one signal the agent still starts, to drain the flows of its state file.
            let agent = tokio::select! {
                agent = TunAgent::start(config) => agent?,
                () = wait_for_signals(stop_count.clone(), 2) => {
                    anyhow::bail!("a second signal interrupted the start")
                }
            };
            for &(is_tcp, port, policy) in &policies {
                match is_tcp {
                    true => agent.get_services().set_reset_policy(port, policy),
                    false => agent.get_services().set_udp_reset_policy(port, policy),
                }
            }
            let _metrics_server = metrics.start_server(agent.create_status_reader()).await?;
            notify_ready();
            Ok(agent.run(stop_count).await?)
        })
    };
    match start_and_run(config.clone()) {
        Err(error)
            if matches!(
                error.downcast_ref(),
                Some(pumice_tun::TunError::EvictedState)
            ) =>
        {
            tracing::warn!("the incarnation in the state file is evicted; starting a new one");
            start_and_run(config)
        }
        result => result,
    }
}

fn build_config(arguments: Arguments) -> anyhow::Result<TunConfig> {
    let mut endpoint = arguments.endpoint.load_config()?;
    if !arguments.inner_addresses.is_empty() {
        endpoint.inner_addresses = arguments.inner_addresses;
    }
    let mut config = TunConfig {
        endpoint,
        instance: arguments.instance.into(),
        routes: arguments
            .routes
            .iter()
            .map(|prefix| prefix.to_canonical())
            .collect(),
        route_protocols: Vec::from_iter(std::collections::BTreeSet::from_iter(
            arguments.route_protocols,
        )),
        listeners: Vec::new(),
        accepts_udp: false,
        queue_count: arguments.queues,
        max_batch_delay: arguments.max_batch_delay.0,
        drain_timeout: arguments
            .offer
            .extend_drain_timeout(arguments.drain_timeout.0),
    };
    let addresses = config.get_inner_addresses()?;
    let services = (arguments.services.into_iter().flat_map(|own| own.0))
        .map(|(name, protocol, port)| (Some(name), protocol, port));
    let ports = arguments
        .ports
        .iter()
        .map(|&port| (None, Protocol::Tcp, port.get()));
    for (service, protocol, port) in services.chain(ports) {
        let ip = addresses.first().ok_or_else(|| {
            ArgumentError::from_cause(
                "--service needs --credential, and --accept needs --inner-address",
            )
        })?;
        let server = SocketAddr::new(*ip, port).into();
        config.listeners.push(TunListener {
            port,
            protocol,
            offer: (arguments.offer).build_offer(service.as_deref(), &server, Vec::new())?,
            service,
        });
    }
    let names = config
        .listeners
        .iter()
        .filter_map(|own| own.service.as_deref());
    arguments.offer.check_names(&Vec::from_iter(names))?;
    Ok(config)
}
