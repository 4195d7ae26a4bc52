//! The address proofs that a device has recently sent.

use std::collections::BTreeMap;

use pumice_wire::Instant;

use crate::FlowId;

/// The table is not searched for expired proofs while it is shorter than this.
const MIN_SWEEP_LENGTH: usize = 16;

/// What a device does about a challenge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChallengeAction {
    /// Sends a proof with a fresh counter, and repeats its segment.
    Prove,
    /// Repeats its segment, which has overtaken the proof.
    Resend,
    Ignore,
}

#[derive(Debug)]
struct Proof {
    cookie: u64,
    expiry_time: Instant,
    is_challenged_again: bool,
    is_accepted: bool,
}

/// Each segment of a window draws a challenge, and only the first may cause a proof. Until the proof
/// expires, the others cause one more resend in all, once a gateway has accepted it.
#[derive(Debug, Default)]
pub(crate) struct RecentProofs {
    proofs: BTreeMap<FlowId, Proof>,
    sweep_length: usize,
}

impl RecentProofs {
    /// A new proof counts as lost at `expiry_time`.
    pub fn handle_challenge(
        &mut self,
        now: Instant,
        id: FlowId,
        cookie: u64,
        expiry_time: Instant,
    ) -> ChallengeAction {
        if let Some(proof) = self.proofs.get_mut(&id)
            && proof.cookie == cookie
            && now < proof.expiry_time
        {
            let is_first = !std::mem::replace(&mut proof.is_challenged_again, true);
            return match is_first && proof.is_accepted {
                true => ChallengeAction::Resend,
                false => ChallengeAction::Ignore,
            };
        }
        if self.proofs.len() >= self.sweep_length {
            self.proofs.retain(|_, proof| now < proof.expiry_time);
            self.sweep_length = MIN_SWEEP_LENGTH.max(2 * self.proofs.len());
        }
        let proof = Proof {
            cookie,
            expiry_time,
            is_challenged_again: false,
            is_accepted: false,
        };
        self.proofs.insert(id, proof);
        ChallengeAction::Prove
    }

    /// Records that a gateway has accepted the flow's proof. Returns whether the flow must resend.
    pub fn handle_acceptance(&mut self, id: FlowId) -> bool {
        (self.proofs.get_mut(&id)).is_some_and(|proof| {
            !std::mem::replace(&mut proof.is_accepted, true) && proof.is_challenged_again
        })
    }
}

#[cfg(test)]
mod tests {
    use super::ChallengeAction::*;
    use super::*;

    #[test]
    fn window_of_challenges_causes_one_proof_and_one_more_resend() {
        let (id, mut proofs) = (
            FlowId {
                index: 0,
                serial: 0,
            },
            RecentProofs::default(),
        );
        let (now, expiry_time) = (Instant::ZERO, Instant::from_micros(10));
        let handle_three = |proofs: &mut RecentProofs, cookie| {
            [(); 3].map(|()| proofs.handle_challenge(now, id, cookie, expiry_time))
        };
        assert_eq!(handle_three(&mut proofs, 1), [Prove, Ignore, Ignore]);
        assert_eq!(
            [(); 2].map(|()| proofs.handle_acceptance(id)),
            [true, false]
        );
        assert_eq!(handle_three(&mut proofs, 1), [Ignore; 3]);

        assert_eq!(proofs.handle_challenge(now, id, 2, expiry_time), Prove);
        assert!(!proofs.handle_acceptance(id));
        assert_eq!(handle_three(&mut proofs, 2), [Resend, Ignore, Ignore]);
        assert_eq!(
            proofs.handle_challenge(expiry_time, id, 2, Instant::MAX),
            Prove
        );
    }
}
