# A queued flow slept through a lost ACK

**Found by** an independent model tester. Backends pushed to 150,000 idle devices as a gateway died. The storm took under 2 s, but up to 5,849 flows waited for up to 5.5 s.

**Cause.** A worker starts few exchanges while it reads a storm, and `Queued` extrapolated that rate, which is a tenth of the later one. The flow waited twice the estimate, up to 10 s. If the segment's ACK was lost or the gateway died, nothing ended that wait.
`Queued` also doubled the whole silence, although a gateway's first answer after an outage restarts the backoff. That made [four seeds](fresh-seeds-are-late.md#queued-and-then-unreachable) late.

**Fix.**

- An inside sender keeps one resend by 1.7 s, whatever the estimate. After that it waits at most four times its silence. A device's resend costs a datagram, so it keeps that resend only if the estimate says that its segment has left the queue by then.
- The estimate assumes that reading lasts at most 700 ms more, and that the backlog then drains four times as fast. The horizon keeps the measured rate.
- The silence counts from the last restart of the backoff.

A notice at the segment's release was rejected without a run: behind routers the ACK waits in another gateway's queue, so each release would draw a resend.

## Measurements

A simulated burst needs 2.6 s of the gateways' CPUs. The figure is the longest stall in seconds, at four slightly different loads.

| variant | longest stall |
|---|---|
| before, and with the restarted silence alone | 4.57; 4.51; 4.60; 4.44 |
| a rate eight times as high, alone | 4.89; 4.65; 4.88; 5.18 |
| the inside senders' rule, alone | 4.80; 4.92; 5.13; 5.01 |
| with the devices' rule too | 4.84; 4.94; 5.19; 4.89 |
| all of them | 5.27; 5.32; 5.39; 5.15 |

So the excessive estimate had been saving resends. A factor of eight failed the test's limit of 5.2 s.

With XDP on 24 quiet cores, 0.4.0 did not show the bug: six runs of the tester's scenario and three of `push-storm` had no late flow. Six runs of the tester's scenario with a factor of four and without the 700 ms had none either.
But that build, which also had other changes since 0.4.0, was slower in `push-storm`. Its longest recoveries were 2.36, 1.10 and 1.24 s, against 0.85, 0.89 and 0.86 s. The first run had 13,007 late flows, and its host withheld seven times as much CPU as in any other. An estimate below 250 ms lets a flow resend within 667 ms, so the 700 ms were added, which leave a short storm's estimates as they were.

The final code and its parent commit then ran `push-storm` alternately, on 32 cores:

| build | flows over 2 s | longest recovery, s | p99, s | CPU time withheld, s |
|---|---|---|---|---|
| parent | 0; 0; 44 | 1.03; 1.30; 9.23 | 0.82; 0.78; 1.21 | 7; 17; 52 |
| fixed | 0; 0; 0 | 1.07; 1.08; 1.00 | 0.86; 0.94; 0.89 | 12; 13; 2 |

The 9.23 s after a storm of 1.3 s fit the former limit of 10 s, but no packet was traced, so **the cause in `push-storm` remains an inference**. The storm without XDP, with skewed services and a second fault, was not run.

Seed 810354887 has a `Queued` too, and now passes. So does 1000569020466, whose full recovery table is not fixed. One scripted case and 25,000 fresh seeds with vanished devices did not show that bug again. `known_issue_resends_to_vanished_devices_leave_a_live_flow_a_recovery_entry` now shows its cause on one gateway: entries go to the first arrivals, so three resends in each round trip keep a live flow out of three entries for 20 s, while two do not.

**Cost.** A storm beyond the gateways' capacity takes about a tenth longer in the simulator.

Tests: `no_estimate_of_a_queue_lets_a_lost_ack_outlast_the_recovery_bound`, `queued_does_not_count_the_outage_before_the_first_answer_of_a_gateway`.
