# Closed sockets lost their responses when their agent restarted in an outage

**Found by** an independent model tester, without captures. Servers behind a port redirect wrote and closed during an outage. In one of 13 runs with a restart of the TUN agent, four consecutive clients of 200 lost their responses. In an upgrade from 0.3.0, 46 of 200 did.

The trials below wrote 2 bytes to 20 kB on each connection, spread over the outage, and captured the backend's device. Linux alone, behind the same redirect, lost 119 of 200 responses in an outage of 112 s, and told no client.

## The upgrade

| agent before and after the 100th second of 230 | lost of 200 |
|---|---|
| 0.3.0, then 0.3.1 or this release | 70, all of one segment and from the first 46 s |
| 0.3.1 or this release, then the other; or this release twice | 0 |

**Cause.** Connection tracking takes a retransmitted FIN for the peer's, and then keeps the entry for 30 s. Version 0.3.0 does not raise that timeout, and a raise does not apply to an entry until its next packet.
The entries of 24 sockets had expired before the upgrade. Those of the other 46 expired before their next retransmission, which then left untranslated and was reset. Linux alone has the same timeout, which later releases raise.

## The consecutive clients

This showed in one of 44 runs with a restart, in which 22 of 1,000 responses were lost. That run had a container's limit of 102 s, and its agent was down from the 110th to the 113th second.

**Cause.** Those sockets were past Linux's limit, and lived on an early ACK, which covers one more timeout. That timeout came 0.56 s after the kill, for all of them at once, because the timer wheel rounds long timers to seconds.
The device's driver dropped the retransmission, which Linux takes for local congestion and repeats after 0.5 s. That second timeout ended the sockets. A little later the kernel has deactivated the device's queue, and the drop is silent.

With one socket, a short limit and 0.3.1, the agent was killed around such a timeout. The response was lost in both runs whose retransmission reached the driver, and in none of the other seven.
The failed run has no capture, so that it had this cause is inferred from the consecutive clients and the rarity.

**Fix.** This was first left as a limit. A queueing discipline hides the driver's drop from TCP, at the price of its lock for every packet. So the agent adds one with an early ACK, and removes it 140 s after the last. It outlives a kill, and a successor takes it over.

**Test.** `closed_socket_past_its_limit_outlives_a_retransmission_that_the_driver_drops` fills the driver's ring, since the moment after a kill cannot be timed. Without the fix, the socket is gone 1.5 s after its timeout.

**A wrong guess** was a tracking timeout that the agent may not raise. Ten runs with it at 31 s lost nothing, since a running agent's ACK moves the entry to TIME_WAIT.

## A hang that the capture showed

Five of those 22 clients were not reset, and still waited after 130 s. Their sockets had not sent a FIN, so the entries were established, and the new agent asked for the sequence numbers with the peer's SYN.
The server's listener answered that with a SYN-ACK, which the agent ignored, and the exchange repeated every 6.4 s. Earlier tests had closed their listeners.

**Fix.** That SYN-ACK shows that the socket is gone, so the agent resets the peer and the listener's request.

**Test.** `peer_is_reset_if_only_the_listener_of_a_translated_socket_is_left`.
