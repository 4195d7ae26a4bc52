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

So an unknown id on a known tuple is either a client that has changed its id, or another client on a reused port. The backend takes it for the former if that tuple's client has sent within 10 s, which is below any NAT's timeout. Otherwise the gateway first asks every backend. Ids are a table of their own: as a field of the tuple's record, a sleeping device's id would end when another device got its port.

A search is a lookup with a longer list of candidates. It always widens in stages, so the tuple's likely holders come first and a flow that has not moved costs what it does with tuple affinity. It pays from a budget when it reaches the others.

## Tests

Debian's libcoap uses OpenSSL or GnuTLS, which have no connection ids, so CI runs it only without them. libcoap 4.3.5b with Mbed TLS 3.6 passed with ids, through three changes of port, two replacements of all gateways, a doubling of the backends and restarts of the agents.

The first ngtcp2 test flushed the NAT's table, and one of eight clients stalled. All its packets were acknowledged and it waited for a response, which the server sent to the dead port. That is QUIC without keepalives. The NAT now takes a new port and keeps passing replies on the old one.
A later run stalled with the client's own 10% loss, which had been there to slow it down. Just after the change of port, the server's packets were about three times the client's, so it had reached its amplification limit, and the client dropped the ACK that would have raised it. A link with a round trip of 20 ms now slows the clients instead.
