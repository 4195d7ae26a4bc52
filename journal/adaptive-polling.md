# The proxy pair's round trip, and adaptive polling

## Problem

A 64-byte round trip through `connect`, a gateway and `serve` took 491 µs, against 193 µs through one HAProxy. It was the worst gap of the single-stream comparison.
All figures are from `cargo bench -p pumice-cli --bench stream`, on 8 reserved cores of a 32-vCPU EPYC VM whose other cores were busy. They are medians of three rounds.

## Profile and roofline

The first guess was a thread hand-off or a spare system call. `strace` shows neither: each proxy has one thread, and each hop is one wait, one read and one write. No separate ACK is sent.

The path `bare-relays` is the floor for processes that sleep: the same hops, with those three calls and no other work.

| µs | wake-ups | on one core | on eight | CPU time on eight |
|---|---|---|---|---|
| one HAProxy | 4 | 48 | 193 | 170 |
| bare relays | 8 | 83 | 402 (one round) | 323 |
| three HAProxies | 8 | 102 | 403 | 348 |
| proxy pair | 8 | 102 | 491 | 424 |

By `perf`, Pumice's own code is 8% of the time on one core and 6% on eight. On eight, 57% is in `finish_task_switch` and `_raw_spin_unlock_irqrestore`, where the cost of waking a halted vCPU and of its
inter-processor interrupt appears. So a wake-up costs about (491 − 102) / 8 = 49 µs, and **40 µs of that is CPU time**. Faster code could gain at most 19 µs of the work. Only fewer wake-ups close the gap,
and a poll that succeeds within some tens of microseconds costs no more CPU than the sleep that it replaces.

## Options

`busy_poll` existed as a fixed time after each datagram, off by default. Two changes were tried, separately and together, in all three processes unless the row says otherwise.
The adaptive rule polls only after 8 short gaps, and doubles that number at each poll that times out.

Each cell is the median round trip / the CPU time of all processes for one, in µs. The host was slower during this series than during the one above.

| | back to back | pauses of 0.3 ms | pauses of 2 ms | all on one core | on two | a busy loop on every core |
|---|---|---|---|---|---|---|
| sleep | 599 / 493 | 635 / 585 | 702 / 694 | 109 / 117 | 374 / 327 | 178 / 256 |
| fixed 1 ms | 172 / 602 | 207 / **1,921** | 448 / **3,389** | **4,248** / 4,362 | **2,386** / 4,093 | **3,459** / 3,732 |
| fixed 1 ms, with `sched_yield` | 167 / 653 | 203 / **1,945** | 371 / **3,325** | 107 / 112 | 95 / 197 | **8,002** / 960 |
| adaptive 500 µs | 158 / 564 | 546 / 514 | 589 / 555 | 87 / 95 | 135 / 256 | 207 / 325 |
| adaptive 500 µs, with `sched_yield` | 191 / 651 | 568 / 525 | 765 / 734 | 105 / 111 | 99 / 206 | 255 / 382 |
| the same at 250 µs | 164 / 534 | 667 / 584 | 771 / 730 | 109 / 111 | 100 / 208 | 183 / 258 |
| the same at 500 µs, **in the proxies only** | 285 / 749 | 593 / 530 | 827 / 804 | 96 / 101 | 82 / 175 | 103 / 123 |

- Yielding alone repairs a core that is shared with the peer, and makes one that is shared with other work worse: each yield gives away a time slice.
- The backoff alone removes every bold cell. Yielding adds to it on two cores (p99 187 against 809 µs).
- In the columns with pauses no adaptive row should poll, so their spread, about 20%, shows the noise.

A single closed loop flatters polling. With 32 clients and exponential pauses:

| mean pause | 16 ms | 4 ms | 1 ms |
|---|---|---|---|
| sleep | 525 / 434 | 462 / 261 | 557 / 166 |
| 250 µs, proxies only | 485 / 414 | 381 / 284 | 365 / 176 |
| **500 µs, proxies only** | 495 / 429 | 287 / 381 | 347 / 177 |
| 250 µs, gateway too | 488 / 428 | 424 / 273 | 257 / 195 |
| 500 µs, gateway too | 502 / 462 | 200 / 469 | 266 / 188 |

With 250 µs in the proxies only, one closed loop never starts to poll (433 against 443 µs): while the others sleep, its gaps are longer than that.

## Before and after, on an idle machine

The commits before and after (`681eeea`, `5ac1edb`) ran alternately on an idle 32-vCPU VM, three times each. Round trips in µs, every run:

| | before | after | CPU for each, before and after |
|---|---|---|---|
| Linux TCP, nothing between | 109, 101, 103 | 109, 109, 105 | 90 |
| one HAProxy | 143, 142, 150 | 167, 155, 163 | 133 to 156 |
| bare relays | 239, 261, 206 | 241, 224, 240 | 216 |
| proxy pair | 291, 262, 303 | 272, 232, 249 | 283; 620 |
| proxy pair, the gateway polls too | | 185, 184, 173 | 621 |
| 32 clients, pauses of 16 ms | 396, 403, 368 | 416, 440, 366 | |
| 32 clients, pauses of 4 ms | 521, 467, 466 | 305, 306, 278 | |
| 32 clients, pauses of 1 ms | 605, 554, 555 | 431, 398, 337 | |
| TUN agents, outside client | 258, 240, 246 | 188, 183, 216 | |
| TUN agents, inside client | 254, 264, 258 | 229, 230, 203 | |

**The expected halving did not hold here.** The extra wake-ups are cheaper on an idle host: one closed loop gains 14%, with overlapping ranges, for 2.2 times the CPU time. HAProxy was 14% slower in the later
runs of each pair, so the order may hide some gain. The 32 clients gain 35% and 28%. The pair's download fell from 8.1–9.3 to 7.0–8.2 Gbit/s, and one stream through the TUN agents rose from 3.4–4.4 to 4.1–5.3.

The opposite extreme was seen too. While the host took CPU time from the VM, a sleeping round trip took 900 to 1,900 µs. Every gap then exceeds 500 µs, and polling never starts.

## Decision

| process | default | why |
|---|---|---|
| `connect`, `serve`, `agent` | 500 µs | It takes 14% to 52% off the round trip wherever it polls. The cost is 7% to 120% more CPU time there, and none at lower rates. It is a close call, decided by the 32 clients and the TUN agent. |
| gateway | off | It gains as much again, but a loaded worker would always show a whole core, which hides its spare capacity. Since `3c5c0e8` it [polls while it has few peers](tun-speed.md#one-client). |
| library | off | It already matches HAProxy, and would spin the program's own runtime. |

This trades CPU for latency, and HAProxy's own `busy-polling` was not measured. Where wake-ups are cheap, as on bare metal, the gain should be smaller and the cost larger; that was not measured either.

The tables under Options are of a prototype whose backoff was an integer. Rounding made a small backoff decay by 1 for each success instead of by 1/64, so polling continued although one poll in 20 failed.
A unit test found it, and the product uses a float. [Performance](earlier-measurements.md#one-stream) has the product's figures.

Not built: pinning a proxy to its peer's core with `SO_INCOMING_CPU`. On one core the pair takes 102 µs at a quarter of the CPU time, but the scheduler would move the unpinned program to an idle core at its next wake-up.
