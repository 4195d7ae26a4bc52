# A Service's edit that the gateways could not take showed no cause

**Found by** an independent model tester. During a configuration conflict, a Service got `loadBalancerSourceRanges`. It still accepted every client after 30 s, and `kubectl describe` showed nothing.

**Cause.** The controller reported a failure only to Services without an address. The same held while no gateway answered.

**Fix.** It also tells each Service whose desired entries differ from the gateways' last known ones. Telling all Services would need no such state, but one failed request would then publish an Event for each.
A leader that has never reached a gateway knows no entries, and still tells only the Services without an address.

**Test.** `only_an_edited_service_shows_why_the_gateways_take_no_change` has both causes. It fails at the first with the former program.
