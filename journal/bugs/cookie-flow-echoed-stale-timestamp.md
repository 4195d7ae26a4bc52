# A cookie flow echoed one timestamp for ever

**Found by** an independent model tester. A plain client connected by SYN cookie to a host with `tcp_timestamps=0`. Its retransmission timeout was 46 s after one gateway's death, and 91 s after another's.

**Root cause.** The cookie's SYN-ACK agreed to timestamps, and the agent put those of the handshake on every segment of the kernel. The client took the connection's age for a round trip.

**Fix.** None of its own. The bridge now supplies the timestamps of every flow whose kernel has none, and echoes the peer's latest. The reproduction then stalled for 0.3 s after each death.

**Test.** `cookie_flow_echoes_the_clients_latest_timestamp`.
