# A killed `connect` ends new connections with a clean EOF

**Found by** an independent model tester. In 20 kills under load, 191 to 339 clients of a server that speaks first read an empty response and then EOF.

**Cause.** Only a connection's task set `SO_LINGER` to 0, and the proxy accepts a whole burst before any task runs. The kernel closed the other sockets with a FIN.

**Fix.** Sockets inherit the option from the listener. The command sets it before `listen`, since a connection that is queued earlier would not inherit it. Setting it right after `accept` would leave a gap of one system call. The tester's case now has 0 in three runs.

`serve` has no such gap: `start_connect` sets the option before `connect`. The fix costs nothing.

**Test.** `connection_that_connect_has_only_accepted_ends_with_a_reset`.
