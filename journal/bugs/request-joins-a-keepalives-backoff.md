# A request joined the backoff of a keepalive

**Found by** seed 71489139 of the simulator. Routers had been losing the answers to a keepalive for 0.6 s when a request was sent, which then took 2.08 s.

**Cause.** The request continued the keepalive's wait, and so its intervals. After a longer outage the first resend of a new request could be seconds away.

**Fix.** The first data or FIN in the wait of a probe restarts the backoff. It does not restart the wait, so `user_timeout` still counts from the probe.

Test: `request_does_not_join_the_backoff_of_a_keepalive`.
