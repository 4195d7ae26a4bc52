# Spoofed sources gained bytes, slots and memory

**Found by** reading the gateway and the agent against the trust model, and confirmed by tests in `trust::`.

**Root causes.** Five replies were longer than what paid for them, by up to 1.8 times as measured. An outside acceptor completed handshakes with strangers. Recoveries that waited for spoofed senders
filled the table. TCP buffers had no common limit.

**Fixes.** [Hostile input](../hostile-input.md) has each one, with its numbers and the options rejected.
