//! Translates and forwards the packets of cached sessions.

use pumice_wire::{
    AddressCounter, Instant, Packet, Route, SessionFlags, SessionOption, TcpFlags, Tuple,
    translate_packet,
};

use super::Turn;
use super::input::Attachment;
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
    /// from which it may have moved. So the source cannot be checked. Or that end has no lease, and a
    /// peer should forward for it.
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
        attachment: Attachment,
    ) -> Result<(), DropReason> {
        let (packet, key) = parse_packet(bytes)?;
        let is_attached = match attachment {
            Attachment::Cached(session_id) if session_id == key.session_id => {
                self.state.cache.mark_idle(self.now, session_id);
                true
            }
            attachment => attachment == Attachment::Repeated(key.session_id),
        };
        // Data for an idle outside endpoint starts an exchange of three datagrams, as does data behind an
        // attached backup. So `Usage::Active` subjects it to admission control.
        let usage = match get_usage(packet.get_flags()) {
            Usage::Open
                if (is_attached || !key.peer_id.is_inside()) && !packet.payload.is_empty() =>
            {
                Usage::Active
            }
            usage => usage,
        };
        let mut cached = self.touch_session(&key, usage);
        if cached.is_none() {
            let is_idle = usage == Usage::Active
                && (self
                    .state
                    .cache
                    .find(key.session_id, |session| session.find_sender(&key)))
                .is_some();
            if !is_idle {
                if !self.snapshot.policy.sealer.is_plausible(key.session_id) {
                    return Err(DropReason::InvalidSessionId);
                }
                self.count_event(Event::CacheMiss);
            }
            if self.try_defer_packet(source, &key, &packet, is_idle)? {
                return Ok(());
            }
            if is_idle {
                cached = self.touch_session(&key, Usage::Open);
            }
        }
        self.forward_or_recover(source, key, &packet, cached, self.now)
    }

    /// Handles a `packet` that has been queued since `arrived_at`.
    pub(super) fn resume_packet(
        &mut self,
        source: &Source,
        bytes: &[u8],
        arrived_at: Instant,
    ) -> Result<(), DropReason> {
        let (packet, key) = parse_packet(bytes)?;
        let cached = self.touch_session(&key, get_usage(packet.get_flags()));
        self.forward_or_recover(source, key, &packet, cached, arrived_at)
    }

    #[inline(always)]
    fn forward_or_recover(
        &mut self,
        source: &Source,
        key: PacketKey,
        packet: &Packet<'_>,
        cached: Option<(Session, Side)>,
        arrived_at: Instant,
    ) -> Result<(), DropReason> {
        let (bytes, flags) = (packet.as_bytes(), packet.get_flags());
        if let Some((session, sender)) = cached {
            match self.find_translation(&session, sender, source) {
                Ok(translation) => {
                    self.forward_packet(&translation, bytes);
                    if let Some(kind) = FlowEventKind::from_flags(flags, sender)
                        && packet.verify_checksums().is_ok()
                    {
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
            self.count_event(Event::CacheMiss);
        }
        // A recovery may reset the flow on the strength of `key`, and the XDP program's rings skip the
        // UDP checksum.
        packet.verify_checksums()?;
        if cached.is_none() && self.try_offload_miss(source, key, packet, arrived_at) {
            return Ok(());
        }
        self.start_recovery(Purpose::Forward(key), source, Some((packet, arrived_at)))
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
        source: &Source,
    ) -> Result<Translation<'a>, TranslationError> {
        let locator = session.get_locator(sender);
        let expected_source = match locator {
            Locator::Outside(address) => address,
            Locator::Inside {
                endpoint_id,
                incarnation,
            } => {
                (self.snapshot.find_sender(self.now, endpoint_id))
                    .filter(|endpoint| endpoint.get_incarnation() == incarnation)
                    .filter(|endpoint| {
                        endpoint.address == source.address || endpoint.is_leased(self.now)
                    })
                    // A receiver that steers would answer through this gateway, which has no way back.
                    .filter(|endpoint| {
                        endpoint.is_leased(self.now)
                            || session.flags.contains(SessionFlags::ANYCAST)
                            || self.find_relay(source).is_none()
                    })
                    .ok_or(TranslationError::UnknownSender)?
                    .address
            }
        };
        // A device's NAT admits answers only from the kind of address that it sends to.
        let has_other_path = (source.flags ^ session.flags).contains(SessionFlags::ANYCAST);
        if source.address != expected_source || has_other_path && session.is_device(sender) {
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

#[inline(always)]
pub(super) fn parse_packet(bytes: &[u8]) -> Result<(Packet<'_>, PacketKey), DropReason> {
    let packet = Packet::parse(bytes)?;
    let option = packet.get_session_option()?;
    if packet.get_flags().contains(TcpFlags::SYN) {
        return Err(DropReason::UnexpectedFlags);
    }
    let key = PacketKey {
        session_id: option.session_id,
        tuple: packet.tuple,
        peer_id: option.endpoint_id,
        address_counter: AddressCounter::read_from_packet(bytes, packet.tuple.source.ip.is_ipv4()),
    };
    Ok((packet, key))
}

#[inline]
pub(super) fn get_usage(flags: TcpFlags) -> Usage {
    if flags.intersects(TcpFlags::FIN | TcpFlags::RST) {
        Usage::Closing
    } else {
        Usage::Open
    }
}
