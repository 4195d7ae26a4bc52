# After a move to a longer route, a device refused its own connections

**Found by** an independent model tester. A device moved to an idle link with a round trip of 300 ms, and 266 of 900 connections were refused as overloaded.

**Cause.** The host kept the old link's shortest handshakes for up to two minutes, so every new one was late.

**Fix.** A change of the local address or route clears them. None of the 900 fails.

Test: `move_to_a_longer_route_causes_no_refusal`.
