# The flow log

## Problem

An abuse report names a public address, a port and a time, and the operator must name the inside host. A conventional NAT logs a mapping when it creates and deletes it. Here no
gateway owns a mapping: one may be killed between forwarding and logging, the FIN may pass another gateway or none, and an idle flow is in no cache at all.

## Where to write

| option | result |
|---|---|
| Log on cache insertion and eviction, through a queue and a logging thread | Not built. A kill loses the queue, which holds the newest flows, and an eviction is not an end. |
| The inside endpoint logs its own flows | Not built. It outlives gateways and knows the true end. But an outbound client does not know its public tuple (the backup is sealed), the logs would be on thousands of hosts, and the host under suspicion would write its own record. |
| Replicate each record to a second gateway before forwarding | Not built. It survives a destroyed disk, but adds a round trip and a dependency between gateways, and has no answer for the last survivor. |
| Write at the SYN | Not built. A conflict changes the tuple afterwards, so the log would name hosts that never held it. |
| **Write when the SYN-ACK passes, before it is sent** | Chosen. Every established flow has had a SYN-ACK forwarded by some gateway, and the acceptor has granted the tuple by then. |

The worker collects the events of a turn and makes one `write` before its `sendmmsg`. After `write` returns, SIGKILL cannot lose the data. A record whose SYN-ACK was never
sent is harmless: the acceptor did hold that tuple for that opener.

## Ends are optional

No two live flows share a public tuple, so the holder at a time is the flow that opened last before it. The query needs no end record, which is what makes unseen ends and evictions
harmless. FINs and RSTs are logged all the same, because a report often lacks the destination, and ends then rule out most of the flows that once had the port. An endpoint can send a false FIN,
so a closed flow is still returned when no other fits.

Recoveries are logged too. They cost a line for each moved flow, and they are the only trace of a flow whose first gateway lost its disk.

## A log that cannot be written

Carrying on would silently break the log's one promise, and exiting would put established flows through a failover on every gateway whose disk fills, which may be all of them. So the worker discards that
turn's output, answers new SYNs with `Unreachable`, keeps forwarding, and retries once a second in a new file. The cost: whoever can fill the disks, by opening connections or repeating FINs,
stops new connections. A filter for repeated FINs was considered and left out, since opening connections fills the disk at a similar rate.

## Cost

`cargo bench -p pumice-cli --bench monitoring`: 100,000 flows, 100 opening at a time, one worker, ext4 on a virtual disk, alternately, on a 32-core EPYC VM with a load average near 60.
The rates mostly show that load.

| | gateway CPU a flow (µs) | flows a second |
|---|---|---|
| off | 8.8, 8.7, 7.7 | 27,204; 32,957; 56,800 |
| `write` | 10.1, 10.6, 9.6 | 32,703; 31,045; 51,523 |
| `write` and `fdatasync` | 16.6, 15.5, 12.4 | 14,954; 18,773; 40,096 |

JSON costs under 2 µs a record including the write, so a binary format was not tried; operators can use `grep` and `jq`. `sync` is off by default because established flows wait behind each
`fdatasync`. Holding only the SYN-ACKs while another thread syncs would remove that, and is not built. Power loss itself was not tested.

## Retention

At first nothing deleted files, so every gateway would have filled its disk and stopped opening flows.

| option | verdict |
|---|---|
| Leave it to `logrotate` or `tmpfiles.d` | Neither bounds a directory's size, and the query would not know what is gone. |
| A limit of age only | A burst of connections still fills the disk. |
| A limit of size that blocks new flows | It loses no record, but it is the same outage a little earlier. It remains available: set `max_size` above the disk. |
| **Both limits, oldest file first** | Chosen. Early deletion is logged, counted and has an alert. |

Plain deletion gives wrong answers. Gateways delete at different times, so a flow's opening record can be gone from one while its predecessor's remains on another. If the predecessor ended unseen,
the query names it as the holder. So a marker with the time of the newest deleted record is created before each deletion, and a flow that was last seen before that time is only `possibly held`.
The marker is an empty file with the time in its name, because it must be written when the disk is full.

A thread deletes, so that no worker waits for it. A worker holds `flock` on its open file, which also protects it from a gateway that shares the directory. Files close at an eighth of `max_size` divided by the workers, and
each new file starts a pass, so the limit holds without frequent scans. Durations ignore letter case, which makes `"6M"` six minutes; hence the minimum of one day.

## Testing the order

A random SIGKILL rarely lands in the microseconds between two system calls. So the test also lowers a running gateway's `RLIMIT_FSIZE` to 0, and the kernel ends it with SIGXFSZ inside its next
`write`. The check then requires an *opening* record for every flow that the server saw, since a later `recovered` record would hide the gap.

With the send moved before the write, both flow log tests failed in five runs of five. With the right order, the kill test finds all of its 1,000 or so flows, on 400 reused ports, after three
SIGKILLs and three SIGXFSZs.
