# A revoked backend got datagrams during a gateway's discovery

**Found by** reading the code, and shown on real processes by an independent model tester. A backend was paused and revoked. The only gateway restarted without state, and heard that backend 1.5 s before the one with the latest generation.
The revoked backend got 29 of 100 datagrams, and 28 with 0.4.0. In the other order it got none.

**Cause.** A process with an older copy registers at once, so that its flows recover. The discovery stopped new TCP flows and new outbound mappings, but not the placement of datagrams for a service.

**Fix.** During the discovery, no datagram is placed: the worker treats the service as one that only peers serve, and the XDP program leaves it to the worker. Flows with affinity are found by their lookups, as while the directory fills. The same run now gives the revoked backend none.

**Cost.** After a start of all gateways, a service without affinity loses its datagrams for 2 s. In that run, the other backend got 56 instead of 69. A rolling restart pays nothing.

Test: `revoked_backend_gets_no_datagram_during_the_discovery`.
