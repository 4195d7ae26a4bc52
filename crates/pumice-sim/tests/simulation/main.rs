//! Tests of whole clusters on the virtual clock.

mod harness;
mod steering;
