# SIGHUP left the anycast route announced

**Found by** an independent model tester, by reading, and then reproduced with stand-ins for `birdc` and `curl`. `announce-when-ready` ended at SIGHUP, as when its terminal closes, with the protocol still enabled. Nothing would have withdrawn the route when the gateway stopped.

**Cause.** `dash` runs no `EXIT` trap when an untrapped signal ends it.

**Fix.** The script traps SIGHUP like SIGINT and SIGTERM.

Test: `announcer_withdraws_the_address_at_each_signal_that_stops_it`.
