# After a restart, a socket's keepalives never failed over

**Found by** an independent model tester: after an agent's restart and one gateway's death, 3 to 8 of 12 idle connections with `SO_KEEPALIVE` ended with `ETIMEDOUT`.

**Cause.** The socket's first segment replaced the `SND.UNA` of the socket dump. A keepalive's number is one less, so it and each later one counted as a pure ACK, which starts no resend timer. An answer only made the numbers provisional again.

**Fix.** An empty segment just before `SND.UNA` is a probe, and replaces nothing. Behind the host's NAT there is no dump, so the agent follows an empty first segment that it has not requested with a probe of its own. Window probes had the same fault.

**Test.** `every_keepalive_of_a_restored_socket_requires_an_answer`.
