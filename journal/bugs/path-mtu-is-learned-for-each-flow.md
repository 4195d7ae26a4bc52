# Each plain flow learned the path MTU by itself

**Problem.** An ICMP error lowered only the flow that it quoted, and routers limit their errors. With a partner behind an MTU of 1,400 whose router sent two a second, 35 and 37 of 100 requests got no answer in 30 s.

**Fix.** A host keeps each validated error for its destination address for 10 minutes, as RFC 1191 describes. Every segment consults that cache, at the cost of one comparison while it has no live entry.

| rejected | why |
|---|---|
| Reading the cache only when a flow opens | A pool of idle connections would still need one error each. |
| Dropping the flow's own value | It says whether an error is news to this flow, and so worth a resend. Without it, a path below the minimum of 576 would loop between errors and resends, and an eviction could stall a flow. |

**Test.** `one_icmp_error_serves_every_flow_to_its_destination`.
