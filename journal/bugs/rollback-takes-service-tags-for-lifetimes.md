# A backend that returned to 0.4.0 took service tags for lifetimes

**Found by** reading, with the fix that [added the tags](connection-reaches-the-service-that-took-its-port.md#datagrams-without-affinity), and shown by an independent model tester. No release has this bug.

**How it showed.** An agent was killed and restarted as version 0.4.0, while 6,000 clients sent datagrams without affinity in turn. A reply's translation should end after 5 s. The table counts the clients that were still translated 12 s after the load. An upgrade and 12 s more changed no count.

| case | before | now |
|---|---|---|
| workers | 57 | 0 |
| XDP | 71 | 0 |
| One gateway misses the first 300 ms of heartbeats. | 949 | 0 |
| The same, but the agent keeps its version. | 0 | not run |

**Cause.** The tag was in the upper 24 bits of `reply_seconds`. A restarted agent keeps its link token, so it accepted tagged frames until each gateway had its heartbeat. It saved lifetimes of up to 136 years, and every successor restored them.

**Fix.** The tag is XORed into the link token, and `reply_seconds` is as in 0.4.0. That version drops a tagged frame. The code that packed and split the field is deleted.

| option, not built | why not |
|---|---|
| Cap restored lifetimes | It leaves them for as long as 0.4.0 runs, and connection ids have long lifetimes legitimately. |
| A new frame type | It has the same effect, but a second layout in the XDP program. |

**Cost.** A backend that returns to 0.4.0 drops datagrams without affinity as `unauthenticated` until the gateway has its first heartbeat. A backend accepts two tokens for a port instead of one, of 2^64. The dissector no longer shows the tag.

**Tests.** `tagged_datagram_gives_a_backend_that_was_rolled_back_no_long_lifetime` checks the field that 0.4.0 reads, and `service_tag_leaves_the_rest_of_a_token_checked` the authentication.
