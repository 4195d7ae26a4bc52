//! What the controller sends to inside endpoints, from the data address.

use std::net::SocketAddr;

use pumice_wire::{
    DatagramFlags, DatagramHeader, Frame, GatewayState, HeartbeatAck, Horizon, Outbox, Route,
    Signer, get_datagram_limit,
};

use super::context::ClusterView;
use super::endpoint_directory::{Receiver, push_ack};
use crate::{Event, GatewayConfig};

/// Gives each datagram the header that a worker would send.
pub(super) struct EndpointOutbox {
    pub outbox: Outbox,
    pub horizon: Horizon,
}

impl EndpointOutbox {
    pub fn new(config: &GatewayConfig) -> Self {
        Self {
            outbox: Outbox::new(get_datagram_limit(config.path_mtu)),
            horizon: config.min_horizon,
        }
    }

    pub fn get_flags(&self, config: &GatewayConfig, state: GatewayState) -> DatagramFlags {
        let mut flags = self.horizon.to_flags();
        flags.set(DatagramFlags::NOT_READY, state != GatewayState::Ready);
        flags.set(DatagramFlags::UNBUNDLED, config.requests_unbundled);
        flags
    }

    fn create_route<'a>(
        &self,
        view: &ClusterView<'_>,
        address: SocketAddr,
        signer: &'a Signer,
    ) -> Route<'a> {
        let config = view.context.config;
        Route {
            address,
            header: DatagramHeader {
                flags: self.get_flags(config, view.membership.get_info().state),
                lane: 0,
                lane_count: config.worker_count,
                token: view.context.policy.priority_tokens[0],
            },
            is_bundled: false,
            signer: Some(signer),
        }
    }

    pub fn push_frames<'a>(
        &mut self,
        view: &ClusterView<'_>,
        (address, signer): (SocketAddr, Signer),
        frames: impl IntoIterator<Item = Frame<'a>>,
    ) {
        let route = self.create_route(view, address, &signer);
        (frames.into_iter()).for_each(|frame| self.outbox.push_frame(&route, &frame));
    }

    /// Returns the event to count.
    pub fn push_ack(
        &mut self,
        view: &ClusterView<'_>,
        receiver: &Receiver,
        ack: &HeartbeatAck,
    ) -> Event {
        let route = self.create_route(view, receiver.address, &receiver.signer);
        push_ack(&mut self.outbox, route, ack)
    }
}
