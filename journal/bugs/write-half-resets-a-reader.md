# A dropped write half reset a connection that was still being read

**Found by** an independent model tester, who ran one program against the released library and the current one.
It calls `set_reset_on_drop(true)` and `into_split`, writes a request in a task that then ends, and reads the response.
The released library returned the response. The current one failed with `ConnectionAborted`, in 2 of 2 runs.

**Cause.** A [fix](write-half-ends-nothing.md) made the drop of such a write half reset the connection.

**Fix.** That part is undone. A drop cannot tell a finished writer from a cancelled one:

| the drop sends | result |
|---|---|
| a FIN | A cancelled writer's truncated data looks complete. |
| a reset | Programs that read after their writer has finished lose the response. |
| **nothing** | As released. A peer that waits for the end of the stream waits until the read half is dropped. |

**Cost.** The earlier bug is open again. The rustdoc now states the behaviour, and `shutdown` avoids it.

**Tests.** `read_half_with_reset_on_drop_outlives_the_write_half` failed before the change.

**Why no fix exists.** Take two programs that write the same bytes, drop the write half and read. The first has finished, and its peer responds after any delay. The second was cancelled, and its peer waits for the end of the stream.
Until that response, both endpoints have seen the same calls and segments. TCP can tell the peer only with a FIN, which completes the second's truncated data, or a reset, which loses the first's response.
A new frame that fails only the peer's reads does no better: a kernel or a proxy can pass it on only as one of those two, and a library peer that reads its next request while it responds would fail where it works today.
