//! `/flows`: the cached flows of one gateway, a page at a time.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::str::FromStr;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use pumice_gateway::{Locator, ScanCursor, ServiceFilter, ServiceMatch, Session};
use pumice_io::read_clock;
use pumice_wire::Protocol;
use serde::{Deserialize, Serialize};

use super::error::ApiError;
use super::{AdminClient, AdminError};
use crate::config::Prefix;
use crate::flow_description::FlowDescription;
use crate::runtime::Node;

/// The entries that a worker copies between two turns, which takes tens of microseconds.
const STEP_LENGTH: usize = 1024;
/// A page ends with the step that gives it this many flows,
pub(super) const MIN_PAGE_LENGTH: usize = 1000;
/// or after this many steps, so that a filter that matches nothing is answered in bounded time.
const MAX_STEP_COUNT: usize = 256;

/// The parameters of `/flows` and `/cluster/flows`. A flow must match every filter that is present.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FlowQuery {
    /// One of the flow's four inner addresses is in this prefix.
    pub address: Option<Prefix>,
    /// One of them has this port. With `address`, it is the same one.
    pub port: Option<u16>,
    /// One of its ends is this inside endpoint.
    pub endpoint: Option<u32>,
    /// The datagrams of its outside end come from this prefix.
    pub underlay: Option<Prefix>,
    /// It was opened to the service with this name.
    pub service: Option<String>,
    /// It has this protocol.
    pub protocol: Option<Protocol>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
}

/// The body of `/flows` and `/cluster/flows`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FlowPage {
    /// The matching flows. A page may be empty without being the last.
    pub flows: Vec<FlowEntry>,
    /// Absent on the last page.
    pub next_cursor: Option<String>,
    /// The endpoints that have no lease or did not answer, so that flows of theirs are missing.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub silent_endpoints: BTreeSet<u32>,
    /// Whether the gateway may not know some endpoint at all, so that flows of that one are missing too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lack_endpoints: bool,
}

/// One flow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FlowEntry {
    /// Its addresses and ends.
    #[serde(flatten)]
    pub flow: FlowDescription,
    /// Its protocol.
    #[serde(default)]
    pub protocol: Protocol,
    /// In `/flows`, the worker that caches it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub worker: Option<usize>,
    /// In `/cluster/flows`, its name for `/cluster/flows/close`. Absent if it may belong to another service than the
    /// query's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub handle: Option<String>,
    /// The milliseconds since that worker or its holder received one of its packets, if that is known.
    pub idle_ms: Option<u64>,
    /// Whether that worker or holder has received a FIN or a reset.
    pub is_closing: bool,
}

impl AdminClient {
    /// Fetches one page of `/flows`.
    pub fn fetch_flows(&self, query: &FlowQuery) -> Result<FlowPage, AdminError> {
        self.query_json("/flows", query)
    }
}

impl FlowQuery {
    /// The filter for `service`, if that is present.
    pub(super) async fn create_service_filter(
        &self,
        node: &Node,
    ) -> Result<Option<ServiceFilter>, ApiError> {
        let Some(name) = self.service.clone() else {
            return Ok(None);
        };
        let error = ApiError::new(
            StatusCode::BAD_REQUEST,
            format_args!("no service is named {name:?}"),
        );
        let filter = (node.control)
            .call(move |control| control.controller.inspect().create_service_filter(&name))
            .await?;
        filter.map(Some).ok_or(error)
    }

    /// Whether the flow passes every filter but `service`.
    pub(super) fn is_match(&self, protocol: Protocol, session: &Session) -> bool {
        let (opener_tuple, public_tuple) = (session.opener_tuple, session.public_tuple);
        let is_in_prefix = |ip: IpAddr| {
            self.address
                .is_none_or(|prefix| prefix.to_canonical().contains(&ip))
        };
        [
            opener_tuple.source,
            opener_tuple.destination,
            public_tuple.source,
            public_tuple.destination,
        ]
        .iter()
        .any(|address| {
            is_in_prefix(address.ip) && self.port.is_none_or(|port| port == address.port)
        }) && self.endpoint.is_none_or(|id| {
            [session.opener, session.acceptor]
                .iter()
                .any(|end| end.get_endpoint_id().0 == id)
        }) && self.underlay.is_none_or(|prefix| {
            [session.opener, session.acceptor].iter().any(
                |end| matches!(end, Locator::Outside(address) if prefix.to_canonical().contains(&address.ip())),
            )
        }) && self.protocol.is_none_or(|own| own == protocol)
    }
}

/// Written `WORKER.REGION.INDEX`.
fn parse_cursor(text: &str) -> Option<(usize, ScanCursor)> {
    let (worker, rest) = text.split_once('.')?;
    let (region, end_index) = rest.split_once('.')?;
    let cursor = ScanCursor {
        region: region.parse().ok()?,
        end_index: end_index.parse().ok()?,
    };
    Some((usize::from_str(worker).ok()?, cursor))
}

pub(super) async fn get_flows(
    State(node): State<Arc<Node>>,
    Query(query): Query<FlowQuery>,
) -> Result<Json<FlowPage>, ApiError> {
    let (mut worker, mut cursor) = match &query.cursor {
        Some(text) => parse_cursor(text).ok_or_else(|| {
            ApiError::new(
                StatusCode::BAD_REQUEST,
                format_args!("expected the `next_cursor` of a page, found {text:?}"),
            )
        })?,
        None => (0, ScanCursor::START),
    };
    let service_filter = query.create_service_filter(&node).await?;
    let mut flows = Vec::new();
    for _ in 0..MAX_STEP_COUNT {
        let Some(handle) = node
            .workers
            .get(worker)
            .filter(|_| flows.len() < MIN_PAGE_LENGTH)
        else {
            break;
        };
        let step =
            handle.call(move |state| state.worker.scan_flows(read_clock(), cursor, STEP_LENGTH));
        let (cached_flows, next_cursor) = step.await?;
        let matches = (cached_flows.iter())
            .filter(|cached| query.is_match(Protocol::Tcp, &cached.session))
            .filter(|cached| {
                (service_filter.as_ref()).is_none_or(|filter| {
                    filter.match_flow(Protocol::Tcp, &cached.session, false)
                        != ServiceMatch::Excluded
                })
            });
        flows.extend(matches.map(|cached| FlowEntry {
            flow: (&cached.session).into(),
            protocol: Protocol::Tcp,
            worker: Some(worker),
            handle: None,
            idle_ms: Some(cached.idle_time.as_millis() as u64),
            is_closing: cached.is_closing,
        }));
        (worker, cursor) =
            next_cursor.map_or((worker + 1, ScanCursor::START), |cursor| (worker, cursor));
    }
    let next_cursor = (worker < node.workers.len())
        .then(|| format!("{worker}.{}.{}", cursor.region, cursor.end_index));
    Ok(Json(FlowPage {
        flows,
        next_cursor,
        ..FlowPage::default()
    }))
}
