# Connection ids of DTLS and QUIC

## Problem

A cellular NAT forgets a UDP flow within minutes. A device that wakes has another port, so tuple affinity places it anew, at a backend that cannot decrypt it. Its connection id is the server's choice and has no low draw, so thresholds cannot find its backend.

## Options

| option | for | against |
|---|---|---|
| The server puts a number in its ids, and each backend offers its number in heartbeats | No state and no lookup | ngtcp2 and libcoap choose random ids. Duplicate numbers need a refusal and a heartbeat extension |
| **That number is the endpoint identifier** | The same, and identifiers are unique already | The server must be told its identifier |
| **The backend learns ids from its clients' packets, and gateways search** | Any server works | A query for each backend. QUIC's deliberate migration uses an id that no packet has shown |
| Learning from the server's handshake | The id is known before the client uses it | A parser for each handshake, and QUIC's later ids are encrypted anyway |
| A record with a threshold for the new tuple | Ordinary lookups find it again | Its draw is uniform, so every backend would soon be a candidate for every tuple |
| A pointer at the backend that the id hashes to | Two queries instead of a search | A third table, which scaling invalidates. Not built |

Both chosen ways share one frame and the reply record of services without affinity, which claims no tuple.

## Who checks the id

The gateway's cache stays keyed by tuple, and the backend returns a packet whose id it lacks. A cache keyed by id would miss at every change of id, which some QUIC clients make regularly, and a bulk flow would lose all but 16 datagrams during each search.

So an unknown id on a known tuple is either a client that has changed its id, or another client on a reused port. Only a search can tell, so the gateway asks every backend. If all deny the id, it goes to the one whose flow of the tuple has the least idle time. The first id after a handshake's datagram needs no search, so new connections spend no budget. Ids are a table of their own: as a field of the tuple's record, a sleeping device's id would end when another device got its port.

A search is a lookup with a longer list of candidates. It always widens in stages, so the tuple's likely holders come first and a flow that has not moved costs what it does with tuple affinity. It pays from a budget when it reaches the others.

## Ports that are reused at once

The first version took any unknown id for the tuple's own if that tuple had sent within 10 s, "below any NAT's timeout". That was wrong for a NAT that has lost its table. With real processes, 10 of 10 packets on a reused port reached the port's former backend, which claimed their ids. 12 s later, 5 to 7 of 10 from unused ports still did, and each renewed the false claim. A search also gave up on a silent backend after 200 ms, so a short pause had the same effect on a port that had been idle.

| option | result |
|---|---|
| Search for every id | Every new connection asks all backends, and forged ids or one silent backend stop new connections |
| Keep the 10 s for QUIC only | QUIC keeps the wrong backend |
| Deliver at once, and verify the claim afterwards | The packet still reaches the wrong server, and claims need a state and a frame that ends them |
| **Search unless the tuple's latest datagram was a handshake's** | Chosen. The first byte tells, so a DTLS client without ids exposes its port only until its first data |

It costs a search at each change of a QUIC id, during which 16 datagrams wait and further ones are lost. That loss is not measured. A search also needs every backend's denial: with real processes, 40 clients that changed their ids just after a restart of all gateways lost 520 of 800 datagrams within 3.5 s, and none before this change. Delivering without a claim meanwhile would remove that delay, but would send some packets to the wrong server. Two backends can have a flow of one tuple, one of them stale, so their answers carry the idle time.

## Two claims of one id

A client on the port of another backend's handshake, or on any known port while its own backend is silent, still gives its id to the wrong backend. A search stopped at the first claim, so later changes of port could return there for good.

| option | result |
|---|---|
| Claim only after the server's answer | QUIC servers answer foreign packets with a stateless reset, and repeat their handshakes |
| Compare the id with the one in the server's handshake | A parser for each protocol, and it leaves the silent backend's case |
| Mark doubtful claims, and verify those | Every claim after a handshake is doubtful, so the mark selects nothing |
| **The oldest claim wins** | Chosen. The owner has always seen the id first. No frame or timer is new, and the wrong claim expires unused |

A claim ends the search at once only on the tuple of its latest packet, so a gateway's death costs what it did. A move now asks every backend, for which the budget has always charged. The claim's time is saved, since an age from the restart would make a restarted owner the younger one.
A silent backend delays a move by 200 ms, after which the oldest answer wins. Waiting for it would hold all moved clients for 5 s whenever any backend dies. The wrong claim therefore still wins while the owner is silent, on a port that the wrong backend knows, and for as long as the client stays on that port.
A [later fix](bugs/connection-id-stays-at-the-wrong-backend.md) reads the id from the server's handshake after all, and verifies the claims of incomplete searches.

## Counting moved clients

Only the handshake's record counts as a flow, and it ended `idle_timeout` after the client had moved: 40 active connections showed as 0. Counting reply records instead counts each port that a client has had (399 for 80 connections), and `limits` would then refuse new clients. Counting ids overcounts QUIC. So a packet with an id prolongs the record of its handshake, and a changed id inherits that tuple. The saved id has the tuple already, so this survives a restart. The price is that a new client on that port goes to the same backend, and shares the count.

With `server_id` the backend first saw no id, since nobody was told its length, and could not relate two ports. A default length would take encrypted bytes of a shorter id for a new id in each packet. Learning it needs a parser for each handshake. So `connection_id_length` is required with `server_id` too, which now only replaces the search. The backend then needs as much memory for ids as without it.

Such an id reaches its backend without any proof, so an unknown one is remembered only on a tuple that the server has answered. A connection whose first tuple has no record, as after QUIC's deliberate migration, counts by itself. Its former flow counts too until it is idle: a change of both id and address is designed to look like another connection beside an idle one.

`pumice flows` listed the record and a reply record for each port that the client had had. It now lists what is counted, with the current port. Ending the former port's reply record would have done that too, but a copy of one packet from another address could then stop the replies.

## Tests

Debian's libcoap uses OpenSSL or GnuTLS, which have no connection ids, so CI runs it only without them. libcoap 4.3.5b with Mbed TLS 3.6 passed with ids, through three changes of port, two replacements of all gateways, a doubling of the backends and restarts of the agents.

The first ngtcp2 test flushed the NAT's table, and one of eight clients stalled. All its packets were acknowledged and it waited for a response, which the server sent to the dead port. That is QUIC without keepalives. The NAT now takes a new port and keeps passing replies on the old one.
A later run stalled with the client's own 10% loss, which had been there to slow it down. Just after the change of port, the server's packets were about three times the client's, so it had reached its amplification limit, and the client dropped the ACK that would have raised it. A link with a round trip of 20 ms now slows the clients instead.
