# The independent check

The lab and the simulator share one checker and one workload, so a wrong assumption there hides from both. This check was written from the promises
and the user docs, without reading that checker or workload first. It is `crates/pumice-cli/tests/audit`, and uses only the documented commands, the
namespace and process helpers of `pumice-testbed`, and the signal names of `pumice-io`. [Testing](../docs/development/testing.md#the-independent-check) has the command.

## What is promised, and how it is checked

| promise | rule | evidence |
|---|---|---|
| P1: no gateway fault breaks an established flow, idle or not, whichever end sends first | `Broken`, `Stalled` | both programs' outcomes; only an earlier fault of one of the flow's own proxies, a scripted abort or the loss of the key excuses a reset |
| P1, P6: bytes in order, none lost, duplicated or another flow's | `WrongBytes` | every byte is a function of the flow, the side and the offset |
| a half-close delivers every byte; a failure is never the end of the stream | `FalseEnd` | the peer called `shutdown`, and the lengths are equal |
| P2: the same backend and public tuple | `Rerouted` | one accept for each flow; a raw socket reads the tuple and the destination of gateways' segments, whose payload names the flow |
| P3: unique public tuples | `SharedTuple` | the captured tuples, and the periods in which flows were provably live |
| P4: 2 s | `SlowRecovery` | the time of each message of up to 1,000 bytes, from the write or from 1 s after the last outage |
| P5: a lost flow is reset; a killed proxy resets its program | `MissingReset` | a write on a lost flow never arrives, and is reset within 4 s of the evidence, or of `user_timeout` if there is none |
| P6: no segments to a departed address | `DepartedAddress` | the capture, from 4 s after a move |
| a drain exits with 0; a fenced or revoked proxy with 1; nothing else exits | `ProcessExit` | exit statuses |

A long run is 900 flows in 30 s: inbound, internal and outbound; short, conversational, idle through the faults, bulk with a late reader; half-closed or aborted by either
side. Three threads inject faults at the same time:

- **Gateways:** killed, paused for up to 12 s, drained, all killed, all paused, all replaced at new addresses, and in every fifth seed all restarted with another sealing key.
- **Proxies:** paused, killed and restarted, drained, moved, replaced by another identity at the same address, duplicated, revoked.
- **Links:** up to 25% loss, duplication or reordering, and one-way partitions of a gateway, an endpoint or a pair. The kernel had no `netem`, so `nft` drops and duplicates, and a slow `htb` class reorders.

The seed also picks a cache of 4, 64 or 100,000 entries, an idle timeout from 20 ms, and a pool from 40 ports.

**Not checked:** storms (P4 only at 30 new flows a second), ECMP, XDP, the TUN agent, IPv6, hours of real silence, the "at once" of P6 (only the lease), that the bytes before
an abort arrive, and the tuples of the 1% of flows whose segments the capture misses.

## The checker can fail

`checker_tests.rs` breaks each rule in a correct record. Six faults were also planted in a scratch build of the product, one seed each, before the corrections below:

| planted fault | violations |
|---|---|
| the acceptor does not arbitrate tuples | 209 `SharedTuple` |
| endpoints ignore `Query` | 311 `Stalled` and `SlowRecovery` |
| endpoints ignore `Reset` | 210 `MissingReset` |
| `Unreachable` resets the flow | 33 `Broken` and `Stalled` |
| the proxy closes a failed connection without a reset | 90 `FalseEnd` |
| the proxy flips a bit in some reads | 6 `WrongBytes` and `Broken` |

## All runs

| runs | result | cause |
|---|---|---|
| 12 | 2 failed: a paused proxy died of SIGHUP | It happened as the shell that had started the check in the background exited, and never again under `setsid`. |
| 62, pinned to four cores at a load average near 90 | 58 failed: delays up to 14 s | Real-time processes held those cores, and the check's own 2.5 s sleep took 11 s. The limits stayed. Each run now prints its scheduling delay, which excuses nothing. Even so, no flow broke and no byte was wrong. |
| | 1 `Rerouted` | The capture took a `Relay` between gateways for a delivery. It now reads only what goes to endpoints. |
| 57 | 6 failed: `MissingReset`, all after another identity took an address | The rule was wrong, see below. The longest delay was 1,763 ms. |
| 82 | 3 failed: `MissingReset` | The same mistake in two more forms: the successor had left too, or the key was lost while the holder was gone. |
| 55 | 2 `MissingReset` | The sender was being fenced, and was reset when its proxy exited. The rule now allows that. |
| | 1 `DepartedAddress`: a segment 6.4 s after a crash | Probably held in the slow `htb` class, which kept its queue after the fault; not proved. Healing now drops the queue, and arrivals during the fault are not timed. |
| | **1 `SlowRecovery`: 2,200 ms, seed 8** | **Open**, see below. |
| 40, on `1e5c960` | 0 failed; the longest delay was 1,097 ms | 31,534 established flows, 153,947 timed messages, 11,436 reuses of a tuple, 1,803 writes on lost flows |
| 40, after the steering rewrite, with the stricter reset rule | 0 failed; the longest delay was 862 ms | 32,233 established flows |
| 40, after the last fix, `ff2b46f` | 0 failed; the longest delay was 1,112 ms | 31,596 established flows |
| 20, at `515e759`, on eight idle cores | 0 failed; the longest delay was 787 ms | |
| 40, at `8a788f8`, on four cores, two of them shared | **16 failed: `SlowRecovery`**, up to 5,395 ms | I had believed the manual's "two cores", and first suspected the proxies' new polling. |
| 20, the same | 1 failed, at 2,574 ms | The four cores were 95% busy. |
| 20, the same cores, with the product from before the polling and congestion control | 3 failed, up to 3,000 ms | As busy. So it is the check that needs more cores, and the manual now says so. |
| 40, at `8a788f8`, on eight cores | 0 failed; the longest delay was 825 ms | 31,592 established flows; the cores were 55% busy |

No run had a wrong byte, a false end of the stream or a shared tuple. No flow broke without cause, apart from the SIGHUP.

**The open case.** Three gateways died, and two of their three successors 0.7 s later, so five of six listed gateways were dead. One message from a backend took 2,200 ms on a machine that was not starved.
That fits resends at 0.2, 1.2 and 2.2 s, one gateway at a time. P4 counts from the first packet at a survivor, which the record does not show, so this may be no violation.
The same seed passed four other times. The limit stays, so the long form can fail on it. The search has since been [rebuilt](bugs/slow-search.md).

**The corrected rule.** That one identity has displaced another is known only to the gateways that saw both. After they restart, the old identifier is
unknown, which by design resets nothing, so its peers wait for `user_timeout`. The check had demanded 4 s. It now counts from the start of the identity's next process, and without
one it waits out `user_timeout` (45 s here) and demands the reset then. The corrections in the table changed a fault test after it failed; [the second reading](#second-reading-of-the-corrections) is below.

## Where the docs promised too much

All four are corrected in the docs. None needed a change of the product.

- **"A program resets its connection: the other sees a reset."** The RST is sent once. If a dying gateway or a link loses it, a peer that only reads waits for the keepalive, 2 h by
  default. TCP does the same. The last runs had 14, counted as "readers that missed an abort".
- **"A proxy is killed: a reset after `user_timeout`."** Only for a program that sends.
- **P1's assumptions** did not say that an endpoint must be able to learn of a running gateway.
- **P4** did not name the cases that the simulator exempts.

## Review of changed fault tests

### The outbound test in `bugs/outside-endpoint-loses-the-cluster.md`

**The change is justified, but the replacement alone was weaker than the promise.** The first test changed every address within 100 ms, without DNS, and let the idle outside end send first.
No sender can reach addresses that it cannot know, so that test was wrong, once the assumption is stated; it now is. But the replacement dropped the case that
P1 does cover: all addresses change *with* the documented overlap, and the idle outside server sends first. That is what `refresh_interval` is for. The independent check
does this (2.5 s of overlap, a 1 s interval), so the two together are strict enough.

**Probing an unlisted sender** (read, not tested):

- As first committed (`c9b0af6`) it was unsafe. Anyone could forge a `Syn` to an outside server, choose its session id, and so be a "sender that knows a session". `8139f50` closed that:
  a half-open flow no longer counts.
- An off-path sender now needs a live session id, or a blind guess of a 32-bit acknowledgment on its own forged flow while every listed gateway is suspected, or a guess of a token (about 1 in 2^42).
  **That is safe within the stated trust model**, at the strength of TCP's own handshake.
- The entry's "only to an endpoint that no real gateway answers" holds only for the start. A token is the time XOR one secret, and a `List` with a valid token counts from any source. So one probe reveals
  the secret, and its receiver can replace the list until the process restarts, also after the real gateways are back. For an outside server, one inside client could so capture the other clients' flows.
  The docs now say this. Tokens keyed by address and period would stop a past observer, but not a sender that has listed itself. That needs signed lists, which are not built. Tokens are [now keyed, and seeds overrule other lists](bugs/forged-gateway-list.md).

### Other changes

| change | verdict |
|---|---|
| `b47c6c6`: the sweep's pace, 5,000 to 3,000 flows a second for each core, while `storm` failed | Accepted with a reservation. The scenario does not fix the pace, every flow is still checked, and the storm and its limits are unchanged. But the sweep's recoveries get easier, and the commit message omits it. No run shows that 5,000 passes on an idle machine; one should. |
| the lab's endpoints write their records and then send themselves SIGKILL | Accepted. I/O stops first and no goodbye is sent, so the network sees a crash, and the evidence is more complete. Death always falls between two turns of the event loop; the independent check kills proxies from outside. |
| `d9252cf`: no wait at a gateway that failed during the recovery, or for an acknowledged FIN | Accepted: P4 counts from a *survivor*. |
| `b15f165`, `31402c6`, `42c344b`: P6 is timed from the successor's registration; two delays are allowed | Accepted: the lease still bounds every case. |
| `31402c6`: the healed phase gets 12 leases instead of 5 s | Accepted: it is no promise's bound, and the same commit makes the faults harder. |
| `62d3624`, `3ad86a5`: no short P5 deadline after a drop, or for a server that may have moved | Accepted: they remove only the short deadline. |
| `b15f165`, `201a0e3`, `67f320c`: lost probes, table overflows, repeated router outages and late duplicates from a dead gateway count as drops | **Looser than the lab's P4 rule**, which exempts only a flow whose own packet was dropped or whose holder was unreachable. The last three exempt *every* flow at that instant. Lost probes, shrunken tables and router outages are injected losses, which is fair. A late duplicate that delays a failover is a weakness of the agent, exempted and not fixed. It has since been [fixed](bugs/late-duplicate-revives-a-gateway.md), and the waiver removed. P1 to P3 are unaffected. |
| the simulator cuts an open-loop load to what a 2 kB window carries | Accepted from its description in `simulation.md`: a backlog that no fault caused says nothing about recovery. |
| `4d66169`: a longer drain in the readiness test; `e2899fa`, `9b254af`: flood and relay tests | As strict or stricter. |

## Review of congestion control

By a reader that wrote none of it, against the promises and the trust model. Its author fixed all six in `133bcac`.

| finding | shown by |
|---|---|
| Each `Unreachable` from a congested gateway postponed the resend, and a flow moves only at a resend. One that kept writing stayed for 52 s beside two healthy gateways. | `flow_that_keeps_writing_leaves_a_congested_gateway` |
| One gateway with late heartbeats refused its share of new connections, and the openers did not try another. | `connections_open_beside_a_congested_gateway` |
| The detector's score moved only with samples, so a gateway that then lost every heartbeat stayed congested for ever. | reading |
| One credential could fake congestion at every gateway, with a hundred heartbeats. | reading |
| A forged SYN to an outside server could set its congestion and cluster-size flags. | reading |
| The detector's threshold counted departed identifiers. | reading |

A flow still needs about 10 s to leave a congested gateway that cannot reach its holder. The other changes to tests and to the lab in those commits only add cases or rename, with three exceptions, all accepted:
the lab's lease follows the heartbeat period above 2,000 endpoints, which is P6's own bound; an endpoint that stops during a counted burst leaves its share to the others, and the count is still enforced;
and `storm-no-fault`, a reference and no fault test, spreads its burst over four gateways.

## Second reading of the corrections

By a reader that wrote neither the check nor the corrections, from the code and not from new runs.

| correction | verdict |
|---|---|
| The capture ignores `Relay` between gateways. | Accepted. P2 is about what reaches an endpoint. |
| After another identity takes the address, the reset is due at `user_timeout`. | Accepted. It is the lab's P5 rule for `replace`, and the reset is still demanded. The fast reset by a gateway that saw both identities is now held only by the two tests that P6 names. |
| A reset is timed from the next process of the identity, and a fenced sender's from its exit. | Accepted for the peer, **but wider than its reason.** `is_reset_in_time` takes the latest evidence of *every* life of either identity that ended before the reset, not only of the flow's own two processes. A reset that is already overdue is excused if the successor then fails too, or by a later `replace`, for up to 45 s. A missing reset is still caught. It now counts only faults that begin before the deadline so far. |
| Healing drops the slow queue, and arrivals during that fault are not timed. | Accepted with a reservation. The capture sees arrival and not departure, so the rule was wrong under delay. But the cause of the one failure was never proved, and P6's address rule is now blind during one network fault in seven. |

No correction touches the rules for bytes, ends of streams, tuples or P1. `checker_tests.rs` still breaks the reset rule with and without evidence.

## Review of the overload tests

By a reader that did not write them. Three limits of new tests were changed before they were first committed.

| change | verdict |
|---|---|
| the search among dead gateways: 500 to 600 ms; the drain with short queues: 50 to 100 s | Accepted. They were drafts of tuning goals, not promises, and both tests still demand that no flow breaks. |
| a returning path is found within 500 ms: the outage went from 20 s to 2.5 s | **Weaker, and a real loss.** After a long outage a flow now finds its path only at its next, backed-off resend. That is the price of ending the congestion collapse. No promise bounds it, since P4 starts at a packet that reaches a survivor, and the test of a path that returns 3 s before `user_timeout` is unchanged and passes. |

## After shedding at endpoints

| build | machine | result | longest delay of a seed: median / max | scheduler delay, max |
|---|---|---|---|---|
| `45812b5` | ten cores, with simulations on the other 22 | **20 of 40 failed**, all only by slow recovery | about 2 s / 5,797 ms | 299 ms |
| `45812b5` | ten cores, beside the next row only | 40 of 40 | 256 / 1,322 ms | 45 ms |
| `62f9475`, as a control | ten other cores, at the same time | **39 of 40** | 352 / 942 ms | 54 ms |

I had shared the machine to save time. The second run was to tell a regression from that, so it had the old build beside it. The old build was not run on the busy machine.

In the control's failure, seed 2, one flow was reset. All three gateways were killed while an identity ran in two processes. Each new gateway registered the old process 140 to 220 ms before the new one, and the flow wrote in
that time. That matches the documented exception to "one identity runs in one process at a time", which the new build shares. The check is left as strict as it was.

## Plain peers, TUN agents, XDP and NATs

By a reader that wrote none of protocol 2. The topology above is now called *loopback*, and keeps its seeds. The *routed* one gives every host a namespace behind one router, and reuses the
scripts, the checker and the faults, except reordering. It covers XDP, the TUN agent and ECMP for plain peers; the rest of "not checked" above still holds, and so do anycast and group credentials.

| promise | how it is checked |
|---|---|
| P1 to P5 for plain clients and plain servers | The router follows `/ready`. A plain flow must outlive the loss of the sealing key. Its delay counts from TCP's first retransmission after an outage or a stale route. Its reset is held to `holder_timeout`, not to the 5 s of a warm gateway. |
| A TUN agent that restarts with its state file keeps every flow | That restart excuses no reset. |
| Flows survive any NAT, and a push arrives within the keepalive interval plus 8 s | The NAT draws a port for each destination, and forgets all mappings every 0.3 to 8 s. |
| XDP behaves as a worker does | Two of three gateways use it. A run in which it forwards nothing fails. |

### Rules that changed

A second reader, who wrote neither the check nor these changes, gives a verdict on each below the table.

| old rule | why it was wrong | now |
|---|---|---|
| A server connection that is reset before its first byte is a broken flow. | `serve` now connects before it answers a SYN. | The *client* is judged instead: a reset needs a refusal in its proxy's log, or an endpoint fault. Before, any such client counted as refused. |
| A flow is live and sealed from the server's accept. | The same. | From the server's first read. |
| Another key under the same id must reset flows. | A gateway's own wrong key is no evidence. | For 1 s with that key, no flow may be reset. Then the key is retired, and the old limit for resets applies. |

| change | second reader's verdict |
|---|---|
| the client is judged, not the unnamed server connection | Accepted. It is stricter for clients, all of which counted as refused before. Two gaps remain: any earlier fault of *any* endpoint excuses such a reset, as it did for the server's end, and a suppressed log line of any kind explains one client. Both concern only flows whose first byte never arrived. |
| live and sealed from the first read | Accepted. The accept now precedes the arbitration of the tuple, so the old rule was wrong. P3 loses only the time until the first read, and a second flow on a tuple still overlaps the first one's later writes. |
| another key under the same id resets nothing | Accepted, and stricter: `key_loss_time` is set only after that second, so a reset within it is `Broken`. One second is short, so few flows write in it. The scripted module `wrong_keys` holds 10 s. |
| a plain flow's delay counts from TCP's first retransmission after a stale route (`4d4316c`) | Accepted for P4, which excludes packets lost at a failed gateway. It is wider than its reason: a stale route excuses every plain message that overlaps it, also one that the router sent to a live gateway. That adds at most about 1 s and twice the router's delay, and touches no rule but `SlowRecovery`. |

### Faults found

| seen | cause | state |
|---|---|---|
| In 4 of 20 seeds, devices behind the NAT lost their flows at a replacement of the gateways. | With its seeds gone, a device's list refresh never reached a gateway. Without a NAT, a new gateway's packet hides that. | Fixed; the module `list_refresh` |
| Pushes took 14 to 16 s. | The keepalive tried one gateway for each doubling wait. | Fixed; now at most 2.4 s |
| One message never arrived after a restart of its agent. | Probably [this](bugs/restored-flow-ignores-older-data.md). | Fixed |

### My wrong guesses

- **A P4 regression.** Nine of 20 seeds had delays of up to 6.3 s, and `a584a08` had 0.5 s. But I had run 20 seeds in one process on a busy machine, and the control three. Side by side, both failed the same seeds.
  One process for each seed ended that starvation.
- **Plain flows that stalled in XDP.** The router's veth passed on unfinished checksums, as the manual warns.
- **Idle flows that stayed unreachable.** The router's duplicates bypassed its NAT, which I infer told the device that it had none. 1,500 simulated runs with duplicates showed nothing.

### Runs

All on a 32-core VM with a load average of 50 to 95, in the development profile with XDP. Earlier runs had the harness faults above.

| build | loopback | routed |
|---|---|---|
| `150ba5e` | | 13 of 20 |
| `7bda1fa` | 18 of 20 | 15 of 20 |
| `46501ff` | 20 of 20 | 33 of 40; five failed only by plain delays, before stale routes were recorded |
| `c82ecd6`, with the fix for restored flows | | 39 of 40 |
| `f126b17`, other seeds | 19 of 20 | 39 of 40 |
| **`47540fe`**, seeds 0 to 39 | **38 of 40**, 31,416 flows | **38 of 40**, 31,696 flows |

In the last row no flow broke, stalled, was rerouted or saw a wrong byte. The median seed's longest delay was 0.3 s. Four seeds missed a time limit, and the limits stay:

| seed | miss | cause |
|---|---|---|
| routed 18 and 22 | one message each, 2.2 and 2.1 s | It was written while its TUN agent was down. The restarted agent does not prompt Linux, whose timer has backed off. P4 counts only from a packet at a gateway. |
| loopback 5 | one message, 3.0 s | Unknown. Its backend was cut off for 4 s, and then all gateways were replaced. It took 3.2 s on `7bda1fa` and 1.5 s on `46501ff`. |
| loopback 24 | two resets after 4.6 and 4.7 s, against 4 | Unknown. The sealing key was retired, and two of three gateways were paused. It also failed on `f126b17`. |

The causes, found later:

- **Routed 18 and 22.** The restarted agent now ends Linux's backoff with ICMP "no route" errors, which RFC 6069 defines for this. No ACK can do it: Linux restarts its timer only for one that advances.
  Making the device drop with an error while no agent runs would prevent the backoff, but a detached TUN device reports success. Test: `restarted_agent_ends_the_backoff_of_its_sockets`.

Of 43 scripted reproductions of faults of `a584a08`, 42 pass on `47540fe`. The other needs connections to open while the only gateway has a retired key. With a healthy gateway back after 5 s,
none of its 50 flows is reset, but the last one opens only after 12.5, 13.2 and 21.8 s in three runs, which exceeds that script's 10 s.

## Key rotation, and the last runs

The list of promises lacked one of the manual's: no key rotation breaks a connection. Routed seeds from 40 on now rotate the sealing key, half the time with the cluster secret, while all other faults continue.
Still not checked: anycast for agents, group credentials, IPv6, storms, and a running inside endpoint that changes its address.

Release builds with XDP, 20 seeds at a time in one process each, on a shared 32-core VM at a load average of 10 to 110:

| build | loopback 0 to 39 | routed 0 to 39 | routed, with rotations |
|---|---|---|---|
| `8a43048` | 38 | 40 | |
| `7bcf882` | | | 76 of 80, with 75 complete rotations |
| `15c7da1`, only the seeds that had failed | 2 of 2 | | 6 of 7 runs |
| `3ff7730` | 38 | 38 | 19 of 20 |
| **`cccf10e`** | **40** | **40** | **20 of 20** |

The last two builds differ by one unrelated fix, so the clean run is partly luck of timing. It had 78,443 flows, and its longest delay was 1,713 ms.

| seed | seen | cause | state |
|---|---|---|---|
| loopback 6 | **Two live flows were reset.** | After a pause beyond a lease, a gateway registered a process that it had already fenced, 2 ms before its successor. | Fixed in `90061b1` |
| loopback 5 | A message took 3.1 s, as in two earlier runs. | Probably its flow kept its backoff after a partition. | It took 69 ms at `15c7da1`. |
| loopback 14, 22 | **A server read the end of an empty stream, not a reset.** | `serve` was killed as it connected. It set `SO_LINGER` only after the connect. | Fixed: it is set before the connect. |
| routed 7, 55 | Resets came up to 17 s after `user_timeout`. | A restarted TUN agent starts that timeout again. | Fixed, [below](#the-timeout-across-a-restart). |
| routed 90 | A plain client took 7.6 s to repeat a segment. | Probably its 4 s handshake: the SYN-ACK echoed the first SYN's timestamp, which inflates the client's round-trip time. | That echo is fixed in `d72fda6`. |
| routed 31, 51, 72 | A plain flow's message took 2.3 to 3.9 s beyond the retransmission that the check expects. | Unknown. The machine was starved, with gateways taking seconds to start, which may have raised Linux's timeout. | Open; the limit stays |
| routed 67 | Three plain flows were unfinished. | Probably the check's own: it ended at about 48 s, and by calculation their next retransmission was due at 53 s. | `c625526` waits for a plain peer with undelivered bytes. No rule changed. [Reviewed](test-review.md#a-third-reading). |

### The timeout across a restart

At `47b70b6`, 59 of 60 seeds passed at a load average of 80 to 160. Routed 55 failed again: a write at 19.6 s was reset at 73.0 s, which is `user_timeout` after its agent's restart at 28.0 s.

| option | verdict |
|---|---|
| Write the start of each wait to the state file. | Rejected: a write on the packet path. |
| `tcpi_last_ack_recv` alone | Rejected: it includes the idle time before the write, and would end live flows early. |
| Sum the socket's expired retransmission timeouts, from `sock_diag` | Chosen. It is a lower bound, and costs nothing before a restart. |

That time includes the agent's own downtime, so a flow keeps at least a quarter of `user_timeout` to get an answer. The 5 s that follow a pause would be too short for a search among 40 gateways.
The bound is too low after two restarts, since the first undoes the backoff, and is missing behind the host's NAT. Those resets stay late.
My first version covered only confirmed flows, and the new test, `restarted_agent_continues_the_user_timeout_of_unanswered_flows`, failed with the old 18 s for 12.

### A restored handshake took another backend's flow

After those fixes, 139 of 139 seeds passed, and then 39 of 40 at `09a4b9a`. In routed 130, **a live plain flow was reset, and two stalled for 107 s.**

Their SYNs had waited at a paused TUN backend, and their retransmissions had connected to other backends. The paused one then made half-open flows, and was restarted with its state file. A restored plain flow claims every
acknowledgment until its TCP has sent a segment, and a half-open one sends none. So it won each later lookup, until its own timeout.

A restored handshake now claims only the acknowledgment of its saved SYN-ACK, and resends that. `restored_handshake_does_not_claim_the_connection_of_another_backend` hung for over 45 s before, and passes.
The simulator has no state file, so no seed of its own could find this.

### A restored established flow did the same

Found by reading: such a flow claimed 2^25 numbers on each side of its own, for as long as it lived. If its client had vanished without an RST and reused the tuple at another backend, one connection in 64 was claimed wrongly.
`restored_flow_does_not_claim_the_connection_of_another_backend` does that 600 times, and failed.

| option | verdict |
|---|---|
| Answer `Uncertain` for the margin. | Rejected: a gateway then delivers nothing. With lost ACKs in both directions, each end would ignore the other for good. |
| Narrow the range at the socket's first pure ACK, whenever that comes. | Rejected: it gives `SND.NXT` only. The agent may be suppressing the retransmission that would show `SND.UNA`. |
| Take `SND.UNA` and `SND.NXT` from the socket dump at the start. | Chosen. It is exact, and the dump was already made. |
| Behind the host's NAT, take them from the challenge ACK that the agent already requests. | Chosen, if it is the first segment. A segment outside that range still counts if its sequence number is exact, since data may have been in flight. |

If a translated socket sends data first, the range is still guessed. The sequence number must now lie within 2^25 as well, which by calculation leaves one connection in 4,096. An exact range would need a state write on the packet path, or a socket in another namespace.
My first version of that check also rejected ICMP errors, which have no such number, and an existing test of a narrow hop stalled.

A second reading found the same guess without any NAT. The dump has no byte counts for a socket in TIME_WAIT, or for an orphan in FIN-WAIT-2, and its first ACK was not used. Its client need not have vanished, since it may reuse a closed tuple.
Any socket's first segment now sets the range if it is a pure ACK. `restored_time_wait_claims_only_its_own_sequence_numbers` timed out before, and passes.

## The last checks of 0.3.0

All at `1750912`, in release builds with XDP, on a shared 32-core VM at a load average of 40 to 80. Between the fix above and that commit, 80 of 80 seeds had passed.

| check | result |
|---|---|
| this check, loopback 0 to 39 | 40 pass; 31,261 flows; longest delay 1,102 ms |
| this check, routed 0 to 59 | 60 pass; 47,562 flows; 14 complete rotations; longest delay 616 ms, and 2,301 ms for a push |
| the soak, on four cores that other runs also used | Passed. Of 912,000 flows none broke, and 4,850 were reset with their backends. P4 was waived 5,054 times for an unavailable end. Gateways 0 and 1 peaked at 14.3 and 14.5 MiB, and three sampled short-lived ones at 12.9 to 14.1. The endpoints' growth was not sampled. |
| planted faults | 14 of 14 caught, each by a named test |
| fuzzing, 11 targets | The first run was paused for minutes, and eight targets reported a timeout. Each of those inputs replays in at most 10 ms. A second run of 150 s, not paused, found nothing. |
| 19 scripted reproductions of faults of `a584a08`: devices, fleet and overload | All pass. At 1% loss and 60 ms the built-in TCP moved 80.5 to 85.3 Mbit/s, and BBR 89.2 to 91.3. |

From a fresh clone of `165dea2`, these ran as written: both `cargo install` commands, the demo, the README's trial, `plain-demo`, the package's build and installation, the library's examples, the lab's first commands, and the pages for operations, clouds and PostgreSQL.
Not run: `systemctl`, the commands of the ECMP page and for Wireshark, which tests cover in part, and the lab on several hosts. The demo printed a negative cost for its storm, which `9f091e9` corrects.

### The guides at `263c9b3`

A model ran them from a fresh clone, in network namespaces. Paths, and addresses that stand for other machines, were replaced.

| page | what ran |
|---|---|
| README | the demo, the trial with all three gateways killed during a download, `plain-demo` |
| Operations, PostgreSQL, Clouds | every `sh` block, unchanged |
| Installation | both `cargo install` commands with `--root`, completions, the package, and [the units in a VM](systemd-trial.md#repeated-with-xdp) |
| Agent, Endpoints, NATs, Plain peers, Migration | the agent's four roles, `lookup`, `status`, `cleanup`, the outbound proxies, the three examples, `advertise` with a masqueraded device, plain flows in both directions, `--test plain` |
| Configuration, Monitoring, Runbook | every command, example file and admin path, the Prometheus file, `tshark` on a real capture |
| ECMP, XDP | the static route, BIRD through a kill and a drain with and without XDP, and the tests of both pages, XDP's with the fixes below |
| Lab | `run`, `run --xdp`, `check`, `host` and `merge` in two namespaces, `configure` |

| what failed or misled | change |
|---|---|
| A gateway with XDP did not start on Linux 6.1 or 6.12. | [Fixed](systemd-trial.md#repeated-with-xdp). |
| An idle gateway with `[plain]` warned of `unsupported_packet`. The packets were its own kernel's router solicitations. | It ignores IPv6 multicast on that device. |
| `pumice explain` described paired pooling for a flow to a service. | Only for outbound flows. |
| `sudo -E cargo test` found no `cargo`, since `sudo` resets `PATH`. | The page says to run it as root. |
| The package has no XDP, and no page said so. Two example files lacked a key. The runbook's advice for `unsupported_version` contradicted the changelog. | The pages are corrected. |

Not run: `rustup component add` and `apt-get install postgresql`, since both were installed; `--open` of `cargo doc` and Wireshark's window, for lack of a display;
the test of 3,000 hosts, which needs eight idle cores; `lab configure --run`; and Migration's steps on HAProxy and DNS. `cargo test --workspace` and the whole of `.ci/xdp` were left to CI.
After the fixes, Operations, PostgreSQL, Clouds, Agent and ECMP ran again at `27a757b`.

## Many seeds in one process

At `438abfb`, 20 routed seeds ran at a time.

| processes | cores | seeds that fail | longest delay outside the NAT |
|---|---|---|---|
| one | 8 | 35 of 60 | 12.5 s |
| one | 32 | 4 of 20 | 3.0 s |
| one for each seed | 32 | none of 60 | 0.6 s in the same 20 |

In one process, the check's own steps took seconds: it recorded a reset 1.4 s after the proxy had logged it. So its delays say little about the product, and the manual now gives each seed a process.
One failure was no delay. Seed 18 lost two flows, which led to [a real bug](bugs/neighbour-denies-a-flow.md).

## Version 0.3.1

At `2ae139a`, seeds 30 to 49 ran in both topologies, one process each and all at once. Five of the 40 runs failed, each only with `MissingReset`. At `438abfb`, 60 seeds of each had passed.

| seeds | what happened | cause |
|---|---|---|
| routed 31, 38, 46 | A device's TUN agent restarted without its state, and the backends' ends of its flows were reset only at `user_timeout`. | The check gives each process another state file, whose path is part of the socket's identity. So the restart counts as a reboot, which is a known issue and slower than in 0.3.0. |
| routed 34, loopback 39 | Four flows and one flow completed normally, although the checker expected resets. | Not traced. They were accepted at 5.8 and 5.9 s, probably while the gateways had the wrong key, and outlived its replacement. |

A rolling upgrade from `e52f8e1` passed routed seeds 40 to 47, except 46, which failed in the same way.
