//! Group credentials, from which each host of an underlay prefix gets a credential of its own.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use aes_gcm_siv::{AeadInPlace, Aes128GcmSiv, KeyInit};

use crate::codec::{Field, Padding};
use crate::{Claims, Credential, EndpointId, Frame, MacKey, wire_struct};

/// A group has at most 2^24 hosts, which leaves identifiers for 255 such groups.
pub const MAX_GROUP_HOST_BITS: u32 = 24;
/// An IPv6 or IPv4-mapped address, whether the host is revoked, and two keys.
const PLAINTEXT_LENGTH: usize = 16 + 1 + 2 * 16;
/// The length of an [`Enrollment`] with its tag.
pub const SEALED_ENROLLMENT_LENGTH: usize = PLAINTEXT_LENGTH + 16;

wire_struct! {
    /// What a group credential entitles the hosts of a prefix to. Its key derives from the encoding.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct GroupClaims {
        /// The group's identifier, its services, and the inner addresses of the host at offset 0.
        pub base: Claims,
        /// The first address of the underlay prefix.
        pub network: IpAddr,
        /// The length of that prefix.
        pub prefix_length: u8,
    }
}

impl GroupClaims {
    /// The number of addresses in the prefix, unless it exceeds [`MAX_GROUP_HOST_BITS`].
    pub fn get_host_count(&self) -> Option<u32> {
        let address_bits: u32 = if self.network.is_ipv4() { 32 } else { 128 };
        let host_bits = address_bits.checked_sub(self.prefix_length.into())?;
        (host_bits <= MAX_GROUP_HOST_BITS).then(|| 1 << host_bits)
    }

    /// The claims of the host at `offset` in the prefix. Its identifier follows the group's own.
    pub fn get_claims_at(&self, offset: u32) -> Option<Claims> {
        let mut claims = self.base.clone();
        let first_id = claims.endpoint_id.0.checked_add(1)?;
        claims.endpoint_id = EndpointId(first_id.checked_add(offset)?);
        if let Some(address) = &mut claims.ipv4 {
            *address = Ipv4Addr::from_bits(address.to_bits().checked_add(offset)?);
        }
        if let Some(address) = &mut claims.ipv6 {
            *address = Ipv6Addr::from_bits(address.to_bits().checked_add(offset.into())?);
        }
        (offset < self.get_host_count()?).then_some(claims)
    }

    /// The claims of the host with the underlay address `host`, if that is in the prefix.
    pub fn find_host_claims(&self, host: IpAddr) -> Option<Claims> {
        let offset = match (host.to_canonical(), self.network) {
            (IpAddr::V4(host), IpAddr::V4(network)) => {
                host.to_bits().checked_sub(network.to_bits())
            }
            (IpAddr::V6(host), IpAddr::V6(network)) => {
                (host.to_bits().checked_sub(network.to_bits()))?
                    .try_into()
                    .ok()
            }
            _ => None,
        };
        self.get_claims_at(offset?)
    }
}

/// A gateway's answer to a host that asks for its credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Enrollment {
    /// The source address of the request. Only that address receives the answer.
    pub host: IpAddr,
    /// Whether the group or the host is revoked.
    pub is_revoked: bool,
    /// See [`Credential::endpoint_key`].
    pub endpoint_key: MacKey,
    /// See [`Credential::gateway_key`].
    pub gateway_key: MacKey,
}

/// Why a host got no credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum EnrollmentError {
    #[error("gateways see this host at {0}, which is outside the group's `hosts`")]
    OutsidePrefix(IpAddr),
    #[error("the group or this host is in the gateways' `revoked_endpoints`")]
    Revoked,
}

/// The identity and the secret that the hosts of a group share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupCredential {
    /// What the hosts are entitled to.
    pub claims: GroupClaims,
    /// Seals each [`Enrollment`], with AES-GCM-SIV.
    pub key: MacKey,
}

impl GroupCredential {
    /// The request for this host's credential. `encoded_claims` is the encoding of [`Self::claims`].
    pub fn create_request(token: u64, encoded_claims: &[u8]) -> Frame<'_> {
        Frame::Enroll {
            token,
            // A gateway answers once for each of its cluster secrets, of which a rotation has two.
            padding: Padding(2 * SEALED_ENROLLMENT_LENGTH as u16),
            claims: encoded_claims,
        }
    }

    /// Encrypts the answer to the request with `token`.
    pub fn seal_enrollment(
        &self,
        token: u64,
        enrollment: Enrollment,
    ) -> [u8; SEALED_ENROLLMENT_LENGTH] {
        let host = match enrollment.host {
            IpAddr::V4(address) => address.to_ipv6_mapped(),
            IpAddr::V6(address) => address,
        };
        let keys = (enrollment.endpoint_key.0, enrollment.gateway_key.0);
        let mut sealed = [0; SEALED_ENROLLMENT_LENGTH];
        let (text, tag) = sealed.split_at_mut(PLAINTEXT_LENGTH);
        ((host, enrollment.is_revoked), keys).write(&mut &mut *text);
        tag.copy_from_slice(
            &Aes128GcmSiv::new(&self.key.0.into())
                .encrypt_in_place_detached(&create_nonce(token).into(), &[], text)
                .expect("an enrollment is shorter than the cipher's limit of 2^36 bytes"),
        );
        sealed
    }

    /// The result of the request with `token`, if this group's key has sealed one of `answers`.
    pub fn open_enrollment(
        &self,
        token: u64,
        answers: &[u8],
    ) -> Option<Result<Credential, EnrollmentError>> {
        let cipher = Aes128GcmSiv::new(&self.key.0.into());
        let text = answers
            .chunks_exact(SEALED_ENROLLMENT_LENGTH)
            .find_map(|sealed| {
                let (&(mut text), tag) = sealed.split_first_chunk::<PLAINTEXT_LENGTH>()?;
                let nonce = create_nonce(token).into();
                (cipher.decrypt_in_place_detached(&nonce, &[], &mut text, tag.into())).ok()?;
                Some(text)
            })?;
        let ((host, is_revoked), (endpoint_key, gateway_key)): ((Ipv6Addr, bool), _) =
            Field::read(&mut text.as_slice()).ok()?;
        Some(match self.claims.find_host_claims(host.into()) {
            None => Err(EnrollmentError::OutsidePrefix(host.to_canonical())),
            Some(_) if is_revoked => Err(EnrollmentError::Revoked),
            Some(claims) => Ok(Credential {
                claims,
                group_id: Some(self.claims.base.endpoint_id),
                endpoint_key: MacKey(endpoint_key),
                gateway_key: MacKey(gateway_key),
            }),
        })
    }
}

fn create_nonce(token: u64) -> [u8; 12] {
    let mut nonce = [0; 12];
    token.write(&mut nonce.as_mut_slice());
    nonce
}
