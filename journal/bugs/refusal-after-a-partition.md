# A gateway refused connections just after a partition healed

**Found** in `scenarios/real-faults.toml` on real machines: 5 of 300,000 connections were refused with `no_backend`, each within 100 ms of a heal. No promise covers that, so the run passed.

**Root cause.** A gateway that is cut off withdraws every backend. It becomes ready again when some endpoints have returned, and then took its directory for complete. A service whose backends were
a few milliseconds later had none. A cold gateway already sends such an opener elsewhere during its first lease.

**Fix.** Isolation restarts that first lease. `gateway_that_was_cut_off_refuses_nothing_while_its_backends_return` holds it.
