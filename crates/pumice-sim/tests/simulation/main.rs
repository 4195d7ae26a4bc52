//! Tests of whole clusters on the virtual clock.

mod bundling;
mod failure_cases;
mod fixtures;
mod harness;
mod regressions;
mod seeds;
mod steering;
mod trust;
