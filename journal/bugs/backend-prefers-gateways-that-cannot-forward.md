# A backend prefers gateways that cannot forward to one that drains (open)

**Found by** `draining_gateway_keeps_its_flows_while_no_peer_forwards`. Without XDP it always took about 90 s, and it failed once when one greeting did not arrive within 90 s. A build from before the last changes of 0.4.0 is slow too.

**Cause, from a backtrace and the code.** A host failure lowers a gateway's rank at the routers, but its state stays `Ready`. So the routers keep the draining gateway, while the backend sends its greeting through a ready one, whose firewall drops it.
Resends ignore a gateway's class only from the fifth attempt on. A response to a request follows the request's gateway, and is prompt. Why one flow never got through is not traced.

**A failed attempt.** The second resend of a plain flow went to the gateway of the peer's latest segment if that was not ready. The test then took 60 s, probably because a search takes the place of that resend. It is not in the product.
The likely fix is that a gateway with a host failure tells endpoints, so that they rank it as routers do.

**The test was split.** Without XDP, its 20 new IPv6 connections are now `known_issue_greeting_passes_a_draining_gateway_while_no_peer_forwards`, which is expected to fail a bound of 1 s. Its other checks, and the whole test with XDP, are unchanged.
