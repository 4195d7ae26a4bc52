# Silence under a flood

## The problem

A flood that overflows a queue of the switch, the card or the kernel drops signs of life as often as its own packets. `[floating]` then moved addresses between live gateways: in the election's model, 176 to 347 times in 10 minutes at a loss of 80%. BFD at 3 × 50 ms ended its session within seconds at 50%.

## Options for `[floating]`

Only the last was built. The figures of the others are estimates.

| option | against it |
|---|---|
| a receive queue of their own | It needs a card's steering rules, and does nothing for a full port of the switch. |
| no suspicion while the host's drop counters rise | They miss the switch's drops, and some drivers update them only every second. A real death would be hidden for as long as the flood lasts. |
| a longer timeout, or the urgent rate all the time | The first costs every failover a retransmission. With the second, 50 heartbeats are all lost once in 70,000 tries at 80%, which is every two minutes among three gateways. |
| a second gateway must agree | Two gateways have none, and a flood deafens all alike. |
| a count of other frames since the peer's last one | The peer must win a race against 20 frames, and loses it about once in 50,000 suspicions, whatever the loss. |
| **proof that the link delivers** | Two gateways behind a router that limits its replies need ten timeouts. |

A peer is dead after one timeout only if, during its silence, one other sender delivered two thirds of the frames that it should have sent in 0.6 timeouts. That sender is another gateway at the urgent rate, or a router that answers queries. Otherwise the silence must last ten timeouts.
The proof needs no history, so it holds from the first moment of a flood, and a failover is prompt again as soon as the flood ends. Each sender is counted by itself, since the frames of seven gateways would add up to a proof at any loss.

A gateway also withdraws when it hears nothing, or no router. Nothing can prove a link that delivers nothing, so these two tests rely on history: they are ten times as long for 50 timeouts after a late heartbeat.

Moves in three runs of 10 minutes of the model, where every gateway loses this share of its input:

| loss | before, three gateways | now, three | now, two |
|---|---|---|---|
| 70% | 0 to 2 | 0 | 0 |
| 80% | 176 to 347 | 0 | 0 |
| 90% | | 0 | 0 |
| 95% | | 22, 0, 0 | 26, 0, 0 |
| 98% | | 36, 22, 0 | 386, 114, 0 |

## BFD

A flood drops what the gateway receives, so it was the gateway that ended the session. But each end's detection time follows from the other end's multiplier. The router now sends every 10 ms with a multiplier of 100, and still leaves a silent gateway after that gateway's 3 × 50 ms. The price is 1 s for a gateway that can send but not receive.
A gateway that sent 15 × 10 ms would also withstand loss toward the router. A router that accepts only 50 ms would turn that into 750 ms, so the file does not.

Two BIRDs alone, with the gateway losing a share of its input for 100 s, two runs each:

| files | withdrawals at 50% | at 80% | cause |
|---|---|---|---|
| before | 3, 5 | 3, 3 | BFD, and the session hardly returned |
| **now** | 1, 1 | 2, 3 | BGP's hold time of 9 s |
| now, with a hold time of 90 s | 0, 1 | 1, 0 | one had `No route to host`, so probably ARP |

So a burst no longer ends a session, but a long flood does, as BGP's TCP backs off. That is a known issue. The hold time stays at 9 s, since it is also the stall wherever BFD is not up, and 90 s did not remove the withdrawals.
