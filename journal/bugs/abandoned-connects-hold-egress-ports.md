# Abandoned connects filled a block of ports

**Found by** an independent model tester. A program retried an unreachable server with a timeout of 0.1 s. After 256 attempts its connects were refused, although it never had two sockets.

**Cause.** Closing a socket in SYN-SENT sends nothing, and the agent never checked an opening flow's socket. Each attempt held its port for `user_timeout`.

**Fix.** Each resend of the SYN checks the socket. A container's socket cannot be queried, and its tracking entry outlives it by 120 s. There the flow ends once the kernel's next SYN is overdue: after 2 s, doubled for each repeated SYN. A wrong guess is harmless, because a SYN on a released flow now opens a new one instead of being reset.

The script then had no refused connect in an outage of 40 s.

**Cost.** One `sock_diag` lookup for each resent SYN.

**Test.** `abandoned_connect_ends_its_flow_and_a_waiting_one_continues`.
