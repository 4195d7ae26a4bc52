# `max_age = "1y 6M"` deleted logs six months early

**Found by** an independent model tester: the check passed, and a file of 13 months was deleted.

**Cause.** Units are read in any letter case, so `M` is minutes. The lower bound refused only a lone `"6M"`.

**Fix.** Beside days or larger units, `max_age` refuses `m` unless it follows hours or, in lower case, days. The rule is not in `ConfigDuration`, whose own output, stored in key files, can be `1month 26m`. An empty `flow_log.directory`, which blocked every flow with `sync`, is refused too.

**Cost.** A file with such a value must be corrected before the upgrade.

**Test:** `flow_log_values_that_would_lose_records_are_refused`.
