//! The calls of a transport that carries UDP and ping. Only an inside endpoint has them.

use pumice_wire::{Frame, HeartbeatAck, InnerAddress, Instant, ParseError, Protocol, Tuple};

use super::{Agent, Arrival};
use crate::cluster::DropReason;
use crate::datagram::{DatagramTable, Uplink};
use crate::{DatagramNotice, ListenError, Listener, SavedEntry};

impl Agent {
    /// Lets the host open flows of those `protocols` that are not TCP.
    pub fn set_outbound_protocols(&mut self, protocols: &[Protocol]) {
        if let Some(table) = &mut self.datagrams {
            table.outbound_protocols = protocols.to_vec();
        }
    }

    /// Offers a UDP service. The port of `listener` may also have a TCP listener of another service.
    pub fn listen_for_datagrams(
        &mut self,
        now: Instant,
        listener: Listener,
    ) -> Result<(), ListenError> {
        if (listener.service).is_some_and(|service| self.listeners.has_open_service(service)) {
            return Err(ListenError::ServiceInUse);
        }
        let claims = self.config.credential.as_ref().map(|own| &own.claims);
        let table = self
            .datagrams
            .as_mut()
            .ok_or(ListenError::ServiceNotAllowed)?;
        table.insert_listener(listener, claims)?;
        self.set_datagram_offer(now, listener.address, listener.weight, true);
        Ok(())
    }

    /// Removes the UDP listener on `address`. Its flows with affinity continue.
    pub fn stop_listening_for_datagrams(&mut self, now: Instant, address: InnerAddress) {
        if let Some(table) = &mut self.datagrams {
            table.listeners.remove(address);
        }
        self.announce_offers(now);
    }

    /// Sets the weight and the health of the UDP listener on `address`.
    pub fn set_datagram_offer(
        &mut self,
        now: Instant,
        address: InnerAddress,
        weight: u16,
        is_healthy: bool,
    ) {
        if let Some(table) = &mut self.datagrams {
            table.listeners.set_weight(address, weight);
            table.listeners.set_healthy(address, is_healthy);
        }
        if let Some(registration) = &mut self.cluster.registration {
            registration.expedite_all_heartbeats(now);
        }
    }

    /// Ends the flows of the UDP service on the local `port`. A client's next datagram begins a new one.
    pub fn end_datagram_flows(&mut self, port: u16) {
        if let Some(table) = &mut self.datagrams {
            table.end_service_flows(port);
        }
    }

    /// Sends an IP packet of the host that is UDP, ICMP or a fragment of either.
    pub fn send_ip_packet(&mut self, now: Instant, bytes: &[u8]) -> Result<(), ParseError> {
        let (table, mut uplink) = self.open_uplink(now).ok_or(ParseError::UnsupportedPacket)?;
        table.handle_host_packet(&mut uplink, bytes)
    }

    /// Sends a UDP datagram for a transport without a kernel. `tuple` has one IP version, and `payload` fits a packet.
    pub fn send_udp_payload(
        &mut self,
        now: Instant,
        tuple: Tuple,
        payload: &[u8],
    ) -> Result<(), ParseError> {
        let (table, mut uplink) = self.open_uplink(now).ok_or(ParseError::UnsupportedPacket)?;
        table.send_payload(&mut uplink, tuple, payload)
    }

    /// Delivers each packet whole from now on, for such a transport.
    pub fn disable_fragmentation(&mut self) {
        if let Some(table) = &mut self.datagrams {
            table.delivers_whole_packets = true;
        }
    }

    /// Whether the flow to which a server replies with `tuple` has not ended.
    pub fn has_udp_client(&self, now: Instant, tuple: &Tuple) -> bool {
        (self.datagrams.as_ref()).is_some_and(|table| table.has_client(now, tuple))
    }

    /// Whether a new UDP socket at the inner address `source` would receive what is sent to a former one.
    pub fn has_outbound_udp_flow(&self, source: InnerAddress) -> bool {
        (self.datagrams.as_ref()).is_some_and(|table| table.has_outbound_flow(source))
    }

    /// The next notice about UDP and ping.
    pub fn poll_datagram_notice(&mut self) -> Option<DatagramNotice> {
        self.datagrams.as_mut()?.poll_notice()
    }

    /// Continues a predecessor's flow, and returns whether it is valid. Call it before the first heartbeat.
    pub fn restore_entry(&mut self, now: Instant, entry: SavedEntry) -> bool {
        (self.config.credential.as_ref())
            .zip(self.datagrams.as_mut())
            .is_some_and(|(own, table)| table.restore_entry(now, &own.claims, entry))
    }

    /// The flows of UDP and ping that a listing has.
    pub fn iter_datagram_flows(&self, now: Instant) -> impl Iterator<Item = pumice_wire::HeldFlow> {
        let tables = self.datagrams.iter();
        (tables.flat_map(move |table| table.iter_held_flows(now, Default::default())))
            .filter_map(|(_, flow)| flow)
    }

    /// Whether [`Self::end_idle_mappings`] is due.
    pub fn has_idle_mappings(&self) -> bool {
        (self.datagrams.as_ref()).is_some_and(|table| table.has_idle_flows())
    }

    /// Ends the idle outbound UDP flows from each inner address that has no open socket.
    pub fn end_idle_mappings(
        &mut self,
        now: Instant,
        is_socket_open: impl Fn(InnerAddress) -> bool,
    ) {
        if let Some(table) = &mut self.datagrams {
            table.end_idle_flows(now, is_socket_open);
        }
    }

    /// The UDP flows with affinity that this backend holds.
    pub fn count_udp_flows(&self) -> usize {
        (self.datagrams.as_ref()).map_or(0, |table| table.count_records())
    }

    /// Whether a client's datagram has arrived so recently, or its flow has such a record, that a drain must wait.
    pub fn is_serving_datagrams(&self, now: Instant) -> bool {
        (self.datagrams.as_ref()).is_some_and(|table| table.is_serving(now))
    }

    pub(super) fn handle_datagram_frame(
        &mut self,
        arrival: &Arrival,
        frame: &Frame<'_>,
    ) -> Result<(), DropReason> {
        let (table, mut uplink) = (self.open_uplink(arrival.now)).ok_or(DropReason::Unexpected)?;
        table.handle_frame(&mut uplink, arrival, frame)
    }

    pub(super) fn handle_datagram_timeouts(&mut self, now: Instant) {
        if let Some((table, mut uplink)) = self.open_uplink(now) {
            table.handle_timeout(&mut uplink);
        }
    }

    pub(super) fn pass_ack_to_datagrams(&mut self, now: Instant, ack: &HeartbeatAck) {
        if let Some((table, mut uplink)) = self.open_uplink(now) {
            table.handle_heartbeat_ack(&mut uplink, ack);
        }
    }

    fn open_uplink(&mut self, now: Instant) -> Option<(&mut DatagramTable, Uplink<'_>)> {
        let uplink = Uplink {
            now,
            token: self.plain.token.filter(|_| !self.cluster.is_silenced())?,
            claims: &self.config.credential.as_ref()?.claims,
            cluster: &mut self.cluster,
        };
        Some((self.datagrams.as_mut()?, uplink))
    }
}
