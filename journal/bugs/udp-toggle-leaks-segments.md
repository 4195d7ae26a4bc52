# A restart that turned UDP on or off reset outbound flows

**Found by** the independent check of 0.4.0, from one untranslated segment in a capture. With 200 busy flows, six runs of 6 to 16 such restarts broke 2 to 12 flows each. Restarts with the same arguments broke none.

**Cause.** UDP changes the metrics of the agent's routes. The new agent deleted the old routes and then added its own. For 0.1 to 0.7 ms, segments took the host's default route with the inner address, and the server's RST ended the connection. A change of the inner address had the same gap.

**Fix.** `replace_stale_routes` uses `NLM_F_REPLACE`. Adding first and deleting afterwards would work only for IPv4: IPv6 takes a route that differs only in its metrics for the same one.

**Test.** `restart_that_adds_or_removes_udp_replaces_routes_and_deletes_none`.
