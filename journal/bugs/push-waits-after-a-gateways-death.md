# A dead gateway delays idle devices

**Found by** independent model testers.

## A move took 6 s

**Cause.** After a move, flows wait for the reply to a keepalive. That went to the device's last gateway, which may have died hours before, and tried another only after 2 + 4 s.

**Fix.** A move starts a search at once, and the second keepalive goes to a gateway that has answered, after 500 ms. It costs a few probes for each move.

**Test.** `device_that_moves_does_not_wait_for_its_dead_gateway`: 6.08 s before the fix.

## A drain delayed a push by up to 36 s

**Cause.** An idle device sends nothing, so its gateway's drain ended after the quiet period of 1.5 s, long before the keepalive that would have shown it.

**Fix.** A draining gateway answers every [`ListWatch`](idle-device-loses-replaced-cluster.md), and those answers count as traffic. The device moves its idle flows to another gateway, and leaves a watch there.
The first version lost the fourth of four drains in a row: a flow that had just probed was no longer idle, and chose another gateway than the watch.

**Cost.** A drain lasts a second longer for each 2,000 idle devices of a worker, up to `drain_timeout`.

**Test.** `short_drains_of_one_gateway_after_another_delay_no_push`.

## Open: a push waits for up to 36 s after a crash

A NAT that admits any source has no such delay (`push_through_a_nat_that_does_not_filter_is_prompt_after_its_gateway_dies`). Behind one that filters, no fix exists without more idle traffic or a shared address.

Take two executions in which the device has sent to the set *S* of gateways within the NAT's timeout. In the first all run. In the second, those of *S* crash just after the device's last exchange, and the backend pushes.
The NAT admits only sources in *S*, and no survivor has such an address, so the device receives nothing in either. It therefore sends its next datagram at the same time in both, and no push arrives before that.
Meeting 2 s in the second execution thus means sending every 2 s in the first, or an *S* that the crash does not cover.
P4 counts from the first packet that reaches a survivor, and one survivor is enough for it, so *S* would have to hold every gateway. The argument needs no property of the protocol: no further frame, field or file at any process reaches the device.
It does assume that a dead host's address sends nothing. If only the process dies, its successor on that host has the address in *S*.

| option | why not |
|---|---|
| a keepalive every 2 s | 127 MB a month, against a budget of 10. `nat_keepalive_interval` allows it. |
| *S* of two gateways | 18 MB a month. Without most replies it could fit over IPv4, but a forgotten mapping, which only a reply reveals, would then delay pushes for longer than a crash does now. A symmetric NAT gives the second mapping an address for which the record has no room. |
| the backend sends to the device itself | The NAT filters it like a survivor, unless the device has sent to it, which is a second member of *S*. It also lies behind the gateways. |
| the backend probes its idle flows, or a gateway announces the death | Either finds the death sooner, but has no source in *S* to tell the device. |
| the NAT opens a port on request (PCP, UPnP) | That is a NAT which does not filter. |
| a survivor sends from the dead gateway's address | This is `anycast`, or the takeover of an advertised address. |

The last row was wrong: nothing has to be routed to that address. [Waking devices](../waking-devices.md) has the option that followed.

**Test.** `push_waits_for_the_next_keepalive_without_the_option`.
