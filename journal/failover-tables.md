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

## Floating addresses

A site without BGP had no failover. keepalived with 64 instances at 3 × 30 ms stalled for 214 and 424 ms, moved up to 44% of the flows, and knows nothing of a gateway's state. A prototype with rendezvous hashing stalled for 226 to 251 ms and moved only the dead gateway's share. Its traps became rules of `Election`:

| trap | measured without the rule | rule |
|---|---|---|
| a gateway that cannot receive claims everything | 194 of 200 flows stalled | a peer's silence counts only up to the last frame received, and the router is asked for one |
| announcements are lost | at 50% loss, seven repeats left flows stalled for 1.3 s | 19 announcements, 14 of them in 1.1 s |
| a router ignores gratuitous ARP | no failover in 4 s | a request for the router's address follows each announcement |

- **Heartbeats are Ethernet broadcasts.** UDP to each member would need a port and the membership, and could take another path than the ARP frames that it governs.
- **Heavy loss must not look like death.** Five heartbeats in a timeout are all lost once in 32 tries at 50% loss. So a gateway that misses two asks all others to send ten times as often.
- **Each heartbeat lists the sender's prefixes and timeout.** During a reload the gateways differ, and the hash could otherwise pick an owner that does not know the address.
- **Only a stable peer causes a standby.** If every returning gateway waited, the first to return from a switch outage would carry all traffic for the whole delay. A gateway also yields only when all of its peers have missed it, so that a healed partition does not give everything to the isolated one.
- **Any change among the candidates repeats all announcements.** A peer may have claimed an address for a moment, in heartbeats that were lost.

### A loop that caused false failovers

The first tests with real processes showed false failovers in about one run of five, just after a failback. CPU steal was the wrong guess: timing each `sendto` showed 12 ms of CPU time in single calls. An IPv6 router answers the solicitation that follows an announcement, at the floating address. That address is not local, so the owner's kernel forwarded the answer to the former owner, whose kernel returned it, 255 times. Over veth that work runs inside the sender's system call. Next hops now have a discard route, and 18 of 18 runs passed.

## Results

The longest stall of 40 Linux connections, each with a request every 5 ms, through three gateways on veth links without XDP. This is one run of a development build on a shared machine with a load average of 45 on 32 cores; the range covers IPv4 and IPv6.

| fault | `[announce]` | `[floating]` |
|---|---|---|
| power loss, SIGKILL, SIGSTOP | 210 to 213 ms | 209 to 213 ms |
| forward policy of drop | 432 ms | 425 to 463 ms |
| drain, return, rolling restart | 38 ms, no retransmission | 36 ms, no retransmission |

## Copying routes for a Linux router

The first version of `pumice resilient-routes` replaced one group for each prefix, and then paused for four times as long as that had taken.

- The kernel needs up to 9 ms to replace a group, so the second IP version waited 40 ms more, and 200 prefixes left a dead gateway after 166 to 351 ms. Deleting the gateway's next-hop object removes it from all groups in one request: 37 to 40 ms, including the `ip` commands of the measurement. Adding a gateway became slower, 274 to 307 ms against 131 to 187 ms, and stalls nothing.
- In about one failover of 50, half of the survivors' flows of one IP version moved. `ip monitor` showed that BIRD replaces a route with one request. The probable cause is that Linux adds the hops of an IPv6 route one by one, which a dump can see. The command now reads the table until two dumps agree.

## One real-time thread is not enough

On a loaded virtual machine, the watchdog withdrew the routes of a live gateway 7 times in 60 benchmark runs. The guesses were page faults, the memory map's lock and the allocator's locks. `/proc/thread-self/schedstat` showed otherwise: in each of 20 late turns, the thread had been runnable for 32 to 111 ms. The kernel ran with `preempt=none`, so a real-time thread waits for whatever its core does in the kernel, and for the hypervisor.

A longer timeout would cost every failover a second retransmission. Letting the watchdog read the gateway's CPU clock would not help `[floating]`. So a standby thread, restricted to the other half of the cores, takes any turn that is 10 ms late. The same 60 runs then had no false withdrawal, though at a load average of about 45 instead of 55. One of them still had extra route changes, of unknown cause. BIRD's BFD thread has no such standby.

## What an independent test found

| fault | stall | change |
|---|---|---|
| A draining gateway took no traffic even as the only one, and the backends' resends kept its drain going for 30 s. | 54 s | Draining is a rank of its own, above only withdrawal. `[announce]` still withdraws while a peer is ready, so a drain also works behind a router that ignores AS paths. The price is the membership's detection time if that peer dies during the drain. |
| A floating owner heard its peers but not the router. | unlimited | Every gateway queries its router all the time, and six timeouts without a reply make it the last resort. One timeout would turn a router's ARP rate limit into failovers. |
| The probe needs no route out of the host, so a deleted default route went unnoticed. | 6.8 s | A lost default route is a failure. One that was never there gives rank 2 and leaves `/ready` at 200, since a site may have none. |
| The discard routes were in the main table, and captured the gateway's own datagrams to a backend in an announced prefix. | no registration | They are in the table that only forwarded packets reach. |
| A floating gateway was ready while it still listened, so a rolling restart could leave no owner. | 2.1 s with a timeout of 3 s | It is not ready until it can claim. |

## Failovers under a flood

One 45 s run of the benchmark's overload counted 36 changes at the router with `[floating]`, and runs counted 3 and 13 flows as broken. The runs below shared a 32-core machine with a load average of 50 to 120.

**The flows had only backed off.** The benchmark waits 20 s for a response, and a Linux client that loses its retransmissions at 25 and 51 s sends the next at 102 s. Three runs with that wait counted 5, 0 and 22 broken flows. With a wait of 130 s, none broke in 11 runs with floods of 45 or 150 s, and the longest exchange took 268 s.

**The failovers were real.** Two of those 14 runs had 46 and 2,995 changes. One failover and its failback change each of a gateway's 18 or 23 addresses twice, which gives 36 or 46. In both runs the owner's liveness thread had taken no turn for 141 to 255 ms.

The first guess was a pause of the virtual machine. But during the second run, a sampler with a higher real-time priority on the same cores was never 60 ms late. The time was in the thread's own `sendto` calls: on a saturated core, each takes milliseconds, as the kernel runs the pending receive work in it. A burst of 32 announcements took up to 255 ms, with no heartbeat in between, and the standby thread cannot take a turn that has begun. Each failover then made every gateway announce again.

A burst now ends after 5 ms, and the rest stays due. At twice the capacity the fault was too rare to compare, so these alternating runs offered 665,000 to 700,000 packets a second for 20 s, three or more times the capacity:

| | longest burst, ms | changes at the router | packets read a second |
|---|---|---|---|
| whole bursts | 20, 255, 234 | 0, 7,695, 4,963 | 167,000, 67,000, 97,000 |
| **5 ms** | 60, 12, 61 | 3,122, 1,950, 807 | 59,000, 168,000, 36,000 |

The bursts of about 60 ms were single announcements, and were not traced. The three runs of each kind vary too much to show a gain in changes.

**A second cause remains.** At that rate the kernel's backlog overflows: `softnet_stat` counted no drop on the gateways' cores after the runs with up to 277,000 packets a second, and 2.4 million after these. It drops heartbeats with the flood. In the election's model, three runs of 10 minutes had no move at a loss of 64%, 0 to 2 at 70%, and 176 to 347 at 80%. [Silence under a flood](silence-under-a-flood.md) has the remedy. Replies to a burst of ARP requests have no time limit either.

## Timers in tests

The tests once failed when the machine paused, and were given a `timeout` of 2 s and BFD at 40 × 50 ms. No test then showed that the default timers leave live gateways alone. The longer timers did expose one fault: 3 s after its link went down, a gateway was isolated, and `/ready` named only the isolation.

They now run at the defaults again, and are stricter than at first: `ip monitor` on the router shows even a brief withdrawal of a survivor. A thread on each core, with a real-time priority above the gateways', measures pauses. If a check fails and one of those threads was 40 ms late within that check's own window, the test starts again, at most four times.
At first such a failure was excused, which let a pause hide an unrelated fault. At a load average of 100 to 130 on 32 cores, 1 of 31 windows had a pause, and no check failed. The election and the watchdog's count of silence also have tests on a virtual clock. The limit of 1 s for a hung worker is on the sum of the health thread's own waits.

## A second withdrawal after BIRD has paused

One test failed now and then, and a pause of the machine was the wrong guess. BIRD deletes a BFD session with its BGP session. When a gateway's BIRD resumed, its old BFD session came up once more before that. The router then rejected the new session's packets as `mismatched remote id` until the old one timed out 3 s later, and ended the new BGP session.
A static BFD neighbour keeps the gateway's session. With two BIRDs alone, each stopped in turn for 100 s:

| files | rejected packets after stops of the gateway, three runs | longest return, s | the same after stops of the router |
|---|---|---|---|
| before | 33, 24, 27 | 8.4 to 8.8 | 15, and 8.3 s |
| the router's multiplier of 100 | 22, 30, 33 | 8.3 to 8.5 | 110, and BFD stayed down: 2 of 17 stops were noticed |
| **with the static neighbour, and 10 ms between the router's idle packets** | 0, 0, 0 | 5.3 to 8.1 | 0, and 5.4 s |

The idle interval is below RFC 5880's 1 s. A stale session at the gateway lasts for the router's multiplier times that interval. After `birdc restart` on the router it still lasts 1 s, and the return took up to 5.7 s instead of 3.8 s.

## The flows of a returning gateway

Linux gives a new member of a resilient group the first buckets of the members that have too many. So a returning gateway gets a third of the flows, but not its former third, and no flow moves between the others. After a restart that costs nothing more, since its cache is empty and each flow that it takes is one recovery. It stays a known issue. Netlink cannot assign a bucket, and neither of these ways around that was built:

| option | why not |
|---|---|
| a fixed group of some hundred next-hop objects, each pointed at a gateway by a hash | A failover replaces a third of them, one request each, and the kernel took milliseconds for a replacement of a group. |
| substitute members that hold a dead gateway's buckets until it returns | A failover replaces each prefix's group again, which took 166 to 351 ms for 200 prefixes, against 40 ms for one deletion. |

## FRR

The documented `ip import-table` had never run. With FRR 8.4.4 on the gateway and BIRD on the router, it failed in two ways:

| event | fault | change |
|---|---|---|
| any change of the rank | The watchdog adds the new route and then deletes the old one. FRR forgot the prefix at the deletion, so a ready gateway was not announced. | A second route is added last. Deleting first would make BIRD withdraw the prefix for a moment. |
| SIGKILL | Linux reports no IPv4 route that ends with its device, and FRR still announced it 8 s later. | The watchdog deletes its routes before it exits. |

With both changes and `packaging/frr/gateway.conf`, the router saw all four ranks, and left the gateway 150 to 230 ms after SIGSTOP, SIGKILL or a cut link, on a loaded machine. No test runs FRR.

## A drain that yielded to nobody

A second independent test restarted one gateway of a pair while the other had a fault that clients had not noticed. SIGKILL would have stalled them for 2 s.

| fault | stall | cause |
|---|---|---|
| The peer's BIRD was stopped, or its BGP segments were dropped. | 27 to 55 s | `[announce]` withdrew a draining gateway while the membership had a ready peer, and that says nothing of the peer's routes. |
| The peer dropped forwarded packets. | 29 to 57 s | Draining ranked below the last resort. |
| A rolling restart included BIRD, and waited for `/ready`. | 1.7 to 3.5 s | the same as the first |
| The router gave its zone's gateway a higher local preference, and that host stopped forwarding. | unlimited | BGP compares the local preference before the AS path, which alone had the rank. |

| option for the drain | verdict |
|---|---|
| Gateways tell each other their rank and their session's state. | The gateway would have to ask BIRD or FRR, and an established session does not show that the router accepts the route. |
| Withdraw, and announce again if backends' resends continue. | Each drain beside such a peer would still stall every flow once. |
| **Never withdraw, and rank a drain above the last resort.** | Only the router knows its routes, so it decides. The test for a ready peer is gone. |

A draining gateway with a fault has a fifth rank, so that a drain still moves the traffic when all gateways have that fault. There are two prices. A router that ignores the length of the AS path now loses some packets at the end of a drain; it already defeated the last resort.
And a drain beside peers with only a partial fault lasts for `drain_timeout`.

A gateway cannot outrank a router's own policy. So every rank but the first now has the community of RFC 8326, which is the standard request for the lowest local preference, and the packaged router file has the preference for a zone together with that exception.
