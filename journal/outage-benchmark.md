# Measuring the stall from the fault

## Problem

The earlier benchmark moved the router's route itself, 50 ms after the fault. It therefore hid the detection, which took 13.5 s with the packaged files.

## Method

`--bench outage` lets BIRD, ARP or keepalived do everything. The clock starts before the command that injects the fault. The switch records each flow's gateway in an nftables set before and after, and `ip monitor` counts the router's changes, so neither figure depends on what a gateway reports.
A stall ends with the flow's last exchange of at least 100 ms. It can therefore exceed the longest exchange: a killed gateway's XDP program forwards for another 70 to 90 ms, and a request that is lost then waits its own 210 ms.

## Wrong guesses

- keepalived seemed to detect a forward policy of drop. In fact the kernel had killed its real-time process for exceeding the default `vrrp_rlimit_rttime` of 10 ms. The benchmark sets 1 s.
- Survivors' flows sometimes moved on a machine with a load average of 45 to 60, in 4 of 154 runs with `[announce]` and XDP. The resilient group was suspected, but in the three runs whose logs were read, a survivor's watchdog had withdrawn it as silent. None of the 60 light runs of Pumice below had that.
- Without receive packet steering, the kernel's work for an overloaded gateway ran on the flood's cores, and the flood reached only 1.2 times the capacity. It now runs on the gateway's core, as with a card.

## Light load, at `50e423e`

Each entry is one round: the longest stall in ms for IPv4 / IPv6. The VM's CPUs waited for their host for 15, 772 and 315 s in the three rounds, of about six minutes each. The failed gateway had 101 to 126 of 300 flows, and keepalived's all. No flow of Pumice broke.

| design | power | SIGKILL | SIGSTOP | no forwarding | restart |
|---|---|---|---|---|---|
| announce | 228/228, 232/232, 234/234 | 279/279, 227/227, 229/229 | 227/227, 226/226, 274/275 | 463/445, 464/460, 444/444 | 4/4, 4/4, 14/14 |
| announce, XDP | 229/230, 230/230, 230/230 | 305/224, 5/226, 284/227 | 5/227, 5/230, 60/228 | 5/532, 5/527, 13/532 | 7/7, 8/8, 22/21 |
| floating | 227/227, 278/278, 283/284 | 278/278, 232/232, 230/230 | 227/227, 231/230, 276/276 | 459/459, 437/459, 444/444 | 5/5, 11/12, 13/12 |
| floating, XDP | 230/230, 307/308, 276/220 | 4/223, 275/224, 137/229 | 6/136, 279/237, 7/227 | 5/532, 38/546, 17/540 | 8/10, 32/33, 19/21 |
| keepalived | 231/231, 233/232, 244/244 | 5/5, 15/16, 11/13 | 6/6, 20/20, 11/11 | all 300 unanswered, three times | 8/8, 8/8, 14/14 |

With XDP, IPv4 flows often see no stall: the program keeps forwarding them without its process and past netfilter. IPv6 packets to peers need a worker, since the underlay is IPv4.
Restarts under `[announce]` moved 51, 0 and 38 other flows, and 48, 73 and 51 with XDP: Linux gives a returning member other buckets than it had.

## Storms

Each entry is the p99.9, and the maximum for IPv4 / IPv6. The first three are from the rounds above. The last three are at `099fe06`, with waits for the host of 6, 147 and 138 s in three minutes each. No flow broke.

| design | runs |
|---|---|
| announce | 456 (458/458), 481 (483/483), 971 (974/974), 481 (484/484), 430 (432/432), 498 (500/500) |
| announce, XDP | 800 (807/617), 884 (902/749), 953 (955/955), 601 (636/496), 3,435 (3,624/3,436), 581 (600/440) |
| floating | 619 (621/621), 1,191 (1,396/1,193), 747 (751/751), 441 (443/444), 440 (443/443), 655 (671/671) |
| floating, XDP | 521 (526/526), 1,968 (1,978/1,978), 738 (865/866), 1,454 (1,673/1,673), 570 (574/574), 772 (792/698) |
| keepalived | 304 (306/306), 418 (420/420), 372 (376/376), 310 (314/314), 439 (443/444), 355 (359/359) |

In the run of 3,435 ms the router changed 14 times instead of 2, and 49,814 other flows moved. No survivor logged a withdrawal, which leaves BFD. The run of 1,454 ms had one change more than the usual 23.
XDP is slower here than the TUN device. A guess, not tested: with XDP a veth has rings of 256 frames, whose overflow loses segments and BFD packets alike.

## Overload, at `099fe06`

| design | packets a second of the three gateways: capacity, offered, read | router changes | flows without a response 23 s later | wait for the host, s |
|---|---|---|---|---|
| announce | 434,000, 869,000, 137,000 | 0 | 272 of 300 | 15 |
| floating | 266,000, 531,000, 190,000 | 795 | 42 of 300 | 369 |

The gateways read less than their capacity, since the kernel's receive path takes the core first. Under `[floating]`, no gateway logged a fault of its own, and each flow that answered ended at its first gateway. The 795 changes equal about 35 failovers of one gateway's addresses.
[Later runs](failover-tables.md#failovers-under-a-flood) found two causes: slow bursts of announcements, and heartbeats that the kernel's backlog drops with the flood.
