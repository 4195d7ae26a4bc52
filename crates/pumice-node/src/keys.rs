//! The key file, which every gateway of a cluster holds a copy of.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use pumice_config::{
    ConfigDuration, ConfigError, ExistingFile, FormatVersion, MAX_FILE_BYTES, SecretBytes,
    load_secret_toml, write_secret_file,
};
use pumice_gateway::{ClusterKeys, Secret, StandbySecret, format_fingerprint};
use pumice_wire::{DERIVED_KEY_ID, KeyId, MAX_REPORTED_KEYS};
use serde::{Deserialize, Serialize};

const FILE_COMMENT: &str = "\
# The keys of a Pumice cluster. Keep this file secret, and give every gateway the same copy.
";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    /// The format version, `1`.
    version: FormatVersion<1>,
    /// 64 hexadecimal digits. Credentials, the key that seals backups and the key between gateways derive
    /// from it.
    cluster_secret: SecretBytes<32>,
    /// During a rotation, the secret that gateways accept but do not use yet.
    next_cluster_secret: Option<SecretBytes<32>>,
    /// During a rotation, the former secret, which gateways still accept.
    previous_cluster_secret: Option<SecretBytes<32>>,
    /// After a rotation, the first cluster secret. Session identifiers, placement and the key of the gateway list keep deriving from it.
    ///
    /// Default: `cluster_secret`
    hash_secret: Option<SecretBytes<32>>,
    /// Written by `pumice key retire`. A reload ignores the keys of endpoints that have been silent for
    /// this long.
    dead_endpoint_silence: Option<ConfigDuration>,
    /// The entry of `sealing_keys` with which version 0.3 seals. `pumice key activate` removes this key,
    /// and version 0.3 then refuses the file.
    sealing_key_id: Option<u16>,
    /// The numbered keys of version 0.3, each an `id` and a `key`. They open its backups until a rotation
    /// retires them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    sealing_keys: Vec<SealingKey>,
    /// Retired keys, in the same form. They only let a gateway reset a device whose backend has ended, and
    /// recover no flow.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    reset_only_keys: Vec<SealingKey>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SealingKey {
    id: u16,
    key: SecretBytes<32>,
}

/// The keys of a gateway, without their values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct KeyNames {
    /// The fingerprints of the accepted cluster secrets, first the one in use. Version 0.3 reports none.
    pub secrets: Vec<String>,
    /// The numbered key with which version 0.3 seals, or 0.
    pub sealing_key_id: u16,
    /// The newest numbered keys, ascending.
    pub key_ids: Vec<u16>,
}

impl KeyNames {
    /// The names of `keys`.
    pub fn new(keys: &ClusterKeys) -> Self {
        let skipped_count = keys.numbered_keys.len().saturating_sub(MAX_REPORTED_KEYS);
        let key_ids = keys.numbered_keys.keys().skip(skipped_count);
        Self {
            secrets: (keys.iter_secrets())
                .map(|secret| format_fingerprint(secret.get_fingerprint()))
                .collect(),
            sealing_key_id: keys.numbered_key_id.map_or(0, |id| id.0),
            key_ids: key_ids.map(|id| id.0).collect(),
        }
    }

    /// Whether `other` names the same keys, as far as both report them.
    pub fn is_match(&self, other: &Self) -> bool {
        (self.sealing_key_id, &self.key_ids) == (other.sealing_key_id, &other.key_ids)
            && (self.secrets == other.secrets
                || self.secrets.is_empty()
                || other.secrets.is_empty())
    }

    /// Each secret, with `*` after the one in use, and then each numbered key.
    pub fn iter_labels(&self) -> impl Iterator<Item = String> {
        let marks = std::iter::once("*").chain(std::iter::repeat(""));
        let secrets = (self.secrets.iter().zip(marks)).map(|(name, mark)| format!("{name}{mark}"));
        secrets.chain(self.key_ids.iter().map(u16::to_string))
    }
}

/// Generates a secret, with a generator that the operating system seeds.
pub fn generate_secret() -> Secret {
    Secret(rand::random())
}

/// Generates the keys of a new cluster.
pub fn generate_keys() -> ClusterKeys {
    ClusterKeys::new(generate_secret(), generate_secret())
}

/// Reads the key file at `path`, which only its owner may have access to.
pub fn load_keys(path: &Path) -> Result<ClusterKeys, ConfigError> {
    let document: Document = load_secret_toml(path)?;
    let mut numbered_keys = BTreeMap::new();
    for (index, SealingKey { id, key }) in document.sealing_keys.into_iter().enumerate() {
        let is_repeated = numbered_keys.insert(KeyId(id), Secret(key.0)).is_some();
        if is_repeated || KeyId(id) == DERIVED_KEY_ID {
            let cause = format_args!("expected an id above 0 that no earlier key has, found {id}");
            return Err(ConfigError::for_key(
                path,
                format!("sealing_keys[{index}].id"),
                cause,
            ));
        }
    }
    let numbered_key_id = document.sealing_key_id.map(KeyId);
    if let Some(key_id) = numbered_key_id.filter(|id| !numbered_keys.contains_key(id)) {
        let cause = format_args!("no entry of `sealing_keys` has id {key_id}");
        return Err(ConfigError::for_key(path, "sealing_key_id", cause));
    }
    let standby_secret = match (
        document.next_cluster_secret,
        document.previous_cluster_secret,
    ) {
        (None, None) => None,
        (Some(next), None) => Some(StandbySecret::Next(Secret(next.0))),
        (None, Some(previous)) => Some(StandbySecret::Previous(Secret(previous.0))),
        (Some(_), Some(_)) => {
            let cause = "expected either this key or `previous_cluster_secret`";
            return Err(ConfigError::for_key(path, "next_cluster_secret", cause));
        }
    };
    Ok(ClusterKeys {
        standby_secret,
        hash_secret: Secret(
            document
                .hash_secret
                .map_or(document.cluster_secret.0, |secret| secret.0),
        ),
        dead_endpoint_silence: document.dead_endpoint_silence.map(|silence| silence.0),
        cluster_secret: Secret(document.cluster_secret.0),
        numbered_keys,
        numbered_key_id,
        reset_only_keys: (document.reset_only_keys.into_iter())
            .map(|SealingKey { id, key }| (KeyId(id), Secret(key.0)))
            .collect(),
    })
}

/// Whether `path` is a key file, even one that [`load_keys`] refuses for its mode or for damage.
pub fn is_key_file(path: &Path) -> Result<bool, ConfigError> {
    let mut bytes = Vec::new();
    if path.is_file() {
        File::open(path)
            .and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut bytes))
            .map_err(|error| ConfigError::for_file(path, format_args!("cannot read: {error}")))?;
    }
    Ok(memchr::memmem::find(&bytes, b"cluster_secret").is_some())
}

/// Writes `keys` to `path` with mode 0600.
pub fn save_keys(
    path: &Path,
    keys: &ClusterKeys,
    existing_file: ExistingFile,
) -> Result<(), ConfigError> {
    let convert_key = |(id, key): (&KeyId, &Secret)| SealingKey {
        id: id.0,
        key: SecretBytes(key.0),
    };
    let (next_cluster_secret, previous_cluster_secret) = match &keys.standby_secret {
        None => (None, None),
        Some(StandbySecret::Next(next)) => (Some(SecretBytes(next.0)), None),
        Some(StandbySecret::Previous(previous)) => (None, Some(SecretBytes(previous.0))),
    };
    let document = Document {
        version: FormatVersion,
        cluster_secret: SecretBytes(keys.cluster_secret.0),
        next_cluster_secret,
        previous_cluster_secret,
        hash_secret: (keys.hash_secret != keys.cluster_secret)
            .then_some(SecretBytes(keys.hash_secret.0)),
        dead_endpoint_silence: keys.dead_endpoint_silence.map(ConfigDuration),
        sealing_key_id: keys.numbered_key_id.map(|id| id.0),
        sealing_keys: keys.numbered_keys.iter().map(convert_key).collect(),
        reset_only_keys: (keys.reset_only_keys.iter())
            .map(|(id, key)| convert_key((id, key)))
            .collect(),
    };
    let text = toml::to_string(&document).map_err(|error| ConfigError::for_file(path, error))?;
    write_secret_file(path, &format!("{FILE_COMMENT}{text}"), existing_file)
}

#[cfg(test)]
mod tests {
    use super::*;

    const VERSION_1: &str = r#"version = 1
cluster_secret = "0101010101010101010101010101010101010101010101010101010101010101"
sealing_key_id = 4

[[sealing_keys]]
id = 4
key = "0404040404040404040404040404040404040404040404040404040404040404"

[[sealing_keys]]
id = 5
key = "0505050505050505050505050505050505050505050505050505050505050505"
"#;

    #[test]
    fn version_1_loads_and_saves_unchanged() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), VERSION_1).unwrap();
        let keys = load_keys(file.path()).unwrap();
        assert_eq!(keys.cluster_secret.0, [1; 32]);
        assert_eq!(
            keys.numbered_keys[&keys.numbered_key_id.unwrap()].0,
            [4; 32]
        );
        save_keys(file.path(), &keys, ExistingFile::Replace).unwrap();
        let saved = std::fs::read_to_string(file.path()).unwrap();
        assert_eq!(saved, format!("{FILE_COMMENT}{VERSION_1}"));
    }

    #[test]
    fn inconsistent_key_ids_are_refused() {
        for (old, new, expected_key) in [
            ("key_id = 4", "key_id = 6", "sealing_key_id"),
            ("id = 5", "id = 4", "sealing_keys[1].id"),
            ("id = 5", "id = 0", "sealing_keys[1].id"),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(file.path(), VERSION_1.replace(old, new)).unwrap();
            assert_eq!(
                load_keys(file.path()).unwrap_err().key.as_deref(),
                Some(expected_key)
            );
        }
    }
}
