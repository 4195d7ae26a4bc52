//! `cargo bench -p pumice-cli --features xdp --bench outage`, as root.

fn main() {
    pumice_bench::linux_hosts::outage::run(env!("CARGO_BIN_EXE_pumice").as_ref());
}
