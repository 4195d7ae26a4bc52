//! The payload of each service, summed from its backends' heartbeats.
//!
//! Counting it where packets are forwarded would cost a lookup for each, in the XDP program too.

use std::collections::BTreeMap;

use pumice_wire::{ServiceId, ServiceOffer};

/// For each service, the bytes that its backends have received and sent since this gateway started.
#[derive(Default)]
pub(super) struct ServiceBytes(pub BTreeMap<ServiceId, [u64; 2]>);

impl ServiceBytes {
    /// Adds what one incarnation has counted between two of its offers. Its first counts are not added, since they
    /// may include what preceded this gateway's start.
    pub fn add_increase(&mut self, old_offer: &ServiceOffer, new_offer: &ServiceOffer) {
        let (old, new) = (old_offer.payload_kibibytes, new_offer.payload_kibibytes);
        let totals = self.0.entry(new_offer.service_id).or_default();
        totals[0] += compute_increase_bytes(old.0, new.0);
        totals[1] += compute_increase_bytes(old.1, new.1);
    }
}

/// A count that has fallen is that of a restarted TUN agent, which keeps its incarnation.
fn compute_increase_bytes(old_kibibytes: u32, new_kibibytes: u32) -> u64 {
    let increase = new_kibibytes.wrapping_sub(old_kibibytes).cast_signed();
    u64::try_from(increase).unwrap_or(new_kibibytes.into()) << 10
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn increase_survives_a_wrap_and_a_restart() {
        let pairs = [(5, 7), (u32::MAX, 1), (900, 2)];
        assert_eq!(
            pairs.map(|(old, new)| compute_increase_bytes(old, new)),
            [2048; 3]
        );
    }
}
