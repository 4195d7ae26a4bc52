# Suspended, cloned and restored VMs

**Found by** running the TUN agent from copied state files, as a VM snapshot does.

| fault | root cause |
|---|---|
| A suspended VM resumed and fenced its healthy successor: 20 of 20 flows lost. | The lower uptime wins, and a suspension stops the monotonic clock. |
| A clone was never fenced, and both lost flows. | Both have one incarnation, so each heartbeat looked like a move and took the address. |
| After a snapshot was restored on another host, the dead address stayed in lease for 30 s. | A heartbeat with a lower uptime counted as reordered: it changed no address, but it renewed the lease. |
| Two identifiers with one inner address were both served, so two acceptors could hold one public tuple. | Nothing compared credentials. |

**The constraint.** A process stops when any gateway keeps telling it *fenced*. So a rule that favours whoever a gateway heard first stops both processes as soon as one gateway restarts.
Each rule therefore compares only values that the processes report, and a unit test checks that exactly one of any two wins.

| rule for two incarnations | fails when |
|---|---|
| The lower uptime, as before | the older one was suspended |
| The higher counter | the wall clock was set back; or the resumed process is told to raise its counter by a gateway at which the successor's lease has lapsed |
| Gateways remember former incarnations | every gateway has restarted since |
| The process detects its own suspension from the gateways' clocks | it restarts from its state file |
| **The lower uptime, unless its *rank* is below that of a rival in lease** | Chosen. It fails if the wall clock is set back *and* no gateway hears both during the new process's first lease. |

The rank is the counter, frozen one lease after the first acceptance. A process that really starts beside a rival in lease has been told to raise its counter by then. A VM that is suspended in
its first lease has no rank, and gets one from any gateway that lists it as former.

For one incarnation at two addresses, each answer tells the process its observed address, and it reports the uptime at which that last changed. The lower value is the original, unless [a copy has replaced it](clone-registers-before-the-original.md). A move
needs four unanswered challenges to the old address, so a real change of address now takes about 0.75 s instead of a round trip. Moving first and moving back was rejected: the clone would deny flows meanwhile.
A clone's goodbye would also have ended the original, so a goodbye without a nonce now counts only from the registered address.

For one inner address, the *older* process wins, unlike for an identifier: the usual cause is a typing error in a new credential, which must not cost a running backend its flows.

Tests: the module `failure_cases::stale_endpoints`. It takes a true memory snapshot by running the same deterministic cluster twice and moving a process from one to the other.
