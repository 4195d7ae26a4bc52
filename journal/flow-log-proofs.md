# The flow log states when an address was proved

**Problem.** `pumice flow-log` printed a device's address as `held`, which claims that the device had not moved since its last record. No log can support that claim, because the record of a move can be lost.
Three mechanisms had narrowed the loss: a buffer for a blocked log, an empty marker file for the period, and a frame that made three peers log the move. A kill while none of the four disks took a file still gave a wrong answer.

| option | result |
|---|---|
| Mark every open log as uncertain until a clean stop | [Tried earlier](bugs/blocked-log-names-a-former-address.md): every answer after a kill became `possibly held`. |
| More peers, or acknowledgments for the frame | The case gets narrower, and stays. |
| Print the time of the proof, and the next proof (chosen) | True after any loss. The marker, the frame and their cases in the query are deleted. The buffer stays, since it makes answers more precise. |

Only a handshake and a migration count as proofs. A `recovered` record or a FIN may come from a cache entry with a former address.
A log of 0.3.1 may contain the markers. The query ignores every empty file, so it needs no rule for them.

## Records that a power loss drops

Without `sync`, a lost opening record leaves an earlier flow `held` if that flow's end was not seen. The answer now has the flow's last record, and the query warns of a file that ends within a record or in zeros.

A trailer at each clean close would also reveal a loss of whole records. It was rejected without a trial. Every open file and every file of a killed gateway lacks a trailer although nothing is lost, so nearly every query would warn.
A file that was lost entirely would still go unnoticed, and a line without `flow` would break programs that read the documented format. `sync = true` is the remedy.

The default `max_size` holds 17 minutes at 10,000 flows a second, against a `max_age` of 90 days. `pumice status` therefore prints the span that the log really has.

## A slow log during a drain

To lose no record at the exit, the second half of a drain wrote synchronously, so flows that routers still sent there stalled for each write.

| option | cost |
|---|---|
| Block the log at half of `drain_timeout` | The ends of flows are not logged for 15 s. |
| Write the rest on each worker, one after another | The first workers forward and buffer again while the last one writes. |
| Write in the background throughout, then stop forwarding and write the rest (chosen) | The exit is later by up to two slow writes, at most 10 s. |
