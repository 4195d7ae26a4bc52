# Who may use the priority queues

## Problem

The kernel steered a datagram by its PRIORITY flag, which anyone can set. It gave a flood four times the read budget of outside traffic, the queue of inside endpoints, and the controller's
heartbeat socket. There a small flood makes leases lapse. A tag cannot help: the queue is chosen by a classic BPF program, before any code of ours runs.

## Options

| option | verdict |
|---|---|
| Drop unknown sources after reading them | The queue has overflowed by then. |
| Compile the registered addresses into the program | No format change. But before Linux 6.9 a program has about 2,500 instructions, so 3,000 backends become ranges, and a source can be spoofed. eBPF maps need privileges. |
| A second, secret port | A scan finds it, and firewalls must open it. |
| A token in the 12 spare bits of the header | 4,096 trial floods find it. It cannot rotate without clocks, since routers choose the gateway. |
| A token only in flagged datagrams | Outside datagrams stay as short. But the XDP program would need two sets of offsets, or resize every inside packet. |
| **A 32-bit token in every header** | Chosen. Exact, the same at any size, and one comparison in the program. |

The token derives from the cluster secret and rotates with it. Stored credentials cannot contain it, so it comes with each signed heartbeat answer. An endpoint's first heartbeat therefore arrives
as outside traffic, and a worker verifies its tag before the controller sees it. A revoked endpoint knows the token until the next rotation.

A relay between gateways had priority, and an outside sender can cause one. It now has the token of the datagram in it.

## What four bytes cost

| | |
|---|---|
| MSS | 1,169 to 1,165 |
| an idle device behind a NAT | 9.37 to 10.14 MB a month, over its budget of 10. The keepalive had a 4-byte token of its own, which moved to the header: 9.41 MB. |
| answers to an unvalidated source | **A wrong guess: I expected none.** A gateway may send half of a packet's bytes, since a relay lets a second gateway do the same. The shortest packet no longer paid for a query and a reset, nor an ACK for `Queued`. In the model of 40 overloaded gateways the longest stall was 20 to 23 s with each of five seeds, against a bound of 10. Only one of the two gateways sends a final answer, so the budget now counts it once. |
