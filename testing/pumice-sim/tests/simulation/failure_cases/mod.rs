//! Faults that break other gateways. `docs/development/testing.md` lists them with the promises they test.

mod address_reuse;
mod departures;
mod directory;
mod finding_gateways;
mod flow_steps;
mod incomplete_directory;
mod key_rotation;
mod leases;
mod list_refresh;
mod numbered_keys;
mod recovery;
mod stale_endpoints;
mod stale_list_watches;
mod tuples;
mod wrong_keys;
