# Planted faults

## Problem

The 26 scripted failure-case tests all passed on their first run. That shows either a correct product or tests that cannot fail, and only a
wrong product tells the two apart.

## How to plant

| option | verdict |
|---|---|
| Features or switches in the product | Rejected: the faults would ship. |
| `cargo mutants` | Not tried. It changes return values and operators, and cannot express "choose the backend again". |
| Patch files | Rejected: they match on context lines, and the agent and gateway changed every few minutes. |
| Substitutions anchored on a function's name | Chosen. Most insert a statement after the opening brace, so they survive any edit of the body. The script fails if one matches in no file or in several, or does not build. |

Two faults needed interpretation. The cipher cannot decrypt without verifying, so "seal not verified" stores the record in the clear beside a tag that nobody
checks. The gateway's cache is keyed by session id, so "session id ignored" is planted in the agent, which then matches by tuple.

## Result

The script runs the gateway's tests and the simulation tests, after checking that none fails without a fault. No fault survived.

| fault | failing tests | the most direct one |
|---|---|---|
| recovery off | 62 | `every_kind_of_flow_survives_its_gateway` |
| backend chosen again | 8 | `recovered_flows_keep_their_backends_when_the_balancer_would_now_choose_others` |
| no tuple arbitration | 7 | `idle_flow_keeps_its_port_while_new_flows_cycle_through_the_pool` |
| session id ignored | 5 | `second_flow_on_a_tuple_outlives_every_timer_of_the_first` |
| reset on query timeout | 4 | `holder_that_is_paused_past_every_query_timeout_is_not_reset` |
| expired lease served | 8 | `crashed_backend_gets_no_segment_after_its_lease` |
| seal not verified | 5 | `gateway_takes_no_backup_with_any_changed_bit` |

The seeded simulator's quick set caught all seven by itself, so each has at least two independent detectors.

At `8a788f8`, after congestion control and the shared XDP table, the same seven are caught by 85, 10, 7, 6, 5, 8 and 7 tests. At `7324650` each is still caught, by 6 to 97.

The tests were written knowing the seven faults, so this is no blind trial. That shaped them in two ways:

- A late packet that is merely replayed has old sequence numbers, and TCP drops it whatever the agent does. The tests therefore craft a segment
  with the old session id and the *new* flow's next sequence number.
- The balancer is deterministic, so choosing again gives the same backend unless the set has changed. One test adds nine backends before the recovery.

## After the rewrite of the gateway and the agent

At `29e59d8` all 11 faults, four of them for plain peers, plant without repair, and each is caught.

The simulation tests had grown to 110 s for each fault, on three threads of a loaded machine, and take 30 s without the congestion models. The script now skips
those and stops at the first failure, so it no longer counts the failing tests.

| fault | first failing test |
|---|---|
| `backend-chosen-again` | `directory_rows_apply_to_cache_hits` |
| `expired-lease-served` | `lease_ends_three_periods_after_the_nonce_despite_replays` |
| `no-tuple-arbitration` | `resumed_gateway_resets_nothing_shares_no_tuple_and_revives_no_address` |
| `plain-claim-by-tuple` | `seeds_with_plain_peers_keep_every_promise` |
| `plain-reset-while-cold` | `seeds_with_plain_peers_keep_every_promise` |
| `plain-silence-ignored` | `silent_backend_keeps_a_flow_that_its_last_threshold_does_not_cover` |
| `plain-thresholds-ignored` | `seeds_with_plain_peers_keep_every_promise` |
| `recovery-off` | `cold_gateway_recovers_each_kind_of_flow_from_its_backup` |
| `reset-on-query-timeout` | `each_row_has_its_result` |
| `seal-not-verified` | `each_row_has_its_result` |
| `session-id-ignored` | `client_of_a_dropped_flow_is_reset_and_the_next_user_of_its_port_sees_nothing` |
