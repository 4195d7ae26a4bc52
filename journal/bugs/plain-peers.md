# Bugs in the first version of plain peers

Without a session id, sequence numbers alone tell two connections on one tuple apart. Most of these bugs come from that.

| symptom | found by | cause | fix |
|---|---|---|---|
| A cookie connection stalled. | Linux's TCP | The cookie had promised window scaling, and the server's kernel then declined it. | The agent rescales the peer's window. |
| A live flow was reset. | the model, a seed | A silent backend's old threshold was trusted, with a margin. | A silent backend vetoes its service's RSTs. |
| A server was never reset. | seeds | The gateway had never heard of the port's owner, and so had nobody to ask. | Such a segment follows the reset rules too. |
| A new cookie connection was reset. | seeds | Its random cookie fell into the old numbers of an aborted flow on the same tuple. | An ended flow claims neither distant numbers nor valid cookies. |
| A flow stalled for ever. | seeds | A stale hint named a backend for which the numbers were distant, and it dropped them. | It returns them, which starts a lookup. |
| A lost flow was never reset. | seeds | Another flow vetoed acknowledgments far behind its own, where it had never sent. | A veto covers only bytes that were sent. |
| A cookie connection was never accepted. | a seed | A late copy of the SYN had opened a second handshake on its tuple. | A valid cookie displaces a half-open flow. |
| A backend's lost flow was never reset. | 3 of 100,000 seeds | The peer's RST lay in the window of another backend's connection on the tuple, which only challenged it. | That backend also returns it. |
| After a slow connect, one loss stalled a client for 7.6 s. | the independent check | Probably this: a repeated SYN-ACK echoed the first SYN's timestamp. | It echoes the repeated SYN's. |
| A replayed cookie could open a second flow. | review | A spent cookie was remembered for `user_timeout`, and valid for 2 minutes. | Spent cookies have their own table. |
| A default route was refused. | a test with real processes | It would have taken the agent's own datagrams. | Policy rules take only new TCP connections. |
| A peer timed out after a complete exchange. | a seed | The lost last ACK covered data too. The peer resent that data, and the tombstone answered only FINs. | It answers data as well. |

The last one appeared only after other changes, on seed 955 of the plain range, which had passed before.
