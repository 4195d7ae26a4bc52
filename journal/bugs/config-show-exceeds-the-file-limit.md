# `config apply` refused the output of `config show`

**Found by** two independent model testers. A 2 kB file with 10,000 ports and 100 `allowed_sources` was printed as 19.3 MB, and a file may have 16 MiB.

**Cause.** The cluster stores one entry for each address and port, and `show` printed each as a table.

**Fix.** `format_toml` merges entries that differ only in address and port back into `addresses` and `ports`. Merging in `GET /config` was rejected: the Kubernetes controller, also that of 0.4.0, reads `address` and the full name of each entry there.

**Cost.** A script that searches the output for `name = "web:443"` finds `name = "web"` with `ports` instead, if that table has several entries.

**Tests.** `file_has_the_keys_of_a_range_of_ports_once`, and the property `random_services_survive_a_file`.
