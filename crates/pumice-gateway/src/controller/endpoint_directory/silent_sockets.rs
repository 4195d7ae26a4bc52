//! Passes the sockets of silent endpoints to a starting gateway, so that it too can see their takeover.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{EndpointId, Frame, Incarnation, Instant, Outbox, wire_struct};

use super::registry::Registry;
use crate::controller::context::{Context, send_to_peer};

/// The most recently heard ones are kept.
const MAX_SOCKET_COUNT: usize = 1024;
/// Fits the smallest datagram, with IPv6 addresses.
const SOCKETS_PER_FRAME: usize = 32;

wire_struct! {
    /// The last known socket of one incarnation.
    #[derive(Clone, Copy)]
    pub(super) struct SilentSocket {
        address: SocketAddr,
        endpoint_id: EndpointId,
        incarnation: Incarnation,
        socket_identity: u64,
    }
}

/// The sockets that a peer has named, each with the time of that message. Every proof that the endpoint
/// held its address is earlier.
#[derive(Default)]
pub(super) struct SilentSockets(BTreeMap<SocketAddr, (SilentSocket, Instant)>);

impl SilentSockets {
    pub fn send(
        &self,
        context: &Context<'_>,
        registry: &Registry,
        outbox: &mut Outbox,
        token: u64,
        requester: SocketAddr,
    ) {
        let directory = &registry.directory;
        let own_sockets = registry.entries.iter_present().filter_map(|entry| {
            let endpoint = &entry.endpoint;
            let holder = directory.find_by_address(endpoint.address)?;
            let is_silent = endpoint.overdue_at.load() <= context.now;
            let socket = SilentSocket {
                address: endpoint.address,
                endpoint_id: endpoint.get_id(),
                incarnation: endpoint.get_incarnation(),
                socket_identity: entry.report.socket_identity,
            };
            (is_silent && holder.get_id() == endpoint.get_id())
                .then_some((socket, entry.report.proven_at))
        });
        let mut sockets = Vec::from_iter(own_sockets.chain(self.0.values().copied()));
        sockets.sort_by_key(|&(_, time)| Reverse(time));
        sockets.truncate(MAX_SOCKET_COUNT);
        for chunk in sockets.chunks(SOCKETS_PER_FRAME) {
            let sockets = &Vec::from_iter(chunk.iter().flat_map(|(socket, _)| encode(socket)));
            send_to_peer(
                outbox,
                context.policy,
                requester,
                &Frame::SilentSockets { token, sockets },
            );
        }
    }

    pub fn store(&mut self, now: Instant, mut bytes: &[u8]) {
        while self.0.len() < MAX_SOCKET_COUNT
            && let Ok(socket) = SilentSocket::read(&mut bytes)
        {
            self.0.insert(socket.address, (socket, now));
        }
    }

    /// Ends each incarnation whose socket another process has since proved that it holds. One that this
    /// gateway has heard itself is left to the rules for its entry.
    pub fn check_takeovers(&mut self, registry: &mut Registry) {
        self.0.retain(|&address, (socket, time)| {
            if (registry.directory.get(socket.endpoint_id))
                .is_some_and(|own| own.get_incarnation() == socket.incarnation)
            {
                return false;
            }
            let Some(successor) = (registry.directory.find_by_address(address))
                .and_then(|endpoint| registry.entries.get(&endpoint.get_id()))
                .filter(|entry| entry.report.proven_at > *time)
            else {
                return true;
            };
            if successor.report.socket_identity == socket.socket_identity {
                registry.add_former_incarnations(socket.endpoint_id, &[socket.incarnation]);
            }
            false
        });
    }
}
