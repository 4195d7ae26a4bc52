# Two dead gateways ended the router's BFD sessions with all live ones

**Found by** the independent check of 0.4.0. With the packaged BIRD files, two gateway hosts of one segment stayed off until the router's ARP entries had expired, after about 30 s. Every live session then failed every 3 s, and over 2,000 plain flows never finished in each of two runs.
Every earlier test restored a dead host, or ended, before its ARP entry expired. The lab's routers are emulated.

**Cause.** The router sends 100 BFD packets a second to each gateway, also to a dead one. They wait for ARP, and count against the one socket that BIRD has for the interface. A neighbour's default queue is 212,992 bytes, exactly that socket's buffer.

| option | losses of two live sessions in 16 s | cost |
|---|---|---|
| unchanged, with 3 dead hosts | 10 | |
| `idle tx interval 1 s`, with 3 | 0 | A gateway can keep a stale session, and reject the next, for 100 s. |
| `passive` on the router | not tried | A new session would wait up to 1 s for the gateway's packet, and detect no power loss meanwhile. |
| **`unres_qlen_bytes = 2048`**, with 3; with 40 | 0; 0 | The router queues only about two packets for any unresolved neighbour. |

The last changes nothing in BFD. With 40 dead hosts the socket held 66,560 bytes, so it suffices for about 125 on one interface, and the file merges at most 64 paths. Gateways send only one packet a second to a dead router.

**Test.** `packets_for_dead_gateways_do_not_fill_the_routers_bfd_socket`.
