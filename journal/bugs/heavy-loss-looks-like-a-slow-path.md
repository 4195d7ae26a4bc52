# Heavy loss on a fast link looked like a slow path

**Found by** an independent model tester, in the fix for [a queue that overflows](resends-collapse-a-slow-link.md#a-queue-that-overflows). Sixty uploads through `connect` lost 60% of their datagrams for 30 s. The slowest then resumed 5.6 to 9.5 s after the loss had ended, in three runs. Before that fix it took 0.8 to 1.2 s.

**Cause.** Such loss also leaves a gap unfilled for seconds while ACKs arrive, so the flow took timeouts of up to 10 s. The built-in TCP counted timely deliveries only from then on, and with a flight of two segments there were few. The slow path could still last when a gateway died 14 s later.

**Fix.** Deliveries before the slow path count too. If an original was timely and nothing has been late since, the path is not slow. Timely now means within 2 s, the bound that defines a slow path: with 1 s, lost ACKs made too many deliveries late.

600 simulated streams, with 60% loss for 12 or 30 s, and in two thirds of them 5% throughout:

| | resumed after over 2 s | slowest | slowest failover 14 s later |
|---|---|---|---|
| without the rule for unfilled gaps | 7 | 3.9 s | 1.5 s |
| with it | 86 | 14 s | 16.5 s |
| earlier deliveries count, within 1 s | 31 | 14 s | 15.4 s |
| earlier deliveries count, within 2 s | 16 | 5.8 s | 1.5 s |

**Cost.** One comparison for each delivered segment. Of the 60 overloaded cases in the other file's table, one more times out: 150 downloads at 256 kbit/s with 2% loss.
Of the test's 120 streams, 7 are late without the rule for unfilled gaps, 24 with it, and 9 now.

That fix was partial. Of sixty real uploads, 0, 0, 0, 1, 2 and 5 took over 2.5 s in six runs, and the slowest 9.7 s. Before it 1, 1 and 9 did, and none without the rule for unfilled gaps.
The wait was then documented as a limit, because Linux waits longer. That was wrong, since backing off is the product's own choice. 120 streams with CUBIC wrote 1,500 bytes every 50 ms through an nftables masquerade that dropped 60% of their packets in both directions for 30 s. Afterwards:

| | resumed after over 3 s | after over 10 s | median | slowest |
|---|---|---|---|---|
| Linux, three runs | 102, 101, 100 | 80, 84, 87 | 22.9 s | 92.5, 96.6, 90.5 s |
| the built-in TCP, simulated | 4 | 0 | | 6.4 s |

## The trace

Traces of the late streams showed two causes.

1. **A false slow path.** A delivery whose ACKs were lost for 2 s looks late, which lifted TCP's veto. In each trace, the ACK that then started the slow path arrived one ordinary round trip after a resend. One flow raised its timeout to 10 s on an answer that took 34 ms.
2. **The backoff of an outage.** Other flows had received no segment for 10 to 28 s. An attempt succeeds with a probability of 16%, so thirty failures in a row are not rare.

**Fix** of the first: an ACK that follows the latest transmission by the minimum round trip, to within 50 ms, starts no slow path. On a really slow path that is a coincidence, and only postpones the start to the next ACK.

| 240 simulated streams | over 2 s | over 3 s | slowest |
|---|---|---|---|
| before | 15 | 8 | 8.7 s |
| after | 10 | 3 | 4.4 s |

Each of the ten had been silent for over five times its wait.

**Rejected.** Letting such an ACK also end a slow path, like a timely delivery. Coincidences then failed four tests of slow links, two of them with timeouts. TCP's timestamps cannot give the round trip, since they count bytes.

**Open:** the second cause. Such a flow cannot be told from one whose peer has vanished, and an interval of at most 2 s would about double the resends to every vanished peer.

**Tests.** `heavy_loss_is_no_slow_path`, `known_issue_stream_that_has_lost_every_answer_resumes_within_2_s`, and the TCP's `path_is_not_slow_until_a_delivery_is_late` and `prompt_answer_to_a_probe_starts_no_slow_path_and_ends_none`.
