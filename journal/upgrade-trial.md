# Upgrading from protocol 1 to 2 under traffic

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
