//! The credential file of an inside endpoint, or of a group of them.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::num::NonZero;
use std::path::Path;

use ipnet::IpNet;
use pumice_wire::{
    Claims, Credential, EndpointId, GroupClaims, GroupCredential, MAX_SERVICES, MacKey, ServiceId,
};
use serde::{Deserialize, Serialize};

use crate::{ConfigError, ExistingFile, FormatVersion, SecretBytes, StagedFile, load_secret_toml};

const FILE_COMMENT: &str = "\
# A Pumice endpoint credential. Keep it secret, and use it in one process at a time.
# The keys derive from the other values, so gateways ignore an edited copy.
";
const GROUP_FILE_COMMENT: &str = "\
# A Pumice group credential. Keep it secret, and use it in one process on each of `hosts`.
# The key derives from the other values, so gateways ignore an edited copy.
";

/// What a credential file holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CredentialKind {
    /// The credential of one endpoint.
    Endpoint(Credential),
    /// The credential from which each host of a prefix gets its own.
    Group(GroupCredential),
}

impl CredentialKind {
    /// The identifier, inner addresses and services of the endpoint or of the group.
    pub fn get_claims(&self) -> &Claims {
        match self {
            Self::Endpoint(credential) => &credential.claims,
            Self::Group(group) => &group.claims.base,
        }
    }
}

/// A credential with the names of its services, of which its claims hold only hashes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CredentialFile {
    /// The credential.
    pub credential: CredentialKind,
    /// The name of each service of the claims, in the same order.
    pub service_names: Vec<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    /// The format version, `1`.
    version: FormatVersion<1>,
    /// The identifier, from 1 to 4,294,967,295. One process uses it at a time.
    endpoint_id: NonZero<u32>,
    /// The inner IPv4 address.
    ipv4: Option<Ipv4Addr>,
    /// The inner IPv6 address.
    ipv6: Option<Ipv6Addr>,
    /// Up to 16 services that the endpoint may serve, or `"*"` for all. A client needs none.
    services: Vec<String>,
    /// Authenticates the endpoint to gateways.
    endpoint_key: Option<SecretBytes<16>>,
    /// Authenticates gateways to the endpoint.
    gateway_key: Option<SecretBytes<16>>,
    /// In a group credential, the underlay prefix of the hosts that may use it.
    hosts: Option<IpNet>,
    /// In a group credential, the key that replaces `endpoint_key` and `gateway_key`.
    group_key: Option<SecretBytes<16>>,
}

impl CredentialFile {
    /// Reads the file at `path`, which only its owner may have access to.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let document: Document = load_secret_toml(path)?;
        if document.services.len() > MAX_SERVICES {
            let cause = format_args!("expected at most {MAX_SERVICES} names");
            return Err(ConfigError::for_key(path, "services", cause));
        }
        let claims = Claims {
            endpoint_id: EndpointId(document.endpoint_id.get()),
            ipv4: document.ipv4,
            ipv6: document.ipv6,
            services: hash_names(&document.services).collect(),
        };
        let endpoint_keys = (document.endpoint_key, document.gateway_key);
        let credential = match (endpoint_keys, (document.hosts, document.group_key)) {
            ((Some(endpoint_key), Some(gateway_key)), (None, None)) => {
                CredentialKind::Endpoint(Credential {
                    claims,
                    member: None,
                    endpoint_key: MacKey(endpoint_key.0),
                    gateway_key: MacKey(gateway_key.0),
                })
            }
            ((None, None), (Some(hosts), Some(key))) => CredentialKind::Group(GroupCredential {
                claims: GroupClaims {
                    base: claims,
                    network: hosts.network(),
                    prefix_length: hosts.prefix_len(),
                },
                key: MacKey(key.0),
            }),
            _ => {
                let cause = "expected `endpoint_key` and `gateway_key`, or `hosts` and `group_key`";
                return Err(ConfigError::for_file(path, cause));
            }
        };
        Ok(Self {
            credential,
            service_names: document.services,
        })
    }

    /// Writes the file at `path` with mode 0600.
    pub fn save(&self, path: &Path, existing_file: ExistingFile) -> Result<(), ConfigError> {
        self.stage(path, existing_file)?.commit()
    }

    /// Like [`Self::save`], but `path` changes only at [`StagedFile::commit`].
    pub fn stage(
        &self,
        path: &Path,
        existing_file: ExistingFile,
    ) -> Result<StagedFile, ConfigError> {
        let claims = self.credential.get_claims();
        if !hash_names(&self.service_names).eq(claims.services.iter().copied()) {
            return Err(ConfigError::for_key(
                path,
                "services",
                "the names differ from the claims",
            ));
        }
        let mut document = Document {
            version: FormatVersion,
            endpoint_id: NonZero::new(claims.endpoint_id.0)
                .ok_or_else(|| ConfigError::for_key(path, "endpoint_id", "expected 1 or more"))?,
            ipv4: claims.ipv4,
            ipv6: claims.ipv6,
            services: self.service_names.clone(),
            endpoint_key: None,
            gateway_key: None,
            hosts: None,
            group_key: None,
        };
        let comment = match &self.credential {
            CredentialKind::Endpoint(credential) => {
                document.endpoint_key = Some(SecretBytes(credential.endpoint_key.0));
                document.gateway_key = Some(SecretBytes(credential.gateway_key.0));
                FILE_COMMENT
            }
            CredentialKind::Group(GroupCredential { claims, key }) => {
                let hosts = IpNet::new(claims.network, claims.prefix_length);
                document.hosts =
                    Some(hosts.map_err(|error| ConfigError::for_key(path, "hosts", error))?);
                document.group_key = Some(SecretBytes(key.0));
                GROUP_FILE_COMMENT
            }
        };
        let text =
            toml::to_string(&document).map_err(|error| ConfigError::for_file(path, error))?;
        StagedFile::create(path, &format!("{comment}{text}"), existing_file)
    }
}

fn hash_names(names: &[String]) -> impl Iterator<Item = ServiceId> {
    names.iter().map(|name| ServiceId::from_name(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    const VERSION_1: &str = r#"version = 1
endpoint_id = 7
ipv4 = "10.0.0.7"
services = ["web"]
endpoint_key = "01010101010101010101010101010101"
gateway_key = "abababababababababababababababab"
"#;

    #[test]
    fn version_1_loads_and_saves_unchanged() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), VERSION_1).unwrap();
        let loaded = CredentialFile::load(file.path()).unwrap();
        let CredentialKind::Endpoint(credential) = &loaded.credential else {
            panic!("{loaded:?}")
        };
        assert_eq!(credential.claims.endpoint_id, EndpointId(7));
        assert_eq!(
            credential.claims.services[..],
            [ServiceId::from_name("web")]
        );
        assert_eq!(credential.gateway_key, MacKey([0xab; 16]));
        loaded.save(file.path(), ExistingFile::Replace).unwrap();
        let saved = std::fs::read_to_string(file.path()).unwrap();
        assert_eq!(saved, format!("{FILE_COMMENT}{VERSION_1}"));
    }

    #[test]
    fn errors_name_the_key_and_hide_the_secret() {
        let too_many_services = format!("[{}", "\"a\",".repeat(MAX_SERVICES));
        for (old, new, expected_key) in [
            ("version = 1", "version = 2\nadded_key = 1", "version"),
            ("= 7", "= 0", "endpoint_id"),
            ("ab\"", "\"", "gateway_key"),
            ("[", &too_many_services, "services"),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(file.path(), VERSION_1.replace(old, new)).unwrap();
            let error = CredentialFile::load(file.path()).unwrap_err();
            assert_eq!(error.key.as_deref(), Some(expected_key), "{error}");
            assert!(!error.cause.contains("abab"), "{error}");
        }
    }
}
