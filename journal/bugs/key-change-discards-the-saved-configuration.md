# A key change discarded the saved configuration

Found by an independent model tester, in two ways. Each returned the cluster to generation 1, and a revoked backend got 13 to 23 of 40 connections, in 8 of 8 runs.

- `key activate`, `key retire --force` and a restart, with no reload in between. Every copy had the signature of the retired secret.
- One start with another cluster's key file. It renamed the intact files to `*.refused`, and no later start read those.

## Fix

A gateway saves the configuration a second time, under a key that derives from `hash_secret`, which outlasts rotations. That file has the cluster's id in its name, so a start with another cluster's keys leaves it alone. A start joins every file that opens, including those that an earlier start has refused.

| option | why not |
|---|---|
| Only the new form | 0.4.0 could not read the file after a rollback. |
| Sign the saved file with the next secret after `key add` | It does not cover a rotation without any reload, or an older backup. |
| `key retire --force` refuses until every gateway has activated | It is the command for gateways that do not answer. |
| Endpoints' copies in the new form too | A leaked key file has `hash_secret`, and could then forge a configuration after the rotation. |

Each change costs one more encryption of the compressed body, and one more write.

## Tests

`saved_configuration_opens_after_a_forced_retirement_without_a_reload` and `saved_state_outlasts_a_start_with_the_key_file_of_another_cluster`
