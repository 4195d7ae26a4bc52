//! Passes libFuzzer's inputs to the target that `PUMICE_FUZZ_TARGET` names.

#![no_main]

use std::sync::LazyLock;

use pumice_fuzz::{Target, find_target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("PUMICE_FUZZ_TARGET").unwrap_or_default();
    find_target(&name).expect("PUMICE_FUZZ_TARGET must name a target of pumice-fuzz")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| (TARGET.run_input)(input));
