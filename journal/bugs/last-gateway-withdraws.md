# The last gateway withdrew its route

**Found by** the simulator. A gateway that had lost its peers and most of its endpoints reported *starting* for ten leases (30 s). Routers that follow `/ready`
would withdraw the only route, and so cut off the endpoints that were left.

**Root cause.** With no peer to compare with, the rule assumed that the gateway itself was cut off. It cannot tell that from being the last one.

**Fix.** Without peers it withdraws only while no endpoint is in lease, when its route is of no use anyway. The test then found that the dead peer's last report
still counted after the peer had left the membership; now only members' reports do.

**Cost.** A gateway on the small side of a partition, with some endpoints and no peer, now stays ready. With endpoint steering it answers `Unreachable` and flows move.
Under ECMP, the flows that routers still send to it for other endpoints wait until the partition ends. That is one gateway's share, where the old rule risked every flow.
Endpoints could settle the question by reporting in heartbeats how many gateways accept them; that was [built later](gateway-with-one-endpoint-stays-ready.md).

Tests: the module `readiness`.
