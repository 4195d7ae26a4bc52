# A closed socket lost its data when its agent was down or restarted

**Found by** an independent model tester, as the rest of [two](closed-socket-loses-its-data-in-an-outage.md) [fixes](translated-socket-loses-its-data-in-an-outage.md) that needed one running agent for the whole wait. The peer was reset.

| cause | fix |
|---|---|
| While no agent runs, Linux ends a closed socket after 102 s, which is less than `user_timeout`. | The agent raises `tcp_orphan_retries`, if it has its default. This had been rejected because it changes every socket of the host, but nothing else acts while no process runs. |
| Connection tracking takes a retransmitted FIN for the peer's, and drops the translation 30 s later. With only the first fix, responses of 2 and 8 bytes behind a port redirect were still lost. | It raises `nf_conntrack_tcp_timeout_last_ack` likewise. |
| A socket behind the NAT could not be told to end its backoff, so its next timeout could be its last. | The new agent learns `SND.UNA` from the peer, with a probe that is old enough to be answered, and then sends the ICMP errors. |
| After the last retransmission, a new agent had no byte to acknowledge. | The slot keeps the first 64 bytes of the stalled segment early. Without them, the second retransmission of one segment shows `SND.UNA`. |
| A restart ends the backoff, and the short timeouts were not taken for final ones. | After one early ACK, every timeout counts as final. Near or past the limit, the backoff is left alone, since the ICMP errors cause a timeout. |

**A wrong guess.** Leaving the backoff alone seemed enough. But then nothing was sent until the next timeout, and 6 of 8 short responses were reset. The new agent now sends the saved bytes at once.
Seven of eight then ended with a reset in place of their FIN, so the slot keeps that too.

Twenty servers wrote 2 bytes to 20 kB and closed at the start of an outage of 112 s. A limit of 8 stands for a container's default:

| `tcp_orphan_retries` | socket | agent | before | now |
|---|---|---|---|---|
| default | not translated | down for 112 s | all lost | all delivered |
| default | translated | down for 112 s | not run | all delivered |
| 8 | not translated | restarted after 90 or 108 s | lost, except single segments | all delivered |
| 8 | translated | restarted after 30 s | the same | all delivered |

**Cost.** Closed sockets of other programs on the host wait twice as long for a dead peer, and tracking entries in LAST_ACK last as long as those in TIME_WAIT, plus 30 s. Two trailing bytes in the slot.
After a restart beyond the limit, the bytes that follow the saved ones wait for Linux's next timeout: the slowest response came 103 s after the outage.

**What remains.** The agent changes no setting that the administrator has chosen, none in another network namespace, and none under a read-only `/proc/sys`. There, a socket whose agent is down from its write until Linux's limit loses its data.
No process of Pumice runs in that time, the kernel has the only copy, and the device drops its retransmissions, so a later agent sees the same whatever the bytes were.
A socket's own `TCP_USER_TIMEOUT` would override the limit, but setting it for another program needs `CAP_BPF` or `CAP_SYS_PTRACE`, which the agent does not have.
Behind the NAT the same holds if the agent is down from before the 13th second until after the last retransmission, at 51 s, of an outage that outlasts the limit. One retransmission [does not suffice](../tun-socket-evidence.md).
`peer_is_reset_if_linux_ends_a_closed_socket_while_no_agent_runs` shows it with a limit that the administrator has set.

**Tests.** `agents_raise_the_default_limits_of_closed_sockets_until_the_last_has_stopped`, `closed_socket_behind_the_hosts_nat_keeps_its_data_through_a_late_restart` and `closed_socket_keeps_its_data_through_restarts_in_an_outage`.

## Status

No fix is possible with the agent's privileges while the limit stays. Two responses that differ only after the first congestion window make the socket send the same packets until Linux frees it, so even a device queue that outlived the agent could not restore both.
Only an ACK or a higher limit keeps the socket. An ACK without a running process would discard bytes that nothing has stored, and the limit is the administrator's choice, or needs `CAP_SYS_ADMIN` in a container.
