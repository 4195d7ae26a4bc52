# Migration never completed on a slow link

**Found by** an independent model tester. Behind a symmetric NAT with a round trip of 1.6 s or more, which one upload can cause, 3 to 9 of 10 flows stalled for up to 120 s.

**Cause.** A gateway holds a challenged segment for 1.5 s, so the proof came too late for it. The device's next timeout took another gateway, which saw another port and challenged again.

**Fix.** After a wait of over 1 s, the device repeats the segment behind its proof. The answer then arrives before any later challenge can.
A flow that awaits no answer ignores a challenge from a gateway that it has left. Otherwise each proof's probe is resent through another gateway, and draws the next challenge.
A longer hold at the gateway would only move the threshold, and give spoofed sources more memory.

**Cost.** One repeated segment for a migration that follows a wait of over 1 s.

**Test.** `migration_on_a_slow_link_completes_and_ends`, with round trips from 1.6 to 4 s. Before the fix, its first request took 120 s.
