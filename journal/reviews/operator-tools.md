# Review of the fixes for the admin API, flow listings, the flow log, limits and keys

An independent model tester read these changes, and ran the unchanged programs in network namespaces, with debug builds on a busy machine. XDP, Kubernetes, the systemd units and a real power loss were not run.

## What was tried

| case | result |
|---|---|
| A client reconnects from its port while a gateway is paused. | [A regression](../bugs/late-report-closes-the-next-flow.md) in `flow-log`, fixed. |
| `config show` at the limit of pairs | [A regression](../bugs/merged-table-exceeds-the-limit.md), fixed. Four other files, with mixed case, split ranges and port 65535, made the round trip. |
| `PUT /config` with an array | [It passed for a configuration](../bugs/array-removes-every-service.md). Fixed. |
| `flows --close` while one gateway has never heard a backend | With `[plain]`, the gateway that hears all also waits 4 s, warns and exits with 1, since a digest does not say which side lacks an endpoint. A known issue. Ignoring a peer with fewer leases would be wrong if each lacks some of the other's. |
| The same after a heal, an eviction, a backend's exit and restart of a gateway | It exits with 0 at once. After a backend's death it exits with 1. |
| The README's `pumice up`, `serve` and `connect` as an unprivileged user | They work, and so do that user's and root's commands. Other users cannot open the socket. |
| The gateway of `pumice init` as an unprivileged user | That user and root can change and trace. Two other users, one of them `nobody`, can only read. |
| Empty, repeated and misspelt parameters, and `dry_run` in a body | Refused, except that an empty query is ignored, and `POST /reload` reads no body. |
| The command of 0.4.0 with a new gateway, and `flows` with an old one, in a mixed cluster | `status`, `config show`, `config history`, `key status`, `reload`, `flows`, `trace` and `evict --dry-run` work. |
| A full log disk whose only peer has 0.4.0 | All 80 UDP flows have a record. |
| The same with a dead peer | All 44 forwarded flows have a record, of which 0.4.0 lacks 40. With both versions, only 4 of 40 outbound flows pass. |
| `credential renew` of a repeated path, a symbolic link and another user's file | Owners, modes and the link stay, and no temporary file remains. |

## Tests and limits

These changes altered no assertion of an existing test.

| subject | verdict |
|---|---|
| `open_flow_is_always_listed_and_no_other_is_held` gets empty lists of reports and losses. | As strict as before. |
| `reported_ends_never_close_an_open_plain_flow` | Its reports are never late, so it missed the regression. The scripted test now has late ones. |
| `addresses_of_a_service_share_its_rates` | It needs the fix. Addresses with different values of `rate` keep a bucket each. |
| `retired_secret_cannot_become_the_cluster_secret_again` | It needs the fix, and a real reload is refused too. A file that has the secret as its previous one is accepted, which the runbook needs. The restart had no test, and now has an expected failure. |
| The directory of a gateway that lost power equals a running one's until its start. | True, but no proof of a limit, since `possibly held` is right for both. It is rightly a known issue. Its test has no sign of the loss, so a fix must change that test's input and those that expect `held`. |
| The mark of a power loss | A start with `sync = true` writes none, and the manual recommends that setting. A new expected failure shows it. Marking regardless would make every reboot with `sync` a loss, unless files say how they were written. |
| Without `[plain]`, equal counts of different endpoints go unnoticed by `flows --close`. | The journal says so. It was not reproduced, and has no test. |
| `status` and `evict --dry-run` omit an unheard backend. | `evict` now warns, and `status` has an expected failure. |
| Plain connections and those through an agent have separate quotas. | It now has an expected failure. |
