# Batched UDP and one port for all workers

## Problem

The design's own measurements put the cost of a gateway in kernel traversals: about 6 µs for a datagram through UDP sockets,
against 20 to 300 ns for a lookup. So the I/O layer decides the cost, and it has three more duties: workers that share no state must each get
their own flows, a flood from outside must not drop replies and backups from inside, and all of it must work without privileges.

## What a datagram costs here

`cargo run --release -p pumice-io --example udp_cost` on a 32-core AMD EPYC VM, Linux 7.3, load average about 1. One thread sends 64 datagrams
on loopback and then receives them, 1,000 times, so no wake-up is included. Loopback delivers inside the send call, so "send" contains the
kernel's receive path. Nanoseconds for each datagram, in three alternating runs:

| case | bytes | send | receive | sum of medians |
|---|---|---|---|---|
| one a system call | 100 | 4612, 4041, 4093 | 938, 699, 697 | 4,792 |
| 64 a call (`sendmmsg`, `recvmmsg`) | 100 | 4285, 3879, 3578 | 632, 492, 443 | 4,371 |
| the same, to a group of 8 sockets with the BPF program | 100 | 4579, 4413, 3682 | 652, 550, 438 | 4,963 |
| the same, to the group's GRO socket | 100 | 3997, 4014, 3699 | 508, 489, 424 | 4,486 |
| GSO of 8, receiver without GRO | 100 | 1065, 1024, 1021 | 480, 461, 459 | 1,485 |
| GSO of 8, receiver with GRO | 100 | 579, 609, 572 | 70, 72, 68 | 649 |
| GSO of 64, receiver with GRO | 100 | 83, 89, 81 | 21, 23, 21 | 104 |
| 64 a call | 1,232 | 3812, 3946, 3813 | 472, 495, 464 | 4,285 |
| GSO of 32, receiver with GRO | 1,232 | 210, 218, 202 | 59, 62, 56 | 269 |

- Batching system calls alone gains about 10%, which is inside the noise of these runs. The cost is the path through the stack, and
  only GSO (3x by itself at 8 segments) and GRO (2.3x more) shorten that.
- A 1,232-byte datagram costs the same as a 100-byte one. Bundling frames is therefore free capacity.
- The steering program's cost cannot be told from the noise: the two rows that run it lie on both sides of the first row.
- **Roofline of the socket path:** a packet to an outside device is one plain send, about 4 µs, so one core sends at most 250,000 a second on loopback
  whatever the gateway does. A request and its reply cost at least one plain receive and one plain send, 4.4 µs.

Two more ideas, five alternating runs each of the third row, on a busier machine (send, ns):

| variant | runs | median | decision |
|---|---|---|---|
| as shipped | 4815, 4449, 4404, 4372, 3914 | 4,404 | |
| both sockets registered with epoll | 4117, 4978, 4823, 4634, 4807 | 4,807 | Workers use `ppoll`, which registers only while it sleeps. The ranges overlap, so this is weak evidence; `ppoll` also has microsecond timeouts on every kernel. `Poller` (epoll) remains for threads with many sockets. |
| `IP_PMTUDISC_PROBE`, which should skip choosing an IP identifier | 4165, 4495, 4038, 4020, 4335 | 4,165 | Not adopted. At most 5%, within the noise, and a path below `path_mtu` would drop datagrams where it now fragments them. |

io_uring was not built: the design's table shows it equal to `sendmmsg`, which agrees with the cost being in the stack. `quinn-udp` sends to one destination a call.

## Steering to workers

| option | verdict |
|---|---|
| One socket and a dispatcher thread | A second hop and a shared queue for every packet. Not built. |
| A port for each worker | Firewalls and ECMP rules would depend on the worker count. Not built. |
| `SO_REUSEPORT` with the kernel's hash | All flows of one backend socket reach one worker, and a flow's two directions reach different workers. Not built. |
| `SO_REUSEPORT` with a classic BPF program on the header's lane and priority flag | Chosen: 9 instructions, no privileges. |

Two traps, each confirmed by removing the guard and watching a test fail:

- **A second process joins the group silently** if the program is attached after `bind`; it would also replace the program. A socket that has its program *before* `bind`
  cannot join an existing group, so that order gives `EADDRINUSE` atomically, with no lock file and no probe socket.
- **A GSO run is steered as a whole** on loopback, by its first datagram: seven datagrams with different lanes and flags all arrived at the first one's socket.
  `SendBatch` therefore merges only datagrams whose first 4 bytes are equal.

Not measured: on a real interface, GRO on the priority socket can merge datagrams of one sender that have different lanes. That is safe, since any worker
handles any packet, but each misplaced flow costs a lookup and a second cache entry. Check `event.cache_miss` on real machines before trusting GRO there.

## The worker's turn

A turn is one `ppoll`, up to 1,024 units of work from the priority socket, up to 256 from the outside one, timers, and one flush. A unit is a message or 128 bytes,
so a bundle of 10 packets counts as about 10. Strict priority was rejected because anyone can set the flag and would starve the outside socket. The budgets are
estimates, not tuned yet.

Overload is a backlog that has lasted 500 ms with a queue at least half full. Depth alone would refuse connections in every storm, and at once with the
usual 208 KiB `rmem_max`; duration alone would refuse them while a deep buffer is absorbing a storm that it can finish.

A check with a real one-worker gateway (release build, 64 MiB buffers, load average 10): for 2 s a throwaway program sent unbundled `Probe` datagrams to the outside socket, each of which costs
one plain send, and timed a priority probe every 2 ms.

| offered | answered | dropped by the kernel | CPU | overloaded after | priority round trip: median, max | priority probes lost |
|---|---|---|---|---|---|---|
| 2.49 M | 488,000 | 2.00 M | 3.15 s | 503 ms | 0.8 ms, 3.9 ms | 0 of 582 |
| 2.65 M | 513,000 | 2.14 M | 3.09 s | 506 ms | 0.9 ms, 5.3 ms | 0 of 540 |
| 2.70 M | 534,000 | 2.17 M | 3.18 s | 504 ms | 1.0 ms, 4.5 ms | 0 of 585 |

That is 155,000 to 168,000 datagrams in and out a CPU-second, or about 6 µs each, against 4.4 to 5 µs for the bare calls on an idle machine. The full queue took a further second to drain, which is the price
of a deep buffer under a sustained flood, and half of P4's budget. A first attempt left out the `UNBUNDLED` flag and never overloaded the worker: it bundled the replies and kept up with 1.2 million probes a second.

Other threads reach a worker's counters by sending it a closure, which it runs between turns. The forwarding path has no shared counters, and `/status` is exact.

## Known limit

All destinations share a socket's send buffer. On a real interface, datagrams that wait for ARP toward dead hosts stay charged to it (up to `unres_qlen_bytes` each), so with the
default `wmem_max` two dead neighbours could fill it. This follows from the kernel's accounting and has not been reproduced; the large buffers are the mitigation.
