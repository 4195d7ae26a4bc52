//! Group credentials, from which each host of an underlay prefix gets a credential of its own.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use aes_gcm_siv::{AeadInPlace, Aes128GcmSiv, KeyInit, Nonce};
use x25519_dalek::{PublicKey, StaticSecret, x25519};

use crate::codec::{Field, Padding};
use crate::{
    Claims, Credential, EndpointId, EnrollmentRequest, Frame, GroupMember, MacKey, wire_struct,
};

/// A group has at most 2^24 hosts, which leaves identifiers for 255 such groups.
pub const MAX_GROUP_HOST_BITS: u32 = 24;
/// An IPv6 or IPv4-mapped address, whether the host is revoked, the salt and two keys.
const PLAINTEXT_LENGTH: usize = 16 + 1 + 8 + 2 * 16;
/// The length of the gateway's public key, an [`Enrollment`] and its tag.
const SEALED_ENROLLMENT_LENGTH: usize = 32 + PLAINTEXT_LENGTH + 16;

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
    /// See [`GroupMember::salt`].
    pub salt: u64,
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
    /// Authenticates each request and its answer.
    pub key: MacKey,
}

/// One side's X25519 private key for one enrollment. It is made from 32 secret random bytes.
pub struct EnrollmentSecret(pub [u8; 32]);

impl EnrollmentSecret {
    fn compute_public_key(&self) -> [u8; 32] {
        PublicKey::from(&StaticSecret::from(self.0)).to_bytes()
    }
}

impl GroupCredential {
    /// The request for this host's credential. `encoded_claims` is the encoding of [`Self::claims`].
    pub fn create_request<'a>(
        &self,
        secret: &EnrollmentSecret,
        encoded_claims: &'a [u8],
    ) -> Frame<'a> {
        let public_key = secret.compute_public_key();
        Frame::Enroll {
            request: EnrollmentRequest {
                public_key,
                tag: self.key.compute_tag(&public_key),
            },
            padding: Padding(PLAINTEXT_LENGTH as u16),
            claims: encoded_claims,
        }
    }

    /// Encrypts the answer to `request`, so that only the host that made the request can read it.
    ///
    /// Without a `secret` it costs no key exchange, and every holder of the group's key can read it:
    /// the public key is then 0, whose product with any private key is 0 (RFC 7748 section 6.1).
    pub fn seal_enrollment(
        &self,
        request: &EnrollmentRequest,
        secret: Option<&EnrollmentSecret>,
        enrollment: Enrollment,
    ) -> [u8; SEALED_ENROLLMENT_LENGTH] {
        let (public_key, shared_secret) = secret.map_or(([0; 32], [0; 32]), |secret| {
            (
                secret.compute_public_key(),
                x25519(secret.0, request.public_key),
            )
        });
        let host = match enrollment.host {
            IpAddr::V4(address) => address.to_ipv6_mapped(),
            IpAddr::V6(address) => address,
        };
        let keys = (enrollment.endpoint_key.0, enrollment.gateway_key.0);
        let mut sealed = [0; SEALED_ENROLLMENT_LENGTH];
        let fields = ((host, enrollment.is_revoked), (enrollment.salt, keys));
        (public_key, fields).write(&mut sealed.as_mut_slice());
        let (text, tag) = sealed[public_key.len()..].split_at_mut(PLAINTEXT_LENGTH);
        tag.copy_from_slice(
            &self
                .create_cipher([request.public_key, public_key, shared_secret])
                .encrypt_in_place_detached(&Nonce::default(), &[], text)
                .expect("an enrollment is shorter than the cipher's limit of 2^36 bytes"),
        );
        sealed
    }

    /// The result of the request that was made with `secret`, if `answer` is sealed for it.
    pub fn open_enrollment(
        &self,
        secret: &EnrollmentSecret,
        mut answer: &[u8],
    ) -> Option<Result<Credential, EnrollmentError>> {
        let (public_key, (mut text, tag)) =
            <([u8; 32], ([u8; PLAINTEXT_LENGTH], [u8; 16]))>::read(&mut answer).ok()?;
        let shared_secret = x25519(secret.0, public_key);
        self.create_cipher([secret.compute_public_key(), public_key, shared_secret])
            .decrypt_in_place_detached(&Nonce::default(), &[], &mut text, &tag.into())
            .ok()?;
        let ((host, is_revoked), (salt, (endpoint_key, gateway_key))): ((Ipv6Addr, bool), _) =
            Field::read(&mut text.as_slice()).ok()?;
        let group_id = self.claims.base.endpoint_id;
        Some(match self.claims.find_host_claims(host.into()) {
            None => Err(EnrollmentError::OutsidePrefix(host.to_canonical())),
            Some(_) if is_revoked => Err(EnrollmentError::Revoked),
            Some(claims) => Ok(Credential {
                claims,
                member: Some(GroupMember { group_id, salt }),
                endpoint_key: MacKey(endpoint_key),
                gateway_key: MacKey(gateway_key),
            }),
        })
    }

    /// `exchange` is the host's public key, the gateway's, and their shared secret. The cipher's key
    /// belongs to one request, so the nonce is constant.
    fn create_cipher(&self, exchange: [[u8; 32]; 3]) -> Aes128GcmSiv {
        let material = [&self.key.0, exchange.as_flattened()].concat();
        let key = blake3::derive_key("pumice v2 enrollment", &material);
        Aes128GcmSiv::new(&key.as_chunks::<16>().0[0].into())
    }
}
