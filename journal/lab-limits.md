# What the lab itself added to its figures

## Pauses when flows double

Device threads paused for up to 200 ms at certain flow counts, and those pauses were the longest stalls of a run. The first
guess was the copy of the growing vectors. It was wrong: `realloc` remaps a large block and copies nothing. The pauses came at
7/8 of each power of two, which is where `hashbrown` grows. The agent's three indexes stored only a flow's index, so growing read
every flow again for its key, one cache miss each. A real backend with that many flows had the same pause.

The gateway's `HashIndex` already keeps 32 bits of each hash in the slot, and grows one shard at a time. The agent now uses it.
One thread opened a million flows, with `opt-level = 1` on a loaded machine, twice for each row:

| index | longest `connect`, emulated devices | plain peers | all connects |
|---|---|---|---|
| `hashbrown`, at 229,376 flows | 157, 158 ms | 229, 198 ms | |
| `hashbrown`, at 917,504 flows | 821, 651 ms | 1,081, 1,214 ms | 2.9 to 4.0 s |
| `HashIndex` with 16 shards | 6, 4 ms | 9, 14 ms | 1.1 to 1.3 s |

What remains for plain peers is at 32,768 to 131,072 flows, and does not grow beyond. A slot takes 8 bytes instead of 5.
Reserving the scenario's flow count in advance was the other option. It would have hidden the pause from the lab and left it to users.

## The endpoints' CPU time

A push to 75,000 of 160,000 plain flows, with XDP on eight cores, gave this profile over the whole run:

| threads | share of the samples |
|---|---|
| backends and devices | 55% |
| gateway workers | 15% |
| input adapter; output adapter | 12%; 7% |
| supervisor and checker | 9% |

Within the endpoints, the product's agent and TCP take 57%, the standard library's heaps and allocator 16%, the kernel 8%, and
the workload and the lab 19%, of which no function has 2%. So the endpoints are slow because they run the real stack, twice for
each flow, and no change to the lab alone could gain a fifth. `scenarios/storm-one-core.toml` avoids the problem instead: its
one survivor has one core, and the generator has six.

## A gateway CPU cost of zero

`gateway_cpu_us_per_flow` seemed to be 0 with XDP and without `gateway_cores`. Three such runs gave 8.2, 12.6 and 25.3 µs,
and the zero was a null that a script had printed as 0. Two cases did give a false figure, and now give null: gateways that no supervisor
samples, and receive threads that the lab cannot see, which do nearly all of an XDP gateway's work.

## Payloads at the wrong backend

A backend returns a plain segment that is not its own, and the stream stays intact, so no application could see that a payload
had reached another host. The lab now records such a payload at the socket, and the plain simulator inspects every datagram.
That found a leak at once: a gateway caches the backend to which it offers a SYN, and the first payload follows that entry even if
the SYN was lost and another backend accepted its retransmission.

## The input adapter, which is unchanged

It makes one `write` for each frame: 19% of its time wakes the receive thread, and 14% is `tun_get_user`. Two adapters for each
queue, split by sender, would double its capacity without reordering any flow. That is not built or measured.

## Commands under load

Evictions first ran in turn with the other commands. Each waits about 200 ms for its peers, so a zone of 16 processes took 4.3 s, and
the delay counted in `reset_ms`. Each now has its own thread, and a zone takes one command.

`reset_ms` counts from the eviction, so an idle flow of a backend that was replaced long ago adds its idle time: 30 s in
`plain-site-tiny`. `reset_wait_ms` counts from the flow's first segment instead.

`plain-site` with 10 gateways, 750 backends and 60,000 flows collapsed on ten cores of a machine whose load average was 150, with
`opt-level = 1`. The trunk lost 151,146 datagrams, so its times say nothing about the product. It did count 122 violations of P2,
and each listed one was a short plain flow's payload at another backend, as the lost SYNs above would cause.
