# One loopback DNS answer stranded an endpoint

**Found by** two independent model testers. If the gateways' name gave 127.0.0.1 at the start, the endpoint never became ready, although the name was corrected within seconds.

**Cause.** The first answers chose the bound address for good: loopback, or the wildcard of one IP version.

**Fix.** With any name but `localhost`, the endpoint binds the wildcard of both IP versions.

**Cost.** An endpoint whose name always gives loopback now listens on all addresses, unless `bind` says otherwise.

**Test.** `name_may_change_from_loopback_to_another_host`.
