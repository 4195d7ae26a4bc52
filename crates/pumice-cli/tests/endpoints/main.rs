//! The library, the proxy pair and `pumice up`, against real gateway processes.

mod addresses;
mod agreement;
mod dead_neighbours;
mod dissector;
mod download;
mod echo;
mod ecmp;
mod failure_cases;
mod fixture;
mod flood;
mod flow_log;
mod greedy_senders;
mod https;
mod incidents;
mod library;
mod monitoring;
mod operations;
mod paused_gateway;
mod proxy;
mod proxy_endings;
mod receive_offload;
mod serve;
mod startup;
mod stream_endings;
mod streams;
mod up;
