# A delayed request was repeated every time

**Found by** an independent model tester, who compared the [end of the backoff](../full-size-tail.md) with RFC 6298. It was a regression, and no release has it.

**How it showed.** A path held each request for longer than the timeout, and then delivered it with its copy, as a radio that wakes does. Version 0.4.0 learned that delay, and the new code never did.

| repeats | 0.4.0 | any echo ends the backoff | the fix |
|---|---|---|---|
| real programs, 20 requests held for 450 ms: built-in receiver; Linux | 4; 4 | 20; 21 | 6 to 9; 7 to 8, and none after the sixth request |
| virtual clock, 100 requests held for 300 ms; for 700 ms | 1; 2 | 100; 200 | 2; 4 |

At 300 and 700 ms the real programs showed no difference, so the agent's own resends narrow the range.

**Cause.** A receiver that has not yet acknowledged the original echoes the copy (RFC 7323, 4.3). So that echo does not prove a loss, as the change had assumed.
RFC 6298 (5) ends the backoff with a sample. These timestamps count bytes and give none, so the next request had the same short timeout.

**Options.**

- A sample from the time of the copy is what Linux takes. It measures only the rest of the delay. It was not built.
- A receiver that echoes the original would not help with Linux or 0.4.0 as the peer.
- A D-SACK also follows a lost ACK, which is a usual loss in a failover.

**Fix.** An echo ends the backoff only if the previous acknowledgment came without a timeout. After a second timeout in a row, Karn's rule applies, and the next request gives a sample.

**Cost.** One flag bit. A flow that times out in two successive exchanges starts its third with the backoff, as in 0.4.0.
At 30% loss, 300 transfers of 200 KB took a mean of 49.9 s in 0.4.0, 26.3 s before the fix and 31.6 s with it. At 1% and 10% the fix changes nothing.

**Test.** `path_that_delivers_copies_in_a_batch_still_gives_a_sample`.
