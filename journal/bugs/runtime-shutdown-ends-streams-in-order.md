# A runtime's shutdown ended truncated streams in order

**Found by** an independent model tester. A backend returned from `main` in the middle of 300 streams, and 60 to 298 clients read the end of the stream.

**Cause.** The runtime drops its tasks on several workers. Each dropped stream queued a FIN, and the endpoint's task sent it from another worker before it was dropped itself.

**Fix.** The drop of a stream or a write half that was not shut down checks whether the current runtime is shutting down, and then resets.
Tokio has no query for that. It does close its task list before it drops the first task, and cancels any later task inside `spawn`, so the check spawns one.

Checking once in each turn of the endpoint's task would be cheaper, but misses streams on another runtime than the endpoint's.

**Cost.** One spawned and aborted task for each stream that is dropped without `shutdown`. The proxies' streams skip it.

**Test.** `runtime_shutdown_resets_the_streams_of_its_tasks`. Its endpoint runs on a second runtime, so the race is always lost.
