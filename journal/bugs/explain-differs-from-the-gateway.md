# `explain` differed from what the gateway does

**Found by** independent model testers.

| symptom | cause | fix | test |
|---|---|---|---|
| It named the wrong backend for 69 to 78 of 100 plain clients. | Plain clients are placed by another hash. | `--plain` runs their admission and placement, and an answer without it says so. | `prediction_names_the_backend_of_a_plain_client` |
| It said "forwarded" at a service's limit. | It skipped the limiter, whose check takes tokens. | The limiter has a check that takes none. | `explain_applies_limits_and_allowed_sources` |
| It said "refused" for a device that `allowed_sources` admits. | It took the inner address for the underlay address. | It asks for `--underlay`, with status 2, since 1 means a refusal. | the same |
