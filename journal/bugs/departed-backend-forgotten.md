# A departed backend's idle flows hung for 120 s

**Found by** replacing a backend twice, or a backend and then the gateways, while a client was idle.

**Root cause.** The only evidence of a departure was the identifier's one directory entry. A restart overwrote it, and a new gateway never got it, since [a peer's directory](../directory.md#other-decisions) was only a list of whom to challenge.

**Fix.** Gateways keep the last 64 *former* incarnations of each identifier, and pass them to a starting peer. Copying an address could revive it, but the end of an incarnation stays true, so copying that is safe.
Without a holder to ask, a gateway asks the sender for its backup and resets the flow if that names one of them.

A single highest departed counter for each identifier would be smaller, but is no evidence: a successor whose wall clock was set back has a lower one. Continuous replication between gateways was not
built, because a gateway that missed a departure answers `Unreachable`, and the sender's next gateway has it.

Test: `idle_flow_of_a_departed_backend_is_reset_within_two_seconds`.
