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
