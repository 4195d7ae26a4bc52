# Replays drew flows to a dead gateway

**Found by** seed 111060094 of the simulator, in which the network replays every datagram up to 9 s late. An acknowledgment took 4.5 s, over 4 s after a gateway's death.

**Cause.** A duplicate suggests that the flow's answers are lost, so a flow that was not resending followed it to the gateway that had delivered it. It did so even if it suspected that gateway and was hearing its own. Each replay thus sent the next segments to the dead gateway.

**Fix.** A duplicate from a suspected gateway moves no flow whose own gateway is usable and was heard in the last 250 ms.

**Cost.** If the suspicion is wrong and the flow's own gateway cannot reach the peer, its ACKs take another path only after a probe has cleared it, or after six duplicates.

Test: `replays_from_a_dead_gateway_draw_no_flow_from_a_working_one`.
