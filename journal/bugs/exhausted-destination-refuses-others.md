# One destination's full port range made a host refuse all others

**Found by** an independent model tester. With 1,024 ports and 1,000 connections a second to one server, 855 to 901 of 2,000 connections to another were refused.

**Cause.** Port conflicts lengthened the busy server's handshakes, and the one limit of the host then applied to every destination. A minimum for each destination does not change that.

**Fix.** The limit applies only to destinations whose own recent handshakes were late. A queue in the host's socket or link makes all of them late, so real overload sheds as before. None of 2,000 fails.

Test: `late_destination_causes_no_refusal_of_another`.

## The race for each freed port

The same runs had shown connects of up to 40 s with hundreds of clients and tens of thousands of ports.

**Cause.** The acceptor suggested a freed port to every SYN that conflicted until one had returned with it, so all but one conflicted again. Each freed tuple also cleared the record of failed searches, and the next SYN scanned the whole range.

**Fix.** A search that meets 256 ports in use scans its range once, and then keeps a list of the free ports until an eighth of the range is free. A suggested port is reserved for 250 ms.
The reservation names the SYN's sequence number, or a duplicate of that SYN would be refused the last port because of its own reservation.

With 200 clients, 20,000 ports and 100 of them free, 200 simultaneous SYNs cause at most 105 retries, against 391.
On real processes with as many clients and ports, of which 19,500 were held, and 1,500 connections a second, one run each: 5,578 were established for 3,418, the longest connect took 0.29 s for 2.5 s, and none to the other server was refused.

**A suspected regression.** One run with 300 clients and a burst of 19,000 connections refused 931 of 4,000 to the other server, against 258 and 483 before the fix. That burst was run again, with 3,000 connections a second and 150 clients in a process, on a loaded machine:

| build, cores, ports | refused of 4,000 to the other server | longest connect, s | endpoints' CPU-s |
|---|---|---|---|
| `7dca984`, 4, 20,000 | 0, 0, 6, 1 | 3.4 to 65 | 26 to 44 |
| `cd7cb07`, 4, 20,000 | 0, 116, 0, 0 | 0.5 to 1.5 | 8 to 15 |
| `cd7cb07`, 1, 20,000 | 139, 0, 181 | 1.2 to 1.9 | not recorded |
| `cd7cb07`, 1, 60,000 | 0, 0, 0 | 0.7 to 0.9 | not recorded |

Refusals came only in the runs whose connects took over 1.4 s. That fits a host's shedding when it lacks CPU, to which the conflicts of a full range add. The newer build needs a third of the CPU, and no consistent difference in refusals showed.
With a process for each client on four cores, `7dca984` refused 3,979.

Tests: `clients_of_a_full_destination_do_not_race_for_each_freed_port`, and those of `port_finder`.
