# A restarted agent misattributes UDP flows

Independent model testers found both bugs.

## A reply comes from the wrong service address

A client asked a service's first address, the agent restarted, and the client asked the second from the same port. All 20 replies to the first requests came from the second address.

**Cause.** The translation was saved only at the first reply. The successor gave the client's own port to the second address, and that record translated the earlier reply. Flows with tuple affinity had the same gap until their first reply.

**Fix.** Without affinity, the batch is written at the first request instead, and covers a reply within 100 ms. Any later datagram gives the flow its own slot. A flow with affinity saves a reservation of its inner tuple for 30 s, as a batch entry with `reply_seconds` 0, which 0.4.0 skips. It translates nothing, so a forged flow is not restored as an established one. The tester's case now has 0 of 40, and loses no reply.

Substitute ports for some seconds after a restart would need no write, but would hide the real port from every server, also with one address, for as long as those flows last.

**Cost.** A prompt exchange without affinity has the same writes as before, earlier. A reply after over 100 ms, or a one-way flow that lasts, takes a slot. Each new flow with affinity takes a share of one more write. Not timed.

**Test.** `reply_to_a_request_from_before_a_restart_comes_from_the_address_that_was_asked`.

## Flows reach another service's server

After a restart in which another service took a service's local port, 20 of 20 clients stayed with that port, and so reached a server with `access = "inside"`.

**Cause.** A record was restored if any listener had its port. `remove_service` followed by `set_service` kept records in the same way.

**Fix.** A record is restored or opened only while its service has its port, and a new listener ends the flows of the port's and the service's former listeners. The clients' next datagrams begin new flows: 20 of 20 reach their own service.

**Test.** `flow_does_not_reach_the_service_that_has_taken_its_port`.
