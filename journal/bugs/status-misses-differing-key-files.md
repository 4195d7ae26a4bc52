# `status` and `config check --cluster` missed differing key files

**Found by** an independent model tester: 6 of 9 exit statuses were 0 while two gateways had different keys or secrets.

**Cause.** `status` looked only for a key file that makes a gateway unready, `--wait-for-agreement` compared key numbers, and `config check` ignored secrets and the sealing key.

**Fix.** The key reports already carry fingerprints, so no new field is needed and older peers are covered. A difference is the problem `settings_differ key_file`, which both forms of `status` use.

**Cost.** `status` exits with 1 between the first and the last reload of each phase of a rotation, as documented.

**Test:** `every_difference_of_key_files_is_reported`.
