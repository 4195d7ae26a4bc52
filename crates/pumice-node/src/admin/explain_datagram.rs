//! `/explain` for UDP and ping.

use pumice_gateway::{Locator, Prediction};
use pumice_io::read_clock;
use pumice_wire::{EndpointId, FlowKey, Protocol, Tuple};

use super::error::ApiError;
use super::explain::{ExplainQuery, Explanation, Outcome, describe_refusal};
use crate::runtime::Node;

pub(super) async fn explain_datagram(
    node: &Node,
    query: &ExplainQuery,
    mut tuple: Tuple,
) -> Result<Explanation, ApiError> {
    let (protocol, sender_id) = (query.protocol, EndpointId(query.endpoint.unwrap_or(0)));
    if protocol == Protocol::Icmp {
        tuple.destination.port = 0;
    }
    let flow = FlowKey { protocol, tuple };
    let (prediction, has_affinity) = node.workers[0]
        .call(move |state| state.worker.predict_datagram(read_clock(), flow, sender_id))
        .await?;
    let (outcome, reason) = match prediction {
        Prediction::Offered(locator, address) => (
            Outcome::Forward {
                acceptor: locator.into(),
                address: address.into(),
            },
            match has_affinity {
                true => "A UDP service with tuple affinity has the address. A new flow opens at this backend, and one that another backend holds, by its tuple or its connection id, stays there.",
                false => "A UDP service without affinity has the address. A hash picks the backend for each datagram, so the flow may move when the backends or their weights change.",
            }.into(),
        ),
        Prediction::Granted(ip, first_port, last_port) => (
            Outcome::Forward {
                acceptor: Locator::Outside(query.destination).into(),
                address: query.destination,
            },
            match ip == tuple.source.ip {
                true => "The address is the cluster's own, and the gateway answers the ping.".into(),
                false => format!("An egress rule matches. The host picks one of its {protocol} ports {first_port}-{last_port} on {ip}, if its agent has {protocol} in `--route-protocols`."),
            },
        ),
        Prediction::Refused(reason) => (
            Outcome::Refuse {
                cause: describe_refusal(node, flow, sender_id, reason).await?,
            },
            format!("A datagram needs a UDP service with a backend that admits it. An inside host's flow to any other address needs an egress rule with {protocol} in `protocols`."),
        ),
        Prediction::Redirected => (
            Outcome::Redirect,
            "This gateway has no lease for the sender or for any backend, and another gateway may have.".into(),
        ),
    };
    Ok(Explanation {
        outcome,
        reasons: vec![reason],
    })
}
