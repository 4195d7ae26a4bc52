# `max_age = "1y 6M"` deleted logs six months early

**Found by** an independent model tester: the check passed, and a file of 13 months was deleted.

**Cause.** Units are read in any letter case, so `M` is minutes. The lower bound refused only a lone `"6M"`.

**Fix.** Beside days or larger units, `max_age` reads `m` as months and warns, unless it follows hours or, in lower case, months, weeks or days. The longer reading loses no record. The rule is not in `ConfigDuration`, whose own output is stored in key files. An empty `flow_log.directory`, which blocked every flow with `sync`, is the directory of the configuration file.

**Failed attempt.** Refusing both values [stopped upgraded gateways](stored-flow-log-settings-are-refused.md).

**Cost.** Where minutes were meant, files stay longer until the value is corrected.

**Tests:** `ambiguous_max_age_is_read_as_months_with_a_warning`, `empty_flow_log_directory_is_that_of_the_file`.

An independent model tester then found that `"1440m 1d"`, which 0.3.0 accepts, was refused as 120 years. A count of three digits or more stays minutes.
