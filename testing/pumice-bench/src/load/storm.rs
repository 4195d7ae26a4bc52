//! What endpoints do for flows that an earlier load has opened: they hold backups and acknowledge replies.

use std::collections::HashMap;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use pumice_testbed::scripted::create_segment_header;
use pumice_wire::{
    Backup, Datagram, DatagramFlags, Frame, Packet, PacketBuilder, Route, SessionId, TcpFlags,
};

use super::Binding;
use super::frames::Arrival;
use super::generator::{Endpoints, create_route};
use crate::Side;

/// What the endpoints of a load know of its flows, by flow number.
#[derive(Clone, Debug)]
pub struct Flows {
    pub(super) bindings: Vec<OnceLock<Binding>>,
    pub(super) backups: Vec<OnceLock<Box<[u8]>>>,
    numbers: HashMap<SessionId, u32>,
}

impl Flows {
    pub(super) fn new(flow_count: usize) -> Self {
        Self {
            bindings: vec![OnceLock::new(); flow_count],
            backups: vec![OnceLock::new(); flow_count],
            numbers: HashMap::new(),
        }
    }

    /// A copy in which backends can find a flow by its session id. Every flow is open.
    pub(super) fn to_indexed(&self) -> Self {
        let session_ids = (self.bindings.iter()).map(|binding| binding.get().unwrap().session_id);
        Self {
            numbers: session_ids.zip(0..).collect(),
            ..self.clone()
        }
    }

    pub(super) fn create_backup_frame(&self, flow: u32) -> Frame<'_> {
        let backup = Backup(self.backups[flow as usize].get().unwrap());
        Frame::Backup { backup }
    }
}

impl Endpoints<'_> {
    /// As an agent does, a backend bundles its answers unless the query has the flag UNBUNDLED.
    pub(super) fn answer_query(
        &mut self,
        arrival: &Arrival<'_>,
        backend_number: u16,
        session_id: SessionId,
    ) {
        let flows = &self.load.flows;
        let flow = flows.numbers[&session_id];
        assert_eq!(
            flows.bindings[flow as usize].get().unwrap().backend_number,
            backend_number
        );
        let route = Route {
            is_bundled: !Datagram::parse(arrival.payload)
                .unwrap()
                .header
                .flags
                .contains(DatagramFlags::UNBUNDLED),
            signer: Some(&self.load.backends[usize::from(backend_number) - 1].0.signer),
            ..create_route(arrival.destination, self.create_backend_header())
        };
        self.outboxes[Side::Inside as usize].push_frame(&route, &flows.create_backup_frame(flow));
    }

    /// The acknowledgment's sequence number is `flow`.
    pub(super) fn acknowledge_reply(&mut self, flow: u32, reply: &Packet<'_>) {
        let (address, header, tuple) = self.describe_device(flow);
        let packet = PacketBuilder {
            tuple,
            session: reply.get_session_option().ok(),
            header: &create_segment_header(TcpFlags::ACK, flow),
            payload: [&[], &[]],
        };
        self.push_packet(
            Side::Outside,
            (address, self.load.data_address),
            header,
            &packet,
        );
    }

    pub(super) fn handle_acknowledgment(&self, arrival: &Arrival<'_>, packet: &Packet<'_>) {
        packet.verify_checksums().unwrap();
        self.verify_binding(packet.parse_header().unwrap().sequence.0, arrival, packet);
        self.load.lanes[self.lane_index]
            .finished_count
            .fetch_add(1, Relaxed);
    }
}
