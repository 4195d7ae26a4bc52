# A closed flow kept its tuple until the keepalive

**Found by** the simulator's leak check (seeds 4686 and 5632). The peer's FIN was lost, its bare ACK arrived, and then it died.

**Cause.** The flow was in FIN-WAIT-2 with nothing unacknowledged, so no timer ran. The application had released the
handle and could not give up on it. The tuple and the backup stayed for the 2 h of the keepalive.

**Fix.** A released flow whose FIN is acknowledged fails after `user_timeout` of silence, as with Linux's `tcp_fin_timeout`.
A flow that is only shut down still waits without limit. Test: `closed_flow_stops_waiting_for_a_vanished_peer`.
