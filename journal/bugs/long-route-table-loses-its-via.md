# A restart of all gateways changed a `via` of a long route table

**Found by** reading. A [plan backup](restart-applies-a-refused-change.md) is one datagram, and omits over about 50 routes. After a restart of all gateways with another `via`, the new server was offered the tuple of a live flow.

**Fix.** Each flow's sealed record has its `via`. If a backup lacks the routes, the starting gateway fetches one record for each destination that the endpoint uses, five a page. Where the record has another `via` and a source in the pool, the gateway keeps a route to that one address.

| design | why not |
|---|---|
| A paged backup | Every reload would send the whole table from each gateway to each endpoint. |
| A digest of the routes | It could only refuse every routed flow after any change. |
| Keep the `via` for the whole matching prefix | Its other addresses may have had the new `via` before. |

The first version let a ready gateway give the backup its own digest during the fetch. A peer that heard the endpoint later then saw its own digest, and fetched nothing.

**Cost.** Two frame types, used only in such a start. The endpoint visits all its flows at most once in 2 s. The routes apply up to a quarter of a heartbeat period after their page.
Records do not show that a route has replaced an egress rule on the pool's addresses, or the reverse, so with a long table that change is still not checked.

**Tests.** `gateways_that_all_restart_at_once_keep_the_via_of_a_long_route_table` and `long_route_table_keeps_the_via_of_each_address_in_use_despite_lost_pages`.
