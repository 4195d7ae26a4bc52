//! Runs a scenario on real processes and UDP sockets. `docs/development/lab.md` is the user's reference.
//!
//! A run is a [`Placement`] of roles on machines, which is a pure function of the scenario and the
//! machine list, and a start time. The supervisor of each machine starts that machine's gateway and
//! endpoint processes, and signals them as the schedule says. Endpoint processes follow the same
//! schedule by themselves: their supervisor tells them only when the load starts and when to finish.

mod endpoint;
mod group_credential;
mod host_list;
mod message;
mod placement;
mod rotation;
mod sampler;
mod spec;
mod supervisor;
mod tally;
mod trunk;

pub use endpoint::run_endpoint_process;
pub use host_list::{HostList, Machine};
pub use placement::{Group, Placement};
pub use supervisor::{
    HostShare, Phase, RunOptions, RunProgress, run_external_gateways, run_scenario,
    write_gateway_configs,
};
pub use trunk::TrunkOptions;
