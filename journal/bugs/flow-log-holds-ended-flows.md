# `flow-log` answered `held` for ended plain connections and UDP flows

**Found by** an independent model tester. A plain connection that had closed normally was `held` for good, with `closed after 0.009s` on the same line. So was a DNS query three weeks later. After the ports had passed to another host, the former host was named first (3 of 3 answers wrong).

**Cause.** A close needed both FINs or an RST, and a plain peer's are never logged, since anyone can forge them. The query used `ended` lines only for their last column. UDP has no record of an end.

**Fix for TCP.** An `ended` line closes its flow. Successive plain flows of a tuple have the same description, so the query must find the use that a report belongs to.

| option | result |
|---|---|
| Treat the report as an RST | Not built. It would count as the RST of its use, so a late real RST of that use would close the next one for certain. |
| Close only with a report later than the tolerance after the opening | Not built. Every short connection would be `possibly held`. |
| The last opening before the report, or the one nearest to its reported start (chosen) | The close is certain unless the previous use fits too, or the start is too late, as from a paused gateway. Then the answer is `possibly held`. |

**Fix for UDP.** A flow is `held` within the tolerance of a record, and between two records at most 150 s apart. Otherwise it is `possibly held`. The tester proposed `held` for 2 minutes after the last record, but a DNS query's mapping can end with its answer.

**Cost.** A UDP flow's last two minutes are only `possibly held`. A lost `ended` line still leaves a plain flow `held` until its tuple is used again.

**Tests.** `reported_end_closes_its_own_flow_and_no_later_one`, `udp_flow_is_held_only_at_and_between_its_periodic_records`, and the property `reported_ends_never_close_an_open_plain_flow`.
