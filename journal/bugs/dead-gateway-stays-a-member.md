# A dead gateway stayed a member for good

**Found by** two independent model testers, on real processes. One of two gateways was killed, and the survivor changed its own state within the next 2 s.
A minute later it still listed the dead one as ready, `status --wait-for-agreement` failed, and `key retire` refused. A gateway that was cut off kept its peers in the same way,
because its isolation is itself a change of state. It then never sent them a `SecretCheck`.

**Root cause.** The state is part of the SWIM identity. foca's `change_identity` cancels every timer and marks the instance as disconnected, and only `apply_many` connects it again.
foca calls that for each message, and with no live peer none arrives.

**Fix.** `Membership::collect_output` applies an empty batch of updates. That also covers the identity changes that foca makes itself, when a peer declares this gateway down.
Removing the state from the identity would have changed the gossip format.

**Cost.** One comparison in each turn of the control thread. A change of state restarts a suspicion, so the removal can take up to 3 s longer.

Test: `last_peer_is_removed_although_the_survivor_changes_its_state`.
