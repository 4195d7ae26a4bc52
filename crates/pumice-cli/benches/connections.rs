//! `cargo bench -p pumice-cli --features xdp --bench connections`, as root.

fn main() {
    pumice_bench::connections::run(env!("CARGO_BIN_EXE_pumice").as_ref());
}
