# Three restarts of a TUN agent expired the host firewall's entry of an idle flow

**Found by** an independent model tester. After a device's agent had restarted three times, the entry's timeout fell from five days to 300 s, and a later push from the server was dropped.

**Cause.** Each new process probes the flow, and connection tracking took the identical answers [for retransmissions](keepalives-expire-tracking-entries.md). The bridge compared each answer with the previous one, which a restart forgets.

**Fix.** Until the socket has sent a segment to this process, every pure ACK counts as repeated, and is [preceded by a copy with another window](duplicated-acks-start-an-ack-storm.md).

**Cost.** One more packet on the device for each restored flow that is probed.

**Test.** `restarts_do_not_expire_the_firewall_entry_of_an_idle_flow`.
