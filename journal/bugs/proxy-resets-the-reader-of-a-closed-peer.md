# The proxies reset a program about 105 s after its peer's orderly close

**Found by** an independent model tester. One program sent a message and closed. The other wrote a greeting, or called `shutdown`, 120 s later and before it read. That call failed in 4 of 4 cases, and over plain TCP in none.

**Cause.** A proxy's keepalive finds the closed socket gone, and the proxy resets the flow. The other proxy passed that reset on at once. Linux sends none until the program writes.

**Fix.** After a peer's reset, a proxy closes the program's socket in order if that has the end of the stream, and the program has written nothing since. Its next write draws the reset.
A reset within 15 s of that end is still passed on, since no keepalive comes so soon. The first attempt lacked this condition, and failed `half_close_and_reset_pass_through_in_each_direction`.

**Cost.** A proxy cannot tell this reset from an abort that follows a half-close by over 15 s, or that precedes the delivery of the end. A program that waits for an error without writing is not told of such an abort.

**Test.** `program_can_write_before_it_reads_a_complete_message_of_a_vanished_peer`.
