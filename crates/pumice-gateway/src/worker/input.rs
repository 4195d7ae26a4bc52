//! The datagram that a worker is handling, and what is known of its sender.

use pumice_wire::SessionId;

use crate::directory::Endpoint;
use crate::recovery::Source;
use crate::{DropReason, Locator};

/// What a datagram's trailer proves.
#[derive(Clone, Copy)]
pub(super) enum Sender<'a> {
    /// There is no trailer: an outside endpoint, or an inside one that sends only packets.
    Anonymous,
    /// A registered incarnation, at its registered address.
    Inside(&'a Endpoint),
    Gateway,
    /// The trailer is forged, or names an incarnation that is not in the directory.
    Unverified,
}

/// Whether a packet follows an attached backup, which makes it a hit although it begins an exchange.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Attachment {
    #[default]
    None,
    /// The backup has just been cached, and no recovery had asked for it.
    Cached(SessionId),
    /// The session was already cached, so the packet may repeat one that is queued.
    Repeated(SessionId),
}

/// The datagram that is being handled.
pub(super) struct Input<'a> {
    pub source: Source,
    pub sender: Sender<'a>,
    pub token: pumice_wire::DatagramToken,
    /// The bytes of the probes and list requests so far, less those of their answers.
    pub reply_budget: isize,
    /// Set by a handler that another gateway could serve better, if the source is relayable.
    pub needs_relay: bool,
    /// That of a `PlainDeadline`, until the next `Plain` takes it.
    pub deadline_millis: Option<u64>,
    /// What the previous frame says about the next `Packet`.
    pub attachment: Attachment,
}

impl Input<'_> {
    /// The sender as a record would name it.
    pub fn get_locator(&self) -> Result<Locator, DropReason> {
        match self.sender {
            Sender::Anonymous => Ok(Locator::Outside(self.source.address)),
            Sender::Inside(endpoint) => Ok(endpoint.get_locator()),
            Sender::Gateway | Sender::Unverified => Err(DropReason::Unauthenticated),
        }
    }
}
