# A stale gateway gave out a live tuple, and served a revoked backend

Found by independent model testers, on real processes.

## How it showed

`config apply` moved a block of ports to another host, or revoked a backend. The gateways then started with empty or old state.

| start | 0.4.0 |
|---|---|
| A new host has pending connects, or a third host has an older copy. The holder of the latest copy is 1.5 s late. | 8 of 8 new flows took live tuples. |
| The revoked backend has an older copy. | It served 58 to 69 connections. |
| A gateway drained before the change, and starts after its peer has died. | Shared tuples, and 271 to 285 connections at the revoked backend. |
| The first gateway of an upgrade from 0.3.1 starts while a host is cut off. | It released that host's rule, and another host got 4 of 4 tuples. |

Two simulator tests asserted the case without any state as correct.

## Cause

- Any copy ended the wait for copies, restored state skipped it, and `flow_count` includes pending connects.
- Nothing told a gateway that its peers had outlived it.
- The gateway that made generation 1 took itself for the cluster's first unless it met an older endpoint with a copy, which 0.3.1 never has.

## Fix

The [discovery](../startup-discovery.md), which also has the options and the two cases that remain. An older endpoint that some gateway has accepted, or a peer of 0.3, now shows for good that the gateway is not the first. A site that is upgraded from 0.3.1 so needs one reset order before entries are released automatically.

The first version still reset two regression seeds 0.15 and 0.49 s late. Their backend had held one short lease, and looked new. An endpoint now reports `settled_epoch` also once its first lease has lapsed, as that field's description already said.

## Tests

`copy_within_the_discovery_timeout_protects_tuples_and_revocations` (24 combinations of state, older copy and delay), the tests of `configuration/last_runs.rs`, `gateway_is_not_the_first_if_an_older_endpoint_has_been_accepted_before`, and on real processes `drained_gateway_that_starts_alone_waits_until_its_former_members_are_evicted` and `update_fails_if_no_gateway_can_save_it`.
