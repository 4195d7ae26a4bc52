# Fuzz targets and planted faults before 0.4.0

## Problem

Neither had run since 0.3.1. A list of the parsers added since then showed that the twelve targets reached only the
frames that TCP traffic causes, heartbeat extensions, UDP packets and the gateway's file. The cluster targets edit
frames that their own run has sent, and no run updated a configuration, evicted a process or listed flows.

## Targets

Nine are new, and `wire` now starts from the golden datagram of every frame type. Inputs get valid tags, since a
fuzzer otherwise stops at the tag. So both findings need a faulty process that has the cluster secret.

| finding | found by | cause |
|---|---|---|
| A test process grew to 42 GB | `text`, in its first seeded run | `public.addresses` was expanded address by address when an entry was decoded. Only files and request bodies had the limit of 65,536. |
| An overflow panic, only with overflow checks | `operations`, under libFuzzer | A peer's eviction sequence number was stored, and 1 was added to it for a range. |

`cluster-config` can reach the first one too, and did not in 120 s: it has to shorten one prefix in 3 kB of JSON.
A target for one entry found it at once.

Run a new target under `ulimit -v` first. libFuzzer has a memory limit, and `cargo test` has none.

## Planted faults

`plain-reset-while-unsettled` no longer matched, and `key-check-ignored` no longer compiled. Four faults are new.

On a machine with a load of 150, the tests took 207 s without a fault, and each fault needs its own build.
So this run did not use `mutations/run` for the 23 faults. One copy had them all, each as another body of its
function behind an environment variable, and each ran against the modules that were likely to catch it.

Existing tests caught 22. `plain-silence-ignored` survived 147 tests of plain flows, including the one that caught it
in 0.3.1. The whole suite was not run against it. The fault matters only if a peer's bound for a silent backend is unknown,
and after a crash the wait for the lost peer prevents the reset anyway. A new test ends that wait by an eviction, and catches it.

`plain-payload-guessed` is caught by four tests of lookups in `plain_misses`.

## A test above the pool's limit

The bound on a decoded public pool made `equal_copies_do_not_expand_the_pool_for_each_host` fail, which the run without root found. That test added 65,536 addresses to the simulator's own, which no file could configure. Its pool now has exactly 65,536, and its assertion is the same.

## The final runs

These ran on `758a32f8`, on a busy machine, unless a row names another commit.

| check | result |
|---|---|
| `mutations/run`, at `4c305854` | All 23 faults are caught. |
| `fuzz/run 120` | No finding in 21 targets. |
| 183 scripts of earlier bugs | 172 pass. Nine need mechanisms that 0.4.0 has removed. A push storm that needs eight idle cores failed under load, and passed when run alone. The last is below. |
| 43 older cases | 41 pass, and two need the removed key rotation. |
| `audit` with an upgrade from 0.3.1, seeds 31 and 44 | Both pass, in both topologies. |
| a separate model-written check, with its own clients and checker | Four runs had 55,253 TCP flows, 3,888 UDP flows and 106 faults, with an upgrade and a rollback. P1 to P6 held, with stalls of at most 0.86 s. UDP's recovery was late at a paused XDP gateway. Connection ids, floods and fragments were not checked. |
| the tests on two cores without root, at `9cef5370` | 2,332 pass, and the test above fails. They took 20 min 14 s. |
| their cold build | 18 min 42 s, against 14 min 30 s for 0.3.1: 31% more CPU time. |

On earlier builds, that separate check found two bugs that broke flows: [BFD with two dead gateways](bugs/dead-gateways-end-all-bfd-sessions.md) and [a restart that turned UDP on](bugs/udp-toggle-leaks-segments.md). No test of ours had kept a host dead for 30 s behind a real router.

One script fills a TUN backend's accept queue and lets 100 plain clients give up. The agent still counted 5, 1 and 1 flows after 140 s, and 2 with 0.3.1. Three runs with diagnostics left none. They may be real sockets whose clients' resets were lost, but that is a guess.
