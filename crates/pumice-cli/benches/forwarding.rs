//! `cargo bench -p pumice-cli --features xdp --bench forwarding`, as root.

fn main() {
    pumice_bench::forwarding::run(env!("CARGO_BIN_EXE_pumice").as_ref());
}
