# A briefly queued SYN waits until its refusal would be due

**Found by** `zone_loss_on_a_lossy_network_has_a_short_tail`, after a change of timing: one connect took 4.8 s. It was not run on real processes.

**Cause.** A SYN waited 204 ms for a slot and so drew `Queued`, which announces half of the time until the SYN's refusal, however short the queue is. Its SYN-ACK was lost, and the opener resent it 3.6 s after its last transmission.

**Fix.** While at most four of the worker's SYNs have waited for 200 ms, `Queued` announces 200 ms. The slowest connect of that run now takes 3.4 s. Behind a longer queue, a lost SYN still waits until its refusal is due.

**Cost.** In an overload, up to four openers for each worker resend before their refusal is due.

**Failed attempt.** Announcing 200 ms while the worker has at most four queued SYNs passed the scripted test, but left that connect at 4.8 s.

Test: `syn_that_is_queued_behind_lost_ones_is_resent_before_its_refusal_is_due`.
