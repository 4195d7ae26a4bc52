//! `cargo bench -p pumice-cli --features xdp --bench programs`, as root.

fn main() {
    pumice_bench::linux_hosts::programs::run(env!("CARGO_BIN_EXE_pumice").as_ref());
}
