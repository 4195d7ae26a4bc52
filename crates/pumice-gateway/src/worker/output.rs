//! Resolves the ends of a flow to routes, and sends frames on them.

use std::net::SocketAddr;

use pumice_wire::{DatagramHeader, Frame, ResetCause, Route, SessionFlags, SessionId};

use super::Turn;
use crate::directory::Endpoint;
use crate::record::Side;
use crate::recovery::Source;
use crate::{Locator, Session};

impl<'a> Turn<'a> {
    /// A route without a signer.
    #[inline]
    pub(super) fn get_outside_route(&self, address: SocketAddr, is_unbundled: bool) -> Route<'a> {
        Route {
            address,
            header: DatagramHeader {
                flags: self.get_datagram_flags(),
                lane: self.state.lane,
                lane_count: self.state.config.worker_count,
            },
            is_bundled: !is_unbundled,
            signer: None,
        }
    }

    #[inline]
    pub(super) fn get_inside_route(&self, endpoint: &'a Endpoint) -> Route<'a> {
        Route {
            signer: Some(&endpoint.signer),
            ..self.get_outside_route(endpoint.address, false)
        }
    }

    /// The route back to `source`, signed if an inside endpoint holds a lease on that address.
    pub(super) fn get_source_route(&self, source: &Source) -> Route<'a> {
        match self
            .snapshot
            .directory
            .find_leased_by_address(self.now, source.address)
        {
            Some(endpoint) => self.get_inside_route(endpoint),
            None => self.get_outside_route(source.address, source.is_unbundled),
        }
    }

    /// The route to `side` of `session`. An inside end needs the record's incarnation and a lease.
    #[inline]
    pub(super) fn find_route(&self, session: &Session, side: Side) -> Option<Route<'a>> {
        match session.get_locator(side) {
            Locator::Outside(address) => {
                let is_unbundled = session.flags.contains(SessionFlags::UNBUNDLED);
                Some(self.get_outside_route(address, is_unbundled && side == Side::Opener))
            }
            Locator::Inside {
                endpoint_id,
                incarnation,
            } => (self.snapshot.directory)
                .get_leased(self.now, endpoint_id)
                .filter(|endpoint| endpoint.get_incarnation() == incarnation)
                .map(|endpoint| self.get_inside_route(endpoint)),
        }
    }

    pub(super) fn send_frame(&mut self, route: &Route<'_>, frame: &Frame<'_>) {
        self.state.outbox.push_frame(route, frame);
    }

    pub(super) fn send_reset(
        &mut self,
        route: &Route<'_>,
        session_id: SessionId,
        cause: ResetCause,
    ) {
        self.state.counters.count_reset(cause);
        self.send_frame(route, &Frame::Reset { session_id, cause });
    }
}
