//! The library, the proxy pair and `pumice up`, against real gateway processes.

mod download;
mod failure_cases;
mod fixture;
mod flood;
mod library;
mod operations;
mod proxy;
mod serve;
mod up;
