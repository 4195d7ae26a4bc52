# A reused port left a stale slot, which displaced the live flow

**Found by** three independent model testers, two of them with a random-fault checker. A plain client reused its port within the server's TIME-WAIT. At any later restart of the agent, 50 of 50 such flows stalled or were reset. Each reuse also leaked 512 bytes of the state file.

**Cause.** The new SYN expired the old flow while the bridge still held it. `remove_connection` assumed that an expired flow has no slot. At a restart the lower slot won the tuple, and the live one was erased.

**Fix.** `remove_connection` frees the slot in every stage. Files of earlier releases already have duplicates, and a failed write can still leave one, so the start also decides between slots that share an inner or an outer tuple.
It makes the socket send a segment, and ranks the slots by the socket's byte count, then by the age of their handshake's timestamp, then by the distance of their initial sequence numbers.

| option | verdict |
|---|---|
| The higher slot | Free slots are reused in any order. |
| The later timestamp alone | A client without timestamps leaves none. |
| The nearest initial sequence numbers alone | Wrong once a flow has moved gigabytes. It remains the last criterion, for a translated socket without timestamps. |
| Restore one slot, and swap it at the socket's first segment | Until then the wrong flow would deny the peer's segments, and the gateway would reset it. |

**Cost.** The file is read twice. If it has duplicates, the start drops what other sockets send while it asks, and takes 0.8 s longer if a socket never answers.

**Tests.** `reused_port_leaves_no_slot_behind` and `live_flow_is_restored_from_among_stale_slots_of_its_tuple`.
