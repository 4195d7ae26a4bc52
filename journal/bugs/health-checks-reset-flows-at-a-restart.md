# Health checks reset a restarted agent's connections

**Found by** a tester, with `--on-unhealthy reset` and healthy servers:

| trigger at the restart | connections reset |
|---|---|
| The first check fails once, with `--health-fall 3`. | 20 of 20 |
| 100 ports share one health page, whose server has a backlog of 5. | 62 and 68 of 100 |
| 1,500 ports have a TCP check, under a soft limit of 1,024 descriptors. | 32 of 100 |

**Root causes.** A process's first check decided alone, even after a saved good health. Each port ran its own copy of one check, and all started at once. `EMFILE` counted as a failure of the server, and the agent, unlike the proxies, did not raise its limit of open files.

**Fix.**

- A check starts from the saved health. Without a good one, a first failure makes the server `Suspect`: unhealthy for gateways, but without a reset. Only `Failed`, after `--health-fall` failures, resets. This replaces a special notification of the first failure.
- `OfferMonitor` runs equal checks once, and polls each weight file once. The agent's start had the same mistake: it read the weight file for each port, and would wait 1 s for each read on a hung file system.
- `EMFILE`, `ENFILE`, `ENOMEM` and `ENOBUFS` change no health. The check is repeated after 100 ms, since at the next tick the same other checks would have the descriptors again. Every endpoint command raises its limit.

**Rejected.**

- Starting from the saved health alone. The state file has one bit for all ports, so one unhealthy port would leave the first check of every other to decide alone.
- No verdict before `--health-fall` failures. The weight is 0 until the first verdict, so a service that fails open would refuse connections for 4 s after each restart.
- A limit of concurrent checks. Servers that hang would delay the checks of all others.

Tests: `restarted_agent_resets_only_after_the_failures_of_health_fall`, `ports_with_one_health_page_share_one_check` and `local_error_is_no_verdict_and_is_retried_before_the_interval`.
