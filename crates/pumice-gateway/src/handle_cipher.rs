//! The form in which an operator sees the handle of a flow.

use aes_gcm_siv::{AeadInPlace, Aes128GcmSiv, KeyInit, Nonce, Tag};
use pumice_wire::codec::{Field, encode};
use pumice_wire::{EndpointId, FlowHandle};

use crate::ClusterKeys;

/// Encrypts the handles that a listing shows, since the `serial` of one is an unkeyed hash of the secret session id.
///
/// With its fixed nonce, AES-GCM-SIV discloses only whether two handles are equal (RFC 8452, section 9).
pub struct HandleCipher(Aes128GcmSiv);

impl HandleCipher {
    /// Every gateway has the same key, also during a rotation.
    pub fn new(keys: &ClusterKeys) -> Self {
        let key = keys.hash_secret.derive_key("pumice v1 flow handle");
        Self(Aes128GcmSiv::new(&key.into()))
    }

    /// The opaque form of `handle`, which names a flow of `endpoint_id`.
    pub fn seal_handle(&self, endpoint_id: EndpointId, handle: FlowHandle) -> Vec<u8> {
        let mut bytes = encode(&(endpoint_id, handle));
        let tag = (self.0).encrypt_in_place_detached(&Nonce::default(), &[], &mut bytes);
        bytes.extend(tag.expect("a handle is shorter than the cipher's limit"));
        bytes
    }

    /// Returns `None` unless `bytes` are from this cluster's [`Self::seal_handle`].
    pub fn open_handle(&self, mut bytes: Vec<u8>) -> Option<(EndpointId, FlowHandle)> {
        let (body, tag) = bytes.split_last_chunk_mut()?;
        let result =
            (self.0).decrypt_in_place_detached(&Nonce::default(), &[], body, &Tag::from(*tag));
        result.ok()?;
        Field::read(&mut &body[..]).ok()
    }
}
