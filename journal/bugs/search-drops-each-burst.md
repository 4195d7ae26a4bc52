# Each burst of a client with a changed connection id lost all but 16 packets

**Found by** an independent model tester, as a regression of [the search after a pause](provisional-claim-outlives-its-owners-return.md).

**How it showed.** Six QUIC clients changed their ids in a healthy cluster that had just started. Each then sent 40 packets at once, every 2 s. Of 240 packets, 96 were answered in each round, with and without XDP. Version 0.4.0 answered all, and so did the new one for ids from the handshake.

**Cause.** Gateways confirm no claim for `idle_timeout` after their start, which includes every rolling upgrade. The first packet after a pause then starts a search, and a lookup held only 16 datagrams. That bound was meant for a flow's first packets.

**Fix.** A search for a connection id holds 256 datagrams, within the same 256 MiB for all lookups. All 240 are now answered.

| option, not built | why not |
|---|---|
| The backend returns only a burst's first 16 packets | The gateway holds those that arrive during the search, so it would still drop them. The others could reach the wrong backend. |
| Gateways tell backends when any backend has last returned, so that only then a claim needs a search | It would remove these searches, but needs a new field in each identified frame, with a capability. |

**Open.** A longer burst still loses its tail. A gateway of version 0.4.0 confirms no claim and holds 16 datagrams, so the loss lasts while only backends are upgraded.

**Test.** `burst_with_a_changed_id_is_delivered_by_new_gateways` got 16 of 200 packets before.
