//! Seals a placed SYN's record and sends both to the acceptor.

use std::net::SocketAddr;

use pumice_wire::{
    DeviceBinding, Frame, KeyCommitment, MAX_BACKUP_LENGTH, NatMark, NetworkId, Origin,
    PacketBuilder, SegmentHeader, SessionFlags, SessionOption, Tuple,
};

use super::Turn;
use super::placement::Failure;
use crate::record::{Record, Side};
use crate::{Event, Session};

/// An IPv6 SYN with every supported option.
pub(super) const MAX_SYN_LENGTH: usize = 100;

/// A SYN on its way to an acceptor.
pub(super) struct Offer {
    pub record: Record,
    pub header: SegmentHeader,
    pub opener_address: SocketAddr,
    pub commitment: Option<KeyCommitment>,
    pub attempt: u8,
    pub is_validated: bool,
}

impl Turn<'_> {
    /// Sets the session id of `record`, which is a hash of its other fields and of its ends' groups.
    pub(super) fn assign_session_id(&self, mut record: Record) -> Record {
        let ends = [record.session.opener, record.session.acceptor];
        let group_ids = ends.map(|end| {
            let end_id = Some(end.get_endpoint_id()).filter(|id| id.is_inside())?;
            self.snapshot.directory.get(end_id)?.get_group_id()
        });
        record.session.session_id = self
            .snapshot
            .policy
            .sealer
            .compute_session_id(&record, group_ids);
        record
    }

    pub(super) fn send_offer(&mut self, offer: &Offer) -> Result<(), Failure> {
        let policy = &self.snapshot.policy;
        let session = &offer.record.session;
        let route = self
            .find_route(session, Side::Acceptor)
            .ok_or(Failure::Unreachable)?;
        let (mut backup_buffer, mut packet_buffer) = ([0; MAX_BACKUP_LENGTH], [0; MAX_SYN_LENGTH]);
        let option = create_option(session, Side::Opener);
        // The port is from the backend's last heartbeat, and another service may have taken it since.
        let service = policy.find_service(session.opener_tuple.destination);
        let header = SegmentHeader {
            acknowledgment: service
                .map(|own| own.service_id.compute_syn_tag())
                .unwrap_or_default(),
            ..offer.header.clone()
        };
        let packet = write_syn(&mut packet_buffer, session.public_tuple, option, &header);
        // The device may have a NAT that admits only this gateway, which an acceptor behind routers must know.
        if session.is_device(Side::Opener) && !session.flags.contains(SessionFlags::ANYCAST) {
            NatMark::Steered.write_to_packet(packet, session.public_tuple.source.ip.is_ipv4());
        }
        let frame = Frame::Syn {
            attempt: offer.attempt,
            is_validated: offer.is_validated,
            port_range: policy.get_public_ports().clone().into_inner(),
            quota: self.find_quota(session.opener_tuple, session.opener),
            origin: route.signer.map(|_| Origin {
                client: session.opener_tuple.source,
                service: session.opener_tuple.destination,
                underlay: offer.opener_address,
            }),
            backup: (self
                .snapshot
                .seal_backup(&offer.record, Side::Acceptor, &mut backup_buffer))
            .ok_or(Failure::Unreachable)?,
            packet,
        };
        let binding = (offer.commitment)
            .filter(|_| session.is_device(Side::Opener) && route.signer.is_some())
            .map(|commitment| Frame::Binding {
                session_id: session.session_id,
                binding: DeviceBinding {
                    commitment,
                    network: NetworkId::from_ip(offer.opener_address.ip()),
                },
            });
        let balancer = self.find_service_balancer(session.opener_tuple.destination);
        self.send_placement(&route, balancer, binding, frame);
        let acceptor_id = session.acceptor.get_endpoint_id();
        self.trace_session(
            crate::Decision::from_placement(acceptor_id, offer.attempt),
            session,
        );
        self.count_event(Event::SynForwarded);
        if offer.attempt == 0 {
            self.state
                .pool_use
                .record_offer(session.public_tuple.destination);
        }
        Ok(())
    }
}

pub(super) fn create_option(session: &Session, sender: Side) -> SessionOption {
    SessionOption {
        endpoint_id: session.get_locator(sender).get_endpoint_id(),
        session_id: session.session_id,
    }
}

/// Writes a SYN or SYN-ACK without payload, which keeps every reply shorter than an `Open`.
pub(super) fn write_syn<'b>(
    buffer: &'b mut [u8; MAX_SYN_LENGTH],
    tuple: Tuple,
    option: SessionOption,
    header: &SegmentHeader,
) -> &'b mut [u8] {
    let builder = PacketBuilder {
        tuple,
        session: Some(option),
        header,
        payload: [&[], &[]],
    };
    let packet = &mut buffer[..builder.get_length()];
    builder.write(packet);
    packet
}
