# A clone was served before its original

**Found by** the simulator: five seeds lost a flow (P1) to a cloned backend. They had been read as one wrong filter in the simulator. They were three faults of the product and that filter.

| seeds | cause | fix |
|---|---|---|
| 30869951 | A gateway resumed with the clone's heartbeats in its socket. Each one counted as a challenge to the original, so four were "unanswered" before any had left. | A challenge waits 40 ms. |
| 30760029, 30760090 | The clone accepted a flow at one gateway after another had told it *fenced*. | A contested process rejects SYNs. |
| 20632260, 30299174 | The copy was made before any gateway had answered, so the lower address won, against the process with the flows. | A rank, and then a lease, decide before the address. |

**A fourth, found by reading.** A VM is suspended, a snapshot of it is restored elsewhere and serves for an hour, and the original resumes. It had kept its address for longer, so it fenced the live copy.

| rule for two copies of one incarnation | fails when |
|---|---|
| The longer-held address, as before | the original is the stale one |
| The higher uptime | the snapshot is older than the suspension |
| The one in lease | a resumed VM believes in its old leases, and any one gateway's acceptance makes that true |
| **A copy raises its counter once every listed gateway has accepted it for a lease** | Chosen. It is monotonic and self-reported, so all gateways agree. A clone beside a running original is opposed, and never raises it. |

**The filter.** With the three fixes and the old filter, 20632260 and 30299174 still failed. In both, two identical processes start within a lease, and each is accepted by a gateway that has not heard the other.
One of them must be fenced with its flows, whatever the rule. [The guarantees](../../docs/guarantees.md#assumptions) say so, and the simulator's documented assumption is that a gateway hears a clone only after its original.
`Gateway::is_hidden` implemented that by IP address, so the lease of a dead *predecessor* at that address let the clone in. It now asks for the original's incarnation. No verdict changed, and
`copy_that_registers_first_keeps_its_flows_if_no_gateway_had_answered_either` scripts the order that the filter excludes.

**Restored VMs as a seeded fault** found two more in their first 7,500 seeds. One is [a replay](replay-reopens-a-flow.md). In the other (32092899), routers sent a moved backend's segments to a gateway that could not send to it.
That gateway still had the old address, out of lease, and dropped them as forged. It now relays them, as for an unknown sender.

Tests: the module `failure_cases::stale_endpoints`.
