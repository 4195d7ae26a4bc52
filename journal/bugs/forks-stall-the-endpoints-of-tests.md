# Three uploads hung in a test of late readers

**Found by** a full run of the tests, once in four. `library_backend_delivers_to_late_readers` hung in three uploads from a TUN client, whose sockets were gone.
The test's short `tcp_rto_max_ms` makes Linux give up after about 13 s without an answer, and `tcp_retries2` was raised before the stall was traced.

**Wrong guesses.** A shrunk window, the buffer budget and suppressed retransmissions. Over 120 runs on one to four shared cores, half of them with pauses of up to 8 s of the test, the agent or the gateways, had no hang.

**Cause.** The test harness. The failed run's log showed that its connections, which open within 1 s alone, were still ending 115 s after the start. The library's endpoints run inside the test process,
beside 31 other tests that poll `ss`, `nft` and `ip`. Each command was started with a `fork`, which holds the lock on the address space, so each page fault of an endpoint waited for the queued forks.

| threads that start `true` every 10 ms | heap | start | opening the connections | longest pause of the endpoints' runtime |
|---|---|---|---|---|
| 28 | 4 GB | `posix_spawn` | 0.2 s | under 1 s |
| 28 | 4 GB | `fork` | 89 s | 7.5 s |
| 31 | 8 GB | `fork` | 89 s | 14.0 s, and a socket of the TUN client timed out |

The heap was added for the experiment. That of the failed run was not measured.

**Fix.** `Namespace::run` no longer asks for a signal at its parent's death, so it needs no `fork`. Its commands end by themselves. The test has Linux's `tcp_retries2` again.
