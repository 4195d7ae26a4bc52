# Endpoints exited with the wrong status, or late

**Found by** independent model testers.

| symptom | cause | fix | test |
|---|---|---|---|
| A host of a revoked group exited with 1, so its unit restarted it for ever. | Only a running endpoint's revocation gave 3. | A refused enrollment does too. | `host_of_a_revoked_group_exits_with_3` |
| A proxy that was fenced during its drain exited with 0. | A drain had no result. | It returns the cause. | `proxy_that_is_fenced_during_its_drain_exits_with_3` |
| An enrolling host ignored two signals for 30 s. | Dropping a runtime waits for `spawn_blocking`. | Enrollment has a thread of its own, and the commands do not wait for DNS lookups either. One signal cancels a proxy's start. | `signal_stops_a_host_that_is_enrolling` |

The TUN agent cancels its start only at the second signal, since it may have flows to drain.
