# Kubernetes

## Problem

In an operator's trial, a Service of type LoadBalancer stayed pending, and every pod needed a sidecar. A TUN agent on the node, in front of kube-proxy's NodePorts, failed in four ways: kube-proxy served no NodePort on the inner address, the pods' replies missed the agent's policy rule, SIGTERM reset 100 of 100 connections, and all pods of a node had one egress identity.

The options below were compared on paper. Only the chosen ones were built and measured.

## From the agent to the pods

| option | for | against |
|---|---|---|
| Offer the NodePort, and let kube-proxy translate | No rules of our own | It needs `--nodeport-addresses` and the policy Local on every Service, and a kube-proxy. The agent cannot know when kube-proxy has installed a pod that it offers |
| A proxy in the agent | No netfilter | Pods lose the client's address, and every flow ends with the process |
| **An nftables table of the agent's own** | Rules are installed before the offer. Connection tracking outlives the process | It runs `nft`, and needs a CNI plugin whose packets pass netfilter |

A pod's reply is routed before its source is translated back, so a connection mark selects the route. The table's number is fixed, since the TUN device's own table changes with its index. Each has a blackhole route behind the device's, so that an egress flow never falls back to the node's address.

A verdict map leads from the local port to a chain with one rule for each pod. The usual `mod N map {...}` needs one kernel set for each Service, and moves nearly every client of an affine Service when N changes. Here each pod in turn takes 1/k of what remains, by a hash with its own seed, so an added pod changes the other thresholds only slightly. The first version compared with `< 65536` for the last pod, which `nft` rejects as outside the hash's range.

A SYN for a port without a rule would reach the node's own wildcard listeners, such as the kubelet's. The input hook answers it with an RST, which also makes the agent pass it to another node.

## Stopping

The agent exits at SIGTERM as if it were killed, which the TUN agent already survives. It saves its plan before it installs it, and a successor starts from that file, so it needs no API server. Only the node's zone is fetched first, for at most 1 s, since that request also tells an evicted node to stay out.

Starting the new pod before the old one stops would hide the kubelet's delay. It was not built: the new pod would have to report ready before it has the device.

## The controller's state

It has none. An address belongs to the Service whose name the gateways' entry has, and every change carries `If-Match`, so two controllers that both believe they lead cannot give one address twice. The Service's status was only the second source, for gateways that have lost their configuration, until [an edit moved an address](bugs/kubernetes-controller-adopts-an-edited-address.md). No finalizer is needed, since an entry without a Service is removed at the next pass.

`PUT /config` is all or nothing, so one refused Service would hold up all others. The controller bisects a refused batch, which takes 9 requests for one bad Service among 16, and leaves that Service out for 10 s.

Statuses have `ipMode: Proxy`. With the default, kube-proxy translates the address on every node, and would take the packets from a gateway that runs there.

## Egress

Gateways choose a rule by inner address and destination, and an endpoint has one inner address. A rule's identity in the wire format would have needed a new frame and a check at every gateway. Instead each rule is a group credential with a TUN agent of its own on every node, in one process. That costs one endpoint and one device for each node and rule, which is why there are at most 31 rules.

A rule lists the inner addresses of the existing nodes and not the group's whole prefix, which would give each node of a /24 only 252 ports.

The window between a pod's start and its address in the status stays open. Closing it needs a CNI plugin, or holding every unknown pod's connections.

## Measurements

Three runs of `.ci/kubernetes target/release/pumice bench` on a shared AMD EPYC with 32 cores, at load averages of 120 to 165, with the benchmark at a higher priority than the other work. The target was 2 s.

| run | 1,000 Services created; the last answers | new Service: median, max | new endpoints | source range |
|---|---|---|---|---|
| 1 | 8.6 s; 8.8 s | 124, 225 ms | 123, 194 ms | 76, 91 ms |
| 2 | 8.1 s; 9.3 s | 125, 236 ms | 139, 197 ms | 81, 104 ms |
| 3 | 7.7 s; 7.9 s | 125, 246 ms | 139, 249 ms | 89, 139 ms |

Both programs recompute everything at each change, and the controller sends the whole configuration. At this size that is eight times faster than the target, so nothing is incremental except the nftables script.

In the test, whose agents are unoptimized builds, the longest exchange took 0.7 to 1.5 s while agents were replaced, and 1.5 to 3.2 s while an upgrade replaced agents and gateways together.
With an agent killed while the API server was stopped, it took 1.5 to 6.6 s. The kubelet's substitute then waits up to 2 s before a restart, and the agent 1 s for its zone. An outage of over 3 s ends at TCP's retransmission after 6.2 s, which fits, but no capture confirms it.

## Wrong guesses

The first test put each node in a zone of its own, and waited for a connection to every pod. None but one node's ever came: with `[floating]`, one gateway has all traffic of an address, and it keeps new flows in its zone. That is as designed, and the manual now says to spread an address over the gateways when there are several zones.

The test also passed without the gateway's `notrack` rules at first, since nothing on its nodes dropped invalid packets; kube-proxy had been expected to. Its nodes now have such a rule, and without `notrack` the flows stall at the first replacement of a gateway.

## Tracking entries

The kernel's entries had lifetimes of their own, which were wrong in both directions.

**They outlived their pod.** The next pod with a deleted pod's address inherited the mark and the NAT of its UDP egress, and received the server's datagrams. Deleting the entries of each address that leaves `egress_pods` would miss a successor with the same rule, and would end the connections of a running pod whose annotation is removed. So the plan records the UID of each address's pod and the groups that it has used, and the agent deletes their entries when the UID changes. It does so before it saves the plan, so that a kill cannot skip the deletion, and again once the rules have changed.

An agent that is down cannot know of a new pod. Holding the traffic of unknown addresses would stop every new pod of the node, so the manual states this limit. I first thought that only a CNI plugin could notice a reused address, and a successor applied its saved rules to the address's next pod until it had read the API server.

| option | result |
|---|---|
| No new flows under a saved rule until the API server answers | The loss of the API server then changes traffic, and the old UDP flows still reach the new pod |
| The input interface or the source MAC address in the nftables key | It needs no running agent. But behind a bridge all pods have one interface, some plugins derive the MAC address from the IP address, and a reply has no destination MAC address at that hook |
| The kubelet's directory or the cgroup of the pod's UID | A further host mount, and both outlive the pod's address |
| **The name and index of the node's end of the pod's veth pair** | The plugin deletes it with the pod. Behind a Linux bridge, the neighbour entry and the forwarding database lead to it |

A successor checks the saved interfaces before it opens a device, and a running agent each second, so a stale watch is covered too. A pod keeps its UID and may keep its address when its sandbox is recreated, so a later version of its object binds the rule to the new interface.
At first only a veth counted, and other pods were still known only by address. Now a netkit device counts too, and a TAP that is a bridge's port or has a host route. A veth with both ends in the node's namespace no longer does, since all pods may be behind it.

| option for a pod behind a shared device | result |
|---|---|
| The neighbour's MAC address | Not built. With ipvlan all pods have one, and some plugins derive it from the IP address. The agent cannot tell, so it would fail open |
| Trust the watch until it reports an error | Not built. A watch of a stopped or partitioned server is silent for minutes |
| Refuse new flows, and delete the tracking entries | Not built. Each replacement of the agent would fail connects and end UDP flows |
| **List the node's pods every 5 s, and drop an unconfirmed address's new flows and datagrams** | The flows resume with their tuples. It costs one request in 5 s, only on a node with such a pod. The request blocks the agent's loop for up to 5 s |

The confirmation is not saved, so a successor starts suspended. The periodic search for a missing interface had the same bug, since it could bind the next pod's device. It now needs a confirmed pod. A running agent that loses the API server still trusts its last answer for about 11 s. None of this has run with a real plugin or with netkit.

**They expired before their flow.** A UDP entry lasts 30 s, or 120 s for a stream, and a flow 5 minutes. A later datagram of the pod left with the node's address, and a terminating pod's client was refused. A `ct timeout` object now gives marked entries 5 minutes. It is in a table of its own, since the kernel detaches a deleted object from its entries, and each start of the agent replaces the main table. The test lowers the timeouts of the node's network namespace to 1 s, so that it need not wait.

## Refused edits

The agents first took a Service's ports from its spec. After a refused edit that also changed a port, the gateways kept the former port, and no agent offered it. The controller now writes the accepted ports to a status condition, which the agents follow. The standard `ingress[].ports` lacks the port's name and `targetPort`, which an agent needs to find the pods; an agent's own former plan lacks a Service whose first pod arrives after the edit; and `kubectl replace` drops an annotation.

## The image

No registry with the base images was reachable, so I made substitutes under their names: `debootstrap --variant=minbase`, and that with gcc and Rust 1.95. Buildah 1.28 (chroot isolation, vfs storage) built the Containerfile unchanged, to 280 MB, of which the two programs are 52 MB.

A temporary change of the kubelet's substitute started each of the chart's pods with `ctr run`, under containerd 1.6.20 and runc 1.1.5. Each had its own PID namespace, a read-only root, the default seccomp profile, the chart's capabilities and mounts, and the in-cluster service account instead of a kubeconfig. The controller ran as user 65532. The gateways' probes and the operators' commands ran through `ctr task exec`.

**That found a bug that CI cannot see.** With an egress rule for ICMP, every agent exited in a loop: `nft` resolves `ipv6-icmp` through `/etc/protocols`, whose package netbase is only recommended. The image now has it.
After a second whole build, the four tests passed in containers, in one run.

The first test of `[announce]` also expected a deleted Service's address to be withdrawn. It stays, as designed, since a retired address serves its established flows.

One run of the main test, of three without containers, got a UDP answer from a pod that had ended. The kubelet's substitute removed a pod from its list before it deleted the pod's device, and the test continued in between. With the order reversed, seven runs passed. I found the cause by reading, and did not reproduce it.

## Not tested

A kubelet sets `kernel.panic` and `vm.overcommit_memory` for the whole machine, so the test has a substitute. Unknown are therefore the liveness probes, the kubelet's own volumes and `fsGroup`, and every real CNI plugin. So are the real base images, and other runtimes' access to `/dev/net/tun`.
