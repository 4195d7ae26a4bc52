# Journal

Each file records one decision or one bug: the problem, the options with their numbers, and the wrong guesses. Figures here are those of their time.
The [manual](../docs/README.md) has the current ones. A scenario that is no longer in `scenarios/` is in the Git history.

## Decisions

| file | question |
|---|---|
| [origin](origin.md) | What comes from the ASRP drafts, and what is our own? |
| [cost-of-corrections](cost-of-corrections.md) | What did the fixes after 0.3.0 cost in a storm? |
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
| [wire-extensions](wire-extensions.md) | How do many features extend wire version 3 without colliding? |
| [derived-sealing-key](derived-sealing-key.md) | How does a wrong key file become unable to seal a backup? |
| [epochs](epochs.md) | How are two processes with one identity ordered without comparing clocks? |
| [settled-cluster](settled-cluster.md) | When is the absence of a holder evidence that a plain flow is lost? |
| [expiring-first-bytes](expiring-first-bytes.md) | How does a paused gateway deliver no request twice? |
| [cluster-configuration](cluster-configuration.md) | How do gateways agree on one configuration without a quorum? |
| [configuration-commands](configuration-commands.md) | How do files, reloads and the API change that configuration? |
| [control-plane-owners](control-plane-owners.md) | How was the gateway's controller split? |
| [cluster-client](cluster-client.md) | How was the agent's cluster client split from its flows? |
| [failover-tables](failover-tables.md) | How does traffic leave a dead gateway within one retransmission timeout? |
| [xdp-on-real-hosts](xdp-on-real-hosts.md) | What does XDP need outside a veth? |
| [signed-moves](signed-moves.md) | How is a device's move protected from whoever recorded its handshake? |
| [waking-devices](waking-devices.md) | How does a push reach a device whose NAT admits only a dead gateway? |
| [loss-probes-without-sack](loss-probes-without-sack.md) | How do resends spare a slow link if the peer has no SACK? |
| [tun-socket-evidence](tun-socket-evidence.md) | When may the TUN agent take a socket for gone? |
| [flow-log-proofs](flow-log-proofs.md) | What can a log say about a device's address after a loss? |
| [silence-under-a-flood](silence-under-a-flood.md) | When does a silent peer count as dead, if one's own host drops frames? |
| [one-scheduler](one-scheduler.md) | How do all misses share one queue, and where did an overload's extra packets come from? |
| [plain-recovery-in-xdp](plain-recovery-in-xdp.md) | How does the XDP program recover a flow whose peer has no agent? |
| [resend-budget](resend-budget.md) | How are resends paced without letting vanished peers delay live ones? |
| [inside-steering](inside-steering.md) | Should inside endpoints choose gateways behind routers? |
| [early-address-proof](early-address-proof.md) | Can a device prove its address in its first resend? |
| [control-plane-scale](control-plane-scale.md) | What do 30,000 backends, churn and crashes cost a controller? |
| [evictions](evictions.md) | How does an operator declare a process dead at every gateway? |
| [zones](zones.md) | How do flows stay in their zone, and what does a zone's loss cost? |
| [udp](udp.md) | How do UDP and ping outlive a gateway? |
| [udp-tuple-affinity](udp-tuple-affinity.md) | How does a UDP flow get exactly one backend, with no handshake? |
| [egress-blocks](egress-blocks.md) | How do a rule's hosts change without moving a block of ports? |
| [egress-port-reuse](egress-port-reuse.md) | How is a public port reused without waiting for TIME-WAIT? |
| [stale-holder-entries](stale-holder-entries.md) | How does a payload never follow the cache entry of an earlier connection? |
| [plain-storm-queries](plain-storm-queries.md) | Where does a storm of plain flows wait, and how many queries does it need? |
| [storm-targets](storm-targets.md) | Which targets do storms between agents meet, and what limits the others? |
| [plain-site](plain-site.md) | Does a site of plain devices keep the promises at full size? |
| [udp-connection-ids](udp-connection-ids.md) | How does a DTLS or QUIC client keep its backend on another port? |
| [udp-in-xdp](udp-in-xdp.md) | How does the XDP program forward UDP, and how does it compare? |
| [service-tables](service-tables.md) | How does one host offer thousands of services? |
| [kubernetes](kubernetes.md) | How do Services and pod egress survive a gateway, with no change to pods? |
| [seeing-one-connection](seeing-one-connection.md) | How are flows listed, followed and ended without shared state? |
| [storm-regressions](storm-regressions.md) | Why had two storms with XDP become slower than in 0.3.1? |
| [starved-gateway](starved-gateway.md) | What does a gateway without enough CPU do to live flows and to the others' resets? |
| [failover-rules](failover-rules.md) | Which failover rules are still needed? |
| [manual](manual.md) | How is the manual organized, and what was left out? |

## Verification

| file | question |
|---|---|
| [checker](checker.md) | How does one checker judge the lab, many hosts and the simulator? |
| [load-generator](load-generator.md) | How is a storm generated beside the gateways under test? |
| [trunk](trunk.md) | How does the lab outrun an XDP gateway, and a network that is limited in datagrams? |
| [multi-host-lab](multi-host-lab.md) | How does one scenario run on many machines with no remote shell? |
| [suspicions](suspicions.md) | Which suspected losses show on real processes? |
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
| [storm-phases](storm-phases.md) | Where does the time of a full-size storm go? |
| [outage-benchmark](outage-benchmark.md) | How long do Linux clients stall from a fault, beside keepalived? |
| [lab-limits](lab-limits.md) | What did the lab itself add to its figures? |
| [checked-manual](checked-manual.md) | How do tests keep the manual true? |
| [release-0.4.0](release-0.4.0.md) | What did each timed run of 0.4.0 measure, beside 0.3.1 and its peers? |
| [earlier-measurements](earlier-measurements.md) | How were the figures of earlier commits measured? |
| [closing-checks](closing-checks.md) | What did fuzzing, planted faults and the last checks find in 0.4.0? |
| [startup-discovery](startup-discovery.md) | When does a starting gateway trust its configuration? |
| [cost-of-data-fixes](cost-of-data-fixes.md) | What did the fixes after 0.4.0 cost in a storm? |
| [lost-state-proofs](lost-state-proofs.md) | What can no gateway know after a loss of state? |
| [full-size-tail](full-size-tail.md) | Which packet is late in a full-size storm? |
| [worker-miss-cost](worker-miss-cost.md) | What does a worker spend on a miss with XDP? |
| [receive-thread](receive-thread.md) | What does a storm's frame cost the receive thread? |
| [plain-storm-test-bed](plain-storm-test-bed.md) | Where does a plain storm's time go on one machine? |
| [linux-client-storms](linux-client-storms.md) | Where does the time go in storms of Linux clients? |
| [socket-costs](socket-costs.md) | Where does a gateway's time go on sockets, and at twice its capacity? |
| [syn-refusals](syn-refusals.md) | How does an XDP gateway keep its goodput at twice its capacity? |
| [storm-results](storm-results.md) | What did the work on storms after 0.4.0 reach? |

## Reviews

Second readings of fixes, of the tests that they changed, and of the proofs of limits.

- [Review of the XDP program's queries across zones](reviews/zones-in-the-program.md)
- [Review of the fixes that testers made](reviews/late-fixes-of-testers.md)
- [Review of the faster miss path with XDP](reviews/xdp-misses.md)
- [Review of the speed work on the XDP program, the agent and the test bed](reviews/program-cost-agent-and-test-bed.md)
- [Review of the speed work for Linux clients](reviews/linux-client-storms.md)
- [Review of the fixes for service tags, first bytes, connection ids and UDP status](reviews/service-tags-first-bytes-and-claims.md)
- [Review of the signed list, the waits for drained gateways and the new markers](reviews/identity.md)
- [Review: service tags, the port file of `serve`, the containers' sets and saved members](reviews/service-tags-port-files-and-saved-members.md)
- [Review of the fixes for relays, source affinity, connection ids and UDP tables](reviews/udp-relays-and-connection-ids.md)
- [Review of the TUN agent's fixes after 0.4.0](reviews/tun-agent.md)
- [Review of the fixes for the admin API, flow listings, the flow log, limits and keys](reviews/operator-tools.md)
- [Review of the fixes for late heartbeats, `Queued` and duplicate ACKs](reviews/late-heartbeats-and-queued-flows.md)
- [Review of the Kubernetes fixes](reviews/kubernetes.md)
- [Review of the fixes for first bytes, readiness, UDP port reuse and health](reviews/first-bytes-readiness-and-health.md)
- [Review of the fixes to the cluster configuration](reviews/configuration.md)

## Bugs

[Known issues](../docs/known-issues.md) lists those that are still open.

- [An unregistered predecessor followed a jump of the cluster time](bugs/predecessor-follows-a-jump-during-discovery.md)
- [A fenced successor's flows wait for their reset (open)](bugs/fenced-successors-flows-wait-for-their-reset.md)
- [A copied flow log hides a power loss (open)](bugs/copied-flow-log-hides-a-power-loss.md)
- [With XDP, one packet caused queries without end](bugs/returned-miss-is-parked-forever.md)
- [With XDP, a FIN or RST overtook the data of a missed flow](bugs/fin-overtakes-an-admitted-miss.md)
- [The flow log holds a handshake that never completed (open)](bugs/flow-log-holds-unfinished-handshakes.md)
- [A delayed request was repeated every time](bugs/delayed-request-is-always-repeated.md)
- [A waiting gateway logged nothing, and advised the eviction of a running peer](bugs/waiting-gateway-is-silent-and-names-a-running-peer.md)
- [A flow slept through an `Unreachable` that followed `Queued`](bugs/unreachable-after-queued.md)
- [`status` omitted a backend that only a peer hears](bugs/status-omits-an-unheard-backend.md)
- [A stale endpoint ended a drained gateway's wait](bugs/stale-endpoint-ends-a-drained-gateways-wait.md)
- [Each burst of a client with a changed connection id lost all but 16 packets](bugs/search-drops-each-burst.md)
- [An egress rule could assign a subnet's broadcast address](bugs/rule-assigns-a-broadcast-address.md)
- [A backend that returned to 0.4.0 took service tags for lifetimes](bugs/rollback-takes-service-tags-for-lifetimes.md)
- [A restart with an old key file revived a retired secret](bugs/restart-revives-a-retired-secret.md)
- [A restarted agent repeated first bytes before a distant server could answer](bugs/restart-forgets-a-distant-server.md)
- [A provisional claim of a connection id outlived its owner's return](bugs/provisional-claim-outlives-its-owners-return.md)
- [A late UDP reply reached the next socket on its port](bugs/late-udp-reply-reaches-the-next-socket.md)
- [The egress status omitted UDP and ping](bugs/egress-status-omits-udp.md)
- [A cookie server that aborts reads a request twice](bugs/cookie-server-that-aborts-reads-twice.md)
- [A closed connection can keep its set element for days (open)](bugs/data-after-a-fin-keeps-a-set-element.md)
- [A wider ephemeral range bypassed the egress rule](bugs/wider-port-range-bypasses-egress.md)
- [The peer of a container's vanished socket got no reset](bugs/vanished-container-socket-resets-no-peer.md)
- [Cut links to unrelated hosts blocked all new UDP flows](bugs/unrelated-hosts-block-new-udp-flows.md)
- [UDP tables evicted live flows below their limits](bugs/udp-tables-evict-live-flows.md)
- [UDP `serve` delivers a reply to another client](bugs/udp-serve-delivers-to-another-client.md)
- [A kernel tunnel's packets left with unfinished checksums](bugs/tunnel-packets-have-unfinished-checksums.md)
- [`trace` printed nothing for the flows of an egress rule](bugs/trace-omits-egress-flows.md)
- [A stopping endpoint never sent a withheld RST](bugs/stopping-endpoint-drops-a-withheld-reset.md)
- [A start forked the configuration, or a late copy undid it](bugs/start-forks-the-configuration.md)
- [A stale gateway gave out a live tuple, and served a revoked backend](bugs/stale-start-shares-tuples-and-serves-revoked-backends.md)
- [A stale gateway ended a backend whose revocation was lifted](bugs/stale-gateway-enforces-a-lifted-revocation.md)
- [A backend that carried UDP lost closed sockets' responses in an outage](bugs/split-segments-lose-responses.md)
- [`source-affinity` ignored a backend that only peers heard](bugs/source-affinity-ignores-an-unheard-backend.md)
- [A slow link loses every long fragmented datagram](bugs/slow-link-loses-fragmented-datagrams.md)
- [`flows --service green --close` reset the connections of `blue`](bugs/service-filter-closes-another-service.md)
- [`serve` stayed healthy without its name server, and took no connection](bugs/serve-stays-healthy-without-its-name-server.md)
- [A second upgrade restored the configuration from before the rollback](bugs/second-upgrade-restores-a-stale-configuration.md)
- [The search for a listener repeats its backends](bugs/search-for-a-listener-repeats-backends.md)
- [A routed prefix dropped ESP, GRE, SCTP and UDP to port 65535](bugs/routed-prefix-drops-other-protocols.md)
- [After a rolling restart with a silent endpoint, no retired entry is released](bugs/rolling-restart-stops-releases.md)
- [A revoked backend got datagrams during a gateway's discovery](bugs/revoked-backend-gets-datagrams-during-the-discovery.md)
- [Retired entries ignored protocols](bugs/retired-entries-ignore-protocols.md)
- [Retired entries filled the size limit, and blocked a resolution](bugs/retired-entries-block-a-resolution.md)
- [A gateway that restarted behind a partition shared public tuples](bugs/restarted-seed-shares-a-tuple.md)
- [A restarted agent misattributes UDP flows](bugs/restart-misattributes-udp-flows.md)
- [After a restart of all gateways, an older process fenced its successor](bugs/restart-loses-the-cluster-time.md)
- [A restart kept a route that the arguments had lost](bugs/restart-keeps-a-removed-route.md)
- [A TUN agent's restart during a gateway's pause repeated requests](bugs/restart-forgets-the-deadline-of-first-bytes.md)
- [A restart gave `ENETUNREACH` to sockets with an error queue](bugs/restart-fails-sockets-with-recverr.md)
- [A reset order also reset the flows of a later route](bugs/reset-order-ends-a-later-routes-flows.md)
- [`credential renew` rewrote only some files](bugs/renewal-rewrites-some-credentials.md)
- [The flow of a removed container resent for ever](bugs/removed-container-resends-for-ever.md)
- [A removed container's flows held their egress ports for two hours](bugs/removed-container-holds-egress-ports.md)
- [A reload made a retired cluster secret the active one again](bugs/reload-reactivates-a-retired-secret.md)
- [A reload merged part of a file, and recorded all of it](bugs/reload-merges-part-of-a-file.md)
- [A relayed UDP flow reopened at another backend](bugs/relayed-udp-flow-reopens-at-another-backend.md)
- [Rechecks left clients at the wrong backend](bugs/rechecks-leave-clients-at-the-wrong-backend.md)
- [A new gateway became ready without a backend that was only slow](bugs/ready-gateway-lacks-a-slow-backend.md)
- [A queued flow slept through a lost ACK](bugs/queued-flow-sleeps-through-a-lost-ack.md)
- [`PUT /config` without `If-Match` removed revocations](bugs/put-config-removes-revocations.md)
- [After a power loss, `flow-log` could name an earlier flow as `held`](bugs/power-loss-names-an-earlier-flow.md)
- [A dry run of a 56 kB file stalled every flow](bugs/ports-multiply-allowed-sources.md)
- [New connections stall a `serve` with over 14,000 flows](bugs/port-scans-stall-serve.md)
- [A payload can reach the former holder of its tuple](bugs/payload-reaches-a-tuples-former-holder.md)
- [Both sides of a partition gave out one public tuple](bugs/partition-shares-a-tuple.md)
- [Paced heartbeats delayed ordinary recoveries](bugs/paced-heartbeats-delay-ordinary-recoveries.md)
- [An outage stranded the end of a response](bugs/outage-strands-the-end-of-a-response.md)
- [A new `DatagramSocket` receives the datagrams of a dropped one](bugs/new-datagram-socket-inherits-mappings.md)
- [The host's NAT forgot a half-closed flow, and its response was lost](bugs/nat-forgets-a-half-closed-flow.md)
- [`config show` merged entries beyond the limits of a file](bugs/merged-table-exceeds-the-limit.md)
- [An egress rule with IPv4-mapped prefixes never matched](bugs/mapped-egress-rule-never-matches.md)
- [Any local user could change the cluster](bugs/local-user-changes-the-cluster.md)
- [Limits were kept for each address and port](bugs/limits-count-for-each-address.md)
- [A late `ended` line closed the next connection on its tuple](bugs/late-report-closes-the-next-flow.md)
- [A host that returned after a reset order kept its flows](bugs/late-host-misses-a-reset-order.md)
- [One short pause of a gateway made a busy server execute requests twice](bugs/late-copy-of-first-bytes-repeats-a-request.md)
- [Watches outlived the API server's host, and a new leader undid changes](bugs/kubernetes-watches-outlive-the-api-server.md)
- [Connections on a retired egress address lost the server's FIN](bugs/kubernetes-retired-address-loses-the-servers-fin.md)
- [A pod's closed socket lost its data in an agent's outage of 110 s](bugs/kubernetes-pods-closed-socket-loses-its-data.md)
- [A pod behind a shared device inherited a deleted pod's egress rule](bugs/kubernetes-pod-behind-a-shared-device-inherits-a-rule.md)
- [A Service's edit that the gateways could not take showed no cause](bugs/kubernetes-pending-edit-shows-no-cause.md)
- [A full egress rule never gave a new node ports](bugs/kubernetes-full-egress-rule-never-recovers.md)
- [A firewall's reload resets egress connections (open)](bugs/kubernetes-firewall-reload-resets-egress.md)
- [A pod with an egress rule no longer reached a Service's external address](bugs/kubernetes-egress-rule-takes-the-pool.md)
- [An egress rule ignored every destination in `nodeSubnet`](bugs/kubernetes-egress-rule-ignores-the-node-subnet.md)
- [An egress rule dropped an unanswered flow that began before it](bugs/kubernetes-egress-rule-drops-an-earlier-flow.md)
- [The controller adopted an edited address](bugs/kubernetes-controller-adopts-an-edited-address.md)
- [Connections of a deleted pod, a removed rule or a dead node got no reset](bugs/kubernetes-connections-end-without-a-reset.md)
- [A killed `connect` ends new connections with a clean EOF](bugs/killed-connect-sends-a-clean-eof.md)
- [A key change discarded the saved configuration](bugs/key-change-discards-the-saved-configuration.md)
- [`?dry_run=true` was ignored by routes that have no dry run](bugs/ignored-dry-run-parameter.md)
- [A host's socket was taken for that of a container's flow](bugs/host-socket-ends-a-containers-flow.md)
- [Faults of the backend's host reset a healthy server's connections](bugs/host-faults-fail-a-health-check.md)
- [`--if-match` refused the version that `config history` printed](bugs/history-prints-a-refused-version.md)
- [A flow's handle disclosed its session id](bugs/handle-discloses-session-id.md)
- [A full accept queue leaks no flow](bugs/full-accept-queue-leaks-no-flow.md)
- [After a fork, a reload that took an edit back changed nothing](bugs/fork-forgets-a-files-edit.md)
- [The flow log named the wrong backend after a handover](bugs/flow-log-misses-a-handover.md)
- [`flow-log` answered `held` for ended plain connections and UDP flows](bugs/flow-log-holds-ended-flows.md)
- [`explain` contradicted the gateway](bugs/explain-contradicts-the-gateway.md)
- [An eviction did not end the wait for a gateway that was never heard](bugs/eviction-ends-no-wait-for-an-unheard-gateway.md)
- [Duplicate ACKs postponed the resend of a lost push](bugs/duplicate-acks-postpone-a-lost-push.md)
- [Dry runs omitted flows](bugs/dry-runs-omit-flows.md)
- [A gateway's drain moved the sources of a backend that another gateway could not reach](bugs/drain-moves-sources-of-a-missing-backend.md)
- [The documented firewall holds spread fragments](bugs/documented-firewall-holds-fragments.md)
- [A DNS answer reaches another socket](bugs/dns-answer-reaches-another-socket.md)
- [A flap of the device resets a container's idle flow at the server's next push](bugs/device-flap-resets-container-flows.md)
- [A default route sent containers around their egress rule](bugs/default-route-skips-containers.md)
- [A cut-off gateway answered `/ready` with 200, and a connected one could miss `READY=1`](bugs/cut-off-gateway-answers-ready.md)
- [A shortage of CPU sustained itself through heartbeats](bugs/cpu-shortage-sustains-itself.md)
- [The table for containers takes established connections that were not tracked](bugs/container-table-takes-untracked-connections.md)
- [The table for containers broke hosts that 0.4.0 had left alone](bugs/container-table-takes-other-traffic.md)
- [Connections stay on an unhealthy backend despite `--on-unhealthy reset`](bugs/connections-stay-on-an-unhealthy-backend.md)
- [A connection reached the service that had taken its port](bugs/connection-reaches-the-service-that-took-its-port.md)
- [A connection id on a reused port stayed at the wrong backend](bugs/connection-id-stays-at-the-wrong-backend.md)
- [A conflict ended the losing side's UDP flows](bugs/conflict-ends-udp-flows.md)
- [`config apply` refused the output of `config show`](bugs/config-show-exceeds-the-file-limit.md)
- [`flows --close` succeeded although a backend's flows survived](bugs/close-misses-an-unheard-backend.md)
- [`gateway cleanup` did nothing if the plain device was gone](bugs/cleanup-needs-the-plain-device.md)
- [FRR kept announcing a gateway that had stopped cleanly](bugs/clean-stop-kills-the-watchdog.md)
- [A changed MAC address is announced up to 5 s late](bugs/changed-mac-address-is-announced-late.md)
- [A change blocked the control thread for a time quadratic in the egress rules](bugs/change-blocks-the-control-thread.md)
- [A sender with a captured segment can give a device its gateway list (open)](bugs/captured-segment-gives-a-device-a-gateway-list.md)
- [A gateway with a full disk forwarded UDP flows without a record](bugs/blocked-log-omits-udp-flows.md)
- [`PUT /config` took the body `[[]]` for a configuration without services](bugs/array-removes-every-service.md)
- [A service that a restart adds serves before its first check](bugs/added-service-serves-before-its-first-check.md)
- [Abandoned connects filled a block of ports](bugs/abandoned-connects-hold-egress-ports.md)
- [The audit misses some resets of a restarted device](bugs/audit-misses-resets-of-a-restarted-device.md)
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
- [Abandoned reloads queued without bound](bugs/abandoned-reloads-queue.md)
- [A restricted service broke established flows at their next migration](bugs/access-reload-breaks-migrations.md)
- [A backend with `anycast` could not reach devices that use seeds](bugs/anycast-backend-misses-steering-devices.md)
- [A backend with `anycast` was registered and carried nothing](bugs/anycast-backend-sends-from-another-source.md)
- [Path MTU errors about the anycast address reached another gateway](bugs/anycast-path-mtu-errors-reach-another-gateway.md)
- [Crashes of other backends prevented the resets of lost plain flows](bugs/backend-churn-prevents-plain-resets.md)
- [A backend's TIME-WAIT sockets filled the pool](bugs/backend-time-wait-filled-the-pool.md)
- [Bad endpoint arguments exited with 1](bugs/bad-arguments-exit-with-1.md)
- [The example router refused a recovered gateway for minutes](bugs/bird-router-refuses-recovered-gateway.md)
- [One bit error reset a live flow with XDP](bugs/bit-error-resets-flow-with-xdp.md)
- [A file that could not be read stopped every connection](bugs/blocked-file-stops-an-endpoint.md)
- [A moved log directory, or one full disk under ECMP, blocked new connections](bugs/blocked-flow-log-blocks-the-cluster.md)
- [A socket bound to the device broke when the device was restored](bugs/bound-socket-broke-with-restored-device.md)
- [A busy runtime starved the library's endpoint](bugs/busy-runtime-starves-the-endpoint.md)
- [A restart with `anycast` added or removed lost a device's flows](bugs/changed-anycast-setting-breaks-flows.md)
- [A changed route gave two flows one public tuple](bugs/changed-route-shares-public-tuples.md)
- [A clone fenced the original that had kept running](bugs/clone-wins-after-a-partition.md)
- [`Endpoint::close` succeeded after written data was lost](bugs/close-succeeds-after-a-lost-write.md)
- [`connect` dropped the request of a client that had closed in order](bugs/closed-request-dropped-by-connect.md)
- [A lost plain flow gets no RST from a cold gateway](bugs/cold-gateway-resets-no-plain-flow.md)
- [A connection reached the listener of another service](bugs/connection-reaches-another-service.md)
- [A connection tracking zone ended flows through the host's NAT](bugs/conntrack-zone-ended-translated-flows.md)
- [A cookie flow echoed one timestamp for ever](bugs/cookie-flow-echoed-stale-timestamp.md)
- [An IPv6 flow that was accepted by SYN cookie resent only the tail of a segment](bugs/cookie-flow-resent-only-its-tail.md)
- [A gateway's death broke a new flow to a server that uses SYN cookies](bugs/cookie-server-lacks-the-final-ack.md)
- [A cookie's flow was reset after a change of algorithm](bugs/cookie-threshold-of-another-hash.md)
- [A credential could be obtained only from a configured gateway](bugs/credential-needs-a-seed.md)
- [`credential issue --force` replaced the key file](bugs/credential-replaces-the-key-file.md)
- [Data without timestamps was dropped](bugs/data-without-timestamps-is-dropped.md)
- [A dead gateway stayed a member for good](bugs/dead-gateway-stays-a-member.md)
- [Dead neighbours filled a gateway's send buffer](bugs/dead-neighbours-fill-the-send-buffer.md)
- [A default route failed netfilter's reverse-path filter](bugs/default-route-failed-netfilter-reverse-path.md)
- [A default route took another tunnel's prefixes](bugs/default-route-took-other-tunnels-prefixes.md)
- [A device behind a NAT sent no keepalives](bugs/device-stops-its-keepalives.md)
- [A group in `drained_endpoints` still got connections](bugs/drained-group-gets-connections.md)
- [A device behind a NAT leaked its duplicate handshakes](bugs/duplicate-handshakes-leak.md)
- [An egress rule and the pool gave two flows one tuple](bugs/egress-rule-overlaps-the-pool.md)
- [One destination's full port range made a host refuse all others](bugs/exhausted-destination-refuses-others.md)
- [`explain` differed from what the gateway does](bugs/explain-differs-from-the-gateway.md)
- [A key rotation reset the flows of an agent that could not write its state file](bugs/failed-rewrite-reset-established-flows.md)
- [A stateful firewall dropped the agent's resets](bugs/firewall-drops-the-agents-resets.md)
- [`flow-log` named the wrong host, or denied an open flow](bugs/flow-log-names-the-wrong-holder.md)
- [A full accept queue timed out established clients](bugs/full-accept-queue-times-out-clients.md)
- [A full buffer budget stalled a Linux sender after the reader had resumed](bugs/full-budget-stalls-a-linux-sender.md)
- [A full disk stopped retention for good](bugs/full-disk-stops-retention.md)
- [A gateway with many workers exceeded the soft limit of open files](bugs/gateway-exceeds-its-file-limit.md)
- [A backend and a partitioned gateway forgot each other](bugs/gateway-stops-challenging.md)
- [Two gateways of one host took each other's routes](bugs/gateways-of-one-host-displace-their-routes.md)
- [Generic XDP took a batch of datagrams for one](bugs/generic-xdp-merges-datagrams.md)
- [Forged SYNs filled the limits of real clients](bugs/half-open-flows-fill-limits.md)
- [A backend lost the path to idle devices](bugs/holder-loses-the-path-to-a-device.md)
- [A large cache aborted a gateway with plain peers](bugs/holder-table-aborts-the-start.md)
- [A gateway with a hung worker stayed ready](bugs/hung-worker-stays-ready.md)
- [An idle device lost a cluster that was replaced between two refreshes](bugs/idle-device-loses-replaced-cluster.md)
- [Idle flows did not migrate after a change of path](bugs/idle-flows-miss-a-change-of-path.md)
- [Idle clients blocked the agent's query socket](bugs/idle-query-clients-blocked-lookups.md)
- [A revoked group's host could still send](bugs/invalid-credential-still-sends.md)
- [An isolated gateway became ready again](bugs/isolated-gateway-becomes-ready.md)
- [The agent's keepalives expired the host's tracking entry](bugs/keepalives-expire-tracking-entries.md)
- [A kernel without timestamps accepted stale bytes](bugs/kernel-without-timestamps-accepts-stale-bytes.md)
- [The last resets of an endpoint were lost at gateways without their sessions](bugs/last-resets-need-a-query.md)
- [Above a 4.2 s round trip a device got no gateway list](bugs/long-round-trip-gets-no-list.md)
- [A longer route throttled recovery to 25 flows a second](bugs/longer-route-throttles-recovery.md)
- [One loopback DNS answer stranded an endpoint](bugs/loopback-answer-strands-an-endpoint.md)
- [A backend that lost its address was fenced for good](bugs/lost-address-fences-a-live-backend.md)
- [A last ACK that was lost at a move reset the backend's socket](bugs/lost-last-ack-at-a-move.md)
- [Migration never completed on a slow link](bugs/migration-livelock-on-a-slow-link.md)
- [`max_age = "1y 6M"` deleted logs six months early](bugs/months-read-as-minutes.md)
- [A move to a network with NAT64 broke every flow](bugs/move-to-nat64-breaks-flows.md)
- [Narrower egress destinations stalled flows](bugs/narrowed-destinations-stall-flows.md)
- [One nearby connection made a host refuse distant ones](bugs/nearby-connection-limits-distant-ones.md)
- [A new service captures the egress flows to its IP address](bugs/new-service-captures-egress-flows.md)
- [An old process raised its counter above its successor's](bugs/old-process-raises-its-counter.md)
- [One pause made a host refuse its own connections](bugs/one-pause-starts-the-connect-limit.md)
- [New connections delay the recoveries of a burst](bugs/overload-delays-recoveries.md)
- [Gateways dropped legal packets of plain peers](bugs/oversized-plain-segments-dropped.md)
- [A gateway that missed a backend refused connections](bugs/partial-directory-refuses-connections.md)
- [One endpoint that could not reach one gateway prevented every reset of a lost plain flow](bugs/partial-endpoint-prevents-plain-resets.md)
- [A gateway without its peers reset the plain flows of a new backend](bugs/partitioned-gateway-resets-plain-flows.md)
- [A paused gateway sent stale plain segments](bugs/paused-gateway-sends-stale-plain-segments.md)
- [Restarted gateways used unhealthy backends, and broke source affinity](bugs/placement-by-a-filling-directory.md)
- [A plain client on the only backend's host got no RST](bugs/plain-client-on-backend-host-hangs.md)
- [A gateway without its plain routes stayed ready](bugs/plain-device-loses-its-routes.md)
- [Plain flows stalled at a gateway that could receive but not send](bugs/plain-flow-follows-a-gateway-that-cannot-send.md)
- [An anycast backend's plain segments were not relayed](bugs/plain-frames-are-not-relayed.md)
- [An outbound plain flow ignored the gateway's path MTU](bugs/plain-server-mss-not-clamped.md)
- [A gateway that missed a new cluster secret became ready](bugs/previous-secret-is-never-rejected.md)
- [A proxy discarded bytes that it had acknowledged](bugs/proxy-discards-acknowledged-bytes.md)
- [A dead gateway delays idle devices](bugs/push-waits-after-a-gateways-death.md)
- [Rare fault schedules miss a bound of two seconds](bugs/rare-schedules-are-late.md)
- [Flows to plain servers hung after a restart with another inner address](bugs/reissued-address-stalled-egress-flows.md)
- [A reload or restart lifted the connection limit](bugs/reload-lifts-connection-limit.md)
- [`pumice reload` missed the gateway, or reported a file that was not read](bugs/reload-misses-the-gateway.md)
- [Removing a service lifted its `allowed_sources`](bugs/removed-service-lifts-allowed-sources.md)
- [A replaced IPv6 route counted as repaired](bugs/replaced-route-was-not-restored.md)
- [A replayed SYN with other options hung its flow](bugs/replayed-syn-gets-other-options.md)
- [Resends filled a slow link until its flows timed out](bugs/resends-collapse-a-slow-link.md)
- [Resends never found the few gateways that reached a backend](bugs/resends-miss-the-reachable-gateway.md)
- [A restart reset the clients that had a SYN cookie](bugs/restart-forgets-syn-cookies.md)
- [A restart reset connections that waited for the accept queue](bugs/restart-resets-unaccepted-connections.md)
- [A restart stalled flows behind a zero window and at a deferring server](bugs/restart-stalls-silent-sockets.md)
- [A gateway that restarted with another egress rule stalled flows](bugs/restart-with-another-egress-rule.md)
- [Restarted gateways miss the takeover of a crashed backend's address](bugs/restarted-gateways-miss-a-takeover.md)
- [A restored plain flow claimed another backend's connection](bugs/restored-flow-claims-a-later-connection.md)
- [A restored half-closed flow dropped all its new data](bugs/restored-flow-suppresses-new-data.md)
- [After a restart, a socket's keepalives never failed over](bugs/restored-keepalives-never-fail-over.md)
- [A restored snapshot ran a replayed request twice](bugs/restored-snapshot-accepts-a-replay.md)
- [A resumed gateway sent to an address whose lease had ended](bugs/resumed-gateway-sends-after-the-lease.md)
- [`key retire` missed an endpoint that only a dead gateway had heard](bugs/retire-misses-a-dead-peers-endpoint.md)
- [A flow with a retired key learns late of its backend's departure](bugs/retired-key-delays-a-reset.md)
- [A device's retries kept a broken NAT entry alive](bugs/retries-keep-a-broken-nat-entry.md)
- [A reused port left a stale slot, which displaced the live flow](bugs/reused-port-leaves-a-stale-slot.md)
- [A device at a reused port reset another device's flows](bugs/reused-port-resets-flows.md)
- [The peers of a revoked group got no reset from restarted gateways](bugs/revoked-group-resets-no-peer.md)
- [A rotation of the cluster secret reset each source's quota](bugs/rotation-resets-source-quota.md)
- [A `--route` captured a gateway that the agent learned later](bugs/route-captured-learned-gateway.md)
- [A `--route` shadowed the host's static route](bugs/route-shadowed-static-route.md)
- [Routes kept the inner address of an earlier start](bugs/routes-kept-former-inner-address.md)
- [Moving the policy rules reset the host's own connections](bugs/rule-move-reset-host-connections.md)
- [A runtime's shutdown ended truncated streams in order](bugs/runtime-shutdown-ends-streams-in-order.md)
- [Key commands replaced a symbolic link](bugs/secret-replaces-a-symbolic-link.md)
- [A seed's short list erased the gateways that worked](bugs/seed-erases-gateway-list.md)
- [`serve` reset an established flow whose final ACK was late](bugs/serve-abandons-a-slow-handshake.md)
- [`serve` connected to itself](bugs/serve-connects-to-itself.md)
- [`serve` missed its server's second address, and a header of its health check](bugs/serve-misses-its-server.md)
- [A reload with another service name broke plain flows](bugs/service-rename-breaks-plain-flows.md)
- [Silent name servers delayed an agent's restart](bugs/silent-name-server-delays-the-start.md)
- [A slow reader behind a proxy looked stalled](bugs/slow-reader-looks-stalled.md)
- [Gateways refused connections to a backend whose server was 70 ms away](bugs/slow-server-draws-overload-refusals.md)
- [A stale holder entry kept a tuple at a former backend](bugs/stale-holder-of-another-service.md)
- [The agent trusted any state file](bugs/state-file-of-another-user.md)
- [`status` counted the flows of a dead backend](bugs/status-counts-flows-of-the-dead.md)
- [`status` and `config check --cluster` missed differing key files](bugs/status-misses-differing-key-files.md)
- [A stopping TUN agent lost its last resets](bugs/stopping-agent-loses-its-resets.md)
- [The lab divided a storm's cost by too few flows](bugs/storm-cost-of-overlapping-bursts.md)
- [All survivors withdrew when most backends died](bugs/survivors-withdraw-together.md)
- [A SYN that the kernel dropped leaked its handshake](bugs/unanswered-syn-leaks-its-handshake.md)
- [One unreadable file stopped retention](bugs/unreadable-file-stops-retention.md)
- [An unusable renewed credential was ignored silently](bugs/unusable-credential-is-not-logged.md)
- [The connection that `serve` keeps for a late handshake blocked or misled its server](bugs/unused-connection-harms-the-server.md)
- [A gateway with an old key file opened flows that were then lost](bugs/unverified-key-loses-flows.md)
- [A socket that vanished left its peer waiting](bugs/vanished-socket-resets-no-peer.md)
- [A widened port range stayed exhausted](bugs/widened-port-range-stays-exhausted.md)
- [A window update ended an idle flow, and a restart lost one](bugs/window-update-ends-an-idle-flow.md)
- [A dropped write half sent nothing, and `try_read` lost a wake-up](bugs/write-half-ends-nothing.md)
- [A dropped write half reset a connection that was still being read](bugs/write-half-resets-a-reader.md)
- [Endpoints exited with the wrong status, or late](bugs/wrong-exit-statuses-of-endpoints.md)
- [An XDP gateway kept every idle neighbour in the kernel's table](bugs/xdp-keeps-idle-neighbours.md)
- [The XDP program's routes differed from the kernel's](bugs/xdp-routes-differ-from-the-kernel.md)
- [A device's second idle flow lost its NAT mapping](bugs/younger-idle-flow-loses-its-mapping.md)
- [Added timestamps split the segments of an accepting kernel](bugs/added-timestamps-split-segments.md)
- [Added timestamps stalled a request to a server that defers accept](bugs/added-timestamps-stalled-deferred-accept.md)
- [A process whose clock was set back resets its predecessor's flows late](bugs/clock-step-delays-a-predecessors-resets.md)
- [A checksum beside a flow log made every query fail](bugs/companion-file-fails-a-flow-log-query.md)
- [`pumice reload` had the wrong status after a confirmed reload](bugs/confirmed-reload-has-the-wrong-status.md)
- [An IPv6 default route skipped its own address rule](bugs/default-route-skipped-its-address-rule.md)
- [A reload just after its start made a gateway believe a wrong key](bugs/early-reload-confirms-a-wrong-key.md)
- [`credential issue --force` refused outputs that the release wrote](bugs/forced-credential-is-refused.md)
- [Sockets on a former inner address were never reset](bugs/former-address-sockets-hung.md)
- [Gateways without endpoints withdrew their route for good](bugs/gateways-without-endpoints-withdraw-for-good.md)
- [A device with a DNS name did not know its address under `bindv6only`](bugs/ipv6-only-default-hides-the-local-address.md)
- [A test of refused frames raced the refresh of the routes](bugs/link-test-races-the-route-refresh.md)
- [Pushes waited for a keepalive after an outage had changed the port](bugs/port-change-delays-pushes.md)
- [A device left a working port, and kept a blocked one](bugs/port-change-misjudges-silence.md)
- [A rebooted device's former flows are reset late](bugs/rebooted-device-resets-late.md)
- [`flow-log` missed a device's return to a former address](bugs/returned-device-has-the-wrong-address.md)
- [A flow on a slow path moved one segment for each timeout](bugs/slow-path-crawls-after-a-lost-flight.md)
- [A group-writable state file kept the agent from starting](bugs/state-file-mode-prevented-start.md)
- [A gateway refused flow log settings that the release had run with](bugs/stored-flow-log-settings-are-refused.md)
- [A key was retired while the state file still needed it](bugs/unsaved-backup-lost-its-key.md)
- [A late final ACK hid from `serve` that an unused connection blocked its server](bugs/late-final-ack-hides-a-blocked-server.md)
- [One unanswered SYN made a gateway refuse the next](bugs/syn-pause-outlasts-the-next-syn.md)
- [Seven vanished clients made `serve` refuse every later one](bugs/unused-connections-fill-the-accept-queue.md)
- [A SYN that another gateway had answered counted as overload](bugs/answered-syn-counts-as-a-timeout.md)
- [An anycast backend stayed at a gateway that could not send](bugs/anycast-backend-stays-at-a-gateway-that-cannot-send.md)
- [An endpoint with `anycast` on a gateway's host lost its flows with that gateway](bugs/anycast-endpoint-on-a-gateways-host.md)
- [The flow log named an address that a device had left while the log was blocked](bugs/blocked-log-names-a-former-address.md)
- [`serve` reset an established flow whose server was busy or restarting](bugs/busy-server-resets-a-late-handshake.md)
- [A closed socket lost its data in an outage shorter than `user_timeout`](bugs/closed-socket-loses-its-data-in-an-outage.md)
- [`connect` reset its clients while handshakes were slow](bugs/connect-resets-shed-connections.md)
- [One damaged bit of a state file reset every flow](bugs/damaged-identity-resets-every-flow.md)
- [A dead backend raised the missing key alert after a rotation](bugs/dead-backend-raises-the-missing-key-alert.md)
- [Dead gateways on its own link throttled an endpoint](bugs/dead-gateways-throttle-an-endpoint.md)
- [One delayed probe suspended a flow's resends until it timed out](bugs/delayed-probe-suspends-resends.md)
- [A denial waited for the membership](bugs/denial-waits-for-the-membership.md)
- [A full accept queue made gateways refuse connections](bugs/dropped-syns-count-as-overload.md)
- [Each relay waited for a silence of its own](bugs/each-relay-waits-for-a-silence.md)
- [An early socket check discarded a response that the agent still had](bugs/early-check-discards-the-last-segment.md)
- [A gateway on the fallback key was misreported, and could not complete a rotation](bugs/fallback-key-is-misreported.md)
- [A flow leaves the only gateway that its search has found](bugs/flow-leaves-the-gateway-that-a-search-found.md)
- [Three uploads hung in a test of late readers](bugs/forks-stall-the-endpoints-of-tests.md)
- [A gateway that started without the inside network was ready](bugs/gateway-that-starts-isolated-is-ready.md)
- [A gateway with one endpoint and no peer stayed ready](bugs/gateway-with-one-endpoint-stays-ready.md)
- [A gateway without its anycast address stayed ready](bugs/gateway-without-its-anycast-address-stays-ready.md)
- [Gateways answered each other's replies without end](bugs/gateways-answer-each-others-replies.md)
- [Gateways without `peers` that shared endpoints never refused a connection](bugs/gateways-without-peers-never-refuse.md)
- [A group's host neither served nor exited after a change of its address](bugs/group-host-with-a-new-address-never-returns.md)
- [A guess at a silent gateway took a whole backoff interval](bugs/guess-takes-a-whole-backoff.md)
- [A guessed reset ended a socket's tracking entry, and the socket hung](bugs/guessed-reset-closes-the-tracking-entry.md)
- [A half-open flow kept a backup that no gateway could open](bugs/half-open-flow-keeps-a-wrong-keys-backup.md)
- [SIGHUP left the anycast route announced](bugs/hangup-leaves-the-route-announced.md)
- [An IPv4-mapped prefix matched nothing](bugs/ipv4-mapped-prefix-matches-nothing.md)
- [Routers used an isolated gateway beside the last healthy one](bugs/isolated-gateway-ties-with-the-last-one.md)
- [The rotation after a leak could activate a leaked key](bugs/leaked-inactive-key-is-activated.md)
- [A reload of long prefix lists blocked the controller](bugs/long-prefix-lists-block-a-reload.md)
- [A loss probe's answer displaced the segment that it had shown to be lost](bugs/loss-probe-displaces-the-lost-segment.md)
- [After a move to a longer route, a device refused its own connections](bugs/move-keeps-the-handshake-baseline.md)
- [A moved service blocked the migrations of its flows](bugs/moved-service-blocks-migrations.md)
- [A blocked writer behind a NAT never learned that its peer was dead](bugs/nat-probe-hides-a-dead-peer.md)
- [Only one of a device's stalled downloads was probed](bugs/only-one-stalled-download-is-probed.md)
- [Queries waited behind other flows' lost ones](bugs/queries-wait-behind-lost-ones.md)
- [`Queued` turned the time spent on dead gateways into a backoff](bugs/queued-after-dead-gateways.md)
- [A briefly queued SYN waits until its refusal would be due](bugs/queued-syn-waits-for-its-refusal.md)
- [Plain flows hung after a restart without their service](bugs/reissued-services-stall-plain-flows.md)
- [Relays missed the few gateways that reached a backend](bugs/relays-miss-the-reachable-gateway.md)
- [Moving or removing a service address stalled its plain flows](bugs/removed-service-stalls-plain-flows.md)
- [A rename missed the flows on a backend's former port](bugs/rename-misses-flows-on-a-former-port.md)
- [Correcting a key file lost the flows that were sealed with the wrong one](bugs/replaced-key-loses-flows.md)
- [Replays drew flows to a dead gateway](bugs/replays-draw-flows-to-a-dead-gateway.md)
- [A request joined the backoff of a keepalive](bugs/request-joins-a-keepalives-backoff.md)
- [A restart applied a change that a reload refuses](bugs/restart-applies-a-refused-change.md)
- [A restarted agent refused connections, or waited for its weight file](bugs/restarted-agent-offers-nothing.md)
- [A restarted device left no list watch](bugs/restarted-device-leaves-no-watch.md)
- [Flows under a retired key were lost with the only gateway that had it](bugs/retired-key-flows-are-not-resealed.md)
- [Behind routers, other gateways' connections starved a slow gateway's flows](bugs/return-traffic-starves-a-slow-gateway.md)
- [A rollback stalled the flows of a host without TCP timestamps](bugs/rollback-stalls-added-timestamps.md)
- [`serve` refused the clients of a full accept queue](bugs/serve-refuses-for-a-full-accept-queue.md)
- [A slow log disk stopped all forwarding](bugs/slow-log-disk-stops-forwarding.md)
- [A first gateway that started slowly was never ready](bugs/slow-start-skips-readiness.md)
- [Behind a NAT, resends still filled a slow link](bugs/stall-probes-end-a-slow-path.md)
- [A steering peer followed an anycast endpoint to a one-way gateway](bugs/steering-peer-follows-a-one-way-gateway.md)
- [A successor with a slow wall clock passes for a suspended process](bugs/successor-passes-for-a-suspended-process.md)
- [A closed socket behind the host's NAT lost its data in an outage](bugs/translated-socket-loses-its-data-in-an-outage.md)
- [Widened waivers could hide late flows](bugs/waivers-hid-late-flows.md)
- [A window update postponed the timeout of a blocked sender](bugs/window-update-postpones-a-timeout.md)
- [A server that accepted and reset at once got the connection twice](bugs/reset-counts-as-a-failed-connect.md)
- [The plain peer of a socket that was aborted during a restart stayed open for 2 minutes](bugs/abort-during-a-restart-waits-for-new-gateways.md)
- [The peer of a socket that was aborted while its agent started was never reset](bugs/abort-during-a-start-repeats-a-wrong-reset.md)
- [An address that never had a flow cannot be removed](bugs/address-filter-refuses-unused-addresses.md)
- [A TUN agent overwrote a sysctl that the administrator had set after its start](bugs/agent-overwrites-a-later-sysctl.md)
- [The BIRD announcer could not be used with an admin token](bugs/announcer-sends-no-admin-token.md)
- [An anycast device's flows kept returning to a gateway that could not send to it](bugs/anycast-peer-pins-a-gateway-that-cannot-send.md)
- [A gateway ran out of memory beside a peer with the earlier plan encoding](bugs/changed-plan-encoding-exhausts-memory.md)
- [A closed flow of the new name undid a rename](bugs/closed-flow-undoes-a-rename.md)
- [A closed socket behind a zero window lost its data in an outage](bugs/closed-socket-dies-behind-a-zero-window.md)
- [A closed socket lost its data when its agent was down or restarted](bugs/closed-socket-loses-its-data-at-a-restart.md)
- [`config check --cluster` said that an unapplied file matched](bugs/config-check-misses-unapplied-settings.md)
- [A SYN cookie bound a plain client to a server that had stopped or was busy](bugs/cookie-binds-a-client-to-a-stopped-server.md)
- [A denied session waited behind a lossy path to its holder](bugs/denied-session-waits-behind-a-lossy-path.md)
- [A dropped endpoint never ended while a peer kept probing](bugs/dropped-endpoint-never-ends.md)
- [Dropping the library's last handle reset an upload that made progress](bugs/dropped-endpoint-truncates-an-upload.md)
- [Duplicated ACKs started an ACK storm between two TUN agents](bugs/duplicated-acks-start-an-ack-storm.md)
- [`explain` named a port's owner by a rule that was not in force](bugs/explain-names-the-owner-of-an-unapplied-rule.md)
- [One fast write ended the flow log's background writes](bugs/fast-write-ends-background-writes.md)
- [A gateway with the former services reset the flows of the new ones](bugs/gateway-with-former-services-resets-new-flows.md)
- [A handover left a client with a SYN cookie established at no backend](bugs/handover-strands-a-cookie-client.md)
- [Heavy loss on a fast link looked like a slow path](bugs/heavy-loss-looks-like-a-slow-path.md)
- [A SYN-ACK that waited for the flow log inflated a plain client's retransmission timeout](bugs/held-syn-ack-inflates-a-plain-clients-timeout.md)
- [A sender's idle time reset a successor's live flow](bugs/idle-time-resets-a-successors-flow.md)
- [A host without IPv6 did not get its IPv4 plain routes back](bugs/ipv6-failure-stops-the-repair-of-ipv4-routes.md)
- [A kept service name lost its restrictions](bugs/kept-service-name-loses-its-restrictions.md)
- [A start applied its whole file if a kept value contradicted it](bugs/kept-value-contradicts-the-new-file.md)
- [A loss probe made a busy plain server reset the connection](bugs/loss-probe-resets-a-cookie-flow.md)
- [A lost connection tracking entry reset a container's live connection](bugs/lost-tracking-entry-resets-a-flow.md)
- [Masquerade picked a former inner address](bugs/masquerade-picks-a-former-inner-address.md)
- [A flow of the new name stopped a rolling rename](bugs/new-names-flow-stops-a-rolling-rename.md)
- [A new agent that saw only one retransmission lost a closed socket's data](bugs/one-retransmission-loses-a-closed-sockets-data.md)
- [A closed socket whose backoff is ended near its limit loses its data earlier](bugs/ended-backoff-ends-a-closed-socket-early.md)
- [A server that uses SYN cookies accepts a repeated final ACK again](bugs/repeated-final-ack-is-accepted-twice.md)
- [A paused gateway replays a request to a server that uses SYN cookies](bugs/paused-gateway-replays-a-request-to-a-cookie-server.md)
- [An outage of all backends hid a later partition](bugs/outage-hides-a-later-partition.md)
- [The PROXY header made a busy server reset the connection](bugs/proxy-header-resets-a-cookie-servers-connection.md)
- [The proxies reset a program about 105 s after its peer's orderly close](bugs/proxy-resets-the-reader-of-a-closed-peer.md)
- [`serve` dropped a complete request while it reconnected to its server](bugs/reconnect-drops-a-complete-request.md)
- [Retries of the list refresh multiply an overload](bugs/refresh-retries-multiply-an-overload.md)
- [A gateway that had not heard a backend accepted the reload that its peers refused](bugs/reload-ignores-an-unheard-backend.md)
- [A service that hid a host from a gateway could not be removed](bugs/removal-of-a-capturing-service-is-refused.md)
- [Repeated final ACKs expired a plain server's firewall entry](bugs/repeated-final-acks-expire-a-firewall-entry.md)
- [A TUN agent's repeated reset overtook the data before it](bugs/repeated-reset-overtakes-data.md)
- [A TUN agent refused to restart with the arguments that it was running with](bugs/restart-refuses-its-running-routes.md)
- [A TUN agent's restart broke a new flow to a server that uses SYN cookies](bugs/restart-resets-a-cookie-servers-flow.md)
- [After a restart of all gateways, requests wait for a heartbeat](bugs/restart-waits-for-a-heartbeat.md)
- [Three restarts of a TUN agent expired the host firewall's entry of an idle flow](bugs/restarts-expire-a-firewall-entry.md)
- [A rolling restart forgot the address of a silent backend](bugs/rolling-restart-forgets-a-silent-backends-address.md)
- [A service at a peer gateway's address or at a route's `via` was accepted](bugs/service-at-a-peers-address-or-a-routes-via.md)
- [A service at an endpoint's underlay address stalled that endpoint's flows](bugs/service-at-an-endpoints-underlay-address.md)
- [A short `user_timeout` multiplies a storm](bugs/short-user-timeout-multiplies-a-storm.md)
- [A slow flow log withdrew every gateway](bugs/slow-flow-log-withdraws-every-gateway.md)
- [A slow path outlasted the repair of a lost flight](bugs/slow-path-outlasts-a-lost-flight.md)
- [A gateway that started slowly was ready with an empty directory](bugs/slow-start-skips-the-catch-up.md)
- [A flow is slow if no gateway works in both directions](bugs/split-directions-slow-a-flow.md)
- [`status` and the alerts missed gateways that their hosts made unready](bugs/status-misses-an-unready-host.md)
- [`status` shows the released version for a corrected build](bugs/status-shows-the-released-version.md)
- [A stop lost the waiting records of a slow flow log](bugs/stop-loses-the-records-of-a-slow-log.md)
- [A stopped server got the clients of a busy one refused](bugs/stopped-server-refuses-the-clients-of-a-busy-one.md)
- [A restarted TUN agent had lost its plan backup](bugs/tun-agent-loses-its-plan-backup.md)
- [After an outage, a TUN flow waited for a quarter of its length](bugs/tun-flow-waits-for-a-quarter-of-an-outage.md)
- [A TUN agent could not resend what its peer lacked](bugs/tun-resend-fills-no-gap.md)
- [An understated idle time delays a lost flow's reset](bugs/understated-idle-time-delays-a-reset.md)
- [A service that the hosts could not route withdrew every gateway](bugs/unroutable-service-withdraws-every-gateway.md)
- [An upgrade applied a change that a reload refuses](bugs/upgrade-applies-a-refused-change.md)
- [One wrong wall clock misordered two processes](bugs/wall-clocks-misorder-processes.md)
- [Resends filled a slow link if the peer had no SACK](bugs/peer-without-sack-collapses-a-slow-link.md)
- [The announcer failed with a trailing slash in its URL](bugs/announcer-fails-with-a-trailing-slash.md)
- [A restored plan backup was never replaced](bugs/restored-plan-backup-is-never-replaced.md)
- [A TUN agent's rollback to 0.3.0 left settings on the host](bugs/agent-rollback-leaves-host-settings.md)
- [A burst after a jump of the round trip has a long tail](bugs/burst-after-a-round-trip-jump-has-a-long-tail.md)
- [A busy service hid the refusals of another](bugs/busy-service-hides-the-refusal-of-another.md)
- [The checker took a superseded process for dead](bugs/checker-takes-a-superseded-process-for-dead.md)
- [`agent cleanup` left the plan backup](bugs/cleanup-leaves-the-plan-backup.md)
- [A short request to a server that defers its accept shortened the tracking entry](bugs/deferred-accept-shortens-a-tracking-entry.md)
- [Duplicate ACKs after a gateway's pause expired a plain peer's NAT entry](bugs/duplicate-acks-expire-a-plain-peers-nat-entry.md)
- [`explain` named two `via` values](bugs/explain-names-the-files-via.md)
- [A failed write of the plan backup was not retried](bugs/failed-plan-write-is-not-retried.md)
- [A gateway that started without a network skipped the start check](bugs/isolated-start-skips-the-plan-check.md)
- [A kept service address captured the egress flows to its other ports](bugs/kept-service-captures-egress-flows.md)
- [A restart of all gateways changed a `via` of a long route table](bugs/long-route-table-loses-its-via.md)
- [A new flow took a tuple before the former flows' host had registered](bugs/new-flow-precedes-the-former-flows-host.md)
- [A new gateway looked like one of an earlier release, so cookie clients were reset](bugs/new-gateway-looks-like-an-earlier-release.md)
- [An older peer's plan dropped an address that a gateway had kept](bugs/older-peer-drops-a-kept-address.md)
- [A plan backup lagged four heartbeats behind a change](bugs/plan-backup-lags-behind-a-change.md)
- [Each plan backup expanded the whole pool](bugs/plan-backups-expand-the-pool-for-each-host.md)
- [A restart reset an idle flow that had lost its tracking entry](bugs/restart-forgets-a-lost-tracking-entry.md)
- [The runbook's return to an older key file left the gateway starting](bugs/return-to-an-older-key-file-needs-an-order.md)
- [A second restart forgot the reset of an idle plain client](bugs/second-restart-forgets-a-reset.md)
- [`serve` connects again after a server's lost reset](bugs/serve-reconnects-after-a-lost-reset.md)
- [`serve` reset established clients while its server's accept queue was full](bugs/serve-resets-clients-of-a-cookie-server.md)
- [An idle device on a slow link lost its NAT mapping at every keepalive](bugs/slow-link-loses-its-nat-mapping.md)
- [A gateway that started slowly applied a change that breaks flows](bugs/slow-start-skips-the-plan-check.md)
- [Two gateways with a retired key outvoted the current one](bugs/stale-gateways-outvote-a-retirement.md)
- [An upgrade kept the former name of an address without flows](bugs/upgrade-keeps-the-name-of-an-unused-address.md)
- [An upgrade restored the plan from before a rollback](bugs/upgrade-restores-a-plan-from-before-a-rollback.md)
- [An endpoint's memory of its former cluster withdrew a new one](bugs/endpoint-carries-keys-into-a-new-cluster.md)
- [Refreshing a short request's tracking entry shortened that of the client's NAT](bugs/entry-refresh-shortens-a-clients-nat-entry.md)
- [Relays miss an endpoint that a full `RareLeases` omits](bugs/full-report-omits-a-rare-lease.md)
- [A gateway that started late used a `via` that its peers were replacing](bugs/late-gateway-uses-a-disputed-via.md)
- [A restart of all gateways adds a route over an egress rule to a long route table](bugs/long-route-table-hides-a-route-over-an-egress-rule.md)
- [A lost plan digest ended the start check](bugs/lost-digest-ends-the-start-check.md)
- [A restart forgot a delayed RST once its port was reused](bugs/port-reuse-and-restart-forget-a-delayed-reset.md)
- [A restart of all gateways removes an address that no backup has yet](bugs/restart-precedes-the-backup-of-a-new-address.md)
- [A slow flow log stalls the flows of a draining gateway](bugs/slow-log-stalls-a-draining-gateway.md)
- [The endpoints' veto withdrew a gateway that had the active key](bugs/veto-withdraws-a-gateway-with-the-active-key.md)
- [A half-closed socket loses its flow when its NAT entry expires](bugs/expired-entry-ends-a-half-closed-flow.md)
- [One lost ACK left a plain peer's NAT entry with the short timeout](bugs/lost-refresh-ack-leaves-the-short-timeout.md)
- [A gateway's restart drops a device's list watch](bugs/gateway-restart-drops-a-list-watch.md)
- [Fresh seeds are late, and one times out](bugs/fresh-seeds-are-late.md)
- [Closed sockets lost their responses when their agent restarted in an outage](bugs/closed-sockets-lost-at-a-restart.md)
- [Every IPv4 packet to a plain peer had the identification 0](bugs/constant-ip-identification.md)
- [A SYN cookie could exceed the client's MSS](bugs/cookie-exceeds-the-clients-mss.md)
- [Outbound flows were reset once their server used SYN cookies](bugs/cookie-servers-reset-distant-flows.md)
- [A default route cut a host off from link-local servers](bugs/default-route-took-link-local-servers.md)
- [A window update that was lost with a gateway stalled a plain flow](bugs/lost-window-update-stalls-a-plain-flow.md)
- [Each plain flow learned the path MTU by itself](bugs/path-mtu-is-learned-for-each-flow.md)
- [The plain device captured datagrams, and its MTU fragmented segments](bugs/plain-device-captures-datagrams.md)
- [The default PROXY header had an address that an outside client chose](bugs/proxy-header-has-a-chosen-address.md)
- [`serve` reset established clients of a slow server](bugs/serve-overflows-a-slow-servers-queue.md)
- [A server saw a false client port](bugs/server-sees-a-false-client-port.md)
- [A gateway and an endpoint that both missed a rotation reset live plain flows](bugs/stale-gateway-with-an-endpoint-resets-plain-flows.md)
- [Behind `serve`, vanished clients held a source's quota for two hours](bugs/vanished-clients-hold-a-quota.md)
- [BIRD missed the rank changes of many prefixes](bugs/bird-misses-a-rank-change.md)
- [`flows --close` closed nothing after an agent's restart](bugs/close-across-an-agents-restart.md)
- [A dry run counted too few flows on hosts with UDP](bugs/dry-run-undercounts-beside-udp.md)
- [An eviction fenced the replacement of a young endpoint](bugs/eviction-fences-a-replacement.md)
- [A restarted gateway was ready before it could find a holder](bugs/gateway-is-ready-before-its-index.md)
- [A gateway took traffic back before its backends had returned](bugs/healed-gateway-is-preferred-too-early.md)
- [Health checks reset a restarted agent's connections](bugs/health-checks-reset-flows-at-a-restart.md)
- [A lost segment needs two passes through a long queue](bugs/lost-segment-needs-two-passes-through-a-queue.md)
- [A TCP offer took the datagrams of a UDP service](bugs/offer-with-the-wrong-protocol.md)
- [A gateway with an unset clock refused connections after its first lease](bugs/unset-clock-refuses-connections.md)
- [XDP forwarded no UDP of port lists and `*` credentials](bugs/xdp-skips-udp-of-wide-credentials.md)
- [`--close-over` stopped at an agent's restart](bugs/close-over-stops-at-a-restart.md)
- [Two dead gateways ended the router's BFD sessions with all live ones](bugs/dead-gateways-end-all-bfd-sessions.md)
- [An upload lost its segments beyond 32 MiB](bugs/large-window-upload-loses-segments.md)
- [Relays went to a peer that the gateway could not reach](bugs/relays-go-to-an-unreachable-peer.md)
- [A restart that turned UDP on or off reset outbound flows](bugs/udp-toggle-leaks-segments.md)
- [A backend prefers gateways that cannot forward to one that drains (open)](bugs/backend-prefers-gateways-that-cannot-forward.md)
- [A paused XDP gateway delays outbound UDP (open)](bugs/paused-xdp-gateway-delays-outbound-udp.md)
