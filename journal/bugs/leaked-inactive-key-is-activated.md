# The rotation after a leak could activate a leaked key

**Found by** an independent model tester, from the code. If the leaked file had an inactive key, `pumice key add --cluster-secret` added only the secret. The documented procedure then ended with that key sealing every backup.

**Cause.** `key add` reuses an inactive key, so that it can be repeated.

**Fix.** The call that creates the next cluster secret always adds a key. Repeating it still changes nothing.

**Limit.** A file that leaks while it has a next cluster secret needs that rotation finished, and then another.

Test: `cluster_secret_rotates_under_load_and_a_crashed_backend_does_not_block_it`.
