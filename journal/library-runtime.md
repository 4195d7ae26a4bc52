# The library's runtime, and one stream beside HAProxy

## Problem

`Stack` is single-threaded and sans-I/O. The library must give it a socket, timers and any number of
tasks on any threads, without a lost wake-up. One stream through it, and through the proxy pair,
should cost about what Linux TCP through HAProxy costs.

## Structure

| option | why or why not |
|---|---|
| **one mutex around the stack, and a driver task** (chosen) | A read or write copies straight between the caller and the TCP buffers. A waker is stored under the lock that events are dispatched under, so none is lost. |
| a driver thread with channels | Not built. It adds a thread wake-up in each direction, and the measurements below show that wake-ups are nearly all of a round trip. |
| flushing inside `write` | Not built. On the proxies' single thread, waking the driver is a queue push, and it lets the writes of one turn share datagrams. In a profile of round trips the kernel has 83% of the time, and the code of both proxies together 8%. It might still help a writer outside the runtime's workers, which was not measured. |

- The socket is registered for reading only. A tokio `UdpSocket` also asks for writability.
- A short `recvmmsg` clears the readiness, so no call is spent on `EAGAIN`.
- The timer is only moved earlier. A round trip does not touch the timer wheel.
- The relay holds no bytes. It writes to the socket from the TCP receive buffer, and reads only as much as the send
  buffer takes. An idle connection has no buffer, and after a reset the copy can be resumed to deliver the bytes that
  came before it. A cancelled copy loop with its own buffer would have left a hole in the stream there.
- Local sockets have `SO_LINGER` 0 until both directions have ended. Without it, the kernel would send a clean FIN for a
  killed proxy, and a truncated download would look complete.

## Method

`cargo bench -p pumice-cli --bench stream`: loopback, one stream, every byte checked, paths in turn. HAProxy 2.6.12 in TCP mode with
one thread and default buffers; kernel TCP is BBR. The 32-core VM had a load average of 20 to 42 from other work, so
the noise is about 25%. Figures are the median (lowest to highest).

The first unpinned runs looked random: 50 µs or 250 µs for the same binary. They fit two modes. When all of a path's processes
are on one core, a round trip is the sum of their work, which `taskset` reproduces. When they are spread, each hop wakes
an idle virtual CPU, at 30 to 60 µs. So work is compared on one core, and latency both ways.

## Where the time goes

On one core, 5 rounds:

| path | processes between the programs | Gbit/s | CPU s/GiB | round trip p50, µs |
|---|---|---|---|---|
| Linux TCP | 0 | 14.8 (13.6 to 15.3) | 0.57 | 19 (18 to 20) |
| HAProxy | 1 | 5.9 (5.2 to 6.6) | 1.44 | 48 (44 to 51) |
| library | 1 | 5.1 (4.4 to 6.0) | 1.69 | 52 (49 to 54) |
| three HAProxies | 3 | 3.4 (3.1 to 3.7) | 2.46 | 107 (103 to 111) |
| proxy pair | 3 | 3.1 (2.5 to 3.4) | 2.67 | 108 (101 to 116) |

**Round trips.** Each process in the path costs 29 µs, whether it is ours or HAProxy. That is the floor for sleeping
processes here. The worst gap, the proxy pair at 2.3 times one HAProxy, is its three processes, and
no change to our code's speed can close it.

**Throughput.** The library copies a byte 9 times (3 in the sender, 3 in the gateway, 3 in the receiver), and HAProxy's path 4 times.
At `path_mtu` 1280 it also handles 107,000 packets for each Gbit/s, where loopback TCP has 64 KiB segments. The profile is flat:
user copies 12%, kernel copies 11%, building and verifying packets with their checksums 11%, the outbox 6%, the gateway's
lookup and translation 9%.

## Changes, each by itself

Differences of a few percent drown in the noise of the totals, so the first three are shares of a profile on one core, three alternating runs each way.

| change | result | kept |
|---|---|---|
| the outbox remembers its last route, and hashes once for each change of route | 3.9 to 4.3% of the CPU became 2.1 to 3.3% | yes |
| full datagrams are adjacent, and a GSO run is one `iovec` instead of 52 | the kernel's copy: 9.6 to 10.7% became 6.8 to 7.9% | yes |
| a checksum on 64-bit words that sums the upper halves apart | 70 ns became 45 ns a packet in a hot loop, but 8.0 to 8.5% became 8.6 to 9.5% in the product, probably because it waits for memory there | no |
| 256 KiB instead of 16 KiB for each read of the relay | 3.51 against 3.21 CPU s/GiB, ranges overlapping: no gain shown. The guess had been a large one | yes; it is one buffer a thread |
| 4 instead of 16 messages a turn | 3.29 against 3.51 CPU s/GiB, ranges overlapping | no |
| a send buffer of 256 KiB instead of 4 MiB | 1.54 against 1.87 CPU s/GiB (library) and 2.72 against 3.51 (pair) on one core. But 512 KiB gave 4.8 against 7.0 Gbit/s unpinned, and 256 KiB caps a 20 ms path at 100 Mbit/s | no |
| `busy_poll = "1ms"` on the gateway and the endpoints | below | off by default |

Unpinned, 5 alternating rounds, most of them in the spread mode:

| path | Gbit/s | round trip p50, µs | p99, µs |
|---|---|---|---|
| HAProxy | 6.8 (6.7 to 7.1) | 174 (45 to 199) | 388 |
| library | 15.3 (4.5 to 15.6) | 173 (49 to 201) | 358 |
| library, `busy_poll` | 18.2 (15.9 to 19.4) | 31 (26 to 33) | 79 |
| library, `path_mtu` 9000 | 25.1 (9.6 to 32.4) | 190 (53 to 199) | 479 |
| proxy pair | 8.1 (3.5 to 8.6) | 425 (112 to 497) | 921 |
| proxy pair, `busy_poll` | 10.0 (6.6 to 14.3) | 135 (109 to 142) | 335 |
| proxy pair, `path_mtu` 9000 | 10.2 (9.5 to 11.9) | 469 (405 to 520) | 1092 |

A run just before it, at a load average of 42, was mostly in the one-core mode: HAProxy 6.3 Gbit/s and 47 µs, the library
4.6 and 52, the proxy pair 3.6 and 113.

Busy polling removes six of the pair's eight wake-ups, which takes it below a sleeping HAProxy in the spread mode. That is
not like for like: it keeps three cores busy, and HAProxy's own `busy-polling` was not measured. Where it has to share its cores it
is far worse than sleeping: single rounds at normal priority on the loaded machine had medians of 3.7 and 4.8 ms. So it is off by default.

With socket buffers of 208 KiB, a common `net.core.rmem_max`, the library reached 3.8 against 7.0 Gbit/s, and the pair 2.8 against 4.9.

## Not tried

Sizing the send buffer from the measured rate and round trip might give the 20% of the small buffer without its limits. Bounding the
bytes of one flush would keep the outbox in the cache. The gateway could translate in its receive buffer and save one copy.
