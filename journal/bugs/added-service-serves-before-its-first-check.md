# A service that a restart adds serves before its first check

**Found by** an independent model tester. A replica added the service `primary`, whose role check always fails there, and restarted its TUN agent. It got a quarter of that service's connections, for 4.1 s.

**Cause.** The state file had one health flag for the whole agent, and the successor applied it to checks that no process had run.

**Fix.** The agent saves the ids of the checks that pass in `STATE.health`. An id covers the address and the request, but not the timing. Any other check starts as unknown. The tester's case now has 0 of 664 connections.
The identity slot says whether its writer maintains that file. After 0.4.0 has run, the old flag decides, so an upgrade withdraws no healthy backend and a rollback leaves no stale ids in force. A service that is added in the same restart as the upgrade still has the bug, once.

**Options that were reasoned about, and not built.**

- The ids in the cluster slot: 24 IPv6 gateways fill it.
- Slots of a new kind: 0.4.0 takes them for damaged ones, and then discards its saved SYN cookies, which would reset clients in a rollback.

**Cost.** One small file, which is written when a check's health changes.

**Not fixed with it.** Connections on a service's former port still count for no service (`known_issue_service_counts_the_connections_on_its_former_port`). The slot of a flow between agents does not name its service, and a saved map of ports would be wrong once two services swap theirs. It needs the service in `FlowTrailer`.

**Tests.** `service_that_a_restart_adds_waits_for_its_first_check_while_the_others_continue` and `passing_checks_are_restored_unless_a_writer_without_them_has_run_since`.
