# A host that returned after a reset order kept its flows

**Found by** an independent model tester. A host with idle egress flows was cut off, its rule was removed with `release --reset-flows`, and its ports went to another host. It returned after `holder_timeout`. Its 10 flows stalled without a reset, and all 10 tuples were also the other host's.

**Cause.** A reset entry was forgotten after `holder_timeout`, but it is the only record of the order. The copy that the host fetched had no selector.

**Fix.** The entry then becomes dormant: gateways no longer act on it, but it stays in the copy. It is forgotten after a day, and not while a known endpoint that may have flows on it is silent.

| option | why not |
|---|---|
| Keep the entry active | Its address would stay routed and announced, and XDP would keep its slower path. |
| List it among the entries that peers await | The list has 96 ids, and a full one blocks other releases. One dead host would do that for good. |
| Reset every segment from a tuple that its host does not own | A gateway that lags by one generation would reset new flows. |

**What remains.** A host that no running gateway has ever heard, and that returns after over a day, misses the order. `known_issue_unknown_host_that_returns_a_day_after_an_order_resets_its_flow` shows it. Keeping every order for ever would fill the copy.

The same tester found that the dry run of an order printed `FLOWS AT MOST 0` for a silent host with 10 flows, since an order stops counting silent hosts. The estimate now includes them.

Tests: `host_that_returns_long_after_an_order_resets_its_flow`, `dry_run_of_an_order_counts_the_flows_of_a_silent_host`.
