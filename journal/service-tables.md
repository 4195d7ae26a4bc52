# Thousands of services on one host

## Problem

A credential named at most 16 services, because each heartbeat carried the claims, an offer of 27 bytes for each service and up to two thresholds of 13. A node of a container cluster serves thousands, and they change while it runs.
The offers are the easy part. The thresholds decide where a gateway looks for a plain flow and when it may reset one, and that argument assumes that an accepted heartbeat covers every flow of its sender.

## Options

| option | for | against |
|---|---|---|
| Claims in pages too | A credential still lists its services | Every new service needs a new credential on every node, and the keys derive from the claims |
| A digest, and the whole list when it differs | No numbering | The first connection to an idle service raises a threshold. With 5,000 services that is 200 KB to each gateway, each time |
| One threshold for all services of a host | Fits the heartbeat | The sole backend of one service has the highest threshold, so it becomes a candidate for every flow of all its services |
| Renew the lease at once, and let the table follow | A lost page costs no heartbeat | Lookups, UDP reservations and resets would each need to know how old the table is |
| **Numbered changes ahead of the heartbeat, which has their digest** | A heartbeat is either accepted with all its rows or not at all, so no other rule changes | A lease depends on the pages |

The first design identified a table by a random number and trusted the change numbers. A restored snapshot has the same number and other changes, and a late last page could complete a copy that lacked a row. With the digest neither needs a rule: any wrong copy fails the comparison and is fetched again. That also lets a host drop its deletions.

Pulling pages after a heartbeat was rejected without a trial: under steady changes each heartbeat would name a newer table than the one just pulled.

## What a `*` claim costs

A gateway cannot know that such a host has not just begun to offer a service, so it counts as a possible holder of every one. Its last report bounds every service's evidence, and the digests of single services give way to the digest of all endpoints.
Without the first, `gateway_that_has_missed_a_new_service_does_not_reset_its_flow` loses its flow.

Counts change with every connection. They are refreshed for 512 rows in each period, which bounds the pages on which a lease depends to 27 a second when no offer or threshold changes.

## Several addresses and ports under one name

| option | for | against |
|---|---|---|
| Ranges in the policy, and an offer of "the client's port" | One entry and one row for a range | Placement, both protocols' tables, retirement, reservations and the XDP grants would each learn ranges. One name would have two protocols and one health |
| **One service for each port, expanded when the file is read** | No layer below changes. A port has its own health, weight and retirement | An entry for each pair, and `config show` prints them all |

A credential must allow a name's ports without listing them. The port is therefore XORed into the upper 17 bits of the name's hash, and a claim is compared in the other 47. Such a host is a possible holder of every port of its name, by the rule for `*`.

## Resetting the flows of an unhealthy or draining service

The settings could have been keys of the service in the cluster configuration. Only the backend knows its flows, though, and it cannot read that configuration, so each key would need a place in the copy's header or in an answer. They are options of the backend instead, beside the check that they depend on. A drain through `drained_endpoints` therefore resets nothing.

They act on changes of the offer, not on its value. A restarted agent offers weight 0 and no health until its first check, and a rule on values would reset the flows that the restart has just kept.

## Cost while unused

Instructions under Cachegrind, in release builds just before the first of these changes and with all of them. The counts are from one run each.

| workload | before | after | change |
|---|---|---|---|
| `plain_cost 10`, a worker's path for plain clients | 7,191,894,824 | 7,224,499,618 | +0.45% |
| 21,000 simulated exchanges between a device and a backend, in all | 1,557,304,596 | 1,560,439,799 | +0.20% |
| the same, in the code of the agent and its TCP | 398,376,525 | 402,471,253 | +1.03% |

The exchanges cost 1.16% more while every timeout asked for the due resets, instead of first comparing their deadline. The XDP program is unchanged. The UDP path, whose lookup of a listener became a binary search, was not measured.
