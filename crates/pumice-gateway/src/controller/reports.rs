//! What a controller passes on for the operator: directory events, and its peers' summaries.

use std::collections::VecDeque;
use std::net::SocketAddr;

use pumice_wire::{EndpointId, Frame, Incarnation, Instant};

use super::Controller;
use crate::directory::Endpoint;

/// Above the heartbeats of one turn. Beyond it the oldest event is dropped.
const MAX_EVENT_COUNT: usize = 512;

/// A change in an endpoint's standing with this gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DirectoryEvent {
    /// What happened.
    pub kind: DirectoryEventKind,
    /// The endpoint.
    pub endpoint_id: EndpointId,
    /// Its incarnation.
    pub incarnation: Incarnation,
    /// Its underlay address.
    pub address: SocketAddr,
}

/// The kinds of [`DirectoryEvent`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DirectoryEventKind {
    /// The incarnation entered the directory.
    Registered,
    /// It was told that another process holds its identity. This repeats with each heartbeat.
    Fenced,
    /// It was fenced because this other endpoint has its inner address. This repeats too.
    InnerAddressInUse(EndpointId),
    /// It offers a service that has no address in this gateway's configuration.
    UnknownService,
    /// It presented a revoked credential. This repeats with each heartbeat.
    Revoked,
    /// It said goodbye, or another process bound its socket address.
    Departed,
    /// It has answered none of the challenges after a missed heartbeat.
    Unresponsive,
}

#[derive(Default)]
pub(super) struct DirectoryEvents(VecDeque<DirectoryEvent>);

impl DirectoryEvents {
    pub fn push(&mut self, event: DirectoryEvent) {
        if self.0.len() == MAX_EVENT_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(event);
    }

    pub fn push_for_endpoint(&mut self, kind: DirectoryEventKind, endpoint: &Endpoint) {
        self.push(DirectoryEvent {
            kind,
            endpoint_id: endpoint.get_id(),
            incarnation: endpoint.get_incarnation(),
            address: endpoint.address,
        });
    }
}

/// Received summaries, each after its sender's data address and the time of its arrival.
pub type PeerSummaries = Vec<(SocketAddr, Instant, Vec<u8>)>;

impl Controller {
    /// The next change in the directory.
    pub fn poll_directory_event(&mut self) -> Option<DirectoryEvent> {
        self.registry.events.0.pop_front()
    }

    /// Sends `summary`, which must fit a datagram, to every member. It is opaque here.
    pub fn broadcast_summary(&mut self, summary: &[u8]) {
        let data_address = self.config.data_address;
        for peer in Vec::from_iter(self.membership.get_peers().iter()) {
            self.send_to_peer(
                peer.control_address,
                &Frame::PeerSummary {
                    data_address,
                    summary,
                },
            );
        }
    }

    /// What the members have passed to [`Self::broadcast_summary`] since the last call.
    pub fn take_peer_summaries(&mut self) -> PeerSummaries {
        self.membership.take_summaries()
    }
}
