# A gateway without its plain routes stayed ready

**Found by** an independent model tester. After `ip link set pumice-plain down` and `up` on one gateway of two, half of the flows stalled, and `/ready` stayed 200.

**Root cause.** The routes were set only at a start or a reload.

**Fix.** A thread checks them after each routing notification, and restores them and the link. It polls the forwarding settings. `/ready` is 503 while either fails.
It compares before it sets, because replacing an IPv6 route is itself a change. A reload hands its routes to the same thread, so the two cannot undo each other.

**Cost.** One thread that wakes four times a second. With a large, changing routing table it takes at most a twentieth of a core, and repairs later.

Test: `gateway_restores_the_routes_of_its_device_and_is_unready_without_forwarding`.
