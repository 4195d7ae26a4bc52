# Refusing agents' SYNs in the XDP program

## Problem

A gateway that is offered twice its capacity in new connections should complete 90% of that capacity. [The measurements](socket-costs.md#twice-the-capacity-at-d3a869f0) show that only the cost of its refusals is missing:
no SYN is repeated, and no admitted handshake fails. A refusal may cost 0.09 of a connection, and it cost 0.21 with XDP and 0.24 on sockets.

## Options

| option | a refusal, µs, estimated from profiles | decision |
|---|---|---|
| A shorter path in the worker | 2.3 at best, since the ring and AF_XDP's send take 2.1 | Bounded at 80%. Not built. |
| Drop the SYN | 0.4 for each of a dozen copies | Its opener would wait for `user_timeout`, but the manual promises a refusal. |
| The program refuses, and only counts | about 0.6 | Counts for each service, traces and the flow log would lose refusals. Not built. |
| **The program refuses, and reports 60 bytes in a ring without a wake-up** | about 1 | Chosen. The worker records a report with the code of its own refusals. |

**The program has no control law.** The worker still decides when it sheds. At the end of each such turn it writes how many SYNs the next turn can start: 0 while SYNs are queued, fewer while other input is unread, and otherwise 256.
The program passes that many, and turns each further SYN into its `Refuse`. A busier worker has longer turns, and so admits fewer a second. The limit expires after 50 ms, so a paused worker refuses nothing.
Bundles, inside openers, short datagrams and anything that the worker would refuse for another reason still go to the worker, as does every SYN while the ring of reports is full.

The verifier twice refused a zero that the compiler had stored as 8 bytes at a 4-byte offset of the stack, in an IPv4 address. `black_box` only moved the store. The report is now built in a map of each CPU.

## Result

One gateway core serves devices behind routers. Four steps of 2 s lie around the capacity, and the best is taken for it. Then twice the nominal capacity is offered for 10 s. Old and new alternated. A cell is the connections a second in thousands, and their share of that run's capacity.

| machine and offered rate | before | with the program's refusals |
|---|---|---|
| a VM of its own, 160,000 (`d3a869f0`; `3e0a2255`) | 49.9 (62%); 34.6 (56%); 27.2 (46%) | 46.3 (90%); 78.9 (107%); 63.3 (89%) |
| 16 cores of a busy VM, 176,000 (0.4.0; with the other changes up to `9811f6b4`) | 57.3 (74%) | 80.2 (97%) |
| the same, with 8 services and a skew of 1.2 | 70.2 (83%) | 78.9 (98%) |
| the same, with 256 backends | 41.9 (58%) | 63.2 (91%) |
| devices with one seed, 130,000, one run (`3e0a2255`) | | 52.7 (100%) |

The first VM's host withheld up to 285 s of CPU time in a round, so its capacity was between 51,000 and 81,000, and the offered rate up to three times that. The 107% shows the noise of a capacity that is measured seconds earlier.
A later build had 88% at 168,000, at a load average of 183. Three further runs at 144,000 are left out, because that was under twice the capacity of two of them: 0.4.0 had 97% and 75%, and the new code 95%.
Every run kept every promise. One run of the new code was invalid, because the gateway refused long flows that the scenario did not allow it to. In its runs of the table, no connect took over 0.31 s, and no exchange of a long flow over 0.11 s.

**Cost.** A forwarded packet never reaches the new code. Any other datagram has one more function call, and an admitted SYN one map lookup. A worker has 0.5 MiB more. The verifier checks 276,000 to 496,000 instructions on Linux 6.1 and 6.12, of the 1,000,000 that it allows.

## The anycast address

A worker sent every datagram from the anycast address through its UDP socket, even with `raw_send`. Behind routers that is each SYN-ACK, each refusal and each packet that the worker recovers.
They now take AF_XDP, with DF clear as in the program. In the profiles above, a datagram costs 1.4 µs there and 4.4 µs in a socket. The lab's routers deliver to the data address, so **no run measures this change.**

## On sockets the target is missed

| offered | connections a second, thousands (share of the capacity) |
|---|---|
| 88,000, a VM of its own, six runs | 22.2 (51%); 18.6 (51%); 10.0 (35%); 10.9 (42%); 26.2 (65%); 20.7 (55%) |
| 84,000, 16 cores of a busy VM | 23.4 (59%); 23.4 (56%); 36.1 (91%) |

That path is unchanged. The offered rate was 2.0 to 3.4 times each run's capacity, and three of the six were invalid for refused long flows. The 91% exceeds the bound, so its core probably became faster during the run.

A device has its own address, so its refusal is one receive and one send, and its connection four and three. The kernel has 80% of the worker, and [no option makes a send cheaper](socket-costs.md#a-cheaper-send).
So a refusal costs a quarter of a connection, and the bound is 68%. Only silence would reach 90%, and an opener cannot tell that from a short outage, which its connect must survive.
