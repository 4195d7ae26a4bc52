//! The routes of the admin API.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use pumice_wire::GatewayState;

use super::error::ApiError;
use super::operations::{get_keys, post_reload};
use super::{cluster, explain, flows, metrics};
use crate::config::SharedSettings;
use crate::monitor::{Status, collect_status};
use crate::runtime::{ControlLoop, Node};

/// Access is checked before any of these. A route that changes anything uses POST.
pub(super) fn build_router() -> Router<Arc<Node>> {
    Router::new()
        .route("/keys", get(get_keys))
        .route("/reload", post(post_reload))
        .route("/live", get(get_liveness))
        .route("/ready", get(get_readiness))
        .route("/status", get(get_status))
        .route("/settings", get(get_settings))
        .route("/cluster", get(cluster::get_cluster))
        .route("/metrics", get(metrics::get_metrics))
        .route("/flows", get(flows::get_flows))
        .route("/owner", get(super::port_owner::get_port_owner))
        .route("/explain", get(explain::get_explanation))
}

/// Every thread must answer, so a probe with a timeout detects one that hangs.
async fn get_liveness(State(node): State<Arc<Node>>) -> Result<&'static str, ApiError> {
    node.control.call(|_| ()).await?;
    node.call_workers(|_| ()).await?;
    Ok("live\n")
}

async fn get_readiness(State(node): State<Arc<Node>>) -> Result<impl IntoResponse, ApiError> {
    let read_state = |control: &mut ControlLoop| {
        (
            control.controller.get_state(),
            control.controller.get_unready_cause(),
        )
    };
    Ok(match node.control.call(read_state).await? {
        (GatewayState::Starting, cause) => {
            let cause_line = cause.map(|cause| format!("{cause}\n")).unwrap_or_default();
            (
                StatusCode::SERVICE_UNAVAILABLE,
                format!("starting\n{cause_line}"),
            )
        }
        (GatewayState::Ready, _) => (StatusCode::OK, "ready\n".into()),
        (GatewayState::Draining, _) => (StatusCode::SERVICE_UNAVAILABLE, "draining\n".into()),
    })
}

async fn get_status(State(node): State<Arc<Node>>) -> Result<Json<Status>, ApiError> {
    Ok(Json(collect_status(&node).await?))
}

async fn get_settings(State(node): State<Arc<Node>>) -> Json<SharedSettings> {
    Json(SharedSettings::new(&node.get_config()))
}
