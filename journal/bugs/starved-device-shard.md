# A starved device shard never caught up

**Seen:** `tenth-size` on VMs at `94f74c6`, with one of two device hosts given a fifth of a core for the first 95 s. It broke P1 for 307,072 flows, and stayed behind for the two minutes in which it had the whole core.
The other device host's flows kept every promise.

**Cause:** the lab's, not the product's. The link adds its delay from the moment at which a datagram is read. A late thread therefore saw no input due, and ran the timers of flows whose answers it had just read.
Each device then resent and searched, which is right for a device with a processor of its own, and made the shard later still.

**Wrong first fix:** deferring only new load while input was 100 ms old. The timers alone sustained the collapse.

**Fix:** a shard that is 100 ms late runs no timer and starts no load until its input has passed the link and drained. Latencies still count from the scheduled times.

| one machine at a load average of 70; devices on a third of a core for 30 s; `user_timeout` 30 s; one run each | established, of 860,000 | broke P1 |
|---|---|---|
| `94f74c6` | 92,204 | 92,204 |
| with the fix | 860,000 | 37 |

**Test:** `late_shard_waits_for_delayed_input_and_then_runs_its_timers`.
