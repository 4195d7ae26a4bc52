# Extending wire version 3

## Problem

Epochs, configuration generations, zones, evictions, watchers, larger service lists and UDP all add to the heartbeat or need frames. A rolling upgrade from 0.3.1 must break no flow, so the version stays 3.
Version 0.3.1 grew the heartbeat by nesting: the plan's digest was `heartbeat.suffix.0.extension.0.plan_usage.0.suffix.0.plan_digest`. A positional field can never be removed, and two features that each append one collide.

## Options

| option | for | against |
|---|---|---|
| Append more positional fields | No new code | Every field is sent for ever, and features must land in one order |
| Wire version 4 | A clean layout | Gateways would speak both versions for as long as any device is old |
| A second frame behind the heartbeat | 0.3.1 skips it | `handle_heartbeat` already dispatched two such frames by position, and a heartbeat's fields would be in two types |
| **Tagged extensions behind the last positional field** | 0.3.1 ignores bytes after the known fields; the struct is flat; an unused field costs nothing | Two bytes for each field, and the 46 positional bytes of 0.3.1 must precede them |

`wire_message!` in `extensions.rs` defines both messages. The positional fields of 0.3.1 are now written all together or not at all, where 0.3.1 stopped after the last nonzero group. A heartbeat without filter words is therefore one byte longer, and a *raise counter* answer four.
Keeping the groups would have given equal bytes, at the price of a third kind of field in the macro. 0.3.1 reads the zeros as the defaults.

## Rules

- A deleted positional field keeps its bytes, as a reserved field with the value that makes a 0.3.1 receiver behave safely. Zero is not always that value: 0.3.1 takes `plan_digest = 0` and `leased_count = 0` for the marks of 0.3.0.
- No answer may be longer than its heartbeat, or a replay from a spoofed address is amplified. Each extension of the answer raises `MAX_HEARTBEAT_ACK_LENGTH`, to which senders pad. Older senders pad to 124 bytes, so a gateway omits the extensions if they would exceed the heartbeat.
- The longest heartbeat must fit 1,232 bytes, and a test fills every list to check that. Data without a small bound goes in pages of its own frames, and the heartbeat has only its generation or digest.
- A feature is in use between two processes if its extension is present. There is no version number.
- The number of a deleted frame or tag is not used again.

## Allocation

| feature | heartbeat tags | answer tags | frame types | content |
|---|---|---|---|---|
| Epoch and cluster time | 1 to 3 | 1 to 3 | 100 to 104 | The epoch takes the position of `counter`, so stored records compare correctly. The heartbeat adds the start bound and the takeover count, and the answer the cluster time. A frame with a deadline precedes a plain flow's first bytes. |
| Cluster configuration | 4 to 7 | 4 to 7 | 105 to 119 | The generation and digest that each side has, and which retired entries have flows. The configuration travels in pages, between gateways and to and from inside endpoints. |
| Keys and resets by absence | 8 and 9 | 8 and 9 | 120 to 124 | The claim *closed* of a `PlainAnswer`. 121 has the digest and the recent draws of each service, and 122 a history with the processes on which it depends. |
| Liveness between gateways | | | 125 to 129 | The rank and the forwarding probe. They have sockets and a thread of their own. |
| Zones | 10 and 17 | 10 | | A hash of the zone's name. Only inside endpoints have a zone, and they hear each gateway's in its answers, so `List` is unchanged. |
| Evictions | | 11 | 130 to 134 | An eviction is (identifier, address or zone; cluster time), and covers the epochs below that time. It was to be stored in the configuration, and became [a set of its own](evictions.md). |
| Watchers | 11 | | 135 to 139 | A heartbeat promises the next one within a shorter period, and a watcher broadcasts a suspicion. |
| Over 255 gateways | 12 | | | Reserved for `answering_gateway_count` as 16 bits, and not built. The positional byte saturates, also at every endpoint of version 0.3, so a gateway takes 255 for a partition. |
| Any number of services | 13 | 13 | 140 to 144 | The digest of a [table of offers and thresholds](service-tables.md), whose changes precede the heartbeat in pages. The positional lists are then empty. The answer tag is unused. |
| UDP and ping | 14 and 15 | 14 | 150 to 169 | The heartbeat's tags are unused, and the answer's says that the gateway may have confirmed records without its receiver. The thresholds for UDP share the list of TCP's, and any accepted heartbeat acknowledges them. Frames for parts of a datagram, direct delivery, reservation, opening and grants. A sealed record marks the protocol with a flag. |
| Use of egress rules | 16 | | | A host's flows and refusals on its five fullest blocks. |
| Paths and NATs | | 15 | 170 to 179 | The answer counts the failures of the gateway's host. 170 binds a flow to its device's key, and 171 lists former gateways for waking a device. 172 and 173 are the proof in a resend. |
| An operator's view of flows | | 16 | 180 to 189 | [Listing, closing and tracing](seeing-one-connection.md). |
| Failing open | | 17 | 190 to 193 | 190 [marks a flow](bugs/connections-stay-on-an-unhealthy-backend.md) that is deliberately given to an unhealthy backend. Bit 0 of the answer's byte says that the gateway sends it, and bits 4 to 7 are reserved for a rank. |

Only the rows of built features are in `docs/development/protocol.md`.
