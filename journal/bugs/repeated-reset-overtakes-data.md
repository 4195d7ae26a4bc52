# A TUN agent's repeated reset overtook the data before it

**Found by** an independent model tester. Servers wrote a response and closed with unread input, while one of two gateways was paused for 150 ms or dead. Up to 52 of 100 clients got the reset without the response.

**Cause.** The flow failed at the kernel's RST. Its resend timer then repeated only the RST and a probe, through another gateway, and the denial of the answer reset the peer.

**Fix.** While the peer lacks data and its window is open, the bridge holds the RST, and resends the segments that it has kept. It sends the RST once they are acknowledged, or after 2 s without progress, as the proxies do.
No client of 600 lost its response, in three runs with each fault.

**Cost.** A reset that follows data arrives later by a round trip and the peer's ACK delay. The kernel has discarded its own copy, so only lost segments within the 32 KiB that the bridge [keeps](tun-resend-fills-no-gap.md), and the last one, can be resent.
Any other loss delays the reset by 2 s.

**Tests.** `reset_does_not_overtake_lost_data` and `reset_overtakes_data_that_makes_no_progress`.
