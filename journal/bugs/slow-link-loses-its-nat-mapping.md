# An idle device on a slow link lost its NAT mapping at every keepalive

**Found by** an independent model tester, in the simulator. Under two unrelated experiments, `migration_on_a_slow_link_completes_and_ends` counted 30 address proofs over 100 s after the last request.

**How it showed.** Without any experiment, idle flows migrated for ever in 14 of the 16 cases with a round trip from 4.5 to 8 s. In the traced run, each keepalive left from a new public port, every 40 s.

**Wrong guess.** An endless exchange of challenges and proofs. Each migration ended, and the mapping then expired.

**Cause.** The keepalive interval of 28 s began at the last reply or segment that the device received. A NAT counts its 30 s from the last datagram that the device sent, up to a round trip earlier.

**Fix.** While the last keepalive needed a retry, which starts after 2 s, the interval is 21 s.

**Failed attempt.** Shortening only the timer left no slack below it. A flow whose answer came 3 s after the others' was not yet idle, stayed at another gateway, and migrated late. The idle time from which flows share the keepalive now shrinks too.

**Cost.** A third more keepalives on such a link, and one early keepalive after a loss or a failover. A link that has just become slow can lose its mapping once.

**Test.** `idle_device_keeps_its_nat_mapping_on_a_slow_link`, with round trips from 0.5 to 8 s.
