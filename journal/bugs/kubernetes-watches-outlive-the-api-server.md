# Watches outlived the API server's host, and a new leader undid changes

**Found by** an independent model tester, who cut the power of the API server's host and brought it back within 15 s.

- 90 s later, 20 of 20 new connections reached a terminating pod, and a new Service had no address. In one run a pod outside the Service got the deleted pod's address and its clients, until the 295th second.
- A standby controller with such watches was elected. It opened a Service with source ranges to all (10 of 10 outside connections) and removed a newer one.

**Cause.** A watch sends nothing, so it gets no RST from a rebooted host, and `kube` replaces one only after 295 s of silence. A store counted as current for ever once it had had one list. The Lease uses other connections, so the election still worked.

**Fix.**

- The API server ends each watch after 10 s, so the client gives up after 15 s of silence. Reading `kube`'s source showed two more waits: the list before a watch had no timeout, and the backoff after errors grows to 30 s and a jitter. They are now 20 s, and 1 to 5 s.
- A controller starts its watches only once it has the Lease, so its first list has all that a former leader applied. It exits when the Lease names another holder or none. A term that merely lapses, as in an outage of the API server, needs no exit, since nobody else has written.
- A status is patched with its resource version, so a former leader cannot replace an address.
- For the 15 s that remain, a Service's pod is now [bound to its identity](kubernetes-pod-behind-a-shared-device-inherits-a-rule.md), as an egress pod was. An endpoint also takes no new flow unless the node's own list of pods has it as live, since two watches resume at different times.

| option | result |
|---|---|
| TCP keepalive | Not built. It needs a connector of our own, and misses a proxy that answers for a dead server |
| Only the shorter timeout | A standby that is elected within the 15 s still reverts changes |
| Compare the stores' versions with a list after each election | Not built. The standby's cache then saves nothing |

**Cost.** Each agent renews four to six watches every 10 s instead of every 290 s. A failover takes one list of Services and Nodes. A controller is ready without having reached the API server.

**Tests.** `silent_watches_are_replaced_and_undo_no_change` and `former_leader_exits_instead_of_resuming_with_its_cache` both fail with the former program. `stale_slice_leads_to_no_pod_that_has_ended` covers the last item.
