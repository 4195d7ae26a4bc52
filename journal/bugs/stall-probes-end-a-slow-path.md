# Behind a NAT, resends still filled a slow link

**Found by** an independent model tester. Of ten downloads of 50 kB over 64 kbit/s, none completed in 330 s behind a masquerade, and all did in 170 s without it.

**Cause.** A device behind a NAT probes each pause of a download, in case its mapping has changed. The sender took any probe of its peer for a sign of loss, and left its [slow path](resends-collapse-a-slow-link.md).

**Wrong guess.** The holder copies each resend to the device's last gateway, and a capture showed the pairs. They are the smaller part. Duration over the link's time for the payload, in the simulator, with loss probes:

| change | slowdown |
|---|---|
| none | 5.2 |
| no copies at all | 3.6 |
| only a probe that directly follows an ACK ends the slow path | 3.2 |
| a probe only discards the evidence for a slow path | 2.6 |
| **a probe changes nothing** | 1.9 |
| and long payloads go only through the device's gateway | 1.7 |
| without a NAT | 1.4 |

**Fix.** The rule is gone. It guarded against a mistaken slow path, which a [loss probe](slow-path-crawls-after-a-lost-flight.md) now ends. None of 35,000 seeds failed without it, among them the two for which it was added.
On real processes the ten downloads took 108 s through proxies and 119 s through TUN agents. The fourth row's variant completed none there.
The copies stay, since without them a flow depends on a gateway that may not reach the device.

Test: `resends_leave_a_slow_link_behind_a_nat_to_the_payload`.
