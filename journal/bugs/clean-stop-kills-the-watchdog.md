# FRR kept announcing a gateway that had stopped cleanly

**Found by** an independent model tester, with the packaged FRR file. After about one SIGTERM in three, the router kept the stopped gateway's route of rank 3. When the survivor fell to rank 4, all 40 IPv4 flows went to the stopped gateway. SIGKILL was safe.

**Cause.** The gateway killed its watchdog as it exited. If the watchdog had not yet read the last rank, its routes ended with its device. Linux reports no such deletion for IPv4, so FRR never learned of it.

**Fix.** The gateway closes the channel, which makes the watchdog delete its routes and exit, as after the gateway's death. It kills only a watchdog that has been silent for 5 s, which is the timeout that already replaces one. No other option was tried.

**Cost.** A gateway whose watchdog is stopped takes up to 5 s longer to exit.

**Test.** `watchdog_finishes_its_cleanup_unless_it_is_silent`.
