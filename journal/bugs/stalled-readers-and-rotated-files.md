# Four faults at the edge between a gateway and its operator's tools

**Found by** running the product beside ordinary tools that misbehave.

| fault | root cause | fix | test |
|---|---|---|---|
| 256 admin clients that sent requests and never read kept `/live` unanswered. | The only timeout was for a request's head, and at the connection limit the server stopped accepting. | A further connection closes the oldest. A write timeout was rejected: a client that reads one byte in each timeout passes it. | `clients_that_never_read_do_not_block_a_probe` |
| After `gzip` of the flow log, records went to a deleted file for up to an hour. | A write to an unlinked file succeeds. | After each write the worker compares the path's inode with the file's, and repeats the write in a new file. A check once a second would save a `stat` for each turn with a record, but would lose that second's records. SIGHUP closes the files. | `records_go_to_new_files_after_a_rotation` |
| SIGTERM did not end a process whose log reader had stalled. | With a full queue, the guard of `tracing-appender` prints to standard output, which was the same pipe. The final `error:` line blocked likewise. | A thread does both, and the process waits 2 s for it. | `stalled_log_reader_does_not_prevent_an_exit` |
| No critical alert fired when every gateway was down. | Each critical rule needed a metric of a running gateway. | `PumiceNoGatewayReady` uses `absent`. | `alerts.test.yml` |
