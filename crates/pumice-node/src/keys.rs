//! The key file, which every gateway of a cluster holds a copy of.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use pumice_config::{
    ConfigDuration, ConfigError, ExistingFile, FormatVersion, MAX_FILE_BYTES, SecretBytes,
    load_secret_toml, write_secret_file,
};
use pumice_gateway::{ClusterKeys, Secret, StandbySecret};
use pumice_wire::{KeyId, MAX_REPORTED_KEYS};
use serde::{Deserialize, Serialize};

const FILE_COMMENT: &str = "\
# The keys of a Pumice cluster. Keep this file secret, and give every gateway the same copy.
";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    version: FormatVersion<1>,
    cluster_secret: SecretBytes<32>,
    next_cluster_secret: Option<SecretBytes<32>>,
    previous_cluster_secret: Option<SecretBytes<32>>,
    /// Absent while it equals `cluster_secret`.
    hash_secret: Option<SecretBytes<32>>,
    dead_endpoint_silence: Option<ConfigDuration>,
    sealing_key_id: u16,
    sealing_keys: Vec<SealingKey>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SealingKey {
    id: u16,
    key: SecretBytes<32>,
}

/// Generates a secret, with a generator that the operating system seeds.
pub fn generate_secret() -> Secret {
    Secret(rand::random())
}

/// Generates the keys of a new cluster.
pub fn generate_keys() -> ClusterKeys {
    ClusterKeys::new(generate_secret(), generate_secret())
}

/// Adds a random key with the next id to `keys`, and returns that id. It does not seal yet.
pub fn add_sealing_key(keys: &mut ClusterKeys) -> Result<KeyId, String> {
    if keys.sealing_keys.len() >= MAX_REPORTED_KEYS {
        return Err(format!(
            "expected fewer than {MAX_REPORTED_KEYS} sealing keys; retire the older ones first"
        ));
    }
    let newest_id = keys.sealing_keys.keys().max().map_or(0, |id| id.0);
    let key_id = KeyId((newest_id.checked_add(1)).ok_or("key id 65535 has no successor")?);
    keys.sealing_keys.insert(key_id, generate_secret());
    Ok(key_id)
}

/// Reads the key file at `path`, which only its owner may have access to.
pub fn load_keys(path: &Path) -> Result<ClusterKeys, ConfigError> {
    let document: Document = load_secret_toml(path)?;
    let mut sealing_keys = BTreeMap::new();
    for (index, SealingKey { id, key }) in document.sealing_keys.into_iter().enumerate() {
        if sealing_keys.insert(KeyId(id), Secret(key.0)).is_some() {
            let cause = format_args!("an earlier key also has id {id}");
            return Err(ConfigError::for_key(
                path,
                format!("sealing_keys[{index}].id"),
                cause,
            ));
        }
    }
    let sealing_key_id = KeyId(document.sealing_key_id);
    if !sealing_keys.contains_key(&sealing_key_id) {
        let cause = format_args!("no entry of `sealing_keys` has id {sealing_key_id}");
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
        sealing_keys,
        sealing_key_id,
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
        sealing_key_id: keys.sealing_key_id.0,
        sealing_keys: keys.sealing_keys.iter().map(convert_key).collect(),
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
        assert_eq!(keys.sealing_keys[&keys.sealing_key_id].0, [4; 32]);
        save_keys(file.path(), &keys, ExistingFile::Replace).unwrap();
        let saved = std::fs::read_to_string(file.path()).unwrap();
        assert_eq!(saved, format!("{FILE_COMMENT}{VERSION_1}"));
    }

    #[test]
    fn inconsistent_key_ids_are_refused() {
        for (old, new, expected_key) in [
            ("key_id = 4", "key_id = 6", "sealing_key_id"),
            ("id = 5", "id = 4", "sealing_keys[1].id"),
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
