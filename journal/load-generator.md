# The load generator

## The problem

`storm` has 300,000 devices send within 200 ms and resend about 60 ms later, on the 32 cores that also run 12 surviving gateway
workers and the backends. The verdict must come from the endpoints' records even when endpoints are killed, and the same
workload must run in the simulator and, later, on many machines with no commands between them.

All figures are from one 32-vCPU virtual machine that was also compiling and testing other work, so they are noisy and pessimistic.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| Where is the network emulated? | At the endpoint, both directions, in a sans-I/O `Link` | A relay process doubles the kernel traversals, which are the whole cost. `netem` needs privileges. |
| How does a killed endpoint's evidence survive? | It knows the schedule: it stops I/O at its time, writes its records, and sends itself SIGKILL | SIGKILL from the supervisor needs a provisional record for every flow, flushed every second, and still loses the last second, which P3 and P5 need most. The network sees the same thing either way. Gateways are killed from outside. |
| How is `count` of a `via` burst divided? | Each host counts its matches 300 ms early and publishes one number; all take the same fraction | Fixed quotas need no exchange, but in `full-size` a shard would have 315 ± 15 matches for a quota of 300, so about one in six would fall short (calculated, not run). Counting at the burst delays it by a table scan. |
| How does an acceptor know what its opener "last used"? | The gateway that it last received from | A message from the opener would itself move the flow. |
| How is stray traffic recognized after `replace`? | By the packet's inner destination, which differs between identities | A list of the predecessor's sessions would have to cross processes. |
| Per-class outside links | One stack and socket for each distinct link | Splitting bundled datagrams by flow fails for the SYN, whose class is unknown until the first bytes. |
| Placement | A pure function of the scenario and a machine list | Port 0 and discovery would need messages between hosts. |

## Making it keep up

`smoke`, `port-reuse` and `churn` passed on their first run. `storm` collapsed: see [the bug](bugs/storm-collapse.md) for the
product's half. Counting frames by type for each 100 ms, with each host's lateness, showed the generator's half.

| step | devices sent in the first 100 ms | received, 200 to 700 ms | overflow drops | storm arrival |
|---|---|---|---|---|
| first version | 109,000 | 2,000 to 16,000 in each 100 ms | 8,233,560 | 8.5 s |
| equal lanes, bounded timer turns, longer socket reads, huge pages | 160,000 | 44,000 to 76,000 | 49,141 | 0.81 s |
| all due input before timers, bursts in table order, link-time optimization | 159,000 | 45,000 to 57,000 | 0 | 0.84 s |

The first two rows ran a shortened `storm`. The changes of one row were not timed apart, and the last row also has the product's fixes.

- **GSO merged almost nothing.** 73% of the device threads' time was `sendmmsg`. A device does not know the worker count, so its lane is any
  of 256 values, and a run needs equal headers. The link now reduces the lane as the gateway would. `sendmmsg` was 25% in a later profile of one thread.
- **A late thread made itself later.** It ran every due timer before reading its socket, so it resent for flows whose answers were already
  waiting. Real devices do not share a processor, so this was an artifact. Input now comes first.
- **One delay-queue bucket a turn never catches up**, since each turn also adds one. A turn now takes up to 1,024 datagrams.
- **Wrong guess: page faults** in the many-threaded process. They were 1% to 2%.
- **Shuffling a burst's flows** made every table access a cache miss: 27 µs a flow in a profile of one thread. Table order is just as
  random to gateways and backends.
- **The sweep's pace** was first 5,000 flows a second for each core, from a guess of 40 µs an exchange. It was lowered to 3,000 while `storm`
  was failing. The scenario does not fix the pace, and the sweep is outside the latencies.

## What is still slow

The generator does not yet outrun the gateways by the margin that a 300 ms storm arrival needs: its 12 threads saturate at about 1.3 million
datagrams a second out and 0.55 million in. The profile is flat and mostly cache misses over about ten visits to each flow, in the agent,
the TCP and the application, with allocation (send buffers, a device's observations) near 8%. At low rates the cost is wake-ups
instead: `smoke` takes 16 CPU-seconds in its endpoints.

## The baseline

Commit `9a80884` is the **baseline**: the first that passes `storm`. These are all of its runs, with
`pumice lab run scenarios/storm.toml` on a release build. Each had a raised scheduling weight, and none had the machine to itself. Times are in milliseconds.

| run | verdict | stall p50 / p99.9 / max | recovery p50 / p99.9 / max | storm arrival | bystander p99.9 | refused | CPU-s, gateways / endpoints |
|---|---|---|---|---|---|---|---|
| just before the commit, with frame counters; about 28% idle | passed | 365 / 1,286 / 1,369 | 118 / 614 / 648 | 838 | 401 | 0 | 192 / 334 |
| 1: about 2% idle | stopped after 55 s, still in the sweep | | | | | | |
| 2: about 12% idle | no violation, but invalid | 512 / 1,991 / 2,063 | 243 / 987 / 1,003 | 1,202 | 504 | 8,367 | 181 / 290 |
| 3: about 10% idle | passed | 483 / 1,565 / 1,606 | 151 / 639 / 690 | 1,110 | 393 | 0 | 171 / 270 |
| 4: about 1% idle | stopped after 55 s | | | | | | |

Run 2 is invalid because a worker refuses new connections after 500 ms of backlog, and 2.6% were refused.

On two cores of the same busy machine, `demo` passed in 36 s and `port-reuse` passed. `churn`, with its 125 processes, overloaded them and failed. It passed on all cores.
