# What the work on storms after 0.4.0 reached

## The targets

A cell is the median / worst of three runs. Stalls are the p99.9 in ms, with XDP unless a row says otherwise. The *control* is 0.4.0's gateways in the new lab.

| case | limit or peer | 0.4.0 | control | now | target | result | what stands in the way |
|---|---|---|---|---|---|---|---|
| `storm-two-cores` | 525 | 1,696 / 2,007 | 1,622 / 1,688 | 1,171 / 1,311 | 1,050 | missed | [worker](worker-miss-cost.md#what-stands-in-the-way) |
| `storm-one-core-overloaded` | 786 in 0.3.1 | 1,311 / 2,179 | 1,130 / 1,171 | 807 / 901 | 750 | missed | [worker](worker-miss-cost.md#what-stands-in-the-way) |
| `storm-plain` | 224 | 778 / 881 |  | 545 / 561 | 400 | missed | [test bed](plain-storm-test-bed.md#what-stands-in-the-way) |
| `push-storm-plain` | 224 | 602 / 627 | 362 / 403 | 328 / 365 | 400 | **met,** mostly by the test bed |  |
| `push-storm` without XDP | 550 | 1,446 / 1,516 |  | 1,284 / 1,376 | 1,000 | missed | [sockets](socket-costs.md) |
| 50,000 Linux clients | keepalived: 331 / 333 | 534 / 539¹ |  | 417 / 422 | 320 | missed | [Linux clients](linux-client-storms.md): BFD's 150 ms |
| 200,000 Linux clients | conntrackd: 1,296 / 1,681 | 1,241 / 1,628 |  | 1,509 / 1,636 | 1,100 | missed, with no gain | [Linux clients](linux-client-storms.md): CPU time and uneven queues |
| the same with a SYN flood |  | 2,206 / 2,619 |  | 1,527 / 1,536 | 2,000 | **met** |  |
| full size, Linux's timers: requests | 224 | 647 / 774¹ |  | 737 / 1,081² | 450 | missed | [full size](full-size-tail.md#what-stands-in-the-way) |
| pushes | 365 | 651 / 758¹ |  | 696 / 897² | 450 | missed | [full size](full-size-tail.md#what-stands-in-the-way) |
| share of the capacity that an overload completes, XDP |  | 77% / 72% |  | 97% / 97% | 90% | **met,** but measured at 1.75 times the capacity |  |
| the same on sockets | 68% | 63% / 62% |  | 61% / 58% | 90% | missed | [refusals](syn-refusals.md#on-sockets-the-target-is-missed) |

¹ Earlier runs, shortly before the release and on other machines. ² At `fe166608`, on VMs that lost up to two thirds of their time. Two of the three runs violated P4.

**The test bed's share.** The control separates the gateway's gain from that of the lab and the endpoints.

- The gateway has 451 of the 525 ms that `storm-two-cores` gained, and 323 of the 504 ms on one core.
- It has 34 of the 274 ms of `push-storm-plain`, which is within the noise.
- `storm-plain` had no control, and [most of its gain is the lab's](plain-storm-test-bed.md#the-result). Two of 0.4.0's runs also had 10 and 31 s of steal.
- `push-storm --xdp` fell from 852 to 573 ms, without a control. The old generator was 324 to 794 ms late, so much of that is probably the lab's.
- The gain of the 50,000 clients is the test bed's, whose rings had lost frames.

## The lab: every run

Version 0.4.0 (`dc72c677`) and `58329645` (*now*) alternated three times, old first, on one idle 32-core Zen 3 VM with Linux 6.18. Each ran the same scenario files in its own lab. The *control* is 0.4.0's gateways in the new lab, by `--upgrade-from`.
No run was repeated or discarded, and all were valid. **Only 0.4.0 violated a promise,** which was P4, in one run. Times are in ms. `storm` was left out for lack of time.

| scenario | build | stall p50 | p99.9 | max | recovery max | flows that missed P4 | generator's lateness | steal, s |
|---|---|---|---|---|---|---|---|---|
| `storm-two-cores --xdp` | 0.4.0 | 995; 770; 1,229 | 1,696; 1,466; 2,007 | 1,740; 1,509; 2,041 | 1,647; 1,415; 1,948 | 0; 0; 0 | 14; 13; 12 | 0.2; 0.1; 0.2 |
| `storm-two-cores --xdp` | control | 1,024; 778; 745 | 1,688; 1,622; 1,589 | 1,742; 1,920; 1,673 | 1,650; 1,669; 1,579 | 0; 0; 0 | 12; 13; 12 | 0.1; 0.1; 0.2 |
| `storm-two-cores --xdp` | now | 618; 606; 758 | 1,114; 1,171; 1,311 | 1,150; 1,191; 1,351 | 1,055; 1,095; 1,697 | 0; 0; 0 | 16; 12; 12 | 0.2; 0.2; 0.2 |
| `storm-one-core-overloaded --xdp` | 0.4.0 | 1,253; 705; 741 | 2,179; 1,154; 1,311 | 2,189; 1,154; 1,328 | 2,094; 1,060; 1,186 | 5,991; 0; 0 | 11; 3; 53 | 0.1; 0.1; 0.1 |
| `storm-one-core-overloaded --xdp` | control | 655; 819; 741 | 1,130; 1,171; 1,122 | 1,130; 1,178; 1,148 | 1,033; 1,083; 1,050 | 0; 0; 0 | 3; 3; 11 | 0.1; 0; 0.1 |
| `storm-one-core-overloaded --xdp` | now | 569; 651; 614 | 778; 901; 807 | 778; 906; 808 | 682; 811; 712 | 0; 0; 0 | 2; 4; 5 | 0.1; 0.1; 0 |
| `push-storm-plain --xdp` | 0.4.0 | 160; 190; 163 | 627; 561; 602 | 649; 630; 646 | 522; 506; 491 | 0; 0; 0 | 170; 254; 233 | 0.5; 0.3; 0.5 |
| `push-storm-plain --xdp` | control | 123; 140; 122 | 362; 403; 319 | 486; 626; 432 | 390; 605; 361 | 0; 0; 0 | 74; 84; 71 | 0.5; 0.6; 0.2 |
| `push-storm-plain --xdp` | now | 135; 125; 126 | 328; 287; 365 | 389; 363; 497 | 301; 410; 402 | 0; 0; 0 | 48; 41; 79 | 0.3; 0.2; 0.2 |
| `storm-plain --xdp` | 0.4.0 | 130; 403; 432 | 590; 778; 881 | 662; 788; 976 | 481; 481; 678 | 0; 0; 0 | 271; 40; 157 | 30.5; 2; 10 |
| `storm-plain --xdp` | now | 317; 313; 307 | 485; 561; 545 | 505; 578; 570 | 401; 481; 480 | 0; 0; 0 | 3; 2; 4 | 0.3; 0.8; 0.6 |
| `push-storm` | 0.4.0 | 733; 791; 811 | 1,516; 1,446; 1,423 | 1,521; 1,446; 1,423 | 1,490; 1,416; 1,392 | 0; 0; 0 | 10; 7; 5 | 1.2; 0.3; 5.4 |
| `push-storm` | now | 725; 688; 696 | 1,376; 1,284; 1,270 | 1,376; 1,284; 1,270 | 1,346; 1,253; 1,240 | 0; 0; 0 | 4; 6; 3 | 0.2; 0.2; 0.1 |
| `push-storm --xdp` | 0.4.0 | 444; 299; 293 | 1,073; 852; 737 | 1,152; 1,260; 766 | 1,027; 1,230; 638 | 0; 0; 0 | 794; 324; 473 | 16.9; 0.3; 39.3 |
| `push-storm --xdp` | now | 369; 377; 352 | 606; 573; 541 | 623; 621; 549 | 592; 590; 516 | 0; 0; 0 | 13; 9; 9 | 0.2; 0.3; 0.3 |

| scenario | build | gateway µs a flow | gateways' CPU, s | their MB | refused | connect max | trunk's lost datagrams | lost frames |
|---|---|---|---|---|---|---|---|---|
| `storm-two-cores --xdp` | 0.4.0 |  | 42.7; 40.4; 41.8 | 338; 336; 321 | 8,471; 4,694; 7,913 | 1,819; 1,621; 2,089 | 2,868; 1,820; 2,728 | 0; 0; 0 |
| `storm-two-cores --xdp` | control | 8; 6.8; 6.4 | 36.8; 37; 37.3 | 343; 346; 310 | 0; 0; 0 | 4,616; 5,329; 1,454 | 1,716; 2,638; 2,667 | 0; 0; 0 |
| `storm-two-cores --xdp` | now | none; 5.4; none | 33.9; 32; 34.3 | 434; 428; 476 | 7,166; 3,763; 6,028 | 1,287; 1,296; 4,673 | 1,277; 1,745; 258 | 0; 0; 0 |
| `storm-one-core-overloaded --xdp` | 0.4.0 | 9.6; 5.5; 6 | 16.7; 14.3; 14.8 | 218; 226; 224 | 0; 0; 0 | 2,107; 1,308; 1,241 | 904; 57; 192 | 0; 0; 0 |
| `storm-one-core-overloaded --xdp` | control | 5.5; 6.2; 5.5 | 13.2; 12.1; 12.8 | 226; 225; 218 | 0; 0; 0 | 1,275; 1,291; 1,241 | 137; 268; 888 | 0; 0; 0 |
| `storm-one-core-overloaded --xdp` | now | 4; 4.9; 4.5 | 12; 11.8; 11.2 | 284; 282; 283 | 0; 0; 0 | 991; 1,114; 1,009 | 0; 0; 0 | 0; 0; 0 |
| `push-storm-plain --xdp` | 0.4.0 | 6.1; 6.3; 6.1 | 78.7; 75.2; 82.1 | 1,288; 1,288; 1,288 | 0; 0; 0 | 1,029; 1,029; 1,029 | 0; 0; 0 | 0; 0; 0 |
| `push-storm-plain --xdp` | control | 4.6; 5.1; 4.7 | 66.7; 65; 62.7 | 1,288; 1,288; 1,288 | 0; 0; 0 | 1,031; 1,037; 1,034 | 102; 162; 117 | 0; 0; 0 |
| `push-storm-plain --xdp` | now | 4.8; 4.2; 4.8 | 61.2; 58.4; 59.7 | 1,312; 1,312; 1,313 | 0; 0; 0 | 1,038; 1,031; 1,034 | 295; 65; 45 | 0; 0; 0 |
| `storm-plain --xdp` | 0.4.0 |  | 178; 179; 182 | 1,746; 1,747; 1,746 | 0; 0; 0 | 1,166; 1,188; 3,029 | 0; 35; 491 | 0; 0; 0 |
| `storm-plain --xdp` | now |  | 139; 146; 146 | 1,786; 1,786; 1,786 | 0; 0; 0 | 1,169; 1,173; 1,140 | 0; 0; 0 | 0; 0; 0 |
| `push-storm` | 0.4.0 | 15.6; 15.5; 15.2 | 51.8; 50.9; 54 | 219; 218; 222 | 0; 0; 0 | 56; 55; 57 |  |  |
| `push-storm` | now | 14.6; 14.4; 14.8 | 50.5; 48.3; 48 | 223; 224; 223 | 0; 0; 0 | 43; 43; 42 |  |  |
| `push-storm --xdp` | 0.4.0 | 12.8; 11.7; 11.3 | 48.3; 46.3; 46.9 | 455; 446; 437 | 0; 0; 0 | 63; 64; 63 | 0; 1,798; 0 | 0; 2,171; 0 |
| `push-storm --xdp` | now | 9.8; 9.5; 9.3 | 36.2; 35.4; 35.9 | 590; 587; 588 | 0; 0; 0 | 43; 53; 43 | 3,050; 2,098; 524 | 0; 0; 0 |

## Linux clients: every run

Version 0.4.0 and `bdcbb7cb` (*now*) alternated three times on a second idle Zen 3 VM, for this section and the next two. No run was repeated or discarded. For lack of time, 0.4.0 did not run `outage`.
Both ran in the new commit's benchmarks, with `--program` and `--rounds 1`, so both have [the test bed's changes](linux-client-storms.md). The peers ran once in each round.

| case | `outage storm`: p99.9 | IPv4 max | IPv6 max | clients' retransmissions | broken | steal, s | drops |
|---|---|---|---|---|---|---|---|
| `announce-xdp`, now | 422; 414; 417 | 424; 446; 418 | 424; 448; 419 | 31,979; 28,838; 25,374 | 0; 0; 0 | 0.8; 0.9; 0.5 | 2; 231; 2 |
| keepalived | 321; 331; 333 | 325; 333; 340 | 325; 331; 340 | 14,843; 16,784; 17,616 | 0; 0; 0 | 0.1; 0.2; 0.1 | 0; 0; 0 |

| case | `failover`: broken | stall p50 | p99.9 | max | connect max | gateway CPU, ms | hosts' CPU, ms | gateway MB | agents' MB | steal, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `plain-xdp`, 0.4.0 | 0; 0; 0 | 717; 695; 721 | 1,628; 1,241; 1,194 | 2,204; 1,250; 1,209 | 41; 16; 18 | 8,162; 7,214; 6,876 | 20,721; 18,559; 17,575 | 552; 545; 543 | 485; 482; 483 | 0.5; 0.8; 0.9 |
| `plain-xdp`, now | 0; 0; 0 | 672; 773; 716 | 1,636; 1,509; 1,265 | 2,018; 1,534; 1,281 | 13; 32; 13 | 7,419; 7,996; 6,802 | 17,906; 18,982; 17,016 | 563; 565; 557 | 495; 492; 490 | 0.4; 1.6; 0.3 |
| conntrackd | 5,687; 8,015; 8,411 | 478; 512; 486 | 1,681; 1,278; 1,296 | 1,726; 1,706; 1,695 | 1; 3; 8 | 7,457; 7,990; 7,487 | 18,321; 20,174; 18,429 | 66.3; 66.7; 66.8 | 0; 0; 0 | 0.2; 1.9; 1 |
| with `--flood syn`, 0.4.0 | 0; 0; 0 | 758; 844; 766 | 2,206; 1,623; 2,619 | 2,856; 1,706; 2,637 | 2,447; 1,552; 3,514 | 15,741; 10,016; 14,844 | 32,307; 21,637; 30,665 | 534; 528; 530 | 506; 503; 504 | 0.3; 2.7; 8.1 |
| with `--flood syn`, now | 0; 0; 0 | 967; 775; 886 | 1,527; 1,467; 1,536 | 1,568; 2,128; 2,119 | 1,058; 249; 1,059 | 9,178; 11,958; 12,457 | 21,625; 26,309; 26,481 | 549; 550; 549 | 510; 515; 513 | 0.9; 1.3; 1.9 |

**The storm of 200,000 clients shows no gain.** The median p99.9 is worse than 0.4.0's, and the ranges overlap almost entirely. [The earlier alternating runs](linux-client-storms.md#200000-clients-fewer-frames) had shown a gain of a sixth for one of the changes. With the flood, every new run is better than every old one.

## Twice the capacity: every run

The method is that of [syn-refusals.md](syn-refusals.md#result): one gateway core, 64 backends, and devices behind routers. The capacity is the best of four steps of 2 s. Both paths ran at once, on 16 cores each, and each version in its own lab.

| case | offered | capacity | completed | share, % | connect max | long flows' longest exchange | steal, s |
|---|---|---|---|---|---|---|---|
| XDP, 0.4.0 | 150,000; 150,000; 150,000 | 85,862; 71,632; 69,200 | 66,326; 60,766; 50,018 | 77.2; 84.8; 72.3 | 523; 284; 791 | 32; 38; 33 | 0; 0.1; 0.1 |
| XDP, now | 150,000; 150,000; 150,000 | 86,312; 86,137; 83,650 | 83,782; 83,730; 88,348 | 97.1; 97.2; 106 | 359; 387; 416 | 43; 38; 33 | 0.1; 0.1; 0.1 |
| sockets, 0.4.0 | 80,000; 80,000; 80,000 | 44,096; 39,424; 39,176 | 27,459; 24,880; 28,645 | 62.3; 63.1; 73.1 | 566; 425; 361 | 60; 73; 64 | 0; 0.1; 0.1 |
| sockets, now | 80,000; 80,000; 80,000 | 41,118; 41,444; 41,060 | 26,715; 25,332; 23,975 | 65; 61.1; 58.4 | 340; 335; 332 | 66; 61; 67 | 0.1; 0.1; 0.1 |

Every run was valid and kept every promise. **The new XDP gateway was offered only about 1.75 times its capacity,** or less: it completed the highest step, of 86,250, in two runs, so its capacity may be higher and its share lower. [Other runs](syn-refusals.md#result) at twice the capacity or more gave 88 to 107%.

## Costs

Each commit ran its own benchmarks, whose source is the same, four at a time with `--first-core` 0, 8, 16 and 24. Memory ran with `--flows 100000 --rate 20000`, and the others with their defaults.

|  | 0.4.0 | now |
|---|---|---|
| forwarding, `plain-xdp`: packets a CPU-second | 860,028; 800,932; 840,391 | 907,722; 834,114; 904,268 |
| forwarding, `xdp` | 899,690; 809,644; 957,013 | 723,177; 801,762; 859,342 |
| connections, `xdp`: µs each | 28.1; 28.1; 28.1 | 24.9; 27.3; 25.4 |
| connections, `plain-xdp` | 19.7; 19.3; 17.6 | 18.1; 21.9; 16.4 |
| memory, `xdp`: MB without flows | 57.8; 57.6; 57.9 | 85.2; 85.3; 85.2 |
| bytes a flow | 105; 104; 105 | 105; 105; 105 |
| bytes a flow after its eviction | 21.1; 20.4; 20.4 | 21.3; 21.1; 22.6 |
| MB of fixed tables | 12.2; 12.2; 12.2 | 12.2; 12.2; 12.2 |

- **Forwarding between agents may be 11% slower.** Its median is just below 0.4.0's range. The ranges overlap, and plain forwarding moved 8% the other way, so three runs do not settle it.
- **An XDP gateway with one worker is 27 MB larger.** The five gateways of `push-storm --xdp` grew from 446 to 588 MB together. A flow costs the same, and sockets are unchanged.
- A connection between agents costs a tenth less.
