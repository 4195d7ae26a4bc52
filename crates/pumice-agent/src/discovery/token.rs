//! The tokens of `Probe` and `ListRequest`, which let an answer be verified without state.

use std::hash::{Hash, Hasher};
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::Instant;
use siphasher::sip::SipHasher24;

/// The 16 bits of time in a token wrap after 4.2 s, which is therefore its lifetime.
const TICK_MICROS: u64 = 64;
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

    /// The host index and the age of `token`, if it was recently sent to `address`.
    pub fn decode(
        &self,
        now: Instant,
        kind: RequestKind,
        address: SocketAddr,
        token: u64,
    ) -> Option<(u32, Duration)> {
        let tick = now.as_micros() / TICK_MICROS;
        let age = u64::from((tick as u16).wrapping_sub((token >> TAG_BIT_COUNT) as u16));
        let host_index = token & TAG_MASK ^ self.compute_tag(tick.checked_sub(age)?, kind, address);
        let age = Duration::from_micros(age * TICK_MICROS + now.as_micros() % TICK_MICROS);
        Some((host_index.try_into().ok()?, age))
    }
}
