//! `cargo bench -p pumice-cli --bench control_plane`, as root.

fn main() {
    pumice_bench::control_plane::run(env!("CARGO_BIN_EXE_pumice").as_ref());
}
