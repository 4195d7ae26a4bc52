# A SYN that another gateway had answered counted as overload

**Found by** [two intermittent tests](../flaky-tests.md#those-two-again), whose client was refused as overloaded with two handshakes in flight. [An earlier fix](syn-pause-outlasts-the-next-syn.md) had removed only a part of the cause.

**Wrong guesses.** Every failure followed a gateway's replacement, so the suspects were a starting gateway, unread datagrams, and another test's cluster on a reused port. The replacement only supplied late answers, which shrink a window.
24 runs of the test alone passed at a load average of about 50. Three copies of the whole suite failed 3 of 3, with each offer, SYN and SYN-ACK written to one log.

**Cause.** A SYN that waits at one gateway is resent through another, and its handshake completes there. The first gateway then offers its copy, which the backend dropped in silence. That slot timed out after 2 s and halved the window.
In a window of one, the next SYN waited those 2 s, was resent elsewhere, and became such a copy too. The third was refused at 4 s.

The same mistake had two more forms on the virtual clock:

- A backend answers a draining gateway's SYN through another gateway. With every SYN sent there, 1,813 of 2,000 connections were refused.
- While a proxy waits for its server, the SYN is resent through another gateway, and the SYN-ACK follows that copy. The first slot timed out. The second gave a round trip shorter than the server's, which became the baseline and made all others late.
  At 100 connections a second from 200 devices, a server that takes 700 ms had 1,153 of 2,000 refused.

**Fix.** An inside acceptor sends `SynReceipt` to each gateway whose SYN gets no SYN-ACK, and to one whose SYN repeats another gateway's. It frees the slot, and is no sample of the round trip.

**Failed attempts.** A `Backup` frees the slot at older gateways too, but would cache and log a session that has ended. Taking the receipt as a sample, and sending none for the repeated SYN, still refused 627 of those 2,000.
Two scripts with a delayed link and with a paused backend did not show the bug, since the opener avoided the slow gateway.

The first version paused after a receipt as after a SYN-ACK. With the test's processes stopped at random for 91% of the time, 2 of 9 runs were refused behind a queue of such copies.
Without that pause, none of 8 runs failed with stops of 100 ms on average, and 3 of 8 with stops of 200 ms. In those, each real SYN-ACK took 200 to 800 ms, which is overload.

**Cost.** One frame of 11 bytes for each such SYN. Older gateways skip it, and older backends send none, so both ends must be upgraded.

**Limit.** A SYN that is neither answered nor resent within 2 s still counts as overload: a server that took 4 s had 1,280 of 2,000 connections of one host refused, and one that took 2.5 s had none. An inside `serve` now [reports a busy server](serve-refuses-for-a-full-accept-queue.md) after 250 ms, and with that report none was refused at up to 8 s.
An outside `serve` cannot send that report, and was suspected of the same refusals. It has none of 2,000 at 2.5, 4, 6, 8 and 9.5 s, where a backend without the report has 1,188 at 4 s and 1,821 at 8 s (`outside_server_that_answers_syns_after_seconds_draws_no_refusal`).

Tests: `copies_of_answered_syns_delay_no_connection`, `copies_of_answered_syns_cause_no_pause`, `syn_acks_that_avoid_a_draining_gateway_cause_no_refusal_there`, `syns_that_are_resent_while_a_server_is_slow_cause_no_refusal`.
