# A window update that was lost with a gateway stalled a plain flow

**Found by** twenty Linux clients that stopped reading a download, and resumed in the 0.3 s between a gateway's death and its withdrawal. After a pause of 28 s, eight or nine stalled for up to 29 s, and after 150 s for 78 s.

**Cause.** A TCP never repeats a window update. The sender's window probes back off to two minutes. An agent repeats its own updates, but nobody repeated a plain peer's.

**Fix.** After a failover, an inside endpoint sends one optional probe to each plain peer whose last window was zero. The resend timer repeats it until routers have left the gateway, and its timeout ends no flow.
The same test now has a longest stall of 1.3 s with a TUN agent and 1.9 s with `serve`, and of 1.2 and 0.9 s after the longer pause, in one run each.

| trigger | result |
|---|---|
| None: probe each blocked flow every second | Needs no detection, but keeps the radio of every phone with a paused video awake. Not built. |
| Any change of a gateway's class | An offline peer's resends make the host suspect a gateway, so each pass would start the next. Not built. |
| A gateway leaves the list | Comes a whole lease after the death. Beside the next row it started a second pass for each death, which the simulator's count of probes showed. |
| **Two heartbeats are unanswered for 250 ms, or a gateway is starting again** | Covers a death, and a restart between two heartbeats. The delay keeps one lost heartbeat from starting a pass. |
| **A gateway's answer counts another failure of its host** | Covers the failovers of `[announce]` and `[floating]` that a live gateway causes itself. A flag would miss a failure between two heartbeats. |
| Any plain flow changes its gateway | Linux changes an IPv6 flow's label after each timeout, so a busy backend would probe all the time. Not built. |
| **A plain flow leaves a gateway, which then delivers nothing for 250 ms** | Covers `[announce]` and `[floating]` moving traffic from a live gateway, whatever the cause. It limits itself: with many flows a working gateway is never that quiet, and with few, changes are rare. |

With `[announce]` and forwarding switched off on a live gateway, real downloads stalled for 11 to 29 s in three of six runs without the count of failures, and for at most 1.8 s in four runs with it.

The pass probes all blocked flows, not only those of the lost gateway: routers may have moved a silent flow since its last segment.

**What remains.** A backend whose plain flows are all silent, or that uses `anycast`, cannot see routers leave a live gateway that finds no fault itself, as when only BFD fails.

**A wrong test.** The first simulated pause ended 0.4 s before the built-in TCP's own probe, which would have hidden a missing fix. The tests now start just after such a probe. With the probes disabled, the tests of stalls fail.
