//! The sans-I/O Pumice gateway.

mod keys;
mod settings;

pub use keys::{ClusterKeys, Secret, issue_credential};
pub use settings::{GatewayConfig, OutsideRoute, Service, Settings, SettingsError};
