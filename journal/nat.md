# Devices that change their address

A record names its device's underlay address, and was immutable. A NAT with a port for each destination gives a device another address at each gateway,
so the first failover ended every such flow. So did a rebinding, or a move to another network.

## Options

| question | chosen | rejected |
|---|---|---|
| What proves a new address? | A challenge with a stateless cookie, answered under the handshake's nonce. | Following any segment's source: one observed datagram would redirect a flow. |
| How do other gateways learn it? | A counter in each segment makes older cache entries miss. It is in the inner IP header, so it costs no byte. | Telling every gateway: 40 messages a migration, and a lost one leaves a stale entry. |
| Who stores it first? | The holder. The device's next segment then fetches it like any miss. | Caching at the proof: it saves a query, but a lost `Repair` goes unnoticed until that gateway dies. |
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

## Open

- **A lost last ACK.** A device in TIME-WAIT sends nothing, so the backend's repeated FIN cannot pass its NAT through another gateway. A small lab run lost 1 of 1,600 short connections so.
  Confirming the last ACK would cost every connection two more datagrams. The seeds excuse the case, and `storm-nat` has no NAT in front of its short connections.
- **Keepalives lengthen a deep overload.** With 1,500 devices and gateways that handle 300 segments a second, the simulated backlog drained in 111 s with keepalives and 50 s without.
- **Seed 4000005011 fails P4 by 0.24 s.** Routers keep its device on a starting gateway that knows no peer, and so may neither seal nor relay. The other 10,999 of the first 11,000 seeds pass.
- **`storm-nat` has not passed.** At a thirtieth of its size it does, with twice the gateway CPU for each flow of the storm. Its one complete run had 12 cores of a busy machine: P1 held, but 1,045,189
  flows missed P4, and the longest stall was 93 s. The cause is not isolated. Besides the lack of CPU, proofs pass no queue or window at a gateway, and 1.26 million devices send their first keepalive during the sweep.
