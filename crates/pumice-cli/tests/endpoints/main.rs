//! The library, the proxy pair and `pumice up`, against real gateway processes.

mod download;
mod fixture;
mod library;
mod operations;
mod proxy;
mod serve;
mod up;
