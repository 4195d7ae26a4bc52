# Three faults in the placement of a new flow

**Found by** trials of the released build as an operator would run it.

## Every service was public

A device without a credential could query the PostgreSQL guide's database. No firewall could help, because all services share the gateway's one UDP port.

**Fix.** `services[].access`, which defaults to `"inside"`, and `allowed_sources`. The default breaks old files on purpose: a file that silently stays open is worse than one
that loudly closes. An outside opener is matched by its underlay address. Its inner address is whatever it likes, and the test checks that this gains it nothing.

## One client used every public address

The public address came from a hash of the tuple and the nonce, so 40 connections of one host used all eight addresses. FTP, and any session that a server ties to an address, breaks.

**Fix.** An outbound flow's address is a hash of the inner address alone. The existing conflict search already leaves an address only when the acceptor has no port on it.
Flows to services still spread: their backends see the client in `origin`, and one proxy that carries many clients would fill one address while the others stay empty.

**Cost.** The pool-use estimate for an outside server now measures the addresses that its clients are paired with, and not the whole pool.

## Retries alternated between two backends

A retry excluded only the backend that had just rejected the SYN. Under source affinity the order is fixed, so it went back and forth between the top two: 125 of 300
connections were refused while a backend listened. The other algorithms drew anew eight times, which misses the one listener of five in (4/5)(3/4)⁸ = 8% of connections.

| option | why not |
|---|---|
| carry the rejecters in `Reject` | grows with the attempts, and every acceptor must echo it |
| take the backend of rank `attempt` | conflicts also raise `attempt`, so ranks are skipped |
| the rejecter's successor in a cyclic rendezvous order | ignores weights: with weights 100, 100 and 1, the last gets half of all retries |
| **the first pick, then the others in weighted rendezvous order** | chosen: the rejecter's own score is the cursor, so the gateway stays stateless |

A walk through 3,000 stopped servers would multiply each SYN's cost by 255, so retries beyond the eighth share a token bucket.

The seeded fault `DeadServers` then found two more, in its first 1,300 seeds.

| seed | cause | fix |
|---|---|---|
| 31037371 | A restarted gateway had heard only backends whose servers were down, and refused. | During its first lease it answers `Unreachable`, as it does without any backend. |
| 31056830 | Each duplicate of a `Syn` or `Reject` forked the walk. With half of all datagrams duplicated and 17 backends, a few SYNs became 100,000 datagrams. | A worker remembers the latest attempt of recent walks, and drops a rejection that its walk has passed. My first version remembered each rejection for 500 ms, which also stopped the walk of a repeated SYN. My second spared the first eight attempts, which alone multiply a SYN by 650 (33375196). |
