# Evictions

## Problem

A gateway resets a flow only on evidence, and silence is none. When a backend's host lost power, its plain clients waited 221 s for their RST, where HAProxy closes them after 11 s.
After a gateway's crash, every lost plain flow waited `holder_timeout`, and no retired entry was released until `--reset-flows`. An orchestrator usually knows within seconds that the host is gone, and had no way to say so.

## Where an eviction is stored

| option | for | against |
|---|---|---|
| An entry of the cluster configuration | It already reaches peers, disks and endpoints | Each eviction is a generation that every endpoint fetches in full. Two orchestrators conflict, the history holds 256 generations, and a rollback revives the dead |
| A frame that marks the endpoint departed, with no record | No storage | A gateway that was cut off never learns it, and a restarted one accepts the paused process |
| **A set that joins by union** | No conflict and no generation | One more frame and one more file |

The set keeps the latest eviction of each target, so a node that is evicted daily costs one entry. Fresh identifiers are bounded by count: the latest 16,384, and 1,024 gateways and zones apart from them.
A bound by age was rejected, since it bounds nothing at a high rate and forgets needlessly at a low one. Keeping the latest entries is itself a join, so gateways converge in any order.

Comparing digests and sending the whole set on a mismatch would cost 344 kB for each pair of gateways and each race. So each process numbers the entries as it learns them, and a peer acknowledges a number. A new eviction costs one entry and one acknowledgment for each pair.
The first version accepted a page only if it continued the receiver's own cursor. But equal digests advance the sender's cursor without telling the receiver, which then acknowledged nothing. A unit test found that, and the page's start left the frame.

## Which processes it covers

Naming the incarnation is exact, but the gateway that takes the order may have restarted and know none, and a zone has thousands. So an eviction is a bound on epochs.
The plain bound, the cluster time of the order, can cover a replacement: an epoch precedes the true start by the delay of the answer that has set it. The bound is therefore 1 s earlier, unless the gateway knows a younger incarnation of the target.

The first seeds with evictions, in which a successor starts at the instant of the order, failed in 29 of 520 runs. Gateways had no margin, so one with an unset clock took itself for its predecessor. And a bound by time covered the successor of an endpoint whose clock had stepped.
Bounding by the known epochs alone needs no clock, and fixed those. But a seed with plain peers then evicted an identifier through a gateway that knew only the predecessor, and the present process lived on.
The final rule has both. The epoch bound covers what the ordering gateway knows. The time is compared with a process's uptime, on the clock of a gateway that has the eviction, and no longer with an epoch that a lagging gateway may have fixed.

A TUN agent keeps its incarnation when it restarts with another `--zone`. When one was moved into a zone that had been evicted earlier, that eviction reset its flows. The state file and the heartbeat now have the uptime of the change, which also works at a gateway that has never heard the former zone.

The answer to an evicted process carries the bound. Without it, the process ran on for four periods, as it must when a dead predecessor may be the cause, and a restarted TUN agent could not tell that its state file was the problem.
That bound was at first the highest number, and an agent started a new incarnation only if no gateway had accepted its process. One that restarted behind a partition was accepted there, and exited for good when the partition ended.
The bound is now the time of the order, which the agent compares with the time at which it resumed the state file. The flows that it has accepted meanwhile belong to the evicted incarnation, and are still reset.

## Gateways

An evicted gateway counts as drained. The directory's digest had a single time for the end of the wait after a loss, so evicting one of two lost gateways could not be expressed. It now keeps one for each address.
A gateway that returns from a pause drains and exits. It has no state that could be wrong, but the others have stopped waiting for what only it knows.

## Senders that have backed off

An RST answers a segment, and after 30 s of silence a Linux client's next one is 20 s away. Each retransmission also cost a query to every live candidate: 8.5 on average, measured with a dead zone.
So a worker remembers a denied segment's tuple and numbers while a candidate is silent or the history is short. A retransmission asks only the first candidate, if the others in lease are still exactly those that have denied it. In the simulator, with 36 backends, a first segment costs 7.2 queries and a retransmission 0.64.

Two shortcuts would reset live flows:

| shortcut | counterexample |
|---|---|
| Send the RST at the eviction without asking again, since every live candidate has denied the segment | A handover of a SYN cookie moves a client between two backends. If one denies it before and the other after, all have denied a live flow. Only a second round finds it |
| Judge the evidence by the segment's own arrival, which saves 2 s | Two cold gateways agree that they know no holder, and one hears it later. The old agreement is still newer than the segment. The model finds this execution without the rule `WaitRestartsEvidence` |

So when its wait ends, an entry counts as a retransmission at that moment, and waits for newer evidence.

The first version then ran the usual second round for every entry. On real processes it took 37 s to reset a zone's 400,000 flows, with 70 queries for each. Zonal placement had raised the live candidates to 20, and each flow asked them about 3.5 times:

| cost | remedy |
|---|---|
| The second round | The first shortcut is safe for a segment with two or more bytes, because a cookie's window stays closed until no handover can follow. Such an entry is reset without a query if its candidates in lease are still those that have denied it |
| Until the dead backends' leases lapse, each retransmission started its own lookup, which waited for them | A copy of a segment with the same candidates is dropped while the first lookup is in its round |
| After the lapse, each of those lookups asked every candidate again | The round's denials count if the new list adds nobody |

Devices with an agent back off to a twelfth of `user_timeout`, which is 10 s. For them a worker remembers the source of each `Unreachable`, and repeats the recovery when the holder's incarnation ends. The bytes that the source has sent pay for that, so nothing is amplified.
