//! Resolves the ends of a flow to routes, and sends frames on them.

use std::net::SocketAddr;

use pumice_wire::{
    DatagramFlags, DatagramHeader, Frame, ResetCause, Route, SessionFlags, SessionId, Tuple,
};

use super::Turn;
use crate::balancer::Balancer;
use crate::counters::RESET_LABELS;
use crate::directory::Endpoint;
use crate::record::Side;
use crate::recovery::Source;
use crate::{CONNECTED, Decision, FlowSample, Locator, ResultName, Session};

impl<'a> Turn<'a> {
    /// A route without a signer.
    #[inline]
    pub(super) fn get_outside_route(
        &self,
        address: SocketAddr,
        session_flags: SessionFlags,
    ) -> Route<'a> {
        let mut flags = self.get_datagram_flags();
        flags.set(
            DatagramFlags::ANYCAST,
            session_flags.contains(SessionFlags::ANYCAST),
        );
        Route {
            address,
            header: DatagramHeader {
                flags,
                lane: self.state.lane,
                lane_count: self.state.config.worker_count,
                ..DatagramHeader::default()
            },
            is_bundled: !session_flags.contains(SessionFlags::UNBUNDLED),
            signer: None,
        }
    }

    #[inline]
    pub(super) fn get_inside_route(&self, endpoint: &'a Endpoint) -> Route<'a> {
        Route {
            signer: Some(&endpoint.signer),
            ..self.get_outside_route(endpoint.address, SessionFlags::empty())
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
            None => self.get_outside_route(source.address, source.flags),
        }
    }

    /// The route to `side` of `session`. An inside end needs the record's incarnation and a lease.
    #[inline]
    pub(super) fn find_route(&self, session: &Session, side: Side) -> Option<Route<'a>> {
        match session.get_locator(side) {
            Locator::Outside(address) => {
                let flags = match side {
                    Side::Opener => session.flags,
                    Side::Acceptor => SessionFlags::empty(),
                };
                Some(self.get_outside_route(address, flags))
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

    /// Sends `frame`, which offers a backend a new flow of the service with `balancer`, behind any `prefix`. An
    /// unhealthy backend takes it only behind a [`Frame::FailOpen`].
    pub(super) fn send_placement(
        &mut self,
        route: &Route<'_>,
        balancer: Option<&Balancer>,
        prefix: Option<Frame<'_>>,
        frame: Frame<'_>,
    ) {
        let (outbox, marker) = (&mut self.state.outbox, Frame::FailOpen {});
        match (prefix, balancer.is_some_and(|own| own.is_failing_open)) {
            (None, false) => outbox.push_frame(route, &frame),
            (None, true) => outbox.push_frames(route, &[marker, frame]),
            (Some(prefix), false) => outbox.push_frames(route, &[prefix, frame]),
            (Some(prefix), true) => outbox.push_frames(route, &[prefix, marker, frame]),
        }
    }

    /// Counts `name` for the flow whose segment with `tuple` came from `underlay`.
    pub(super) fn record_result(&mut self, name: ResultName, tuple: Tuple, underlay: SocketAddr) {
        let protocol = pumice_wire::Protocol::Tcp;
        match name {
            ("refusal", label) => self.report_refusal(
                label,
                pumice_wire::FlowKey { protocol, tuple },
                Some(underlay),
            ),
            // The drop of a mismatched segment is traced with all others.
            ("drop", _) => {}
            CONNECTED => self.trace_segment(
                Decision::new("connected", "syn_ack_forwarded"),
                tuple,
                Some(underlay),
            ),
            (family, label) => {
                self.trace_segment(Decision::new(family, label), tuple, Some(underlay))
            }
        }
        let is_named = name.1 == "ports_exhausted"
            || self
                .snapshot
                .policy
                .find_service(tuple.destination)
                .is_some();
        let statistics = &mut self.state.statistics;
        statistics.count_result(is_named.then_some(tuple.destination), name);
        if name != CONNECTED {
            statistics
                .failures
                .insert(name, FlowSample { tuple, underlay });
        }
    }

    pub(super) fn send_reset(
        &mut self,
        route: &Route<'_>,
        session_id: SessionId,
        tuple: Tuple,
        cause: ResetCause,
    ) {
        self.record_result(
            ("reset", RESET_LABELS[cause as usize]),
            tuple,
            route.address,
        );
        self.state.counters.count_reset(cause);
        self.send_frame(route, &Frame::Reset { session_id, cause });
    }
}
