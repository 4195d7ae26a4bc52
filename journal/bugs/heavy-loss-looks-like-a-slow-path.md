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

**What remains.** The fix is partial, and real runs do not show its gain. Of sixty uploads, 0, 0, 0, 1, 2 and 5 took over 2.5 s in six runs, and the slowest 9.7 s. Before it 1, 1 and 9 did, and none without the rule for unfilled gaps.
The likely cause, not traced: a delivery whose ACKs are lost for 2 s looks late. Removing that rule would make forty transfers on a slow link time out again, which is worse than one wait of 10 s.

That wait is now a documented limit, because Linux waits longer. 120 streams with CUBIC wrote 1,500 bytes every 50 ms through an nftables masquerade that dropped 60% of their packets in both directions for 30 s. Afterwards:

| | resumed after over 3 s | after over 10 s | median | slowest |
|---|---|---|---|---|
| Linux, three runs | 102, 101, 100 | 80, 84, 87 | 22.9 s | 92.5, 96.6, 90.5 s |
| the built-in TCP, simulated | 4 | 0 | | 6.4 s |

**Tests.** `every_stream_resumes_within_a_twelfth_of_user_timeout_after_heavy_loss`, `streams_resume_promptly_after_heavy_loss_on_a_fast_link`, and the TCP's `path_is_not_slow_until_a_delivery_is_late`.
