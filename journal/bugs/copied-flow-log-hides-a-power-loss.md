# A copied flow log hides a power loss (open)

**Found by** an independent model tester, who [reviewed `73578b5c`](../reviews/late-fixes-of-testers.md#a-copy-without-modification-times-hides-a-power-loss).

**How it showed.** A real gateway's log was dated two days back and given another boot id. After `cp -r`, `flow-log` answered `held` without a warning for times after the last record, in 2 of 2 runs. After `cp -a`, it answered `possibly held`. Version 0.4.0 answers `held` too.

**Cause.** `find_unmarked_loss` takes the writer's start from its marker's modification time. In such a copy that is the time of the copy, so the uncertain period begins only 5 minutes before it.

| option | result |
|---|---|
| Put the start time in the marker's name | Not built, for lack of time. With only the marker's time kept, the answer for 120 minutes after the last record was right. A log file's time is only limited to an hour after its creation, so the answer within that hour needs the last record's time too. |

**Test.** `known_issue_copy_without_modification_times_shows_a_power_loss`, which first checks that the original gives `possibly held`.
