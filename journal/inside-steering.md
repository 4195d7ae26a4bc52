# Inside endpoints choose gateways, also behind routers

## Problem

With `anycast`, a backend leaves the choice of a gateway to the routers, like a device. Its responses then miss at a second gateway, and it waits for the routers to withdraw a dead one.
Yet an inside endpoint sends heartbeats to every gateway's own address. So it must reach them all anyway, and a busy one notices a dead gateway in about 40 ms.

## Options

| option | for | against |
|---|---|---|
| Recommend that inside endpoints omit the key, and do so in the lab (the first step) | No product code changes. | The rules below stay. |
| **Ignore the key at an inside endpoint** | Existing files get the gain, and the rules go. | It first failed a test of lasting overload. |

These rules existed only for an inside endpoint with `anycast`:

| rule | what it repaired |
|---|---|
| `UnicastFallback`, with its two loss counts, its turns and its lasting form | The routers' gateway hears the backend, but cannot reach its peers. |
| The fallback of new flows to the gateway that admitted them | Return traffic fills a slow gateway. |
| Skipping a gateway whose heartbeat is overdue | The fallback chooses a dead gateway. Its remainder was a known issue. |
| `AnycastCheck` | A NAT gives the anycast path another source than the registered one. |
| Sending to the device's gateway, and resends to both | The device's NAT does not admit the routers' gateway. |
| A `Backup` in answer to each SYN, and a separate target for rejections | The SYN-ACK goes to another worker than the one that awaits it. |

## The attempt to delete them

The second option was built. Five simulated tests of those rules had to be rewritten, and the known issue of the dead fallback passed. Of 26,300 fresh seeds two failed, both with a late reset.
The one other test that failed was `shedding_gateways_keep_p4_with_either_steering`, at twice the gateways' capacity behind routers. Each row is one run.

| backends | longest stall (limit 2 s) | completed connections (limit 16,000) | recoveries |
|---|---|---|---|
| use `anycast` | 0.4 s | 18,500 | 61,700 |
| choose gateways | **7.5 s** | 17,200 | 9,500 |
| the same, and keep the device's gateway for three timeouts | **8.0 s** | 17,900 | 7,200 |
| choose gateways, and the model's routers spread datagrams without a segment | 0.6 s | **13,900** | 7,500 |

Nearly every late flow had one gateway. The model's routers give that one every datagram without a segment, and it received 27,600 probes of devices and six times the SYNs of its neighbour. Spreading those removes the stall, but the probes then double and cost connections.
So the rules stayed at first.

## The cause

[One scheduler](one-scheduler.md) later lowered that stall to 1.8 s, but not the probes. Counts of each frame type showed a loop with two stable states.
A new device with `anycast` probed until it heard any gateway, beside its SYN. Once the sockets for SYNs overflowed, the gateways answered about 2,700 probes in 4 s in place of as many SYNs. They then answered fewer SYNs than arrived, so the sockets stayed full.
With `anycast` at the backends, the gateways began to shed earlier (30 of 40 after 1 s, against 13), and stayed in the other state.

A device now sends no such probe while its first handshake is pending, as was already so without `anycast`. Each row is one run.

| backends | datagrams without a segment | longest stall, before; after | completed connections | probes |
|---|---|---|---|---|
| use `anycast` | to one gateway | 0.6 s; 0.3 s | 18,400; 18,500 | 1,200; 120 |
| use `anycast` | spread | 0.4 s; 0.4 s | 18,100; 18,400 | 950; 120 |
| choose gateways | to one gateway | 1.8 s; 0.8 s | 17,900; 17,800 | 25,100; 1,900 |
| choose gateways | spread | 0.5 s; 0.9 s | **14,000; 17,700** | 54,800; 1,900 |

The third row is erratic: 0.5% fewer or more connections gave 1.2 and 1.1 s before, and 2.8 and 1.3 s after. The last row gave 0.6 to 1.0 s at three nearby rates.
In the third row one gateway gets every device's denial of a late SYN-ACK. Each costs four datagrams, which takes about half of that gateway. Real routers hash a denial by its sender's address, so they spread them.
The socket for SYNs still overflows during the recoveries, so a connection can take 14 to 23 s until it is accepted or refused, against 3 to 4 s with `anycast` at the backends.

## The deletion

With that loop gone, the same change passed every simulated test. It deletes the six rules above and the anycast path of UDP, with five constants and 330 lines. The lab's key `inside_anycast` never reached a release.
Gateways keep their two rules for such backends, the `Backup` that frees a SYN's slot and the limit on SYN-ACKs of other gateways' flows, since backends of 0.3.1 need them during an upgrade.

**One gateway with every denial.** The 2.8 s above returned at 1,990 connections a second. That gateway was offered 3.4 times the datagrams of the average one, mostly SYNs that it had not answered in time, and its devices cannot leave it.
The cause is the model's router, so the product has no rule for it.

| longest stall, s, at connections a second | 1,980 | 1,990 | 2,010 | 2,020 |
|---|---|---|---|---|
| one gateway gets every datagram without a segment | 0.9 | 2.8 | 1.3 | 1.0 |
| routers spread them, as a hash of the sender does | 1.0 | 0.6 | 0.6 | 0.6 |
