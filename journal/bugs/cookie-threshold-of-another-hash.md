# A cookie's flow was reset after a change of algorithm

**Found by** an independent model tester. `algorithm` was reloaded between a SYN cookie and its final ACK. When the flows reached another gateway 125 s later, it reset 7 of 8 and 2 of 5 of them.

**Cause.** A backend keeps one offer for all cookies of an address, with the highest draw. A later cookie replaced its kind of hash, so the flow stored a threshold that did not cover its draw of that kind.
Once the cookies' own thresholds had expired, its holder was no candidate.

**Fix.** If the kind changes while cookies are valid, the offer gets the highest possible threshold, which covers a flow of either kind. A cookie has no spare bit for the kind.

**Cost.** While such flows live, their backend is a candidate in every lookup of the service.

**Test.** `cookie_flow_survives_a_change_of_algorithm_before_its_final_ack`.
