# Absence counts only in a settled cluster

## Problem

A gateway resets a plain segment that every known candidate denies. It took a peer that had vanished in agreement for dead after three periods. If that was a partition, a backend could start on the far side unheard, and [its live flows were reset](bugs/partitioned-gateway-resets-plain-flows.md).
Waiting had been rejected because a lost flow was promised its RST within 5 s. That bound is the project's own, and a live flow matters more.

## Options

| option | verdict |
|---|---|
| Keep the prompt RST | It breaks live flows after one fault. |
| Wait for `holder_timeout` after the loss of any undrained peer | Chosen. Alone, it also delays the RST of a flow that a running backend has dropped. |
| A backend remembers dropped flows by tuple | Unsafe. The client may have reused the tuple with a backend behind the partition. |
| **It remembers the tuple with `SND.UNA` and `SND.NXT`** | Chosen too, as the claim *closed*. An RST with that number is valid only for the dropped connection, so it needs no other evidence. |

*Closed* is a denial with one more byte. A fourth value of the claim would have made a gateway of 0.3.1 drop the answer, and never reset that flow.
The record shares the set of tombstones, and takes at most two of its entries. Handshakes and clean closes leave none, so a SYN flood cannot fill it.

The deadline counts from the peer's last report and not from its removal. A peer that vanished in disagreement is already kept for `holder_timeout`, and the two waits would have added up.

## A gateway that starts meanwhile

A new gateway adopts the warmth of a peer with the same endpoints, so a peer's reported warm-up time includes this deadline. In the first three periods of a partition that peer has noticed nothing yet.
So the new gateway adopts nothing while a member is unheard, which lasts until the membership protocol removes it. A frame that spreads the deadline would also have worked, but one flaky link would then delay the resets of the whole cluster.

## Price

After a kill, a flow whose backend has restarted waits up to `holder_timeout` at a gateway that never carried it. One test had demanded 5 s there. It still does after a drain.
The checker of the plain seeds is unchanged, and 3,000 of them pass.

A longer partition still resets live flows, and a cluster of new gateways still waits. In both cases the gateway has the inputs of a dead holder, so `docs/guarantees.md` states them as limits.
The expected-failure test of the second had been vacuous: its backend started before the gateway, got no seed, and never registered. Asserting that the RST does come showed that.

## A peer that returns

An independent test isolated a gateway for 5 s while another zone died. That zone's eviction then reset its flows after 39 s instead of 1.8 s, with a `holder_timeout` of 40 s: no agreement ended the wait after a loss.

| option | verdict |
|---|---|
| Any agreement at the lost address ends the wait. | A successor does not know what only its predecessor had heard. The model resets a live flow without the rule `OnlySameProcessReturns`. |
| The same process ends it, with the same endpoints and contacts. | It may have met a new gateway behind the partition, and lost it. That one's backends are in no list. |
| Adopt the returned peer's own wait. | Each side then waits for the other's loss of itself. |
| **The same process ends it, if it has also lost the same other processes.** | Chosen. `History` has a second sum, of 8 bytes. |

So the wait after a crash and a restart remains, as a limit. The successor has the same inputs as when its predecessor alone had heard a backend that is now paused. An eviction of the crashed process, before its restart, ends it.
