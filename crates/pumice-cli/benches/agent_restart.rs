//! `cargo bench -p pumice-cli --bench agent_restart`, as root.

fn main() {
    pumice_bench::linux_hosts::agent_restart::run(env!("CARGO_BIN_EXE_pumice").as_ref());
}
