# `iperf3 --bidir` moved no data

## Problem

A test of the TUN agent once stalled under `iperf3 --bidir`, before any fault. The test was changed to two one-way runs, on a guess that no capture supported.
A deadlock in two-way traffic, such as a lost window update, would have looked the same.

## Reproduction

400 runs through two agents and two gateways at a load average near 45, with captures on the router and on the backend's device: 2 stalled. In both, `ss` showed the two senders on
the **same** connection with full buffers, and the other data connection empty. The router's capture of one, in milliseconds:

| time | packet | gateway |
|---|---|---|
| 0.00 | the first data connection's final ACK leaves the client | A |
| 1.30 | the second one's final ACK leaves the client | B |
| 1.34 | it leaves the gateway, and the server accepts the second connection | B |
| 6.32 | the first one's ACK leaves the gateway, which had not been scheduled | A |

In the other stall the first ACK was overtaken by 0.1 ms. No packet was lost or retransmitted.

## Cause

`iperf3` 3.12 does not label its data connections. The client sends on the first that it opened, and the server receives on the first that it accepts. If the order differs, both write to one connection and nobody reads it.

Linux alone does the same. On loopback, with an nftables rule that drops the first data connection's first 150 bytes after its SYN, 3 runs of 3 stalled; without the rule, 0 of 3.

## Options

| option | verdict |
|---|---|
| Open consecutive flows through one gateway | Not built. A gateway's workers reorder flows too, and a burst of connections would no longer spread. |
| Hold a final ACK at the acceptor while an earlier handshake of that client is open | Not built. One lost ACK would delay unrelated connections. It does nothing for `pumice connect`, whose handshakes overlap. |
| Start a handshake only when the previous one is confirmed | Not built. It adds a round trip to each connection of a burst. |
| **State the limit** | Chosen. TCP orders bytes within a connection, not connections, and a service with two backends would split such a pair anyway. |

The test runs `--bidir` again, beside the two one-way runs. Its connections open while one gateway runs, and then cross the same kills.
