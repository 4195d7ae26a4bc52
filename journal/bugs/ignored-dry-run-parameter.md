# `?dry_run=true` was ignored by routes that have no dry run

**Found by** two independent model testers. `POST /reload?dry_run=true` and `POST /cluster/flows/close?dry_run=true` answered 200, while `/config` refused unknown parameters.

**Cause.** Only a handler with a `Query` extractor read the query. The others acted.

**Fix.** One layer answers 400 to any parameter on the routes that take none. A check in each changing handler was rejected, since the next route would lack it.

**Cost.** A probe or scrape that adds a parameter of its own now gets 400.

**Test.** `every_route_refuses_an_unknown_parameter`.

`POST /reload` also ignored its body, such as `{"dry_run": true}`, as a second independent model tester found. It now refuses one that has parameters.
