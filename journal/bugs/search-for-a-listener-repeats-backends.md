# The search for a listener repeats its backends

**Found** by a run of fresh seeds after the change of heartbeats: seed 1000007208148 exceeded the simulator's 100,000 datagrams. **Open.**

**The seed.** 259 devices connect to a service whose only listener drains at 0.23 s. Another backend drains at 1.2 s, and the three that remain reject every SYN. A fifth of the control datagrams are lost until 2.06 s, and gateway 1 never reaches gateway 0 again.

**The trace** shows no loop, although that was the first guess. It compares 0.4.0 with today's code, under a limit raised for that one run.

| | 0.4.0 | today |
|---|---|---|
| the second backend's goodbye to gateway 2 | arrives | both copies are dropped |
| the first `Refuse` of gateway 2 | 3.0 s | 5.5 s |
| the first `Refuse` of gateway 0 | 3.0 s | none |
| datagrams | 54,576 | 124,343 |

Different datagrams meet the random loss. A gateway that may lack a backend answers `Unreachable`, as it must, so the devices keep sending about 1,000 `Open`s a second for longer.

**The cause of the volume.** Each `Open` costs 12 SYNs and 12 rejections for three backends. `admit_backend_retry` allows one attempt for each backend and eight more, because port conflicts share the attempt counter. The search uses all of them without any conflict. 0.4.0 has the same rule.

**Why it is open.** The search is stateless, and a `Reject` does not say how many attempts were conflicts. Without the eight, conflicts could end a search before it reaches the only listener, which is a wrong refusal. Stopping at the end of the backends' order would be right, but the search starts at the algorithm's pick, which a `Reject` does not name. Neither was built.

**A second effect.** Under the raised limit, 12 of the seed's connects time out without a refusal. Until then only gateway 2 refuses, while the other two keep answering `Unreachable`. That fits the known issue of partitioned gateways and a service without a listener; the 12 were not traced one by one.

Test: `known_issue_search_for_a_listener_visits_each_backend_once`. It is scripted, since any change of a timer moves the seed's losses.
