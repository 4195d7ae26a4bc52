# An endpoint's memory of its former cluster withdrew a new one

**Found by** an independent model tester, on real processes.

A cluster of three had rotated its sealing key once. It was set up anew with `pumice init`, and the running backend's credential file was replaced.
All three gateways went from `ready` to `starting` and reported key 1 as retired. They still were 130 s later, and opened flows only with the fallback key.
Version 0.3.0 stayed ready, and so did a cluster that had never rotated.

**Cause.** The endpoint kept its key summary across the change of credential, although key ids of two clusters are unrelated. It learns only from a ready gateway, so none replaced the summary.
A single gateway always had this conflict. It reached larger clusters once [endpoints could overrule peers](stale-gateways-outvote-a-retirement.md).

**Fix.** The endpoint discards the summary when its credential changes.

**Cost.** After a renewal the endpoint has no vote until a ready gateway accepts it, normally for one round trip. An endpoint of version 0.3.0 keeps the summary, and needs the runbook's steps for an older key file.

Test: `endpoint_with_a_credential_for_a_new_cluster_does_not_withdraw_it`.
