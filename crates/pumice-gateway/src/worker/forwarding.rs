//! Translates and forwards the packets of cached sessions.

use std::net::SocketAddr;

use pumice_wire::{
    AddressCounter, Packet, Route, SessionOption, TcpFlags, Tuple, translate_packet,
};

use super::Turn;
use crate::record::{PacketKey, Side};
use crate::recovery::{Purpose, Source};
use crate::session_cache::Usage;
use crate::{DropReason, Event, FlowEventKind, Locator, Session};

/// Where the packets of one direction go, and what their headers become.
pub(super) struct Translation<'a> {
    route: Route<'a>,
    tuple: Tuple,
    option: SessionOption,
}

/// Why a packet that matches a record cannot be forwarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TranslationError {
    /// The underlay source is not the sending end's.
    WrongSource,
    /// The directory lacks the sending end's incarnation, or has it out of lease at another address,
    /// from which it may have moved. So the source cannot be checked.
    UnknownSender,
    /// The directory lacks the receiving end's incarnation, or its lease has ended.
    UnreachableReceiver,
}

impl<'a> Turn<'a> {
    #[inline]
    pub(super) fn handle_packet(
        &mut self,
        source: &Source,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let packet = Packet::parse(bytes)?;
        let option = packet.get_session_option()?;
        let flags = packet.get_flags();
        if flags.contains(TcpFlags::SYN) {
            return Err(DropReason::UnexpectedFlags);
        }
        let key = PacketKey {
            session_id: option.session_id,
            tuple: packet.tuple,
            peer_id: option.endpoint_id,
            address_counter: AddressCounter::read_from_packet(
                bytes,
                packet.tuple.source.ip.is_ipv4(),
            ),
        };
        match self.touch_session(&key, get_usage(flags)) {
            Some((session, sender)) => {
                match self.find_translation(&session, sender, source.address) {
                    Ok(translation) => {
                        self.forward_packet(&translation, bytes);
                        if let Some(kind) = FlowEventKind::from_flags(flags, sender) {
                            self.state.flow_events.push(kind, &session);
                        }
                        return Ok(());
                    }
                    Err(TranslationError::WrongSource) if !session.is_device(sender) => {
                        return Err(self.record_wrong_source(&session, sender, source.address));
                    }
                    Err(_) if self.is_stale(session.get_locator(sender.get_opposite())) => {
                        self.count_event(Event::StaleIncarnation);
                    }
                    Err(_) => {}
                }
            }
            None if self.snapshot.policy.sealer.is_plausible(key.session_id) => {}
            None => return Err(DropReason::InvalidSessionId),
        }
        self.count_event(Event::CacheMiss);
        self.start_recovery(Purpose::Forward(key), source, Some(&packet))
    }

    /// The cached session of a packet with `key`, and the end that sends such packets.
    #[inline]
    pub(super) fn touch_session(
        &mut self,
        key: &PacketKey,
        usage: Usage,
    ) -> Option<(Session, Side)> {
        let select = |session: Session| {
            let sender = session.find_sender(key)?;
            (!session.is_outdated_by(key)).then_some((session, sender))
        };
        self.state
            .cache
            .touch(self.now, key.session_id, usage, select)
    }

    /// Whether the directory names another incarnation than `locator`.
    pub(super) fn is_stale(&self, locator: Locator) -> bool {
        (self.snapshot.directory.get(locator.get_endpoint_id()))
            .is_some_and(|endpoint| endpoint.get_locator() != locator)
    }

    /// Checks `source` and the directory for packets that `sender` sends.
    #[inline]
    pub(super) fn find_translation(
        &self,
        session: &Session,
        sender: Side,
        source: SocketAddr,
    ) -> Result<Translation<'a>, TranslationError> {
        let locator = session.get_locator(sender);
        let expected_source = match locator {
            Locator::Outside(address) => address,
            Locator::Inside {
                endpoint_id,
                incarnation,
            } => {
                (self.snapshot.directory.get(endpoint_id))
                    .filter(|endpoint| endpoint.get_incarnation() == incarnation)
                    .filter(|endpoint| endpoint.address == source || endpoint.is_leased(self.now))
                    .ok_or(TranslationError::UnknownSender)?
                    .address
            }
        };
        if source != expected_source {
            return Err(TranslationError::WrongSource);
        }
        let receiver = sender.get_opposite();
        Ok(Translation {
            route: self
                .find_route(session, receiver)
                .ok_or(TranslationError::UnreachableReceiver)?,
            tuple: session.get_sent_tuple(receiver).reverse(),
            option: SessionOption {
                endpoint_id: locator.get_endpoint_id(),
                session_id: session.session_id,
            },
        })
    }

    /// `packet` has the session option and matches the translation's session.
    #[inline]
    pub(super) fn forward_packet(&mut self, translation: &Translation<'_>, packet: &[u8]) {
        let output = self
            .state
            .outbox
            .allocate_packet(&translation.route, packet.len());
        output.copy_from_slice(packet);
        translate_packet(output, &translation.tuple, translation.option);
        self.count_event(Event::PacketForwarded);
    }
}

#[inline]
pub(super) fn get_usage(flags: TcpFlags) -> Usage {
    if flags.intersects(TcpFlags::FIN | TcpFlags::RST) {
        Usage::Closing
    } else {
        Usage::Open
    }
}
