# The storm's timed runs

Every run behind [the storm's figures](../docs/performance.md#the-storm); none was discarded. [storm.md](storm.md) has the decisions.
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
