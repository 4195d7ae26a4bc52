# `trace` printed nothing for the flows of an egress rule

**Found by** an independent model tester: 0 lines for 10 connections, and the same for UDP. The runbook reads an empty trace as a fault of the routers.

**Cause.** A grant of public ports was the only placement that no worker passed to its tracer.

**Fix.** The grants of TCP, UDP and ping are traced as `placed (egress_rule)`. The line has no public address, since gateways of 0.4.0 must parse the entry; `explain --endpoint` prints it. A UDP flow that uses its host's cached grant asks no gateway, and has no line.

**Cost.** One branch for each grant.

**Test.** `trace_prints_the_flows_of_an_egress_rule`, which was seen to fail without the line for TCP.
