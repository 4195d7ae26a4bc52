# A TUN agent's rollback to 0.3.0 left settings on the host

**Found by** two independent model testers, on real processes. After a rollback and a stop, `tcp_orphan_retries` stayed 9. With a default route a `nop` rule stayed, and beside another tunnel also a `suppress_prefixlength 0` rule. No flow broke.

**Cause.** 0.3.0 knows neither the sysctls nor these rules, and deletes the device whose alias names the sysctls. The later version's `agent cleanup` then removed none of them, in one run.

**Fix.** None is possible in the released program. docs/agent.md gives the manual steps. There is no test, since no code changed.
