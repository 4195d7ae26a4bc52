# The agent's cluster client

## The problem

`impl Agent` was in 32 files, each of which could write every field, and none had a unit test. Registration, discovery
and gateway health were methods of the type that owns the TCP flows, so flows of another protocol could not have got a
gateway list without it.

## The decision

`ClusterClient` (`crates/pumice-agent/src/cluster/`) owns the link, the hosts with their gateway lists and timers, the
registration, the configuration copy, the endpoint's final state and the part of the NAT keepalive that reads no flow.
It does not import `Agent`.

Of the code that moved, little depended on flows:

| dependency | now |
|---|---|
| whether any flow or backup exists | the arguments `has_flows` and `has_backups` |
| failing flows, resealing and the failover scan after a `HeartbeatAck` | the return value `AckEffects` |
| probing idle flows after all earlier gateways have left | the return value of `update_inside_list` |
| probing stalled downloads in the middle of a probe reply | two calls, with the agent's probes between them, since the order of the datagrams must stay |
| the flows' share of a heartbeat | the agent completes the result of `build_heartbeat` |

Choosing the keepalive's gateway, listing holders and probing flows iterate over the flow table, and stay in the agent.

## Options not taken

None of these was built.

- **A context argument with the time, the configuration and the generator.** The client reads only five settings, none of
  which changes, so it copies them. The anycast address does change, and the link already had it.
- **A generator of its own.** It would change every random draw, and the digest could then show nothing. The agent's is an argument.
- **Accessors for `hosts` and `link`.** The packet path borrows a flow, a host and the link at once, which fields allow and
  methods do not. They are visible in the crate, so the packet path has the same calls as before and no new indirection.
  Its speed was not measured.

## A second split

`client.rs` had 1,200 lines. Discovery, health and the NAT keepalive called each other in a cycle, through the refresh timer and the list watch.
Nearly every method of two of them touched one host, the link and the timer queue, and nothing else. So `Refresher` and `Keepalive` now borrow exactly those, as `Prober` already did, and neither can reach the other.
The cycle became four short sequences in the client: a handshake, a keepalive's reply, a watch's answer and the end of a refresh.

Five files of `impl Agent` became types or functions that get the flow table as an argument, and return the flows to probe or the segment to send:

| mechanism | now |
|---|---|
| keepalives of idle flows | `KeepaliveScan` |
| probes after all gateways were replaced | `ReplacementScan` |
| resealing | `Resealer` |
| refresh ACKs | `RefreshAcks` |
| the deadline of first bytes | two functions in `plain/first_bytes.rs` |

A scan now collects its batch before the agent probes it, where it had probed each flow in the loop. The digest shows that the order of datagrams is the same.

## A third split

| mechanism | now |
|---|---|
| choosing the keepalive's gateway, naming holders and the batches of probes | `DeviceFlows`, which borrows one host and the flow table |
| stalled downloads | `DownloadWatch`, which owns their three fields |
| pages of a listing, and the flows of retired entries | `FlowView`, which reads the three flow tables |
| saved cookie offers | `CookieJar`, whose offers are now private |

Each has unit tests. The calls that send stay in the agent.

## What remains

`client.rs` has about 770 lines, and the agent still writes some of its fields directly. `impl Agent` is in 24 files. Most of them are handshakes, resends and migration, which all end in `send_packet` and so need nearly the whole agent.
`Resealer` and `RefreshAcks` have no unit tests of their own. `ConfigCopy` and `NatKeepalive` name flows by `FlowId`, which flows of another protocol must share or generalize.

## Evidence

`testing/traffic-digest` hashes every datagram of every scripted cluster. Counters and logs are outside it.

| change | clusters | lines that differ |
|---|---|---|
| extract `ClusterClient` | 2,474 | 0 |
| the same, after a rebase onto changes of the resend and epoch code | 2,483 | 0 |
| the names in the agents | 2,483 | 0 |
| move the client's parts into `cluster/` | 2,493 | 0 |
| the names of claims in `pumice-wire` | 2,493 | 0 |
| the last two together, after a rebase onto the split of the gateway's controller | 2,557 | 0 |
| the second split | 2,843 | 0 |
| the third split | 2,898 | 0 |

## Names

Older journal entries use the former names. Terms of the user documentation stay, and so do the names of tests that it cites.

| former | now |
|---|---|
| `Turnover` | `GatewaySetReplacement` |
| `Detour` | `UnicastFallback` |
| `shorten_wait_for_guess` | `skip_backoff_after_silent_gateway` |
| `blind_ack_timer`, in the TUN agent, which the simulator does not run | `fallback_ack_timer` |
| `is_contested` | `has_incarnation_conflict` |
| `ClaimWindow` | `SequenceWindow` |
| `Claim`, the answer to a `PlainQuery` | `SegmentClaim` |
| `ClaimSignature` | `AddressClaimSignature` |

`Claims` and `AddressClaim` stay, since the protocol's reference uses both terms.
