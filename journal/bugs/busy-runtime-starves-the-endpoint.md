# A busy runtime starved the library's endpoint

**Found by** an independent model tester. Beside 700 tasks that each computed for 100 µs and yielded, the median request took 4.2 to 4.6 s, against 0.03 s on Linux's TCP.

**Cause.** The endpoint's task read 16 datagrams and then yielded behind every other task. All connections shared those 16 for each pass of the scheduler.

**Fix.** It continues while datagrams are queued, for up to 1,024 messages or 256 KiB. A batch of bulk data exceeds the second limit by itself, so readers still run between such batches.

In one run of the same load on a busy machine, the median was then 0.35 s and the 99th percentile 0.90 s, against 0.08 s and 0.29 s on Linux's TCP.

**Test.** `endpoint_reads_its_queued_datagrams_before_it_yields_to_other_tasks`.
