# Bundling, GSO and the batch delay

## Problem

A datagram costs about 4.5 µs in the kernel, and the gateway's own work on a packet 0.2 to 1 µs. Three mechanisms spread the kernel's cost over several packets on inside links:

| mechanism | what it does | switch |
|---|---|---|
| bundling | the frames of one turn for one peer share datagrams | `disable_bundling` |
| GSO | adjacent datagrams of equal length for one peer cross the kernel as one | `disable_gso` |
| batch delay | a worker with many active peers lengthens its turns, so that there is more to combine | `max_batch_delay` |

The first two overlap, so one might be redundant, and the third buys CPU with latency. The first two switches were added in 16258ac and removed in a06eab7. They act on gateways and on the lab's
endpoints other than devices, which send one packet a datagram in every variant. To be fair to GSO without bundling, that variant sorts each turn's datagrams by receiver; otherwise few would be adjacent.

The [method](carrying-the-backup.md#method) is that of the other comparisons. Times are in milliseconds.

## Bundling and GSO

`scenarios/storm-quarter.toml`:

| | recovery p50 | recovery max | stall p99.9 | bystander p99.9 | gateway CPU-s |
|---|---|---|---|---|---|
| both | 58, 64, 74 | 100, 121, 141 | 239, 219, 251 | 83, 101, 111 | 32.5, 27.4, 29.1 |
| bundling only | 65, 77, 73 | 266, 159, 171 | 367, 289, 264 | 178, 122, 113 | 33.6, 32.6, 30.4 |
| GSO only | 127, 104, 108 | 441, 251, 330 | 457, 340, 412 | 213, 167, 201 | 33.0, 30.9, 34.0 |
| both, in later rounds | 39, 39, 41 | 122, 86, 96 | 270, 215, 210 | 91, 75, 69 | 28.9, 26.2, 29.9 |
| neither, in those rounds | 247, 283, 243 | 1062, 969, 690 | 922, 1008, 664 | 465, 627, 403 | 32.5, 31.7, 31.3 |

Without bundling, the longest recovery takes 2 to 4 times as long and the stall misses its 300 ms target in every run. GSO matters less, but the stall was worse without it in each round.
**With neither, the gateways are overloaded and refuse 8,945, 15,767 and 3,121 new connections,** which makes those three runs invalid. No established flow broke. The CPU column hides all this: the storm is
half a second of a run that mostly opens connections.

300 responses of 1 MB (`scenarios/bulk.toml`):

| | gateway CPU-s | endpoint CPU-s | exchange p50 | exchange p99 |
|---|---|---|---|---|
| both | 0.42, 0.38, 0.43 | 1.24, 1.19, 1.39 | 8.3, 8.0, 8.4 | 15.1, 14.8, 16.6 |
| bundling only | 1.57, 1.74, 1.73 | 2.59, 2.74, 2.84 | 19.3, 26.8, 23.3 | 42.8, 79.9, 60.2 |
| GSO only | 0.42, 0.40, 0.38 | 1.26, 1.36, 1.39 | 8.2, 8.6, 8.5 | 13.8, 14.3, 14.9 |
| neither | 1.60, 1.81, 1.62 | 2.60, 2.99, 2.82 | 19.8, 28.0, 22.7 | 43.0, 57.1, 54.8 |

Here the roles are reversed. A full segment fills its datagram, so bundling does nothing, and GSO alone makes the gateway 4.1 times cheaper and the response 2.8 times faster.

20,000 small exchanges a second between 40 clients and 200 backends, through one worker (`scenarios/rpc.toml`):

| | gateway CPU-s | exchange p50 | exchange p99 | overhead, B a packet |
|---|---|---|---|---|
| both | 0.75, 0.76, 0.73 | 4.8, 5.0, 4.8 | 6.9, 7.1, 6.9 | 46, 47, 47 |
| bundling only | 0.72, 0.79, 0.72 | 4.8, 4.7, 4.9 | 6.9, 6.8, 6.9 | 46, 47, 46 |
| GSO only | 0.77, 0.89, 0.71 | 5.2, 5.2, 5.1 | 8.0, 7.8, 7.0 | 57, 57, 57 |
| neither | 0.78, 0.92, 0.85 | 4.8, 4.9, 5.0 | 6.9, 6.9, 7.0 | 57, 57, 57 |

Neither mechanism costs latency, because neither waits: each combines only what one turn has produced anyway. At this rate they save little CPU, at most 12%.

## The batch delay

`scenarios/storm-quarter.toml`:

| | gateway CPU-s | bystander p50 | recovery p50 | recovery max | stall p99.9 |
|---|---|---|---|---|---|
| 0 | 46.2, 42.7, 37.5 | 23.0, 23.2, 23.2 | 53, 69, 65 | 127, 133, 148 | 227, 228, 266 |
| 1 ms | 29.7, 30.9, 30.2 | 24.1, 24.1, 24.1 | 74, 83, 44 | 150, 162, 133 | 253, 291, 305 |
| 3 ms | 32.5, 27.4, 29.1 | 24.4, 24.2, 24.3 | 58, 64, 74 | 100, 121, 141 | 239, 219, 251 |

`scenarios/rpc.toml`, and the same at a tenth of the rate. The third round at the lower rate was disturbed in every variant.

| | gateway CPU-s | exchange p50 | exchange p99 |
|---|---|---|---|
| 20,000/s, 0 | 1.24, 1.38, 0.98 | 1.6, 1.6, 1.7 | 3.0, 3.0, 3.0 |
| 20,000/s, 1 ms | 0.89, 0.92, 0.87 | 3.0, 3.0, 2.9 | 5.0, 5.0, 4.9 |
| 20,000/s, 3 ms | 0.75, 0.76, 0.73 | 4.8, 5.0, 4.8 | 6.9, 7.1, 6.9 |
| 2,000/s, 0 | 0.34, 0.50, 0.58 | 1.5, 1.8, 2.8 | 2.9, 4.7, 18.8 |
| 2,000/s, 1 ms | 0.35, 0.41, 0.51 | 2.0, 2.0, 2.7 | 3.5, 3.7, 10.0 |
| 2,000/s, 3 ms | 0.41, 0.40, 0.52 | 2.0, 2.0, 2.4 | 3.7, 3.6, 6.2 |

- **The delay saves 30% of the gateways' CPU in the storm, and 38% on small exchanges.** The guess was that fuller bundles do that. But on small exchanges the variant with neither bundling nor GSO keeps most
  of the saving, so it comes mainly from fewer wake-ups and system calls.
- **It does not shorten the stall.** A worker with a backlog never sleeps, so at the peak all settings behave alike. The rows differ by about as much as the runs of one row.
- **It adds 3.2 ms to a 1.7 ms exchange** at 20,000 a second, and 1.3 ms with a limit of 1 ms. The request and the response each wait for a turn. Behind a 20 ms outside link, bystanders lose about 1 ms at the median.
- **At 2,000 a second it costs 0.2 to 0.5 ms and saves nothing measurable.** The threshold of 8 peers in 2 ms starts it earlier than it pays. A threshold on the worker's utilization was not tried.

## Choice

Bundling and GSO both stay on, without a switch. Each wins on a load where the other does little, and no run showed a cost. A gateway with [XDP](xdp.md) still asks its senders not to bundle, and a socket that refuses GSO gets single datagrams.

`max_batch_delay` is a real trade-off, so it stays a setting. 1 ms gives all of the saving in the storm and two thirds of it on small exchanges, for 40% of the added latency. The default stays 3 ms, because
the stall's p99.9 was lower than with 1 ms in all three rounds. That evidence is weak: 0 was as good as 3 ms, and the differences are within the noise. Where flows are internal and milliseconds matter, set 1 ms or 0.
