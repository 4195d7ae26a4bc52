# A full accept queue made gateways refuse connections

**Found by** an independent model tester. A TUN backend's server accepted nothing for 20 s, and 5 of 12 clients were refused. With 40 gateways, 66 of 100 were. Another service of that host waited up to 11 s.

**Cause.** The kernel dropped the SYNs, so the agent answered nothing. Each timed out in the gateway's window for that backend, which shrank until later SYNs waited 4 s and were refused.

**Fix.** If the kernel has not answered a SYN after 50 ms, the agent sends a `SynReceipt` with `is_dropped`. That frees the slot, and the opener repeats its SYN as it would to Linux.
The timeouts had also steered new flows away from that backend, so the flag does that for 3 s. In four runs with 1 to 40 gateways, no client was refused and the other service never waited.

A rejection would have moved the SYN to another backend at once, but ends in a refusal if there is none.

**Cost.** One queue entry and one timer for each accepted SYN. Gateways and backends both need the upgrade.

**Test.** `syns_that_a_full_accept_queue_drops_cause_no_refusal`.
