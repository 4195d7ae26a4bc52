# Added timestamps stalled a request to a server that defers accept

**Found by** an independent model tester, by reading. A client with `tcp_timestamps=0` connected to a plain `TCP_DEFER_ACCEPT` server, and its agent restarted before the first write. The server then rejected the request.

**Cause.** Such a server answers a probe with a later timestamp than its SYN-ACK had, and accepts no echo of it. The bridge hid that timestamp from the kernel, but used it as the echo of its own option.

**Fix.** That answer updates neither echo.

**Test.** `added_timestamps_echo_the_syn_ack_of_a_server_that_defers_accept`.
