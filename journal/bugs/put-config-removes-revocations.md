# `PUT /config` without `If-Match` removed revocations

**Found by** an independent model tester. A client read `GET /config`, an operator revoked a backend, and the client sent its edit. The answer was 200, and the revoked backend then got 15 to 21 of 40 connections.

**Cause.** The rule that only a named version removes a revocation was in `pumice config apply` and in the gateway's rollback, but not in the gateway's apply.

**Fix.** `ConfigStore::build_revision` keeps the revocations of all heads for every action without an expected version. The backend now gets 0 of 40.

**Not taken.** Requiring `If-Match` on every request would break clients that never remove a revocation.

**Cost.** A client that removes a revocation must send `If-Match`, as the manual already said. The test of the saved copy of 0.4.0 did so without it, and now names the version.

Test: `apply_removes_a_revocation_only_with_the_expected_version`.
