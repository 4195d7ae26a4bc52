# Limits were kept for each address and port

**Found by** an independent model tester, as two bugs. With four `addresses` and a limit of 5, one client got 20 connections under `connections_per_source`, `rate` and `rate_per_source`. And `rate_per_source` on 500 ports took 2,085 MiB at every idle gateway.

**Cause.** Each address had its own `Limiter`, with the address as its salt and 2 MiB of buckets. The report missed a second cause: a backend computes its own key for a plain client, and that had the address too.

**Fix.** Both keys come from the service's identifier, and the addresses of a service that have one `rate` share a bucket.

| buckets of sources | result |
|---|---|
| One table for each service | Not built. Each port is a service, so the memory stays. |
| One table for the gateway | Not built. A bucket stores a time, so each spoofed SYN under a rate of 1 would take a whole second from a source of any other service. |
| One table for each power of two of the rate (chosen) | At most 32 tables. A flood takes at most twice the documented share from another service's sources. |

**Cost.** A site that relied on the multiplied limit must raise it. The key of a device or a UDP client changes with the upgrade, so its older flows do not count toward `connections_per_source`.

A source's plain connections and those through an agent still count separately.

**Tests.** `addresses_of_a_service_share_its_rates`, `addresses_of_a_service_share_the_quota_of_a_source`, `services_share_a_table_of_sources_and_no_token`.
