//! Authenticates a datagram and passes each frame to its handler.

use std::net::SocketAddr;

use pumice_wire::{Datagram, FRAME_HEADER_LENGTH, Frame, HEADER_LENGTH, is_heartbeat_datagram};

use super::Turn;
use super::input::{Attachment, Input, Sender};
use super::rejection::Rejection;
use crate::DropReason;
use crate::recovery::Source;

impl<'a> Turn<'a> {
    pub(super) fn handle_datagram(&mut self, address: SocketAddr, bytes: &[u8], is_relayed: bool) {
        let datagram = match Datagram::parse(bytes) {
            Ok(datagram) => datagram,
            Err(error) => return self.drop_packet(error.into(), &[], Some(address)),
        };
        if is_heartbeat_datagram(bytes) && !is_relayed {
            if let Err(reason) = self.pass_to_controller(address, &datagram) {
                self.state.counters.count_drop(reason);
            }
            return;
        }
        let mut input = Input {
            source: Source::new(address, datagram.header, is_relayed),
            sender: self.authenticate(address, &datagram),
            token: datagram.header.token,
            reply_budget: 0,
            needs_relay: false,
            deadline_millis: None,
            attachment: Attachment::None,
        };
        let is_unverified = matches!(input.sender, Sender::Unverified);
        if is_unverified && self.relay_datagram(&input.source, bytes) {
            return;
        }
        let mut frames = datagram.iter_frames();
        let mut rest = frames.as_bytes();
        if matches!(input.sender, Sender::Inside(_)) {
            self.prefetch_lookups(&datagram);
        }
        while let Some(frame) = frames.next() {
            let frame_bytes = &rest[..rest.len() - frames.as_bytes().len()];
            rest = frames.as_bytes();
            self.state.admission.record_frame();
            let result = match frame {
                Ok(Frame::Relay { .. }) if is_relayed => Err(DropReason::UnexpectedFrame),
                // Only a worker sets `lane_count`, so this is a reply. Answering it would never end.
                Ok(Frame::NatKeepalive { .. } | Frame::ListWatch { .. })
                    if datagram.header.lane_count != 0 =>
                {
                    Err(DropReason::UnexpectedFrame)
                }
                Ok(frame) => self.handle_frame(&mut input, frame),
                Err(error) => Err(error.into()),
            };
            if let Err(reason) = result {
                self.drop_frame(reason, frame_bytes, address);
                // A peer can log the flow, and an anycast sender cannot choose that peer itself.
                input.needs_relay |= reason == DropReason::FlowLogBlocked;
            }
            // An anonymous source may be spoofed, so none of its frames may be answered twice.
            if input.needs_relay && datagram.trailer.is_none() {
                input.needs_relay = false;
                self.relay_or_drop_datagram(
                    &input.source,
                    &[&bytes[..HEADER_LENGTH], frame_bytes].concat(),
                );
            }
        }
        // The tag covers the whole datagram, so its other frames are handled twice, as if duplicated.
        if input.needs_relay {
            self.relay_or_drop_datagram(&input.source, bytes);
        }
    }

    #[inline]
    pub(super) fn authenticate(&self, address: SocketAddr, datagram: &Datagram<'_>) -> Sender<'a> {
        let Some(trailer) = datagram.trailer else {
            return Sender::Anonymous;
        };
        let snapshot = self.snapshot;
        if snapshot.policy.is_from_peer(datagram) {
            return Sender::Gateway;
        }
        (snapshot.find_sender(self.now, trailer.endpoint_id))
            .filter(|endpoint| {
                endpoint.get_incarnation() == trailer.incarnation
                    && endpoint.address == address
                    && !endpoint.is_departed
                    && endpoint.credential.endpoint_key.verify(datagram)
            })
            .map_or(Sender::Unverified, Sender::Inside)
    }

    #[inline]
    fn handle_frame(&mut self, input: &mut Input<'a>, frame: Frame<'_>) -> Result<(), DropReason> {
        if matches!(
            frame,
            Frame::Probe { .. }
                | Frame::Enroll { .. }
                | Frame::NatKeepalive { .. }
                | Frame::ListRequest { .. }
        ) {
            input.reply_budget += (FRAME_HEADER_LENGTH + frame.get_body_length()) as isize;
        }
        match frame {
            Frame::Packet { packet } => {
                self.handle_packet(&input.source, packet, std::mem::take(&mut input.attachment))
            }
            Frame::Open {
                retransmission_count,
                cookie,
                padding,
                packet,
            } => self.handle_open(input, retransmission_count, cookie, padding, packet),
            Frame::Accept { backup, packet, .. } => self.handle_accept(input, backup, packet),
            Frame::Reject {
                reason,
                attempt,
                is_validated,
                free_port,
                backup,
                packet,
            } => {
                let rejection = Rejection {
                    reason,
                    attempt,
                    is_validated,
                    free_port,
                };
                self.handle_reject(input, rejection, backup, packet)
            }
            Frame::Plain { token, packet } => self.forward_to_peer(input, token, packet),
            Frame::PlainDeadline { deadline_millis } => {
                input.deadline_millis = Some(deadline_millis);
                Ok(())
            }
            Frame::PlainReturn { token, packet } => self.handle_plain_return(input, token, packet),
            Frame::PlainRelay { packet } => self.handle_plain_relay(input, packet),
            Frame::PlainReject {
                reason,
                attempt,
                packet,
            } => self.handle_plain_reject(input, reason, attempt, None, packet),
            Frame::CookieReject {
                reason,
                attempt,
                cookie,
                packet,
            } => self.handle_plain_reject(input, reason, attempt, Some(cookie), packet),
            Frame::PlainAnswer { lookup_id, claim } => {
                self.handle_plain_answer(input, lookup_id, claim)
            }
            Frame::Part { .. }
            | Frame::DatagramForward { .. }
            | Frame::DatagramRelay { .. }
            | Frame::DatagramHeld { .. }
            | Frame::DatagramIdentified { .. }
            | Frame::DatagramAnswer { .. }
            | Frame::DatagramRecheck { .. }
            | Frame::ConnectionRecheck { .. }
            | Frame::MappingRequest { .. } => self.handle_datagram_frame(input, &frame),
            Frame::Backup { backup } => self.handle_backup(input, backup),
            Frame::Deny {
                session_id,
                peer_id,
                reason,
            } => self.handle_deny(input, session_id, peer_id, reason),
            Frame::TaggedDeny {
                session_id,
                peer_id,
                nonce_tag,
                is_closed,
            } => self.handle_tagged_deny(input, session_id, peer_id, nonce_tag, is_closed),
            Frame::SynReceipt {
                session_id,
                is_dropped,
            } => self.handle_syn_receipt(input, session_id, is_dropped),
            Frame::Reseal { backup } => self.handle_reseal(input, backup),
            Frame::AddressProof {
                claim,
                tag,
                address,
                backup,
                signature,
            } => self.handle_address_proof(input, (claim, tag, signature), address, backup),
            Frame::PortProof { tag } => {
                input.source.port_tag = std::num::NonZeroU64::new(tag);
                Ok(())
            }
            Frame::PathFailure { gateway, backup } => {
                self.handle_path_failure(input, gateway, backup)
            }
            Frame::FlowEnded { cause, usage, flow } => self.report_end(input, cause, usage, flow),
            Frame::NatRefresh {} => Ok(()),
            Frame::ListWatch {
                token,
                list_version,
            } => {
                self.handle_list_watch(input, token, list_version);
                Ok(())
            }
            Frame::NatKeepalive { holder_ids, .. } => self.handle_nat_keepalive(input, holder_ids),
            Frame::Enroll {
                request, claims, ..
            } => self.handle_enroll(input, &request, claims),
            Frame::Probe { token, .. } => self.handle_probe(input, token),
            Frame::ListRequest { token, offset, .. } => {
                self.handle_list_request(input, token, offset)
            }
            Frame::Relay { source, datagram } => match input.sender {
                Sender::Gateway => {
                    self.handle_datagram(source, datagram, true);
                    Ok(())
                }
                _ => Err(DropReason::Unauthenticated),
            },
            _ => Err(DropReason::UnexpectedFrame),
        }
    }
}
