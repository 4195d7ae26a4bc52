# What the work on storms after 0.4.0 reached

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
