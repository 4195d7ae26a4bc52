# Devices that change their address

A record names its device's underlay address, and was immutable. A NAT with a port for each destination gives a device another address at each gateway,
so the first failover ended every such flow. So did a rebinding, or a move to another network.

## Options

| question | chosen | rejected |
|---|---|---|
| What proves a new address? | A challenge with a stateless cookie, answered under the handshake's nonce. | Following any segment's source: one observed datagram would redirect a flow. |
| How do other gateways learn it? | A counter in each segment makes older cache entries miss. It is in the inner IP header, so it costs no byte. | Telling every gateway: 40 messages a migration, and a lost one leaves a stale entry. |
| Who stores it first? | The holder, whose answer releases the held segment. | Caching at the proof: it saves a query, but a lost `Repair` goes unnoticed until that gateway dies. |
| How does a reply pass a filtering NAT? | The holder copies ACKs, resends and first segments to the device's gateway, if the device marks its packets. | Alternating resends between the two gateways. Copies without the mark: they failed the test of a saturated host link. |
| What keeps an idle mapping? | One keepalive for the host, with all idle flows on that gateway. | One for each flow or each gateway. |

The model check (`migration.rs`) has six rules, and finds a counterexample when any one is removed.

`assume_nat` is off because a device cannot see a firewall that translates nothing, and a device without one should not pay 9 MB a month.

## Wrong guesses

- **The keepalive would be the whole monthly cost.** The first run used 44 MB in 30 days. Repeated probes, refetched gateway lists, TCP keepalives that counted as duplicates,
  and rebalancing off the kept mapping made up the excess: 44, 15, 12.3 and then 9.37 MB.
- **An active flow would notice a rebinding by itself.** A download with its whole window in flight has nothing to send, and stalled for 28.7 s. A device now probes a download that pauses for a second.
- **Such a probe would be harmless.** It started `user_timeout`, so a backend that was paused for longer lost an idle flow. The probe is now optional: its timeout ends nothing.
- **Flows should probe when a keepalive goes unanswered.** An overload then never drained. They now probe only after a reply.

## What the seeds found

With devices behind NATs, 29 of the first 10,000 seeds failed.

| cause | fix |
|---|---|
| The device held another session's backup. | The gateway asks the holder, as for a damaged copy. |
| An attached backup hid that the holder had missed its `Repair`. | A device that has migrated attaches none. |
| Keepalives tried dead gateways one by one. | An unanswered keepalive starts a search. |
| A gateway that could not seal ignored proofs. | It answers `Unreachable`. |

## The collapse of `storm-nat`

The first design dropped a challenged segment, and the device resent it after its proof. `storm-nat` never passed: one run stalled 93 s, and three used 2.6 times the CPU of `storm` before they were stopped.
The suspects were proofs that bypass the deep queue, a million first keepalives, the lab's NAT and the cost of a migration. **None of them was the cause.**

A quarter-size copy on 8 cores (`cc45dc8`) failed P4 for 137,523 flows, and its gateways counted **1,290,065 migrations for 79,000 flows that had lost a gateway**. It was a livelock:

1. A slow gateway makes the device try a second one, so both owe it a challenge.
2. The first challenge draws proof 1 and a resend, the second proof 2 and a resend.
3. By the time the first gateway has fetched the backup, it names the second address. So it challenges the resend, and so does the second gateway after proof 3.

No timer takes part, so no backoff ends it, and its own load keeps the gateways slow. One flow and a holder that answers after 400 ms reproduce it: that flow timed out, against P1
(`slow_gateways_do_not_take_a_flow_from_each_other`). The table of recent proofs could not help, since it told challenges apart by cookie and age.
Now a challenge names the counter of its segment, and the device ignores any but its current one. That needs no state, and the table is gone.

## The frames of one flow

| frames at the survivor, for request, response and ACK | no NAT | first design | now |
|---|---|---|---|
| from the device | request, ACK | and proof, request again | and proof |
| to the device | response | and challenge, `AddressUpdate` | and challenge |
| to the backend | query, request, ACK | and `Repair`, second query | and `Repair` |
| from the backend | backup, response | and two backups | and one backup |
| all; of them in a datagram of their own | 8; 3 | 16; 7 | 12; 5 |

- **The gateway holds the segment** in its recovery until the holder's backup has the new address. So a flow queues once, and an upload loses no window.
- **`AddressUpdate` is gone.** The device's copy serves only to open the record, for which any address will do. The price is a round trip to the holder once the handshake's key has retired, and a restarted TUN agent that counts from 0 until a challenge corrects it.

| considered, not built | frames | why not |
|---|---|---|
| Cache at the proof | 11 | It saves one bundled frame. The holder would have to drop segments until a lost `Repair` is repeated. |
| Challenge before the query, and use the device's copy | 8 | The device cannot know that this gateway sees another port, so every other NAT would pay an outside round trip. It also bypasses the holder's window. |

| quarter size, 8 cores, one run each | gateway µs a flow | packets a flow | stall max, ms | migrations | P4 |
|---|---|---|---|---|---|
| no NAT, `cc45dc8` | 14.7 | 3.9 | 456 | 0 | held |
| long flows behind NATs, `cc45dc8` | 51.4 | 10.2 | 10,595 | 1,290,065 | violated |
| all devices behind NATs, `df4bde3` | 18.1 | 3.8 | 592 | 79,975 | held |

The last row has both changes, and the lab's NAT no longer polls again after every batch. Their shares were not measured apart.

| `storm-nat` at its own size, `ab1f0b9`, 32 quiet cores | gateway µs a flow | stall p50 / p99.9 / max, ms | recovery max, ms | result |
|---|---|---|---|---|
| run 1 | 19.9 | 315 / 602 / 615 | 513 | passed |
| run 2 | 19.3 | 301 / 569 / 657 | 474 | passed |
| run 3 | 19.2 | 315 / 557 / 572 | 468 | passed |

## The last ACK

A device in TIME-WAIT sent nothing. If its last ACK died with its gateway or mapping, the backend's FIN could not pass the NAT, and the backend timed out: 1 of 1,600 short connections in a small run.

| option | cost of a close | verdict |
|---|---|---|
| The backend takes a timeout in LAST-ACK for a close | none | Wrong if data is unacknowledged too, and 120 s late. |
| A keepalive after the close | 2 datagrams | It shows that the gateway lives, not that the ACK arrived. |
| Treat the ACK like an RST: probe until denied | 3 datagrams, a query and a reset in the metrics | Too costly. |
| The backend sends `Deny` (closed) unasked | 1 datagram | It leaves the XDP path, and every close would count as a reset. |
| **The backend sends an empty segment with PSH** | 1 datagram | Chosen (`16f2ed4`). Gateways forward it like any other. |

Only a device behind a NAT that closes first pays. It used to learn of its NAT from its first keepalive, so every short-lived device would have paid. `Accept` now carries the hash of the observed address.
That also removed the first keepalive of a device without a NAT, and the probe of every flow after the first keepalive of one behind a NAT.

## A month over IPv6

A keepalive and its reply every 28 s are 11.7 MB over IPv6, and 8.9 MB even with empty payloads. A longer interval fails on Linux's 30 s, so the reply had to go.

| 12 flows, MB in 30 days | IPv4 | IPv6 |
|---|---|---|
| before, over a window with one TCP keepalive and one list fetch | 9.95 | 14.22 |
| every second keepalive has no reply, over IPv6 | 9.95 | 10.97 |
| the backend's TCP keepalive waits one pass, so that both ends do not probe at once | 9.36 | 10.15 |
| the list is checked hourly instead of every 15 min, measured over 13 h | 8.74 | 9.39 |

The earlier 9.37 MB came from a window of 3 h, which held one TCP keepalive where a month has one in about 2.2 h. Over IPv6 a dead gateway is now noticed after 64 s instead of 36, so IPv4 keeps every reply.

## What 60,000 more seeds found

| cause | seeds | fix |
|---|---|---|
| The device's gateway is cut off from its backend for good, and keeps answering keepalives. A push times out (P1). This was a documented limit. | 4 of 30,000 | `PathFailure`, through another gateway (`bacf14c`). Naming holders in keepalives would take one interval for each flow. |
| Every gateway that the device reaches is starting and may not seal (P4). | 3 | It seals under the key of the holder's own copy, which it has just opened. |
| Behind routers, the proof reaches another gateway than the held segment (P4). | 1 | The device resends there. Resending after every proof looped while proofs failed, so it does so only after the first. |
| The checker took an optional probe for a segment that must end in a reset. | 1 | Its trace no longer says so. |

## A gateway that `PathFailure` cannot reach

Seed 4000138807, one of 100,000, lost a flow. The device's gateway was cut off for good from the backend *and* from its peer. It kept answering keepalives, and only it passed the NAT.
That is the ordinary partition between two zones: both stay reachable from outside. Only the gateway knows which holders it has lost, and only the device knows which it needs.

| option | verdict |
|---|---|
| An isolated gateway stops answering. | The last survivor of a zone looks the same, and its devices would never notice a rebinding. |
| It marks its answers, and the device tries another gateway. | It misses a zone with two gateways, which still hear each other, and a gateway that restarts inside the partition. |
| Each keepalive names one holder, in the unused field. | Free, but twelve holders take 336 s, and `user_timeout` is 120. |
| Each keepalive names all holders. | 4.4 MB a month for twelve. |
| The reply counts lapsed leases, and a change makes every flow probe. | One crashed backend would cost a recovery for every idle flow of the cluster. |
| **The same counter, and a change makes the device name its holders once.** | Chosen. The gateway looks them up in its directory, and flows probe only if one has no lease. |

The counter starts at a random value, which covers a restart, except for one in 65,536. Its two bytes raise the month from 8.74 to 9.13 MB over IPv4, and from 9.39 to 9.77 over IPv6.
A lapse of an unrelated endpoint costs one more keepalive, about 100 bytes. A device whose own backend has crashed now probes that flow until the backend returns or the TCP keepalive ends the flow. That cost was not measured.
`PathFailure` stays: where it gets through, a push takes 2 s instead of 36.

## Segments that overtake their proof

Seed 4001119393 lost a flow to a second livelock. After a key rotation the device's backup no longer opens, so its proof needs two round trips to the holder. Its next segment needs one, for a query.
The answer still had the old counter, so the gateway challenged again, and the device took that for a lost proof. Each migration made the holder repeat a segment, whose ACK drew the next challenge: a proof every 20 ms until `user_timeout`.

| option | verdict |
|---|---|
| Prove again with the same counter. | Two addresses could share a counter, unless each flow stores its last cookie. |
| Forward when the record names the source. | Data flows, but every segment costs a query and a migration. |
| The gateway remembers proofs in flight. | Behind routers the proof may reach another gateway. |
| **Answer such a challenge only after a timeout.** | Chosen. One bit, and a lost proof needed that timeout before too. |

That assumed that a flow with a lost proof times out. In seeds 4007046645 and 4007293158 it never did. The backend's FINs still reached the device through its old mapping, every 260 ms. Each counted as the answer to its probe and restarted its timer, so
it ignored every challenge until the backend's `user_timeout` (P1). A proof now has its own timeout, in the one byte that a flow had left. Ending the wait at a duplicate of the peer would have needed no time, but a migration itself causes a duplicate, which was the livelock.

## A retransmission is no answer

Seed 4020747376, one of a million, lost a flow (P1). A device could hear its gateway, but no longer reach it, and its NAT passed no other. It acknowledged the backend's FIN in vain, and then probed.
Each retransmission of that FIN counted as the probe's answer, so the device never timed out twice, and never moved. Content that was already acknowledged now answers no probe, since it shows that the ACK was lost.

## Open

- **Keepalives lengthen a deep overload.** With 1,500 devices and gateways that handle 300 segments a second, the simulated backlog drained in 111 s with keepalives and 50 s without. This was not measured again.
- **The XDP program migrates nothing.** A challenged flow goes to a worker.
