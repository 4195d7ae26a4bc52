# Resends filled a slow link if the peer had no SACK

**Found by** a model, with real processes, as the rest of [an earlier fix](resends-collapse-a-slow-link.md). [Loss probes without SACK](../loss-probes-without-sack.md) have since removed what this fix left.

**How it showed.** Ten downloads of 50 kB from `serve`, over 64 kbit/s with a queue of 12 s, to a peer without SACK and timestamps: two had finished after 270 s, where Linux finished all in 113 s. The link carried 2.16 MB.
In the simulator they took 380 s, and 90 s with SACK. Timestamps made no difference.

**Cause.** The evidence of a slow path is a repeated ACK that reports no gap. Without SACK no ACK reports one, so the agent ignored them all, and its resends and TCP's kept the queue full.

**Fix.** Flows of the built-in TCP take that evidence without SACK too. That TCP ends a slow path at a timely delivery, which limits the harm of a wrong guess. The simulated downloads take 160 s. Real processes were not rerun.

**What failed.** Also demanding that the last answer took over 2 s, and turning off fast retransmit on a slow path. With SACK switched off, `flow_repeats_a_lost_flight_promptly_once_its_link_is_fast_again` then waited 21 and 18 s, where 12 s are allowed.

**Cost.** A loss after an outage can pass for a queue. The table has the time from the end of an outage of 2 to 8 s to the end of a download without SACK, on a fast link, in 200 simulated runs each.
The figures of this table and of the previous paragraph precede the built-in TCP's rejection of a slow path after a recent timely original.

| loss | median | over 2 s | longest, before | longest, after |
|---|---|---|---|---|
| none | 0.4 s | 0 | 1.6 s | 1.6 s |
| 5% | 0.6 s | 7 | 3.4 s | 3.4 s |
| 20% | 1.3 s | 49 | 9.2 s | 19.7 s |

**What remained.** A loss probe needs SACK, so every resend before the evidence repeats a whole segment. Forty downloads of 15 kB behind a queue of 1,000 packets still time out, with or without the fix.
A TUN agent is unchanged: a restored flow does not know whether its peer has SACK, and the kernel's TCP does not report a wrong guess. With it, none of the ten downloads had finished after 270 s. Ten downloads of 10 kB gave the link 275 kB, and 184 kB with SACK: `agent_repeats_little_on_a_slow_link_without_sack`.

**Tests.** `downloads_without_sack_complete_on_a_slow_link` and `forty_short_downloads_without_sack_complete_on_a_slow_link`.
