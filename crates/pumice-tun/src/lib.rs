//! The agent on a TUN device, which carries the connections of the kernel's own TCP.
//!
//! Programs use ordinary sockets. The device, its routes and a state file outlive the process, so
//! killing and restarting it breaks no flow. `docs/agent.md` is the user's guide.

mod added_timestamps;
mod agent;
mod backoff;
mod bridge;
mod cleanup;
mod coalescer;
mod config;
mod connection;
mod data_path;
#[cfg(feature = "fuzzing")]
mod dry_run;
mod error;
mod former_addresses;
mod host;
mod moderation;
mod orphan_limit;
mod queries;
mod records;
mod saved_cookies;
mod services;
mod setup;
mod slot_conflicts;
mod socket_checks;
mod state_file;
mod sysctls;

pub use agent::TunAgent;
pub use bridge::TunCounters;
pub use cleanup::remove_instance;
pub use config::{TunConfig, TunInstance, TunListener};
#[cfg(feature = "fuzzing")]
pub use dry_run::restore_without_device;
pub use error::TunError;
pub use queries::{ClientInfo, TunStatus};
pub use services::TunServices;
pub use sysctls::{SYSCTL_DIRECTORY, raise_orphan_limit, raise_sysctls};
