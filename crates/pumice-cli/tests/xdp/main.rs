//! The XDP path in network namespaces. These tests need root and the feature `xdp`.

mod candidates;
mod faults;
mod fixture;
mod hosts;
mod lab_run;
mod lifetime;
mod links;
mod plain;
mod plain_fixture;
mod raw_paths;
mod recovery;
mod refusals;
mod table;
mod translation;
mod udp;
mod udp_fixture;
