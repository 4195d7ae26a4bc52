//! `POST /evict`, with its client.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use pumice_gateway::EvictionPreview;
use pumice_io::read_clock;
use pumice_wire::{EndpointId, EvictionTarget, ZoneId};
use serde::{Deserialize, Serialize};

use super::error::ApiError;
use super::{AdminClient, AdminError};
use crate::runtime::{ControlLoop, Node, RequestError};

/// How long the answer waits for the other gateways. A peer that has just died stops counting after a lease.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The body of the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EvictionRequest {
    /// An inside endpoint's identifier.
    Endpoint(u32),
    /// A gateway's data or control address.
    Gateway(SocketAddr),
    /// A zone's name.
    Zone(String),
}

/// The answer to the request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvictionOutcome {
    /// The processes that it has ended, or would end.
    #[serde(flatten)]
    pub processes: EvictionPreview,
    /// The data addresses of the running gateways that have not acknowledged it.
    pub lagging_peers: Vec<SocketAddr>,
    /// Why this gateway has not saved it in its `state_directory`.
    pub save_failure: Option<String>,
    /// Whether the gateway may not know some endpoint at all, so that `processes` may lack it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lack_endpoints: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct EvictionOptions {
    dry_run: bool,
}

impl AdminClient {
    /// Sends `request`. The gateway answers once the other running ones have the eviction, or after 8 s.
    pub fn evict(
        &self,
        request: &EvictionRequest,
        dry_run: bool,
    ) -> Result<EvictionOutcome, AdminError> {
        self.post_json(&format!("/evict?dry_run={dry_run}"), request)
    }
}

pub(super) async fn post_eviction(
    State(node): State<Arc<Node>>,
    Query(EvictionOptions { dry_run }): Query<EvictionOptions>,
    body: Bytes,
) -> Result<Json<EvictionOutcome>, ApiError> {
    let refuse = |cause: &str| ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, cause);
    let target = match Json::from_bytes(&body)?.0 {
        EvictionRequest::Endpoint(0) => return Err(refuse("expected an identifier above 0")),
        EvictionRequest::Endpoint(id) => EvictionTarget::Endpoint(EndpointId(id)),
        EvictionRequest::Gateway(address) => EvictionTarget::Gateway(address),
        EvictionRequest::Zone(name) => {
            let name = pumice_config::parse_name(&name).map_err(|cause| refuse(&cause))?;
            EvictionTarget::Zone(ZoneId::from_name(&name))
        }
    };
    let evict = move |ControlLoop { controller, .. }: &mut ControlLoop| {
        let now = read_clock();
        let outcome = EvictionOutcome {
            processes: controller.inspect().preview_eviction(now, target),
            may_lack_endpoints: !matches!(target, EvictionTarget::Gateway(_))
                && controller.inspect().may_lack_endpoints(now),
            ..EvictionOutcome::default()
        };
        (outcome, (!dry_run).then(|| controller.evict(now, target)))
    };
    let (mut outcome, sequence) = node.control.call(evict).await?;
    if let Some(sequence) = sequence {
        let (endpoint_count, gateway_count) = (
            outcome.processes.endpoints.len(),
            outcome.processes.gateways.len(),
        );
        tracing::warn!(?target, endpoint_count, gateway_count, "eviction ordered");
        if let Some(directory) = &node.state_directory {
            outcome.save_failure = directory.wait_until_saved().await.err();
        }
        outcome.lagging_peers = wait_for_peers(&node, sequence).await?;
    }
    Ok(Json(outcome))
}

/// Returns the peers that still lack the eviction with `sequence` after [`DELIVERY_TIMEOUT`].
async fn wait_for_peers(node: &Node, sequence: u64) -> Result<Vec<SocketAddr>, RequestError> {
    let deadline = Instant::now() + DELIVERY_TIMEOUT;
    loop {
        let list_peers = move |control: &mut ControlLoop| {
            control
                .controller
                .inspect()
                .list_peers_without_eviction(sequence)
        };
        let peers = node.control.call(list_peers).await?;
        if peers.is_empty() || Instant::now() >= deadline {
            return Ok(peers);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
