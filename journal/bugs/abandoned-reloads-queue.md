# Abandoned reloads queued without bound

**Found by** an independent model tester: after 50,000 abandoned requests, a revocation waited behind them, and `pumice reload` timed out.

**Cause.** Each request spawned a task, outside the limit on connections.

**Fix.** One reload runs and one waits, and all later requests share the waiting one. None shares the running one, which may have read the file before that request's edit.

**Test:** `waiting_reloads_share_one`.
