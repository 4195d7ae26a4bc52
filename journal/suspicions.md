# Suspected losses, and what came of each

Independent model testers listed what the journal had left untraced, and ended their reports with leads. This file has those that could lose data or a flow.
Unless a row says otherwise, a trial used real processes of `7dca984`, once, on a machine with 32 cores and a load average of 30 to 92, which is in every time below.

## Overload and stale addresses

| suspicion | trial | result |
|---|---|---|
| Under CPU starvation a soak lost 9,415 flows. | 130 s of `scenarios/soak.toml` without its pauses, on one core. For 75 s every process ran for 5% of each second, and in a second run for 1%. | Did not show: 0 of 77,000 and 0 of 74,978 broke P1. Recoveries took up to 9.0 s, and 58 and 39 flows missed P5. |
| A starved device host lost 37 flows. | The devices' process ran for 3% of the time for 30 s, while it opened 86,000 long flows and a gateway died. `user_timeout` was 30 s. | Did not show: 0 of 122,719 broke P1. It refused 113,281, and the longest stall was 23.5 s. Not tried with 860,000 flows. |
| A fleet replacement on 3 cores lost 16 flows. | The scenario of `promises_hold_while_a_group_of_three_thousand_is_replaced`, on 3 shared cores. | **Reproduced, not fixed.** With its `user_timeout` of 10 s, 12, 3,839 and 3,856 flows timed out in three runs. With the default of 120 s none did, and the longest stall was 14.4 s. This is the [limit beyond capacity](../docs/overload.md). |
| Segments reached a drained host's address late. | The same runs, two of them with a capture. Also a single `serve` that drained under traffic, six times each with a normal gateway and with one that ran for 5% of each second. | The lab counted 35,597 to 91,515 such segments. In the captures the last segment left at most 3.4 and 4.2 s after a backend's last datagram, within the lease of about 5 s (one longer gap in each: in the second it was the killed gateway's, and in the first it was not identified). The lab times a segment when it reads it, and by reading, a late lab thread can end a host before it sends its goodbye. The single backend got no segment after its exit. |
| A segment reached a crashed address after 6.4 s. | A backend crashed under traffic, six times each with a normal gateway, the starved one, and a 30 kbit/s queue on the backend's link. Both ends of the path were captured. | The last segment left the gateway at most 2.9 s after the crash, within the lease of 3 s. Behind the queue it arrived after 7.4 to 10.0 s, so a queue explains such a time. The case of a paused gateway was [already fixed](bugs/resumed-gateway-sends-after-the-lease.md). |
| Flows break behind routers when a gateway gets more SYN-ACKs than it can read. | The overload model, and the lab with one of four gateways starved. | **Reproduced in the model, and [fixed](bugs/return-traffic-starves-a-slow-gateway.md).** |
| Pushes to 300,000 plain devices missed 2 s after gateways were replaced and backends added. | A tenth of that size with `--xdp`, with and without two added, one drained and one killed gateway and 30 added backends. | No flow broke. With 60 backends in a process, the longest recovery was 0.66 s, against 0.43 s without the changes. They raised the recovered flows from 9,769 to 27,015, and the gateways' CPU time for a push from 16 to 32 µs. With a process for each backend on 4 cores, 24,533 flows were late, and the trunk alone delayed by 0.9 s. So both count: the changes double the storm's work, and a lab without spare cores adds its own delay. No fault of logic showed. Not run at full size. |
| Gateways counted `unauthenticated` drops in that run. | The same changes without the pushes. | 921, against 2,234 with the pushes and 0 without the changes. No flow broke. The lab's routers use an added gateway 0.5 s after its start, whether or not it knows the backends. Tracing that showed [an early readiness](bugs/slow-start-skips-the-catch-up.md), whose fix leaves those drops. |
| 18 accepted connections had no opener in an overload. | The lab's count of P2 in all runs above. | Did not show. |
| After a restart of all gateways, 12,000 endpoints are refused before their next heartbeat. | 12,000 backends, 1,000 services and 200 connections a second; both gateways restarted at once. | Did not show: none refused or broken. Flows waited up to 6.7 s, about one heartbeat period. |

## Leads

| suspicion | trial | result |
|---|---|---|
| Datagrams that await ARP count as uplink congestion. | A download from `serve` with 13 to 60 dead seeds on its link. | **Reproduced and [fixed](bugs/dead-gateways-throttle-an-endpoint.md).** |
| An endpoint with `anycast` on a gateway's host does not survive that gateway. | A client and a backend there, and the gateway killed. | **Reproduced for the client, and [fixed](bugs/anycast-endpoint-on-a-gateways-host.md).** |
| `announce-when-ready` leaves the route after SIGHUP. | The script with stand-ins for `birdc` and `curl`. | **Reproduced and [fixed](bugs/hangup-leaves-the-route-announced.md).** |
| Two backends that exchange addresses with a fixed port fence each other. | Three exchanges with gaps of 0, 1 and 8 s, for `serve` and the TUN agent. | Did not show: all 40 flows answered within 2.9 s each time. |
| Flows whose reader stalls for 190 s are reset. | 24 MiB in each direction for three kinds of client and two of backend, while both gateways restarted in turn. | Did not show: all 12 streams were complete. |
| Stopping one of two agents with default routes resets the host's TCP. | Each agent stopped, in one run each. | Did not show. |
| A message was lost after a TUN agent's restart. | 5,800 connections during 39 kills of the agents, in two runs. | Did not show: every byte arrived once. Two handshakes were left in SYN-RECV at the end of one run. |
| A restarted TUN agent takes a huge idle time from a socket in SYN-SENT, which could reset a live flow. | Read, and `TCP_INFO` of loopback sockets on Linux 7.3, without Pumice. | Does not apply. Such a socket did report 38,551 s, but `list_sockets`, the only source of restored idle times, omits that state. Once established, it reported 0.4 s. |
| `set_keepalive` is skipped while a NAT's optional probe waits. | | Already [fixed](bugs/nat-probe-hides-a-dead-peer.md). |
| An abort while the TUN agent is down is never passed on. | | Already [fixed](bugs/vanished-socket-resets-no-peer.md). |
| A restored flow's window probes are not resent, and one to a `TCP_DEFER_ACCEPT` server stalls. | The reproduction script for the second: 10 of 10 at once. | Already [fixed](bugs/restart-stalls-silent-sockets.md). |
| Plain flows hang after an outage of 100 s. | | Not repeated. The suspected cause was the plain peer's own closed socket; the like case at an agent is [fixed](bugs/closed-socket-loses-its-data-in-an-outage.md). |
| A seed without `peers` gives out a list of itself. | The reproduction script: 10 of 10 flows lived. | Already [fixed](bugs/seed-erases-gateway-list.md). |
| SIGTERM resets the connections in the accept queue of `connect`, and a failed PROXY header drops the server's message. | | Already [fixed](bugs/proxy-discards-acknowledged-bytes.md). |
| A silent first address of `--to NAME` uses the whole timeout. | | Already [fixed](bugs/serve-misses-its-server.md). |
| A foreign rule at priority 2 or 3 breaks a default route. | | Already [fixed](bugs/default-route-skipped-its-address-rule.md). |
| A socket with `SO_BINDTODEVICE` breaks when the device is restored. | | See [its file](bugs/bound-socket-broke-with-restored-device.md). |
| A cookie flow whose final ACK dies with a gateway hangs. | | Already [fixed](bugs/cookie-server-lacks-the-final-ack.md) for a plain server. Not tried for a plain client, whose TCP Pumice does not control. |
| A device that switches to `anycast` at a restart keeps the old flag. | | Already [fixed](bugs/changed-anycast-setting-breaks-flows.md). |
| A late probe reply delays a flow's second resend to 8 s. | | Not tried. The delay is [limited](bugs/delayed-probe-suspends-resends.md) to half of `user_timeout`, so it loses no flow by itself. |
| Relays under ECMP pick one random peer for each resend. | | Already [fixed](bugs/relays-miss-the-reachable-gateway.md). |
| Withdrawn routes stall flows under BIRD. | | Already fixed: [1](bugs/survivors-withdraw-together.md), [2](bugs/bird-router-refuses-recovered-gateway.md). |
| XDP's socket turn leaves plain frames unflushed. | | Already [fixed](bugs/paused-gateway-sends-stale-plain-segments.md). |
| An unreadable file ends retention, and `status` fails against 0.1.0. | | The first is [fixed](bugs/unreadable-file-stops-retention.md). The second loses nothing. |
| `contact_timeout` uses the configured heartbeat period. | Reading. | Harmless: the reports that it awaits follow the configured period too. |
| A reseal pass goes to a gateway that lacks the old key. | Reading. | Not tried. A backup that is not resealed keeps its key in the endpoint's report, so `key retire` refuses, and a later heartbeat's answer starts another pass. |
| The XDP program ignores the destination MAC address. | | Not tried: flooded frames would be forwarded twice, which loses nothing. |
| A slow resolver builds a backlog for `serve --to NAME`. | | Not tried: it affects only new connections. |
| Allowances of `writable()` never expire. | | Not tried: it concerns the memory budget, and loses no byte. |
| DNAT of a service port to a container never connects. | | Not tried: [the manual](../docs/agent.md#limits) asks for an agent in the container. |
| Transfers are slow for seconds after a path changes its rate or delay. | | Not tried: no flow broke in the runs that showed it. |
| systemd kills a gateway that stays `starting`. | | Not tried: the units cannot run on this machine. |

## What the journal had left open

A figure means that the reproduction script was run again.

| suspicion | trial | result |
|---|---|---|
| A device that inherits a NAT port resets its neighbour's flows. | The flow continued; 5 of 5 pushes arrived. | Already [fixed](bugs/reused-port-resets-flows.md). |
| A gateway that hears an old process first resets its successor's flows. | The flow continued. | Already [fixed](bugs/old-process-raises-its-counter.md), but for a known issue with clocks that disagree. |
| A clone fences its original, and shares its tuples. | The clone lost and all 6 flows lived, but 4 tuples were shared. | The first is [fixed](bugs/clone-wins-after-a-partition.md). The second is a known issue. |
| A gateway with a wrong key file and no witness loses flows. | 20 of 20 lived. | Already [fixed](bugs/unverified-key-loses-flows.md), but for the known issues with keys. |
| `key retire` misses an endpoint. | 20 of 20 lived. | Already [fixed](bugs/retire-misses-a-dead-peers-endpoint.md). |
| A restored plain flow claims another backend's connection. | 800 of 800, and 100 of 100 in TIME-WAIT. | Already [fixed](bugs/restored-flow-claims-a-later-connection.md). |
| An idle outside end loses a replaced cluster. | The request arrived. | Already [fixed](bugs/idle-device-loses-replaced-cluster.md). |
| An isolated gateway stays ready under ECMP. | The request took 3.3 s. | Already [fixed](bugs/gateway-with-one-endpoint-stays-ready.md). |
| A restored snapshot runs a request twice. | It ran once. | Already [fixed](bugs/restored-snapshot-accepts-a-replay.md). |
| A lost last ACK times out the backend's socket. | A clean close after 0.8 s. | Already [fixed](bugs/lost-last-ack-at-a-move.md). |
| A restart, or another window scale, breaks a TUN backend's unaccepted connections. | 0 of 100 broke, in each. | Already fixed: [1](bugs/restart-resets-unaccepted-connections.md), [2](bugs/replayed-syn-gets-other-options.md). |
| Stale bytes pass a sequence wrap without timestamps. | Not run again: it needs idle cores. | Already fixed: [1](bugs/kernel-without-timestamps-accepts-stale-bytes.md), [2](bugs/paused-gateway-sends-stale-plain-segments.md). |
| 89 of 15,000 connections hang at a TUN backend. | Three runs on 0.3.0. | Did not show. |
| An overload that outlasts `user_timeout` resets flows. | The fleet replacement above. | Reproduced with a `user_timeout` of 10 s; a documented limit. |
| A storm on a starved VM had 204 flows with some violation. | The starved runs above. | That build's failover is gone. With the default `user_timeout`, starvation broke only time bounds. |
| An upgrade from 0.1.0 resets flows. | Not run again. | By design: the versions do not interoperate. No TUN flow was lost by the changelog's steps. |
| A backend that no gateway hears for `holder_timeout` loses its plain flows; an outside server changes its address; two acceptors share an inner address. | | Not tried: each breaks a documented assumption. Removing a service with plain flows is a known issue. |

## First suspicions

These were tried earlier. Each file has the result.

| suspicion | file |
|---|---|
| An endpoint whose secret was retired still sends. | [invalid-credential-still-sends](bugs/invalid-credential-still-sends.md) |
| `credential issue --force` overwrites the key file. | [credential-replaces-the-key-file](bugs/credential-replaces-the-key-file.md) |
| `max_age` reads months as minutes, and a full disk makes empty logs. | [months-read-as-minutes](bugs/months-read-as-minutes.md), [full-disk-stops-retention](bugs/full-disk-stops-retention.md) |
| The agent trusts any state file. | [state-file-of-another-user](bugs/state-file-of-another-user.md) |
| A reload lifts a limit or `allowed_sources`, and a huge cache aborts the start. | [reload-lifts-connection-limit](bugs/reload-lifts-connection-limit.md), [removed-service-lifts-allowed-sources](bugs/removed-service-lifts-allowed-sources.md), [holder-table-aborts-the-start](bugs/holder-table-aborts-the-start.md) |
| A plain download without timestamps is reset while gateways pause. | [paused-gateway-sends-stale-plain-segments](bugs/paused-gateway-sends-stale-plain-segments.md) |
| A full accept queue resets connections after 120 s. | [full-accept-queue-times-out-clients](bugs/full-accept-queue-times-out-clients.md) |
| A restart with other egress `ports` stalls flows. | [restart-with-another-egress-rule](bugs/restart-with-another-egress-rule.md) |
| A restart resets cookie clients, data without timestamps is dropped, and a stopping agent loses resets. | [restart-forgets-syn-cookies](bugs/restart-forgets-syn-cookies.md), [data-without-timestamps-is-dropped](bugs/data-without-timestamps-is-dropped.md), [stopping-agent-loses-its-resets](bugs/stopping-agent-loses-its-resets.md) |
| A dropped write half sends nothing, and `try_read` loses a wake-up. | [write-half-ends-nothing](bugs/write-half-ends-nothing.md) |
| Plain thresholds miss a flow after a change of algorithm. | [cookie-threshold-of-another-hash](bugs/cookie-threshold-of-another-hash.md) |
| Flows are reset late after another identity takes a dead backend's address. | [restarted-gateways-miss-a-takeover](bugs/restarted-gateways-miss-a-takeover.md) |

## Late data behind a host's NAT

**Responses 100 to 170 s after a client's half-close are lost.** Linux alone loses the same, because connection tracking removes the entry after 60 s (`nf_conntrack_tcp_timeout_close_wait`).
With a masqueraded client, a port redirect at the server, or both, Linux alone and Pumice each lost 0 of 12 responses after 50 s, and 48 of 48 after 100, 135, 170 and 200 s. The server was reset, and the client kept waiting.
Pumice lost 0 of 20 without a NAT, and 0 of 20 with that timeout at 3,600 s. The same trial showed [two losses that Linux alone does not have](bugs/expired-entry-ends-a-half-closed-flow.md). One is a reset of late readers, which had first shown after 170 s beside a restart of all gateways, and which took 200 s here.

**Responses of closed sockets were lost at a TUN agent's restart or upgrade in an outage,** 4 and 46 of 200. Both are [traced](bugs/closed-sockets-lost-at-a-restart.md).

## An exchange after the peer was gone

Seed 4771219137 failed P5 at `cd7cb07` and at `b1df2db`: an opener "completed an exchange after its peer was gone". No byte is wrong. A backend had moved and its old process kept running, which the simulator records as that process's death.
The only gateway had answered it `Fenced`, and then was down for 0.9 s, so that its `contested_until` passed. The restarted gateway heard it 0.2 s before its successor, and gave it a new flow, whose request it really served. That flow was reset once the process was fenced.

The product keeps its [assumption](../docs/guarantees.md#assumptions) that both processes accept flows until the first is fenced. To the old process, this looks like a rival that has died. The checker's record was wrong, in 1 of 90,000 seeds of that sweep, and [is corrected](bugs/checker-takes-a-superseded-process-for-dead.md).

## Devices that miss new gateways

A [dropped list watch](bugs/gateway-restart-drops-a-list-watch.md) does not explain all of those runs on `2ae139a6`.

**Untraced: 1 or 2 of 6 idle devices stalled although a keepalive was due between the restart and the old gateways' end.** That showed in four cases, each run once. The simulator's idle device renewed its watch and kept its flow.

## Flows that outlast a full accept queue

**No leak showed.** A script that starts and abandons 1,200 connections to a TUN backend with a full accept queue left six active flows in one of three runs on a loaded machine.
With a pause of 10 or 50 ms before its last clients close, as load causes, three of three runs left five. By then the backend answers with SYN cookies, so a client that is slow to close has connected.
Each of the five had a socket in CLOSE-WAIT in the accept queue of five, from which the script accepts nothing, and all flows ended once it did.
A sixth did not show. By reading, it is a connection whose SYN the kernel took just before the queue filled again, which [waits for room](bugs/full-accept-queue-times-out-clients.md) without a timeout.
