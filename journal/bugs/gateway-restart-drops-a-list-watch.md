# A gateway's restart drops a device's list watch

**Found by** an independent model tester, on real processes of `2ae139a6`. Six devices behind a filtering NAT had three flows each, and used neither DNS nor `anycast`.
The gateways were killed and restarted, or replaced. Later, three gateways with new addresses started, and the old ones were killed after an overlap. No stalled flow resumed in 135 s.

| devices | earlier event | overlap | devices that stalled, of 6, in each run |
|---|---|---|---|
| busy | restart, 1 to 100 s earlier | 1.5 s | 6, 6, 6, 6, 5 |
| busy | restart, 1 s earlier | 10 s; 30 s; 60 s | 6, 6; 0; 0 |
| busy | replacement, 4 to 100 s earlier | 1.5 s | 6, 4, 6, 6, 6 |
| busy | replacement, 4 s earlier | 10 s | 0 |
| idle | restart, 1 s earlier | 10 s; 40 s; 60 s | 6; 1; 2 |
| idle | restart, 40 or 100 s earlier | 1.5 s | 1, 1 |
| busy or idle | none | 1.5 s | 0, 0, 0 |

It is no regression: `e52f8e1` has no watch, and all 6 stalled with or without the restart.

**Cause.** A [`ListWatch`](idle-device-loses-replaced-cluster.md#behind-a-filtering-nat) is in one gateway's memory, and is not acknowledged. `is_watch_due` renews it when `nat.gateway` changes, after 3,000 s,
or when a keepalive's reply has shown another process. A busy device sends no keepalive, so it assumes that a gateway which restarted at the same address still has its watch.

The simulator confirms this for the restart, with an overlap of 5 s and one run of each case:

| device | time from the restart to the new gateways' start | watches sent in that time | flow |
|---|---|---|---|
| busy | 10, 40, 100 or 1,000 s | 0 | stalled |
| busy | 1 s | 0 | continued |
| idle | 1 s | 0 | stalled |
| idle | 10, 40, 100 or 1,000 s | 1 | continued |
| busy or idle | the same times, without the restart | 0 | continued |

## Fix

A busy device renews its watch whenever its NAT timer expires, in place of the keepalive that it does not need. If no flow uses `nat.gateway`, it first takes a flow's gateway for that.
The test now has 40 cases: two kinds of NAT, a restart or a replacement, a busy or an idle device, and gaps of 37 to 400 s.

| change | cases that fail |
|---|---|
| none | 19, all of busy devices, nine of them after a replacement |
| Renew with each list refresh | Not built. A refresh follows 256 frames, which is two minutes at one request a second, so the bound would depend on the traffic. |
| Renew at the timer, at the gateway of the flow that was heard last | 6, all after a replacement |
| **Renew at the timer, and move `nat.gateway` to a gateway in use** | 0 |

The second trial confirms the guess about the untraced replacements: a busy device kept a dead `nat.gateway`. Its watch was answered at once, since its list was old, and the refresh that followed sent the next watch to the dead gateway.

The cost is one frame of 15 bytes every 28 s from a device that is sending anyway. A device still needs one keepalive interval between a restart and a replacement of every gateway, since nothing tells it of the restart sooner.
The real idle devices that stalled after a keepalive was due did not reproduce in the simulator's 20 idle cases.

Test: `nat_device_survives_a_replacement_of_every_gateway_after_their_restart_or_replacement`.
