# `flows --service green --close` reset the connections of `blue`

**Found by** an independent model tester. After an address had moved from `blue` to `green`, the filter listed 0 flows for `blue` and 20 for `green`, and `--close` reset all 10 of blue's connections.

**Cause.** The filter compared only a flow's destination with the addresses that the service has now.

| option | result |
|---|---|
| The agent reports each flow's service | Not built. A flow between agents has no service id, the entries of a page cannot grow, and agents of 0.4.0 stay wrong. |
| The backend's offer on the flow's local port | Not built alone. A backend may have withdrawn the offer or changed its port. |
| The address's current and retired services, narrowed by that offer and the credential (chosen) | 10 flows for each, and blue's continue (2 of 2 runs, and the control). |

**Fix.** `ServiceFilter` computes the services that a flow may belong to. Flows between agents and UDP flows keep no retired entry, so for them the offer alone counts if the address no longer fits.
If several services remain, the flow is listed without a handle, and `--close` skips it, warns and exits with 1. That needs a credential for both services and a changed offer.
A wrong guess was that one backend often offers two services on one port. The agent refuses that.

A backend that replaces one service with another on the same port, while the address moves too, has all those flows counted for the new service, as in `status`.

**Cost.** Each page with this filter copies the offers of all backends.

**Tests.** `service_filter_spares_the_flows_of_the_former_service_at_an_address`, `flow_is_certain_only_if_its_address_and_its_backend_leave_one_service`.
