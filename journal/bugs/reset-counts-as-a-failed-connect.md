# A server that accepted and reset at once got the connection twice

**Found by** `differential::proxy_backend_matches_linux`, which hung in 2 of 20 runs beside other copies of itself. An extra connection in the server's accept queue had shifted every later pair of sockets.

**Wrong guesses.** A resent SYN, and the reconnect after a late final ACK. A check after each accept found the extra connection in 5 of 96 runs, within milliseconds, and each time `serve` had logged a reset while connecting.

**Cause.** If the server accepted and reset before `serve` had seen its `connect` complete, that counted as a failed connect, unless data preceded the reset. The flow was rejected and tried again, so the client got a second connection where Linux gives it the reset.

**Fix.** `serve` asks the kernel whether the SYN was acknowledged.

**Cost.** One `getsockopt` replaces a peek. A listener that closes in that same instant now resets the client, as it does an instant later.

Test: `connection_that_is_reset_at_once_is_no_failed_connect`.
