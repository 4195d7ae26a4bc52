//! A holder's check that only the device which opened a flow moves it to another network.

use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{
    AddressClaim, AddressClaimSignature, DeviceBinding, Instant, NetworkId, SessionId, mix_bits,
};

/// The least mean time between two verifications, each of which takes about 50 µs.
const TOTAL_INTERVAL: Duration = Duration::from_micros(250);
/// The same for the moves to one network, so that one sender cannot take every turn.
const NETWORK_INTERVAL: Duration = Duration::from_millis(1);
/// The verifications of this long may come at once.
const BURST_DURATION: Duration = Duration::from_millis(500);
/// Networks share this many limits.
const NETWORK_LIMIT_COUNT: usize = 64;

#[derive(Debug)]
pub(crate) struct DeviceBindings {
    /// Parallel to the agent's flows. It is empty until the first binding.
    bindings: Vec<Option<DeviceBinding>>,
    /// The binding that the next `Syn` of this session gets.
    pub announced: Option<(SessionId, DeviceBinding)>,
    /// When the verifications so far are paid for: in all, and for each group of networks.
    total_end: Instant,
    network_ends: Vec<Instant>,
    hash_seed: u64,
}

impl DeviceBindings {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            bindings: Vec::new(),
            announced: None,
            total_end: Instant::ZERO,
            network_ends: Vec::new(),
            hash_seed,
        }
    }

    pub fn get(&self, index: u32) -> Option<DeviceBinding> {
        *self.bindings.get(index as usize)?
    }

    pub fn set(&mut self, index: u32, binding: Option<DeviceBinding>) {
        if binding.is_some() && self.bindings.len() <= index as usize {
            self.bindings.resize(index as usize + 1, None);
        }
        if let Some(stored) = self.bindings.get_mut(index as usize) {
            *stored = binding;
        }
    }

    pub fn take_announced(&mut self, session_id: SessionId) -> Option<DeviceBinding> {
        (self.announced.take()).and_then(|(id, binding)| (id == session_id).then_some(binding))
    }

    /// Whether the flow at `index` may take a `Repair` with `evidence`, whose network it then has. Only an
    /// authenticated gateway can omit the evidence: it reseals a backup, or is of version 0.3.1.
    pub fn try_move(&mut self, now: Instant, index: u32, mut evidence: &[u8]) -> bool {
        let (Some(binding), Ok(network)) = (self.get(index), NetworkId::read(&mut evidence)) else {
            return true;
        };
        let is_allowed = network == binding.network
            || <(AddressClaim, AddressClaimSignature)>::read(&mut evidence).is_ok_and(
                |(claim, signature)| {
                    signature.has_committed_key(binding.commitment)
                        && self.try_charge_verification(now, network)
                        && signature.verify_claim(&claim)
                },
            );
        if is_allowed {
            self.set(index, Some(DeviceBinding { network, ..binding }));
        }
        is_allowed
    }

    fn try_charge_verification(&mut self, now: Instant, network: NetworkId) -> bool {
        self.network_ends.resize(NETWORK_LIMIT_COUNT, Instant::ZERO);
        let index = mix_bits(network.prefix ^ self.hash_seed) as usize % NETWORK_LIMIT_COUNT;
        let network_end = &mut self.network_ends[index];
        let has_room = self.total_end.max(*network_end) < now + BURST_DURATION;
        if has_room {
            self.total_end = self.total_end.max(now) + TOTAL_INTERVAL;
            *network_end = (*network_end).max(now) + NETWORK_INTERVAL;
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verifications_are_limited_for_each_network_and_in_all() {
        let mut bindings = DeviceBindings::new(1);
        let mut count_verifications = |now, prefixes: &mut dyn Iterator<Item = u64>| {
            (prefixes.take(10_000))
                .filter(|&prefix| bindings.try_charge_verification(now, NetworkId { prefix }))
                .count()
        };
        let start = Instant::ZERO;
        assert_eq!(count_verifications(start, &mut std::iter::repeat(0)), 500);
        assert_eq!(count_verifications(start, &mut (1..)), 1500);
        assert_eq!(
            count_verifications(start + BURST_DURATION / 2, &mut (1..)),
            1000
        );
    }
}
