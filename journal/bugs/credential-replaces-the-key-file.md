# `credential issue --force` replaced the key file

**Found by** an independent model tester: `--output keys.toml --force` exited with 0, and the gateway's next start with 2.

**Cause.** `--force` replaced whatever was at the path.

**Fix.** A file that contains `cluster_secret` is refused with status 2. Comparing the two paths would miss a copy, and `load_keys` would miss a key file with a wrong mode. Requiring a valid credential would refuse the empty file of `mktemp`. No secret replaces a device or other special file either.

**Test:** `forced_credential_never_replaces_a_key_file`.
