# A restored flow ignored data from before the restart

**Found by** reading the agent after the routed independent check lost one message for over 30 s. A TUN backend's server had written it just as its agent was killed.

**Cause.** A restored flow took `SND.UNA` from the first segment of the local TCP. If that was an ACK, its number lay beyond the lost data. Linux's retransmission then counted as a keepalive.
When it was lost too, the agent resent only probes, and the data waited for Linux's backed-off timer.

**Fix.** Until the peer has confirmed the guess, content that starts before it replaces it.

| 20 flows: a write, a restart, a segment from the peer, and an outage of 3.5 or 5 s | last delivery after the outage, three runs |
|---|---|
| before | 17.2, 18.7 and 18.8 s |
| after | 0.0, 0.1 and 0.3 s |

My first two scripts did not reproduce it, and the run that led here has no trace, so it is not proved to be this bug. Test: `restored_flow_awaits_data_that_precedes_its_first_segment`.
