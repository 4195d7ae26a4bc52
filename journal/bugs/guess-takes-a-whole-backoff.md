# A guess at a silent gateway took a whole backoff interval

**Found by** the simulator, in seeds 131199635, 4050350879, 4013144603 and 160599630. Resets and acknowledgments were up to 1.4 s late, although a survivor had answered the host's probes.

**Cause.** A flow leaves its gateway at each timeout, and from the fifth on every second choice ignores health, because a one-way partition can leave a suspected gateway as the only path. Each such guess was followed by the whole backoff. With three of four gateways dead, the survivor got 5 of 13 resends in a scripted minute, up to 14 s apart.

**Fix.** After a silence of one horizon, a resend through a gateway that is silent, while another has answered in this wait, is followed by the next after the base timeout and 250 ms. The guesses stay, since without them the partition would break the flow.

**Cost.** Such a flow sends its guesses in addition to its backed-off resends, and no longer in place of them. A sweep's steps are excluded, since forty of them would leave no backoff at all.

Test: `resend_to_a_silent_gateway_does_not_take_the_turn_of_one_that_answers`.
