# A restart of all gateways removes an address that no backup has yet

**Found by** reading, after [the lag of plan backups](plan-backup-lags-behind-a-change.md) was cut to one heartbeat period. **Open.**

**How it shows.** In the simulator, a reload adds a service address and a plain flow opens on it. Before the backend's next heartbeat, all gateways restart with settings that lack the address. The flow stalls. With the restart 2 s later, it continues.

**Cause.** A gateway replaces an endpoint's plan backup only in answer to a heartbeat, but admits flows on a new address at once. While a peer has another plan, only every fourth heartbeat counts.

**Tests.** `known_issue_restart_of_all_gateways_keeps_an_address_that_is_newer_than_the_last_heartbeat`, and its control `restart_of_all_gateways_keeps_an_address_that_is_two_heartbeats_old`.

## Status

No fix was tried. A gateway could hold the first flows of a new address until the backend reports the new backup's digest, which would delay them after every such reload.

**Fixed** by [the cluster configuration](../cluster-configuration.md), which replaces this mechanism.
