# Journal

Each file records one decision or one bug: the problem, the options with their numbers, and the wrong guesses. Figures here are those of their time.
The [manual](../README.md#documentation) has the current ones. A scenario that is no longer in `scenarios/` is in the Git history.

## Decisions

| file | question |
|---|---|
| [origin](origin.md) | What comes from the ASRP drafts, and what is our own? |
| [wire-format](wire-format.md) | What goes in a datagram, when kernel traversals are the cost? |
| [tuple-uniqueness](tuple-uniqueness.md) | How do public tuples stay unique without shared state? |
| [steering](steering.md) | When does a flow leave its gateway? |
| [nat](nat.md) | How does a flow follow a device to a new address, with no state in gateways? |
| [plain-peers](plain-peers.md) | How does a gateway find the holder of a flow whose peer has no agent? ([Its bugs](bugs/plain-peers.md)) |
| [service-limits](service-limits.md) | How are connections limited without shared state? |
| [congestion-control](congestion-control.md) | How does a storm drain when the network, not the gateway, is full? |
| [endpoint-overload](endpoint-overload.md) | How do established flows survive an overload that lasts, wherever it is? |
| [failover](failover.md) | How do endpoints fail over without multiplying a storm? |
| [query-window](query-window.md) | Where does a storm wait, and how fast are its queries sent? |
| [answering-syns](answering-syns.md) | How does every connect get a prompt answer at twice the capacity, and what does that leave? |
| [recovery](recovery.md) | How does a gateway take 300,000 misses in 200 ms? |
| [connection-cost](connection-cost.md) | What does a short connection cost a gateway? |
| [worker-scaling](worker-scaling.md) | How do workers and large caches scale? |
| [storm](storm.md) | What made the storm's stalls short? |
| [hits-first](hits-first.md) | Why did a recovered flow cost 2.8 sends, and what does it cost now? |
| [storm-endpoints](storm-endpoints.md) | What does a storm cost the backends and the device generator? |
| [storm-turns](storm-turns.md) | Which notices and turn lengths shorten a storm, and where does its time go? |
| [storm-ecmp](storm-ecmp.md) | Why was the storm twice as slow behind routers? |
| [storm-runs](storm-runs.md) | What did each timed run of the storm measure? |
| [carrying-the-backup](carrying-the-backup.md) | Should a packet carry its backup, to save the query? |
| [holding-packets](holding-packets.md) | Should a gateway hold or drop a packet that misses? |
| [session-cache](session-cache.md) | How does a flow fit in 96 bytes, with no pause for growth? |
| [directory](directory.md) | How do workers read leases that the controller keeps renewing? |
| [heartbeat-cost](heartbeat-cost.md) | Why did an idle gateway use 15% of a core? |
| [membership](membership.md) | How do gateways find each other? |
| [balancing](balancing.md) | How do weights, least-connections and affinity work without shared state? |
| [group-credentials](group-credentials.md) | How do hosts that an autoscaler starts get an identity? |
| [key-rotation](key-rotation.md) | When is it safe to retire a key, and what may a reload change? |
| [hostile-input](hostile-input.md) | What can forged datagrams and floods do? |
| [priority-token](priority-token.md) | How does the kernel tell an inside endpoint from a flood? |
| [batched-io](batched-io.md) | How are datagrams batched, and spread over workers on one port? |
| [bundling](bundling.md) | What do bundles and batching gain, and cost? |
| [xdp](xdp.md) | How are cache hits forwarded in the driver? |
| [miss-path](miss-path.md) | How does a miss come to cost less than twice a hit? |
| [miss-queue](miss-queue.md) | How do two cores with XDP absorb a whole storm? |
| [benchmark-method](benchmark-method.md) | How are the peers of the cost benchmarks set up? |
| [backup-seal](backup-seal.md) | Which cipher can the XDP program open? |
| [monitoring](monitoring.md) | How is a gateway observed without slowing its workers? |
| [diagnosis](diagnosis.md) | How does `status` find the culprit of an incident? |
| [flow-log](flow-log.md) | How does the flow log stay complete when a gateway dies? |
| [own-tcp](own-tcp.md) | Why a TCP of our own, and how does it hold a million connections? |
| [sequence-wrap](sequence-wrap.md) | How is a segment from before a wrap recognized, at any delay? |
| [pacing](pacing.md) | How does the built-in TCP tolerate loss and leave queues short? |
| [library-runtime](library-runtime.md) | How does the library drive that TCP, and how fast is one stream? |
| [adaptive-polling](adaptive-polling.md) | Why is the proxy pair's round trip slow, and when should a process poll? |
| [tun-accept](tun-accept.md) | How does a flow survive a full accept queue, or a SYN that Linux forgets? |
| [tun-speed](tun-speed.md) | Why did TUN hosts take twice as long as conntrackd in a storm? |
| [tc-program](tc-program.md) | Should the kernel carry the TUN agent's established flows? |
| [tun-agent](tun-agent.md) | What changes when Linux's TCP runs above the agent? |
| [agent-state-file](agent-state-file.md) | How does the TUN agent restart without ending a connection? |

## Verification

| file | question |
|---|---|
| [checker](checker.md) | How does one checker judge the lab, many hosts and the simulator? |
| [load-generator](load-generator.md) | How is a storm generated beside the gateways under test? |
| [trunk](trunk.md) | How does the lab outrun an XDP gateway, and a network that is limited in datagrams? |
| [multi-host-lab](multi-host-lab.md) | How does one scenario run on many machines with no remote shell? |
| [real-machines](real-machines.md) | What do real partitions, power losses and a soak show? |
| [full-size](full-size.md) | What happened at 13 million flows and 400,000 connections a second? |
| [simulation](simulation.md) | How are whole clusters replayed from a seed? |
| [model-check](model-check.md) | Are the handshake and the reset rules safe in every interleaving? |
| [planted-faults](planted-faults.md) | Can the tests fail? |
| [design-review](design-review.md) | Do the seal, the migration proof, group keys and SYN cookies have design errors? |
| [test-review](test-review.md) | Are the changed fault tests as strict as before? |
| [upgrade-trial](upgrade-trial.md) | What do flows see when the protocol version changes? |
| [independent-check](independent-check.md) | Do the promises hold for a checker that shares no code? |
| [operator-trial](operator-trial.md) | Does an operator's day work from the manual alone? |
| [systemd-trial](systemd-trial.md) | Do the package and its units work under systemd? |
| [flaky-tests](flaky-tests.md) | Why did the process tests fail on a busy machine? |

## Bugs

- [The TUN agent assumed that it had the host to itself](bugs/tun-host-assumptions.md)
- [After a pause of a month, a cache entry looked new](bugs/cache-entry-from-the-future.md)
- [Conflict retries cycled through full addresses](bugs/conflict-retries-cycle.md)
- [Three ways in which endpoints kept a saturated network saturated](bugs/congestion-collapse.md)
- [A worker's own backlog did not count as congestion](bugs/unreported-worker-backlog.md)
- [A gateway refused connections just after a partition healed](bugs/refusal-after-a-partition.md)
- [One observed probe gave away the gateway list](bugs/forged-gateway-list.md)
- [A handshake with an outside acceptor outlived its key](bugs/handshake-outlives-its-key.md)
- [An idle cache decayed instead of emptying](bugs/idle-sweep-decay.md)
- [`iperf3 --bidir` moved no data](bugs/iperf3-bidir-stall.md)
- [The last gateway withdrew its route](bugs/last-gateway-withdraws.md)
- [A late duplicate made a dead gateway look alive](bugs/late-duplicate-revives-a-gateway.md)
- [A late zero window delayed a failover](bugs/late-zero-window-delays-failover.md)
- [A gateway with the wrong key file reset flows](bugs/gateway-with-wrong-key-file.md)
- [Suspended, cloned and restored VMs](bugs/suspended-and-cloned-vms.md)
- [A lease proved the wrong path, and lapsed on a slow one](bugs/lease-proved-the-wrong-path.md)
- [A departed backend's idle flows hung](bugs/departed-backend-forgotten.md)
- [An older process displaced its successor](bugs/older-process-displaces-its-successor.md)
- [The soak's endpoint processes grew](bugs/soak-memory-growth.md)
- [An ending overtook the data before it](bugs/ending-overtakes-data.md)
- [A dead server attracted connections](bugs/proxy-accepts-before-its-server.md)
- [Endpoints exited for harmless reasons, and stayed down](bugs/endpoint-exits-needlessly.md)
- [A closed flow kept its tuple until the keepalive](bugs/orphan-waits-for-ever.md)
- [An outside endpoint lost a cluster whose addresses had all changed](bugs/outside-endpoint-loses-the-cluster.md)
- [An overload that sustained itself](bugs/overload-sustains-itself.md)
- [Two costs that grew with the square of the cluster](bugs/quadratic-cold-start.md)
- [Recoveries that starved others or never ended](bugs/recovery-never-gives-up.md)
- [A repeated out-of-order segment did not count as a duplicate](bugs/repeated-out-of-order-segment.md)
- [Under ECMP, a reset could not pass a lapsed lease](bugs/reset-lost-at-a-lapsed-lease.md)
- [Under ECMP, a gateway kept querying a sender that it could not reach](bugs/query-to-a-lapsed-sender.md)
- [Late duplicates renewed a lease through a one-way partition](bugs/duplicates-renew-a-lease.md)
- [A clone was served before its original](bugs/clone-registers-before-the-original.md)
- [A replay reopened a flow](bugs/replay-reopens-a-flow.md)
- [A pause timed out flows whose answers had arrived](bugs/pause-times-out-flows.md)
- [A gateway that was upgraded quickly got no more flows](bugs/restarted-gateway-stays-unused.md)
- [Six ways in which steering missed its bound](bugs/slow-failover.md)
- [A lost SACK stalled a failover](bugs/lost-sack-after-failover.md)
- [A slow search when most gateways are dead](bugs/slow-search.md)
- [Stalled readers and rotated files](bugs/stalled-readers-and-rotated-files.md)
- [A host with several addresses answered from the wrong one](bugs/wrong-source-address.md)
- [Spoofed sources gained bytes, slots and memory](bugs/spoofed-sources.md)
- [A late answer under a retired key reset a healthy flow](bugs/stale-answer-under-a-retired-key.md)
- [Three faults in the placement of a new flow](bugs/placement-policy.md)
- [A starved device shard never caught up](bugs/starved-device-shard.md)
- [A window update or a RST never failed over](bugs/unanswered-segments.md)
- [A storm that never drained](bugs/storm-collapse.md)
- [Tail probes kept a gap from ever being repaired](bugs/tail-probe-livelock.md)
- [Receive offload gave a flow's datagrams to every worker](bugs/gro-mixes-lanes.md)
- [The XDP path ignored path MTUs and stripped VLAN tags](bugs/xdp-ignores-link-settings.md)
- [A restored flow ignored data from before the restart](bugs/restored-flow-ignores-older-data.md)
- [The program forwarded by a removed cache entry](bugs/xdp-stale-entry.md)
- [Resends kept discarded data from ever being repeated](bugs/reneged-data-never-resent.md)
- [Two denials doubled the queries in each round trip](bugs/denials-multiply-queries.md)
- [A device denied its neighbour's flows](bugs/neighbour-denies-a-flow.md)
