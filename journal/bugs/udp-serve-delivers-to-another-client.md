# UDP `serve` delivers a reply to another client

**Found by** an independent model tester, in plain use of 0.4.0:

| load | 0.4.0 | now |
|---|---|---|
| 1,000 new clients a second without affinity; a tenth of the replies take 10 s | 337 to 366 of 3,000 slow replies reach another client | 0 |
| 200 subscribers with a notification each second, then 25,000 one-shot clients | all 200 lose their notifications, and 343 to 527 reach other clients | 0 and 0 |

**Causes.** The server knows a client only by the proxy's port, and the kernel reuses a closed port at once. A full table evicted the oldest client that had not sent again, however recently the server had sent to it.

**Fix.** `SourceAddresses` chooses the ports of the host's ephemeral range, the least recently used first. No other client gets one within 30 s of its last datagram, and a returning client gets its former port. If none is free, a server in 127.0.0.0/8 sees 127.0.0.2 to 127.0.0.8, and any other server's new client is dropped.
Eviction takes only sessions that have been silent for 5 s in both directions: first the unanswered, then those with one reply, then those with more.

**Options that were reasoned about, and not built.**

| option | why not |
|---|---|
| Least recently used, without a minimum delay | The bound would depend on the load: 28 s at 1,000 clients a second, and 8 s at the 3,300 that the sessions allow. |
| The delay alone | It caps the usual setup at 940 new clients a second. |
| A loopback address for each client | A server that admits only 127.0.0.1 would refuse everybody. As an overflow, it refuses only clients that would be dropped otherwise. |
| Ports outside the ephemeral range | A session could take the port of a local server that restarts. |
| Unanswered sessions first, at any age | In a table full of answered ones, each new client would evict the previous one before its reply. |
| No eviction of an answered flow, or no reuse while it lives | With the default `idle_timeout`, 67 or 94 one-shot clients a second would exhaust the proxy. |

**Cost.** 940 new clients a second toward a server that is not in 127.0.0.0/8, and 4,000 toward any. A flood beyond that drops new clients, where it used to evict the previous ones.

**What remains.** A server that sends after 30 s of silence to an evicted or ended session, or to the ports of a former process, can reach another client. The proxy saves nothing, and the server's datagram names no client. `docs/udp.md` states both.
An independent model tester measured them. The first is a limit: behind nftables' SNAT with 16 ports, 16 of 16 notifications after 35 s of silence reached other clients too. The second is a known issue: one restart at 500 new clients a second, with replies after 2 s, misdelivered 24 of 3,004 replies (0.4.0: 10 of 2,992).
No fix of it was built. Other loopback sources for the first 30 s would fail at a server that admits only 127.0.0.1, a wait of 30 s would be an outage, and ports that follow the clock would not cover lasting flows. A file with the used ports would fix it wherever a directory outlasts the process.

**Tests.** `serve_gives_no_client_the_address_of_a_recently_ended_flow` (16 ports, real processes), the property `no_address_changes_its_client_within_the_reuse_delay_and_none_is_withheld_after_it`, and `eviction_takes_idle_sessions_by_their_reply_count_and_then_by_their_latest_datagram`. `flood_evicts_only_new_clients` now advances its clock by 5 s for each datagram.
