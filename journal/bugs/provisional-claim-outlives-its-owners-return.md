# A provisional claim of a connection id outlived its owner's return

**Found by** an independent model tester, in [the review](../reviews/udp-relays-and-connection-ids.md#the-limit-of-connection-ids) of [provisional claims](connection-id-stays-at-the-wrong-backend.md). A client without `server_id` moved to a port of another backend while its own was silent, so that the other claimed its id.

| how it showed | cause | fix |
|---|---|---|
| The first packet after the owner's return reached the other backend, however much later it came. | A packet started a recheck, but did not wait for it. | If no recheck has started for 1.25 s, the backend returns the packet, and the gateway searches for the oldest claim. |
| After a silence beyond `holder_timeout`, the other backend kept the id. | A search counted as complete once the owner was given up, although its claim lives for `idle_timeout`. | No search confirms a claim within `idle_timeout` after the gateway has given up a backend of the service, or has begun to listen. |

| option, not built | why not |
|---|---|
| The returning owner asks gateways to end younger claims | It costs a search for each of its ids after every restart, and would end a connection whose id collides with an older one. |
| Keep every searched claim provisional for `idle_timeout` | Each changed id of QUIC would cost 300 searches in a healthy cluster. |
| Count only backends that the gateway has given up, not its own start | One restarted gateway would confirm the claim. |

**Cost.** For 5 minutes after a backend's unnoticed death, or after a start of all gateways, an id that needed a search stays provisional. Its traffic then costs a recheck each second, and a packet after a pause waits for a search, within the searches' budget.

**What remains.** A client that sends steadily has a recent recheck, so its packets reach the other backend for up to 1.25 s after the owner's return. Each of them would have to wait for a search, which holds only [256 datagrams](search-drops-each-burst.md). A signal from the gateway that hears the return would shorten that to a round trip, and was not built. `known_issue_packet_just_after_a_silence_reaches_the_backend_of_its_id` shows it.
A gateway that does not reach the returned owner still delivers to the other backend until a recheck has drawn one that does.

**Tests.** `first_packet_after_a_silence_reaches_the_backend_of_its_id` and `connection_returns_to_a_backend_that_was_silent_beyond_holder_timeout` were expected failures. `connection_returns_to_a_backend_that_restarted_gateways_have_not_heard` is new.
Two tests required the early confirmation. `id_that_changes_beside_a_dead_backend_stays_and_its_rechecks_end` now expects the end `idle_timeout` later, and `first_id_that_the_handshake_has_not_shown_stays_with_its_backend` lets its gateways run for `idle_timeout` first.
