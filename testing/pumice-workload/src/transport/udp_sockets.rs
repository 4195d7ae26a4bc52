//! The UDP flows of one host, between its application and their IP packets.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use pumice_agent::{EventKind, FlowError, Trace};
use pumice_wire::{
    DatagramPacket, FlowKey, InnerAddress, Instant, PacketKind, Protocol, SessionId, Tuple,
    build_datagram_packet, mix_bits,
};

use super::udp_stream::{StreamHeader, UdpStream};

const FIRST_EPHEMERAL_PORT: u16 = 1024;

/// The header and the stream's bytes of the IP `packet`, and its tuple, if it is an intact datagram of the load.
pub(crate) fn parse_udp_packet(packet: &[u8]) -> Option<((StreamHeader, &[u8]), Tuple)> {
    let packet = (DatagramPacket::parse(packet).ok()).filter(|own| own.kind == PacketKind::Udp)?;
    packet.verify_checksum().ok()?;
    Some((
        StreamHeader::parse(packet.get_payload())?,
        packet.flow.tuple,
    ))
}

pub(super) struct UdpSockets {
    /// Whether the host takes new flows.
    pub is_listening: bool,
    pub events: VecDeque<(SessionId, EventKind)>,
    /// The sessions of received payloads that belong to no flow.
    pub unknown_sessions: Vec<SessionId>,
    streams: HashMap<SessionId, UdpStream>,
    /// The streams that may have a datagram to send.
    changed_ids: Vec<SessionId>,
    /// The IP packets of flows that the host no longer has.
    final_packets: Vec<Vec<u8>>,
    timers: BinaryHeap<Reverse<(Instant, u64)>>,
    /// The ports that the host has chosen.
    used_ports: HashSet<u16>,
    last_port: u16,
    session_counter: u64,
    user_timeout: Duration,
}

impl UdpSockets {
    /// `seed` differs between all hosts of a run.
    pub fn new(seed: u64, user_timeout: Duration) -> Self {
        Self {
            is_listening: false,
            events: VecDeque::new(),
            unknown_sessions: Vec::new(),
            streams: HashMap::default(),
            changed_ids: Vec::new(),
            final_packets: Vec::new(),
            timers: BinaryHeap::new(),
            used_ports: HashSet::default(),
            last_port: FIRST_EPHEMERAL_PORT,
            session_counter: seed,
            user_timeout,
        }
    }

    /// Opens a flow, unless its source port is 0 and no port is free.
    pub fn open_stream(&mut self, now: Instant, mut tuple: Tuple, token: u64) -> Option<SessionId> {
        if tuple.source.port == 0 {
            let mut ports = (self.last_port..=u16::MAX)
                .skip(1)
                .chain(FIRST_EPHEMERAL_PORT..=self.last_port);
            self.last_port = ports.find(|&port| self.used_ports.insert(port))?;
            tuple.source.port = self.last_port;
        }
        self.session_counter = self.session_counter.wrapping_add(1);
        let session_id = SessionId(mix_bits(self.session_counter));
        (self.streams).insert(session_id, UdpStream::new(now, tuple, token, true));
        self.changed_ids.push(session_id);
        Some(session_id)
    }

    pub fn is_port_open(&self, address: InnerAddress) -> bool {
        self.used_ports.contains(&address.port)
    }

    pub fn get_stream(&self, session_id: SessionId) -> Option<&UdpStream> {
        self.streams.get(&session_id)
    }

    /// The stream, which the next [`Self::drain_packets`] then polls.
    pub fn change_stream(&mut self, session_id: SessionId) -> Option<&mut UdpStream> {
        if self.changed_ids.last() != Some(&session_id) {
            self.changed_ids.push(session_id);
        }
        self.streams.get_mut(&session_id)
    }

    /// Forgets a flow, after its last acknowledgment.
    pub fn remove_stream(&mut self, now: Instant, session_id: SessionId) {
        if let Some(mut stream) = self.streams.remove(&session_id) {
            self.used_ports.remove(&stream.tuple.source.port);
            let payload = stream.poll_datagram(now, session_id, self.user_timeout);
            (self.final_packets).extend(payload.map(|own| build_udp_packet(stream.tuple, &own)));
        }
    }

    /// Takes an IP packet for the host.
    pub fn handle_packet(&mut self, now: Instant, packet: &[u8]) {
        let Some(((header, bytes), tuple)) = parse_udp_packet(packet) else {
            return;
        };
        let (session_id, tuple) = (header.session_id, tuple.reverse());
        if header.is_opening && self.is_listening {
            (self.streams.entry(session_id))
                .or_insert_with(|| UdpStream::new(now, tuple, 0, false));
        }
        if let Some(stream) = self.streams.get_mut(&session_id) {
            stream.tuple = tuple;
            stream.handle_datagram(now, (header, bytes), |kind| {
                self.events.push_back((session_id, kind))
            });
            self.changed_ids.push(session_id);
        } else if header.count_units(bytes) > 0 {
            self.unknown_sessions
                .extend((!bytes.is_empty()).then_some(session_id));
            let reset = StreamHeader {
                is_opening: false,
                is_closing: false,
                is_reset: true,
                ..header
            };
            (self.final_packets).push(build_udp_packet(tuple, &pumice_wire::codec::encode(&reset)));
        }
    }

    /// It may be that of a datagram which has been acknowledged since.
    pub fn get_deadline(&self) -> Option<Instant> {
        Some(self.timers.peek()?.0.0)
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some(&Reverse((deadline, id))) =
            self.timers.peek().filter(|timer| timer.0.0 <= now)
        {
            self.timers.pop();
            let session_id = SessionId(id);
            match self
                .streams
                .get(&session_id)
                .filter(|own| own.get_deadline() == Some(deadline))
            {
                Some(stream) if stream.has_timed_out(now, self.user_timeout) => {
                    (self.events).push_back((session_id, EventKind::Failed(FlowError::TimedOut)));
                }
                Some(_) => self.changed_ids.push(session_id),
                None => {}
            }
        }
    }

    /// Passes the IP packets that are due to `send`.
    pub fn drain_packets(&mut self, now: Instant, mut send: impl FnMut(&[u8])) {
        for session_id in self.changed_ids.drain(..) {
            let Some(stream) = self.streams.get_mut(&session_id) else {
                continue;
            };
            let old_deadline = stream.get_deadline();
            if let Some(payload) = stream.poll_datagram(now, session_id, self.user_timeout) {
                send(&build_udp_packet(stream.tuple, &payload));
            }
            if let Some(deadline) = stream
                .get_deadline()
                .filter(|&own| Some(own) != old_deadline)
            {
                self.timers.push(Reverse((deadline, session_id.0)));
            }
        }
        self.final_packets
            .drain(..)
            .for_each(|packet| send(&packet));
    }

    /// The trace of an IP `packet` that the host sends, unless its flow has ended.
    pub fn find_trace(&self, packet: &[u8]) -> Option<Trace> {
        let ((header, bytes), _) = parse_udp_packet(packet)?;
        Some(Trace {
            token: self.streams.get(&header.session_id)?.token,
            expects_reply: header.count_units(bytes) > 0,
        })
    }
}

fn build_udp_packet(tuple: Tuple, payload: &[u8]) -> Vec<u8> {
    let protocol = Protocol::Udp;
    build_datagram_packet(&FlowKey { protocol, tuple }, payload)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant::ZERO;

    fn transfer_packets(sender: &mut UdpSockets, receiver: &mut UdpSockets) {
        sender.drain_packets(NOW, |packet| receiver.handle_packet(NOW, packet));
    }

    /// An opener that has written a byte, its acceptor, another acceptor, and the flow.
    fn open_flow() -> ([UdpSockets; 3], SessionId) {
        let [mut opener, mut acceptor, mut other] =
            [1, 2, 3].map(|seed| UdpSockets::new(seed << 32, Duration::from_secs(30)));
        (acceptor.is_listening, other.is_listening) = (true, true);
        let [source, destination] =
            [0, 443].map(|port| std::net::SocketAddr::from(([192, 0, 2, 1], port)).into());
        let session_id = opener
            .open_stream(
                NOW,
                Tuple {
                    source,
                    destination,
                },
                1,
            )
            .unwrap();
        transfer_packets(&mut opener, &mut acceptor);
        transfer_packets(&mut acceptor, &mut opener);
        assert_eq!(
            opener.events.pop_front(),
            Some((session_id, EventKind::Connected))
        );
        opener.change_stream(session_id).unwrap().write_bytes(b"?");
        ([opener, acceptor, other], session_id)
    }

    #[test]
    fn payload_at_another_backend_is_recorded_and_fails_its_flow() {
        let ([mut opener, _, mut other], session_id) = open_flow();
        transfer_packets(&mut opener, &mut other);
        transfer_packets(&mut other, &mut opener);
        assert_eq!(other.unknown_sessions, [session_id]);
        assert_eq!(
            opener.events,
            [(session_id, EventKind::Failed(FlowError::ResetByPeer))]
        );
    }

    #[test]
    fn acceptor_sees_a_changed_port() {
        let ([mut opener, mut acceptor, _], session_id) = open_flow();
        opener.change_stream(session_id).unwrap().tuple.source.port = 9;
        transfer_packets(&mut opener, &mut acceptor);
        assert_eq!(
            acceptor
                .get_stream(session_id)
                .unwrap()
                .tuple
                .destination
                .port,
            9
        );
    }
}
