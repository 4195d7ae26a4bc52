# Connections stay on an unhealthy backend despite `--on-unhealthy reset`

**Found by** independent model testers, with `fail_open = false`:

| trigger | 0.4.0 | now |
|---|---|---|
| Two databases swap roles, one heartbeat is lost, and clients reconnect at once. | 66 to 72 of 300 connections stay on the former primary | 0, with `serve` and with the TUN agent |
| A check fails at 1,000 new connections a second. | one to three stay, in 9 of 20 failures | 0 |
| A UDP server hangs, and its clients keep their ports. | 7 to 12 of 20 stay | 0 |

**Causes.** A backend accepted any SYN regardless of its health, since the gateway might be failing open, and the resets make one pass. So a SYN that a gateway had placed before it heard of the failure stayed for ever. For UDP, the option was accepted and reached no table.

**Fix.** A gateway sends the frame `FailOpen` ahead of a flow that it deliberately gives to an unhealthy backend, and the backend rejects every other. Gateways of 0.4.0 send none, so a backend requires it only from one whose heartbeat answers have a flag. The byte fits the existing padding, because it is never sent beside `min_epoch`.
For UDP, the failure removes the service's records, connection ids and reply records. Both the reservation and the opening check the health, since the failure can fall between them.

A client with a SYN cookie has no flow at the pass. With only the marker, the simulation left one such connection in its first round with cookies. A port that has reset all flows now resets returning cookies too, until it issues another.

**Options that were reasoned about, and not built.**

| option | why not |
|---|---|
| Repeat the resets while the server is unhealthy. | A service that fails open could keep no connection, and a write could reach the former primary between two passes. |
| Reject as *not listening*. | When the last healthy backend fails, clients would be refused until the gateways fail open. *Overloaded*, with a `SynReceipt`, makes them repeat the SYN. |
| Let the backend read `fail_open` from its configuration copy. | It cannot know whether another backend is healthy. |

**Cost.** Three bytes in each heartbeat answer, and three for each new flow while failing open, which a backend of 0.4.0 counts as a malformed frame. A SYN that reaches the last healthy backend just after its failure waits for one retransmission. After a rejection, the gateway prefers other backends for 3 s.
Behind a gateway of 0.4.0 the bug remains. With each mix of 0.4.0 and the fix as gateway and backend, 10 of 10 requests reached an only backend that was unhealthy.

**Tests.** `health_changes.rs` in the simulation has the property, for agents, devices, plain clients, cookies and UDP, and the gateway without the flag. `flows_leave_a_backend_that_resets_them_when_its_check_fails` covers both commands.
