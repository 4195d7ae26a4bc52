# Relays went to a peer that the gateway could not reach

**Found by** an independent model tester, also in 0.3.1. A gateway was cut off from a backend and from one of its two peers. The slowest of 100 echoes took 1.7 s to over 15 s in each round.

**Cause.** SWIM keeps a member that answers indirect probes, and a relay went to any ready member. So half of the relays were lost.

**Fix.** Without [a hint](relays-miss-the-reachable-gateway.md), seven relays in eight go to a ready member whose `PeerStatus` is current. The group of peers for endpoints that no hint names had the same mistake.

**Cost.** The eighth still goes to any ready member, because one that this gateway cannot hear may be the only one that reaches the holder. So one relay in sixteen is lost in this case. In three runs of the tester's script, the slowest echo took 0.2 s in 12 of 15 rounds, 0.4 s in two and 0.9 s in one.

My first simulator test passed without the fix: its membership still listed the peer as starting, so the peer was excluded once its report expired.

Without the fix, 36 of 80 requests needed a retransmission, and with it 3.
[Hints for every partially reachable endpoint](relayed-udp-flow-reopens-at-another-backend.md) later removed those too. Test: `no_relay_goes_to_an_unreachable_peer`.
