# `connect` reset its clients while handshakes were slow

**Found by** two independent model testers. Behind a server with a full accept queue, `connect` reset clients. After a device moved to a longer route, it reset 266 of 900.

**Cause.** Slow handshakes make an endpoint shed its own new connections. The TUN agent drops such a SYN, and the kernel repeats it. `connect` took it for a refusal, although its client was established.

**Fix.** `connect` tries again after 0.1 to 4 s, for up to `user_timeout`. An attempt that is shed sends nothing. A refusal by a gateway is still final, and the library's `connect` still returns the error.
In one run of each case, no connection failed.

**Cost.** Under a lasting overload, clients of `connect` wait instead of failing at once.

**Test.** `connect_proxy_under_overload_delays_its_clients_and_resets_none`.
