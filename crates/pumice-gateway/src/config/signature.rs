//! The signed form of a configuration: a [`CopyHeader`], the encrypted and compressed JSON, and a tag over both.

use aes_gcm_siv::{AeadInPlace, Aes128GcmSiv, KeyInit, Nonce};
use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use pumice_wire::codec::{Field, encode};
use pumice_wire::{ConfigVersion, CopyHeader, MAX_CONFIG_COPY_LENGTH};
use serde::{Deserialize, Serialize};

use super::cluster_config::ClusterConfig;
use super::encode_json;
use super::entries::Patch;
use super::retired::RetiredEntry;
use crate::{ClusterKeys, Secret, SettingsError};

const MAX_JSON_LENGTH: usize = 256 << 20;
const COMPRESSION_LEVEL: u8 = 2;

/// `last_file` is only in a gateway's saved copy. It turns the cluster's file into the one that the gateway last read.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Body<C> {
    config: C,
    last_file: Option<Patch>,
    /// The generation in force when the gateway read that file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    read_generation: Option<u64>,
}

/// The configuration, and the `last_file` and `read_generation` of a saved copy.
type VerifiedCopy = (ClusterConfig, Option<(Patch, u64)>);

/// Why a copy cannot be used.
#[derive(Debug)]
pub(crate) enum CopyError {
    /// No gateway of this cluster has signed these bytes, as far as this one can tell.
    Unverified(&'static str),
    /// A gateway of a later release has signed them.
    Unsupported(SettingsError),
}

impl From<CopyError> for SettingsError {
    fn from(error: CopyError) -> Self {
        match error {
            CopyError::Unverified(cause) => Self::InvalidConfigCopy(cause.into()),
            CopyError::Unsupported(error) => error,
        }
    }
}

/// GCM-SIV needs no unique nonce. With a fixed one, it reveals only whether two copies are equal.
fn create_cipher(secret: &Secret) -> Aes128GcmSiv {
    Aes128GcmSiv::new(&secret.derive_key("pumice v3 configuration").into())
}

pub(super) fn sign_copy(
    config: &ClusterConfig,
    last_file: Option<(Patch, u64)>,
    accepted_version: Option<ConfigVersion>,
    secret: &Secret,
) -> Vec<u8> {
    let header = encode(&CopyHeader {
        version: config.get_version(),
        secret_fingerprint: secret.get_fingerprint(),
        selectors: (config.retired.iter().map(RetiredEntry::build_selector)).collect(),
        accepted_version,
    });
    let (last_file, read_generation) = last_file.unzip();
    let json = encode_json(&Body {
        config,
        last_file,
        read_generation,
    });
    encrypt_body(
        secret,
        &header,
        compress_to_vec(json.as_bytes(), COMPRESSION_LEVEL),
    )
}

fn encrypt_body(secret: &Secret, header: &[u8], mut body: Vec<u8>) -> Vec<u8> {
    let tag = create_cipher(secret).encrypt_in_place_detached(&Nonce::default(), header, &mut body);
    [
        header,
        &body,
        &tag.expect("the body is shorter than 64 GiB")[..],
    ]
    .concat()
}

fn decrypt_body(secret: &Secret, header: &[u8], body: &[u8]) -> Option<Vec<u8>> {
    let (ciphertext, tag) = body.split_last_chunk::<16>()?;
    let mut text = ciphertext.to_vec();
    let result = create_cipher(secret).decrypt_in_place_detached(
        &Nonce::default(),
        header,
        &mut text,
        tag.into(),
    );
    result.is_ok().then_some(text)
}

/// Every key file of the cluster has it, so it protects only a gateway's own file, and never a copy from the network.
fn derive_durable_secret(keys: &ClusterKeys) -> Secret {
    (keys.hash_secret).derive_secret("pumice v3 durable configuration")
}

/// The copy `bytes` under a secret that outlasts rotations. Only [`verify_saved_copy`] opens it.
pub(super) fn encrypt_durable_copy(bytes: &[u8], keys: &ClusterKeys) -> Result<Vec<u8>, CopyError> {
    let (mut header, compressed) = decrypt_copy(bytes, keys.iter_secrets())?;
    let secret = derive_durable_secret(keys);
    header.secret_fingerprint = secret.get_fingerprint();
    Ok(encrypt_body(&secret, &encode(&header), compressed))
}

pub(super) fn verify_copy(bytes: &[u8], keys: &ClusterKeys) -> Result<VerifiedCopy, CopyError> {
    decode_body(decrypt_copy(bytes, keys.iter_secrets())?)
}

pub(super) fn verify_saved_copy(
    bytes: &[u8],
    keys: &ClusterKeys,
) -> Result<VerifiedCopy, CopyError> {
    let secret = derive_durable_secret(keys);
    decode_body(decrypt_copy(bytes, keys.iter_secrets().chain([&secret]))?)
}

/// Returns the header and the compressed body.
fn decrypt_copy<'a>(
    bytes: &[u8],
    mut secrets: impl Iterator<Item = &'a Secret>,
) -> Result<(CopyHeader, Vec<u8>), CopyError> {
    let mut body = bytes;
    let header = (CopyHeader::read(&mut body)).or(Err(CopyError::Unverified(
        "its header is truncated or damaged",
    )))?;
    let secret = secrets
        .find(|secret| secret.get_fingerprint() == header.secret_fingerprint)
        .ok_or(CopyError::Unverified(
            "it is signed with a cluster secret that the key file lacks",
        ))?;
    let header_bytes = &bytes[..bytes.len() - body.len()];
    let compressed = decrypt_body(secret, header_bytes, body).ok_or(CopyError::Unverified(
        "its signature is wrong, so it is truncated, damaged or forged",
    ))?;
    Ok((header, compressed))
}

fn decode_body((header, compressed): (CopyHeader, Vec<u8>)) -> Result<VerifiedCopy, CopyError> {
    let describe = |cause: String| CopyError::Unsupported(SettingsError::InvalidConfigCopy(cause));
    let json = decompress_to_vec_with_limit(&compressed, MAX_JSON_LENGTH)
        .map_err(|error| describe(error.to_string()))?;
    let mut body: Body<ClusterConfig> = serde_json::from_slice(&json)
        .map_err(|error| describe(format!("{error}; a later release may have written it")))?;
    for (entry, selector) in body.config.retired.iter_mut().zip(&header.selectors) {
        entry.restore_protocols(selector);
    }
    (body.config.decode_shared()).map_err(CopyError::Unsupported)?;
    Ok((
        body.config,
        body.last_file.zip(body.read_generation.or(Some(0))),
    ))
}

/// An update that `adds_entries` leaves half of the limit free, for a fork with another of its size. Any other may use
/// what such a fork has used.
pub(super) fn check_copy_length(copy: &[u8], adds_entries: bool) -> Result<(), SettingsError> {
    match copy.len() > MAX_CONFIG_COPY_LENGTH >> u32::from(adds_entries) {
        true => Err(SettingsError::ConfigTooLarge(copy.len())),
        false => Ok(()),
    }
}
