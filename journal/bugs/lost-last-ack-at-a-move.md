# A last ACK that was lost at a move reset the backend's socket

**Found by** an independent model tester. A device without a NAT completed an exchange, lost its last ACK and got another address. The backend repeated its FIN to the old one, and its socket ended with ECONNRESET.

**Cause.** Only a device behind a NAT repeats its last ACK, and a closed flow does not migrate.

**Fix.** A device remembers its last 64 such closes. After a move, each keepalive takes along a `TaggedDeny` with `is_closed` for each. The [tag](reused-port-resets-flows.md) proves the device at any address, and the backend takes the `Reset` as its last ACK.
Confirming every close would cost every connection a segment, and keeping closed flows for `user_timeout` would cost a busy client much memory.

**Cost.** Up to 64 queries for each move.

**Test.** `close_completes_although_the_last_ack_is_lost_as_the_device_moves`.
