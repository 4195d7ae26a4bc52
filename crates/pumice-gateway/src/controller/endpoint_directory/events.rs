//! The changes in the directory that the operator is told of.

use std::collections::VecDeque;
use std::net::SocketAddr;

use pumice_wire::{EndpointId, Incarnation};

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
    /// It offers a service that has no address of the offer's protocol in this gateway's configuration.
    UnknownService,
    /// It presented a revoked credential. This repeats with each heartbeat.
    Revoked,
    /// It said goodbye, or another process bound its socket address.
    Departed,
    /// It has answered none of the challenges after a missed heartbeat.
    Unresponsive,
}

#[derive(Default)]
pub(crate) struct DirectoryEvents(VecDeque<DirectoryEvent>);

impl DirectoryEvents {
    pub fn push(&mut self, event: DirectoryEvent) {
        if self.0.len() == MAX_EVENT_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(event);
    }

    pub fn pop(&mut self) -> Option<DirectoryEvent> {
        self.0.pop_front()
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
