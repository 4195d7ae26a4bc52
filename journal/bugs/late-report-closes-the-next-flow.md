# A late `ended` line closed the next connection on its tuple

**Found by** an independent model tester, in the review of [the change that reads these lines](flow-log-holds-ended-flows.md). Twenty plain clients closed 8 s connections and reconnected from the same ports, while one of two gateways was paused for 1.3 or 1.7 s. `flow-log` called 11 and 13 of the live connections `closed earlier`. Without the pause it called none so, nor after pauses of over 2 s, whose reports were not logged.

**Cause.** A report has a duration, and the time at which a gateway logs it. A delay was noticed only if the resulting start followed the latest opening, and so only if it exceeded the old connection's duration.

**Fix.** A report is uncertain if an earlier use of the tuple has no report, and would have ended before its successor with this duration. That use must have opened at most 5 s before the report's start, or be the nearest to it. Without that bound, one lost report would leave the next short connection `possibly held` even days later.

**Cost.** After a lost report, a use that follows within 5 s is `possibly held` instead of `closed earlier`. A report that is over 5 s late can still be misread if its start coincides with the next opening. No gateway was seen to log one so late.

**Test.** Four further cases of `reported_end_closes_its_own_flow_and_no_later_one`.
