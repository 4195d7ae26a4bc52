# An operator's day, from the manual alone

## Problem

CI runs every command of [Operations](../docs/operations.md), but without load, and it reads only exit statuses. That does not show whether flows survive the page, or whether its output tells a new user
what happened.

## Method

A model that had not seen the code installed the program with `cargo install --locked --path crates/pumice-cli --root PREFIX`. In a network namespace it then ran the page in order: start, add a service, add a gateway,
drain and restart one, drain a backend, rotate the key, kill a gateway, read the metrics. Revocation was left out, since it resets flows by design.

The load went through `pumice connect` and two `pumice serve` to the page's web server, switched to HTTP/1.1. No connection could reconnect, and every 20 kB response was compared byte for byte.

- 40 connections made a request every 0.3 s.
- 20 made one before the first change and one after the last.
- One client opened a new connection about 17 times a second.

| run | responses | wrong or failed | slowest | notes |
|---|---|---|---|---|
| 1 | 3,576 | 0 | 0.17 s | a release build made minutes earlier, while the installation compiled; the page as it was |
| 2 | 4,567 | 0 | 0.87 s | the installed program; the corrected page |
| 3 | 4,229 | 0 | 0.22 s | installed again with the fix below, on four cores |

The machine's 32 cores were shared, with a load average of up to 90, so the times say little.

### Repeated at `8a788f8`

The program was installed again with `cargo install`, and a script ran the page's commands in order, a second apart, again without revocation. The 40 connections made a request every 0.1 s, and the
client of new connections paused 20 ms. The model that wrote the script had read the code.

| run | responses | wrong or failed | slowest |
|---|---|---|---|
| 1 | 8,095 | 0 | 0.25 s |
| 2 | 7,706 | 0 | 0.22 s |
| 3 | 8,634 | 0 | 0.19 s |

## What misled

| where | what happened | change |
|---|---|---|
| after the upgrade | `pumice status` showed the restarted gateway ready, but without one flow for the rest of run 1. | A product bug, [fixed](bugs/restarted-gateway-stays-unused.md). |
| add a service | The page added a service that could carry nothing, and `pumice status` warned from then on. It did not say that a backend needs a new credential. | It issues one, and fetches a page through the service. |
| `pumice key status` | Just after `activate` it printed "0 of 2 endpoints have reported", which reads as a failure. `retire` then waited 5 s without a word. | The page explains both, and `--wait`. |
| `--endpoint-count 1` | It passed with two endpoints running: it is a minimum. | The page says so, and what a low number hides. |
| the metrics after the kill | The page printed one gateway's counters and did not say what they meant. Counters differ between survivors: 7 and 16 recoveries in run 2. | It asks each survivor, and has a table of the evidence. |
| `explain` and `flow-log` | Both showed the backend as `10.0.0.1:1`, a port that appeared in no command or page. | [Endpoints](../docs/endpoints.md#the-proxy-pair) and [Monitoring](../docs/monitoring.md#flow-log) explain it. |

Comparing the documented defaults and limits with the source found three more. A scenario accepted 256 workers, though a gateway takes 255. The directory's limit of 100,000 endpoints was on no page.
The protocol page named `catch_up_timeout` as if it were a setting.

## Other pages

These ran as written, or with only paths changed: the commands of Configuration, `up`, `serve` and `connect`, `status`, `flows`, `explain`, `flow-log`, each GET path of the admin API, `completions`, `demo`, `sim`, `lab run` and `lab check`.
With the README's commands, a 100 MiB download arrived intact although all three gateways were killed at once.
A later trial ran the PostgreSQL page, and [the Debian package under systemd](systemd-trial.md). Neither ran ECMP, XDP, Wireshark, several hosts or the benchmarks.
