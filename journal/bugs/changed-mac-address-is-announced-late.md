# A changed MAC address is announced up to 5 s late

**Found by** an independent model tester. When the interface of a floating address's owner got another MAC address, as in a bond's failover with `fail_over_mac=active`, a flow stopped for up to 4.4 s.

**Cause.** `apply_plan` stored the new address but scheduled no announcement, so the router waited for the periodic one.

**Fix.** The change restarts every owned address's series of announcements. The existing `repeat_all` was not used, since it starts slowly on the assumption that most routers' entries are right. In four changes, the tester's flow stopped for 0.08 to 0.16 s. A change costs as many announcements as a takeover.

**Test.** `owner_announces_its_changed_mac_address`. Its router ignores the periodic announcements, so it needs no time limit to fail without the fix.
