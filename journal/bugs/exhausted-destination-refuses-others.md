# One destination's full port range made a host refuse all others

**Found by** an independent model tester. With 1,024 ports and 1,000 connections a second to one server, 855 to 901 of 2,000 connections to another were refused.

**Cause.** Port conflicts lengthened the busy server's handshakes, and the one limit of the host then applied to every destination. A minimum for each destination does not change that.

**Fix.** The limit applies only to destinations whose own recent handshakes were late. A queue in the host's socket or link makes all of them late, so real overload sheds as before. None of 2,000 fails.

Test: `late_destination_causes_no_refusal_of_another`.

## The race for each freed port

The same tester had seen connects of up to 40 s with hundreds of clients and tens of thousands of ports.

**Cause.** The acceptor suggested a freed port to every SYN that conflicted until one had returned with it, so all but one conflicted again. Each freed tuple also cleared the record of failed searches, and the next SYN scanned the whole range.

**Fix.** A search that meets 256 ports in use scans its range once, and then keeps a list of the free ports until an eighth of the range is free. A suggested port is reserved for 250 ms.
The reservation names the SYN's sequence number, or a duplicate of that SYN would be refused the last port because of its own reservation.

With 200 clients, 20,000 ports and 100 of them free, 200 simultaneous SYNs cause at most 105 retries, against 391.
On real processes with as many clients and ports, of which 19,500 were held, and 1,500 connections a second, one run each: 5,578 were established for 3,418, the longest connect took 0.29 s for 2.5 s, and none to the other server was refused.

Tests: `clients_of_a_full_destination_do_not_race_for_each_freed_port`, and those of `port_finder`.
