//! `cargo bench -p pumice-cli --features xdp --bench scaling`, as root.

fn main() {
    pumice_bench::scaling::run(env!("CARGO_BIN_EXE_pumice").as_ref());
}
