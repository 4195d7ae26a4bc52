//! Tests of the public API, in one binary.

mod anonymous;
mod fixture;
mod hosts;
mod promises;
mod report;
mod resets;
mod scenario;
mod schedule;
mod validity;
