# A connection reached the service that had taken its port

**Found by** reading, during the fix for [UDP flows](restart-misattributes-udp-flows.md), and shown by an independent model tester.

**How it showed.** A TUN agent restarted four times, each time with the ports of a public and an inside service swapped, while clients connected to the public one.

| clients | reach the inside service's server: 0.4.0 | before the fix | now |
|---|---|---|---|
| plain | 9 of 800 | 8 | 0, in each of three runs |
| with an agent | 48 of 800 | 50 | 0, in each of three runs |

**Cause.** A gateway takes the port from the backend's last heartbeat, and the backend checked only that the port had a listener.

**Fix.** A plain client's offer names its service, so the backend rejects it as *overloaded* if another service has the port. The client repeats its SYN, or another backend takes it. A SYN cookie for such a port is reset.

`Syn` names no service, and ends with its packet, so it has no room for a suffix.

| option | verdict |
|---|---|
| A frame ahead of each `Syn` | 0.4.0 counts it as malformed, so it needs a capability in the heartbeat. Not built. |
| Refuse until a gateway has answered a heartbeat | It only narrows the bug, since that gateway rebuilds its balancers later. Not built. |
| **32 bits of the service's id in the SYN's acknowledgment number** | TCP ignores that field without ACK, and every opener sends 0. No frame grows. |

The backend rejects such a SYN as it does a plain one. A gateway of 0.4.0 passes on the opener's 0, so the bug lasts until the gateways are upgraded.
With 0.4.0 as the gateways or as the backends, 150 of 150 connections from clients of 0.4.0 succeeded, to a TUN agent and to `serve`.

Both checks at first passed a port whose listener has no service. Another independent model tester restarted an agent from `--service web=8000` to `--accept 8000`: 4 of 600 plain clients of `web` reached that listener, and 19 of 600 with an agent.
Such a listener now counts as another service, which `client_does_not_reach_a_listener_without_a_service_that_has_taken_its_port` tests. None reached it in three runs of each kind.

**Cost.** Up to two lookups for each SYN at the backend, and one at the gateway, not timed. Two services have the same tag with a probability of 2^-32.

## Datagrams without affinity

`DatagramDirect` named no service either. A tag of 24 bits is now XORed into its link token. The backend drops a datagram whose port has another service.
Version 0.4.0 would drop such a frame, so a backend announces in its heartbeat that it reads tags. The XDP program has one tag for a list of backends, which is 0 until all have announced that.

| option, not built | why not |
|---|---|
| A tag in `fragment_length`, above the packet's length | It needs no capability, but has 15 bits, and none for a fragmented packet. |
| The backend looks the service address up in its copy of the configuration | That part of the copy is encrypted. |
| A new frame type | It needs the same capability, and a second layout in the XDP program. |

**Cost.** Three bytes in each heartbeat, and one search of the listeners for each datagram at the backend, not timed. Two services have the same tag with a probability of 2^-24.
The tag was at first in `reply_seconds`, which [broke a rollback](rollback-takes-service-tags-for-lifetimes.md).

**Tests.** `plain_client_does_not_reach_the_service_that_has_taken_its_port`, `agent_does_not_reach_the_service_that_has_taken_its_port` and `datagram_without_affinity_does_not_reach_the_service_that_has_taken_its_port`. The XDP tests compare the program's tagged frames with a worker's.
