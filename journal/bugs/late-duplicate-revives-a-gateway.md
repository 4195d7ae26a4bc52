# A late duplicate made a dead gateway look alive

**Found by** the simulator, which then waived P4 for every flow at such a moment. The [independent check](../independent-check.md) objected.

**Root cause.** Any valid frame cleared its gateway's suspicion, cancelled its pending verdict and counted as "heard just now". A flow whose gateway was heard neither moved nor probed.

**Fix.** Each frame is classed as evidence. A segment with a new acknowledgment or new content is fresh. A probe's answer is dated by its token, and clears only a doubt that is older than the probe.
Anything else may be a copy, and neither clears a doubt nor counts as heard. From its third resend a flow searches even if its gateway is heard. The waiver is removed.

With five of six gateways dead, and copies of all earlier datagrams arriving every 20 ms:

| version | worst stall of five survivors |
|---|---|
| before | 2,593 ms |
| with the [widening search](slow-search.md), and copies clear no doubt | 1,468 ms |
| copies also do not count as heard | 443 ms, as without copies |

The other waivers were [narrowed or removed](../simulation.md#narrowing-the-exemptions) later.

Test: `late_duplicates_from_dead_gateways_do_not_delay_a_failover`.
