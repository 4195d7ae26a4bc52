# Upgrading from protocol 1 under traffic

Version 2 refuses version 1 datagrams but opens its stored data. The changelog did not say so, and the manual's advice, one gateway at a time, would have left
every endpoint without a gateway after the last restart. So the steps were written from a trial.

## Method

Three gateways, two TUN backends, one `serve`, one TUN client and one `connect`, all `a584a08`, in network namespaces on a busy 32-core VM. There were 300 flows: 20 with 60 kB echoes, 180 with
200-byte echoes every 100 ms, and 100 idle until the end. Every byte was compared. The new build was `24490f7`, with the old keys, credentials and state files.

The order was one gateway, the backends, the clients, and the other two gateways. Then the first gateway was killed, to force recoveries from the old backups. Each row is one run.

| clients upgraded | TUN to TUN | longest stall, small / 60 kB echoes | of which after both ends were new | flows through a proxy |
|---|---|---|---|---|
| at once | 101 of 101 continue | 3.8 / 4.7 s | 1.4 / 2.9 s | all 199 reset |
| 30 s later | 98 of 98 continue | 43.6 / 57.7 s | 11.9 / 26.2 s | all 202 reset |
| 130 s later | the 37 idle ones continue, and the 71 active ones are reset | | | all 192 reset |

On `47540fe`, the first row had 96 of 96 flows continue, with a longest stall of 1.7 s.

No flow saw a wrong byte, a false end of stream or a hang. Idle TUN flows saw nothing. No state slot was lost. The proxies were stopped after 1 s of their drain.

## What the trial showed

- **The stall outlasts the gap,** by up to the gap again. That fits Linux's doubled retransmission timeout, which a restarted agent does not shorten; it was not traced.
- **0.1.0 rejects the key `access`,** and the new build refuses outside clients without it. So a gateway's file and binary must change together.
- **The two versions are two clusters.** The first new gateway became ready alone after 2 s, and `pumice status` showed only it. It then carried all the load, so a real upgrade should move half of them.
- Mixed versions behind one anycast address, and a return to 0.1.0, were not tried.

## From 0.1.0 to protocol 3

The changelog's steps were followed from `a584a08` to `dbf1232`, with four gateways: two, then the backends, the clients and the other two. The endpoints, flows and final kill were as above.

| from the first backend's restart to the TUN client's | TUN to TUN | longest stall | flows through a proxy |
|---|---|---|---|
| 2.5 s | 166 of 166 continue | 2.4 s | all 134 reset |
| 2.5 s | 151 of 151 | 2.7 s | all 149 reset |
| 2.6 s | 165 of 165 | 2.5 s | all 135 reset |
| 32.5 s | 158 of 158 | 32.7 s | all 142 reset |

The first backend restored 84 to 100 flows from its old state file, and lost no slot. Upgrading the first two gateways stalled no flow for more than 0.1 s. Afterwards, 60 of 60 new connections worked in each run.

Four earlier runs to `6bb2ea9`, while the hypervisor took about half of the VM's CPU time, had stalls of 3.0 to 3.8 s and 38.4 s, and no failed TUN flow. One of them accounted for only 288 flows.
The script's threads shared a counter without a lock, so it was corrected and all four were repeated.

### Repeated to `263c9b3`

The steps and the load were the same. The ECMP runs routed the anycast address to the old gateways in step 2, and to the new ones between the backends and the clients.

| steering | between the restarts | TUN to TUN | longest stall | flows through a proxy |
|---|---|---|---|---|
| endpoint | 3.1 s | 146 of 146 continue | 3.3 s | all 154 reset |
| endpoint | 3.1 s | 141 of 141 | 3.1 s | all 159 reset |
| endpoint | 3.1 s | 155 of 155 | 3.1 s | all 145 reset |
| endpoint | 32.1 s | 155 of 155 | 32.1 s | all 145 reset |
| endpoint | 132.1 s | the 51 idle ones continue, and the 103 active ones are reset | | all 146 reset |
| ECMP | 3.1 s | 145 of 145 | 3.1 s | all 155 reset |
| ECMP | 3.1 s | 155 of 155 | 3.5 s | all 145 reset |
| ECMP | 3.1 s | 139 of 139 | 3.4 s | all 161 reset |

That is what the changelog's table says. No flow saw a wrong byte, a false end of stream or a hang, and 60 of 60 new connections worked after each run. Neither half of the gateways stalled a TUN flow for more than 0.1 s.
In the first run the backends restored all 85 and 105 flows of their old state files, and the client the 146 that no proxy had reset. No slot was lost. A return to 0.1.0 was not tried.
On `27a757b`, the first row had 152 of 152 flows continue, with a longest stall of 3.3 s.

## Documented names of 0.1.0

The builds of `a584a08` and `47b70b6` were compared, the new one on the old one's files.

| what | method | missing |
|---|---|---|
| commands, flags and their defaults | every `--help`, 432 items | none |
| configuration keys, scenarios | `config check` of the old template with every key enabled, and of every old scenario | none; three defaults changed |
| JSON of the admin API, the commands and both logs | keys and types, from a running cluster | the event `miss_deferred`, which no page named |
| metrics | 149 series, and the pages' names for XDP | that event, and `xdp.queued_handshakes`, which is restored as an alias |
| the library | public items, by reading | `pumice::tun`, and fields of `ServeProxy`, `TunListener` and `EndpointConfig`. The changelog lacked them, and now has the steps. |
