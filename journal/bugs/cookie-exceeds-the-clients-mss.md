# A SYN cookie could exceed the client's MSS

**Problem.** A cookie had one bit for the MSS: the path's limit, or 536. A device that announced 256 got segments of 524 bytes, and nothing if it discarded them. At `path_mtu = 1500`, a cellular client with 1,360 got 524 for the connection's life.

A TUN agent accepts its predecessor's cookies, so an upgrade and a rollback both need cookies that the other version verifies.

| option | result |
|---|---|
| Two more bits for a table of sizes, as Linux has | A blind guess succeeds four times as often, 2⁻²³, and the versions reject each other's cookies. |
| The size as a hidden input of the MAC | Old cookies stay valid, but the odds are as bad, and a rollback resets the clients with new ones. |
| The size in the SYN-ACK's timestamp | Exact and free, but small stacks and Windows send no timestamps, and the echo is no longer one that the spliced transport has sent. |
| A lower bound in the cookie, and the exact size in a lossy cache (chosen) | The format and the odds are unchanged. It costs 512 KiB once a cookie needs it. |

Only the chosen one was built. The bound needs a third value, "below 536". It takes the rare code "SACK without window scaling, below the limit", and both such a client and a small one are declined SACK.
Either version's reading of the other's code keeps the flow: 0.3.1 sends 536 bytes as it always did, and this version sends 48.

**Limit.** The code for the path's limit does not name that limit. If a restart raises `path_mtu` within the handshake, the client can get a higher MSS than it announced.

**Tests.** `restored_options_match_the_syn_ack_and_never_exceed_the_clients_segment_size`, and `cookies_are_those_of_version_0_3_1`, whose values that version's code computed.
