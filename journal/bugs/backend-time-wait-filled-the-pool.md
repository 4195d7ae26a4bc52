# A backend's TIME-WAIT sockets filled the pool

**Found by** an independent model tester. With 1,000 public ports and a server that closes first, 200 connections a second were refused behind `pumice agent`, and not behind `pumice serve`.

**Root cause.** The agent held each tuple for as long as Linux had a socket on it, which is 60 s in TIME-WAIT.

**Fix.** Once a backend has rejected any SYN for a taken tuple, it resets its sockets after 0.7 s of TIME-WAIT, and frees their tuples as usual. Session ids keep old segments
from the next socket, and a tombstone answers a late FIN, as for the built-in TCP. Flows of plain clients have neither, and keep their TIME-WAIT.

**Not used.** Linux accepts a SYN in TIME-WAIT only with a later sequence number or timestamp, which another client's need not have.

**Remaining.** With `net.ipv4.tcp_rfc1337=1`, Linux ignores the reset, and the tuple stays taken.

**Test.** `time_wait_gives_up_a_tuple_that_is_in_demand`.
