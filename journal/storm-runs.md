# The storm's timed runs

[The runs at `1750912`](#runs-at-1750912) are behind [the older storms' figures](earlier-measurements.md#other-storms), and the others behind earlier versions of them; none was discarded. [storm.md](storm.md) has the decisions.
One 32-vCPU AMD EPYC VM alternated `de7367b` with `4717812`, and another `9a80884` with `4fec398`.

A line has the commit, the seconds that the vCPUs together waited for the host during that round (all of the commit's scenarios, once each), the scenario and its exit code.
`arrival` is in milliseconds, CPU in seconds and RSS in bytes. Latencies are count/p50/p99/p99.9/max in milliseconds.

```text
de7367b 25 storm-ecmp rc=1 passed=true valid=false broken=0 refused=86270 arrival=510.5 gw_cpu=166.5 gw_rss=253087744 ep_cpu=272.5 stall=300611/589.8/1654.8/1900.5/2243.5 recovery=300486/292.9/1204.2/1409/1638.2 bystander=1493119/25.1/55.3/1237/1746.8
de7367b 20 storm-ecmp rc=1 passed=true valid=false broken=0 refused=14539 arrival=237.1 gw_cpu=144.2 gw_rss=246652928 ep_cpu=230.9 stall=300596/426/757.8/823.3/874 recovery=300473/142.3/446.5/512/539.9 bystander=1564865/25.1/139.3/479.2/587.8
de7367b 8 storm-ecmp rc=1 passed=true valid=false broken=0 refused=29638 arrival=218.2 gw_cpu=140.3 gw_rss=246730752 ep_cpu=223.8 stall=300608/454.7/954.4/1097.7/1112.3 recovery=300479/160.8/655.4/794.6/805.7 bystander=1549754/25.1/72.7/485.4/856
de7367b 25 storm-one-survivor rc=1 passed=true valid=false broken=0 refused=23632 arrival=262.4 gw_cpu=88.3 gw_rss=108666880 ep_cpu=139.6 stall=301917/315.4/651.3/679.9/1001.9 recovery=301814/219.1/528.4/544.8/803.4 bystander=764451/24.1/27.4/183.3/811.7
de7367b 20 storm-one-survivor rc=1 passed=true valid=false broken=0 refused=15632 arrival=247.2 gw_cpu=83.6 gw_rss=109117440 ep_cpu=131.6 stall=302413/256/565.2/589.8/676.3 recovery=302295/161.8/448.5/462.8/567.2 bystander=771955/24.1/25.1/251.9/584.9
de7367b 8 storm-one-survivor rc=1 passed=true valid=false broken=0 refused=18267 arrival=231.5 gw_cpu=82.8 gw_rss=107859968 ep_cpu=131.1 stall=302095/264.2/602.1/643.1/978.2 recovery=301990/169/501.8/532.5/795.2 bystander=769638/24.1/25.1/294.9/828.7
4717812 2 storm-acceptor-first rc=0 passed=true valid=true broken=0 refused=0 arrival=180.3 gw_cpu=127.5 gw_rss=233897984 ep_cpu=214.7 stall=306786/327.7/487.4/510/557.1 recovery=306685/301.1/460.8/481.3/497.7 bystander=1573214/24.1/29.8/149.5/394.1
4717812 6 storm-acceptor-first rc=0 passed=true valid=true broken=0 refused=0 arrival=190.8 gw_cpu=125.5 gw_rss=234577920 ep_cpu=212.3 stall=307915/372.7/489.5/524.3/573.3 recovery=307804/344.1/450.6/471/481 bystander=1572085/24.1/29.7/130.6/380
4717812 42 storm-acceptor-first rc=0 passed=true valid=true broken=0 refused=0 arrival=193.7 gw_cpu=129.2 gw_rss=240439296 ep_cpu=218.6 stall=310147/419.8/544.8/569.3/776.2 recovery=310018/385/510/532.5/554.3 bystander=1569853/24.1/34.6/142.3/422
4717812 2 storm-outbound rc=0 passed=true valid=true broken=0 refused=0 arrival=183.3 gw_cpu=99.1 gw_rss=188624896 ep_cpu=179.1 stall=300332/118.8/299/317.4/629 recovery=300244/80.9/272.4/286.7/295.9 bystander=1579668/24.1/26.2/52.2/280.8
4717812 6 storm-outbound rc=0 passed=true valid=true broken=0 refused=0 arrival=176.9 gw_cpu=107.6 gw_rss=197521408 ep_cpu=197.7 stall=300477/115.2/354.3/374.8/662.5 recovery=300377/84/329.7/350.2/356.7 bystander=1579523/24.1/28/62.5/336.1
4717812 42 storm-outbound rc=0 passed=true valid=true broken=0 refused=0 arrival=537.4 gw_cpu=109.8 gw_rss=323911680 ep_cpu=201.4 stall=309057/692.2/1343.5/1425.4/1474.6 recovery=308928/561.2/1179.6/1294.3/1348.7 bystander=1570943/24.1/75.8/305.2/860.4
9a80884 5 storm rc=1 passed=true valid=false broken=0 refused=3675 arrival=762.9 gw_cpu=228.6 gw_rss=174833664 ep_cpu=424 stall=328054/368.6/1114.1/1228.8/1283.7 recovery=327942/187.4/585.7/618.5/645.4 bystander=1548271/21.6/82.4/442.4/646.2
9a80884 75 storm rc=1 passed=true valid=false broken=0 refused=55218 arrival=406.7 gw_cpu=231.6 gw_rss=185593856 ep_cpu=432.4 stall=325298/346.1/843.8/1015.8/1182.5 recovery=325197/189.4/790.5/917.5/1011.2 bystander=1499484/21.8/28.5/671.7/900
9a80884 113 storm rc=0 passed=true valid=true broken=0 refused=0 arrival=791.8 gw_cpu=226.4 gw_rss=171868160 ep_cpu=434.1 stall=334507/329.7/1105.9/1286.1/1309.2 recovery=334408/156.7/516.1/651.3/675.6 bystander=1545493/22/135.2/393.2/667.3
4fec398 32 storm rc=0 passed=true valid=true broken=0 refused=0 arrival=415.9 gw_cpu=129.3 gw_rss=180645888 ep_cpu=216.4 stall=302125/235.5/495.6/522.2/551.3 recovery=302026/123.4/252.9/270.3/312.9 bystander=1577875/24.1/59.1/194.6/275.6
4fec398 3 storm rc=0 passed=true valid=true broken=0 refused=0 arrival=296.3 gw_cpu=128.3 gw_rss=178466816 ep_cpu=213.5 stall=300796/207.9/391.2/428/441.3 recovery=300709/103.9/231.4/258/263.7 bystander=1579204/24.1/42.8/186.4/264.3
4fec398 5 storm rc=0 passed=true valid=true broken=0 refused=0 arrival=332.1 gw_cpu=119.3 gw_rss=178237440 ep_cpu=200 stall=300400/201.7/374.8/405.5/417.2 recovery=300299/96.8/204.8/216.1/220.8 bystander=1579600/24.1/33.5/161.8/224.6
4fec398 32 storm-no-fault rc=0 passed=true valid=true broken=0 refused=1408 arrival=580 gw_cpu=140.7 gw_rss=172777472 ep_cpu=222.9 stall=291279/276.5/671.7/884.7/905.6 recovery=291279/225.3/557.1/659.5/705.6 bystander=1587313/24.1/65.3/240.6/901.9
4fec398 3 storm-no-fault rc=1 passed=true valid=false broken=0 refused=2037 arrival=353.8 gw_cpu=141.7 gw_rss=178872320 ep_cpu=220 stall=288530/274.4/643.1/692.2/702.2 recovery=288530/226.3/528.4/553/614.3 bystander=1589433/24.1/64.5/254/567.7
4fec398 5 storm-no-fault rc=0 passed=true valid=true broken=0 refused=887 arrival=319.2 gw_cpu=140.8 gw_rss=172544000 ep_cpu=220.9 stall=292212/264.2/614.4/667.6/684.6 recovery=292212/219.1/516.1/548.9/592.3 bystander=1586901/24.1/65/323.6/618.9
4fec398 32 storm-one-holder rc=0 passed=true valid=true broken=0 refused=0 arrival=380.5 gw_cpu=118.7 gw_rss=178417664 ep_cpu=199.7 stall=300371/181.2/331.8/348.2/353.3 recovery=300277/60.4/156.7/187.4/221.5 bystander=1579629/24.1/31/112.1/161.7
4fec398 3 storm-one-holder rc=0 passed=true valid=true broken=0 refused=0 arrival=311.3 gw_cpu=126.8 gw_rss=176807936 ep_cpu=211.4 stall=300791/203.8/409.6/434.2/439.6 recovery=300681/101.9/237.6/248.8/253.8 bystander=1579209/24.1/37.9/175.1/254.2
4fec398 5 storm-one-holder rc=0 passed=true valid=true broken=0 refused=0 arrival=367.4 gw_cpu=113.6 gw_rss=175292416 ep_cpu=187.2 stall=300349/179.2/319.5/331.8/338.4 recovery=300250/48.1/114.2/126/145 bystander=1579651/24.1/30.6/91.1/136.4
4fec398 32 storm-loss rc=0 passed=true valid=true broken=0 refused=2241 arrival=813.4 gw_cpu=138.1 gw_rss=191823872 ep_cpu=230.7 stall=343175/259.1/708.6/974.8/1716 recovery=343085/135.2/438.3/667.6/1400.3 bystander=1534584/24.1/63.5/274.4/1579
4fec398 3 storm-loss rc=0 passed=true valid=true broken=0 refused=0 arrival=645.7 gw_cpu=125.9 gw_rss=183099392 ep_cpu=209.9 stall=331475/212/462.8/684/1556 recovery=331382/97.8/313.3/440.3/1061.8 bystander=1548525/24.1/46.1/208.9/901.9
4fec398 5 storm-loss rc=0 passed=true valid=true broken=0 refused=0 arrival=624.3 gw_cpu=126 gw_rss=182743040 ep_cpu=212.5 stall=332063/209.9/493.6/725/1665.2 recovery=331944/103.4/348.2/464.9/1382.2 bystander=1547937/24.1/70.7/217.1/1321.1
4fec398 32 drain-and-scale rc=0 passed=true valid=true broken=0 refused=0 arrival=0 gw_cpu=40.3 gw_rss=61140992 ep_cpu=66.7 stall=21078/24.7/26.9/27.6/28.3 recovery=20990/4.1/6.1/7/7.3 bystander=1117137/24.3/25.9/26.1/31.6
4fec398 3 drain-and-scale rc=0 passed=true valid=true broken=0 refused=0 arrival=0 gw_cpu=35.8 gw_rss=61202432 ep_cpu=59.5 stall=21329/24.7/26.8/27.6/28.1 recovery=21241/4/6/7/7.9 bystander=1116881/24.3/25.9/26.1/28
4fec398 5 drain-and-scale rc=0 passed=true valid=true broken=0 refused=0 arrival=0 gw_cpu=36.3 gw_rss=60915712 ep_cpu=60.9 stall=21075/24.7/26.9/27.8/28.2 recovery=20970/4/6.1/7/8 bystander=1117151/24.3/25.9/26.1/27.9
```

Each invalid run established too few new connections: of both classes, except in `storm-no-fault` (47,498 of 48,000 `payment` flows).

`storm-no-fault` was meant as a quiet reference, but it stalls longer than `storm` in all three runs. It was not profiled.

## Timeline of `storm`

Exchanges completed in each 100 ms, for the entries from 19.8 s to 21.2 s. The gateway is killed at 20 s.

```text
9a80884 3913 3914 3650 41976 49727 39157 25366 28162 30975 29218 21664 16228 13779 11906 7630
9a80884 3907 3945 3186 52476 44795 46678 31474 28050 33733 36043 25481 7574 1459 665 575
9a80884 3947 3939 2917 55279 45331 43703 35705 28524 29346 28844 20140 6165 3776 6630 9049
4fec398 3951 3985 3158 45339 78896 73847 56727 33531 23750 7044 9999 5501 4393 4806 4938
4fec398 3927 3991 3374 57074 88217 79333 52562 32511 6712 8477 5402 4142 4387 4834 4934
4fec398 3929 3985 3193 57848 91532 82585 60174 22122 6397 5865 4057 4019 4407 4817 4932
```

## Runs at `ff2b46f`

Gateways now delay new connections before refusing them. `storm` and `storm-one-survivor` were built from `391fb0c`, which differs only in documentation.
The fields are scenario, passed, valid, broken, refused, arrival in ms, and the gateways' and endpoints' CPU-seconds. Each list is count, p50, p99, p99.9, max.
The vCPUs waited for the host 1.03, 0.15 and 0.2 s in the `storm-ecmp` runs, and 0.57, 0.29 and 3.4 s in the pairs of the other two.

```text
storm-ecmp True True broken 0 refused 0 arrival 506.349 cpu 149 238 ('stall_ms', [300608, 553, 1327, 1425, 1457]) ('recovery_ms', [300497, 253, 782, 856, 873]) ('bystander_ms', [1579392, 25, 197, 762, 965])
storm True True broken 0 refused 0 arrival 330.536 cpu 121 200 ('stall_ms', [301087, 194, 389, 455, 464]) ('recovery_ms', [300984, 92, 244, 279, 283]) ('bystander_ms', [1578913, 24, 33, 165, 279])
storm-one-survivor True True broken 0 refused 0 arrival 221.345 cpu 85 130 ('stall_ms', [301881, 272, 598, 664, 1001]) ('recovery_ms', [301778, 180, 502, 557, 836]) ('bystander_ms', [788119, 24, 27, 436, 870])
storm-ecmp True True broken 0 refused 0 arrival 315.303 cpu 130 206 ('stall_ms', [300618, 430, 926, 963, 984]) ('recovery_ms', [300477, 124, 541, 561, 577]) ('bystander_ms', [1579382, 25, 71, 455, 596])
storm True True broken 0 refused 0 arrival 312.13 cpu 112 189 ('stall_ms', [300350, 183, 324, 344, 355]) ('recovery_ms', [300265, 74, 153, 163, 170]) ('bystander_ms', [1579650, 24, 30, 117, 176])
storm-one-survivor True True broken 0 refused 0 arrival 213.313 cpu 75 114 ('stall_ms', [302075, 245, 545, 573, 747]) ('recovery_ms', [301961, 153, 451, 477, 619]) ('bystander_ms', [787925, 24, 26, 332, 657])
storm-ecmp True True broken 0 refused 0 arrival 298.397 cpu 129 207 ('stall_ms', [300574, 438, 946, 987, 1001]) ('recovery_ms', [300465, 140, 569, 598, 610]) ('bystander_ms', [1579426, 25, 132, 489, 619])
storm True True broken 0 refused 0 arrival 315.148 cpu 128 217 ('stall_ms', [304471, 214, 461, 483, 491]) ('recovery_ms', [304373, 111, 283, 297, 310]) ('bystander_ms', [1575529, 24, 42, 208, 302])
storm-one-survivor True True broken 0 refused 0 arrival 234.369 cpu 91 143 ('stall_ms', [301858, 287, 598, 676, 1109]) ('recovery_ms', [301738, 188, 496, 578, 920]) ('bystander_ms', [788142, 24, 27, 465, 929])
```

## Runs at `8a788f8`

One VM alternated the baseline's `storm` with a round of all nine scenarios, in the order below. It first wrote and deleted 24 GB in `/dev/shm`.

A line has the commit, the seconds that the vCPUs waited for the host in that round, the scenario, its exit code, passed, valid, flows broken (`br`), connections refused (`ref`), storm arrival (`arr`),
and the gateways' and endpoints' CPU-seconds. `s`, `r` and `b` are p50/p99/p99.9/max of stall, recovery and bystanders, in milliseconds. `n` is the count of stalls, `c` is connect p99.9, and `seg` is segments sent and received.

```text
9a80884 62.1 storm rc1 True False br 0 ref 69600 arr 551 cpu 230 426 s377/1090/1384/1422 r213/844/979/1004 b21.9/27.3/700/899 n 315098 c 795
8a788f8 3.2 storm rc0 True True br 0 ref 0 arr 226 cpu 123 168 s226/328/344/356 r130/230/240/244 b24.4/29.1/57.6/76.9 n 300340 c 311
8a788f8 3.2 storm-ecmp rc0 True True br 0 ref 0 arr 207 cpu 133 175 s354/598/651/668 r123/317/385/511 b25.6/41.5/193/282 n 300631 c 420
8a788f8 3.2 storm-one-survivor rc0 True True br 0 ref 0 arr 205 cpu 79.5 100 s338/573/586/589 r245/479/494/495 b24.2/29.1/59.9/102 n 301849 c 618
8a788f8 3.2 storm-acceptor-first rc0 True True br 0 ref 0 arr 171 cpu 125 172 s243/410/442/453 r216/385/420/431 b24.4/32.8/68.1/102 n 304465 c 422
8a788f8 3.2 storm-outbound rc0 True True br 0 ref 0 arr 183 cpu 106 158 s80.4/161/174/409 r53.0/135/145/155 b24.4/27.8/46.6/120 n 300355 c 279
8a788f8 3.2 storm-one-holder rc0 True True br 0 ref 0 arr 221 cpu 128 176 s243/338/348/417 r145/234/242/248 b24.4/30.6/60.9/90.4 n 300357 c 354
8a788f8 3.2 storm-loss rc0 True True br 0 ref 0 arr 555 cpu 127 175 s227/442/631/1428 r131/326/444/1140 b24.4/37.9/64.0/905 n 331054 c 459
8a788f8 3.2 storm-no-fault rc0 True True br 0 ref 0 arr 393 cpu 131 170 s137/266/305/357 r93.7/204/241/289 b24.6/199/279/338 n 65101 c 125
8a788f8 3.2 drain-and-scale rc0 True True br 0 ref 0 arr 0.0 cpu 36.1 51.8 s25.2/27.8/28.8/30.1 r4.4/6.9/7.8/9.3 b24.8/26.8/27.5/30.0 n 21309 c 27.3 seg 3621943 3621943
9a80884 8.3 storm rc0 True True br 0 ref 0 arr 613 cpu 226 419 s251/926/967/973 r103/457/481/486 b21.6/76.8/229/503 n 312008 c 643
8a788f8 2.1 storm rc0 True True br 0 ref 0 arr 236 cpu 128 177 s244/387/403/703 r148/289/303/606 b24.6/41.2/67.1/82.7 n 300906 c 373
8a788f8 2.1 storm-ecmp rc0 True True br 0 ref 0 arr 204 cpu 133 175 s356/614/692/717 r122/334/408/582 b25.6/41.7/186/337 n 300638 c 403
8a788f8 2.1 storm-one-survivor rc0 True True br 0 ref 0 arr 206 cpu 80.4 102 s385/545/553/557 r293/453/461/462 b24.2/29.4/64.8/96.8 n 302170 c 627
8a788f8 2.1 storm-acceptor-first rc0 True True br 0 ref 0 arr 170 cpu 129 177 s232/406/426/442 r207/383/403/418 b24.4/31.7/67.6/88.6 n 303864 c 422
8a788f8 2.1 storm-outbound rc0 True True br 0 ref 0 arr 182 cpu 100.0 148 s82.4/198/209/461 r54.0/174/183/193 b24.3/27.5/46.6/145 n 300365 c 279
8a788f8 2.1 storm-one-holder rc0 True True br 0 ref 0 arr 229 cpu 126 172 s236/354/375/385 r140/255/270/278 b24.4/30.5/58.6/83.8 n 300522 c 348
8a788f8 2.1 storm-loss rc0 True True br 0 ref 0 arr 540 cpu 123 169 s228/449/639/1425 r133/338/453/1181 b24.4/38.9/64.0/1007 n 331196 c 461
8a788f8 2.1 storm-no-fault rc0 True True br 0 ref 0 arr 356 cpu 129 165 s139/253/272/298 r90.1/170/196/214 b24.4/154/224/292 n 30886 c 85.0
8a788f8 2.1 drain-and-scale rc0 True True br 0 ref 0 arr 0.0 cpu 38.3 54.9 s25.3/27.8/28.8/30.1 r4.5/7.0/7.9/8.9 b24.8/26.8/27.5/29.1 n 21307 c 27.4 seg 3621931 3621931
9a80884 41.6 storm rc1 True False br 0 ref 38830 arr 779 cpu 234 435 s338/1450/1622/1648 r209/934/1016/1039 b21.6/74.8/565/895 n 331813 c 860
8a788f8 2.5 storm rc0 True True br 0 ref 0 arr 219 cpu 124 169 s229/326/340/479 r135/227/241/387 b24.4/28.9/57.3/81.6 n 300359 c 322
8a788f8 2.5 storm-ecmp rc0 True True br 0 ref 0 arr 206 cpu 138 181 s352/606/659/679 r136/319/373/480 b25.6/44.0/196/280 n 300623 c 426
8a788f8 2.5 storm-one-survivor rc0 True True br 0 ref 0 arr 205 cpu 79.1 99.7 s332/522/541/543 r238/430/446/450 b24.2/28.8/60.9/88.4 n 301780 c 602
8a788f8 2.5 storm-acceptor-first rc0 True True br 0 ref 0 arr 170 cpu 126 173 s217/403/418/431 r193/383/395/407 b24.4/31.4/64.3/90.8 n 303223 c 399
8a788f8 2.5 storm-outbound rc0 True True br 0 ref 0 arr 179 cpu 103 153 s85.0/185/205/428 r55.6/160/180/186 b24.4/27.6/49.7/136 n 300326 c 279
8a788f8 2.5 storm-one-holder rc0 True True br 0 ref 0 arr 232 cpu 126 174 s247/377/395/414 r152/276/293/300 b24.4/39.4/65.5/86.4 n 300758 c 371
8a788f8 2.5 storm-loss rc0 True True br 0 ref 0 arr 545 cpu 127 175 s228/446/631/1676 r133/332/449/1181 b24.4/37.9/65.0/907 n 330965 c 457
8a788f8 2.5 storm-no-fault rc0 True True br 0 ref 0 arr 365 cpu 132 171 s126/238/266/286 r79.9/158/183/213 b24.6/176/228/282 n 35006 c 87.0
8a788f8 2.5 drain-and-scale rc0 True True br 0 ref 0 arr 0.0 cpu 37.6 53.9 s25.2/27.6/28.5/29.9 r4.4/6.8/7.8/9.0 b24.8/26.6/27.5/29.0 n 21118 c 27.4 seg 3621945 3621945
```

The invalid runs established 211,883 and 238,625 of 272,000 `telemetry` flows. Exchanges of `storm` in each 100 ms, from 19.8 s to 21.2 s:

```text
9a80884 3909 3978 2923 47165 47603 40103 29742 29547 31556 33099 19940 11066 7636 5128 3536
9a80884 3909 3968 3533 59797 63405 49937 36014 31175 28060 23445 11319 6929 12710 8204 7509
9a80884 3881 4007 3971 51841 50098 43771 26904 26669 33467 31889 13963 5315 4248 3661 4875
8a788f8 3952 3958 3253 59466 67258 97895 78850 14961 4063 3975 3966 4099 4381 4839 4939
8a788f8 3939 3982 3160 52212 62893 86463 71837 40293 8061 4657 4081 4087 4378 4834 4983
8a788f8 3974 3967 3179 52645 71054 98178 79332 17179 4106 4039 3972 4097 4417 4840 4905
```

- **The worst `storm` has a longer tail than at `ff2b46f`.** Its p99.9 stall fell from 483 to 403 ms, but the longest stall rose from 491 to 703 and the longest recovery from 310 to 606. The VMs differ, so the two were not timed alternately.
  In two of three runs the longest recovery is 146 and 303 ms above the p99.9. [hits-first.md](hits-first.md) saw one such stall too, of 701 ms. None was traced.
- **The host's waits fell on the baseline:** 8 to 62 s in a run of 43 s, against 2 to 3 s in a round of 353 s, as in the earlier comparison. It uses nearly twice the CPU, which may be the cause.
- **`storm-no-fault` is still no quiet reference.** Its burst takes 356 to 393 ms to arrive, and it records 31,000 to 65,000 stalls without a fault.
  The class `telemetry` would be the fair comparison ([storm-endpoints.md](storm-endpoints.md#the-bystanders-reference)), but these runs did not keep the figures of each class.

## `storm` at `d2dc595`, against the baseline

Alternately on one VM. All six runs passed and broke no flow. The lists are p50, p99, p99.9 and max, in ms.

| commit | valid | refused | arrival | stall | recovery | bystander | vCPU wait, s |
|---|---|---|---|---|---|---|---|
| `9a80884` | no | 54,600 | 334 | 319, 799, 999, 1,186 | 214, 737, 938, 998 | 22, 25, 586, 891 | 3.4 |
| `d2dc595` | yes | 0 | 233 | 223, 350, 373, 387 | 127, 247, 262, 271 | 24, 31, 58, 80 | 0.2 |
| `9a80884` | no | 23,868 | 416 | 307, 807, 913, 1,123 | 179, 598, 770, 886 | 22, 91, 506, 891 | 13.3 |
| `d2dc595` | yes | 0 | 256 | 245, 377, 401, 454 | 146, 266, 285, 293 | 24, 34, 60, 92 | 0.3 |
| `9a80884` | no | 18,261 | 356 | 274, 721, 799, 882 | 155, 532, 627, 688 | 22, 63, 352, 710 | 3.0 |
| `d2dc595` | yes | 0 | 225 | 233, 350, 369, 383 | 137, 248, 264, 272 | 24, 31, 59, 76 | 0.2 |

Three runs on a development VM looked for the tail of `8a788f8`. Their longest recoveries were 238, 383 and 306 ms, each within 12 ms of its p99.9, and no query was repeated. Their longest stalls were 410, 555 and 478 ms; the last ran under `perf`.

## Runs with overload control at endpoints

After `62f9475`, endpoints shed new connections under overload, and each worker has a socket for outside SYNs. Four series checked what that costs, each on a new VM that first wrote and deleted 24 GB in `/dev/shm`.
The fields are those of [the runs at `8a788f8`](#runs-at-8a788f8). `t` is the bystanders' p99.9 in the class `telemetry`, and `st` the seconds that the vCPUs waited for the host in that run
(by the host's count in the first series, and by `/proc/stat`, rounded down, in the others). `pay` and `tel` are the refusals of the outbound class `payment` and of `telemetry`. Scenario names lack the prefix `storm-`.

### `storm` at `62f9475` and `53fe5e2`, alternately

```text
62f9475 storm rc0 True True br 0 ref 0 arr 226 cpu 131 183 s249/397/412/417 r154/297/305/309 b24.6/45.8/68.1/90.3 n 300878 c 387 t 76.3 st 0.4
53fe5e2 storm rc0 True True br 0 ref 0 arr 223 cpu 133 187 s258/446/461/467 r161/350/362/365 b24.6/37.6/68.1/92.8 n 301715 c 444 t 77.8 st 1.2
62f9475 storm rc0 True True br 0 ref 0 arr 219 cpu 130 181 s248/408/424/432 r153/309/322/326 b24.6/40.2/71.7/115 n 301293 c 408 t 109.1 st 8.6
53fe5e2 storm rc0 True True br 0 ref 0 arr 241 cpu 136 192 s240/375/397/420 r141/270/287/293 b24.6/33.5/59.9/79.3 n 300684 c 354 t 67.1 st 31
62f9475 storm rc0 True True br 0 ref 0 arr 295 cpu 151 209 s424/881/913/1738 r315/721/741/753 b25.6/48.4/129/298 n 304700 c 3621 t 173.1 st 211
53fe5e2 storm rc0 True True br 0 ref 8 arr 249 cpu 150 208 s305/541/561/728 r200/422/434/633 b26.9/43.0/84.0/171 n 307068 c 598 t 103.9 st 205 pay=8
```

The commits' ranges overlap, so these runs show no difference in stall or recovery. The eight refusals came 0.9 to 1.6 s after the kill.

### All scenarios at `53fe5e2`

```text
storm rc1 False False br 204 ref 64218 arr 412 cpu 147 198 s1270/2048/2179/2630 r1130/1851/1925/2610 b29.4/94.7/270/599 n 302870 c 13828 t 201.7 st 334 pay=18124 tel=46094
ecmp rc1 True False br 0 ref 1523 arr 309 cpu 151 201 s664/1376/1450/1479 r465/1106/1163/1209 b26.8/77.8/610/981 n 300630 c 2015 t 639.0 st 120 pay=1523
one-survivor rc1 True False br 0 ref 1334 arr 229 cpu 90 126 s631/1098/1122/1134 r537/995/1012/1016 b24.3/27.5/91.6/253 n 300855 c 33030 t 79.4 st 23 pay=1334
acceptor-first rc0 True True br 0 ref 0 arr 201 cpu 132 183 s326/602/635/666 r299/573/590/597 b24.7/39.9/91.1/252 n 305241 c 598 t 126.5 st 18
outbound rc0 True True br 0 ref 0 arr 240 cpu 106 156 s103/214/250/451 r63.5/168/195/232 b24.4/28.0/55.6/173 n 300356 c 279 t 64.5 st 3
one-holder rc0 True True br 0 ref 0 arr 217 cpu 129 178 s238/338/354/363 r140/238/250/256 b24.6/30.5/59.9/86.3 n 300460 c 346 t 68.1 st 3
loss rc0 True True br 0 ref 0 arr 554 cpu 129 181 s232/440/647/1874 r135/328/432/1380 b24.4/31.4/66.6/1210 n 331038 c 463 t 71.2 st 1
no-fault rc0 True True br 0 ref 0 arr 370 cpu 136 178 s124/264/293/323 r79.9/177/216/246 b24.6/209/244/322 n 22639 c 99 t 116.7 st 1
drain-and-scale rc0 True True br 0 ref 0 arr 0 cpu 39 57 s25.3/27.8/28.8/29.8 r4.5/6.9/7.9/8.8 b25.0/26.6/27.4/28.8 n 21255 c 27 st 0 seg 3621928 3621928
storm rc0 True True br 0 ref 0 arr 213 cpu 125 173 s194/272/281/404 r97.8/175/183/313 b24.4/28.2/52.7/74.4 n 300333 c 283 t 59.6 st 0
ecmp rc0 True True br 0 ref 0 arr 251 cpu 140 188 s381/659/713/742 r145/365/414/587 b25.6/47.9/210/351 n 300619 c 457 t 249.9 st 7
one-survivor rc0 True True br 0 ref 32 arr 206 cpu 84 107 s365/541/549/551 r270/446/455/457 b24.3/30.0/62.2/87.3 n 302283 c 643 t 68.1 st 0 pay=32
acceptor-first rc0 True True br 0 ref 0 arr 175 cpu 129 180 s232/399/416/428 r205/375/391/401 b24.4/32.0/66.0/93.2 n 304056 c 412 t 73.7 st 2
outbound rc0 True True br 0 ref 0 arr 211 cpu 108 161 s99.3/206/226/456 r66.0/172/187/208 b24.4/28.0/54.3/158 n 300358 c 279 t 58.9 st 2
one-holder rc0 True True br 0 ref 0 arr 207 cpu 128 178 s218/295/311/318 r122/200/214/218 b24.4/28.8/54.5/82.8 n 300366 c 299 t 59.9 st 0
loss rc0 True True br 0 ref 0 arr 584 cpu 131 183 s249/471/631/1349 r150/358/461/1143 b24.6/43.8/75.8/916 n 331365 c 487 t 79.9 st 3
no-fault rc0 True True br 0 ref 0 arr 492 cpu 138 181 s176/391/412/442 r113/238/299/361 b24.7/338/383/441 n 46317 c 189 t 201.7 st 5
drain-and-scale rc0 True True br 0 ref 0 arr 0 cpu 39 57 s25.3/27.6/28.7/29.2 r4.4/6.8/7.8/8.3 b24.8/26.6/27.4/29.4 n 20990 c 27 st 0 seg 3621946 3621946
storm rc0 True True br 0 ref 0 arr 231 cpu 131 182 s246/348/362/376 r148/245/258/272 b24.6/33.0/60.4/89.7 n 300607 c 354 t 67.1 st 3
ecmp rc0 True True br 0 ref 0 arr 214 cpu 137 184 s352/590/614/627 r142/301/340/448 b25.6/45.8/186/251 n 300598 c 436 t 215.0 st 1
one-survivor rc0 True True br 0 ref 66 arr 205 cpu 86 111 s387/561/573/578 r293/467/479/482 b24.3/30.0/62.7/95.7 n 302391 c 664 t 68.6 st 0 pay=66
acceptor-first rc0 True True br 0 ref 0 arr 176 cpu 131 182 s230/406/422/432 r206/383/397/408 b24.4/33.5/68.6/102 n 304097 c 424 t 78.8 st 2
outbound rc0 True True br 0 ref 0 arr 271 cpu 104 153 s100/225/246/469 r60.4/159/180/206 b24.4/28.2/57.6/154 n 300344 c 279 t 63.7 st 2
one-holder rc0 True True br 0 ref 0 arr 213 cpu 109 147 s219/319/332/343 r123/222/233/238 b24.3/28.5/55.0/79.6 n 300381 c 303 t 60.2 st 0
loss rc0 True True br 0 ref 0 arr 577 cpu 120 165 s225/426/647/1469 r123/307/430/933 b24.4/30.5/60.9/903 n 331447 c 430 t 63.5 st 0
no-fault rc0 True True br 0 ref 0 arr 361 cpu 130 169 s122/246/287/308 r84.5/175/204/250 b24.6/147/224/290 n 41166 c 93 t 111.6 st 0
drain-and-scale rc0 True True br 0 ref 0 arr 0 cpu 35 50 s25.2/27.8/28.7/29.8 r4.4/7.0/7.9/9.0 b24.8/27.0/27.6/29.1 n 21226 c 27 st 0 seg 3621963 3621963
```

- **The first `storm` failed.** Its longest recovery exceeds P4's 2 s. The run printed no counts by promise and its report was not kept, so other violations are not excluded.
  The three invalid runs established under 99% of `payment`, and the first also of `telemetry`.
- **`one-survivor` refused outbound connections without a starved VM,** which no run at `8a788f8` did. Its connect p99.9 of 33 s in the first round was not traced.
- In the second `storm` the longest recovery is 130 ms above the p99.9, like the untraced tail at `8a788f8`.

### Three scenarios at `7324650`

That commit lets an outside server defer connections during a storm. These three scenarios were repeated because they had refused connections. None did now, but this VM was never starved.

```text
one-survivor rc0 True True br 0 ref 0 arr 208 cpu 78 99 s317/537/557/562 r223/440/463/468 b24.2/28.9/59.6/82.6 n 301764 c 606 t 65.5 st 0
ecmp rc0 True True br 0 ref 0 arr 213 cpu 138 186 s356/614/672/690 r140/330/379/539 b25.6/45.3/190/292 n 300596 c 434 t 233.5 st 0
storm rc0 True True br 0 ref 0 arr 213 cpu 123 169 s236/408/424/443 r139/311/326/329 b24.4/32.3/59.1/82.1 n 300830 c 352 t 68.1 st 0
one-survivor rc0 True True br 0 ref 0 arr 205 cpu 85 109 s399/602/623/625 r307/510/528/531 b24.2/30.2/64.0/106 n 302446 c 696 t 70.7 st 0
ecmp rc0 True True br 0 ref 0 arr 209 cpu 138 184 s360/614/643/669 r150/330/367/489 b25.6/46.3/204/288 n 300607 c 449 t 235.5 st 0
storm rc0 True True br 0 ref 0 arr 228 cpu 129 180 s248/381/399/419 r152/281/291/296 b24.4/37.9/63.7/84.9 n 301022 c 369 t 69.6 st 0
one-survivor rc0 True True br 0 ref 0 arr 206 cpu 81 104 s377/565/586/594 r285/471/494/500 b24.2/29.8/62.5/103 n 302271 c 655 t 70.1 st 0
ecmp rc0 True True br 0 ref 0 arr 215 cpu 134 178 s348/582/639/664 r120/295/346/465 b25.5/41.2/177/293 n 300631 c 416 t 216.1 st 0
storm rc0 True True br 0 ref 0 arr 222 cpu 125 173 s237/362/387/393 r141/268/287/293 b24.4/32.3/59.1/80.2 n 300626 c 358 t 66.0 st 0
```

The same VM alternated `connections -- sockets --seconds 2 --rounds 1` at two commits, to see whether the socket for SYNs costs CPU. The difference is smaller than the variation between runs.

| gateway CPU for a short connection, µs | round 1 | round 2 | round 3 | median |
|---|---|---|---|---|
| `62f9475` | 55.0 | 67.4 | 74.0 | 67.4 |
| `7324650` | 52.3 | 68.3 | 63.7 | 63.7 |

### Two scenarios at `45812b5`

That commit changes the endpoints' queue monitor, backoff and list requests, so the headline scenarios were repeated.

```text
one-survivor rc0 True True br 0 ref 0 arr 206 cpu 83 105 s365/569/594/596 r272/477/500/501 b24.2/30.0/62.7/105 n 302354 c 659 t 70.1 st 0
storm rc0 True True br 0 ref 0 arr 218 cpu 118 162 s237/414/436/444 r141/319/338/342 b24.4/33.5/58.6/108 n 300761 c 362 t 66.0 st 0
one-survivor rc0 True True br 0 ref 0 arr 208 cpu 78 98 s279/479/502/506 r185/385/408/411 b24.2/28.5/55.6/79.7 n 301132 c 545 t 60.7 st 0
storm rc0 True True br 0 ref 0 arr 233 cpu 118 163 s218/418/442/463 r122/322/344/349 b24.4/29.2/56.3/86.9 n 300527 c 317 t 67.1 st 0
one-survivor rc0 True True br 0 ref 0 arr 207 cpu 78 98 s324/549/561/564 r229/457/469/471 b24.2/28.9/59.9/94.9 n 301926 c 623 t 66.6 st 0
storm rc0 True True br 0 ref 0 arr 209 cpu 115 157 s222/373/395/405 r125/276/299/302 b24.4/28.7/56.3/77.5 n 300559 c 313 t 63.0 st 0
```

`storm`'s median p99.9 stall is 436 ms, against 399 at `7324650` and 373 at `d2dc595`. Each ran on its own VM, so code and machine are not separated.

## Runs at `f126b17`

Three rounds on one 32-vCPU EPYC VM with Linux 6.18, each in the order below. The vCPUs together waited under 3 s for the host in each half of a round, except 22 s in the third round's XDP half.
A cell is the stall's p50/p99/p99.9/max and the longest recovery in milliseconds, then gateway µs and packets for each flow. No flow was reset, and only P4 was ever violated.

| scenario | round 1 | round 2 | round 3 | verdict |
|---|---|---|---|---|
| `storm` at `a584a08` | 214/422/444/458, 350 | 241/356/379/388, 285 | 231/373/385/399, 291 | passed |
| `storm` | 218/332/350/377, 241, 12.8, 3.9 | 245/369/391/438, 279, 14.3, 4.0 | 217/332/352/374, 241, 12.6, 3.9 | passed; generator 50, 46 and 60 ms late |
| `storm-one-survivor` | 348/598/610/629, 525, 14.5, 4.5 | 346/659/692/706, 602, 15.3, 4.6 | 340/594/606/621, 522, 14.9, 4.6 | passed |
| `storm-ecmp` | 360/602/627/648, 628, 13.5, 4.7 | 371/598/623/647, 556, 13.7, 4.7 | 369/537/553/572, 340, 12.9, 4.5 | passed |
| `surge` | 1942/3768/3867/3989, 3784, 32.4, 12.9 | 2179/4014/4145/4345, 4089, 34.6, 13.5 | 2064/3916/3981/4273, 4034, 35.2, 13.3 | **P4 failed** for 82,627, 100,390 and 98,998 flows |
| `storm`, 32 busy loops | 696/1901/2114/2303, 1740, 31.9, 7.4 | 623/2097/2261/2341, 1870, 27.0, 6.6 | 569/1835/2114/2253, 1613, 25.1, 6.2 | promises held; invalid for 2,794, 777 and 701 refusals |
| `storm-per-core --xdp` | 105/195/206/220, 123, 6.0, 3.9 | 106/189/221/233, 136, 6.3, 3.8 | 104/155/163/176, 82, 6.0, 3.8 | passed |
| `storm --xdp` | 291/518/561/575, 464, 8.6, 4.4 | 244/514/553/563, 350, 7.9, 4.1 | 260/582/659/782, 523, 8.6, 4.4 | passed; generator 459, 324 and 222 ms late |
| `storm-two-cores --xdp` | 1729/3047/3113/3160, 3067, 12.3, 7.2 | 2261/3473/3523/3545, 3446, 13.5, 6.7 | 1540/2949/3015/3082, 2988, 9.7, 6.4 | **P4 failed** for 119,031, 163,082 and 97,084; 466, 708 and 518 refusals |
| `storm-per-core-acceptor-first --xdp` | 171/303/330/383, 318, 11.1, 3.7 | 168/297/322/384, 311, 11.1, 3.7 | 160/369/399/427, 386, 11.6, 3.7 | passed |
| `storm-per-core-outbound --xdp` | 94/217/264/292, 241, 7.0, 3.4 | 77/191/226/276, 201, 6.1, 3.3 | 90/209/239/265, 211, 6.7, 3.4 | passed |
| `storm-per-core-hot-holder --xdp` | 119/202/210/220, 116 | 126/230/247/254, 155 | 114/247/254/270, 163 | passed; it has two bursts, so the figures for each flow do not apply |
| `storm-plain --xdp` | | | 340/518/623/736, 413, 6.1, 4.0 | passed |

Two runs of `storm-per-core` on other VMs, at `94f74c6` and soon after it with the miss buffer, met the target: p99.9 121 and 134 ms, max 126 and 142, at 5.7 and 5.1 µs a flow. A third, on untouched memory, had a max of 342.
The cores are nearly full during the burst, so a small rise in cost builds a backlog. Whether the later commits or the VM caused that rise was not found out.

## Runs at `1750912`

Three rounds on each of two 32-vCPU EPYC VMs, in the order below. `old` is `storm` at `a584a08`, `busy` is `storm` beside 32 busy loops, and the other names lack the prefix `storm-`.
`ref` is refusals, `s` the stall's p50/p99/p99.9/max, `r` the longest recovery, `us` and `pk` gateway µs and packets a flow, `late` the generator's lateness, `by` the bystanders' p99.9 before and during the storm,
`lost` the trunk's lost datagrams, and `T` the stalls completed in each 100 ms after the kill. The hot holder's scenario has two bursts, so its `us` and `pk` do not apply.

Zen 3, Linux 6.18. The vCPUs together waited for the host 26, 167 and 38 s in the rounds' socket halves of 295 s, and 3, **1,215** and 54 s in their XDP halves of about 180 s.

```text
old passed ref 0 s244/375/393/404 r299 T[271,49680,63225,84213,73018,30226,208,69,46]
storm passed ref 0 s245/377/401/421 r294 us 13.9 pk 3.9 late 59 by 27>58 T[250,47392,67303,86500,83738,15180,2,0,0]
nat passed ref 0 s709/1130/1188/1231 r1104 us 39.5 pk 5.3 late 80 by 27>72
one-survivor passed ref 0 s342/528/541/549 r455 us 12.2 pk 4.5 late 12 by 26>62
ecmp passed ref 0 s422/762/786/797 r715 us 16.5 pk 4.7 late 2 by 28>62
surge passed ref 0 s872/1778/1794/1909 r1617 us 15 pk 5.4 late 4 by 26>39
busy FAILED P4 67, invalid, ref 5025 s897/2376/2458/2618 r2027 us 28.2 pk 6.6 late 690 by 41>138
storm--xdp passed ref 0 s236/481/516/556 r305 us 6.4 pk 4.1 late 236 by 28>137
two-cores--xdp passed ref 613 s745/1450/1516/1607 r1514 us 6.2 pk 5.5 late 127 by 27>107 lost 550
per-core--xdp passed ref 0 s101/106/108/112 r16 us 5.3 pk 3.9 late 6 by 29>30
per-core-acceptor-first--xdp passed ref 0 s38/101/200/242 r120 us 4.7 pk 3.1 late 18 by 28>42
per-core-outbound--xdp passed ref 0 s40/100/126/176 r80 us 5.1 pk 3.2 late 8 by 27>40
per-core-hot-holder--xdp passed ref 0 s106/135/141/147 r52 us 12.7 pk 9.7 late 3 by 28>39

old passed ref 0 s233/365/395/408 r289 T[255,53338,65106,87899,74054,19835,19,20,18]
storm passed ref 0 s204/317/330/344 r222 us 11.9 pk 3.9 late 71 by 28>59 T[252,56721,83253,97742,62347,19,0,0,0]
nat passed ref 0 s487/868/909/947 r823 us 31.2 pk 4.7 late 50 by 27>52
one-survivor passed ref 0 s346/537/553/559 r467 us 12.7 pk 4.5 late 11 by 26>56
ecmp passed ref 0 s403/766/791/800 r746 us 17.1 pk 4.8 late 2 by 28>58
surge passed ref 0 s889/1835/1884/1889 r1594 us 15.2 pk 5.2 late 4 by 28>35
busy FAILED P4 118, invalid, ref 17582 s1036/2408/2589/2638 r2102 us 25 pk 5.5 late 1209 by 262>545
storm--xdp FAILED P4 4288, invalid, ref 8642 s1114/3244/4325/11652 r9953 us -1.1 pk 6.5 late 1961 by 426>1704 lost 883
two-cores--xdp FAILED P4 208152, ref 61806 s3539/11141/13435/20047 r19919 us 3.4 pk 9.6 late 136 by 95>11338 lost 23264
per-core--xdp passed ref 0 s285/360/377/403 r288 us 5.7 pk 3.9 late 40 by 63>164
per-core-acceptor-first--xdp passed ref 0 s248/569/582/587 r509 us 9.3 pk 5.3 late 17 by 60>137
per-core-outbound--xdp passed ref 0 s75/118/139/159 r89 us 5 pk 3.2 late 9 by 29>66
per-core-hot-holder--xdp passed ref 0 s259/410/442/480 r322 us 15.2 pk 9.9 late 67 by 61>138

old passed ref 0 s223/338/356/369 r264 T[276,57617,68385,93875,68781,11510,0,30,0]
storm passed ref 0 s213/360/383/402 r271 us 12.7 pk 3.9 late 63 by 27>60 T[323,52316,79073,98859,61398,8371,0,0,0]
nat passed ref 0 s594/1028/1073/1101 r976 us 36.3 pk 5.1 late 75 by 28>79
one-survivor passed ref 0 s395/557/569/574 r480 us 13.2 pk 4.6 late 8 by 26>60
ecmp passed ref 0 s430/758/786/805 r690 us 17.2 pk 4.7 late 2 by 28>72
surge passed ref 0 s946/2040/2056/2172 r1881 us 16.5 pk 5.3 late 3 by 26>38
busy passed, invalid, ref 4720 s877/2261/2376/2563 r1908 us 28.7 pk 6.6 late 534 by 39>138
storm--xdp passed ref 0 s303/766/840/874 r625 us 8.4 pk 4.5 late 237 by 29>226
two-cores--xdp passed ref 7370 s758/1425/1548/1712 r1692 us 6 pk 5.7 late 12 by 27>418 lost 169
per-core--xdp passed ref 0 s101/105/106/112 r13 us 4.7 pk 3.9 late 3 by 28>29
per-core-acceptor-first--xdp passed ref 0 s40/90/113/137 r51 us 4.6 pk 3.1 late 6 by 28>35
per-core-outbound--xdp passed ref 0 s30/82/94/118 r38 us 4.7 pk 3.2 late 10 by 27>34
per-core-hot-holder--xdp passed ref 0 s109/169/185/196 r101 us 13.9 pk 9.7 late 6 by 28>57
```

Zen 5, Linux 7.3, a development VM whose other work was paused. Its steal time was 3, 0 and 4%.

```text
old passed ref 0 s216/356/387/446 r281 T[174,56755,76190,78744,75630,12927,0,1,0]
storm passed ref 0 s166/322/346/387 r292 us 10.6 pk 3.9 late 88 by 27>55 T[400,76382,88493,103337,31732,0,0,0,0]
one-survivor passed ref 0 s227/332/340/350 r253 us 9.2 pk 3.9 late 6 by 26>35
two-cores--xdp passed ref 2645 s696/1327/1442/1657 r1637 us 6.2 pk 5.4 late 99 by 29>105 lost 34
per-core--xdp passed ref 0 s101/108/113/137 r85 us 4.3 pk 3.9 late 7 by 27>34
per-core-acceptor-first--xdp passed ref 0 s29/101/109/118 r98 us 4 pk 3.2 late 3 by 28>32
per-core-outbound--xdp passed ref 0 s60/103/121/166 r78 us 4.6 pk 3.1 late 26 by 40>48
per-core-hot-holder--xdp passed ref 0 s109/133/138/147 r48 us 7 pk 6.4 late 3 by 29>44

old passed ref 0 s169/243/279/319 r153 T[309,84615,91990,105084,18345,0,0,0,0]
storm passed ref 0 s170/266/285/303 r159 us 10.5 pk 3.9 late 90 by 28>45 T[274,80933,88523,108077,22564,0,0,0,0]
one-survivor passed ref 0 s261/367/379/392 r295 us 9.9 pk 4 late 21 by 28>49
two-cores--xdp passed ref 215 s758/1376/1466/1482 r1388 us 6.3 pk 5.5 late 20 by 29>88 lost 119
per-core--xdp passed ref 0 s101/109/115/134 r101 us 4.1 pk 3.9 late 10 by 27>34
per-core-acceptor-first--xdp passed ref 0 s42/131/146/162 r101 us 4.5 pk 3.1 late 9 by 28>37
per-core-outbound--xdp passed ref 0 s30/79/94/111 r40 us 4.7 pk 3.2 late 11 by 33>36
per-core-hot-holder--xdp passed ref 0 s103/120/132/153 r34 us 7.5 pk 6.4 late 2 by 28>38

old passed ref 0 s187/258/307/334 r167 T[411,73832,84920,98149,43038,0,0,0,0]
storm passed ref 0 s201/315/348/382 r229 us 11.2 pk 3.9 late 69 by 40>73 T[438,67807,69025,107011,55835,324,0,0,0]
one-survivor passed ref 0 s262/360/371/385 r283 us 9.7 pk 4 late 14 by 27>56
two-cores--xdp passed ref 1650 s684/1196/1335/1361 r1264 us 5.6 pk 5.3 late 9 by 28>76 lost 65
per-core--xdp passed ref 0 s100/108/111/126 r85 us 4.4 pk 3.9 late 8 by 28>33
per-core-acceptor-first--xdp passed ref 0 s40/124/129/143 r94 us 4.5 pk 3.2 late 5 by 28>39
per-core-outbound--xdp passed ref 0 s31/87/100/111 r32 us 4.1 pk 3.2 late 6 by 28>36
per-core-hot-holder--xdp passed ref 0 s104/117/134/171 r27 us 11.4 pk 9.7 late 4 by 29>36
```

![Stalled exchanges completed in each 100 ms after the kill, for three runs of each case](storm.svg)

- **On sockets, `storm` is no faster than at `a584a08`.** The ranges overlap on both VMs, and on Zen 5 the old median is the better one. [One shortened run](storm-turns.md#short-turns-in-a-short-storm) at `417e1d0` had met
  the targets on Zen 5, with the generator 18 ms late instead of 69 to 90. Whether the scenario's length, the later commits or the VM makes that difference was not found out.
- **Beside busy loops, P4 held at `f126b17` and now fails narrowly,** and `storm-ecmp` took 647 ms there and 800 here. The VMs differ, and the two commits were not timed alternately.
- **A starved VM takes `storm-two-cores` over the cliff** that [the miss queue](miss-queue.md#what-remains) describes. That round was not repeated.
- `storm-nat` had a stall p99.9 of 569 ms (worst 602) at `ab1f0b9` on another VM, at 19.3 µs a flow.

The benchmarks ran once in each round on Zen 3. The three memory runs ran together, on separate cores.

| benchmark | Pumice with XDP | beside |
|---|---|---|
| `recovery`, µs | 4.59, 5.85, 4.75 | three hits: 2.68, 3.42, 2.93 |
| with `attach_backup` | 3.12, 3.99, 3.86 | 2.64, 3.37, 3.05 |
| `connections`, µs | 17.6, 25.5, 20.7 | conntrackd 55.5, 71.6, 63.4; HAProxy 108, 139, 110 |
| with `--moderation 50` | 22.0, 27.8, 21.2 | 61.6, 78.3, 57.4; 126, 129, 136 |
| `forwarding`, thousands a CPU-second | 1,029, 1,289, 1,146 | nftables 440, 386, 435 |
| with `--sk-buffs` | 665, 563, 641 | 417, 383, 493 |
| `memory`, bytes a flow | 82.7, 82.9, 82.6 | 70 at `413e2da`, where the fixed part was 14 MB larger |
