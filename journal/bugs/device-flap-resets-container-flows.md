# A flap of the device resets a container's idle flow at the server's next push

**Found by** an independent model tester. After `ip link set pumice0 down` and the agent's repair, pushes on 10 of 10 container connections failed. The host's own 10 survived.

**Cause.** Masquerade deletes the tracking entries of a device that goes down. Only the container's next segment recreates one. A push that comes first reaches the host itself.

**This is a limit,** because Linux behind nftables loses the same bytes on the same trigger. With no agent, and a container masqueraded to `eth0`:

| before the push | pushes delivered |
|---|---|
| nothing | 10 of 10 |
| `eth0` down for 1 s | 0 of 10 |
| `conntrack -F` | 0 of 10 |

Recreating the entry from a saved tuple was not tried. It would also undo an operator's deliberate deletion of that entry.
