# A flow's handle disclosed its session id

**Found by** an independent model tester, with the read-only token. `session` has the upper 32 bits of the id, and `handle` ended in 32 bits of an unkeyed hash of all of it, for 10 of 10 flows. Together they leave about one candidate, and the id lets its holder inject into the flow.

**Cause.** `Flow::compute_handle_serial` must survive an agent's restart, so it hashes the session id. The gateway printed it.

| option | result |
|---|---|
| The agent keys the hash with its credential | Not built. Agents of 0.4.0 go on disclosing, and a renewed credential changes every handle, whose order then closes nothing. |
| The serial is the printed half of the id | Not built. The same for agents of 0.4.0, and part of that half is not random. |
| The gateway encrypts the handle (chosen) | Covers every agent. 0 of 10 flows. |

**Fix.** `HandleCipher` uses AES-GCM-SIV with a key from the hash secret, so a handle is the same at each gateway and after restarts. An edited handle gets 400.

**Cost.** During an upgrade, a handle is valid only at gateways of the version that listed it. The others refuse it. `pumice flows --close` uses one gateway.

**Test.** `handle_is_opaque_and_valid_at_every_gateway`.
