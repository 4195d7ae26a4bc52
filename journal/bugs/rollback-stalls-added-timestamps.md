# A rollback stalled the flows of a host without TCP timestamps

**Found by** an independent model tester, who restarted a TUN agent with the binary of 0.3.0 on a host with `tcp_timestamps=0`. 10 of 10 flows with other agents stalled and were reset.

**Cause.** That release does not continue the [added timestamps](kernel-without-timestamps-accepts-stale-bytes.md). The peer's agent dropped data without any, since it could be from before a wrap.

**Fix.** It cannot be until 2 GiB have arrived. Before that, the peer's agent takes such data as a sign that timestamps have ended. All 10 flows continue.

**What remains.** A flow still stalls if its peer has received more, is an agent of 0.3.0, or was itself restored behind its host's NAT. The built-in TCP accepts such data for the first 2.5 GiB.
Accepting more would reopen the delivery of stale bytes: a segment without timestamps and its copy that arrives 4 GiB later are the same bytes at the same place in the window.
A peer of 0.3.0 cannot be changed. `data_without_timestamps_is_dropped_after_2_gibibytes_with_them` shows the drop.

**Test.** `peer_may_stop_sending_timestamps_before_a_wrap`.

## Status

No safe fix exists, since the sender is 0.3.0 and adds nothing that shows a segment's age. The receiver gets the same segment without timestamps from a sender that has just been rolled back, and from a paused gateway that has held it for 4 GiB, since an earlier rollback that was undone.
A probe does not separate them, because the gateway can hold an answer too while the sender is cut off. Removing the check would accept both, and so turn a reset into wrong bytes; a peer of 0.3.0 would stall all the same.
