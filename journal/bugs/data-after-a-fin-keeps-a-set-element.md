# A closed connection kept its set element for days

**Found by** an independent model tester. It is a bug of the [set of containers' connections](container-table-takes-untracked-connections.md), which 0.4.0 does not have.

**How it showed.** The last step of `containers_connections_keep_their_paths_after_their_tracking_entries_are_deleted` waits until no element has an expiration of days. It hung in 7 of 95 runs, 14 at a time, with the sockets in `TIME-WAIT`.

**Cause.** The last segment decides an element's timeout, so data with PSH after a FIN restores the 5 days. A half-closed connection shows that in every run.
That a late resend did it in the hanging runs is a guess, without a capture. Waiting for all acknowledgments before the close still left 2 hangs in 98 runs.

**Fix.** A FIN or an RST also puts the tuple into a second set for 150 s, and a SYN-ACK removes it. Data of a tuple in that set keeps its element for 150 s instead of 5 days.
A test of the tracking entry's own expiration needs no set, but depends on the host's timeouts, and fails for an entry that was just recreated after a flush. It was not built.

**Cost.** One more rule for each inner address, a lookup for each segment with PSH, and a second element for 150 s after each connection. That was not timed, and was run only on Linux 7.3.

**Tests.** `data_after_a_fin_keeps_no_set_element_for_days` was an expected failure, and now also checks the next connection on the tuple. The step that hung is back.
