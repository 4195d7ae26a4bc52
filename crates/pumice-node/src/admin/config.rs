//! `/config` and the routes below it, with their client.

use std::path::Path;
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, HeaderName, Method, StatusCode, header};
use pumice_config::ConfigError;
use pumice_gateway::{
    ConfigAction, ConfigStatus, ConfigUpdate, ConfigVersion, Controller, GenerationSummary,
    SettingsError, UpdatePreview,
};
use pumice_io::read_clock;
use serde::{Deserialize, Serialize};

use super::client::parse_entity_tag;
use super::cluster_status::MAX_REPORT_AGE;
use super::error::ApiError;
use super::{AdminClient, AdminError};
use crate::cluster_config::{call_with_retries, commit_change, wait_until_saved_in_cluster};
use crate::config::{NodeConfig, SharedKeys, check_new_shadowing};
use crate::runtime::{Node, check_plain_prefixes};

/// A change of the cluster configuration, as a client requests it.
#[derive(Clone, Debug)]
pub enum ConfigRequest {
    /// `PUT /config`.
    Apply(SharedKeys),
    /// `POST /config/rollback`, to this generation.
    Rollback(u64),
    /// `POST /config/release`.
    ResetRetiredFlows,
}

/// The query of a request that changes the cluster configuration.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UpdateOptions {
    /// Whether the request only reports what it would do.
    pub dry_run: bool,
    /// Whether the request ends a conflict.
    pub resolve: bool,
}

/// The answer to such a request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UpdateOutcome {
    /// The version in force afterwards.
    pub version: ConfigVersion,
    /// What it has changed, or would change. Only a dry run has refusals.
    #[serde(flatten)]
    pub effects: UpdatePreview,
    /// Why this gateway has not saved the change in its `state_directory`.
    pub save_failure: Option<String>,
    /// Whether no peer has saved it either, so that a restart of all gateways can lose it.
    #[serde(default)]
    pub is_unsaved: bool,
    /// Whether this gateway may not know some endpoint, so that the counts of flows may be too low.
    #[serde(default)]
    pub may_lack_endpoints: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RollbackBody {
    generation: u64,
}

/// The field makes a request state that it ends flows.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ReleaseBody {
    reset_flows: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyBody {}

type Tagged<T> = ([(HeaderName, String); 1], Json<T>);
type UpdateResult = Result<Tagged<UpdateOutcome>, ApiError>;

impl AdminClient {
    /// Fetches the shared keys in force, with their version.
    pub fn fetch_config(&self) -> Result<(SharedKeys, ConfigVersion), AdminError> {
        self.fetch_tagged_json("/config")
    }

    /// Sends `request`. With `expected_version`, the gateway refuses it if another version is in force.
    pub fn update_config(
        &self,
        request: &ConfigRequest,
        UpdateOptions { dry_run, resolve }: UpdateOptions,
        expected_version: Option<ConfigVersion>,
    ) -> Result<UpdateOutcome, AdminError> {
        use serde_json::json;
        let (method, path, body) = match *request {
            ConfigRequest::Apply(ref keys) => (Method::PUT, "", json!(keys)),
            ConfigRequest::Rollback(generation) => (
                Method::POST,
                "/rollback",
                json!(RollbackBody { generation }),
            ),
            ConfigRequest::ResetRetiredFlows => {
                let body = ReleaseBody { reset_flows: true };
                (Method::POST, "/release", json!(body))
            }
        };
        let uri = format!("/config{path}?dry_run={dry_run}&resolve={resolve}");
        let mut head = hyper::Request::builder().method(method).uri(uri);
        if let Some(version) = expected_version {
            head = head.header(header::IF_MATCH, format_entity_tag(version));
        }
        self.send_json(head, &body)
    }
}

pub(super) async fn get_config(
    State(node): State<Arc<Node>>,
) -> Result<Tagged<SharedKeys>, ApiError> {
    let read_config = |controller: &mut Controller| {
        // A gateway that is behind would invite an edit of outdated keys.
        if controller
            .inspect()
            .get_config_status(read_clock())
            .is_catching_up
        {
            return Err(SettingsError::CatchingUp);
        }
        let shared = controller.get_settings().shared.clone();
        Ok((controller.get_config_version(), shared))
    };
    let (version, shared) = call_with_retries(&node, read_config).await??;
    Ok(tag_body(version, SharedKeys::from(&shared)))
}

pub(super) async fn get_history(
    State(node): State<Arc<Node>>,
) -> Result<Json<Vec<GenerationSummary>>, ApiError> {
    let history = (node.control).call(|control| control.controller.inspect().list_config_history());
    Ok(Json(history.await?))
}

pub(super) async fn get_config_status(
    State(node): State<Arc<Node>>,
) -> Result<Json<ConfigStatus>, ApiError> {
    let status = node.control.call(|control| {
        let now = read_clock();
        let mut status = control.controller.inspect().get_config_status(now);
        // A dead gateway stays a member for longer than it is worth waiting.
        status.lagging_peers.retain(|address| {
            (control.reports.summaries.get(address))
                .is_none_or(|(time, _)| now - *time <= MAX_REPORT_AGE)
        });
        status
    });
    Ok(Json(status.await?))
}

pub(super) async fn put_config(
    State(node): State<Arc<Node>>,
    Query(options): Query<UpdateOptions>,
    headers: HeaderMap,
    body: Bytes,
) -> UpdateResult {
    let running = node.get_config();
    let action = tokio::task::spawn_blocking(move || build_apply_action(&running, &body)).await;
    let action = action.map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error))?;
    run_update(&node, action?, options, &headers).await
}

pub(super) async fn post_rollback(
    State(node): State<Arc<Node>>,
    Query(options): Query<UpdateOptions>,
    headers: HeaderMap,
    body: Bytes,
) -> UpdateResult {
    let Json(RollbackBody { generation }) = Json::from_bytes(&body)?;
    run_update(&node, ConfigAction::Rollback(generation), options, &headers).await
}

pub(super) async fn post_release(
    State(node): State<Arc<Node>>,
    Query(options): Query<UpdateOptions>,
    headers: HeaderMap,
    body: Bytes,
) -> UpdateResult {
    let Json(ReleaseBody { reset_flows: true }) = Json::from_bytes(&body)? else {
        let cause =
            "expected `reset_flows` to be true; an entry without flows is released automatically";
        return Err(ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, cause));
    };
    run_update(&node, ConfigAction::ResetRetiredFlows, options, &headers).await
}

/// Checks the keys in `body` as a reload checks a file, with the local keys of `running`.
fn build_apply_action(running: &NodeConfig, body: &[u8]) -> Result<ConfigAction, ApiError> {
    let Json(keys): Json<SharedKeys> = Json::from_bytes(body)?;
    // With defaults for all keys, a client's unset object would remove every service.
    // Serde also reads a struct from an array, whose missing elements have their defaults too.
    if body.trim_ascii_start().starts_with(b"[")
        || serde_json::from_slice(body).is_ok_and(|EmptyBody {}| true)
    {
        let cause = "the body has no keys";
        return Err(ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, cause));
    }
    let (mut config, path) = (running.clone(), Path::new(""));
    let shared = keys.build_config(path)?;
    config.set_shared_keys(keys);
    config.validate(path)?;
    check_new_shadowing(&running.egress, &config.egress, path)?;
    check_plain_prefixes(config.plain.as_ref(), shared.iter_plain_prefixes())
        .map_err(|error| ConfigError::for_key(path, "plain", error))?;
    Ok(ConfigAction::Apply(shared))
}

async fn run_update(
    node: &Node,
    action: ConfigAction,
    options: UpdateOptions,
    headers: &HeaderMap,
) -> UpdateResult {
    let update = ConfigUpdate {
        action,
        expected_version: parse_if_match(headers)?,
        resolves_conflict: options.resolve,
    };
    let apply_update = move |controller: &mut Controller| {
        let now = read_clock();
        let effects = controller.inspect().preview_config_update(now, &update)?;
        let version = match options.dry_run {
            true => controller.get_config_version(),
            false => controller.update_config(now, &update)?,
        };
        Ok((
            version,
            effects,
            controller.inspect().may_lack_endpoints(now),
        ))
    };
    let (version, effects, may_lack_endpoints) = call_with_retries(node, apply_update).await??;
    let save_failure = match options.dry_run {
        true => None,
        false => commit_change(node).await?,
    };
    let outcome = UpdateOutcome {
        version,
        effects,
        is_unsaved: save_failure.is_some() && !wait_until_saved_in_cluster(node).await?,
        save_failure,
        may_lack_endpoints,
    };
    Ok(tag_body(version, outcome))
}

fn format_entity_tag(version: ConfigVersion) -> String {
    format!("\"{version}\"")
}

fn tag_body<T>(version: ConfigVersion, body: T) -> Tagged<T> {
    ([(header::ETAG, format_entity_tag(version))], Json(body))
}

/// A tag that this API has never sent matches no version, so its precondition fails (RFC 9110, 13.1.1).
fn parse_if_match(headers: &HeaderMap) -> Result<Option<ConfigVersion>, ApiError> {
    let Some(value) = (headers.get(header::IF_MATCH)).filter(|&value| value != "*") else {
        return Ok(None);
    };
    parse_entity_tag(value).map(Some).ok_or_else(|| {
        let cause = format!("expected the ETag of `GET /config` in If-Match, found {value:?}");
        ApiError::new(StatusCode::PRECONDITION_FAILED, cause)
    })
}
