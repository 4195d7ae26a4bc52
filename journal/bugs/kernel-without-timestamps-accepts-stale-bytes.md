# A kernel without timestamps accepted stale bytes

**Found by** an independent model tester, who set `tcp_timestamps=0` on a device, paused a gateway with a segment in its queue, and resumed it 4 GiB later. The client read up to 64,536 wrong bytes, with no error.

**Cause.** The TUN agent left [protection against wrapped sequence numbers](../sequence-wrap.md) to Linux, which has none unless both hosts enable timestamps. The documents stated that as a limit.

**Fix.** Where its kernel uses no timestamps, the bridge negotiates them with the peer, adds them to each segment, and removes them before the kernel sees one. It uses the built-in TCP's clock and rule:
the value counts bytes, and a segment with an echo over 2.5 GiB old is dropped at delivery. The value is written to the flow's slot before it is first sent, so the check also holds for the first segment after a restart.

| option | verdict |
|---|---|
| A private mark between agents, with the sequence number's high bits | Not built. Older agents, the library and plain peers would not check it. |
| A millisecond clock, compared with the last value seen | Not built. A restarted agent has seen no value, and the clock changes sign after 24.8 days. |
| **The standard option, with a byte count as the clock** | Chosen. The peer sees an ordinary TCP, so nothing changes on the wire. |

**Cost,** only on hosts with `tcp_timestamps=0`: 12 bytes and one SACK block of each segment, and one write to the state file for each 16 MiB. An accepting kernel
[gets each SYN twice](added-timestamps-split-segments.md). Flows that an earlier release opened stay without timestamps.

**Tests.** `old_segment_is_discarded_after_a_wrap_on_hosts_without_timestamps` moves 3 GiB, restarts the agent and repeats an old segment. `flow_has_timestamps_if_one_host_uses_none` covers each role.
The reproduction passed three times out of three.
