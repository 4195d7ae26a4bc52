//! `/reload` and `/keys`.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use pumice_gateway::ClusterKeyReports;
use pumice_io::read_clock;

use super::error::ApiError;
use crate::reload::{ReloadError, ReloadOutcome, reload_files};
use crate::runtime::Node;

pub(super) async fn post_reload(
    State(node): State<Arc<Node>>,
    body: String,
) -> Result<Json<ReloadOutcome>, ApiError> {
    if !["", "null", "{}"].contains(&body.trim()) {
        let message = "POST /reload takes no parameters, so its body must be empty";
        return Err(ApiError::new(StatusCode::BAD_REQUEST, message));
    }
    reload_files(node).await.map(Json).map_err(|error| {
        let status = match *error {
            ReloadError::File(_) => StatusCode::UNPROCESSABLE_ENTITY,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        ApiError::new(status, error)
    })
}

pub(super) async fn get_keys(
    State(node): State<Arc<Node>>,
) -> Result<Json<ClusterKeyReports>, ApiError> {
    let reports =
        (node.control).call(|control| control.controller.inspect().get_key_reports(read_clock()));
    Ok(Json(reports.await?))
}
