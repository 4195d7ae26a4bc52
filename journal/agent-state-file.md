# Restarting the TUN agent

## Problem

The kernel's connections outlive the agent's process, but their sessions and backups were only in its memory. A successor must continue every one, after
SIGKILL at any instruction, and must never give an old session to a new socket.

## Options

| option | verdict |
|---|---|
| Hand the table and descriptors to the successor | Covers an upgrade, not a crash. With a file that covers both, SIGKILL *is* the upgrade path, and no second one goes untested. |
| An append-only log | Needs compaction to stay bounded, and a torn record puts the following ones in doubt. |
| An embedded database | Transactions and `fsync` buy nothing: sockets and page cache are lost together. |
| A mapped file | Saves a system call, but needs `unsafe` and turns a full disk into SIGBUS. |
| Fixed slots, each with a CRC, written with `pwrite` | Chosen. A torn write touches one flow. Only this one was built. |

A flow costs three writes: before its SYN-ACK is passed on, when the handshake completes, and when its socket is gone. The longest record is about 300 bytes, in a slot of 512.

## What had to be in it

- **The identity**: incarnation, counter and start time. Gateways ignore the offers in a heartbeat whose uptime has gone back, so uptime runs from the first process.
- **The boot id and the namespace's cookie.** A namespace's inode number is reused, and its cookie is not. If either differs, the sockets are gone and a new incarnation starts.
- **The UDP address**, because records locate an outside endpoint by it.
- **Up to 24 gateways.** An outside agent whose configured gateways have all been replaced would otherwise never find the cluster.
- **Both handshake headers**, so that either end can finish a handshake that the kill interrupted.
- **Whether the kernel may have accepted the connection**, written before it can. Otherwise a successor could replay the SYN of a connection that has already run.

Sequence numbers are not saved, which would take a write for each segment. They are learned from the first segments. Two traps, both found by reading:

- The first segment out may be a retransmission, so the peer can acknowledge more than the agent has seen sent. A restored flow accepts such an ACK; otherwise it would time out.
- The first segment in may follow a gap. The first version took its sequence number as acknowledged, and the agent's own repeated ACK could then have confirmed lost data.

A test found a third, in 6 of 7 runs, after passing its first. With both agents restarted, an idle flow's keepalive has arbitrary numbers. The other agent learned
them as true, took its own kernel's ACK for unanswered data, and ended the flow at `user_timeout`. Now the peer's numbers are provisional, and only the local TCP's are kept.

The PostgreSQL guide sometimes took 30 s too long: a connection that had closed just before the kill was restored as open, and the drain waited for it. A drain now
checks every socket first. That alone did not help, because this socket was in TIME_WAIT, which a check now takes as a completed close. Checking at the start instead would end a flow that so far has only a SYN cookie.

A slot is cleared before the tuple's next flow opens, so no two slots name one tuple. If the socket was replaced while no agent ran, the new SYN's sequence number shows it.

## Measured

With 9,900 flows, on a VM at a load average near 80: the file had 5.07 MB. From SIGKILL to a completed exchange took 200, 270 and 160 ms, and
all flows then carried data in both directions. One client opened 3,900 connections a second, one at a time. A test flips and truncates every byte of a slot, and finds its neighbours intact.
