# After a rolling restart with a silent endpoint, no retired entry is released

**Open.** Found by an independent model tester. One backend was dead during an orderly rolling restart, and then returned or was evicted. An address without flows stayed retired for 200 s, against 5 to 6 s without the dead backend.

## Cause

A restarted gateway inherits the knowledge of all holders only from a peer with `hears_all_holders`, which requires that no endpoint has lapsed. The catch-up passes on no lapsed entry, so that knowledge ends with the last old process.

## Options, none of them built

| option | verdict |
|---|---|
| Ignore lapsed endpoints in that flag | Unsafe: the new gateway would release a silent host's entries. |
| List the lapsed ids in each summary | About 16 fit, which a large site exceeds. |
| Pass lapsed entries, with their claims and last reports, in the catch-up | It removes the cause, and would also let an eviction after a restart find its incarnation. It needs a new page format. |

## Test

`known_issue_entry_is_released_after_a_rolling_restart_with_a_silent_backend`
