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

## With a round trip of 20 ms, at `0f573302`

Two faults of the benchmark were removed first:

- The target is for clients at 20 ms, and the links had no delay. The kernel has no `netem`, so two threads carry each client host's packets between TUN devices.
- A flow counted as broken 20 s after the load, although one that has stalled for some time retransmits only after as much again. The wait now includes that, up to Linux's 120 s.

Each entry is one run: the longest stall for IPv4 / IPv6, and the longest single exchange. Up to ten light sites shared the VM, whose CPUs waited for their host for 16 s or less in each set. The last three runs of Pumice's first two columns are at `a3c06190`.

| design | power | SIGKILL | SIGSTOP | no forwarding | restart |
|---|---|---|---|---|---|
| announce | 273/273 (256), 279/279 (256), 288/281 (254), 277/277 (254), 283/283 (255) | 277/277 (253), 276/276 (254), 273/273 (255), 277/277 (255), 272/272 (254) | 280/280 (255) | 509/509, 514/513, 511/511 | 46/46, 41/41, 52/51 |
| floating | 332/332 (257), 284/268 (254), 277/277 (255), 332/333 (255), 284/284 (255) | 283/283 (257), 280/281 (255), 281/280 (255), 327/327 (255), 277/277 (255) | 281/281 (255) | 521/509, 508/508, 510/510 | 44/44, 54/55, 41/41 |
| keepalived | 283/280 (257), 279/279 (252), 35/34 | 39/38, 43/44, 24/24 | 36/36, 44/45, 24/24 | all 300 unanswered, three times | 47/47, 24/24, 32/32 |

SIGSTOP has one run, since the benchmark then waited 90 s for the stopped gateway's counters. keepalived's 35 ms was not traced.
The runs of about 330 ms had no longer exchange than the others, so a flow lost its request about 50 ms later. The likely cause, [traced later](#why-some-runs-take-330-ms): the backend's agent resends a lost response through another gateway, and the client's next request still meets the dead one.

| storm | p99.9 | maximum for IPv4 / IPv6 | longest exchange | clients' retransmissions |
|---|---|---|---|---|
| announce | 402, 380, 422 | 403/403, 380/381, 429/423 | 311, 312, 331 | 29,003, 24,074, 32,918 |
| floating | 332, 338, 331 | 337/337, 342/340, 340/334 | 279, 291, 279 | 15,869, 16,246, 15,888 |
| keepalived | 321, 334, 341 | 324/325, 339/339, 344/315 | 266, 268, 265 | 14,575, 17,845, 15,910 |

No exchange was long enough for a second retransmission, the gateways' devices dropped two packets in each run, and no other flow moved. What is left is the detection and one retransmission: `[announce]` is later by BFD's 150 ms against 100 ms. These runs differ from the former ones in the scheduler, the delay and the waits for the host, so they do not say which gained how much.
The XDP gateways of both builds did not start on the VM's Linux 6.18, so XDP has no runs.

| overload | packets a second: capacity, offered, read | router changes | broken | longest exchange, s |
|---|---|---|---|---|
| announce, 90 s | 304,000, 608,000, 148,000 | 0 | 0 | 168 |
| floating, 90 s | 275,000, 550,000, 181,000 | 0 | 0 | 173 |
| announce, 600 s, loaded machine | 257,000, 422,000, 123,000 | 4 | 0 | 712 |
| floating, 600 s, loaded machine | 186,000, 363,000, 172,000 | 650 | 0 | 669 |

The last two used a development build on a shared machine with a load average of about 100, where other work also ran on the gateways' cores. Their backlogs dropped 2.7 and 2.9 million frames, and those of the first two none, so the first two do not test the [remedy for loss](silence-under-a-flood.md).
The changes were not traced. A gateway that is confined to one core has no standby thread elsewhere, and that machine pauses cores, but no pause was measured in those runs.
A repeat of `[floating]` for 220 s, with 446,000 packets a second against a capacity of 238,000, had a real-time sampler on each gateway's core. It saw two pauses, of 50 and 83 ms, and no gateway logged a change of its addresses, so it found no cause.

## With XDP, and ten minutes of overload, at `c2adf38c`

These ran on an idle 32-core EPYC VM with Linux 6.18, at a round trip of 20 ms. Each entry is the longest stall over both IP versions: the median, and the range of three runs.

| design | power | SIGKILL | SIGSTOP | no forwarding | restart | storm, p99.9 of each run |
|---|---|---|---|---|---|---|
| announce, XDP | 281 (280 to 330) | 339 (68 to 350) | 25 (25 to 25) | 26 (24 to 26) | 26 (25 to 26) | 384, 383, 499.6 |
| floating, XDP | 281 (274 to 285) | 25 (25 to 25) | 25 (24 to 25) | 25 (24 to 25) | 28 (26 to 29) | 360, 390, 352 |

No restart caused a retransmission, and no storm broke or moved another flow. The counts of moved and broken flows under light load were not recorded. A broken flow makes the stall infinite, so none broke.

| overload for 600 s, without XDP | packets a second: capacity, offered, read | router changes | moved | broken |
|---|---|---|---|---|
| announce | 341,598, 683,189, 223,242 | 0 | 0 | 0 |
| floating | 300,833, 601,653, 274,471 | 0 | 0 | 0 |

Both ran at once, on 16 cores each. The slowest client flow stalled for the whole flood, 722 s with its backoff.

## SIGKILL with `[announce]` and XDP

A killed gateway's program forwards until the process has freed its memory and closed its descriptors, which took 70 to 90 ms. The routes went after the timeout of 100 ms. So a few requests were lost late, and each then waited 250 ms.

| option | verdict |
|---|---|
| The watchdog holds the program's descriptor until the routes have gone. | It helps only with XDP, and keeps the keys in the kernel after the exit. |
| `PR_SET_PDEATHSIG` | The signal follows the exit of one thread, which may be the one that frees the memory. |
| A robust mutex in shared memory | The kernel releases it before the memory, but it needs unsafe code and another thread in the watchdog. |
| **After a wait without a message, count the gateway's threads in `/proc`.** | Chosen. All but two end at once. It takes 20 to 40 ms, and the timeout remains for a stopped gateway. |

Development builds took turns on a machine at a load average of 80 to 105, with three sites at once:

| build | longest stalls of two series, ms |
|---|---|
| before | 309, 311, 319, 41, 315, 250, 315, 33, 303; 322, 387, 334, 328, 316, 331, 344, 313, 314 |
| after | 251, 35, 37, 36, 31, 258, 2,463, 253, 90; 39, 33, 249, 32, 33, 77, 34, 34, 35 |

The last three runs of the first series met the start of a compilation and of three more sites. Two of them had four and five changes at the router, and moved 100 and 98 other flows. The one of 2,463 ms had no retransmission, which suggests a pause of the machine; that was not traced.
The runs of about 250 ms lost their requests at the kill itself, so the program does not always outlast the process. On an idle VM, the former build took 332 to 336 ms three times, 308 to 326 ms three times, and 25 to 47 ms three times. The new one has not been measured there.

## Why some runs take 330 ms

A temporary trace printed each exchange of over 45 ms, in twelve power losses with `[floating]` on a busy machine. In eight runs the lost requests began within 30 to 53 ms of each other, which is one cycle of a flow, and one more had a later loss of unknown cause.
In the other three, the last lost request began 90 to 100 ms after the first. Each time its flow had an exchange of 72 to 89 ms that began within 10 ms before the first loss, and so was in the site at the fault.

That exchange ended long before the client's timeout, so the backend's agent must have resent the response through another gateway. The client's next request came 20 ms later, still met the dead gateway, and took the usual 255 ms. The benchmark counts both exchanges as one stall.

It stays. A failover within 70 ms would remove it, but a timeout of 50 ms [suspected live gateways](failover-tables.md#options) 2.7 times a minute under overload. Without the agent's resend the flow would wait once, for 255 ms, which improves this figure and delays the first response by 180 ms.
