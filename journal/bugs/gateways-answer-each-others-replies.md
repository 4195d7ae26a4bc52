# Gateways answered each other's replies without end

**Found by** an independent model tester. One `NatKeepalive` whose source address was another gateway's made a gateway send 44,291 datagrams in 3 s, and 59,706 with `e52f8e1`, with no end.
One `ListWatch` did the same at 39 a second between gateways with different lists. With the gateway's own address as its source, it made a drain last the whole 30 s in place of 1.7 s.

**Cause.** The reply to each of these frames has the request's type, and needs no authentication. Each reply was no longer than its request, so the tests of amplification, which use a silent source, passed.

**Fix.** Only a gateway's worker sets `lane_count` in a datagram's header, in every release. A gateway drops either frame if that field is set. One upgraded gateway ends a loop with an old one.
No other unauthenticated request has a reply of its own type.

**Cost.** None.

**Test.** `request_in_the_name_of_a_gateway_is_answered_only_once`.
