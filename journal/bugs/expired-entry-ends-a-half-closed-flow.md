# A half-closed socket loses its flow when its NAT entry expires

**Found by** an independent model tester, who compared late transfers on half-closed connections with Linux alone behind the same NAT.

**How it showed.** Both ends had TUN agents, connection tracking had its default timeouts, and there was no fault. Each cell counts the transfers lost, of 4 for each delay. The delays were 50, 100, 135, 170 and 200 s.

| NAT | transfer | Linux alone | Pumice |
|---|---|---|---|
| a port redirect on the backend | The server half-closes, and the client sends after the delay. | none | all from 135 s on. The client is reset, and the server keeps waiting. |
| a masqueraded container as the client | The client half-closes, the server sends 400 kB at once, and the client reads after the delay. | none | all at 200 s. The client is reset. |
| either | The client half-closes, and the server responds after the delay. | all from 100 s on | the same |

`e52f8e1` and `cecdd6e` lose these too. Nothing was lost without a NAT, or at `2ae139a` with `nf_conntrack_tcp_timeout_close_wait` at 3,600 s on both hosts.

**Cause.** Connection tracking removes a half-closed connection's entry after 60 s without a packet. In the first row it went after 62 s. In the second, the server's window probes kept it for 173 to 175 s.
The agent's periodic check then finds neither a socket nor an entry. It [keeps such a flow](lost-tracking-entry-resets-a-flow.md) only while the socket's own stream is incomplete (`may_have_untracked_socket`), and releases one whose FIN is acknowledged, although the socket can still receive.
Without agents, the client's next segment recreates the entry in both rows. The test shows this cause for the first row: its request arrives if no check runs. For the second row it is inferred from the code and the entry's expiry.

**Fix.** The check keeps such a flow whether or not its FIN is acknowledged. The flow of a translated socket that has closed for good then lasts until its peer closes, sends or is probed, since the host answers each with an RST.
The third row is Linux's own loss. Raising `net.netfilter.nf_conntrack_tcp_timeout_close_wait` prevents it.

**Test.** `half_closed_socket_receives_data_after_its_nat_entry_expires`, for the first row.
