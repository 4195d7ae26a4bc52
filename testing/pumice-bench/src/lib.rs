//! Measures the cost of a Pumice gateway beside other load balancers. It needs root.
//!
//! A [`Topology`] is a gateway namespace between two interfaces of a load namespace. A
//! [`Contender`] runs in the first, and a [`Load`] plays devices and backends in the second. A
//! [`CpuMeter`] counts the contender's threads and the gateway's receive threads. The benches of
//! `pumice-cli` call one function for each comparison. `docs/performance.md` has the method.
//! Every failure is a panic.

mod comparison;
pub mod connections;
mod contenders;
pub mod control_plane;
mod cpu;
pub mod forwarding;
pub mod linux_hosts;
mod load;
pub mod memory;
pub mod recovery;
pub mod scaling;
mod topology;

pub use contenders::{Contender, ContenderKind, Replication};
pub use cpu::{CpuMeter, list_threads, pin_thread};
pub use load::{Bundling, Flows, Load, LoadOptions, Totals, Workload};
pub use topology::{Side, Topology};
