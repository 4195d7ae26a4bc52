# A pod behind a shared device inherited a deleted pod's egress rule

**Found by** the project's own review, and listed as a known issue of 0.4.0. With Open vSwitch, no route leads to a pod's veth, so only the API server could tell that an address had changed its pod. For up to 11 s after the agent lost the server, the next pod had the rule and got the former pod's datagrams.

| option | result |
|---|---|
| Ask the container runtime | Not built. Its socket is root on the node, which the process that parses packets should not have, and the test's kubelet has no runtime |
| Confirm more often | Not built. A window of 1 s needs two lists a second on each node |
| The namespace's identifier alone | Linux gives the next pod the lowest free one, which is usually the same |
| **The address in the pod's namespace, with the time of its assignment** | `RTM_GETADDR` with `IFA_TARGET_NETNSID` needs only `CAP_NET_ADMIN`, and `IFA_CACHEINFO` has the time in hundredths of a second |

**Fix.** If no device of its own is found, a pod is identified by the one namespace that has its address. Linux gives the namespace of a veth's other end an identifier, and the tuner gives one to the others, which covers ipvlan and macvlan. The agent checks it every second and at its start, as it does a device. The same identity now also withdraws a Service's pod.
The saved plan has a new key for it, which 0.4.0 ignores, and then confirms the pod as before.

**Cost.** One netlink dump a second for each such pod, and one for each namespace of the node when a pod appears. Each pod of a Service now costs a lookup of its device.

**What remains.** A pod whose address is in no Linux namespace, as with gVisor, or in two, and which also has no device that the agent can find. It keeps the confirmation and its window of 11 s, with `known_issue_pod_without_an_identity_loses_its_rule_between_two_confirmations`. Refusing its egress would close that, but for good.

**Tests.** `next_pod_behind_a_shared_device_has_another_identity` uses a veth without a route and a macvlan. `pod_behind_a_shared_device_inherits_no_flows_without_the_api_server` fails with the former program. The test machine's kernel has neither Open vSwitch nor ipvlan, so neither has run.
