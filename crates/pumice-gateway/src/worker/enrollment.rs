//! Gives a host of a group its own credential. The gateway stores nothing.

use pumice_wire::codec::Field;
use pumice_wire::{
    Enrollment, EnrollmentRequest, EnrollmentSecret, Frame, GroupClaims, GroupMember, MacKey,
};

use super::Turn;
use super::input::Input;
use crate::keys::derive_credential;
use crate::{DropReason, issue_group_credential};

/// A key exchange takes about 80 µs, so a group's hosts can take a twelfth of a worker at most.
/// Those beyond the rate repeat their requests.
const ENROLLMENTS_PER_SECOND: u32 = 1000;

impl Turn<'_> {
    /// The answer goes to the request's source, so reading it proves that address.
    #[cold]
    pub(super) fn handle_enroll(
        &mut self,
        input: &mut Input<'_>,
        request: &EnrollmentRequest,
        mut encoded_claims: &[u8],
    ) -> Result<(), DropReason> {
        let (policy, group_claims) = (
            &self.snapshot.policy,
            GroupClaims::read(&mut encoded_claims)?,
        );
        let (secret, group) = (policy.settings.keys.iter_secrets())
            .map(|secret| (secret, issue_group_credential(secret, group_claims.clone())))
            .find(|(_, group)| group.key.verify_tag(&request.public_key, &request.tag))
            .ok_or(DropReason::Unauthenticated)?;
        let (group_id, host) = (group_claims.base.endpoint_id, input.source.address.ip());
        let claims = group_claims.find_host_claims(host);
        let is_revoked = policy.is_revoked(group_id)
            || (claims.as_ref()).is_some_and(|claims| policy.is_revoked(claims.endpoint_id));
        let mut enrollment = Enrollment {
            host,
            is_revoked,
            salt: (secret.derive_hasher("pumice v2 host salt")).hash(&request.public_key),
            endpoint_key: MacKey([0; 16]),
            gateway_key: MacKey([0; 16]),
        };
        let mut exchange_secret = None;
        // A refusal needs no key exchange, so a revoked credential does not consume `enrollment_budget`.
        if let Some(claims) = claims.filter(|_| !is_revoked) {
            if !(self.state.enrollment_budget).try_acquire(self.now, ENROLLMENTS_PER_SECOND) {
                return Err(DropReason::EnrollmentRate);
            }
            let salt = enrollment.salt;
            let own = derive_credential(secret, claims, Some(GroupMember { group_id, salt }), host);
            (enrollment.endpoint_key, enrollment.gateway_key) = (own.endpoint_key, own.gateway_key);
            let root = secret.derive_secret("pumice v2 enrollment exchange");
            let private_key = blake3::keyed_hash(&root.0, &request.public_key);
            exchange_secret = Some(EnrollmentSecret(private_key.into()));
        }
        let answer = &group.seal_enrollment(request, exchange_secret.as_ref(), enrollment);
        self.send_bounded_reply(input, &Frame::Enrolled { answer })
    }
}
