# Outbound flows were reset once their server used SYN cookies

**Problem.** In the lab, 37,812 and 37,584 of 40,000 outbound flows to one plain server at a round trip of 200 ms were reset with no fault, from the 1,025th pending handshake on. Either the product or the emulated server could be wrong.

**Method.** A TUN agent and two gateways in front of a Linux 7.3 server with a backlog of 128, and the same client without Pumice. A relay between two TUN devices added the delay, since the kernel had no netem. Each cell is one run of 4,000 connections in 5 s, with a request of 700 bytes. The server sent at least 800 cookies in each.

| round trip | resets with Linux alone | with 0.3.1 | now |
|---|---|---|---|
| 200 ms | 0 | 0 | 0 |
| 400 ms | 0 | 0 | not run |
| 700 ms | 0 | 216 | 0 |
| 900 ms | not run | not run | 0 |
| 1,200 ms | 75 | not run | 0, but the last flow took about 70 s |

**The lab's resets were the emulator's.** An emulated peer is an agent, and issued an agent's cookies. Those send the final ACK round through a gateway in a `PlainReturn`, which the emulation turns into an RST. No ordinary server has such cookies, with their window of 0, so an emulated peer now issues none, like a server with a large backlog. The module `cookie_servers` covers Linux's.

**The comparison found a real bug too.** The first attempt, with all 40,000 connections, overloaded the relay, and 634 and 843 flows were reset. That looked like an artefact, but a capture showed two causes, which any handshake of over 500 ms has:

1. The agent repeated the SYN after 500 ms, where Linux waits 1 s. A server whose SYN queue is about full can answer the first copy with a cookie and the second with a request socket, which then blocks the cookie's ACK. The first copy now has 1 s. Little is lost: the gateway has just sent the grant, and routers choose the SYN-ACK's path.
2. The second SYN-ACK drew a challenge ACK at `SND.NXT`, which a cookie server without the connection resets. It now draws the final ACK.

Above 1 s the first race remains, as on Linux, which resets those connections. Here they wait until the server drops its request socket. An RST for that socket was rejected: two cookies of different minutes look the same, and it would end the established connection.

The overloaded run of 40,000 still had 16 resets after the fix, and Linux alone none. The relay dropped 22% and 7% of their packets. In the two captured flows that were read, the handshake took just over 1 s, and an ACK at `SND.NXT` followed a lost request. Its sender is probably the client's own TCP, as in Linux's resets at 1,200 ms. The lab's scenario now has no reset.

**Tests.** The last three of the module `plain_final_ack`.
