# Inside endpoints choose gateways, also behind routers

## Problem

With `anycast`, a backend leaves the choice of a gateway to the routers, like a device. Its responses then miss at a second gateway, and it waits for the routers to withdraw a dead one.
Yet an inside endpoint sends heartbeats to every gateway's own address. So it must reach them all anyway, and a busy one notices a dead gateway in about 40 ms.

## Options

| option | for | against |
|---|---|---|
| **Recommend that inside endpoints omit the key, and do so in the lab** | No product code changes. | The rules below stay. |
| Ignore the key at an inside endpoint | Existing files get the gain, and the rules go. | It fails a test of lasting overload. |

These rules exist only for an inside endpoint with `anycast`:

| rule | what it repairs |
|---|---|
| `UnicastFallback`, with its two loss counts, its turns and its lasting form | The routers' gateway hears the backend, but cannot reach its peers. |
| The fallback of new flows to the gateway that admitted them | Return traffic fills a slow gateway. |
| Skipping a gateway whose heartbeat is overdue | The fallback chooses a dead gateway. Its remainder is a known issue. |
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
Why that gateway keeps up when backends use `anycast` was not found. So the rules stay, and the stall is a known issue of the recommended setting.
