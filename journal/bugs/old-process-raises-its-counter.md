# An old process raised its counter above its successor's

**Found by** the simulator, whose generator was then restricted, and repeated on real processes by an independent model tester. A backend was replaced while its old process was paused.
The only gateway restarted and heard only the old process for 2 s, and the successor's flow was reset.

**Root cause.** The gateway saw a record with a higher counter and told the old process to raise its own. After that, its denials counted against the successor's records.
The gateway cannot tell that process from a successor whose clock was set back, which must raise its counter for its predecessor's flows to be reset.

**Fix.** The process can often tell. A counter is the wall-clock time of a start, so a successor's lies in the old process's own lifetime, at or after a time when some gateway was silent or fenced it.
A process with a rank does not raise its counter above such a value for `user_timeout`. Waiting only after a pause of its own would not cover partitions.

**Failed attempts.**

| rule | failure |
|---|---|
| Defer to any counter from the process's lifetime | In seed 42733099 a successor's clock was set back by 5 s, and a flow of its predecessor was reset 12.6 s late. Hence the absence. |
| Defer on every *raise counter* | A successor deferred to an old process that had raised its counter, although the gateway knew their order. The answer now has `is_order_unknown`. |

**Cost.** If the successor has died, the old process regains the identity only after `user_timeout`. An old gateway never sets the flag, and an old endpoint ignores it.

**Second fix: ask the peers.** Wall clocks need not decide while the successor has a lease at a peer. Before a gateway tells a process of unknown order to raise its counter, it asks every member for that identifier's
directory entry, and withholds the verdict while one names another incarnation. The request is the catch-up's, so gateways of `e52f8e1` answer it too, with up to eight pages instead of one entry.
It costs a reset after a clock step one round trip between gateways, or 200 ms and a lease check if a member is silent.

**Third fix.** [Gateways' clocks and the sender's idle time](wall-clocks-misorder-processes.md) show the order without a peer.

**What remains.** If the gateways' clocks differ too, these two executions give the gateway and the process the same inputs. In the first, process A is replaced by B, whose wall clock is a day ahead, and a partition hides B and all its gateways from a cold gateway that hears A.
In the second, B ran first and has died with those gateways, and A started with a clock that is a day behind. A's denial must reset B's flows in the second, and must not in the first. The same holds for a VM whose clocks stopped,
and for a process that was replaced within its first lease. If B's clock is behind and none of its gateways knew A, then A needs no raise, and no peer is asked: that would delay the reset of every restarted backend's flows.

| attempt at a refutation | why it fails |
|---|---|
| A time in the record | It comes from another wall clock, and the IPv6 backup is full. |
| B encodes its predecessor in its counter | It knows one only if its gateway did, and the same holds for A in the second execution. |
| Never raise after a lost peer | A dead gateway then delays these resets for good, with the same inputs. |

The simulator no longer hides an old process for a step of its wall clock. With no old process hidden, 7 of 40,000 seeds failed, all with a suspended one or one without a rank, so those stay hidden.

Tests: the module `superseded_process`.
`known_issue_old_process_resets_no_flow_of_its_successor_if_the_gateways_clocks_differ_too` shows what remains.

[Epochs](../epochs.md) have since replaced this mechanism, and closed what remained.
