//! The class of backends that the lookups of one worker, and of its lane in the XDP program, ask first.
//!
//! The misses of a storm are alike: one zone's gateway has placed them, and most are older than the latest
//! scaling. So the class follows the recent claims.

use pumice_wire::{CandidateClass, ZoneId};

/// The class changes once over one claim in this many has come from another.
const MISMATCH_RATIO: u8 = 4;
/// A storm from another zone changes the class after 22 claims.
const MAX_BALANCE: u8 = 64;

pub(crate) struct Preference {
    pub class: CandidateClass,
    balance: u8,
}

impl Preference {
    pub fn new(own_zone: ZoneId) -> Self {
        Self {
            class: CandidateClass {
                zone: own_zone,
                is_established: true,
            },
            balance: MAX_BALANCE,
        }
    }

    /// Records `count` claims of first candidates.
    pub fn record_first_claims(&mut self, count: u64) {
        self.balance = (u64::from(self.balance) + count).min(MAX_BALANCE.into()) as u8;
    }

    /// Records the claim of a backend of `class` that was not the first candidate.
    pub fn record_later_claim(&mut self, class: CandidateClass) {
        if class == self.class {
            return;
        }
        match self.balance.checked_sub(MISMATCH_RATIO - 1) {
            Some(balance) => self.balance = balance,
            None => (self.class, self.balance) = (class, MAX_BALANCE / 2),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn class_follows_a_storm_and_ignores_a_minority() {
        let mut preference = Preference::new(ZoneId(1));
        let (own_class, other_class) = (
            preference.class,
            CandidateClass {
                zone: ZoneId(2),
                is_established: true,
            },
        );
        for _ in 0..1000 {
            preference.record_first_claims(4);
            preference.record_later_claim(other_class);
        }
        assert_eq!(preference.class, own_class);
        (0..22).for_each(|_| preference.record_later_claim(other_class));
        assert_eq!(preference.class, other_class);
    }
}
