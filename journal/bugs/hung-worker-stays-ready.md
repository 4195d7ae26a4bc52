# A gateway with a hung worker stayed ready

**Found by** an independent model tester, with BIRD and a flow log whose writes were delayed. `/live` timed out, `/ready` answered 200, the route stayed, and 20 of 20 flows stalled until their reset.

**Root cause.** `/ready` asked only the control thread.

**Fix.** It calls every worker too, and answers 503 if they take over 1 s. A log that fails with an error, such as a full disk, does not block a worker and withdraws nothing, since all disks may fill together.

**Cost.** Each poll wakes every worker once.

Test: `gateway_is_unready_while_a_worker_hangs`.
