//! With the feature `xdp`, compiles the program of `pumice-xdp` for BPF.

use std::env;
use std::path::PathBuf;
use std::process::Command;

/// Version 3 has 32-bit arithmetic. Without misaligned access, headers are read a byte at a time
/// and the program's stack exceeds 512 bytes. The loader needs type information for a map of maps.
/// The inline threshold specializes the hash functions for their constant lengths.
const RUST_FLAGS: &str = "-Ctarget-cpu=v3 -Cdebuginfo=2 -Clink-arg=--btf \
    -Clink-arg=--cpu-features=+alu32,+allows-misaligned-mem-access \
    -Clink-arg=--llvm-args=-inline-threshold=10000";

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if env::var_os("CARGO_FEATURE_XDP").is_none() {
        return;
    }
    println!("cargo::rerun-if-changed=../pumice-xdp");
    println!("cargo::rerun-if-changed=../pumice-wire/src");
    let get_variable = |name| env::var_os(name).expect("cargo sets the variable");
    let target = match get_variable("CARGO_CFG_TARGET_ENDIAN").to_str() {
        Some("big") => "bpfeb-unknown-none",
        _ => "bpfel-unknown-none",
    };
    // The outer cargo holds the lock of its own target directory.
    let target_directory = PathBuf::from(get_variable("OUT_DIR"));
    let status = Command::new(get_variable("CARGO"))
        .args(["rustc", "--locked", "--package=pumice-xdp", "--lib"])
        .args(["--crate-type=cdylib", "--profile=bpf", "-Zbuild-std=core"])
        .args(["--target", target, "--target-dir"])
        .arg(&target_directory)
        // No toolchain ships `core` for BPF, and building it is an unstable feature.
        .env("RUSTC_BOOTSTRAP", "1")
        .env("RUSTFLAGS", RUST_FLAGS)
        .env_remove("CARGO_ENCODED_RUSTFLAGS")
        .env_remove("RUSTC_WORKSPACE_WRAPPER")
        .status();
    assert!(
        status.is_ok_and(|status| status.success()),
        "cannot build pumice-xdp; docs/xdp.md lists the tools that it needs"
    );
    let object = target_directory.join(target).join("bpf/libpumice_xdp.so");
    println!("cargo::rustc-env=PUMICE_XDP_OBJECT={}", object.display());
}
