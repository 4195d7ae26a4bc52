# A device left a working port, and kept a blocked one

**Found by** an independent model tester, in the [fix for broken NAT entries](retries-keep-a-broken-nat-entry.md).

**How it showed.**
- On a lossless link with a round trip of 800 ms, a device that sent ten messages each second changed its port within a minute in 2 of 3 runs. Ten messages then took up to 1.16 s instead of 0.42 s.
- With only the outbound direction of its port blocked, a device kept that port until its flows timed out. `device_leaves_a_port_whose_nat_entry_is_broken` failed in 4 of 16 runs, and took up to 23 s in the others.

**Cause.** Silence was a count of sends since the last datagram, sampled once a second. Each sample could fall between a burst and its answer, and a peer's resend cleared the count although it answers nothing.

**Fix.** The wait restarts whenever a gateway has proved to be running since the previous sample. An unanswered search for a gateway counts as silence too.
A first attempt restarted the wait at any datagram, and failed that test.

**Tests.** `port_changes_only_if_no_answer_arrives_between_the_checks`, and the test above, which then passed 24 of 24 runs in at most 4.3 s.
