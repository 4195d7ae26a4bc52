//! The tokens of `Probe` and `ListRequest`, which let an answer be verified without state.

use std::hash::{Hash, Hasher};
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::Instant;
use siphasher::sip::SipHasher24;

const TICK_MICROS: u64 = 64;
const PERIOD_TICK_COUNT: u64 = 1 << u16::BITS;
/// The 16 bits of time in a token wrap after these 4.2 s.
pub(crate) const TOKEN_PERIOD: Duration = Duration::from_micros(PERIOD_TICK_COUNT * TICK_MICROS);
/// A token counts for at most 67 s, which is over half of the default `user_timeout`.
const MAX_PERIOD_COUNT: u64 = 16;
const TAG_BIT_COUNT: u32 = 48;
const TAG_MASK: u64 = (1 << TAG_BIT_COUNT) - 1;

/// A token is valid only in the answer to its own kind of request.
#[derive(Clone, Copy, Debug, Hash)]
pub(crate) enum RequestKind {
    Probe,
    List,
}

/// A token is the low bits of the send time, and a MAC of the whole time, the request's kind and
/// its destination. The host's index is XORed into the MAC, so an agent with one host verifies all 48 bits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TokenCodec(pub [u8; 16]);

impl TokenCodec {
    fn compute_tag(&self, tick: u64, kind: RequestKind, address: SocketAddr) -> u64 {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        (tick, kind, address.ip().to_canonical(), address.port()).hash(&mut hasher);
        hasher.finish() & TAG_MASK
    }

    pub fn encode(
        &self,
        now: Instant,
        kind: RequestKind,
        address: SocketAddr,
        host_index: u32,
    ) -> u64 {
        let tick = now.as_micros() / TICK_MICROS;
        tick << TAG_BIT_COUNT | self.compute_tag(tick, kind, address) ^ u64::from(host_index)
    }

    /// The host index and the age of `token` for each time at which it may have been sent to `address`,
    /// the latest first.
    pub fn decode(
        self,
        now: Instant,
        kind: RequestKind,
        address: SocketAddr,
        token: u64,
    ) -> impl Iterator<Item = (u32, Duration)> {
        let tick = now.as_micros() / TICK_MICROS;
        let min_age = u64::from((tick as u16).wrapping_sub((token >> TAG_BIT_COUNT) as u16));
        (0..MAX_PERIOD_COUNT).filter_map(move |period_count| {
            let age = min_age + period_count * PERIOD_TICK_COUNT;
            let tag = self.compute_tag(tick.checked_sub(age)?, kind, address);
            let age = Duration::from_micros(age * TICK_MICROS + now.as_micros() % TICK_MICROS);
            Some(((token & TAG_MASK ^ tag).try_into().ok()?, age))
        })
    }
}
