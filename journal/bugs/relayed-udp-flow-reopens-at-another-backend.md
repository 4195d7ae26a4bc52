# A relayed UDP flow reopened at another backend

**Found by** an independent model tester, in 0.4.0. One gateway lacked two backends, a second lacked one of them, and a third heard all. After `holder_timeout`, or a restart of the second, 12 to 20 of 150 answered flows moved.
With two of five gateways cut from one host, 8 to 11% of its outbound and `server_id` datagrams were lost for as long as the cut lasted.

**Cause.** Hints named only endpoints that at most half of the gateways reach, and UDP's relays passed no endpoint, so they went to a random peer. A relayed packet could then open its flow although its gateway knew a better peer.

**Fix.**

- A gateway reports every endpoint that some reporting peer does not answer, and its offers of services with affinity (`PartiallyReachableOffers`).
- A relay that knows its holder, also from the cache of plain flows, goes only to a peer that has named it. The random eighth remains only without a hint.
- A lookup by tuple relays to the peers that reach the missing backends and report the most offers of that service.
- A relayed packet opens no flow while a peer reports a backend that this gateway lacks, or has not agreed with it for `holder_timeout`, or ever.

| option | result |
|---|---|
| No relayed packet opens a flow while any better peer exists | Not built. By the code, after any endpoint's death all gateways take each other for better peers for up to a period, which would drop new flows under churn. `crashes_of_other_hosts_delay_no_new_flow` guards that |
| Relay to any peer that reaches all missing backends | No flow moved or lost a datagram, but only 3 to 8 of 10 new flows opened at their first datagram: that peer may lack another backend |
| Drop the random eighth, without the cached holder of a plain segment | 9 of 40 requests took over 2 s with two disjoint sets of peers, against a bound of 6 |
| Name every such endpoint at once | Not built. A gateway's death or an overload makes all endpoints partial. So a count that most endpoints have is named only as before, and an endpoint that most gateways reach waits for the periodic report unless it has such offers |

**Cost.** In `late_endpoints_draw_few_challenges_and_relay_hints`, each peer gets 1,898 ids instead of 1,847 in 8 s, and the 154,083 challenges are the same. That overload has no service with affinity.
A site with up to 256 endpoints sends each peer a page of hints for a period or two when a gateway starts or dies. New flows are refused while no gateway reaches all backends.

**Open.**

- If no single peer reaches all backends that a gateway lacks, each datagram of their flows goes to one of several peers, and is lost at the others. A second hop would need a hop count in `DatagramRelay`, which has no room for one that 0.4.0 skips; a new frame type was not tried. Test: `known_issue_no_datagram_is_lost_if_no_peer_reaches_all_missing_backends`.
- By the code, a backend that has just started is reported only from its second heartbeat. Until then, a second partially connected gateway could reopen one of its flows. That has not been reproduced: in `flow_keeps_a_new_backend_that_two_gateways_cannot_reach`, it gets its first flow only after 2.9 s.

**Tests.** `no_reachability_matrix_moves_a_flow` and its variant with restarts try every matrix of four gateways and three backends, up to order. Both failed before, as did `replies_reach_a_host_that_some_gateways_cannot` (78 of 100).
`no_relay_goes_to_an_unreachable_peer` was an expected failure. The tester's scripts now show 0 of 150 flows moved and 0 of 10,000 datagrams lost.
