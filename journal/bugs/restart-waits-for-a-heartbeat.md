# After a restart of all gateways, requests wait for a heartbeat

**Found by** an independent model tester. With 12,000 backends, both gateways restarted at once. No flow broke, but they waited for up to 6.7 s.

**Cause.** A gateway takes at most 2,000 heartbeats a second, so the period is 6 s there. A restarted gateway without a running peer learns a backend's address only from that backend's next datagram.

**Why it stays.** Take two executions in which a backend has just sent a heartbeat and has no traffic. In the second, all gateways then restart and a device sends a request. The request and its backup name the backend by its identifier, and no running process but the backend knows its address.
So the backend receives nothing in either, and sends its next datagram at the same time in both. Meeting 2 s in the second means a period of under 2 s in the first: 6,000 heartbeats a second at every gateway, and 15,000 with 30,000 endpoints.

Two changes would separate the executions, and neither was tried:

| option | why not |
|---|---|
| a gateway saves its endpoints' addresses on disk | It helps only a restart on the same host, and no promise may depend on a gateway's disk. |
| backups hold the backend's address | It changes the sealed record, and is stale once the backend has moved. |

P4 assumes that the survivor hears the holder's heartbeats. A rolling restart avoids the wait, since a new gateway catches up from its peers.

**Test.** `known_issue_request_after_a_restart_of_all_gateways_does_not_wait_for_a_long_heartbeat_period`, with that period and one backend: up to 6.0 s.

## Status

Open; no fix was coded. The two executions above rule one out, unless the period shrinks, a gateway keeps addresses on disk, or the sealed record changes. In the simulator a period of 1.5 s lowers the longest of six waits from 6.0 to 1.5 s.
With 12,000 endpoints that is 8,000 heartbeats a second at every gateway at all times, four times the limit that protects its controller, for a wait in which no flow breaks. That load was not measured.

[Watchers](../control-plane-scale.md#watchers) have since shortened the wait to their period, 1 to 2.5 s. It remains open for clusters with few gateways, as `known_issue_request_after_a_restart_of_few_gateways_does_not_wait_for_a_watch_period`.
