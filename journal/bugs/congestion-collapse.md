# Three ways in which endpoints kept a saturated network saturated

**Found by** the first runs on real machines. On one machine the scarce resource is the gateway's processor, and a worker that falls behind
refuses new connections. Between virtual machines the network saturates first, with seconds of queue in front of the gateway. The gateway's sockets
are then empty and it sees no overload, and heartbeats wait in the same queue as the data.

## Resends had no backoff

`tenth-size`, with three gateways left, collapsed within 10 s and was still collapsed 100 s after its load had stopped. All 330 leases on the gateway
that I inspected had lapsed. About 250,000 flows each resent every 450 ms and probed every gateway at each fourth resend: an estimated 1.1 million
datagrams a second, at machines that pass 240,000 each. [The storm bug](storm-collapse.md) had left exactly this open.

**Fix.** After 3 s without a segment from the peer, the interval is a quarter of the silence. It returns to 450 ms for the last 3 s of `user_timeout`,
which P1 needs. In the next run the sweep overloaded the same three gateways, and the overload ended by itself about 25 s later with no P1 violation. It still
broke P5's 2 s bound for 1,032 flows.

**Cost.** After a 40 s outage a flow may wait 10 s more. TCP's own backoff would wait longer.

Two failures followed from the fix:

- Seed 83015: a flow that had backed off reached a new gateway, got `Unreachable` because the directory was a moment behind, and waited 3 s. Now `Unreachable`
  earns one resend after 450 ms. Restarting the fast phase instead was rejected without a run: a gateway with lapsed leases answers everything with `Unreachable`.
- The test with a one-way partition in each direction had passed by luck. A closed end sent `Deny` only to the gateway that delivered the FIN, which it could not
  reach, so the peer's close timed out. A `Closed` denial now also goes to one other gateway.

## Heartbeats multiplied

With 3,000 backends starting into a network that a bare UDP test had just filled, they never registered. Forty gateways sent 52.8 million challenges in one run, and accepted 610,000
heartbeats. Once the round trip exceeds a lease, every echoed nonce is stale. Each challenge caused a heartbeat at once, and each retry began another such chain, up to one
every 2 ms for each pair of endpoint and gateway. That load alone kept the round trip above the lease.

**Fix.** Heartbeats to one gateway are at least its last measured round trip apart, up to half a period. The worst case is now the load of a silent gateway, two a period.

## A late device probed forty gateways

Found by arithmetic before it happened. In a cluster of 16 or more, a device probed every gateway 200 ms after its first move. With 14 of 40 gateways dead, a third of the
4.2 million devices would have done so: 76 million datagrams at the survivors, several times the storm itself.

**Fix.** It probes its next four choices, and everything only if none answers within 80 ms. With 100 ms the last survivor of 40 took 502 ms, above that test's bound of 500.
The [widening search](slow-search.md) has since replaced this sample, and passes the same test.

Tests, in the simulator's `steering.rs`: `resends_back_off_in_a_long_outage`, `heartbeats_do_not_multiply_when_the_round_trip_exceeds_the_lease`,
`device_whose_first_two_gateways_are_dead_does_not_probe_all_forty`.

## What remains

A gateway does not detect a saturated network, so it sheds no new connections then. An open-loop load above the network's capacity still overloads it until the load stops.
Heartbeat round trips would be a usable signal, and so would a priority class for the control port in the network.

[Congestion control](../congestion-control.md) has since been built.
