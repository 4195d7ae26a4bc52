# Added timestamps split the segments of an accepting kernel

**Found by** an independent model tester, in the fix for [hosts without timestamps](kernel-without-timestamps-accepts-stale-bytes.md). A backend with `tcp_timestamps=0` wrote responses during an outage of 15 s.
Those of 1,160 bytes or more arrived 11.5 to 12.3 s after its end, and smaller ones within 2.6 s. An outage of 108 s, within `user_timeout`, reset 8 of 12 flows.

**Cause.** The kernel got its MSS with the SYN, before it had declined timestamps. Its segments of 1,165 bytes left no room for the option, so the bridge split each and resent only the tail.
Linux ignores a SACK for part of a segment, so recovery waited for its own timer.

**Fix.** When a SYN-ACK lacks timestamps, the bridge resets the kernel's request and repeats the SYN with an MSS that is 12 bytes lower. If a copy of the first SYN has drawn a second SYN-ACK, the kernel's latest one counts.

**Not used.** Keeping whole packets for resends, as for [IPv6 cookies](cookie-flow-resent-only-its-tail.md), would still take two datagrams for each full segment.

**Cost,** only with `tcp_timestamps=0`: a reset and a second SYN within the host for each accepted connection. If that kernel uses an IPv4 SYN cookie, its MSS is 536.

**Tests.** `accepting_kernel_leaves_room_for_added_timestamps` and `copies_of_a_syn_need_no_replay_on_a_host_without_timestamps`.
