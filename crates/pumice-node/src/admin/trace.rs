//! `POST /trace`: what every gateway has decided about one address since the previous request.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use jiff::Timestamp;
use pumice_gateway::{MAX_TRACE_COUNT, MAX_TRACE_EVENT_COUNT};
use pumice_io::read_clock;
use pumice_wire::Protocol;
use serde::{Deserialize, Serialize};

use super::error::ApiError;
use super::{AdminClient, AdminError};
use crate::runtime::{ControlLoop, Node, RequestError};

/// The token of every request between gateways. Its answers have the one in its body.
const REQUEST_TOKEN: u64 = 0;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// This many entries with IPv6 addresses fit the smallest datagram.
const PART_LENGTH: usize = 6;

/// The body of the request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TraceRequest {
    /// A random number, which is the same in all requests of one trace.
    pub id: u64,
    /// An inner address of the packets, or the real address of their sender.
    pub client: IpAddr,
}

/// One decision of a gateway, or several equal ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TraceEntry {
    /// The time of the first, on that gateway's clock.
    pub time: Timestamp,
    /// The gateway's data address.
    pub gateway: SocketAddr,
    /// `placed`, `connected`, `recovered`, `refused`, `redirected`, `reset` or `dropped`.
    pub action: String,
    /// Why.
    pub reason: String,
    /// The inside endpoint that got the packet.
    pub endpoint_id: Option<u32>,
    /// Absent, like its addresses, if the packet has no valid inner header.
    pub protocol: Option<Protocol>,
    /// The inner source.
    pub source: Option<SocketAddr>,
    /// The inner destination.
    pub destination: Option<SocketAddr>,
    /// The real address of the agent that has sent it.
    pub underlay: Option<SocketAddr>,
    /// How often it was decided.
    pub count: u64,
}

/// The answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TracePage {
    /// In the order of their times.
    pub events: Vec<TraceEntry>,
    /// The decisions beyond a gateway's limit for one request.
    pub skipped_count: u64,
    /// The data addresses of the gateways whose events are missing, at least in part.
    pub silent_gateways: Vec<SocketAddr>,
}

/// The body of a request between gateways.
#[derive(Serialize, Deserialize)]
struct PeerRequest {
    request: TraceRequest,
    answer_token: u64,
    control_address: SocketAddr,
}

/// One datagram of the answer.
#[derive(Serialize, Deserialize)]
struct PeerAnswer {
    data_address: SocketAddr,
    total_count: usize,
    skipped_count: u64,
    events: Vec<TraceEntry>,
}

impl AdminClient {
    /// Starts or continues a trace. It ends 5 s after the latest call.
    pub fn poll_trace(&self, request: &TraceRequest) -> Result<TracePage, AdminError> {
        self.post_json("/trace", request)
    }
}

fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("a message has only sequences of known length")
}

/// Returns `None` if this gateway has too many other traces.
async fn poll_workers(
    node: &Node,
    gateway: SocketAddr,
    TraceRequest { id, client }: TraceRequest,
) -> Result<Option<TracePage>, RequestError> {
    let batches = node
        .call_workers(move |state| {
            (state.worker).poll_trace(read_clock(), id, client.to_canonical())
        })
        .await?;
    let (mut page, now, wall_clock) = (TracePage::default(), read_clock(), Timestamp::now());
    for batch in batches {
        let Some(batch) = batch else { return Ok(None) };
        page.skipped_count += batch.skipped_count;
        for (event, time, count) in batch.events {
            if page.events.len() == MAX_TRACE_EVENT_COUNT {
                page.skipped_count += count;
                continue;
            }
            page.events.push(TraceEntry {
                time: wall_clock - (now - time),
                gateway,
                action: event.decision.action.into(),
                reason: event.decision.reason.into(),
                endpoint_id: event.decision.endpoint_id.map(|id| id.0),
                protocol: event.flow.map(|flow| flow.protocol),
                source: event.flow.map(|flow| flow.tuple.source.into()),
                destination: event.flow.map(|flow| flow.tuple.destination.into()),
                underlay: event.underlay,
                count,
            });
        }
    }
    Ok(Some(page))
}

/// Answers the requests of other gateways, until a thread has ended.
pub(crate) async fn answer_trace_requests(node: Arc<Node>) -> Result<(), RequestError> {
    let mut requests = node.trace_messages.subscribe(REQUEST_TOKEN);
    let own_info = node.control.call(|control| control.controller.get_info());
    let data_address = own_info.await?.data_address;
    while let Some(bytes) = requests.receive().await {
        let Ok(peer) = postcard::from_bytes::<PeerRequest>(&bytes) else {
            continue;
        };
        let Some(page) = poll_workers(&node, data_address, peer.request).await? else {
            continue;
        };
        let send_parts = move |control: &mut ControlLoop| {
            let mut parts = page.events.chunks(PART_LENGTH);
            let first_part = (parts.next().unwrap_or_default(), page.skipped_count);
            for (events, skipped_count) in [first_part].into_iter().chain(parts.map(|own| (own, 0)))
            {
                let body = encode_message(&PeerAnswer {
                    data_address,
                    total_count: page.events.len(),
                    skipped_count,
                    events: events.to_vec(),
                });
                (control.controller).send_trace_message(
                    peer.control_address,
                    peer.answer_token,
                    &body,
                );
            }
        };
        node.control.call(send_parts).await?;
    }
    Ok(())
}

pub(super) async fn post_trace(
    State(node): State<Arc<Node>>,
    body: Bytes,
) -> Result<Json<TracePage>, ApiError> {
    let (request, answer_token) = (Json::from_bytes(&body)?.0, rand::random::<u64>() | 1);
    let mut answers = node.trace_messages.subscribe(answer_token);
    let ask_peers = move |ControlLoop { controller, .. }: &mut ControlLoop| {
        let (own, mut peers) = (controller.get_info(), controller.get_gateways().to_vec());
        peers.retain(|peer| peer.data_address != own.data_address);
        let body = encode_message(&PeerRequest {
            request,
            answer_token,
            control_address: own.control_address,
        });
        for peer in &peers {
            controller.send_trace_message(peer.control_address, REQUEST_TOKEN, &body);
        }
        (own.data_address, peers)
    };
    let (own_address, peers) = node.control.call(ask_peers).await?;
    let mut page = (poll_workers(&node, own_address, request).await?).ok_or_else(|| {
        let message = format_args!("{MAX_TRACE_COUNT} other traces are running");
        ApiError::new(StatusCode::TOO_MANY_REQUESTS, message)
    })?;
    let mut received_counts = BTreeMap::from_iter(peers.iter().map(|peer| (peer.data_address, 0)));
    let deadline = tokio::time::Instant::now() + ANSWER_TIMEOUT;
    while !received_counts.is_empty()
        && let Ok(Some(bytes)) = tokio::time::timeout_at(deadline, answers.receive()).await
    {
        if let Ok(answer) = postcard::from_bytes::<PeerAnswer>(&bytes)
            && let Some(count) = received_counts.get_mut(&answer.data_address)
        {
            *count += answer.events.len();
            if *count >= answer.total_count {
                received_counts.remove(&answer.data_address);
            }
            page.events.extend(answer.events);
            page.skipped_count += answer.skipped_count;
        }
    }
    page.silent_gateways = received_counts.into_keys().collect();
    page.events.sort_by_key(|entry| entry.time);
    Ok(Json(page))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_answer_fits_the_smallest_datagram() {
        let address: SocketAddr = "[2001:db8::1]:65535".parse().unwrap();
        let reasons = pumice_gateway::DropReason::ALL.map(|reason| reason.get_name());
        let entry = TraceEntry {
            time: Timestamp::MAX,
            gateway: address,
            action: "redirected".into(),
            reason: (*reasons.iter().max_by_key(|name| name.len()).unwrap()).into(),
            endpoint_id: Some(u32::MAX),
            protocol: Some(Protocol::Udp),
            source: Some(address),
            destination: Some(address),
            underlay: Some(address),
            count: u64::MAX,
        };
        let bytes = encode_message(&PeerAnswer {
            data_address: address,
            total_count: MAX_TRACE_EVENT_COUNT,
            skipped_count: u64::MAX,
            events: vec![entry; PART_LENGTH],
        });
        let header_length = pumice_wire::HEADER_LENGTH + pumice_wire::FRAME_HEADER_LENGTH + 8;
        let length = header_length + bytes.len() + pumice_wire::TRAILER_LENGTH;
        assert!(length <= pumice_wire::get_datagram_limit(pumice_wire::DEFAULT_PATH_MTU));
    }
}
