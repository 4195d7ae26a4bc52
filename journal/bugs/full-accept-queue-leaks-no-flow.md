# A full accept queue leaks no flow

**Found by** an independent model tester, as a suspected leak. After 1,200 plain clients had abandoned their connects to a TUN backend with a backlog of 4, the agent [still counted flows](../closing-checks.md#the-final-runs) 140 s later.

**It is no bug.** The same case ran eight more times, with `ss` and `pumice flows` at its end. In five of them, one client in 20 closed 20 ms late. Each run left 5 to 7 flows:

- Five had a socket in CLOSE-WAIT, with the same client port, in the accept queue. Their clients had connected before they closed, and the case's server accepts nothing.
- The others, none to two, had no socket. Their handshakes had completed too, and they [waited for room](full-accept-queue-times-out-clients.md) in that queue. A FIN may be a half-close, so the agent cannot tell that their clients have left.

In five runs the server then accepted. It got exactly the listed connections, also those without a socket, and the count fell to 0. In three runs it closed its listener instead, and the count was 0 after 20 s. The second symptom, failed connections after that server's stop, showed in none of the 500 connects of the first five runs.

An [earlier look](../suspicions.md) had found the five sockets, and guessed the rest correctly. The row of the known issues is deleted.
