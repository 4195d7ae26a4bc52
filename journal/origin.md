# Origin: ASRP and its TCP option

Pumice's central idea, that endpoints hold the backup of a gateway's session, comes from two
Internet-Drafts by Zhaoyu Luo and Haishuang Yan of CMCC. We never had the body of either. This entry
separates what we read from what we designed, so that nobody takes our formats for theirs.
**Pumice claims no wire compatibility.**

## What we could read

| source | part read |
|---|---|
| draft-cmcc-asrp-02 to -06, "Available Session Recovery Protocol" (January to April 2026), on mirrors of the IETF archive | the title page and abstract; of -03 to -05, also the list of cited RFCs at the top of the XML source |
| draft-cmcc-tcp-sro-00 and -01, "The Session Recovery Option (SRO) for TCP" | the abstract, as reproduced in third-party digests of new drafts |
| <https://datatracker.ietf.org/doc/draft-cmcc-tcp-sro/references/> | the start of the reference list |
| a third-party summary of the talk on that draft in the TCPM session of IETF 127, where it is called the Session Identifier Option | the whole entry; not the slides or the recording |

A search for message names and modes returned the same opening pages again.

**ASRP** is an individual submission, aimed at clusters of load balancers and NATs. It moves the
backup of session state out of the cluster, to the client or the server, and defines procedures and
messages for backup and recovery. The abstract claims elastic scaling, quick recovery from several
simultaneous failures, no dedicated backup nodes and a simpler cluster. Our starting design, drawn
from the drafts' opening pages and summaries of the talk, adds that a node keeps an ordinary session table and queries only on a miss, and
that a load balancer's backup is at the server.

**The option** lets the two ends exchange identifiers in the handshake. Later, an end sends its *peer's*
identifier, and the node uses it to find who holds the backup. Support is optional. According to the talk summary:

- There are two options, LOCAL-ID and PEER-ID, for TCP and for UDP.
- An identifier is an opaque string of up to 8 bytes. The deployment decides how to generate it, and it
  has to survive a reboot. One derived from an address reveals internal addressing.
- TCP carries it either on retransmissions only, which is free in the normal case, or on every segment,
  which also permits forwarding without a table.
- The design covers one tier of load balancers or NATs.
- An eBPF implementation on the endpoints was tested against an extended IPVS, on three nodes.

The option draft cites RFC 6994 (shared experimental options), RFC 5925 (TCP-AO), RFC 7413 (Fast Open) and QUIC-LB.
ASRP cites RFC 4987 (SYN floods), and RFC 2991 and 2992 (ECMP). So the bodies may well treat floods and
rehashing; we cannot say how.

## What we kept

- Gateways share no session state, and endpoints hold the backup.
- The session table is consulted first, and an endpoint is queried only on a miss.
- SYN and SYN-ACK carry the sender's identifier, and later segments the peer's.
- Identifiers are stable across restarts, and are not derived from addresses.
- The option is an RFC 6994 experimental one.

## What we changed

| subject | the drafts, as far as we know | Pumice | why |
|---|---|---|---|
| when the option is sent | on retransmissions, or always | always | Waiting for a retransmission adds at least one RTO, 200 ms, to each recovery, and makes a planned drain lose packets. It costs 16 bytes a segment. |
| what it holds | an identifier of 0 to 8 bytes | a 32-bit identifier and a 64-bit `session_id` | A tuple is reused. With the session named in each segment, a late packet or an old backup cannot touch the new flow. |
| without the option | plain TCP | the SYN is refused | A flow that silently lacks a backup would break P1. |
| who holds the backup | the client or the server | both | A damaged copy can be repaired from the other, and the sender's copy shows which incarnation the flow belongs to. |
| transport | TCP options on the native path; UDP too | TCP only, inside UDP encapsulation | It runs unprivileged, and a backup travels in the same datagram as the SYN. The price is that both ends need our agent. |

## What we had to design

Nothing that we read covers these. The drafts' bodies may.

| problem | our answer ([protocol](../docs/development/protocol.md)) |
|---|---|
| Message formats | Our own frames. |
| An endpoint could forge a backup and redirect a flow | Backups are sealed under a cluster key. |
| A stale backup could contradict a newer one | The record never changes after the SYN. |
| Gateways that share nothing could issue one port twice | The acceptor arbitrates its tuples, since every possible collision ends there. |
| Resolving an identifier, while backends restart and move | Authenticated heartbeats to each gateway, with incarnations and leases. |
| Telling a lost backup from a slow holder | A reset needs evidence; a gateway's timeout is never evidence. |
| Hundreds of thousands of misses at once | The missed packet is held, and queries are batched and paced for each holder. |
