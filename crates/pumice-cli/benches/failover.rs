//! `cargo bench -p pumice-cli --features xdp --bench failover`, as root.

fn main() {
    pumice_bench::linux_hosts::failover::run(env!("CARGO_BIN_EXE_pumice").as_ref());
}
