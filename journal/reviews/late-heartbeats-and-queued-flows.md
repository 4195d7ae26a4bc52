# Review of the fixes for late heartbeats, `Queued` and duplicate ACKs

An independent model tester read the changes, and compared them with the commit before them in the simulator and in the lab. It found [three regressions and four open bugs](../bugs/paced-heartbeats-delay-ordinary-recoveries.md).

## What held

| case | result |
|---|---|
| Gateways upgrade in turn from 0.4.0 under new endpoints, and return to it under endpoints of 0.4.0, with 3,000 backends | Every promise held and no connection was refused, in one run each. |
| A third of the backends are cut off for 4 to 60 s, at periods of 1 to 15 s (simulator) | Flows resumed within 0.8 s. |
| 5% loss, or the restart of one gateway (simulator) | The period stayed, and a crash was noticed within 4 s. |
| 10% loss (simulator) | The same, except at a period of 15 s, where a crash took 6 s. |
| The 20,000 seeds from 73,100,000, with this review's fixes | None failed, against one before the reviewed changes. |
| The 3,000 seeds from 7,310,000,000,000 | 444 failed, and 437 with 0.4.0. The first panic of each was the limit of datagrams. The cause is not traced. |

The changes to `Queued` and to duplicate ACKs were only read. Only the seeds above cover them here. UDP affinity while the period grows, and congestion among mixed versions, were not run.

## Changed tests

| test | verdict |
|---|---|
| `queued_postpones_each_timeout_once_and_by_at_most_a_twelfth_of_user_timeout` | As strict. It keeps the cases of no hold and of the cap, and adds inside senders. One deadline became earlier. |
| `repeated_ack_at_most_doubles_the_timeout_unless_the_last_answer_took_long` | As strict. Its expectations are unchanged, and the new precondition has a test of its own. |
| `queued_after_an_outage_leaves_the_backoff_short` | Stricter: the same seeds must now pass, and a unit test shows the cause. |
| `resend_is_prompt_after_an_outage_with_long_delays` | Unproven. Its seed passes, but nobody has traced why, so the seed may only have moved. |
| `seed_with_vanished_devices_and_a_small_recovery_table_keeps_every_promise` | Weaker. The bug remains and has lost its expected-failure test, as the known issues say. This review did not restore one. |
| The shortage tests, with queues of 4 s | They are new. The failure at 8 s has an expected-failure test. |
| The refusal of new connections | The docs say that leases must lapse for 3 s. A refusal can also follow the end of an outage, when no overload remains. |
