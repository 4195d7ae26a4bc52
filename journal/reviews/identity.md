# Review of the signed list, the waits for drained gateways and the new markers

An independent model tester read these changes, and ran them on real processes in network namespaces, once for each case.

## Found

- [A waiting gateway logged nothing, and advised the eviction of a running peer](../bugs/waiting-gateway-is-silent-and-names-a-running-peer.md). Fixed.
- [A power loss that took a writer's only file](../bugs/power-loss-names-an-earlier-flow.md) left no mark, and had no row or test. Found by reading, and fixed.
- The TUN agent's slot with the list's key and the name of a retired secret's marker had no golden file. Both have one now.
- Three costs of the fixes were missing from the manual's limits. They are marked **cost** below.

## Tried

Two TUN devices, one of each release, have four idle flows each and one seed. After the steps, the backend sends first and the device answers.

| case | result |
|---|---|
| All gateways are replaced at new addresses: from 0.4.0, within this release, and after a rotation | 8 of 8 flows each |
| From 0.4.0 and back in place, with a rotation, two replacements, and agent restarts in both releases | 8 of 8 at each of four checks |
| The agent goes to 0.4.0 and back, and all gateways are replaced | 8 of 8 |
| A return to 0.4.0 replaces every address before the device's next refresh | **Cost:** the new device's 4 flows stall, and a restart of its agent does not help. The manual already requires DNS or an overlap for such a replacement. |
| The same after a return in place and a refresh | 8 of 8, with a `refresh_interval` of 20 s |
| One of two gateways dies during the other's restart, while the backend runs | **Cost:** 10 of 10 established flows continue, but no new one opens until an eviction, not even through a replacement. After a crash instead of the drain, a gateway does not wait. |
| Both gateways are replaced, each joining through the running ones | **Cost:** flows open, but a new egress rule waits until the old ones are evicted or leave `peers`. `apply` says so. In 0.4.0 it opens flows at once. |
| A restart with each key file of a finished rotation | The two files from before the activation exit with 2. The one from before the retirement starts and accepts the retired secret again, as a reload deliberately does. 0.4.0 starts beside the marker. |
| `status` in a mixed site, and as a backend joins and crashes and gateways drain and die | No false warning in 160 calls |

## Proofs and limits

| claim | verdict |
|---|---|
| [Every disk is lost](../lost-state-proofs.md) | Valid, and now a limit. A new cluster has nobody to wait for or to evict, so its wait could never end. A command that declares a cluster new would remove the limit, and stop every released guide. |
| State from before a return to 0.4.0 | Valid with two additions, and now a limit. Step 1 needs peers that have forgotten G, and step 4 overlooked that G could send a child of both histories. It now has a test. |
| A crashed gateway has missed a change | No proof, as its author says: an eviction would end that wait. It stays a bug. |
| A drained gateway waits for its former members | Valid. A member that has died looks like one that has confirmed a change first, and waiting is safe in both cases. |
| New tuples wait for a drained seed | Valid. A seed that is gone looks like one that runs behind a partition without its disk. |
| An unknown gateway of 0.4.0 supplies no list | Valid. Its answers are those that anyone with a captured segment can send. |

## Changed tests

| test | verdict |
|---|---|
| `drained_gateway_opens_no_flow_until_it_hears_a_former_member`, `restarted_gateway_waits_for_its_saved_members_…` | Stricter. Both still check that the wait ends. |
| `known_issue_gateway_without_disk_or_peers_…` | Strictness lost, and restored. Its case, in which no gateway lists the other, is not fixed: `peers` can change after a join. `known_issue_only_one_side_accepts_a_reservation_if_neither_lists_the_other` shows it. |
| `flow_is_only_possibly_held_before_…` | As strict for this release's directories. The former set-up is now a directory of 0.4.0, which cannot be told from a running gateway's. This review gave the marker in it, and in `start_marks_a_loss_…`, the time of its start. |
| `retries_on_a_full_disk_leave_no_empty_files` | It counted two entries, and now checks their names. |
| `status_reports_a_backend_…`, `list_of_400_gateways_…`, `tshark_reads_the_golden_tags_…` | Stricter. |
| `gateway_that_missed_a_rotation_…` | As strict. Without the marker, the gateway is the one that the name describes. |
| The two expected failures for the loss of every disk | This review made them the limit's tests. The first now also checks that a copy ends the exposure. |

Fifteen parts of the fixes, this review's two among them, were disabled one at a time, and each made a test fail. Two of them got their tests in this review: an unsigned list clears the key, and a signed list has another version.
`has_current_holder` and `describe_udp_removal` are deleted, and each bug has its journal file.

A copy of an idle gateway's flow log makes earlier flows only `possibly held` from its last record or start until the copy, or until the boot of the host that asks, if that is later. That is imprecise, but never wrong.
Not tried: XDP, Kubernetes, a real power loss, and dry runs on real processes.
