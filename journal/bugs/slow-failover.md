# Six ways in which steering missed its bound

The simulator found these, at about one seed in 5,000. The first five broke P4, by up to 1.5 s. None appeared with one dead
gateway and a current list, which is what the scripted tests had covered.

| seed | cause | fix |
|---|---|---|
| 2901 | An acceptor's first round-trip sample spanned an outage of the handshake, so its silence timeout was 3 s. | The first sample is capped. A path that really is slow raises the estimate through its resends. |
| 2527 | A resend had to move, and left the only gateway that answered for a suspected one. | It stays, until the search becomes unrestricted. |
| 15159, 19839 | A segment came through an unlisted gateway, and the ACK went to the dead one. An end that only acknowledges has no timer, so it waited for two more duplicates. | That ACK is repeated with a probe until something answers. The first alternation avoids suspected gateways. |
| 39447 | A device ignored the list of the only live gateway, because that was starting and the dead one still looked usable. | A starting gateway's list adds to the view. |
| 62208, 79393 | Resends slowed to one a second, so 2 s held two tries. One met a dead gateway and one a cold one. | The interval stops at 450 ms. That doubles the resends of a long outage, for its first 45 s. |
| 15517 | Both ends alternated between two gateways, in step. The receiver's "other" gateway was always the broken one, until `user_timeout` (P1). | The receiver avoids the gateway of its own last answer, not the one that delivered. |

The shorter interval then broke the scripted test with a one-way partition in each direction, which had passed by luck: after a
search succeeded, the flow at once rebalanced onto the gateway that it could hear but not reach. A flow now keeps the gateway that
its search proved. That case converges, but slowly: 40 kB take about 19 s.

Tests: `outage_of_the_handshake_does_not_slow_a_later_failover`, `silent_receiver_follows_its_peer_to_an_unlisted_gateway`, and the seeds.
