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

**Limit.** Downloads that average under five full segments a second still wait for the keepalive, like idle flows, unless they received the host's last full segment.
In `known_issue_each_of_several_slow_downloads_survives_the_death_of_its_gateway`, eight downloads of two segments a second stall for up to 26.5 s.

**Cost.** One probe and its ACK for each download that pauses, and a scan of the host's flows each second while one runs.

**Tests.** The module `migration::downloads`.
