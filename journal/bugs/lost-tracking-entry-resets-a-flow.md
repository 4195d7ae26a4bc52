# A lost connection tracking entry reset a container's live connection

**Found by** an independent model tester. A masqueraded connection was idle when its entry went: by a flush, by the device going down, or by the timeout of 60 s after the server's half-close. The agent reset it within a minute.
A connection of plain Linux beside it survived, because its next segment recreated the entry.

**Cause.** The periodic check found neither a socket nor an entry, and took that for [a socket that had vanished](vanished-socket-resets-no-peer.md).

**Fix.** A socket without unacknowledged content normally ends with a FIN or an RST. So the check keeps such a flow, unless an earlier check has found its socket under the flow's own tuple.

**Cost.** If the device drops the RST of an idle socket in its first minute, the peer is reset at its next segment or keepalive, not within a minute.
An independent model tester measured two more such cases. A container's socket closes or aborts after its entry has gone, so that the NAT does not translate the FIN or RST. Or a socket times out behind a zero window, in a container or in its first minute.
Their peers were still open after 170 s, and had been reset within 30 s before the fix. With a `keepalive_interval` of 90 s, every peer was reset and no flow was left.

**What remains.** Without the entry, the host answers any segment from the peer with an RST, as it does for plain TCP. The agent's own probes draw such a segment, after `keepalive_interval` at the latest.

**Test.** `idle_flow_outlives_its_nat_entry`. For restarts, see [the next bug](restart-forgets-a-lost-tracking-entry.md).
