# The checker took a superseded process for dead

**Found by** a sweep of the simulator: seed 4771219137 reported that an opener "completed an exchange after its peer was gone". [The product was right](../suspicions.md#an-exchange-after-the-peer-was-gone).

**Cause.** The simulator lets the old process of a `move` run until it is fenced, but its history recorded only that process's death.

**Fix.** The history names the superseded processes. An exchange after the `move` is correct only if such a process's own record shows that it accepted the flow after the `move`, and still had it when the exchange began.
No deadline or waiver has changed, and an answer on an earlier flow is still a violation.

**Tests.** `only_a_superseded_process_answers_after_its_move_and_only_on_a_later_flow`, and the seed, which is now a regression seed.
