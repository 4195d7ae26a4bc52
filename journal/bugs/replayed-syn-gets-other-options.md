# A replayed SYN with other options hung its flow

**Found by** an independent model tester, who raised `tcp_rmem` while connections waited for the accept queue. 35 of 100 got no response, and a reset after 120 s.

**Cause.** The kernel answered the replayed SYN with another window scale than the peer had been told. The bridge ignored that answer, and tried again without a limit.

**Fix.** The bridge converts windows between the two scales, also if the kernel has declined scaling, and [adds timestamps](kernel-without-timestamps-accepts-stale-bytes.md) if it has declined those. Both are saved in the slot.
Resetting at once would have been simpler, but the client is already established.

**Test.** `replayed_syn_may_get_other_options`.
