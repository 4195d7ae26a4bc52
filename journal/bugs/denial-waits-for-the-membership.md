# A denial waited for the membership

**Found by** seed 160314951 of the simulator. Behind routers, a reset was 3.5 s late.

**Cause.** A gateway that could not send to the holder had to relay a device's denial. Its only peer had restarted, and was ready and reporting every second, but the membership listed it only 4.5 s later. Until then each denial was dropped. My earlier reading, that the cached session kept the gateway from relaying, was wrong.

**Fix.** Without a ready member, a frame that would otherwise be dropped goes to a gateway whose report says that it is ready.

That gateway may be dead, since a report outlasts its sender by a lease. So it is no reason to withhold `Unreachable` or a query to the sender, and missed segments are still relayed only to members.

Test: `denial_is_relayed_to_a_peer_that_the_membership_still_lacks`.
