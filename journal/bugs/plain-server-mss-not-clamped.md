# An outbound plain flow ignored the gateway's path MTU

**Found by** an independent model tester. With `path_mtu = 1500` at the endpoint and the default at a gateway on a 1,280-byte link, an upload to a plain server delivered nothing.

**Root cause.** The server's SYN-ACK was forwarded like any segment, the only one of the four handshake segments whose MSS was not clamped.

**Fix.** It passes through `parse_syn` too. The XDP program already leaves every SYN to a worker.

**Cost.** One checksum and one copy for each outbound connection.

Test: `syn_ack_of_a_plain_server_is_limited_to_the_path_mtu_of_the_gateway`.
