//! Keeps one NAT mapping of an idle device open, and notices when it changes or its gateway fails.

use std::time::Duration;

use pumice_wire::Instant;

use super::discovery::GatewayKey;
use crate::download_watch::DownloadWatch;

/// The wait for the first reply is the keepalive interval divided by this, or 2 s by default. It
/// doubles up to that interval, so that retries do not sustain an overload.
const RETRY_DIVISOR: u32 = 14;
/// After this many unanswered keepalives, each further one tries another gateway.
const ATTEMPTS_BEFORE_MOVE: u8 = 2;
/// The wait for the first reply after a move, unless the usual one is shorter. The host's gateway may
/// have died long before, so the second keepalive already tries another.
const MOVE_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// This many keepalives after a move double their wait only once. No peer's resend reaches the device
/// before a reply, so each wait shortens the outage that its flows survive.
const FAST_MOVE_ATTEMPT_COUNT: u8 = 16;
/// Far more lapses than a gateway has between two keepalives. Its counter starts at a random value.
const MAX_LAPSE_COUNT: u16 = 256;

/// What a host knows about a NAT between it and the gateways.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NatPresence {
    /// The next handshake or reply decides.
    Unknown,
    /// Likewise, and the flows probe in either case, because the host's own address has changed.
    Moved,
    Present,
    Absent,
}

#[derive(Debug)]
pub(crate) struct NatKeepalive {
    pub deadline: Instant,
    /// When the first of the younger flows that use other gateways will have been idle for an interval.
    pub mapping_expiry: Instant,
    /// The gateway through which idle flows are reachable.
    pub gateway: GatewayKey,
    pub presence: NatPresence,
    /// The next flow index to probe, while a pass over the flows is in progress.
    pub probe_cursor: Option<u32>,
    pub downloads: DownloadWatch,
    /// The gateway's `lapse_counter` when the idle flows' holders were last checked there. While it is
    /// `None`, keepalives name those holders.
    pub lapse_counter: Option<u16>,
    /// The hash of the address that the idle flows' backups name, if it is known.
    address_hash: Option<u32>,
    /// The keepalives since the last reply.
    attempt_count: u8,
    /// Whether the last keepalive had a reply.
    is_confirmed: bool,
    /// Whether a keepalive has been brought forward since the latest move.
    is_expedited: bool,
    /// Whether the last reply followed a retry, so that the round trip may exceed the first wait.
    pub is_reply_late: bool,
}

impl NatKeepalive {
    pub const STOPPED: Self = Self {
        deadline: Instant::MAX,
        mapping_expiry: Instant::MAX,
        gateway: GatewayKey::NONE,
        presence: NatPresence::Unknown,
        probe_cursor: None,
        downloads: DownloadWatch::IDLE,
        lapse_counter: None,
        address_hash: None,
        attempt_count: 0,
        is_confirmed: false,
        is_expedited: false,
        is_reply_late: false,
    };

    /// Makes a keepalive due, because the host has another address.
    pub fn handle_move(&mut self, now: Instant) {
        *self = Self {
            deadline: now,
            gateway: self.gateway,
            presence: NatPresence::Moved,
            ..Self::STOPPED
        };
    }

    /// Makes a keepalive due, once, if those after a move have backed off although a gateway is heard.
    /// Idle flows migrate only after the reply. Returns whether `deadline` has changed.
    #[inline]
    pub fn try_expedite(&mut self, now: Instant) -> bool {
        let is_due = self.presence == NatPresence::Moved
            && self.attempt_count >= ATTEMPTS_BEFORE_MOVE
            && !self.is_expedited;
        if is_due {
            (self.deadline, self.is_expedited) = (now, true);
        }
        is_due
    }

    /// Records the gateway and the address hash of a new flow, so that the first reply need not count as a change.
    pub fn handle_handshake(
        &mut self,
        presence: NatPresence,
        (gateway, address_hash): (GatewayKey, u32),
        is_only_flow: bool,
    ) {
        if self.presence == NatPresence::Moved {
            return;
        }
        self.presence = presence;
        if is_only_flow {
            (self.gateway, self.address_hash) = (gateway, Some(address_hash));
            self.lapse_counter = None;
        } else if self.address_hash != Some(address_hash) {
            self.forget_mapping();
        }
    }

    /// Returns whether this keepalive may do without a reply, which is true of every second one. Over
    /// IPv6, a reply to each would take 11.7 MB a month.
    pub fn try_skip_reply(&mut self) -> bool {
        std::mem::take(&mut self.is_confirmed)
            && self.address_hash.is_some()
            && self.lapse_counter.is_some()
    }

    pub fn is_awaiting_reply(&self) -> bool {
        self.attempt_count > 0
    }

    /// Counts a keepalive. Returns whether it must try another gateway.
    pub fn start_attempt(&mut self, now: Instant, interval: Duration) -> bool {
        let has_moved = self.presence == NatPresence::Moved;
        let max_exponent = match has_moved && self.attempt_count < FAST_MOVE_ATTEMPT_COUNT {
            true => 1,
            false => 4,
        };
        let exponent = self.attempt_count.min(max_exponent);
        let timeout = interval.min(interval / RETRY_DIVISOR * (1 << exponent));
        self.deadline = match has_moved && self.attempt_count == 0 {
            true => now + timeout.min(MOVE_RETRY_INTERVAL),
            false => now + timeout,
        };
        self.is_confirmed = false;
        self.attempt_count = self.attempt_count.checked_add(1).unwrap_or(128);
        self.attempt_count > ATTEMPTS_BEFORE_MOVE - u8::from(has_moved)
    }

    /// Whether a reply's `lapse_counter` is not that of the gateway that replied last. Another one may
    /// have taken over its public address, and holders know gateways by their private ones.
    pub fn is_other_process(&self, lapse_counter: u16) -> bool {
        (self.lapse_counter).is_some_and(|old| lapse_counter.wrapping_sub(old) > MAX_LAPSE_COUNT)
    }

    /// Returns whether the address may have changed, or `None` if no keepalive awaits a reply.
    pub fn handle_reply(&mut self, address_hash: u32) -> Option<bool> {
        let attempt_count = std::mem::take(&mut self.attempt_count);
        (attempt_count > 0).then(|| {
            (self.is_confirmed, self.is_reply_late) = (true, attempt_count > 1);
            self.address_hash.replace(address_hash) != Some(address_hash)
        })
    }

    /// Makes the next reply count as a change of address.
    pub fn forget_mapping(&mut self) {
        self.address_hash = None;
    }
}
