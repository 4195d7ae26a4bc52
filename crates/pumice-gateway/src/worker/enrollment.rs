//! Gives a host of a group its own credential. The gateway stores nothing.

use arrayvec::ArrayVec;
use pumice_wire::codec::Field;
use pumice_wire::{Enrollment, Frame, GroupClaims, MacKey, SEALED_ENROLLMENT_LENGTH};

use super::Turn;
use super::input::Input;
use crate::keys::derive_credential;
use crate::{DropReason, issue_group_credential};

impl Turn<'_> {
    /// The request needs no tag: the answer goes to the host that it names, and only the holder of
    /// a credential with exactly these claims can read it.
    #[cold]
    pub(super) fn handle_enroll(
        &mut self,
        input: &mut Input<'_>,
        token: u64,
        mut encoded_claims: &[u8],
    ) -> Result<(), DropReason> {
        // A gateway with the wrong key file may still have a secret that the cluster has retired.
        if !self.snapshot.can_seal() {
            return Err(DropReason::UnknownKey);
        }
        let (policy, group) = (
            &self.snapshot.policy,
            GroupClaims::read(&mut encoded_claims)?,
        );
        let (group_id, host) = (group.base.endpoint_id, input.source.address.ip());
        let claims = group.find_host_claims(host);
        let is_revoked = policy.is_revoked(group_id)
            || (claims.as_ref()).is_some_and(|claims| policy.is_revoked(claims.endpoint_id));
        let answers: ArrayVec<u8, { 2 * SEALED_ENROLLMENT_LENGTH }> =
            (policy.settings.keys.iter_secrets())
                .flat_map(|secret| {
                    let [endpoint_key, gateway_key] = (claims.clone().filter(|_| !is_revoked))
                        .map(|claims| derive_credential(secret, claims, Some(group_id), host))
                        .map_or([MacKey([0; 16]); 2], |own| {
                            [own.endpoint_key, own.gateway_key]
                        });
                    let enrollment = Enrollment {
                        host,
                        is_revoked,
                        endpoint_key,
                        gateway_key,
                    };
                    issue_group_credential(secret, group.clone()).seal_enrollment(token, enrollment)
                })
                .collect();
        self.send_bounded_reply(
            input,
            &Frame::Enrolled {
                token,
                answers: &answers,
            },
        )
    }
}
