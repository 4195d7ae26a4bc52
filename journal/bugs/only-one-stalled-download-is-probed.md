# Only one of a device's stalled downloads was probed

**Found by** an independent model tester. A device behind a NAT with a port for each destination ran four downloads. When one of four gateways died, two stalled for 22 s, and when three died, three stalled for 28 to 35 s.
Without the NAT none paused for over 0.3 s. `e52f8e1` stalled likewise. In the simulator a rebinding of any kind of NAT did the same.

**Cause.** The NAT drops the backend's resends through other gateways, so only the device can restart such a flow. It remembered only the flow that had last received a full segment, and a running download hid the stalled ones until the next keepalive.
A keepalive's reply also made it forget that flow.

**Fix.** Each flow that has received a full segment is marked, and a check each second probes those that have paused.

**Failed attempts.** On a slow link every download pauses between its bursts, and a probe for each pause overloads it. Twenty downloads of 30 kB at 64 kbit/s timed out with either of these rules:

- Probing each paused download whose gateway is silent for 500 ms, and any after 2 s.
- Probing after a *round*, the time in which the host receives ten segments for each download, however long that is.

Downloads other than the latest are now probed after a round only if that lasts at most 2 s. In 72 simulated cases on links of 20 to 1,000 kbit/s, the same 10 time out as without these probes.

**Slow downloads.** Those that averaged under five full segments a second still waited for the keepalive: eight downloads of two segments a second stalled for up to 26.5 s. The rate of arrival cannot tell slow senders from a slow link, but a round trip can.
When such a download has paused for 1 s, the device probes a gateway, at most once a second. An answer within 750 ms shows that nothing is queued, and every paused download is then probed. A late answer ends these probes until a flow has a timely one.
The same downloads now continue within 3 s.

**Cost.** One probe and its ACK for each download that pauses, and a scan of the host's flows each second while one runs.

**Tests.** The module `migration::downloads`.
