# Gateways refused connections to a backend whose server was 70 ms away

**Found by** an independent model tester: 15,719 of 23,999 connections failed, on idle machines.

**Cause.** `serve` answers a SYN when its server has, and a query at once. Both fed one baseline, so after one query every SYN was late, and the holder's window fell below one request.

**Fix.** Accepted SYNs have their own baseline, which also judges rejections. None of 23,999 fails.

The first version also gave queries a baseline of their own. A survivor's first query falls in the storm, so it adopted the queue, and `overloaded_gateways_keep_p4` rose from 1.70 s to 2.07 s. Queries are judged by the fastest answer of any kind, as before.

Test: `backend_that_accepts_slowly_draws_no_refusal`.
