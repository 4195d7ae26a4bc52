# A pause timed out flows whose answers had arrived

**Found by** stopping `pumice serve` for 125 s during five downloads. All five were reset, although their ACKs had reached its socket 40 ms into the pause.

**Cause.** The resumed process ran its timers before it read its socket, and took its own pause for the peer's silence.

**Fix.** Timers that run very late show a pause. No flow then times out until it has had time to read its answer or to resend. Reading the socket first would not be enough, since a full socket has dropped the rest.

Test: `sender_that_is_paused_past_the_user_timeout_keeps_a_flow_whose_ack_is_still_unread`.
