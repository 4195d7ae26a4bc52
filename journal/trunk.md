# The trunk: the lab on XDP, and on slow networks

## The problem

Two measurements were out of reach, for one reason: a UDP socket costs more than the thing under test.

- The storm had never run on XDP. A gateway forwards a bare frame in about 1 µs, and the generator's socket took several to send it.
- With separate devices, `full-size` needs 80,000 datagrams a second each way at each gateway before any storm. The test VMs pass about 75,000 ([full-size](full-size.md)),
  yet they pass 1,000 Mbit/s in 8 kB datagrams.

## One mechanism for both

Endpoint threads pack their datagrams by gateway. An adapter thread beside the gateway unpacks them into frames. Between machines a relay repacks them, and on one machine it is left out.
Only the chosen options were built; the figures of the others are arithmetic, and their kernel behaviour was not tested.

| question | chosen | rejected, and why |
|---|---|---|
| Who makes frames? | Adapter threads | Each endpoint thread: it needs a socket for each gateway queue, and a second mechanism for runs on many machines. |
| Who sends to the far host? | One relay a host | Each thread: `full-size` has 180 endpoint threads, so 2 ms batches would be 90,000 datagrams a second at a gateway, and nothing would be gained. With relays it is 9,000. |
| How does a frame enter? | `write` to a TAP device, whose XDP program redirects it into the veth | A packet socket or AF_XDP builds an `sk_buff`, which a second veth must then turn into a bare frame. A TAP device runs XDP before it builds one. |
| How does it leave? | At first AF_XDP on the veth's peer, read without a system call. [Now a TAP device](plain-site.md#the-violations), since that ring dropped frames. | A packet socket builds an `sk_buff` in the gateway's softirq, which would count as gateway CPU. |
| Receive queues | One veth for each | A veth picks its queue by the sender's core, and has only one frame counter that can be read without the RTNL lock. |
| A full ring | The adapter reads `rx_packets`, and waits | A veth's ring is fixed at 256 frames, about one trunk datagram. Dropping would measure that constant. |

The AF_XDP rings are 100 lines of our own, shared with the gateway's sender. No AF_XDP crate was tried.

## What went wrong

- **Padding each frame to the MTU,** for a card's tailroom, made a quarter of the adapter's profile the kernel zeroing pages. Frames are now padded to 512 bytes.
- **Ordinary priority.** `storm --xdp` has over 60 busy threads on 32 cores. An adapter and its NAPI thread then each wait a time slice for every 256 frames, and the trunk delayed
  packets by up to 736 ms in the runs below. Both stand for things that preempt: hardware and a softirq. Both got real-time priority.
- **Real-time priority for the NAPI thread** was too much. On an overloaded one-core gateway it took the whole core: the worker read 0.7 of 20 million datagrams, and no connection completed. A softirq
  yields to `ksoftirqd` there. The thread now has ordinary weight and the shortest time slice, so it preempts until it has had its share.
- **A 32 MiB socket at the adapter** put 1.3 s of queue before the heartbeats of that gateway, which no switch would. It is now 4 MiB.

## What it costs

On VMs, with 32 kB datagrams and a `batch_delay` of 2 ms. The first three rows isolate it at `cc45dc8`: one gateway with one adapter forwards only cache hits, at a third of its own limit, and the outside adds no delay.
The exchange rate rose by 20,000 every 3 s, in one run.

| | measured |
|---|---|
| the limit of one adapter, in and out together | 960,000 frames a second (160,000 exchanges) kept pace; at 180,000 exchanges it fell behind and dropped datagrams |
| CPU in that run, relays included | 1.9 µs a frame |
| an exchange at 5,000 a second, p50 / p99.9, in two runs | 14 / 23 and 15 / 26 ms, against 4 / 9 and 6 / 18 on sockets without the trunk |
| frames in a datagram, at full size | 21 |
| CPU at full size | 4.3 µs a frame, 3.1 of them on the gateway's VM |

### Most of its longest delays were not its own

`max_delay_ms` reached 200 to 500 ms, and I took that for the VMs' network. A temporary log of every late datagram and every long turn, beside a real-time thread that watched for pauses of the VM, showed otherwise in `tenth-size`:

| delay | cause |
|---|---|
| 80 to 160 ms, in every device thread at once, each time that the number of flows doubled | The thread was in the kernel, with about ten page faults. These VMs map memory at its first use, at 200 MB/s, so one huge page takes 10 ms. |
| 210 and 270 ms, once each | A gateway's first datagrams, while it started |
| 40 to 60 ms, a few times a run | One hop of the VMs' network |

No VM paused for over 30 ms. The page faults happen while flows open, yet they set the longest *stall* minutes later: a flow that opens during one takes it for its round trip, and its first timeout is that much later.
Writing to the VMs' memory before a run avoids most of them.

## What it does not emulate

A gateway gets its packets in bursts, at most 2,000 a second for each peer, which helps its batching. Its card never drops. It pays for a copy of each sent frame, and not for a driver.

## The starting point

Commit `e1c8bda`, the first with `--xdp`, on a quiet 32-core VM: `pumice lab run SCENARIO --xdp`, alternately. Times are in milliseconds. No flow was lost or refused.

| scenario | verdict | stall p50 / p99.9 / max | recovery max | gateway µs a flow | packets a flow | generator's lateness | trunk's longest delay |
|---|---|---|---|---|---|---|---|
| `storm` | passed | 262 / 1,270 / 2,559 | 1,206 | 22.1 | 8.2 | 26 | 736 |
| | passed | 139 / 700 / 1,629 | 758 | 9.5 | 5.6 | 69 | 256 |
| | **failed** P4 for 5,473 flows | 469 / 2,294 / 3,125 | 3,100 | 25.0 | 11.6 | 86 | 709 |
| `storm-per-core` | passed | 204 / 356 / 442 | 348 | 10.1 | 4.0 | 2 | 54 |
| | passed | 171 / 204 / 352 | 258 | 8.8 | 4.0 | 2 | 60 |
| | passed | 201 / 241 / 386 | 293 | 9.1 | 4.0 | 4 | 58 |

During the failed run the VM's cores waited 112 s for the host's, against under 1 s in the others. In `storm-per-core` the trunk's delay includes the wait for the gateway's one core.
