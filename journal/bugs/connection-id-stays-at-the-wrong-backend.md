# A connection id on a reused port stayed at the wrong backend

**Found by** an independent model tester, in the manual's limits, and reproduced with 0.4.0. Ten DTLS clients moved to ports on which others had begun handshakes with another backend, which got all 150 of their records. The same happened on any known port if their own backend was silent for 8 s, and lasted after its return.

**Cause.** A backend claimed any id that followed a handshake. A claim on the tuple of its latest packet ended every search, so nothing ever compared it with an older one.

**Fix.**

- The backend reads the id from its server's QUIC long header or DTLS `ServerHello`, and takes only that one without a search.
- A claim from an incomplete search is provisional, also in the state file. Its packets ask a gateway once a second to search for an older claim, which ends it. A complete search confirms it.

| option, none of them built | why not |
|---|---|
| Deliver after a handshake, and verify in the background | The first packet still reaches the wrong server, and every connection costs a search |
| Search for every first id | The same cost, and forged ids or a silent backend would stop new connections |
| Give no id to a tuple while a backend is silent | Every QUIC client that changes its id would be cut off for `holder_timeout` after any crash |
| Return one packet a second to the gateway | A bulk flow loses what exceeds the 16 waiting datagrams, in every second |

The recheck asks with client port 0. With the real tuple, a wrong claimant would answer with age 0, which ends a search, and the owner's claim would end instead.

**Cost.** A record has 18 more bytes. A first id that the handshake has not shown, as with a fragmented `ServerHello`, needs a search, and waits like a changed id.
Rechecks take up to 50,000 queries a second at each worker, from a budget of their own. A gateway of version 0.4.0 ignores them.

**What remains.** While the owner is silent, its id looks like a QUIC client's new one, so the tuple's backend gets the packets. [A later fix](provisional-claim-outlives-its-owners-return.md) covers the time after its return. [The review](../reviews/udp-relays-and-connection-ids.md#the-limit-of-connection-ids) has the proof of the limit.

**Tests.** `id_reaches_its_backend_from_the_tuple_of_another_backends_handshake`, which replaces a test that asserted the bug, and `connection_that_keeps_its_port_returns_to_a_backend_that_was_silent`. Both variants of the tester's script now show 0 of 150.
