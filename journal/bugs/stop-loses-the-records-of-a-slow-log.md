# A stop lost the waiting records of a slow flow log

**Found by** an independent model tester. With an `fdatasync` of 6 s, 504 flows closed and both gateways then got SIGTERM. They exited after 2 s, and the log had no record of any close. With a fast disk it had 916.

**Cause.** A [slow log is written in the background](slow-log-disk-stops-forwarding.md), and the drain waited only for the traffic.

**Fix.** Once the traffic has moved, or after half of `drain_timeout`, workers start no further background write. The drain waits for the running one, and the turn that sees its end writes the rest.

**Cost.** Such a drain takes up to two writes longer, within `drain_timeout`. In its second half, a slow write delays the flows that still use the gateway. A second signal, or a write that outlasts `drain_timeout`, still loses the records.

**Test.** `stop_writes_the_records_that_wait_for_a_background_write` covers the writer. Only the reproduction script has run the drain with a slow disk.
