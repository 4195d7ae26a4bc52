# A rename missed the flows on a backend's former port

**Found by** an independent model tester. A TUN backend restarted with another port for its service. A reload with another name for the address was then accepted, and stalled its plain flows.

**Cause.** [The check](service-rename-breaks-plain-flows.md) read the count of the backend's offer, which covers only the current port.

**Fix.** Flows that no offer counts may belong to any service with a threshold.

**Cost.** A backend with outbound flows blocks the rename until its threshold ends, 2 minutes after its last plain client.

Test: `address_keeps_its_name_while_a_backend_has_flows_on_its_former_port`.
