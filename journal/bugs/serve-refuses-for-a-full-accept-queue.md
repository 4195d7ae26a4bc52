# `serve` refused the clients of a full accept queue

**Found by** an independent model tester. The only server, with a backlog of 5, accepted nothing for 20 s. Of 12 TUN, proxy or plain clients, 6 were refused or reset after 10 s. A pause of 8 s refused 23 of 40.

**Cause.** `serve` rejected a SYN as not listening when its own connection attempt timed out, and the gateway had no other backend to try.

**Fix.** Once an attempt has taken 250 ms, `serve` reports each copy of the SYN as dropped, [as the TUN agent does](dropped-syns-count-as-overload.md). At the timeout it rejects the SYN as overloaded, after another such report.
The gateway tries other backends as before, but sends no refusal for a backend that has just dropped SYNs, so the opener repeats its SYN. Waiting without a rejection would have ended the failover for plain clients and for source affinity.

No client failed in seven runs, of up to 100 clients, 5 gateways and a pause of 60 s.

**Cost.** The client of an only server that never answers gets its own timeout instead of a refusal after 10 s. Gateways and backends both need the upgrade.

A `serve` without a credential has no other backend to ask, and still refused. It now forgets the SYN, which the opener repeats: `client_of_an_outside_server_waits_for_a_full_accept_queue`.
A plain client that has returned a SYN cookie repeats no SYN, and is [handed over](cookie-binds-a-client-to-a-stopped-server.md).

**Test.** `full_accept_queue_of_the_only_server_delays_clients_and_resets_none` and `client_reaches_another_backend_after_the_connect_timeout_of_a_full_accept_queue`. `late_final_ack_waits_for_a_full_accept_queue` had relied on the reset of a later client, and now kills that client's proxy.
