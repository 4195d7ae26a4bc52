# A slow path outlasted the repair of a lost flight

**Found by** an independent model tester, in the simulator only. A link that had been slow, and had then lost a flight, became fast. The transfer took up to 26 s more to finish, and at most 6 s before the fix for [a queue that overflows](resends-collapse-a-slow-link.md#a-queue-that-overflows).

**Cause.** That fix kept the built-in TCP's slow path after a proven loss. Whenever the repair reached an ACK without a gap, TCP's retransmissions were suppressed again until the next timeout, 10 s later. Too few were delivered to end the slow path.

**Fix.** A proven loss ends it again if the proof arrives within 250 ms of the last progress, which is rare behind a long queue. The same 50 cases now take at most 10 s, which is one timeout.

**Cost.** Of the 60 overloaded cases in the other file's table, one more times out: 60 downloads at 64 kbit/s behind a queue of 20 packets. A link with a round trip of over 250 ms does not gain.

**Test.** The last two cases of `flow_repeats_a_lost_flight_promptly_once_its_link_is_fast_again`.
