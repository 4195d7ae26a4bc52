//! `cargo bench -p pumice-cli --features xdp --bench memory`, as root.

fn main() {
    pumice_bench::memory::run(env!("CARGO_BIN_EXE_pumice").as_ref());
}
