//! `/explain`: where a connection would go, and why. The worker's own placement code decides.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use pumice_gateway::{Algorithm, Locator, OutsideRoute, Prediction};
use pumice_io::read_clock;
use pumice_wire::{EndpointId, FlowKey, Protocol, RefuseReason, Tuple};
use serde::{Deserialize, Serialize};

use super::cluster::collect_cluster;
use super::cluster_status::ClusterStatus;
use super::error::ApiError;
use super::{AdminClient, AdminError};
use crate::config::NodeConfig;
use crate::flow_description::FlowEnd;
use crate::reports::ProblemKind;
use crate::runtime::Node;

/// The parameters of `/explain`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExplainQuery {
    /// The opener's inner address.
    pub source: SocketAddr,
    /// The inner address that it connects to.
    pub destination: SocketAddr,
    /// The opener's identifier, if it is an inside endpoint.
    pub endpoint: Option<u32>,
    /// The IP address that an outside opener's datagrams come from. Source affinity and
    /// `allowed_sources` depend on it.
    pub underlay: Option<IpAddr>,
    /// Whether the opener is a TCP client without an agent. Earlier versions refuse the parameter.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub plain: bool,
    /// The flow's protocol. Earlier versions refuse the parameter.
    #[serde(default, skip_serializing_if = "Protocol::is_tcp")]
    pub protocol: Protocol,
}

/// The body of `/explain`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Explanation {
    /// What the gateway would do with the SYN.
    pub outcome: Outcome,
    /// One sentence for each step that leads there.
    pub reasons: Vec<String>,
}

/// What a gateway does with a SYN.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub enum Outcome {
    /// It offers the SYN to an acceptor.
    Forward {
        /// The acceptor.
        acceptor: FlowEnd,
        /// Its inner address.
        address: SocketAddr,
    },
    /// It refuses the connection.
    Refuse {
        /// The error that the opener gets, or the egress rule that causes it.
        cause: String,
    },
    /// It tells the opener to try another gateway.
    Redirect,
}

impl AdminClient {
    /// Fetches `/explain`.
    pub fn fetch_explanation(&self, query: &ExplainQuery) -> Result<Explanation, AdminError> {
        self.query_json("/explain", query)
    }
}

pub(super) async fn get_explanation(
    State(node): State<Arc<Node>>,
    Query(mut query): Query<ExplainQuery>,
) -> Result<Json<Explanation>, ApiError> {
    for address in [&mut query.source, &mut query.destination] {
        address.set_ip(address.ip().to_canonical());
    }
    let tuple = Tuple {
        source: query.source.into(),
        destination: query.destination.into(),
    };
    if !tuple.has_one_family() {
        let message =
            format_args!("expected `source` and `destination` of one IP version, found {tuple}");
        return Err(ApiError::new(StatusCode::BAD_REQUEST, message));
    }
    let opener_id = EndpointId(query.endpoint.unwrap_or(0));
    let (cluster, config) = (collect_cluster(&node).await?, node.get_config());
    if !query.protocol.is_tcp() {
        return Ok(Json(
            super::explain_datagram::explain_datagram(&node, &query, tuple).await?,
        ));
    }
    let service = (config.services.iter())
        .find(|own| own.protocol.is_tcp() && own.address == query.destination);
    let algorithm = service.map(|service| find_algorithm(&service.name, &config));
    let needs_underlay = !opener_id.is_inside() && !query.plain && query.underlay.is_none();
    let error_message = if query.plain && (opener_id.is_inside() || query.underlay.is_some()) {
        Some("expected `plain` without `underlay` and `endpoint`")
    } else if query.plain && config.plain.is_none() {
        Some("the gateway has no `[plain]` table, so it serves no plain client")
    } else if needs_underlay && algorithm == Some(Algorithm::SourceAffinity) {
        Some("the service has source affinity; expected `underlay`, `endpoint` or `plain`")
    } else if needs_underlay && service.is_some_and(|service| service.allowed_sources.is_some()) {
        Some("the service has `allowed_sources`; expected `underlay`, `endpoint` or `plain`")
    } else {
        None
    };
    if let Some(message) = error_message {
        return Err(ApiError::new(StatusCode::BAD_REQUEST, message));
    }
    let underlay_ip = query.underlay.unwrap_or(query.source.ip()).to_canonical();
    let prediction = node.workers[0]
        .call(move |state| match query.plain {
            true => state.worker.predict_plain_placement(read_clock(), tuple),
            false => (state.worker).predict_placement(read_clock(), tuple, opener_id, underlay_ip),
        })
        .await?;
    // The routes in force differ from those of the file if the gateway keeps former ones.
    let route = node.control.call(move |control| {
        (control.controller.get_settings().routes.iter().copied())
            .filter(|route| route.prefix.contains(&query.destination.ip()))
            .max_by_key(|route| route.prefix.prefix_len())
    });
    let route = route.await?;
    let mut reasons = vec![
        describe_opener(&query, opener_id, &cluster),
        describe_destination(&query, opener_id, &cluster, route),
    ];
    if needs_underlay && config.plain.is_some() {
        reasons.push(
            "A client without an agent is placed by another hash; ask with `plain` for that."
                .into(),
        );
    }
    let limits = service.map_or(config.outbound_limits, |service| service.limits);
    // Only the acceptor knows its tuples, so the evidence is what recent connections have met.
    let exhaustion = (cluster.problems.iter()).find(|problem| {
        problem.kind == ProblemKind::PortsExhausted
            && !query.plain
            && problem.subject == query.destination.to_string()
    });
    let outcome = match prediction {
        Prediction::Offered(..) if let Some(problem) = exhaustion => {
            reasons.push(format!("A gateway reports the problem {problem}."));
            Outcome::Refuse {
                cause: RefuseReason::PortsExhausted.to_string(),
            }
        }
        Prediction::Offered(locator, address) => {
            reasons.extend(algorithm.map(describe_algorithm));
            reasons.extend(describe_backend(
                &query,
                locator.get_endpoint_id(),
                &cluster,
            ));
            reasons.extend(limits.connections_per_source.map(|limit| {
                format!(
                    "The acceptor rejects the SYN if it has {limit} connections of this source."
                )
            }));
            reasons.extend((!query.plain).then(|| format!(
                "The public source is one of {} with this IP version, drawn with the SYN's random nonce. The acceptor names another if it is in use.",
                config.public.count_tuples(query.source.ip()),
            )));
            if cluster.find_service(query.destination).is_none() {
                reasons
                    .push("The outbound flows of one host share their public IP address.".into());
            }
            let subject = FlowEnd::from(locator).to_string();
            let problems = (cluster.problems.iter()).filter(|problem| problem.subject == subject);
            reasons.extend(
                problems.map(|problem| format!("A gateway reports the problem {problem}.")),
            );
            Outcome::Forward {
                acceptor: locator.into(),
                address: address.into(),
            }
        }
        Prediction::Granted(ip, first_port, last_port) => {
            reasons.push(format!("An egress rule matches, so the server is plain TCP. The host picks one of its ports {first_port}-{last_port} on {ip}."));
            Outcome::Forward {
                acceptor: Locator::Outside(query.destination).into(),
                address: query.destination,
            }
        }
        Prediction::Refused(reason) => {
            if reason == RefuseReason::Overloaded {
                reasons.push("The worker has a backlog, too many recoveries or a congested network, and serves established flows first.".into());
            }
            let protocol = Protocol::Tcp;
            let flow = FlowKey { protocol, tuple };
            Outcome::Refuse {
                cause: describe_refusal(&node, flow, opener_id, reason).await?,
            }
        }
        Prediction::Redirected => {
            reasons.push(match node.workers[0].call(|state| state.is_flow_log_blocked()).await? {
                true => "This gateway cannot write its flow log, so it opens no flow.".into(),
                false if route.is_some() && service.is_none() => "This gateway has no lease for the opener, or it has just started with another `via` and waits for the hosts of the former flows.".into(),
                false => "This gateway has no lease for the opener or for any backend, and another gateway may have.".into(),
            });
            Outcome::Redirect
        }
    };
    Ok(Json(Explanation { outcome, reasons }))
}

/// The wire format has no `reason` for a draining exclusive egress rule, which refuses with `NoRoute`.
pub(super) async fn describe_refusal(
    node: &Node,
    flow: FlowKey,
    opener_id: EndpointId,
    reason: RefuseReason,
) -> Result<String, ApiError> {
    if reason == RefuseReason::NoRoute
        && opener_id.is_inside()
        && let Some(prefix) = node.workers[0]
            .call(move |state| state.worker.find_refusing_egress_rule(read_clock(), flow))
            .await?
    {
        return Ok(format!(
            "the egress rule for {prefix} matches, and is `draining` and `exclusive`"
        ));
    }
    Ok(reason.to_string())
}

/// The algorithm of the service `name`.
fn find_algorithm(name: &str, config: &NodeConfig) -> Algorithm {
    let mut entries =
        (config.services.iter()).filter(|service| service.name.eq_ignore_ascii_case(name));
    (entries.find_map(|service| service.algorithm)).unwrap_or_default()
}

fn describe_algorithm(algorithm: Algorithm) -> String {
    match algorithm {
        Algorithm::ConsistentHash => "Consistent hashing picks by the source address and port, in proportion to the weights.",
        Algorithm::LeastConnections => "Least-connections favours backends that report few flows, so the pick changes with their heartbeats.",
        Algorithm::SourceAffinity => "Source affinity picks by the source IP address and, for an outside opener, its underlay IP address.",
    }.into()
}

fn describe_opener(query: &ExplainQuery, id: EndpointId, cluster: &ClusterStatus) -> String {
    match cluster.find_endpoint(id) {
        Some(entry) if entry.inner_addresses.contains(&query.source.ip()) => {
            format!(
                "The opener is inside endpoint {id}, which is {} at {}.",
                entry.state, entry.underlay
            )
        }
        Some(entry) => format!(
            "The credential of endpoint {id} has the inner addresses {:?}, and not {}.",
            entry.inner_addresses,
            query.source.ip()
        ),
        None if id.is_inside() => format!("Endpoint {id} is not in this gateway's directory."),
        None if query.plain => {
            "The opener is a plain TCP client, which may connect only to services.".into()
        }
        None => "The opener is an outside endpoint, which may connect only to services.".into(),
    }
}

fn describe_destination(
    query: &ExplainQuery,
    opener_id: EndpointId,
    cluster: &ClusterStatus,
    route: Option<OutsideRoute>,
) -> String {
    let destination = query.destination;
    if let Some(service) = cluster.find_service(destination) {
        return format!(
            "{destination} is the service `{}`, with {} active and {} inactive backends.",
            service.name, service.active_backend_count, service.inactive_backend_count
        );
    }
    match route {
        Some(route) if opener_id.is_inside() => format!(
            "{destination} is not a service. The longest matching route is {} via {}.",
            route.prefix, route.underlay
        ),
        Some(route) => format!(
            "{destination} is not a service. The route {} is only for inside endpoints.",
            route.prefix
        ),
        None => format!("{destination} is not a service, and no route matches it."),
    }
}

fn describe_backend(
    query: &ExplainQuery,
    id: EndpointId,
    cluster: &ClusterStatus,
) -> Option<String> {
    let service = cluster.find_service(query.destination)?;
    let backend = cluster.find_endpoint(id)?;
    let total_weight: u64 = (cluster.endpoints.iter())
        .filter(|entry| {
            (entry.inner_addresses.iter()).any(|ip| ip.is_ipv4() == query.destination.is_ipv4())
        })
        .filter_map(|entry| Some(u64::from(*entry.weights.get(&service.name)?)))
        .sum();
    Some(format!(
        "The pick is endpoint {id} at {}. It has weight {} of {total_weight} and holds {} flows.",
        backend.underlay,
        backend.weights.get(&service.name)?,
        backend.flow_count
    ))
}
