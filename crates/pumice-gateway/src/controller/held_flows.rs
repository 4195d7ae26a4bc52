//! An operator's requests to the holders of flows, and their answers.

use std::net::SocketAddr;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{
    FlowCursor, FlowFilter, FlowHandle, Frame, GatewayState, HeldFlow, Instant, Protocol,
};

use super::Inspector;
use crate::directory::{Directory, Endpoint};
use crate::policy::Policy;
use crate::{DropReason, Service, ServiceFilter, Session};

/// The most handles in a [`HolderRequest::Close`]. They fit the smallest datagram.
pub const MAX_CLOSED_FLOW_COUNT: usize = 24;

/// What an inside endpoint is asked. Each may be repeated.
#[derive(Clone, Debug)]
pub enum HolderRequest {
    /// List your flows from this position on.
    List(FlowFilter, FlowCursor),
    /// End these flows. The answer is an empty page.
    Close(Vec<FlowHandle>),
}

impl HolderRequest {
    /// Passes the frame to `send`.
    pub(super) fn build_frame(
        &self,
        token: u64,
        gateway: SocketAddr,
        send: impl FnOnce(Frame<'_>),
    ) {
        match self {
            &Self::List(filter, cursor) => send(Frame::FlowRequest {
                token,
                gateway,
                filter,
                cursor,
            }),
            Self::Close(handles) => send(Frame::FlowClose {
                token,
                gateway,
                handles: &Vec::from_iter(handles.iter().flat_map(encode)),
            }),
        }
    }
}

/// The answer to a [`HolderRequest`].
#[derive(Clone, Debug)]
pub struct HolderPage {
    /// Each flow, with its addresses and ends.
    pub flows: Vec<(HeldFlow, Session)>,
    /// Absent on the last page.
    pub next_cursor: Option<FlowCursor>,
}

impl HolderPage {
    pub(super) fn parse(
        (policy, directory): (&Policy, &Directory),
        holder: &Endpoint,
        mut entries: &[u8],
        next_cursor: Option<FlowCursor>,
    ) -> Result<Self, DropReason> {
        let mut flows = Vec::new();
        while !entries.is_empty() {
            let flow = HeldFlow::read(&mut entries)?;
            let (mut session, key) = (
                Session::from_held_flow(policy, holder, &flow),
                flow.handle.key,
            );
            if key.protocol == Protocol::Udp {
                // The backend lists an inside host's flow to a service, as for TCP.
                match directory.find_by_inner_address(session.opener_tuple.source.ip) {
                    _ if flow.is_opener && policy.datagrams.is_internal(&key) => continue,
                    Some(client) if !flow.is_opener => session.opener = client.get_locator(),
                    _ => {}
                }
            }
            flows.push((flow, session));
        }
        Ok(Self { flows, next_cursor })
    }
}

impl Inspector<'_> {
    /// Whether an endpoint that this gateway has not heard may hold flows, as far as it can tell.
    pub fn may_lack_endpoints(self, now: Instant) -> bool {
        let membership = &self.0.membership;
        let visibility = membership.get_visibility();
        let has_no_report = membership.get_peers().iter_reports().next().is_none();
        membership.get_info().state == GatewayState::Starting
            || visibility.is_filling
            || has_no_report && now < visibility.first_lease_end
            || visibility.has_partial_directory
            || self.0.placement.plain_snapshot.holders.has_disagreeing_peer
    }

    /// The filter for the service `name`, or for all its ports if it names none. Returns `None` unless a current or
    /// retired entry has that name.
    pub fn create_service_filter(self, name: &str) -> Option<ServiceFilter> {
        let policy = &self.0.policy;
        let describe = |protocol, own: &Service| (protocol, own.address, own.service_id);
        let tcp = (policy.settings.services.iter()).map(|own| describe(Protocol::Tcp, own));
        let udp = (policy.settings.datagram_services.iter())
            .map(|own| describe(Protocol::Udp, &own.service));
        let retired =
            (policy.retired.iter_services()).map(|(address, id)| (Protocol::Tcp, address, id));
        let mut filter = ServiceFilter::new(name, tcp.chain(udp).chain(retired))?;
        for entry in self.0.directory.registry.entries.iter_present() {
            let offers = (entry.report.offers.iter()).map(|offer| (offer.port, offer.service_id));
            filter.add_backend(entry.endpoint.credential.claims.clone(), offers);
        }
        Some(filter)
    }
}
