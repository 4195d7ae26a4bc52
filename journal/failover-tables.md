# Leaving a dead gateway

## The problem

Recovery of a flow takes milliseconds, but a client without an agent stalled for 13.5 s when its gateway lost power: the packaged BIRD files had no BFD, so the router waited for the hold timer. The same files had more faults, each shown by a script:

| fault | measured with 0.3.1 |
|---|---|
| `birdc configure` reset the static protocols that `announce-when-ready` had enabled | 49 of 593 connections failed in five reloads |
| `merge paths` installs a hash-threshold route | 25 to 49% of all flows moved when 1 of 40 next hops left |
| an unused address of an announced prefix followed the gateway's default route | 32 transits for each packet |
| the router redirected clients on the gateways' subnet | 20 of 20 flows stalled, the last for 395 s |
| a forward policy of drop left the gateway ready | half of the flows stalled, and no counter moved |
| `/ready` waited 800 ms for every worker | 16 to 24 demotions in 30 s of overload |

Linux retransmits after about 200 ms. Any detection below about 180 ms therefore gives the same stall, and a faster one only affects fewer flows. A false detection is expensive, since it starts a recovery storm.

## Options

Prototypes beside an unchanged gateway, with four gateways on two cores and 300 Linux connections, gave these longest stalls in milliseconds:

| design | SIGKILL | SIGSTOP | power loss | flows moved |
|---|---|---|---|---|
| **BIRD exports routes that a watchdog process holds, with BFD and a resilient group** | 245 | 239 | 213 to 427 | the dead gateway's |
| BIRD exports routes on the gateway's own device | 214 | never | 217 | 50% |
| a BGP and BFD speaker in the gateway | 213 | 213 | 213 | 50% |

The speaker gains nothing in stall, no Rust crate implements BFD, and operators already have a daemon with their policies. The gateway's own device misses a stopped process, and a killed one closed its descriptors only after 75 ms with 300 MB and 408 ms with 2 GB. BFD at 3 × 100 ms stalled 424 ms, so the files use 3 × 50 ms.

False suspicions for each gateway and minute under overload, by the source of the signs of life:

| timeout, ms | 30 | 50 | 100 | 300 |
|---|---|---|---|---|
| a worker | 158 | 102 | 75 | 53 |
| an ordinary thread | 225 | 69 | 9.8 | 1.1 |
| **a `SCHED_FIFO` thread** | 46 | 2.7 | **0** | 0 |

## Decisions

- **The liveness thread waits for nothing.** It gets the controller's state as a message, and keeps the last one while the control thread is late.
- **Silence is counted in intervals, not timed.** After a pause of the whole virtual machine, the watchdog and the gateway wake together, and a timed watchdog would win that race half of the time.
- **A stall is the lack of progress.** A thread is stalled if it has finished no turn and has either used no CPU time for eight samples, or used 5 s of it. A turn counter alone would repeat the old mistake, since one turn on a starved core can last a second.
- **Unused addresses are routed to the watchdog's device,** which nobody reads. Blackhole routes would do the same, but outlive a killed process and need cleaning.
- **The probe needs no peer.** The prototype's peers probed each other, which in a routed site needs an address for each gateway. Here the gateway writes a SYN to the plain device and reads it from a device of its own. It passes the forward chain with the real input interface and source address, so the firewall rules that flows need also admit it.
  - A probe to the service address would test the other direction, but only a worker can read it, from a queue that overflows under overload.
  - The device's packet counters do not tell IPv4 from IPv6, and Docker may drop only one.
  - A gateway without a table sends no probe. A narrow firewall rule that passes a site's flows could drop it, and an upgrade would then turn `/ready` to 503 on every gateway.
- **`pumice resilient-routes` keeps no state.** It reads the groups from the kernel at each change, so a restart moves no flow. BIRD 2.0.12 cannot create the groups. Its own route stays beneath the copy, so the router works without the command.
- **Redirects are turned off on the router,** by a packaged sysctl file. A gateway without power cannot undo one.
