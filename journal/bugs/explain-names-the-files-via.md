# `explain` named two `via` values

**Found by** an independent model tester. At a gateway that kept a former route, the outcome had the `via` in force and the reasons had the file's.

**Cause.** The reasons came from the configuration.

**Fix.** They use the routes in force.

**Test.** `explain_names_the_via_that_a_restarted_gateway_keeps`.
