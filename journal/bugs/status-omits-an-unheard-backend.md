# `status` omitted a backend that only a peer hears

**Found by** an independent model tester. `pumice flows` warned at the same gateway, and `status` did not.

**Cause.** `/cluster` has the answering gateway's directory, and did not say whether that is complete.

**Fix.** It has `may_lack_endpoints`, from the function that `flows` and the dry runs use, and `status` prints their warning. Listing the backend was not built: the gateway knows only that a peer's digest differs.

**Cost.** The warning also shows while a gateway starts, and at the peer that has the whole directory, as for `flows`.

**Test.** `status_reports_a_backend_that_only_a_peer_hears`.
