# Linux's TCP above the agent

## Problem

The agent was written against our own TCP, which matches on the session id, never repeats a SYN-ACK on a timer, acknowledges within 20 ms and resends
on request. Linux does none of these, and cannot be changed. `crates/pumice-tun/src/` makes up each difference with segments alone.

[Accepting a flow](tun-accept.md), [the host's faults](bugs/tun-host-assumptions.md) and [the storm](tun-speed.md) later changed the handshake, netlink and the loop.

All numbers are from a 32-core VM shared with other builds (load average 25 to 80). That makes throughput vary by 2x between runs, so every
comparison alternates its paths.

## Differences, and what was chosen

**SYN-ACK retransmissions.** Linux repeats a SYN-ACK five times, which would amplify a spoofed SYN. Only its first one is forwarded. A repeated SYN is answered
from the stored header and never shown to the kernel, because under SYN cookies the kernel would pick another sequence number.

**A half-open flow that Linux forgets** (63 s by default, 1 s at worst), while the opener is established and its final ACK keeps getting lost.

| option | verdict |
|---|---|
| Repeat the SYN to keep the request socket alive | Rejected unbuilt: a timer for each spoofed SYN, and it cannot extend a cookie. |
| Pass the ACK, and replay the SYN if a reset comes back | Rejected unbuilt: the same reset comes from a connection that was accepted and aborted, so a request could run twice. |
| If the final ACK is over 0.9 s late, replay the SYN *first* | Chosen. The kernel has had nothing but the SYN. If it picks a new sequence number, the flow keeps an offset for life. |

The replay fails, with a reset, if the kernel now offers another window scale, as when it has switched to cookies.

**Resets.** Linux accepts a reset only at the exact sequence number, which a restarted agent does not know. `SOCK_DESTROY` needs a kernel option and reports
`ECONNABORTED`. Instead the agent sends its best guess and an out-of-window probe, and answers any segment of a failed flow with an exact reset.

**Resends.** Keeping every unacknowledged segment would duplicate the send buffer. The agent keeps the last one, like a tail loss probe: its SACK makes the kernel
retransmit the rest. In 20 gateway kills with 16 flows taking turns, the slowest request took 36 to 39 ms, against Linux's 200 ms timeout.
In another run, with 9,900 flows and a load average near 80, two of four kills took 208 and 214 ms. That looks like the kernel's timer, but it did not
recur in those 20 kills and the cause is not known.

The first test of this passed with resends disabled. It raised `rto_min` on the main table's route, which the agent's own policy rule bypasses.
Planting the fault showed it. Planted faults in SYN-ACK suppression and in the socket check failed their tests at once.

**Delayed ACKs.** The first guess was that the round-trip estimate would absorb Linux's 40 ms ACK delay. It does not, since fast exchanges pull it down
again: 30 slow answers among 1,200 fast ones caused 30 resends and 30 moves. A route with `quickack` would add an ACK to every exchange. An empty probe
is answered only once in 500 ms. So after 10 to 20 ms without an ACK the agent repeats one byte that the kernel has already acknowledged, and hides
the D-SACK. The same script then caused 0 and 0.

**Freeing a tuple.** A dump walks the whole hash table and can miss a socket while it changes, so the agent makes exact lookups, 64 in a system call: at once
when a flow ends, then at doubling intervals, and for open flows once a minute after the 130 s in which a cookie is valid. A kernel without TCP diagnostics answers
"no such socket" to every lookup, so one dump at the start must succeed. Of 9,900 closed flows, the passive side had freed all within 3 s and the side in TIME_WAIT after 65 s.

**Routes.** A route for each public prefix would repeat the gateways' configuration on every backend. A rule on the source address needs none. Its danger,
found by review and not by a test, is an inner address that the host already uses: the rule would take all of its traffic, and the start would reset its sockets. The agent refuses that.

**Netlink** requests are written out, as there are eight of them. The `netlink-packet-route` and `netlink-packet-sock-diag` releases need different major versions of their core crate.

**Path MTU.** No code was needed. Linux sets DF on UDP, caches the ICMP error for the destination and then fragments, and `SendBatch` already retries a refused GSO run
singly. Tests confirm it for both underlays after the gateways' route caches are flushed. Shrinking segments when ICMP is filtered too is not built.

## Threads and speed

The agent is one state machine, so threads share a lock, and read and write outside it. TSO packets are split under the lock, and received
segments are merged before the write. The kernel steers a flow to the queue that last took one of its packets, so one writer on queue 0 would pull every flow there. Each flow
is written to the queue that it was last read from.

| Gbit/s, three runs, MTU 1,500 | 1 stream | 4 streams |
|---|---|---|
| 1 queue, one thread | 4.33, 3.82, 4.04 | 4.30, 3.77, 3.20 |
| 4 queues and a receiver | 5.20, 5.10, 4.62 | 9.33, 7.68, 6.98 |
| 1 queue, inside client | 7.27, 6.29, 4.92 | 6.45, 5.52, 6.21 |
| 4 queues, inside client | 6.78, 7.26, 7.69 | 9.55, 9.37, 10.81 |
| wireguard-go of 2025, with offloads | 3.14, 3.78, 3.13 | 3.54, 4.00, 3.50 |
| boringtun | 0.15, 0.23, 0.18 | 0.20, 0.25, 0.21 |

- The worst runs, at a load average of 40 to 60, gave 1.89 to 2.25 with one queue, and once 2.70 beside wireguard-go's 3.05.
- Debian 12's wireguard-go is from 2022, has no offloads, and gave 0.25 to 0.52. Against it the gain looked like 7x, so the current one was built from source.
- The aim was twice WireGuard. It is met on four streams with four queues, and about met for an inside client. **One outside stream reaches only 1.2x to 1.6x**, on half the cores.
- A profile of that case shows `skb_segment` in the sender and one `recvmsg` for each datagram in the gateway, whose outside socket has no GRO. The inside rows
  are the same path with GRO, which is thus worth about 1.5x. It stays off because the lab's devices must be received one datagram at a time.
- The offloads were there from the first version, so their own gain was not measured.

The aim for the round trip was 100 µs above the extra hops. On one core the agents add 65 µs (108 against 44). When cores are idle they add about 350 µs
(550 against 200), **which misses it**: four more wake-ups, each as slow as the relay's own. With `busy_poll` in agents and gateways the whole round trip is 148 to 185 µs.

## A racy test, and its second reading

`new_socket_on_an_old_tuple_gets_a_new_session` could fail when the old flow's last ACK died with the agent: the server retransmitted, and was reset before the test's stale write.
A model that wrote none of the three changes read them.

| commit | change | as strict as before? |
|---|---|---|
| `f27715c` | accepts a reset at the write as well as after it | **No.** It also passes if the old flow is reset before the new one exists, so that the two never share the tuple. |
| `a222ce3` | waits until the server's send queue is empty before the kill | **Yes.** It adds a precondition, and changes no assertion or timeout. But it left the weaker assertion in place. |
| `bdb40e8` | restores the original assertion, and waits until the old socket is gone | **Yes.** |

The wait of `a222ce3` cannot pass vacuously. The third field of `ss -Htn` is Send-Q, the old flow is the backend's only connection, and an empty output times out. The kill, both restarts
and the final exchange are unchanged. The old flow is now always idle when its tuple is reused, which is the case that the test names. **Verdict: with `bdb40e8` the test is as strict as the original.**
It does not cover a retransmission at that moment, and never did so reliably.

With [NAT traversal](nat.md), a restarted client agent probes its flows, and may do so before its first socket check. The old server then answered and was rightly reset, but before the stale write: 15 of 200 runs failed, each after such a probe.
Checking every socket before the first probe would lengthen a restart, and would lose a useful reset. So the test now drops that probe at the server's host, and changes no assertion. [A second reader](test-review.md#a-fourth-reading) found it as strict.

## Connection tracking reaches TIME_WAIT early

Behind the host's NAT, `half_closed_flow_outlives_a_restart_with_its_fin_in_flight` had its server reset in 5 of 8 runs under load. In each captured failure the server had retransmitted its FIN and then its data.
Connection tracking takes a second FIN for the peer's, and the next ACK for the last one, so it was in TIME_WAIT while the socket was in FIN-WAIT-1. The agent took that for a finished close, and released a live flow.
The check every 60 s could do the same without a restart.

That state now ends no flow, and the agent requests no challenge ACK in it, since the SYN would replace the entry. The cost is that a translated flow whose close an earlier process saw in part stays until its entry expires and the next check, up to 3 minutes by default.
