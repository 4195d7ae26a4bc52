//! The XDP path in network namespaces. These tests need root and the feature `xdp`.

mod faults;
mod fixture;
mod lifetime;
mod raw_send;
mod table;
mod translation;
