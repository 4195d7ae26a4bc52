//! Tests of `Connection` through its public API, in one binary.

mod allocation;
mod arbitrary;
mod closing;
mod handshake;
mod link;
mod receiving;
mod script;
mod sending;
mod transfers;
mod wrapping;
