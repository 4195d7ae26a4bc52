//! Faults that break other gateways. `docs/guarantees.md` lists them with the promises they test.

mod directory;
mod flow_steps;
mod recovery;
mod tuples;
