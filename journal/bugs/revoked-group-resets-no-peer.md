# The peers of a revoked group got no reset from restarted gateways

**Found by** two independent model testers, on real processes. Gateways took a group's revocation by a rolling restart. Its host exited, and 10 of 10 clients had no reset 20 s after they sent.

**Root cause.** Only a directory entry links a host to its group, and a restarted gateway answered *revoked* without making one.

**Fix.** A heartbeat or a catch-up hint with a revoked group's credential makes that incarnation a former one. Later gateways inherit that in their catch-up.

That left a restart of all gateways at once after the host has exited. The settings hold the group's identifier but not its size, and a backup held the host's identifier but not its group.

| where the group could go | result |
|---|---|
| Nowhere: any unknown identifier above a revoked one is its host | It resets the flows of paused backends. |
| A field of the record | The IPv6 backup has no spare byte, and the XDP program parses only the known lengths. |
| The spare bits of the record's counter | A gateway of the previous release would raise the host's counter to that value. |
| **The session id** | It is a keyed hash of the record, so a group that is XORed into it costs no byte, and older gateways never recompute it. |

**Second fix.** A gateway that has no entry for the holder, and a revoked identifier within a group's size below it, asks the sender for its backup. The hash of that record gives the group back.
The sender's copy is the handshake's, so it is unchanged. A wrong record would name a given group once in 2<sup>48</sup>.

**Cost.** Up to two more directory lookups for each SYN. Flows that opened at an earlier release have no group in their id, and still wait for `user_timeout` in this case.

Tests: the four that start with `restarted_gateway_` in the module `groups`.
