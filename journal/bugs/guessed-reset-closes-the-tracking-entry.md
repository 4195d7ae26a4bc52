# A guessed reset ended a socket's tracking entry, and the socket hung

**Found by** `cleanup_and_a_new_incarnation_reset_sockets_behind_the_hosts_nat`, which failed once at a load average of about 110: after `agent cleanup`, a socket behind the host's NAT had no reset for 90 s.
That run left no trace, and 72 more runs passed, 24 of them with the processes stopped at random. So it is inferred, and not shown, that this was its cause.

**Cause.** The agent cannot read a translated socket's sequence numbers. It sends the peer's SYN, to draw a challenge ACK, and at once a reset with the handshake's numbers.
The socket ignores that reset. With the challenge ACK withheld, the socket then stayed open for good: presumably connection tracking, which has just seen a SYN, takes the inexact reset and closes its entry, and the agent takes a closed entry for an absent socket.
Linux limits its challenge ACKs, so a host with many flows needs no other fault.

**Fix.** No reset goes to such a socket before its numbers are known. The request is repeated, and its answer gets an exact reset.

**Cost.** None measured.

Test: `cleanup_resets_sockets_behind_the_hosts_nat_whose_first_challenge_ack_is_missing`, which hung without the fix.
