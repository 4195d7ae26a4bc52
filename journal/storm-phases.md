# Where the time of a full-size storm goes

## The question for many machines

One machine holds 12 million flows, but not 400,000 connections a second beside them, and its gateways share their cores with the load generator. So it cannot say whether the slowest flows at full size wait for a gateway's CPU, for a timer, or for one slow machine.
That decides whether the next work is on the gateways' cost for each flow, on detection, or on the tail. Plain peers have never run at this size at all.

The smallest cluster that carries the load is that of the [earlier runs](full-size.md) without the two added gateways: 40 VMs of 4 cores, and 22 of 8.
