# Naming the culprit

Gateways counted drops and refusals by reason, but not by service, backend or path. An operator could see that connections failed, and not why.

Workers now count on their slow paths only: handshakes, refusals and resets. The monitor takes the counts once a second, keeps 20 s of them, and puts what it finds in the
summary that gateways already exchange. So any gateway's `status` has every problem.

| incident | evidence | named after, in one run of its test |
|---|---|---|
| a full port pool | refusals, by destination | 1.1 s |
| a closed server port | rejections, by backend | 1.1 s |
| a slow backend | the time from SYN to answer, beside the other backends' | 1.1 s |
| 30% loss toward one gateway | gaps in heartbeat sequence numbers | 3.1 s |
| a wrong key file | key reports; a configured peer's `SecretMismatch` | 0.2 s; 4.0 s |

- **Loss is measured on heartbeats,** because they use the data path and are numbered. Inferring it from TCP would need state for each flow.
- **Bytes for each service are counted by endpoints.** A gateway would need a lookup for each forwarded packet, in XDP too. Scraping 3,000 short-lived backends for one graph is no answer either,
  so heartbeats carry the totals and each gateway sums their increases. They are 32-bit counts of KiB, because the longest heartbeat has no room for 64 bits.
- **A stranger with another cluster secret is not listed.** Its datagrams are unauthenticated, so anyone could make `status` fail.
- **Differing settings are named by key,** since a hash said only that something differed among 40 files.

## A server that accepts quickly and answers slowly

In a later trial, one server of three slept 500 ms before each echo, and `status` listed nothing after 20 s: the kernel answers a handshake however slow the application is.
The test had delayed the backend's link, which is the rarer fault.

| option | verdict |
|---|---|
| Gateways time the responses | State for each flow on the forwarding path, and a flow's two directions may use different gateways. |
| Time the health check | It is optional, and its path is usually the one that stays fast. |
| **The backend's agent samples requests** | Chosen. It sees both directions for every kind of endpoint, and needs 32 slots for a service and nothing for a flow. The heartbeat grows by two bytes. |

A median was the first thought, but a TLS connection has one fast response and one slow, so it would jump between the two. The culprit's upper quartile is compared with the typical backend's maximum instead.
Samples start at least 250 ms apart, or a single pause of a busy server would fill the window. Unanswered requests do not count, because they cannot be told from one-way traffic.
