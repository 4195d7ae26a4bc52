# A late zero window delayed a failover

**Found by** a reader of `Liveness::handle_received`, and confirmed by a scripted test. No seed had failed.

**Root cause.** A peer may close its window over data in flight, as Linux does when it is short of memory. Its ACKs then acknowledge nothing, and must still count as answers, or the flow would time out. But a
late copy of an ACK from before the window opened has the same header. Each one restarted the wait, vouched for its dead gateway, and postponed the next resend by 1 s. With a copy every 20 ms for 5 s and five of six gateways dead,
the flow stalled for 6.0 to 6.3 s. P1 was safe, because copies end. P4 was at risk when a recovery needs a second resend after the first has reached a survivor.

| option | decision |
|---|---|
| Never count it | A window that has really shrunk would time out, which breaks P1. |
| Tell the two apart | That needs timestamps, for which the segments have no room. |
| Count it only after four resends | Rejected alone: a flow with a shrunken window would repeat its search for as long as that lasts. |
| The same, and then at once until the window opens or an ACK advances | Chosen. The stall is under 1 s, and a shrunken window costs one search of about 1.2 s. |

The new flag needed a bit, and `Liveness` has no spare byte, so the state of a restored flow's sequence numbers moved into the flags.

**Remaining.** Copies that keep arriving still slow a search that needs more than four resends. Any late ACK also answers a window probe or a keepalive, which TCP then repeats on its own timer.

Tests: `late_zero_windows_do_not_delay_a_failover`, `shrunken_window_keeps_its_flow_alive_at_a_low_rate`.
