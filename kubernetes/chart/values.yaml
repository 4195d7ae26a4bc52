# The image that kubernetes/Containerfile builds. Required.
image: ""
imagePullSecrets: []

# The prefix that contains every node's address, with at most 65,536 addresses. Required.
nodeSubnet: ""

# The addresses for Services, as prefixes. Every address of a prefix is used.
pool: []

# Whether Pumice also takes the Services without `loadBalancerClass: pumice/load-balancer` that name no class.
isDefaultClass: true

# The rules that the annotation `pumice/egress` selects, for example:
#   - name: partner
#     id: 1                                  # 1 to 31; never give it to another rule while it has flows
#     public: [203.0.113.32]
#     destinations: ["198.51.100.0/24:443"]  # default: all outside the cluster
#     protocols: [tcp, udp, icmp]            # default: tcp
#     namespaces: [payments]                 # those that may use the rule; default: all
#     portsPerNode: 1024                     # default: up to 1,024
egress: []

# The prefixes of the pods and of the Services' cluster addresses, which no egress rule takes. Nor does one take
# `pool`, or the addresses that the nodes and the API servers have in `nodeSubnet`.
clusterPrefixes: []

gateways:
  # The addresses of some gateways, of which one must be running. Required.
  addresses: []
  # Whether the chart runs the gateways, on the nodes of `nodeSelector`.
  enabled: true
  nodeSelector:
    pumice/gateway: "true"
  # Further keys of each gateway's file.
  config: |
    [floating]
  resources: {}

agents:
  nodeSelector:
    kubernetes.io/os: linux
  resources: {}
  # The port of each node's loopback address that answers the probes.
  probePort: 7403

# A pod with SYS_ADMIN beside each agent, which raises the kernel settings of the node and of the pods with flows.
# Without it, a pod's closed socket loses its data after 102 s without an agent.
tuner:
  enabled: true
  # Where the container runtime mounts the pods' network namespaces. cri-dockerd uses /run/docker/netns.
  namespaceDirectory: /run/netns
  resources: {}

controller:
  replicas: 2
  resources: {}

# A Secret with the keys `keys.toml` and `admin.token`. Without one, the chart generates both.
existingSecret: ""

# The `path_mtu` of the gateways and the agents.
pathMtu: 1280

# A change of one of the next three, or of `nodeSubnet`, resets the connections. Kubernetes clusters that share
# gateways must differ in all three.

# The start of the names of this cluster's services at the gateways.
clusterName: k8s
# The first of the agents' identifiers. They take 32 for each address of `nodeSubnet`, and 32 more.
firstEndpointId: 1000000000
# Unused addresses for the agents' devices, which no pod or client sees. Omit the second if nodes have no IPv6.
innerPrefixes: [240.0.0.0/11, "fd70:756d:6963::/64"]
