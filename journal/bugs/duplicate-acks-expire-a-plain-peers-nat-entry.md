# Duplicate ACKs after a gateway's pause expired a plain peer's NAT entry

**Found by** an independent model tester. One of three gateways paused for 1 s while `serve` sent 6 kB to each of 40 plain clients behind a Linux NAT. After 305 idle seconds, 13 pushes did not arrive.

**Cause.** The resumed gateway delivered the first flight, the sender repeated it needlessly, and the client's answers differed only in their D-SACK blocks. Linux's connection tracking (`tcp_in_window`) counts a segment with the direction, numbers and window of the previous one as a retransmission.
From the third it applies `nf_conntrack_tcp_timeout_max_retrans`, 300 s, until a different segment passes. These ACKs were the flow's last packets.

The same runs showed short timeouts at the plain server of a TUN agent's outbound flows. Two captures showed the mirror image: the server's retransmissions waited in the paused gateway, and the inside end answered them with four identical ACKs.

**Fix.** The agent counts each direction's duplicate ACKs of a plain flow, so the fix covers both transports. After two in a row it sends one pure ACK once the flow has been idle for 3 s, which is longer than a paused gateway keeps its queue.
If its own last ACK was a duplicate, the window field is lower by 1. No TCP answers that ACK, and the next needs data or a FIN in between, so it cannot loop. A gap of 3 s ends a run, so keepalives draw none.

The first version forgot a run once a newer segment had followed it. It left one short entry in 62 runs of the outbound workload, in a run without a capture. A simulated gateway that delivered the run after the newer segment showed such a gap, so a run now counts until the flow is idle.

With the final version, none of the 40 pushes was lost in four runs, and 16 runs of the outbound workload left no short entry.

**Cost.** Up to three packets after each active period that had duplicate ACKs or window updates, 32 bytes for each plain flow, and a few comparisons for each plain segment. The ACK is [repeated twice](lost-refresh-ack-leaves-the-short-timeout.md).

**Tests.** The module `plain_duplicate_acks`, and `only_content_permits_another_refresh_ack`.

## Linux alone

| case | result without Pumice |
|---|---|
| The path holds its packets for 1.5 s while a server sends 6 kB on each of 80 flows. | The server's firewall gave 80 entries the short timeout at a one-way delay of 2 ms and of 20 ms, and 2 with 10 ms of jitter. The client's gave none. |
| A server with `tcp_syncookies=2` drops invalid packets, and each SYN-ACK arrives after the SYN's resend. | 5 of 330 uploads timed out, and 5 entries stayed in `SYN_RECV`. With `tcp_syncookies=1`, none did. |

The second case also stalled one outbound flow through a paused gateway, in one run. The server had answered the resent SYN with another cookie, presumably because its minute counter had advanced. The client took the first cookie, the firewall's entry stayed in `SYN_RECV`, and the server received no more than 65,721 bytes. That is unchanged.
The other entries in `SYN_RECV` that were traced were handshakes that a killed agent had begun, and belonged to no flow.
