# Faults of the backend's host reset a healthy server's connections

**Found by** independent model testers, with `--on-unhealthy reset`:

| trigger | 0.4.0 | now |
|---|---|---|
| `serve` has as many connections as its host has ephemeral ports. | 1,000 of 1,000 reset | 0 |
| The name server for `--to NAME:PORT` is silent for 10 s. | 50 of 50 reset | 0 |

**Cause.** The check counted `EADDRNOTAVAIL`, and a failed or slow lookup, against the server.

**Fix.** `EADDRNOTAVAIL` is a local error if a UDP socket can connect to the same address, which shows that only ports are lacking. A check keeps its name's last addresses, waits a quarter of its timeout for a new lookup, and takes a late answer at a later check.

Taking a failed lookup for a local error would leave a dead server healthy during the outage, and a misspelled name undecided for ever. New connections do not use the last addresses: a removed container's address may belong to another server by then.

**Cost.** While ports are exhausted, a server's failure goes unnoticed. The fix for names had [two gaps](serve-stays-healthy-without-its-name-server.md).

**Tests.** `exhausted_ephemeral_ports_change_no_health`, `checks_continue_at_the_last_address_while_its_name_is_not_resolved` and `addresses_outlast_failed_and_slow_lookups_and_follow_late_answers`.
