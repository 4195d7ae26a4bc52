//! `cargo bench -p pumice-cli --features xdp --bench recovery`, as root.

fn main() {
    pumice_bench::recovery::run(env!("CARGO_BIN_EXE_pumice").as_ref());
}
