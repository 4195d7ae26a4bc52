//! An operator's requests to the holders of flows, and their answers.

use std::net::SocketAddr;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{FlowCursor, FlowFilter, FlowHandle, Frame, HeldFlow};

use crate::directory::{Directory, Endpoint};
use crate::policy::Policy;
use crate::{DropReason, Session};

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
            if key.protocol == pumice_wire::Protocol::Udp {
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
