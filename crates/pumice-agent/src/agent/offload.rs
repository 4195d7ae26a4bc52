//! Lets a transport forward a flow's segments elsewhere, and report them afterwards.

use std::net::SocketAddr;

use pumice_wire::{AddressCounter, DatagramHeader, SessionOption};

use super::Agent;
use crate::FlowId;
use crate::flow::Phase;
use crate::host::LOCAL_HOST;

/// What [`Agent::send_segment`] would put around a flow's next segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Encapsulation {
    /// The underlay destination.
    pub gateway: SocketAddr,
    /// The datagram's header.
    pub header: DatagramHeader,
    /// The inner packet's option.
    pub session: SessionOption,
    /// Whether the inner packet has the mark of a device that may be behind a NAT.
    pub has_nat_mark: bool,
}

impl Agent {
    /// `None` unless the flow is established, and each segment needs only one plain datagram.
    pub fn get_encapsulation(&self, id: FlowId) -> Option<Encapsulation> {
        let (flow, host) = (self.flows.get_by_id(id)?, &self.hosts[LOCAL_HOST as usize]);
        let is_simple = matches!(flow.phase, Phase::Established)
            && !self.is_silenced()
            && !self.config.attach_backup
            && self.config.anycast.is_none()
            && self.plain.get(id.index).is_none()
            && flow.address_counter == AddressCounter::INITIAL
            && flow.resend_timer.timeout_count == 0
            && flow.gateway_epoch == host.gateways.epoch
            && (flow.return_path.get_peer_gateway()).is_none_or(|key| key == flow.gateway);
        let target =
            (host.gateways.get_target(flow.gateway, flow.flow_key)).filter(|_| is_simple)?;
        Some(Encapsulation {
            gateway: target.address,
            header: self.io.link.get_route(target).header,
            session: SessionOption {
                endpoint_id: flow.peer_id,
                session_id: flow.session_id,
            },
            has_nat_mark: self.may_have_nat(id.index),
        })
    }

    /// A number that changes whenever any flow may have to choose another gateway.
    pub fn get_steering_epoch(&self) -> u32 {
        self.hosts[LOCAL_HOST as usize].gateways.epoch
    }

    /// While `is_muted`, segments are recorded as sent but make no datagram.
    pub fn set_segments_muted(&mut self, is_muted: bool) {
        self.io.link.is_muted = is_muted;
    }
}
