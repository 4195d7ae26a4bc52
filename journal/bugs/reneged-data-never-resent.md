# Resends kept discarded data from ever being repeated

**Found by** `built_in_opener_works_with_linux_acceptor`, which timed out once on a busy machine. With 48 copies at a time it hung in 4 of 96 runs at `0552c80`, and in 2 of 96 at `8fa517b`.
The first guesses, a new rule about window probes and the TUN agent's new idle sleep, were both wrong. A capture showed an open window, an empty probe every 260 ms and no data, and Linux had counted `OfoPruned`.

**Root cause.** Linux discards SACKed data when its receive buffer is short. The built-in TCP repeated such data only on a retransmission timeout. With every segment SACKed, the agent's resend found none missing and sent a window probe.
It also restarted that timeout. So while the resends came faster than the timeout, the stream stalled.

**Fix.** If the first unacknowledged segment is SACKed, a resend is a retransmission timeout. The simulator could not find this, because the built-in TCP never discards what it has SACKed.
