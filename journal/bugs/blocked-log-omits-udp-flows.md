# A gateway with a full disk forwarded UDP flows without a record

**Found by** an independent model tester. With one of two disks full, 17 to 24 of 40 outbound and 20 to 22 of 40 inbound flows had no record.

**Cause.** A blocked log refused only grants, which hosts cache or get elsewhere. The packets were forwarded, and their records skipped.

| option | result |
|---|---|
| Drop the packets | Not built. A gateway cannot tell a new UDP flow from an established one. |
| Keep the record for the retry | Not enough: 4 MiB hold 13,000 records, and a restart loses them. |
| Relay every packet of such a flow to a peer | Not built. Established flows would depend on that peer. |
| Keep the record, and relay the one packet at which it is due (chosen) | The peer logs and forwards it. Without a peer, or at a peer that is blocked too, the packet is forwarded and the record kept. |

**Cost.** While the log is blocked, one packet of each flow in 2 minutes takes another hop, and is lost if that peer has just died. UDP records share the 4 MiB with those of migrations. If every gateway's disk is full, records beyond that are lost.

**Test.** `udp_flow_behind_a_blocked_log_is_forwarded_once_and_reported`.
