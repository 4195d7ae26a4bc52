# A gateway with many workers exceeded the soft limit of open files

**Found by** an independent model tester: under a limit of 1,024, systemd's default, 96 workers with `anycast` exited with 1.

**Cause.** Only the proxies raised the limit.

**Fix.** The gateway raises it to the hard limit too.

**Test:** `gateway_raises_its_limit_of_open_files`.
