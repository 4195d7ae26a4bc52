//! Reads and writes the TOML files of Pumice: configurations, scenarios, keys and credentials.
//!
//! Every error is a [`ConfigError`] that names the file, the key and the cause. Give each
//! deserialized struct `#[serde(deny_unknown_fields)]`, so that a misspelled key is an error.

mod credential;
mod error;
mod load;
mod secret;
mod service_ports;
mod values;

pub use credential::{CredentialFile, CredentialKind};
pub use error::ConfigError;
pub use load::{MAX_FILE_BYTES, load_text, load_toml, parse_toml, resolve_path};
pub use secret::{ExistingFile, StagedFile, load_secret_text, load_secret_toml, write_secret_file};
pub use service_ports::{ServicePorts, parse_service_name};
pub use values::{
    ConfigDuration, ConfigSize, FormatVersion, PATH_MTU_RANGE, PortRange, SecretBytes, check_range,
    deserialize_ignoring_case, deserialize_long_duration, deserialize_option_ignoring_case,
    parse_name,
};
