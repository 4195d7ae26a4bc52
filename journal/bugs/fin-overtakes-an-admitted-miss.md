# With XDP, a FIN or RST overtook the data of a missed flow

**Found by** an independent model tester, in the review of [the miss path](../worker-miss-cost.md). `76512ab0` caused it, and no release has it.

**How it showed.** A segment and a FIN of one uncached flow reached a worker in one turn, and the receiver got the FIN first. TCP repairs that, but a receiver that keeps no segment out of order needs a retransmission, and an early RST is ignored.

**Cause.** The segment waited in the list of admitted misses until the end of the turn. The program forwards no RST and recovers no FIN, so these started a recovery at once, which the segment then joined.

**Fix.** A FIN or RST joins the same list. The forwarder refuses it, and first returns what it has of that session, as for any second packet. A search of the list for each FIN would take quadratic time in a storm of closes.

**Cost.** A missed FIN or RST is copied and parsed once more. It was not timed.

**Test.** `fin_or_rst_does_not_overtake_a_miss_of_the_same_turn`.
