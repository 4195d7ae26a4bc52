# Review of the fault tests that changed with protocol 2

By a reader that wrote none of the changes. Every test function of `a584a08` was compared with `24490f7` by name and body, as were the simulator's models, its waivers and the checker's reset rules.
Of 581 tests, 29 were gone, and 220 were new. No regression seed was removed. `steering.rs`, `lasting_overload.rs` and the limits of the storms in `congestion` were unchanged.

| change | verdict |
|---|---|
| `overload`: a queue of 100 frames a second became a processor on which bundled frames are cheap. | **Weaker, and restored.** The storms drain in 44 and 50 s on the new model, and in 66 and 68 s on the old. Both now run, with the old limit of 100 s. |
| The independent check's service got no `access = "public"`. | **Weaker by omission, and restored.** Outside clients would be refused, which the check counted and accepted. It also still expected exit status 1. |
| `gateway_does_not_take_its_own_pause_for_congestion` was removed with its detector. | **A gap.** The new estimate of the horizon took a pause for a round trip, and no test saw it. `list_refresh` now does. |
| An unanswered device: under 20 frames in 10 s became 14 in 8 s and 57 in the next 4. | **Looser,** and accepted as a trade: the search probes each of 40 gateways once, and the bound for finding the last survivor fell from 80 s to 12. |
| The congestion model divides the initial query window by 16, and is told its horizon. | Accepted with a reservation. The model is a hundredth of full size, but it does not test that a gateway measures its own rate. |
| 20 tests of the old detectors, shedding shares and deferral went with those mechanisms. | Accepted. Their outcomes are held by `lasting_overload`, `endpoint_queues` and the new tests of admission and windows. |
| `limits`: a first window of 64 queries for 512; `Queued` frames are allowed; up to 4,000 dropped misses for 3,000. | Accepted. They describe the mechanism, and order, no loss and the admitted retransmission are still asserted. An outside probe is now answered during a backlog. |
| A stranger with a stolen session id may receive an `AddressChallenge`, where it got no byte. | Accepted: migration needs it, and `takeover` adds four tests. |
| The simulator's waiver for congestion is gone, and an abort must now reach the peer in 2 s. | Stricter. |
| Reno's window and throughput tests became those of the paced sender. | Accepted: they held an algorithm, not a promise. |
| Two health tests set `fail_open = false`; XDP's fault test runs through the lab. | As strict. |

A second pass, to `47540fe`, found the waivers and the storms' limits unchanged, and seven more regression seeds. Unit tests followed two constants: a queued SYN is refused after 4 s for 3, and
`Queued` postpones by a twelfth of `user_timeout` for a sixteenth. `longer_horizon_gives_fewer_timeouts` lost its demand that a 32 s horizon halves the timeouts. None holds a promise.
