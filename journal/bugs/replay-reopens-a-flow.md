# A replay reopened a flow

A replayed SYN is a new handshake, and harmless while the acceptor answers with a new sequence number: the replayed ACK and request then do not match. Twice it answered with the old one, and the request ran twice.

| found by | cause | fix | test |
|---|---|---|---|
| duplicating a client's datagrams, with SYN cookies at a TUN backend | Linux's cookie is a function of the SYN. | The peer sees [a random number](../tun-accept.md) on every accepted flow. | `replay_does_not_reopen_a_reset_flow_whose_syn_got_a_cookie` |
| seed 32396008 | A VM that is restored from a snapshot repeats its random generator. | The nonce of the latest challenge masks sequence numbers and openers' nonces. A restored VM is challenged before it gets a flow, unless it returns to its address within its lease. | `restored_snapshot_accepts_no_replay_of_its_originals_flow` |

Remembering every ended session was rejected: it lasts only as long as its timer, and a snapshot does not have the entry. Reading the kernel's generator for each flow would also survive a restore, but only
under a hypervisor that reports it, and the agent has no I/O.

The seeded fault `Replay` sends every datagram again, in order, 1 to 10 s later, beside an abort.
