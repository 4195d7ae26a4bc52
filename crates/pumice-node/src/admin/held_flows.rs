//! `/cluster/flows`: lists and ends the flows that the inside endpoints hold.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use pumice_gateway::{
    EndpointState, HandleCipher, HolderPage, HolderRequest, MAX_CLOSED_FLOW_COUNT, ServiceMatch,
};
use pumice_io::read_clock;
use pumice_wire::codec::{Field, List, encode};
use pumice_wire::{EndpointId, FlowCursor, FlowFilter, FlowHandle};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::error::ApiError;
use super::flows::MIN_PAGE_LENGTH;
use super::{AdminClient, AdminError, FlowEntry, FlowPage, FlowQuery};
use crate::runtime::{ControlLoop, Node, RequestError};

/// The most flows of one request to `/cluster/flows/close`.
pub const MAX_CLOSE_REQUEST_LENGTH: usize = 1000;
/// The endpoints that a listing asks at a time. A cursor has the position of each.
const MAX_PARALLEL_COUNT: usize = 32;
/// A page ends after this time, so that a filter that matches nothing is answered in bounded time.
const MAX_PAGE_DURATION: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const ATTEMPT_COUNT: usize = 8;
/// Directories differ briefly after a start, and whenever an endpoint joins. With the page's duration and the
/// attempts, this stays below the 10 s for which the command waits.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(4);
const DIRECTORY_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// It is no hexadecimal digit, so a gateway of version 0.4.0 refuses the handle instead of misreading it.
const HANDLE_PREFIX: &str = "h";

/// The body of `/cluster/flows/close`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CloseRequest {
    handles: Vec<String>,
}

/// The answer to `/cluster/flows/close`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CloseOutcome {
    /// The flows whose holders have confirmed that they no longer exist.
    pub closed_count: usize,
    /// The holders of the others.
    pub silent_endpoints: BTreeSet<u32>,
}

impl AdminClient {
    /// Fetches one page of `/cluster/flows`.
    pub fn fetch_held_flows(&self, query: &FlowQuery) -> Result<FlowPage, AdminError> {
        self.query_json("/cluster/flows", query)
    }

    /// Ends the flows with `handles`, at most [`MAX_CLOSE_REQUEST_LENGTH`].
    pub fn close_flows(&self, handles: Vec<String>) -> Result<CloseOutcome, AdminError> {
        self.post_json("/cluster/flows/close", &CloseRequest { handles })
    }
}

/// Returns `None` if the endpoint has no lease or does not answer, as one of version 0.3 never does.
async fn ask_holder(
    node: Arc<Node>,
    endpoint_id: EndpointId,
    request: HolderRequest,
) -> Option<HolderPage> {
    let token = rand::random();
    let mut pages = node.holder_pages.subscribe(token);
    for _ in 0..ATTEMPT_COUNT {
        let request = request.clone();
        let send = move |control: &mut ControlLoop| {
            (control.controller).send_holder_request(read_clock(), endpoint_id, token, &request)
        };
        if !node.control.call(send).await.ok()? {
            break;
        }
        if let Ok(page) = tokio::time::timeout(RETRY_INTERVAL, pages.receive()).await {
            return page;
        }
    }
    None
}

fn parse_cursor(text: &str) -> Result<ClusterCursor, ApiError> {
    let cursor = (hex::decode(text).ok()).and_then(|bytes| Field::read(&mut &bytes[..]).ok());
    cursor.ok_or_else(|| refuse_text("the `next_cursor` of a page", text))
}

fn format_handle(cipher: &HandleCipher, endpoint_id: EndpointId, handle: FlowHandle) -> String {
    HANDLE_PREFIX.to_owned() + &hex::encode(cipher.seal_handle(endpoint_id, handle))
}

fn parse_handle(cipher: &HandleCipher, text: &str) -> Result<(EndpointId, FlowHandle), ApiError> {
    let bytes = (text.strip_prefix(HANDLE_PREFIX)).and_then(|digits| hex::decode(digits).ok());
    (bytes.and_then(|bytes| cipher.open_handle(bytes)))
        .ok_or_else(|| refuse_text("the `handle` of a flow", text))
}

fn refuse_text(expected: &str, text: &str) -> ApiError {
    let message = format_args!("expected {expected}, found {text:?}");
    ApiError::new(StatusCode::BAD_REQUEST, message)
}

async fn create_handle_cipher(node: &Node) -> Result<HandleCipher, RequestError> {
    (node.control)
        .call(|control| HandleCipher::new(&control.controller.get_settings().keys))
        .await
}

/// Returns whether the gateway has every endpoint of its peers, at the latest after [`DIRECTORY_TIMEOUT`].
async fn wait_for_all_endpoints(node: &Node) -> Result<bool, RequestError> {
    let deadline = Instant::now() + DIRECTORY_TIMEOUT;
    let check_directory = |control: &mut ControlLoop| {
        control
            .controller
            .inspect()
            .may_lack_endpoints(read_clock())
    };
    while node.control.call(check_directory).await? {
        if Instant::now() >= deadline {
            return Ok(false);
        }
        tokio::time::sleep(DIRECTORY_POLL_INTERVAL).await;
    }
    Ok(true)
}

/// The positions in the endpoints that have been started, and the highest identifier among those.
type ClusterCursor = (List<(EndpointId, FlowCursor)>, EndpointId);

pub(super) async fn get_held_flows(
    State(node): State<Arc<Node>>,
    Query(query): Query<FlowQuery>,
) -> Result<Json<FlowPage>, ApiError> {
    let (List(started), mut last_id): ClusterCursor = match &query.cursor {
        Some(text) => parse_cursor(text)?,
        None => (List(Vec::new()), EndpointId::OUTSIDE),
    };
    // Later pages read the directory again, and so have every endpoint that the first page's had.
    let may_lack_endpoints = query.cursor.is_none() && !wait_for_all_endpoints(&node).await?;
    let service_filter = query.create_service_filter(&node).await?;
    let cipher = create_handle_cipher(&node).await?;
    let prefix = (query.address).or(query.underlay.filter(|_| query.port.is_none()));
    let filter = FlowFilter {
        ip_range: (prefix.map(|own| own.to_canonical()))
            .map(|own| (own.network(), own.broadcast())),
        port: query.port,
        endpoint_id: query.endpoint.map(EndpointId),
    };
    let list_ids = move |control: &mut ControlLoop| {
        let endpoints = control.controller.inspect().iter_endpoints(read_clock());
        (endpoints.filter(|own| own.state != EndpointState::Departed && own.endpoint_id > last_id))
            .map(|own| own.endpoint_id)
            .collect::<VecDeque<_>>()
    };
    let mut remaining_ids = node.control.call(list_ids).await?;
    let (mut started, mut tasks) = (VecDeque::from(started), JoinSet::new());
    let (mut page, deadline) = (FlowPage::default(), Instant::now() + MAX_PAGE_DURATION);
    page.may_lack_endpoints = may_lack_endpoints;
    loop {
        while tasks.len() < MAX_PARALLEL_COUNT
            && page.flows.len() < MIN_PAGE_LENGTH
            && Instant::now() < deadline
            && let Some((id, cursor)) = (started.pop_front())
                .or_else(|| Some((remaining_ids.pop_front()?, FlowCursor::default())))
        {
            last_id = last_id.max(id);
            let answer = ask_holder(node.clone(), id, HolderRequest::List(filter, cursor));
            tasks.spawn(async move { (id, answer.await) });
        }
        let Some(result) = tasks.join_next().await else {
            break;
        };
        let (id, answer) = result.expect("the task neither panics nor is aborted");
        let Some(answer) = answer else {
            page.silent_endpoints.insert(id.0);
            continue;
        };
        started.extend(answer.next_cursor.map(|cursor| (id, cursor)));
        for (flow, session) in answer.flows {
            let protocol = flow.handle.key.protocol;
            let service_match = (service_filter.as_ref()).map_or(ServiceMatch::Certain, |filter| {
                filter.match_flow(protocol, &session, flow.backup.is_empty())
            });
            if service_match != ServiceMatch::Excluded && query.is_match(protocol, &session) {
                page.flows.push(FlowEntry {
                    protocol,
                    flow: (&session).into(),
                    worker: None,
                    handle: (service_match == ServiceMatch::Certain)
                        .then(|| format_handle(&cipher, id, flow.handle)),
                    idle_ms: flow.idle_millis.map(u64::from),
                    is_closing: flow.is_closing,
                });
            }
        }
    }
    page.next_cursor = (!started.is_empty() || !remaining_ids.is_empty())
        .then(|| hex::encode(encode(&(List(started.into()), last_id))));
    Ok(Json(page))
}

pub(super) async fn post_close(
    State(node): State<Arc<Node>>,
    body: Bytes,
) -> Result<Json<CloseOutcome>, ApiError> {
    let CloseRequest { handles } = Json::from_bytes(&body)?.0;
    if handles.len() > MAX_CLOSE_REQUEST_LENGTH {
        let message = format_args!("expected at most {MAX_CLOSE_REQUEST_LENGTH} `handles`");
        return Err(ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, message));
    }
    let cipher = create_handle_cipher(&node).await?;
    let mut groups = BTreeMap::<EndpointId, Vec<FlowHandle>>::new();
    for text in &handles {
        let (id, handle) = parse_handle(&cipher, text)?;
        groups.entry(id).or_default().push(handle);
    }
    let mut tasks = JoinSet::new();
    for (&id, handles) in &groups {
        for chunk in handles.chunks(MAX_CLOSED_FLOW_COUNT) {
            let answer = ask_holder(node.clone(), id, HolderRequest::Close(chunk.to_vec()));
            let count = chunk.len();
            tasks.spawn(async move { (id, count, answer.await) });
        }
    }
    let mut outcome = CloseOutcome::default();
    for (id, count, answer) in tasks.join_all().await {
        match answer {
            Some(_) => outcome.closed_count += count,
            None => _ = outcome.silent_endpoints.insert(id.0),
        }
    }
    let (flow_count, closed_count) = (handles.len(), outcome.closed_count);
    tracing::warn!(flow_count, closed_count, "closing of flows ordered");
    Ok(Json(outcome))
}
