# Which packet is late in a full-size storm

## The question for many machines

In [`plain-site`](plain-site.md#the-targets-in-runs-10-and-11), the stall p99.9 of devices with Linux's timers was 528 to 774 ms, beside a least stall of 224. The machines mostly waited, and the records showed only that the slowest exchanges took a further retransmission.
One machine cannot carry 40 gateways, 3,000 backends and 400,000 connections a second together, so only many can say:

1. which packet of a slow exchange is lost or late, and at which hop: in a gateway, in an agent, in the lab's trunk or in a VM that has lost its cores;
2. how many lookups need a second candidate or a timeout, with three zones and 1,500 backends in one service;
3. whether the promises still hold at this size after the fixes since version 0.4.0.

The smallest cluster that has kept the promises is that of the last runs: 40 gateway VMs of 6 cores, and 24 VMs of 8 cores for the endpoints.
