# Accepting a flow on Linux's TCP

## Problem

With no fault injected, a TUN backend reset 140 to 640 of 1,000 simultaneous connections to a server with a backlog of 128. `SyncookiesFailed` equalled the resets.
The bridge took a flow as established once it had passed the final ACK to the kernel. But the kernel may then have no socket:

- With a full accept queue it drops the final ACK. If it answered with a cookie, it keeps nothing, and resets any later segment that does not validate the cookie.
  Our openers send such a segment after 35 ms: the keepalive probe that follows a repeated final ACK.
- A cookie is the sum of a hash, the client's sequence number and a 2-bit MSS index. A segment that starts up to 3 bytes off can validate it with another index, and shift the stream.
- Two copies of a SYN can draw a cookie and then a request socket, with different sequence numbers. The opener acknowledges the first, and the kernel expects the second.

## Options

None but the last was built.

| option | verdict |
|---|---|
| Pass every segment, and hide the listener's resets | The off-by-one cookie remains, and a replayed SYN could deliver one request twice. |
| Pass only segments at the exact sequence number until the kernel acknowledges one | Every request of two segments would lose its second, and a reset has two possible causes. |
| Ask `sock_diag` after the final ACK | It cannot see a socket behind a port redirect, and it is a netlink call on the packet path. |
| **Hold the peer's segments, and send the final ACK with a probe** | Chosen. It costs one more write and read on the device for each connection, and no round trip. |

The probe is one old byte with an acknowledgment number 8 too low. The first idea, a plain out-of-window probe, tells nothing: a request socket acknowledges it exactly as a full socket does.
With the wrong acknowledgment a listener resets it and keeps its request socket, while a full socket checks the sequence number first and acknowledges. An error of 2^31 would
be just as clear to TCP, but connection tracking would mark the probe invalid, and common firewalls drop that.

| the kernel answers | meaning | the bridge |
|---|---|---|
| any segment from a socket | accepted | saves the flow as confirmed, and delivers what it held |
| a reset of the probe only | the queue is full | retries after 0.1 to 1.6 s, with jitter |
| a reset of the final ACK | the SYN is forgotten | repeats the SYN, and maps the new sequence number |

This also replaced two guesses about time: a replay after 0.9 s, and no socket check for the 130 s in which a cookie is valid.

## What the design had missed

`TCP_DEFER_ACCEPT`, which Apache sets by default, ignores a bare ACK. Holding all data until there is a socket would stall each connection for the whole deferral.
So after the probe's first reset, the first data segment is the final ACK.

The first version then never repeated the SYN, on the guess that Linux remembers one for 63 s. It passed with 1,000 connections, and reset 798 of 15,000 on one core: a crowded
listener forgets after about 7 s. Now the SYN is repeated if every earlier probe was reset, which shows that no socket has had the data. After a restart that was unknown, so [an empty segment now ends the deferral](bugs/restart-resets-unaccepted-connections.md).

The zero window that keeps an opener waiting for a full accept queue also answered the probes of an opener that had sent nothing. A server that deferred the accept then waited for data which the opener could not send, so a request that came over 1.4 s after `connect` was delayed until the deferral ended.
The bridge cannot tell a deferral from a full queue, and an unanswered probe would end the flow. So it now answers with the SYN-ACK's window until the opener has sent data or a FIN.

With 15,000 connections on one core and a backlog of 4,096, three runs then completed every connection in 23 s. Plain TCP, run beside them, reset 687 and left 190 waiting after 45 s.
With a server that starts a thread for each connection, one run completed all and one left 89 waiting after 40 s, with no reset; that one was not explained.

## Cookies' options

A cookie keeps SACK and the window scale in the timestamp, which now passes through. Its smallest IPv4 MSS above 536 is 1,300, above our 1,169. So the kernel is told 1,300,
and the MTU of the device's routes brings it back down.

A cookie is also the same for a replayed SYN, which let a replay reopen a reset flow. The peer now sees a random initial sequence number on every accepted flow.
