# Reusing an egress port at once

## Problem

A TUN agent kept a public port for as long as Linux had the socket, which is 60 s after a client closes first, and every endpoint kept it for a further second. A block of 4,032 ports so carried 67 connections a second to one server, even one at a time, where Linux's NAT refuses none.
A port that did come round could meet the server's TIME-WAIT. Each socket's sequence numbers and timestamps start from a hash of its inner tuple, so half of such SYNs were below the former connection's. The server answered with an ACK, the host with an RST, and the SYN was repeated after a timeout. With `tcp_rfc1337=1` the server ignores that RST.

## Options

| option | verdict |
|---|---|
| Free the port early, and keep the socket's numbers, as Linux's NAT does | Half of the SYNs collide. A late segment of the old flow could also fall in the new one's window. |
| Derive the numbers from the public tuple and a clock (RFC 6528) | No state, but a flow that sends faster than the clock overtakes it, and two flows in one millisecond have equal timestamps. Not built. |
| One sequence space for all ports toward a server | Over 2 GiB within a TIME-WAIT puts a new SYN behind an old flow again. Not built. |
| **Remember each closed port's last numbers, and continue above them** | Exact. The offsets are those of a SYN cookie's splice, which the stored record of 0.3.1 already has, so a restart or a rollback keeps such flows. |

A pool for each server hands out unused ports first and then the longest closed. Ports that have been closed for two generations of 2 minutes come before unused ones, so a pool's size follows the recent flows and not the block.

- The distance from the former flow is a secret 16 bits. With 20 bits, one busy port would wrap its sequence numbers in seconds.
- That distance alone was too short. A late copy of the former SYN leaves a request at the server, and Linux answers a new SYN within its window with an RST: an independent test had 8 of 8 connections refused, against none behind nftables. The distance now starts at 65,536, where the server answers with an ACK, and the host resets the request.
- A restarted endpoint has no numbers, and takes them from the ACK of the server's TIME-WAIT. Anyone can forge that ACK, and would then know the new sequence number to 16 bits. So that distance has 30 bits, and a flow takes one such ACK.
- The first version kept the port of an aborted flow until its RST was confirmed. After a restart that could be every port of a small block, for minutes. The new SYN draws a challenge ACK from a server that still has the old connection, and the answer resets it, so nothing needs to wait.
- The host's own TIME-WAIT would use up its 28,232 local ports in 14 s at 2,000 a second. The agent resets that socket when its public port is taken.

## A plain client's reused port at a TUN backend

The kernel's TIME-WAIT answered the SYN with an ACK, the agent reset it, and the client waited 1 s to repeat its SYN. Writing the SYN again is not enough under `tcp_rfc1337`, and a second ACK cannot be awaited, since Linux sends one in 500 ms.
Shifting the client's numbers would need a new stored field. Instead the agent writes a SYN above the old numbers, which ends any TIME-WAIT, resets that request, and writes the real SYN, all at once.

## Measurements

One host with a block of 256 ports, two gateways and a server with `tcp_rfc1337=1`, in network namespaces. Eight blocking clients offer 2,000 connections a second for 20 s, each with one request, and stop after 25 s. The build was at opt-level 1, on 32 cores with a load average of about 50. Each row is one run. The time is from `connect` to the answer.

| endpoint | closes first | completed | failed | duration | median | longest |
|---|---|---|---|---|---|---|
| agent, 0.3.1 | server | 348 | 1,917 | 25 s | 4.5 ms | 12 ms |
| `connect`, 0.3.1 | server | 5,120 | 34,880 | 20 s | 0.8 ms | 10 ms |
| agent | server | 40,000 | 0 | 20.0 s | 1.3 ms | 105 ms |
| agent | client | 40,000 | 0 | 20.0 s | 2.2 ms | 29 ms |
| agent, server without timestamps | server | 40,000 | 0 | 22.1 s | 1.5 ms | 36 ms |
| `connect` | server | 35,282 | 0 | 25 s | 4.3 ms | 39 ms |
| `connect` | client | 30,959 | 0 | 25 s | 5.2 ms | 68 ms |

The last three rows fell short of the offered rate without a refusal or a repeated SYN. Runs with 32 clients at a load average of up to 200 completed 990 to 1,480 a second, with no failure and at most 252 ms.

For `connect` the limit was the load generator: eight blocking clients at 5.2 ms cannot exceed 1,540 a second. A later generator in C had 64 threads, and timed each of 30,000 connections from its place in a schedule of 2,000 a second. The site and the build were as above. Every run took 15.0 s, and no connection failed.

| endpoint | closes first | scheduling | load average | median | 99th percentile | longest |
|---|---|---|---|---|---|---|
| `connect`, 3 runs | client | ahead of other work | 42 to 61 | 1.4 to 2.8 ms | 6.7 to 13.5 ms | 22 ms |
| `connect`, 3 runs | server | ahead of other work | 49 to 65 | 2.1 to 6.4 ms | 13 to 44 ms | 56 ms |
| `connect`, 2 runs | client | normal | 81 and 105 | 4.3 and 10 ms | 35 and 695 ms | 754 ms |
| `connect`, 2 runs | server | normal | 87 and 93 | 6.7 and 6.2 ms | 95 and 1,241 ms | 1,298 ms |
| agent, 1 run | client | normal | 89 | 5.4 ms | 35 ms | 51 ms |

The two runs with long delays were not analysed. Such delays did not recur once the processes had priority.
