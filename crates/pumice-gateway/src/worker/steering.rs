//! Helps senders to find a gateway: probes, the gateway list and relaying.

use std::net::SocketAddr;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{
    Datagram, DatagramFlags, DatagramHeader, EndpointId, FRAME_HEADER_LENGTH, Frame, GatewayState,
    HEADER_LENGTH, Heartbeat, Packet, Route, SessionFlags, get_datagram_limit,
    hash_underlay_address,
};

use super::Turn;
use super::input::Input;
use crate::gateway_list::GatewayList;
use crate::keys::derive_credential;
use crate::list_watches::Watch;
use crate::recovery::{Recovery, Source};
use crate::{DropReason, Event};

/// A `List` frame without entries.
const EMPTY_LIST_LENGTH: usize = FRAME_HEADER_LENGTH + 8 + 8 + 2 + 2;
/// Leaves room for the relay's own header in the largest UDP payload.
const MAX_RELAYED_LENGTH: usize = 65_000;

impl<'a> Turn<'a> {
    pub(super) fn handle_probe(
        &mut self,
        input: &mut Input<'_>,
        token: u64,
    ) -> Result<(), DropReason> {
        let list_version = self.get_gateway_list(input).version;
        self.send_bounded_reply(
            input,
            &Frame::ProbeReply {
                token,
                list_version,
            },
        )
    }

    pub(super) fn handle_nat_keepalive(
        &mut self,
        input: &mut Input<'_>,
        mut holder_ids: &[u8],
    ) -> Result<(), DropReason> {
        let answer = match holder_ids {
            [] => Vec::new(),
            _ => {
                let lapsed_id = std::iter::from_fn(|| EndpointId::read(&mut holder_ids).ok())
                    .find(|&id| self.snapshot.directory.get_leased(self.now, id).is_none());
                encode(&lapsed_id.unwrap_or(EndpointId::OUTSIDE))
            }
        };
        let frame = Frame::NatKeepalive {
            address_hash: hash_underlay_address(input.source.address),
            lapse_counter: self.snapshot.lapse_counter,
            holder_ids: &answer,
        };
        self.send_bounded_reply(input, &frame)
    }

    /// The list with the addresses at which the sender of `input` reaches the gateways.
    fn get_gateway_list(&self, input: &Input<'_>) -> &'a GatewayList {
        let list = &self.snapshot.gateway_list;
        match input.source.requires_tag {
            true => list,
            false => list.get_outside_list(),
        }
    }

    pub(super) fn handle_list_watch(&mut self, input: &Input<'_>, token: u32, list_version: u64) {
        let watch = Watch {
            token,
            flags: input.source.flags,
            start_time: self.now,
        };
        let list = self.snapshot.gateway_list.get_outside_list();
        (self.state.list_watches).insert(input.source.address, watch, list_version, list);
    }

    pub(super) fn answer_list_watches(&mut self) {
        let list = self.snapshot.gateway_list.get_outside_list();
        let is_draining = self.snapshot.state == GatewayState::Draining;
        for (address, watch) in (self.state.list_watches).take_batch(self.now, list, is_draining) {
            let frame = Frame::ListWatch {
                token: watch.token,
                list_version: list.version,
            };
            self.send_frame(&self.get_outside_route(address, watch.flags), &frame);
            self.count_event(Event::ListWatchAnswered);
        }
    }

    pub(super) fn handle_list_request(
        &mut self,
        input: &mut Input<'_>,
        token: u64,
        offset: u16,
    ) -> Result<(), DropReason> {
        let list = self.get_gateway_list(input);
        let frame_limit = get_datagram_limit(self.state.config.path_mtu) - HEADER_LENGTH;
        let max_length = (input.reply_budget.max(0) as usize)
            .min(frame_limit)
            .saturating_sub(EMPTY_LIST_LENGTH);
        let frame = Frame::List {
            token,
            list_version: list.version,
            total_count: list.gateways.len() as u16,
            offset,
            entries: list.get_page(offset.into(), max_length),
        };
        self.send_bounded_reply(input, &frame)
    }

    /// Sends `frame` if the replies to this datagram stay no longer than its requests.
    pub(super) fn send_bounded_reply(
        &mut self,
        input: &mut Input<'_>,
        frame: &Frame<'_>,
    ) -> Result<(), DropReason> {
        let remainder =
            input.reply_budget - (FRAME_HEADER_LENGTH + frame.get_body_length()) as isize;
        if remainder < 0 {
            return Err(DropReason::InsufficientPadding);
        }
        let mut route = self.get_outside_route(input.source.address, input.source.flags);
        route.header.token = input.token;
        // A further reply may need a datagram header of its own.
        input.reply_budget = remainder - HEADER_LENGTH as isize;
        self.send_frame(&route, frame);
        Ok(())
    }

    /// The route to a ready peer, if `source` cannot choose another gateway itself.
    pub(super) fn find_relay(&self, source: &Source) -> Option<Route<'a>> {
        self.find_relay_to_holder(source, None)
    }

    fn find_relay_to_holder(
        &self,
        source: &Source,
        holder_id: Option<EndpointId>,
    ) -> Option<Route<'a>> {
        // Under congestion the holder's lease has lapsed at the peers too.
        if !source.is_relayable || self.is_congested() {
            return None;
        }
        self.select_route_to_holder(source.address, source.lane, holder_id)
    }

    /// The route to a ready peer for the packets of `source`. The choice changes with time, so that
    /// a retransmission may avoid a peer that cannot help either. It is one that reports endpoints which this gateway
    /// lacks. Without such a report, it is one that this gateway hears seven times in eight, and otherwise any.
    ///
    /// If the packets name `holder_id`, no other endpoint affects the choice.
    pub(super) fn select_route_to_holder(
        &self,
        source: SocketAddr,
        lane: u8,
        holder_id: Option<EndpointId>,
    ) -> Option<Route<'a>> {
        let (snapshot, own_address) = (self.snapshot, self.state.config.data_address);
        let mut peers = (snapshot.gateway_list.gateways.iter())
            .filter(|peer| peer.state == GatewayState::Ready && peer.data_address != own_address);
        let hash = snapshot
            .policy
            .placement_hasher
            .hash(&(source, self.now.as_millis() / 64));
        let merged_groups = &snapshot.merged_relay_groups;
        let group = match holder_id {
            Some(id) => {
                (snapshot.relay_groups.iter()).find(|group| group.endpoint_ids.contains(&id))
            }
            None => (usize::from((hash >> 32) as u16).checked_rem(merged_groups.len()))
                .map(|index| &merged_groups[index]),
        };
        let addresses = group.map_or(&snapshot.gateway_list.heard_addresses, |group| {
            &group.peer_addresses
        });
        let is_reported = group.is_some_and(|group| !group.endpoint_ids.is_empty());
        if !addresses.is_empty() && (is_reported || hash >> 61 != 0) {
            let address = addresses[hash as usize % addresses.len()];
            if (snapshot.gateway_list.gateways.iter()).any(|peer| peer.data_address == address) {
                return Some(self.get_peer_route(address, lane));
            }
        }
        let index = (hash as usize).checked_rem(peers.clone().count())?;
        Some(self.get_peer_route(peers.nth(index)?.data_address, lane))
    }

    /// A peer that reaches the holder of the failed `recovery`, at the address that its source knows. The
    /// choice changes with time, since the source may not reach every peer.
    pub(super) fn select_redirect_target(&self, recovery: &Recovery) -> Option<SocketAddr> {
        let (source, purpose) = (&recovery.source, recovery.purpose);
        let targets = (self.snapshot.redirect_targets.get(&purpose.get_peer_id()))
            .filter(|_| !self.is_congested() && !source.flags.contains(SessionFlags::ANYCAST))?;
        let hasher = &self.snapshot.policy.placement_hasher;
        let hash = hasher.hash(&(purpose.get_session_id(), self.now.as_millis() / 64));
        let target = targets[(hash as usize).checked_rem(targets.len())?];
        Some(match source.requires_tag {
            true => target.data_address,
            false => target.outside_address,
        })
    }

    pub(super) fn get_peer_route(&self, address: SocketAddr, lane: u8) -> Route<'a> {
        Route {
            address,
            header: DatagramHeader {
                lane,
                ..DatagramHeader::default()
            },
            is_bundled: true,
            signer: Some(&self.snapshot.policy.peer_signer),
        }
    }

    /// Passes on a heartbeat that lacks the priority token, as an endpoint's first one does, or that
    /// receive offload has merged with a flow's datagrams. The tag is verified here, so that no
    /// unauthenticated sender reaches the controller's queue.
    #[cold]
    pub(super) fn pass_to_controller(
        &mut self,
        source: SocketAddr,
        datagram: &Datagram<'_>,
    ) -> Result<(), DropReason> {
        let (Some(Ok(Frame::Heartbeat { mut body })), true) = (
            datagram.iter_frames().next(),
            datagram.as_bytes().len() <= get_datagram_limit(self.state.config.path_mtu),
        ) else {
            return Err(DropReason::Malformed);
        };
        let Heartbeat { claims, member, .. } = Heartbeat::read(&mut body)?;
        let is_signed = |secret| {
            let credential = derive_credential(secret, claims.clone(), member, source.ip());
            credential.endpoint_key.verify(datagram)
        };
        if !(self.snapshot.policy.settings.keys.iter_secrets()).any(is_signed) {
            return Err(DropReason::Unauthenticated);
        }
        let datagram = datagram.as_bytes();
        let route = Route {
            signer: Some(&self.snapshot.policy.peer_signer),
            ..self.get_outside_route(self.state.config.control_address, SessionFlags::empty())
        };
        self.send_frame(&route, &Frame::Relay { source, datagram });
        Ok(())
    }

    /// Passes `datagram` to a peer if [`Self::find_relay`] finds one. Returns whether it did.
    pub(super) fn relay_datagram(&mut self, source: &Source, datagram: &[u8]) -> bool {
        // An inside sender may itself be the endpoint that this gateway cannot reach.
        let holder_id = find_named_holder(datagram).filter(|_| !source.requires_tag);
        self.send_relay(
            self.find_relay_to_holder(source, holder_id),
            source,
            datagram,
        )
    }

    /// Like [`Self::relay_datagram`], for a `datagram` that is otherwise dropped. The membership may lag behind
    /// a peer's start, so without a ready member this tries a gateway that has only reported, and may be dead.
    pub(super) fn relay_or_drop_datagram(&mut self, source: &Source, datagram: &[u8]) {
        let route = self.find_relay(source).or_else(|| {
            let addresses = &self.snapshot.gateway_list.unlisted_addresses;
            let index = (self.now.as_millis() as usize / 64).checked_rem(addresses.len())?;
            (source.is_relayable && !self.is_congested())
                .then(|| self.get_peer_route(addresses[index], source.lane))
        });
        self.send_relay(route, source, datagram);
    }

    fn send_relay(&mut self, route: Option<Route<'a>>, source: &Source, datagram: &[u8]) -> bool {
        let Some(mut route) = route.filter(|_| datagram.len() <= MAX_RELAYED_LENGTH) else {
            return false;
        };
        // A relay has the priority of the datagram in it, so it promotes no outside sender.
        if let Ok(Datagram { header, .. }) = Datagram::parse(datagram) {
            route.header.flags = header.flags & DatagramFlags::PRIORITY;
            route.header.token = header.token;
        }
        self.send_frame(
            &route,
            &Frame::Relay {
                source: source.address,
                datagram,
            },
        );
        self.count_event(Event::DatagramRelayed);
        true
    }
}

/// The inside endpoint that the first packet of an unsigned `datagram` is for.
fn find_named_holder(datagram: &[u8]) -> Option<EndpointId> {
    let datagram =
        (Datagram::parse(datagram).ok()).filter(|datagram| datagram.trailer.is_none())?;
    let Frame::Packet { packet } = datagram.iter_frames().next()?.ok()? else {
        return None;
    };
    let session = Packet::parse(packet).ok()?.get_session_option().ok()?;
    Some(session.endpoint_id).filter(|id| id.is_inside())
}
