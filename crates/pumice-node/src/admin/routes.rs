//! The routes of the admin API.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::{get, post, put};
use axum::{Json, Router, middleware};
use pumice_wire::GatewayState;

use super::error::ApiError;
use super::operations::{get_keys, post_reload};
use super::{cluster, config, explain, flows, held_flows, metrics};
use crate::config::CommonSettings;
use crate::lifecycle::NO_CONTACT;
use crate::monitor::{Status, collect_status};
use crate::runtime::{ControlLoop, Node};

/// On an answer to `/ready`, it asks for a route that routers use only if they have no other.
const LAST_RESORT_HEADER: &str = "pumice-last-resort";
/// JSON names every key, so it is longer than the file with the same configuration.
const MAX_CONFIG_BYTES: usize = 2 * pumice_config::MAX_FILE_BYTES as usize;

/// Refuses every parameter, so that a request never acts although its sender has asked for a dry run.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct NoParameters {}

/// Access is checked before any of these. A route that changes anything uses POST or PUT.
pub(super) fn build_router() -> Router<Arc<Node>> {
    let without_parameters = Router::new()
        .route("/keys", get(get_keys))
        .route("/reload", post(post_reload))
        .route("/config", get(config::get_config))
        .route("/config/history", get(config::get_history))
        .route("/config/status", get(config::get_config_status))
        .route("/live", get(get_liveness))
        .route("/ready", get(get_readiness))
        .route("/status", get(get_status))
        .route("/settings", get(get_settings))
        .route("/cluster", get(cluster::get_cluster))
        .route("/cluster/flows/close", post(held_flows::post_close))
        .route("/metrics", get(metrics::get_metrics))
        .route("/trace", post(super::trace::post_trace))
        .route_layer(middleware::from_extractor::<Query<NoParameters>>());
    // The `Query` of each of these handlers denies unknown fields.
    without_parameters
        .route("/evict", post(super::eviction::post_eviction))
        .route(
            "/config",
            put(config::put_config).layer(DefaultBodyLimit::max(MAX_CONFIG_BYTES)),
        )
        .route("/config/rollback", post(config::post_rollback))
        .route("/config/release", post(config::post_release))
        .route("/cluster/flows", get(held_flows::get_held_flows))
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
            control.controller.is_last_resort(),
            control.controller.hears_nothing(),
        )
    };
    let (state, cause, is_last_resort, hears_nothing) = node.control.call(read_state).await?;
    let failure = node.find_host_failure();
    if state == GatewayState::Ready
        && let Some(failure) = (failure.as_deref()).or(hears_nothing.then_some(NO_CONTACT))
    {
        // The failure may be common to all gateways, and each may still carry most flows.
        let headers = Some([(LAST_RESORT_HEADER, "true")]);
        let text = format!("starting\n{failure}\n");
        return Ok((StatusCode::SERVICE_UNAVAILABLE, headers, text));
    }
    let (status, text) = match state {
        GatewayState::Starting => {
            // A failure of the host, such as a link that is down, isolates the gateway within seconds.
            let causes = (cause.map(|cause| cause.to_string()).into_iter()).chain(failure);
            let cause_lines = String::from_iter(causes.map(|cause| cause + "\n"));
            (
                StatusCode::SERVICE_UNAVAILABLE,
                format!("starting\n{cause_lines}"),
            )
        }
        GatewayState::Ready => (StatusCode::OK, "ready\n".into()),
        GatewayState::Draining => (StatusCode::SERVICE_UNAVAILABLE, "draining\n".into()),
    };
    let headers = is_last_resort.then_some([(LAST_RESORT_HEADER, "true")]);
    Ok((status, headers, text))
}

async fn get_status(State(node): State<Arc<Node>>) -> Result<Json<Status>, ApiError> {
    Ok(Json(collect_status(&node).await?))
}

async fn get_settings(State(node): State<Arc<Node>>) -> Json<BTreeMap<String, String>> {
    Json(CommonSettings::list_with_shared_keys(&node.get_config()))
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::config::NodeConfig;
    use crate::keys::{generate_keys, save_keys};

    #[tokio::test]
    async fn gateway_is_unready_while_a_worker_hangs_and_not_while_it_is_late() {
        let directory = tempfile::tempdir().unwrap();
        let config = NodeConfig {
            listen: ([127, 0, 0, 1], 0).into(),
            key_file: directory.path().join("keys.toml"),
            workers: 2,
            ..NodeConfig::default()
        };
        save_keys(
            &config.key_file,
            &generate_keys(),
            pumice_config::ExistingFile::Refuse,
        )
        .unwrap();
        let (exit_sender, _exits) = tokio::sync::mpsc::unbounded_channel();
        let config_path = directory.path().join("gateway.toml");
        let node = Arc::new(Node::start(&config, &config_path, None, &exit_sender).unwrap());
        let fetch_status = async || {
            let response = get_readiness(State(node.clone())).await.into_response();
            (
                response.status(),
                response.headers().contains_key(LAST_RESORT_HEADER),
            )
        };

        let wait_for_status = async |expected| {
            let deadline = Instant::now() + Duration::from_secs(60);
            while fetch_status().await.0 != expected {
                assert!(Instant::now() < deadline, "/ready is never {expected:?}");
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let (ready, hung) = (StatusCode::OK, StatusCode::SERVICE_UNAVAILABLE);
        wait_for_status(ready).await;

        let compute_for_two_seconds = |_: &mut _| {
            let start = Instant::now();
            while start.elapsed() < Duration::from_secs(2) {}
        };
        tokio::select! {
            result = node.workers[1].call(compute_for_two_seconds) => result.unwrap(),
            () = wait_for_status(hung) => panic!("a busy worker counts as hung"),
        }

        // The limits are on the health thread's own clock, so a pause of the machine does not count.
        let expect_status_within = async |expected, limit_millis| {
            let deadline = node.failover.get_checked_time() + Duration::from_millis(limit_millis);
            let check_deadline = async {
                loop {
                    let is_late = node.failover.get_checked_time() >= deadline;
                    assert!(
                        fetch_status().await.0 == expected || !is_late,
                        "/ready is not {expected:?} within {limit_millis} ms"
                    );
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            };
            tokio::select! {
                () = wait_for_status(expected) => {}
                () = check_deadline => {}
            }
        };
        let worker = &node.workers[1];
        let task_path = worker.call(|_| std::fs::read_link("/proc/thread-self"));
        let task_path = std::path::Path::new("/proc").join(task_path.await.unwrap().unwrap());
        let (release_sender, release) = std::sync::mpsc::channel::<()>();
        let (start_sender, start) = tokio::sync::oneshot::channel();
        let expect_hang = async {
            start.await.unwrap();
            while !(std::fs::read_to_string(task_path.join("stat")).unwrap()).contains(") S ") {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            expect_status_within(hung, 1000).await;
        };
        let block_worker = move |_: &mut _| start_sender.send(()).map(|()| release.recv());
        tokio::select! {
            _ = worker.call(block_worker) => panic!("the worker returned"),
            () = expect_hang => {}
        }
        assert_eq!(fetch_status().await, (hung, true));
        drop(release_sender);
        worker.call(|_| ()).await.unwrap();
        expect_status_within(ready, 200).await;
    }
}
