# A briefly queued SYN waits until its refusal would be due

**Found by** `zone_loss_on_a_lossy_network_has_a_short_tail`, after a change of timing: one connect took 4.8 s. It was not run on real processes.

**Cause.** A SYN waited 204 ms for a slot and so drew `Queued`, which announces half of the time until the SYN's refusal, however short the queue is. Its SYN-ACK was lost, and the opener resent it 3.6 s after its last transmission.

**Failed attempt.** Announcing 200 ms while the worker has at most four queued SYNs passed the scripted test, but left that connect at 4.8 s.

Test: `known_issue_syn_that_is_queued_behind_lost_ones_is_resent_before_its_refusal_is_due`.
