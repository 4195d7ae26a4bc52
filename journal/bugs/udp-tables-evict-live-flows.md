# UDP tables evicted live flows below their limits

**Found by** an independent model tester, in 0.4.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| A socket with 1,100 active flows lost its only idle one: 0 of 5 pushes arrived | The limit of 1,024 idle flows counted all flows of the socket | A counter of the idle flows that each socket keeps, which also replaces a scan | `only_idle_flows_count_toward_the_limit_of_an_open_socket` |
| 64 QUIC connections of one socket lost 72% of their packets | A tuple's 17th id evicted the oldest, even an active one. Each packet then needed a search, of which a tuple has one at a time | Beyond 16, the least recently used id ends only after a minute without a packet, or beyond 256 | `connections_that_share_a_socket_lose_no_packet_once_their_ids_are_known` |
| A moved client got 0 of 5 pushes, with at most 40,000 recent clients against a limit of 200,000 | `RecentMap` counted expired entries, and dropped a whole generation | A full generation first drops its expired entries, and takes the older one's unexpired entries if they fit | `expired_entries_displace_no_entry_with_a_longer_lifetime` |

The tester's scripts now show 5 of 5, 6,400 of 6,400 and 5 of 5.

Accepting any id on a tuple that a search has just given to the backend would need no more memory, but would [misdeliver on a reused port](connection-id-stays-at-the-wrong-backend.md). A separate map for moved clients would leave the same mistake in the map's other users.

**Cost.** About 2,000 answered tuples can now fill a backend's table of ids, instead of 31,000, at one search for each id. New connections then have only tuple affinity. `RecentMap` makes one pass over its entries for each `capacity` insertions.
