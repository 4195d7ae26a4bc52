# The TUN agent assumed that it had the host to itself

Each fault appeared with default settings on an ordinary host. The tests ran in empty namespaces, so none showed. They are now in `tests/tun/host.rs`, `stale_segments.rs` and `operation.rs`.

| symptom | cause | fix |
|---|---|---|
| A backend carried nothing and reported healthy. | systemd-networkd deletes foreign policy rules, and the agent set up routing only once. | The rule has protocol `kernel`, which networkd leaves alone. Any netlink notification repeats the idempotent set-up, at most every 200 ms. A deleted device is recreated under the old file descriptors. |
| A flow through DNAT or masquerade was reset after 131 s. | The socket check looked up the tuple on the device, which no socket has. | A missing socket is looked up in the connection tracking table. A reset without a socket waits for that check too, because NAT leaves an out-of-window segment untranslated and the host resets it. |
| `--route` for the LAN's prefix cut the host off. | The new route preceded the connected one. | It is refused. |
| Connections from one public address hung. | The host had that address, so the kernel dropped the SYN as a martian. | The agent rejects it as a conflict, and the gateway takes the next address. |
| A restart failed if the saved port was taken. | The saved address was treated as configured. | It falls back after 1 s. |
| Restarts held closed ports for minutes. | Each restart began the 130 s without socket checks again. | A [confirmed flow has had a socket](../tun-accept.md), so it is checked at once. |
| `connect` hung while the state file's disk was full. | The acceptor sent a reset for a session that the opener did not know yet. | It rejects the SYN. |
| `agent cleanup` left sockets open at both ends. | It only deleted the device. | It continues the saved incarnation, resets each flow and says goodbye. |
| Old data was accepted after 4 GiB, and `tcp_tw_reuse` failed. | Timestamps were stripped. | They pass through, and resends carry the kernel's last ones. |
| An idle flow timed out at its first keepalive after a restart. | The probe had arbitrary sequence numbers, and the peer's firewall dropped it as invalid. | A restart derives them from the sockets' byte counts. |
| The same, for a flow through the host's NAT. | Its socket has another tuple, or is in a container's namespace, so it has no byte counts. | The agent repeats the peer's SYN or SYN-ACK to its own kernel, with backoff. Connection tracking translates these in any window, and the socket's challenge ACK (RFC 5961) has the exact numbers. |
| A reset with any sequence number ended a flow. | The session id was its only check, and a plain TCP peer has none. | An inexact reset draws a challenge (RFC 5961). |

## Rejected

- **A fixed low rule priority,** to precede every other tunnel. `wg-quick` adds its two rules without a priority, so each takes one below the lowest in use, and their order is lost at 0.
- **Probing the kernel instead of asking connection tracking.** A restarted agent does not know the sequence numbers, so its probe would be outside the window, untranslated and reset.
- **Finding a translated socket through connection tracking,** to read its byte counts. A container's socket is in a namespace that the agent does not know.
- **A challenge ACK for every restored flow,** in place of byte counts. Each ACK goes on to the peer, so a restart would send one segment for every idle flow.
- **A new version of the state file.** New fields follow the old ones, and a missing field reads as zeros, so version 1 files need no migration.
