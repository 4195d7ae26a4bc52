# A pod's closed socket lost its data in an agent's outage of 110 s

**Found by** an independent model tester. The node had the documented kernel settings, and 6 of 6 responses were lost.

**Cause.** Each network namespace has its own `tcp_orphan_retries`, and a new one has Linux's default of 102 s. No agent runs during the outage, so nothing can acknowledge a byte in time.

| option | result |
|---|---|
| The pod's own `securityContext.sysctls` | Kubernetes counts this one as unsafe, and pods would need a change |
| Enter the pods from the agent | Not built. It gives `SYS_ADMIN` to the process that parses packets, and a node that refuses the mount would lose its agent at the upgrade |
| A privileged DaemonSet | Built first. An API server without `--allow-privileged` refused the whole release |
| **A DaemonSet with `SYS_ADMIN`, and the node's `/proc/sys/net` as a mount** | The mount shows each thread the settings of its own namespace |

**Fix.** Every second, `pumice-kubernetes tuner` enters each namespace in `/run/netns`, and raises the setting to 9 (205 s) if the agent's plan has one of its addresses and nobody has set it. It also raises the node's settings, which the agent's container cannot write, and records them on the agent's device so that `cleanup` restores them.

**Cost.** A third pod on each node. A closed socket of those pods lasts 205 s instead of 102 s toward any dead peer.

**Tests.** `pods_with_flows_keep_closed_sockets_for_longer_than_the_user_timeout` reads the pods' settings, and the tester's case with the outage of 110 s now delivers all responses. The test's kubelet mounts nothing, so I ran the tuner once by hand in a chroot with a read-only `/proc/sys`, the mount and the two capabilities. It has not run under a container runtime.
