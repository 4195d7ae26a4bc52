//! The pages in which a starting gateway fetches a peer's directory.

use std::net::SocketAddr;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{
    DirectoryEntry, EndpointHint, EndpointId, Frame, HEADER_LENGTH, Incarnation, Instant, Outbox,
    TRAILER_LENGTH, get_datagram_limit,
};

use super::registry::{Entry, Registry};
use crate::controller::context::{Context, send_to_peer};

/// A transfer starts with this identifier.
pub(crate) const FIRST_ID: EndpointId = EndpointId(1);
/// The pages that answer one request: about 300 endpoints, which also paces the challenges.
const PAGES_PER_REQUEST: usize = 8;
/// A `DirectoryPage` frame without entries.
const EMPTY_PAGE_LENGTH: usize = 3 + 8 + 4 + 4 + 1;

/// Answers to `requester`, which the tag covers, so a replay cannot aim the pages elsewhere.
pub(crate) fn send_directory_pages(
    context: &Context<'_>,
    registry: &Registry,
    outbox: &mut Outbox,
    token: u64,
    requester: SocketAddr,
    mut first_id: EndpointId,
) {
    let max_length = get_datagram_limit(context.config.path_mtu)
        - HEADER_LENGTH
        - EMPTY_PAGE_LENGTH
        - TRAILER_LENGTH;
    for page_number in 1..=PAGES_PER_REQUEST {
        let (mut entries, mut next_id) = (Vec::new(), EndpointId::OUTSIDE);
        let known_ids = registry.known_ids.range(first_id..);
        for entry in known_ids.filter_map(|&id| build_directory_entry(context.now, registry, id)) {
            if entries.len() + entry.get_length() > max_length {
                next_id = entry.endpoint_id;
                break;
            }
            entries.extend(encode(&entry));
        }
        let is_continued = next_id.is_inside() && page_number < PAGES_PER_REQUEST;
        send_to_peer(
            outbox,
            context.policy,
            requester,
            &Frame::DirectoryPage {
                token,
                first_id,
                next_id,
                is_continued,
                entries: &entries,
            },
        );
        if !is_continued {
            return;
        }
        first_id = next_id;
    }
}

fn build_directory_entry(
    now: Instant,
    registry: &Registry,
    endpoint_id: EndpointId,
) -> Option<DirectoryEntry> {
    let directory = &registry.directory;
    let leased = (registry.entries.get(&endpoint_id)).filter(|entry| entry.endpoint.is_leased(now));
    let entry = DirectoryEntry {
        endpoint_id,
        hint: leased.map(
            |Entry {
                 endpoint, report, ..
             }| EndpointHint {
                claims: endpoint.credential.claims.clone(),
                member: endpoint.credential.member,
                secret_fingerprint: report.secret_fingerprint,
                incarnation: endpoint.get_incarnation(),
                address: endpoint.address,
            },
        ),
        former_incarnations: (directory
            .get_former_incarnations(endpoint_id)
            .iter()
            .copied())
        .filter(|&incarnation| directory.has_ended(endpoint_id, incarnation))
        .collect(),
    };
    (entry.hint.is_some() || !entry.former_incarnations.is_empty()).then_some(entry)
}

/// Records that the flows of a revoked `incarnation` have ended. The settings name only the group of a
/// group's host, so a gateway that never served it has no other evidence for a reset.
pub(crate) fn record_revoked_host(
    context: &Context<'_>,
    registry: &mut Registry,
    endpoint_id: EndpointId,
    incarnation: Incarnation,
) {
    if !context.policy.is_revoked(endpoint_id)
        && registry.known_ids.len() < context.config.max_endpoint_count
    {
        registry.add_former_incarnations(endpoint_id, &[incarnation]);
    }
}
