# A gateway that had not heard a backend accepted the reload that its peers refused

**Found by** an independent model tester, on real processes. One of three gateways restarted while it could not reach a backend, and relayed that backend's plain flows. Only it accepted a change of the service address, and 12 of 30 flows stalled.

**Cause.** The check looked only at the gateway's own directory.

**Fix.** A reload that removes or renames a service address or an egress rule is refused while a peer has more endpoints, or endpoints have answers from a gateway that this one does not hear.

**Cost.** Such a reload is refused during that time even if the address is unused, [until a peer has applied it](removal-of-a-capturing-service-is-refused.md).

**Test.** `gateway_that_has_never_heard_a_backend_refuses_to_remove_its_address`.
