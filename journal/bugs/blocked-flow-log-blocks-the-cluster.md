# A moved log directory, or one full disk under ECMP, blocked new connections

**Found by** independent model testers.

| symptom | cause | fix | test |
|---|---|---|---|
| After the directory was moved, 5 of 5 new connections hung. | Only the start created it. | Each new file does. | `moved_directory_is_created_again` |
| Under ECMP, 0 of 20 connections reached a backend that hashed to a gateway with a full disk. | The SYN was relayed, but the SYN-ACK was dropped. | Every frame that a blocked log drops is relayed if its sender uses anycast. | `anycast_backend_behind_a_blocked_log_gets_new_flows`, `plain_client_behind_a_blocked_log_connects` |

`gateway_that_cannot_write_opens_no_flow_and_keeps_old_ones` used the moved directory as its fault. It now puts a regular file in the directory's place,
and checks the new problem `flow_log_blocked`, since `status` showed nothing.
