# A payload can reach the former holder of its tuple

**Found by** an independent model tester, in the documented limits. [Stale holder entries](../stale-holder-entries.md) has the mechanism and its history. No code changed here.

**What happens.** A plain client reuses a tuple through another gateway, gets another backend, and its segments return to the first gateway within 1.1 s. If both of a segment's numbers are near the former connection's, that gateway passes it to the former backend's host.

**The proposed fix** was a query for each inexact acknowledgment whose sequence number is behind the entry's. An entry has only 10 bits of that number, in units of 4 MiB, and a client that repeats its initial number stays in one unit. The finer number needs a third word in each entry, which the same journal entry has costed. It would narrow the case again and not remove it.

**Why no fix removes it.** Take a segment S whose numbers the former holder would claim.

1. In one execution, the former connection is alive and sends S.
2. In the other, the client has rebooted without a FIN or RST. Its new connection has opened through another gateway, whose messages to this one are lost, and sends the same bytes S.

This gateway and the former holder have the same history in both. The first requires delivery, so waiting is wrong. Refusing the new connection is not possible either: its gateway and its backend cannot know of the former one without shared session state, or a query to every backend for each SYN.

**What is left to narrow** are segments that the gateway passes and the holder would not claim. The holder's agent returns those unread, so no program gets a wrong byte and none is lost. A load balancer with connection tracking passes every such segment, since its stale entry matches on the tuple alone.

**Status.** A limit, in `docs/guarantees.md`. An independent model tester has read the proof, and accepts it with two additions:

- The new backend must be cut off from this gateway too. Otherwise a query to every backend, before delivery, would find two claims. In the first execution that backend is then dead, and the flow must not wait for it.
- That query could also precede each SYN, and would then refuse every new connection while any backend is silent. No service could run so.

The former connection reads S itself, which `docs/guarantees.md` had omitted.
