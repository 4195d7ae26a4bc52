//! The routes of the admin API, and the response to a request that fails.

use std::fmt::Display;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use pumice_wire::GatewayState;

use super::operations::{get_keys, post_reload};
use super::{cluster, explain, flows, metrics, status};
use crate::runtime::{Node, RequestError};

/// Access is checked before any of these. A route that changes anything uses POST.
pub(super) fn build_router() -> Router<Arc<Node>> {
    Router::new()
        .route("/keys", get(get_keys))
        .route("/reload", post(post_reload))
        .route("/live", get(get_liveness))
        .route("/ready", get(get_readiness))
        .route("/status", get(status::get_status))
        .route("/cluster", get(cluster::get_cluster))
        .route("/metrics", get(metrics::get_metrics))
        .route("/flows", get(flows::get_flows))
        .route("/explain", get(explain::get_explanation))
}

/// An error status with one line of plain text, which the client shows.
#[derive(Debug)]
pub(crate) struct ApiError(StatusCode, String);

impl ApiError {
    pub(crate) fn new(status: StatusCode, message: impl Display) -> Self {
        Self(status, format!("{message}\n"))
    }
}

impl From<RequestError> for ApiError {
    fn from(error: RequestError) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}

/// Every thread must answer, so a probe with a timeout detects one that hangs.
async fn get_liveness(State(node): State<Arc<Node>>) -> Result<&'static str, ApiError> {
    node.control.call(|_| ()).await?;
    node.call_workers(|_| ()).await?;
    Ok("live\n")
}

async fn get_readiness(State(node): State<Arc<Node>>) -> Result<impl IntoResponse, ApiError> {
    let state = node.control.call(|control| control.controller.get_state());
    Ok(match state.await? {
        GatewayState::Starting => (StatusCode::SERVICE_UNAVAILABLE, "starting\n"),
        GatewayState::Ready => (StatusCode::OK, "ready\n"),
        GatewayState::Draining => (StatusCode::SERVICE_UNAVAILABLE, "draining\n"),
    })
}
