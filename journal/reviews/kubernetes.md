# Review of the Kubernetes fixes

By an independent model tester, who did not write them. The runs used the real control plane and programs, with a substitute for the kubelet.

## Changed tests

| test | verdict |
|---|---|
| `egress_of_a_pod_without_an_identity_waits_for_the_api_server` | As strict. Its assertions are the same, and the former set-up now has the stronger `pod_behind_a_shared_device_inherits_no_flows_without_the_api_server`. |
| `known_issue_pod_without_an_identity_loses_its_rule_between_two_confirmations` | Only renamed. Its row is narrowed honestly, and the journal says that neither Open vSwitch nor ipvlan has run. |
| `check_address_reuse` | Stricter: both addresses must leave the whole table. |
| `check_eviction_and_cleanup` | Stricter. One node is still tainted or deleted at once, and `cleanup` still meets one group with a device and a state file. |
| The unit tests of `plan.rs` and `allocation.rs` | They follow the new signatures, and lose no assertion. |

## The tuner's privileges

| capabilities | result |
|---|---|
| `NET_ADMIN` and `SYS_ADMIN` | It raises the setting, also in a pod with its own user namespace, and skips stray files. |
| only `NET_ADMIN` | It cannot enter a namespace, and exits. |
| only `SYS_ADMIN` | It changes nothing, but is ready. |

Both are needed, and a pod without a credential is the right holder. The tuner is also ready if `namespaceDirectory` is empty, so a wrong value shows nowhere. It has not run under a container runtime, AppArmor or SELinux.

## What I tried

Each ran once.

| case | result |
|---|---|
| 0.4.0's chart and programs, `helm upgrade --reuse-values`, `helm rollback`, and an upgrade that removes a rule | 18 of 18 connections and the Service's address survived each step, and the removed rule's connection was reset. |
| A pod with a rule connects to a Service's external address | [A regression](../bugs/kubernetes-egress-rule-takes-the-pool.md), now fixed. |
| A Service's pod gets a new device, and its object changes before or after that | It serves again. Without any change of the object it stays withdrawn, as designed. |
| The Lease's holder is cleared, and the API server is killed for 15 s | New Services get addresses and connections. The second took 26 s after the server's return, on a loaded machine. |
| A gateway's pod is replaced, its node loses the label or is deleted, or the other gateways are then replaced too | A new Service and a new node's egress worked within 1 s. |
| A gateway is killed and stays down while its Node remains | A new Service works. A new node had no egress for all 45 s, since [new public tuples](../../docs/configuration.md#new-public-tuples) wait for every gateway. The manual now says so. |

The gap of a deleted pod's inbound connections had no test, and now has `known_issue_inbound_connections_end_with_their_pod`.
