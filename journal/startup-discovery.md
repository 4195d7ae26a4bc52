# When a starting gateway trusts its configuration

## Problem

A gateway has up to four sources of the configuration at its start: its file, its disk, its peers and the endpoints' copies. Version 0.4.0 took the first evidence for the last.
It waited 2 s for an endpoint's copy, but any copy ended the wait, restored state skipped it, and an endpoint with a pending connect passed it. Independent model testers then showed
[shared tuples and a revoked backend that served](bugs/stale-start-shares-tuples-and-serves-revoked-backends.md), and [confirmed changes that stopped serving](bugs/start-forks-the-configuration.md).

## Invariant

The entries in force do not depend on the order in which copies arrive.

## Design

**Discovery** (`controller/configuration/discovery.rs`) lasts `discovery_timeout`, and until a fetch in progress has ended. Only a peer whose own discovery has ended shortens it, so a rolling restart pays nothing.
Meanwhile the gateway forwards and recovers established flows. It opens no flow, places no datagram, refuses no flow, registers no new process, tells no endpoint that it is revoked, and makes no generation.

| decision | rejected | why |
|---|---|---|
| A peer says in its `ConfigSummary` that it is discovering | The peer's uptime | An XDP attach can take longer than the discovery, which starts after it. A peer may also wait for former members for hours. |
| Workers open no flow during the discovery | Only defer endpoints without a copy | A revoked backend with an older copy needs a lease for its flows' recovery, and then got new ones. |
| A process that some gateway has accepted registers at once | Only a process with a copy or flows | Its lost flows were reset up to 1.2 s late. It brings the cluster time, and cannot get a flow yet. |
| A new process waits for the whole discovery | Until the first survivor | That survivor may have missed a jump of the cluster time. The older process won in four seeds, which now pass. |
| Late copies are rebased | A conflict | The result then depended on a delay of 2 s. |

**A gateway that has drained** saves the peers that were still running in `last-run.bin`. At its next start the discovery lasts until each of them is heard or evicted, or an informed peer is heard. An endpoint's copy [used to end it too](bugs/stale-endpoint-ends-a-drained-gateways-wait.md).
The first design ended the wait at any former member. Two stale gateways then confirm each other, and so does an empty gateway that has fetched the stale copy. So a summary has the time of its sender's stop, and a gateway also waits for every waiting peer that has stopped later.
That order has no cycle, so two gateways that have each missed the other's drain both start. Peers that are draining too are not recorded: otherwise an orderly shutdown of a site would need its very last gateway back.

**State is saved by default,** in the file's path followed by `.state`. Replacing the extension gave `1.toml` the name of an agent's `1.state`, and would give `gateway.1` and `gateway.2` one directory.
An update is confirmed only once some gateway's disk has it, which a peer reports in its summary.

## Cost

- After a start of all gateways, new connections wait 2 s, and a plain client's second retransmission follows at 3 s. Before, they waited only for the first heartbeat with a copy.
- A backend that restarts together with all gateways resets its predecessor's flows after those 2 s.
- A gateway that drains, and returns when all its peers are gone, needs `pumice evict`.
- A summary has up to 11 more bytes.

## What remains, and why

Both cases need every holder of the latest generation to be silent for the whole discovery. They last until one is heard.

**Every disk is lost** ([the full proof](lost-state-proofs.md))**.** In execution A, a new cluster starts with empty directories, and a new host connects. In execution B, a cluster has applied a change, every gateway has lost its disk, every endpoint with a copy is cut off, and the same host connects.
The gateways' files, keys, disks and received datagrams are equal, and so are the host's. A must open the flow at some time, without any step that its guides lack, and B can stay silent for longer than that. So no wait is right for both, and a refusal stops every new cluster.

| attempt | why it fails |
|---|---|
| A marker that `pumice init` writes and the first start deletes | A machine image or a mounted secret brings it back, and so makes B look new again. Without it, no cluster starts whose files come from 0.4.0's `init`, from the chart or from configuration management. |
| A marker beside the key file | It is one more disk, and is lost with the host. |
| The revoked agent remembers its revocation | Whoever holds the credential deletes that file. It does not protect tuples. |
| Avoiding the ports that a late copy may claim | An unknown generation may have given any port to any host. |

**A crashed gateway has missed a change.** In execution A, a site loses power, and only gateway 2 and new processes return. In execution B, gateway 2 loses power, gateway 1 confirms a change and then dies, and gateway 2 returns while the endpoints with copies are cut off.
Gateway 2's disk and inputs are equal. A must serve without an operator, and B can stay silent for longer than any wait.

| attempt | why it fails |
|---|---|
| Save the members continuously, and always wait for one | A then needs an operator whenever its other gateways do not survive the power loss. |
| Confirm at a majority, and wait for a majority | The same for two gateways, and a revocation would have to wait for a partition's end. |
| The kernel's boot id tells a crash of the process from a power loss | B's power loss changes it too. After `kill` of all gateways, the first to return would wait although nothing has changed. |
